package stitch

import (
	"cmp"
	"strconv"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// assignIDs numbers the steps and the lost messages in the order of t.nodes.
func (t *tree) assignIDs() {
	stepCount, gapCount := 0, 0
	for position, n := range t.nodes {
		n.position = position
		if n.isLost() || n.isUnsent() {
			gapCount++
			n.id = formatGapID(gapCount)
		} else {
			stepCount++
			n.id = "s" + strconv.Itoa(stepCount)
		}
	}
}

// copyID returns the id of n, or nil if n is nil. It copies, so that an answer does not retain the graph.
func (n *node) copyID() *string {
	if n == nil {
		return nil
	}
	return new(n.id)
}

func (t *tree) formatSteps() []trace.Step {
	steps := make([]trace.Step, 0, len(t.nodes))
	for _, n := range t.nodes {
		if n.isUnsent() {
			n.step = new(trace.Step)
			t.formatStep(n)
			n.step.Label = trace.NotSent
		} else if !n.isLost() {
			steps = steps[:len(steps)+1]
			n.step = &steps[len(steps)-1]
			t.formatStep(n)
		}
	}
	return steps
}

// formatStep fills n.step, except for its cause.
func (t *tree) formatStep(n *node) {
	view := n.getView()
	step := n.step
	*step = trace.Step{
		ID: n.id, Parent: n.parent.copyID(), After: make([]string, len(n.after)), Label: trace.Inferred, Rule: view.Rule,
		Kind: cmp.Or(n.primary.Kind, wire.KindEvent).String(), Type: t.getTypeName(n.primary.Type),
		From: t.getComponentName(n.from), To: t.getComponentName(n.to), FromHost: t.getHostName(n.from), ToHost: t.getHostName(n.to),
		SendTime: trace.Time(n.times.Send), ReceiveTime: trace.Time(n.times.Receive), EstimatedTime: trace.BothEstimated,
		Confidence: roundDown(n.confidence), Failure: n.isFailure(), Outcome: n.verdict.Outcome, OutcomeCandidates: n.verdict.Candidates,
	}
	step.Blocked = t.formatBlocked(n)
	for index, predecessor := range n.after {
		step.After[index] = predecessor.id
	}
	for _, alternative := range view.Alternatives {
		step.Alternatives = append(step.Alternatives, t.formatAlternative(view.vertex.host, alternative))
	}
	if n.isHidden() {
		step.Fields, step.ValueNames = t.formatFields(n.primary.Type, n.primary.Fields)
		return
	}
	step.Fields, step.ValueNames = t.formatFields(n.primary.Type, n.primary.Event.Fields)
	step.Label, step.IsOpaque = trace.Observed, t.isOpaque(n)
	if n.primary.Event.TypeDoubt > 0 {
		step.TypeConfidence = max(n.primary.Event.GetTypeConfidence(), minProbability)
	}
	step.Wire = trace.NewWire(n.primary.Event.ID)
	step.Evidence = t.formatEvidence(n)
	if n.isUnexpanded() {
		step.Unexpanded = step.Kind != trace.KindReply
	} else {
		n.delivery = t.decideDelivery(n)
	}
	step.Delivery, step.DeliveryConfidence = n.delivery.Value, n.delivery.Confidence
	if step.Delivery == trace.NotDelivered {
		step.ReceiveTime = 0
	}
	step.EstimatedTime = n.getEstimatedTime()
	if n.primary.Type == wire.UnknownType && n.getConnectionError() != wire.NoConnectionError {
		step.Type = ConnectionType
	}
	if n.abort != nil {
		_, receiveTime := n.abort.getCloseTimes()
		step.Abort = &trace.Abort{Time: trace.Time(receiveTime), Evidence: t.formatEvidence(n.abort)}
	}
}

func (s *Site) formatFields(messageType wire.TypeIndex, values []wire.Value) (fields map[string]any, valueNames map[string]string) {
	if len(values) == 0 {
		return nil, nil
	}
	var step trace.Step
	step.AddFields(&s.types[messageType], values)
	return step.Fields, step.ValueNames
}

func (s *Site) formatAlternative(host deployment.HostIndex, alternative infer.Alternative) trace.Alternative {
	result := trace.Alternative{Rule: alternative.Rule, Confidence: roundDown(alternative.Probability)}
	if trigger := alternative.Trigger; trigger != nil && trigger.Origin != wire.Lost {
		result.Type = s.getTypeName(trigger.Type)
		result.Wire = trace.NewWire(trigger.ID)
		result.Trace = NewLocator(host, &trigger.Message).String()
		result.From = s.getComponentName(participant{trigger.From, trigger.Peer, trigger.ID.Flow.Source.Addr()})
		result.Fields, result.ValueNames = s.formatFields(trigger.Type, trigger.Fields)
	}
	return result
}

func (s *Site) formatEvidence(n *node) []trace.Evidence {
	evidence := make([]trace.Evidence, 0, 2)
	if time, found := findCaptureTime(n.sender, n.receiver); found {
		evidence = append(evidence, newEvidence(s.getHostName(n.from), "send", time, n.primary.Event))
	}
	if time, found := findCaptureTime(n.receiver, n.sender); found {
		evidence = append(evidence, newEvidence(s.getHostName(n.to), "receive", time, n.primary.Event))
	}
	return evidence
}

// findCaptureTime returns when the tap of own's host captured the message. Either end may be nil.
func findCaptureTime(own, opposite *end) (time int64, found bool) {
	switch {
	case own.isCaptured() && own.Event.IsCutResponse && own.Event.BodyDelay > 0:
		return own.Event.Time + own.Event.BodyDelay, own.Event.Uncertainty == 0
	case own.isCaptured():
		return own.Event.GetCaptureTime(), true
	case opposite != nil && opposite.Event.Origin == wire.Recovered:
		return opposite.Event.PeerTime, true
	case own == nil && opposite != nil && opposite.peerSYNTime != 0:
		return opposite.peerSYNTime, true
	}
	return 0, false
}

func newEvidence(host, direction string, time int64, event *wire.Event) trace.Evidence {
	id, portField := event.ID, ".srcport == "
	if event.Kind == wire.KindReply && event.ConnectionError == wire.ConnectionUnreachable {
		portField = ".dstport == " // an ICMP error quotes a packet of the reverse flow
	}
	filter := append(make([]byte, 0, 80), "frame.time_epoch == "...)
	filter = strconv.AppendInt(filter, time/1e9, 10)
	point := len(filter)
	filter = strconv.AppendInt(filter, 1e9+time%1e9, 10) // the leading 1 keeps the zeros, and becomes the point
	filter[point] = '.'
	filter = append(append(filter, " and "...), id.Flow.Transport.String()...)
	if id.Flow.Transport != wire.RedundantUDP {
		filter = strconv.AppendUint(append(filter, portField...), uint64(id.Flow.Source.Port()), 10)
	}
	return trace.Evidence{Host: host, Direction: direction, CaptureTime: trace.Time(time), Filter: string(filter)}
}
