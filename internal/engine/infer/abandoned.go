package infer

import (
	"slices"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// abandonedCallConfidence is the most for a cause that only the order of the messages shows.
const abandonedCallConfidence = 0.8

// linkAbandonedCalls gives each failure reply without a cause the gRPC call before it as its cause, if that has been open for
// minStall. One outlier of a profile can give a rule a path on which that call is not awaited, or has a reply that no tap shows.
// description may be nil.
func (r *Run) linkAbandonedCalls(description *protocol.Description) {
	for index := range r.Steps {
		failure := &r.Steps[index]
		if !failure.Failure || failure.Kind != wire.KindReply || failure.Cause != NoStep || failure.SharedCause != nil || description == nil ||
			failure.Event != nil && !failure.Event.Outbound {
			continue
		}
		last := index - 1
		for last > 0 && (r.Steps[last].Parent != failure.Parent || r.Steps[last].Kind != wire.KindCall) {
			last--
		}
		if last <= 0 {
			continue
		}
		call := &r.Steps[last]
		isAnswer := func(step Step) bool {
			return step.Parent == last && step.Kind == wire.KindReply && step.Event != nil &&
				(step.Event.Origin == wire.Lost || step.ReceiveTime <= failure.SendTime)
		}
		if call.Event == nil || failure.SendTime-call.SendTime < minStall || slices.ContainsFunc(r.Steps, isAnswer) {
			continue
		}
		if found := description.FindProtocol(call.Event.ID.Flow); found >= 0 && description.Protocols[found].Codec == protocol.GRPC {
			confidence := min(abandonedCallConfidence, call.Confidence)
			call.TimedOut, call.CauseConfidence = true, confidence
			failure.Cause, failure.CauseConfidence, failure.Stall, failure.AlternativeOrigins = last, confidence, 0, nil
		}
	}
}
