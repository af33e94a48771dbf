package search

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/journeytest"
)

func TestFieldThatIsCorruptInOneTapIsInNoCompleteSearch(t *testing.T) {
	t.Parallel()
	const trainOffset = 42 + 19
	checkSearch := func(reporter testing.TB, corruptHost journeytest.Host, skew time.Duration) {
		site := journeytest.NewSite(t, journeytest.BinaryUDP, time.Millisecond, time.Minute)
		site.Offsets[journeytest.Timetable] = skew
		inner := site.Connect(time.Second, journeytest.Timetable)
		site.Alter = func(host journeytest.Host, _ time.Duration, frame []byte) {
			if journeytest.SetChecksum(frame); host == corruptHost && frame[trainOffset] == 15 {
				frame[trainOffset] = 79
			}
		}
		for train := range 30 {
			inner.Send(5*time.Second+time.Duration(train)*50*time.Millisecond, journeytest.Client, journeytest.Message{Type: "Alarm", Train: train}, journeytest.BothTaps)
		}
		extent := journeytest.NewRange(0, time.Minute)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		defer service.Close()
		result := searchAllPages(t, service, Request{Limit: MaxLimit})
		if len(result.Findings) != 30 {
			t.Errorf("%d findings, expected 30", len(result.Findings))
		}
		for _, finding := range result.Findings {
			if fmt.Sprint(finding.Fields["train"]) == "79" && result.Status == trace.Complete {
				reporter.Errorf("a complete search has the fields %v, which were never sent", finding.Fields)
			}
		}
	}
	checkSearch(t, journeytest.Timetable, 0)
	checkSearch(t, journeytest.Gateway, 0)
	checkSearch(t, journeytest.Gateway, time.Second)
}
