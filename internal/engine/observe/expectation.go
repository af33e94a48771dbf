package observe

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// A capture filter that lacks a port or a transport on every host leaves no sign in any tap. Only the model shows it:
// calls are answered successfully although a call that their handler always makes first is not on the wire, a handler
// makes its calls although neither its trigger nor its reply is, or a protocol on which running components must be
// sending has no packet at all.

const (
	// minActivationCount and minActivationSpread describe the activations in one tile that no loss burst explains.
	minActivationCount  = 3
	minActivationSpread = int64(100 * time.Millisecond)
	// timerSilenceTiles is the number of tiles without a packet of a protocol in which timers are expected to have fired.
	timerSilenceTiles = 4
)

// successes counts the activations of one requirement that start and succeed in one tile.
type successes struct {
	*requirement
	count int
	span  timeline.Range
}

// diagnoseRequirements returns the cause if the events of tile lack a required message, or "". callIndexes is the
// result of pairEvents.
func (r *reader) diagnoseRequirements(tile timeline.Tile, events []wire.Event, callIndexes []int32) string {
	for _, group := range r.countSuccesses(events, callIndexes) {
		if !group.isSignificant() {
			continue
		}
		for _, message := range group.Messages {
			// A sender may drop an event for a peer that is down, so only the silence of its whole protocol counts.
			isCall := r.model.Types[message.Type].Kind == wire.KindCall
			if !canHoldMessage(events, message) && !r.hasMoves(events) {
				if silent := r.findSilentProtocol(message.Type, tile-1, tile); silent != nil {
					return describeSilentProtocol(silent)
				} else if isCall {
					return r.describeAbsentCall(message)
				}
			}
		}
	}
	if cause := r.diagnoseAbsentTrigger(tile, events, callIndexes); cause != "" {
		return cause
	}
	if cause := r.diagnoseSparseRequirements(tile, events); cause != "" {
		return cause
	}
	return r.diagnoseTimers(tile, events)
}

func (s *successes) isSignificant() bool {
	return s.count >= minActivationCount && s.span.End-s.span.Start >= minActivationSpread
}

// diagnoseAbsentTrigger returns the cause if a component makes the calls of a handler whose trigger tile lacks,
// or "". Failed calls do not count, since they may be retried. A component that drains a queue sends replies.
func (r *reader) diagnoseAbsentTrigger(tile timeline.Tile, events []wire.Event, callIndexes []int32) string {
	for _, component := range r.model.Deployment.ListHostComponents(r.host) {
		requirements := r.getRequirements()[component]
		for i := range requirements {
			if len(requirements[i].Effects) == 0 || canHoldTrigger(events, &requirements[i]) {
				continue
			}
			effects := countEffects(&requirements[i], events, callIndexes)
			if effects.isSignificant() && len(r.readPackets(tile).Missing) == 0 && !r.hasMoves(events) {
				return r.describeAbsentTrigger(&requirements[i])
			}
		}
	}
	return ""
}

// canHoldTrigger reports whether events hold a message that may be the trigger of required or the reply to one.
func canHoldTrigger(events []wire.Event, required *requirement) bool {
	for i := range events {
		event := &events[i]
		local, isCandidate := event.To, event.Type == required.Trigger
		if event.Outbound {
			local, isCandidate = event.From, event.Kind == wire.KindReply && event.Call == nil
		}
		if (isCandidate || event.Type == wire.UnknownType) && (local == required.Component || local == deployment.UnknownComponent) {
			return true
		}
	}
	return false
}

// countEffects counts the distinct milliseconds in which a call of required.Effects was sent that succeeds in events.
func countEffects(required *requirement, events []wire.Event, callIndexes []int32) successes {
	effects := successes{requirement: required}
	sendTimes := map[int64]bool{} // the calls of one fanout count about once
	for i := range events {
		reply := &events[i]
		if reply.Outbound || reply.Call == nil || reply.Failure || reply.Origin != wire.Captured {
			continue
		}
		if call := &events[callIndexes[i]]; call.From == required.Component && slices.Contains(required.Effects, call.Type) {
			sendTimes[call.Time/int64(time.Millisecond)] = true
			effects.span = effects.span.Hull(newRangeAround(call.Time, 0))
		}
	}
	effects.count = len(sendTimes)
	return effects
}

func (r *reader) countSuccesses(events []wire.Event, callIndexes []int32) (groups []successes) {
	requirements := r.getRequirements()
	for i := range events {
		reply := &events[i]
		if !reply.Outbound || reply.Call == nil || reply.Failure || reply.Type == wire.UnknownType ||
			reply.From == deployment.UnknownComponent {
			continue
		}
		if reply.Origin != wire.Captured {
			continue // recovery supplies the traffic of some peers only, which shows nothing about a filter
		}
		trigger := events[callIndexes[i]].Type
		for j := range requirements[reply.From] {
			if required := &requirements[reply.From][j]; required.Trigger == trigger {
				index := slices.IndexFunc(groups, func(group successes) bool { return group.requirement == required })
				if index < 0 {
					index = len(groups)
					groups = append(groups, successes{requirement: required})
				}
				groups[index].count++
				groups[index].span = groups[index].span.Hull(newRangeAround(reply.Time, 0))
			}
		}
	}
	return groups
}

