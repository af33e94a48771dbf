package coordinator

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
)

const reductionDetail = "the collector is overloaded, so it followed only the paths to the causes; repeat the query later for the unexpanded steps"

// nameOmissions makes answer, which has only causes in place of whole traces, partial for the receiver of each step that it has
// not followed.
func nameOmissions(answer *trace.Answer) {
	var missing []timeline.Missing
	for _, reduced := range answer.Traces {
		for index := range reduced.Steps {
			if step := &reduced.Steps[index]; step.Unexpanded && step.Kind != trace.KindReply {
				span := timeline.TileAt(int64(step.SendTime)).Range()
				missing = append(missing, timeline.Missing{Host: step.ToHost, Range: span, Reason: stitch.NotSearched, Detail: reductionDetail})
			}
		}
	}
	if len(missing) == 0 {
		return
	}
	for _, absent := range answer.Missing {
		span := timeline.Range{Start: int64(absent.Start), End: int64(absent.End)}
		missing = append(missing, timeline.Missing{Host: absent.Host, Range: span, Reason: timeline.Reason(absent.Reason), Detail: absent.Detail})
	}
	answer.Status, answer.Missing = trace.Partial, trace.ConvertMissing(timeline.NormalizeMissing(missing))
}
