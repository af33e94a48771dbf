package stitch

import (
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

const (
	// runMargin widens a run's time range by the delay after which one more of its messages could be sent.
	runMargin = int64(20 * time.Millisecond)
	// competitorReach is how long before a run another one can start and still compete for its messages.
	competitorReach = timeline.TileLength
	// indirectConfidence is the factor for a missing range that can hide a competing run or a lost message.
	indirectConfidence = 0.9
)

// estimateCoverageConfidence returns the probability that the ranges which v's lookup lacked would not change its
// run. A range of the run's own host matters near the run. A peer's range only serves to recover messages, so it
// matters where the host's own tap lost some at that time.
func (s *Site) estimateCoverageConfidence(v *vertex) float64 {
	if len(v.match.Missing) == 0 {
		return 1
	}
	span := timeline.Range{Start: v.Time, End: v.Time}
	for index := range v.ends {
		span.Start = min(span.Start, v.ends[index].SendTime)
		span.End = max(span.End, v.ends[index].ReceiveTime)
	}
	span = span.Widen(runMargin)
	earlier := timeline.Range{Start: span.Start - competitorReach, End: span.Start}
	confidence := 1.0
	for _, absent := range v.match.Missing {
		isOwn := absent.Host == s.deployment.Hosts[v.host].Name
		switch {
		case isOwn && (absent.Overlaps(span) || absent.Start >= span.End && v.hasOpenCall()):
			return conflictConfidence
		case isOwn && absent.Overlaps(earlier), !isOwn && len(v.match.PossibleLoss) > 0 && absent.Overlaps(earlier.Hull(span)):
			confidence = indirectConfidence
		}
	}
	return confidence
}

// hasOpenCall reports whether the run has a wire call without a reply or a timeout, so that it may continue.
func (v *vertex) hasOpenCall() bool {
	for index := range v.ends {
		current := &v.ends[index]
		if current.Event != nil && current.Kind == wire.KindCall && current.counterpart == nil && !current.TimedOut {
			return true
		}
	}
	return false
}

// lacksOpposite reports whether absent coverage may hide the other host's run of e.
func (e *end) lacksOpposite() bool { return len(e.missing) > 0 && e.findOpposite() == nil }