// canHoldMessage reports whether events hold message, or one that may stand for it, such as a connection attempt.
func canHoldMessage(events []wire.Event, message requiredMessage) bool {
	for i := range events {
		event := &events[i]
		if (event.Type == message.Type || event.Type == wire.UnknownType) && event.Outbound && event.Kind != wire.KindReply &&
			(event.From == message.Sender || event.From == deployment.UnknownComponent) &&
			(event.To == message.Receiver || event.To == deployment.UnknownComponent || message.Receiver == deployment.UnknownComponent) {
			return true
		}
	}
	return false
}

// diagnoseTimers returns the cause if a protocol is silent on which a timer must have sent, or "". The timer's
// component may have stopped, so it must send something else, or the timer of another component must be silent too.
func (r *reader) diagnoseTimers(tile timeline.Tile, events []wire.Event) string {
	if len(events) == 0 || len(r.model.Protocol.Protocols) == 1 {
		return ""
	}
	silentCount := 0
	for _, component := range r.model.Deployment.ListHostComponents(r.host) {
		silent := r.findSilentTimerProtocol(component, tile)
		if silent == nil {
			continue
		}
		silentCount++
		if !r.hasMoves(events) && slices.ContainsFunc(events, func(event wire.Event) bool {
			return event.Outbound && event.ConnectionError == wire.NoConnectionError && (event.From == component || silentCount > 1)
		}) {
			return describeSilentProtocol(silent)
		}
	}
	return ""
}

func (r *reader) findSilentTimerProtocol(component deployment.ComponentIndex, tile timeline.Tile) *protocol.Protocol {
	for _, required := range r.getRequirements()[component] {
		if required.IsFrequent {
			if silent := r.findSilentProtocol(required.Messages[0].Type, tile-timerSilenceTiles+1, tile); silent != nil {
				return silent
			}
		}
	}
	return nil
}

// findSilentProtocol returns a protocol that carries messageType if the tiles first to last are covered and hold no
// packet of any such protocol, or else nil.
func (r *reader) findSilentProtocol(messageType wire.TypeIndex, first, last timeline.Tile) *protocol.Protocol {
	carriers := r.protocolsOfType[messageType]
	if len(carriers) == 0 {
		return nil
	}
	for tile := last; tile >= first; tile-- {
		packets := r.readPackets(tile)
		for i := range packets.Connections {
			if slices.Contains(carriers, packets.Connections[i].Protocol) {
				return nil
			}
		}
		if len(packets.Missing) > 0 || len(packets.Connections) == 0 {
			return nil
		}
	}
	return &r.model.Protocol.Protocols[carriers[0]]
}

// listProtocolsOfTypes returns the indexes of the protocols that carry each message type.
func listProtocolsOfTypes(description *protocol.Description) map[wire.TypeIndex][]int32 {
	protocols := map[wire.TypeIndex][]int32{}
	for i := range description.Protocols {
		for _, message := range description.Protocols[i].Messages {
			protocols[message.Type] = append(protocols[message.Type], int32(i))
		}
	}
	return protocols
}

// commonFilterRemedy is part of each cause of diagnoseRequirements and diagnoseCaseRequirements, and of no other.
const commonFilterRemedy = "check that the capture filter of every host admits"

// ConcernsAllHosts reports whether absent is the sign of a filter that every tap may have. Only the hosts whose rules
// require a filtered message show that sign, so it also puts in doubt the hosts that show none.
func ConcernsAllHosts(absent timeline.Missing) bool {
	return absent.Reason == timeline.NotUnderstood && strings.Contains(absent.Detail, commonFilterRemedy)
}

// HasRequirements reports whether the model requires messages of a component of host, so that it can show such a sign.
func (o *Observer) HasRequirements(host deployment.HostIndex) bool {
	return slices.ContainsFunc(o.model.Deployment.ListHostComponents(host), func(component deployment.ComponentIndex) bool {
		return len(o.getRequirements()[component]) > 0
	})
}

func describeSilentProtocol(silent *protocol.Protocol) string {
	return fmt.Sprintf("its capture has no packet of protocol %q, on which the model requires its running components to send; "+
		commonFilterRemedy+" the %s ports of protocol.yaml", silent.Name, silent.Transport)
}

func (r *reader) describeAbsentCall(call requiredMessage) string {
	components, receiver := r.model.Deployment.Components, ""
	if call.Receiver != deployment.UnknownComponent {
		receiver = " to " + components[call.Receiver].Name
	}
	return fmt.Sprintf("requests succeed without the call %s from %s%s that the model requires; "+
		commonFilterRemedy+" every port of protocol.yaml, or else rebuild the model",
		r.model.Types[call.Type].Name, components[call.Sender].Name, receiver)
}

func (r *reader) describeAbsentTrigger(required *requirement) string {
	return fmt.Sprintf("%s handles the call %s, but its capture has no such call and no reply; "+
		commonFilterRemedy+" every port of protocol.yaml, or else rebuild the model",
		r.model.Deployment.Components[required.Component].Name, r.model.Types[required.Trigger].Name)
}
