package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

// searchStops searches a call with a period of 100 ms. From 10 s on, every tap misses it for lossLength, and it is then not
// sent for stopLength.
func searchStops(t *testing.T, codec journeytest.Codec, lossLength, stopLength time.Duration) *Result {
	return searchStopsWithBurst(t, codec, lossLength, stopLength, 0)
}

// searchStopsWithBurst is searchStops for a sender that resumes with burstCount calls at once, which every tap misses.
func searchStopsWithBurst(t *testing.T, codec journeytest.Codec, lossLength, stopLength time.Duration, burstCount int) *Result {
	const period, lossStart = 100 * time.Millisecond, 10 * time.Second
	site := journeytest.NewSite(t, codec, time.Millisecond, time.Minute)
	for position := range site.Model.Rules {
		if rule := &site.Model.Rules[position]; rule.Trigger == "PlanJourney" {
			rule.Period = model.Histogram{model.HistogramBin(int64(period)): 8}
		}
	}
	noTaps := [4]journeytest.Taps{journeytest.NoTap, journeytest.NoTap, journeytest.NoTap, journeytest.NoTap}
	var journeys []journeytest.Journey
	for at := 2 * time.Second; at < 30*time.Second; at += period {
		journey := journeytest.Journey{Time: at, ServiceTime: time.Millisecond}
		if lossEnd := lossStart + lossLength; lossStart <= at && at < lossEnd {
			journey.Taps = noTaps
		} else if lossEnd <= at && at < lossEnd+stopLength {
			continue
		} else if at == lossEnd+stopLength {
			for remaining := burstCount; remaining > 0; remaining-- {
				journeys = append(journeys, journeytest.Journey{Time: at - time.Duration(remaining)*3*time.Millisecond, ServiceTime: time.Millisecond, Taps: noTaps})
			}
		}
		journeys = append(journeys, journey)
	}
	journeytest.AddJourneys(site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable), journeys...)
	extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(5*time.Second, 15*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	return searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Kinds: "stopped", Type: "GetTrain"}})
}

func TestPeriodicMessagesThatEveryTapMissedAreNoStop(t *testing.T) {
	t.Parallel()
	for _, codec := range []journeytest.Codec{journeytest.HTTP, journeytest.BinaryTCP, journeytest.BinaryUDP} {
		if stopped := searchStops(t, codec, 100*time.Millisecond, 2*time.Second); stopped.Total != 1 {
			t.Errorf("a stop after one lost message gives the findings %+v, expected one", stopped.Findings)
		}
		if stopped := searchStops(t, codec, 1200*time.Millisecond, 2*time.Second); stopped.Total != 1 {
			t.Errorf("a stop after 12 lost messages gives the findings %+v, expected one", stopped.Findings)
		}
		for _, length := range []time.Duration{1200 * time.Millisecond, 8 * time.Second} {
			if lost := searchStops(t, codec, length, 0); lost.Status != trace.Complete || lost.Total > 0 {
				t.Errorf("on %s, a loss of %s gives a %s search with %d findings, expected a complete one with none", codec, length, lost.Status, lost.Total)
			}
		}
		lost := searchStops(t, codec, 12*time.Second, 0)
		testutil.ExpectFailure(t, "lost-heartbeats", func(t testing.TB) {
			if lost.Status == trace.Complete && lost.Total > 0 {
				t.Errorf("the complete search has %d findings, expected none", lost.Total)
			}
		})
	}
}

func TestLostBurstOfAResumingSenderHidesNoStop(t *testing.T) {
	t.Parallel()
	for _, burstCount := range []int{45, 100} {
		if stopped := searchStopsWithBurst(t, journeytest.BinaryTCP, 0, 6*time.Second, burstCount); stopped.Total != 1 {
			t.Errorf("a stop before %d lost messages gives the findings %+v, expected one", burstCount, stopped.Findings)
		}
	}
}
