package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// At a low rate, one tile has too few activations to show a filter. If it has a trigger without a call that its
// requirement lists, the successes since the last such call are counted instead.

const (
	// sparseLookback is how far back a quiet host counts them, and busySparseLookback how far another host does.
	sparseLookback     = int64(32 * time.Second)
	busySparseLookback = int64(time.Second)
)

// requirementEvidence is what the host's own tap shows of its requirements in one tile.
type requirementEvidence struct {
	groups []successes
	sent   []requiredMessage // those that an event of the tile can be
}

func (e *requirementEvidence) Size() int { return 32*len(e.groups) + 12*len(e.sent) }

func (r *reader) readRequirementEvidence(tile timeline.Tile) *requirementEvidence {
	return readStage(r, requirementStage, tile, func(r *reader, tile timeline.Tile) *requirementEvidence {
		events := r.decodeTile(tile, r.excludesPorts, r.readPackets).Events
		r.missing = selectUnreadable(r.missing)
		pairs := r.pairEvents(events)
		defer pairs.returnToPool()
		evidence := &requirementEvidence{groups: r.countSuccesses(events, pairs.callIndexes)}
		hasMoves := r.hasMoves(events)
		for _, component := range r.model.Deployment.ListHostComponents(r.host) {
			for _, required := range r.getRequirements()[component] {
				for _, message := range required.Messages {
					if hasMoves || canHoldMessage(events, message) {
						evidence.sent = append(evidence.sent, message)
					}
				}
			}
		}
		return evidence
	})
}

// diagnoseSparseRequirements is diagnoseRequirements for the successes of earlier tiles too.
func (r *reader) diagnoseSparseRequirements(tile timeline.Tile, events []wire.Event) string {
	for _, component := range r.model.Deployment.ListHostComponents(r.host) {
		requirements := r.getRequirements()[component]
		for i := range requirements {
			required := &requirements[i]
			for _, message := range required.Messages {
				if r.model.Types[message.Type].Kind == wire.KindCall && !canHoldMessage(events, message) &&
					hasAnsweredTrigger(events, required) && !r.hasMoves(events) && r.succeedsWithout(message, required, tile) {
					return r.describeAbsentCall(message)
				}
			}
		}
	}
	return ""
}

// hasAnsweredTrigger reports whether events hold a trigger of required, and the captured reply to it.
func hasAnsweredTrigger(events []wire.Event, required *requirement) bool {
	for i := range events {
		call := &events[i]
		if call.Type != required.Trigger || call.Outbound || call.To != required.Component {
			continue
		}
		reference := call.Ref()
		if slices.ContainsFunc(events[i:], func(reply wire.Event) bool {
			return reply.Call != nil && *reply.Call == reference && reply.Origin == wire.Captured
		}) {
			return true
		}
	}
	return false
}

// succeedsWithout reports whether required has significant successes, up to tile, since the host last sent message.
func (r *reader) succeedsWithout(message requiredMessage, required *requirement, tile timeline.Tile) bool {
	lookback := busySparseLookback
	if newRepair(r, tile).isQuiet() {
		lookback = sparseLookback
	}
	var total successes
	for earlier := tile; earlier >= tile-timeline.Tile(timeline.CountTiles(lookback)) && !r.endsSignSearch(earlier); earlier-- {
		evidence := r.readRequirementEvidence(earlier)
		if slices.Contains(evidence.sent, message) {
			return false
		}
		for _, group := range evidence.groups {
			if group.requirement == required {
				total.count, total.span = total.count+group.count, total.span.Hull(group.span)
			}
		}
		if total.isSignificant() {
			return true
		}
	}
	return false
}
