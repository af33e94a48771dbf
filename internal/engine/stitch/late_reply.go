package stitch

import (
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
)

// linkLateReplies names the call of each reply that starts a trace, because the search for it had ended or had found another. It returns
// the absent coverage on which that depends.
func (s *Stitcher) linkLateReplies(ctx context.Context) (missing []timeline.Missing, err error) {
	for _, v := range s.vertices {
		if v.tree == nil || v.tree.anchor.parent != nil || v.tree.anchor.primary.Kind != wire.KindReply {
			continue
		}
		step, view := v.tree.anchor.step, v.tree.anchor.primary
		reply, past := view.Event, &history{ctx: ctx, stitcher: s, host: view.vertex.host}
		if step == nil || reply.Call == nil {
			continue
		}
		match, err := past.findMatch(Probe{Host: past.host, ID: reply.Call.ID, Time: reply.Call.Time, Outbound: !reply.Outbound})
		if err != nil {
			return nil, err
		}
		if missing = append(missing, past.missing...); match.Run != nil {
			step.Links = append(step.Links, trace.Link{
				Relation: trace.RepliesTo, Label: trace.Inferred, Rule: view.Rule, Confidence: 1, Host: s.site.deployment.Hosts[past.host].Name,
				Target: s.site.newRunReference(past.host, match.Run, match.Step), DurationNS: reply.Time - reply.Call.Time,
			})
		}
	}
	return missing, nil
}
