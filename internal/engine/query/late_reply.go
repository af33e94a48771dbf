package query

import (
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// lateReplyRule is the rule of the alternative that nameCall adds.
const lateReplyRule = "late_reply"

// nameCall adds the call of a reply that is a run of its own as an alternative. The verdict on that call was final before the
// reply, or the call has another one, so its trace cannot hold it.
func (r *hostReader) nameCall(run *infer.Run) error {
	step := &run.Steps[0]
	reply := step.Event
	if reply == nil || reply.Kind != wire.KindReply || reply.Call == nil || ledger.IsDerived(reply.Call.ID) {
		return nil
	}
	call, err := r.findEvent(stitch.Probe{ID: reply.Call.ID, Time: reply.Call.Time, Outbound: !reply.Outbound}, true)
	if call != nil {
		step.Alternatives = append(step.Alternatives, infer.Alternative{Trigger: call, Rule: lateReplyRule, Probability: 1 - step.Confidence})
	}
	return err
}
