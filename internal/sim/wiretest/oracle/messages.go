package oracle

import (
	"fmt"
	"math"
	"slices"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/variant"
)

// matchSteps sets r.steps, and reports the messages and gaps that are invented or doubled.
func (r *Review) matchSteps() {
	for index := range r.answer.Traces {
		for _, node := range trace.NewTree(&r.answer.Traces[index]).Nodes {
			switch {
			case node.Step == nil && node.Gap.Reason == trace.NotSent:
				r.checkUnsentMessage(node.Gap)
			case node.Step == nil:
				r.checkLostMessage(node)
			case node.Step.Kind == trace.KindReply && node.Step.Type == "connection" && node.Parent != nil && node.Parent.Step == nil:
				r.checkAbortOfLostCall(node.Step)
			case node.Step.Label == trace.Observed:
				r.matchStep(node)
			}
		}
	}
}

func (r *Review) matchStep(node *trace.Node) {
	step := &matchedStep{Node: node, message: r.findMessage(node.Step)}
	if step.message != nil {
		step.call = r.truth.calls[step.message.Exchange]
	} else {
		step.call = r.findAttempt(node.Step)
	}
	switch {
	case step.call == nil:
		r.AddViolation("message: invented "+node.Step.Kind, "%s %v at %+v", node.Step.Type, node.Step.Fields, *node.Step.Wire)
	case slices.ContainsFunc(r.steps, func(other *matchedStep) bool { return other.call == step.call && other.message == step.message }):
		r.AddViolation("message: doubled in a "+string(r.answer.Status)+" answer", "%v", step)
	case step.message == nil && step.call.request != nil && step.call.request.isCoveredBy(r.isCaptured):
		r.AddViolation("message: "+node.Step.Outcome+" attempt for a connection that carried its call", "%v", step)
	default:
		r.steps = append(r.steps, step)
	}
}

// checkAbortOfLostCall requires that the sender of step, which stands for the end of a call that is a gap, closed that connection.
func (r *Review) checkAbortOfLostCall(step *trace.Step) {
	if !slices.ContainsFunc(r.truth.headers, func(h header) bool {
		return h.tcp != nil && (h.tcp.FIN || h.tcp.RST) && h.source.String() == step.Wire.Source && h.destination.String() == step.Wire.Destination
	}) {
		r.AddViolation("message: invented abort", "at %+v", *step.Wire)
	}
}

// findMessage returns the message with the flow and sequence number of step, or nil. Of several, it prefers the one whose
// packet is nearest to the evidence.
func (r *Review) findMessage(step *trace.Step) (nearest *message) {
	minDistance, evidence := time.Duration(math.MaxInt64), step.Evidence[0]
	for _, m := range r.truth.messages {
		if m.From.String() != step.FromHost || m.To.String() != step.ToHost || !slices.Contains(m.sequences, uint32(step.Wire.Sequence)) {
			continue
		}
		for _, c := range m.carriers {
			rawTime := r.captures.GetRawTime(execution.FindHost(evidence.Host), r.truth.Packets[c.packet].SendTime)
			if distance := time.Duration(rawTime - int64(evidence.CaptureTime)).Abs(); distance < minDistance {
				nearest, minDistance = m, distance
			}
		}
	}
	return nearest
}

// findAttempt returns the call whose SYN is step, or nil.
func (r *Review) findAttempt(step *trace.Step) *call {
	for _, h := range r.truth.headers {
		if h.tcp == nil || !h.tcp.SYN || h.tcp.Seq != uint32(step.Wire.Sequence) {
			continue
		}
		for _, c := range r.truth.calls {
			if c.HasDialed && c.LocalPort == h.source.Port() {
				return c
			}
		}
	}
	return nil
}

func (r *Review) checkContent(step *matchedStep) {
	m, stated := step.message, step.Step
	key, hasKey := stated.Fields["key"]
	isWhole := m.isCoveredBy(r.isCaptured) && r.isComplete()
	switch {
	case stated.Type != m.TypeName() && (isWhole || stated.Type != trace.UnknownType):
		r.AddViolation("message: wrong type", "%v has the type %s", m, stated.Type)
	case hasKey && fmt.Sprint(key) != fmt.Sprint(execution.FirstKey+m.Request), !hasKey && isWhole && m.Kind != execution.KindReply:
		r.AddViolation("message: wrong field", "%v has the fields %v", m, stated.Fields)
	case isWhole && (stated.From != m.From.Component() || stated.To != m.To.Component()):
		r.AddViolation("message: wrong component", "%v is from %s to %s", m, stated.From, stated.To)
	}
}

// checkPresence requires a step for each message that the taps hold, and for each failed handshake.
func (r *Review) checkPresence() {
	if !r.isComplete() {
		return
	}
	for _, m := range r.truth.messages {
		if m.isCoveredBy(r.isCaptured) && r.findStep(m) == nil {
			r.AddViolation("message: captured "+string(m.Kind)+" is absent", "%v", m)
		}
	}
	for _, entry := range r.truth.Calls {
		hasFailed := entry.Result == execution.ConnectRefused || entry.Result == execution.ConnectTimeout
		if hasFailed && r.isRecoverable && r.captures.HasTap(r.truth.Plan.Hops[entry.Hop].Caller) &&
			!slices.ContainsFunc(r.steps, func(step *matchedStep) bool { return step.call.Exchange == entry.Exchange }) {
			r.AddViolation("message: attempt with the result "+string(entry.Result)+" is absent", "from port %d", entry.LocalPort)
		}
	}
}

