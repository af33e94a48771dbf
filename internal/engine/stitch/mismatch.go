package stitch

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/mismatch"
	"kilntrace/internal/engine/trace"
)

// hasMismatch reports whether the run of v may have steps that the model lacks. A release that added one visible step may have
// added hidden ones to any run.
func (v *vertex) hasMismatch() bool { return len(v.match.Mismatches) > 0 || v.match.Run.IsModelStale }

// hasTimingMismatch reports whether the hidden steps of v may be those of another release.
func (v *vertex) hasTimingMismatch() bool {
	return slices.ContainsFunc(v.match.Mismatches, func(found mismatch.Mismatch) bool { return found.Reason == trace.TimingMismatch })
}

// mayHaveUnmodeledOrigin reports whether origin, which has a sender, can stand for the failure of a step that the model lacks.
// The packets show it if a captured call has failed.
func mayHaveUnmodeledOrigin(origin *node) bool {
	return len(origin.sender.vertex.match.Mismatches) > 0 && (origin.isHidden() || origin.primary.Failure)
}

// formatMismatches returns the distinct mismatches of the runs, and adds their undescribed packets to t.missing.
func (t *tree) formatMismatches() (formatted []trace.Mismatch) {
	addMismatch := func(next trace.Mismatch) {
		if !slices.Contains(formatted, next) {
			formatted = append(formatted, next)
		}
	}
	for _, v := range t.vertices {
		for _, found := range v.match.Mismatches {
			addMismatch(found.Mismatch)
			if !found.Undecoded.IsEmpty() {
				t.missing = append(t.missing, timeline.Missing{Host: found.Host, Range: found.Undecoded, Reason: timeline.NotUnderstood, Detail: found.Detail})
			}
		}
		if v.match.Run.HasUnknownSend {
			addMismatch(trace.Mismatch{
				Reason: trace.UnmodeledMessages, Host: t.deployment.Hosts[v.host].Name,
				Detail: "the host sent a message that no rule sends, so the rules may lack hidden steps too",
			})
		}
	}
	return formatted
}
