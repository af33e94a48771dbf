package query

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A hole on a quiet flow is stored in the tile of the flow's next packet, which can follow the run that lacks the message by
// seconds. No answer waits for that packet. A run that leaves its rule has a possible loss unless such a packet is at hand.

// listUnprovenLoss returns the ranges in which every tap can have missed a message that run would have sent by its rule. span holds the events of run.
func (r *hostReader) listUnprovenLoss(run *infer.Run, span timeline.Range) (ranges []timeline.Range, err error) {
	hosts := r.listAbsentReceivers(run)
	last := timeline.TileAt(span.End - 1)
	for tile := last; tile <= last+1 && len(hosts) > 0; tile++ {
		observation, err := r.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		for _, loss := range observation.PossibleLoss {
			if loss.Overlaps(span) {
				ranges = append(ranges, loss)
			}
		}
		for index := 0; index < len(observation.Events) && len(hosts) > 0; index++ {
			if event := &observation.Events[index]; event.Outbound && event.Kind != wire.KindReply && event.Origin != wire.Lost && event.Time >= span.End {
				hosts = slices.DeleteFunc(hosts, func(host deployment.HostIndex) bool { return host == event.Peer })
			}
		}
	}
	if len(hosts) > 0 {
		ranges = append(ranges, span)
	}
	return ranges, nil
}

// listAbsentReceivers returns the hosts to which the rule of run sends types that run lacks, if a step of run is unexplained.
func (r *hostReader) listAbsentReceivers(run *infer.Run) []deployment.HostIndex {
	trigger := &run.Steps[0]
	if trigger.Event == nil || trigger.Event.Outbound || trigger.Kind == wire.KindReply || trigger.Type == wire.UnknownType || trigger.To == deployment.UnknownComponent {
		return nil
	}
	if !slices.ContainsFunc(run.Steps[1:], isUnexplained) {
		return nil
	}
	return r.engine.observer.ListReceiverHosts(trigger.To, trigger.Type, func(messageType wire.TypeIndex) bool {
		return slices.ContainsFunc(run.Steps, func(step infer.Step) bool {
			return step.Type == messageType && step.Event != nil && step.Event.Outbound
		})
	})
}

// isUnexplained reports whether step has no rule, has neither a packet nor a blocked flow, or is a sent failure of uncertain origin.
func isUnexplained(step infer.Step) bool {
	isSentFailure := step.Failure && step.Event != nil && step.Event.Outbound
	return step.Rule == infer.UnmodeledRule || step.IsUnsent && step.Block == nil ||
		isSentFailure && step.Cause == infer.NoStep && step.CauseConfidence < trace.Confident
}
