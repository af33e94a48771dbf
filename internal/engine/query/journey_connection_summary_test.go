package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestLateUploadInvalidatesTheCountOfAConnection(t *testing.T) {
	for _, offset := range []time.Duration{-500 * millisecond, 1500 * millisecond} {
		site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
		journeys := listJourneys(300, 50*millisecond, 2*millisecond)
		journeys[100].ServiceTime, journeys[100].Taps[2] = 1010*millisecond, NoTap
		AddJourneys(outer, inner, journeys...)
		start, engine, request := journeys[100].Time, site.NewEngine(), selectTrain(100)
		window := NewRange(start, start+10*millisecond)
		request.Start, request.End = trace.Time(window.Start), trace.Time(window.End)
		site.RemoveRange(Gateway, start+6*second, 100*second, timeline.NotFlushed)
		site.RemoveRange(Timetable, start+6*second, 100*second, timeline.NotFlushed)
		site.RemoveRange(Gateway, start+offset, start+offset+250*millisecond, timeline.NotFlushed)
		answer, err := engine.Explain(t.Context(), request)
		testutil.NoError(t, err)
		if answer.Status != "partial" {
			t.Errorf("offset %s: the status before the upload is %s; expected partial", offset, answer.Status)
		}
		site.Missing = site.Missing[:2]
		answer, err = engine.Explain(t.Context(), request)
		testutil.NoError(t, err)
		checkAnswer(t, answer, lostReplyAnswer)
	}
}
