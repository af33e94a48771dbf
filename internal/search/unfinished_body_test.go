package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/journeytest"
)

func TestSilentBodyThatMayBeAFeedIsOneFinding(t *testing.T) {
	t.Parallel()
	for chunks, expectedCount := range map[string]int{"3\r\n{}\n\r\n": 1, "4\r\n[{}\n\r\n": 1, "3\r\n{}\n\r\n0\r\n\r\n": 0} {
		site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
		inner := site.Connect(time.Second, journeytest.Timetable)
		inner.Send(5100*time.Millisecond, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
		inner.SendBytes(5102*time.Millisecond, journeytest.Server,
			[]byte("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n"+chunks), journeytest.BothTaps)
		extent := journeytest.NewRange(0, time.Minute)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		findings := searchAllPages(t, service, Request{Limit: MaxLimit}).Findings
		service.Close()
		if len(findings) != expectedCount || expectedCount > 0 && !findings[0].Possible {
			t.Errorf("chunks %q: the findings are %+v, expected %d possible ones", chunks, findings, expectedCount)
		}
	}
}