func (r *Review) checkDelivery(step *matchedStep) {
	isUncertain := mayBeDelivered(step.Step)
	switch m := step.message; {
	case isUncertain && m.hasCarrier(func(packet int) bool { return len(r.captures.Held[packet][variant.AtReceiver].Times) > 0 }) && r.isComplete():
		r.AddViolation("delivery: "+string(m.Kind)+" that its receiver's tap holds is not_delivered", "%v", m)
	case isUncertain || r.namesMissingRange(step.call) && !r.isHeldByReceiver(m):
	case step.Step.Delivery == trace.UnknownDelivery && r.isComplete() && r.showsArrival(m):
		r.AddViolation("delivery: "+string(m.Kind)+" whose arrival a tap shows is unknown", "%v", m)
	case step.Step.Delivery == trace.NotDelivered && m.ReadTime != 0:
		r.AddViolation("delivery: "+string(m.Kind)+" that was read is not_delivered", "%v", m)
	case step.Step.Delivery == "" && r.isComplete() && r.captures.HasTap(m.To) && !m.hasCarrier(r.truth.isDelivered):
		r.AddViolation("delivery: "+string(m.Kind)+" that the network lost is delivered", "%v", m)
	}
}

// showsArrival reports whether m was read, and either its receiver's tap holds it or some tap holds an acknowledgement of it.
func (r *Review) showsArrival(m *message) bool {
	for packet, h := range r.truth.headers {
		if h.tcp != nil && h.tcp.ACK && h.flow == (flow{m.Destination, m.Source}) && int(int32(h.tcp.Ack-m.sequences[0])) >= m.size && r.isCaptured(packet) {
			return m.ReadTime != 0
		}
	}
	return m.ReadTime != 0 && r.isHeldByReceiver(m)
}

// checkEvidence compares the evidence and the tap gaps of step with what each tap holds.
func (r *Review) checkEvidence(step *matchedStep) {
	m := step.message
	for side, host := range [...]execution.Host{variant.AtSender: m.From, variant.AtReceiver: m.To} {
		isHeld := m.hasCarrier(func(packet int) bool { return len(r.captures.Held[packet][side].Times) > 0 })
		isMissed := m.hasCarrier(func(packet int) bool { return r.captures.Held[packet][side].IsMissed })
		hasGap := slices.ContainsFunc(step.TapGaps, func(gap *trace.Gap) bool { return gap.Host == host.String() && gap.Reason == trace.CaptureLoss })
		index := slices.IndexFunc(step.Step.Evidence, func(evidence trace.Evidence) bool { return evidence.Host == host.String() })
		switch {
		case index >= 0 && !r.holdsPacketAt(m, side, int64(step.Step.Evidence[index].CaptureTime)):
			r.AddViolation("evidence: the tap has no such packet", "%v at %s", m, host)
		case !r.isComplete():
		case isHeld && !isMissed && (hasGap || index < 0 && m.ReadTime != 0):
			r.AddViolation("evidence: a tap that holds the message is said to lack it", "%v at %s", m, host)
		case isMissed && !isHeld && !hasGap && step.Step.Delivery == "":
			r.AddViolation("evidence: tap loss has no gap", "%v at %s", m, host)
		}
	}
}

// holdsPacketAt reports whether the tap on one side of m has a packet of m, or the SYN before it, at rawTime.
func (r *Review) holdsPacketAt(m *message, side int, rawTime int64) bool {
	hasTime := func(packet int) bool { return slices.Contains(r.captures.Held[packet][side].Times, rawTime) }
	for packet, h := range r.truth.headers {
		if h.tcp != nil && h.tcp.SYN && h.flow == (flow{m.Source, m.Destination}) && hasTime(packet) {
			return true
		}
	}
	return m.hasCarrier(hasTime)
}

// checkLostMessage requires that the taps lack a message in the direction of the gap of node, unless that is the reply of a call
// that may also be unanswered.
func (r *Review) checkLostMessage(node *trace.Node) {
	gap, parent := node.Gap, node.Parent
	isPossibleReply := parent != nil && parent.Step != nil && parent.Step.From == gap.To && len(parent.Step.OutcomeCandidates) > 0
	if gap.Reason == trace.CaptureLoss && r.isComplete() && !isPossibleReply && !slices.ContainsFunc(r.truth.messages, func(m *message) bool {
		isSender, isReceiver := gap.From == m.From.Component() || gap.From == m.From.String(), gap.To == m.To.Component() || gap.To == m.To.String()
		return isSender && isReceiver && len(m.carriers) > 0 && !m.isCoveredBy(r.isCaptured)
	}) {
		r.AddViolation("message: invented gap", "from %s to %s at %s", gap.From, gap.To, gap.Host)
	}
}

// checkParent compares the parent of step with its call, or with the request that the relay forwarded. Unless the taps
// hold every packet, a confidence below trace.Confident excuses another parent.
func (r *Review) checkParent(step *matchedStep) {
	property, expected := "pair", step.call.request
	if step.Step.Kind != trace.KindReply {
		if step.call.Hop == 0 {
			return
		}
		property, expected = "relay", r.truth.calls[execution.Exchange{Request: step.call.Request}].request
	}
	expectedStep, parent := r.findStep(expected), step.Parent
	switch {
	case expectedStep != nil && parent == expectedStep.Node:
	case step.Step.Confidence < trace.Confident && (!r.isRecoverable || step.message == nil): // an attempt has no key
	case parent != nil && parent.Step != nil:
		r.AddViolation(property+": wrong parent in a "+string(r.answer.Status)+" answer", "%v is under %s %v with confidence %v",
			step, parent.Step.Type, parent.Step.Fields, step.Step.Confidence)
	case expectedStep != nil && r.isComplete():
		r.AddViolation(property+": split trace", "%v is not under %v", step, expected)
	}
}
