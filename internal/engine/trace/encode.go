package trace

import "io"

// The encoder gives the bytes of encoding/json for the tags in answer.go, without reflection or allocation, and
// with the additional escapes of AppendEscapedJSON. A test compares the two with every field set. Keys are passed with their punctuation.

// WriteJSON writes a as one line. a must have passed the checker.
func (a *Answer) WriteJSON(output io.Writer) error {
	return WriteChunks(output, a.Traces, a.AppendJSONChunk)
}

// AppendJSON appends the output of WriteJSON, without the newline, to buffer.
func (a *Answer) AppendJSON(buffer []byte) []byte {
	buffer = a.AppendJSONChunk(buffer, 0, len(a.Traces))
	return buffer[:len(buffer)-1]
}

// AppendJSONChunk appends the part of WriteJSON's output that holds a.Traces[start:end].
func (a *Answer) AppendJSONChunk(buffer []byte, start, end int) []byte {
	e := &encoder{data: buffer}
	if start == 0 {
		e.addString(`{"model_version":`, a.ModelVersion)
		e.addString(`,"status":`, string(a.Status))
		e.addOptionalString(`,"reason":`, a.Reason)
		addArray(e, `,"missing":`, a.Missing, (*encoder).addMissing)
		addOptionalArray(e, `,"selected":`, a.Selected, (*encoder).addSelection)
		e.addLiteral(`,"traces":[`)
	}
	for index := start; index < end; index++ {
		e.addSeparator(index)
		e.addTrace(&a.Traces[index])
	}
	if end == len(a.Traces) {
		e.addLiteral("]}\n")
	}
	return e.data
}

func (e *encoder) addMissing(missing *Missing) {
	e.addString(`{"host":`, missing.Host)
	e.addRange(missing.Start, missing.End)
	e.addString(`,"reason":`, missing.Reason)
	e.addOptionalString(`,"detail":`, missing.Detail)
	e.addLiteral("}")
}

func (e *encoder) addRange(start, end Time) {
	e.addTime(`,"start":`, start)
	e.addTime(`,"end":`, end)
}

func (e *encoder) addTrace(t *Trace) {
	e.addString(`{"id":`, t.ID)
	e.addFloat(`,"confidence":`, t.Confidence)
	if t.Cause != nil {
		e.addString(`,"cause":{"step":`, t.Cause.Step)
		e.addStrings(`,"path":`, t.Cause.Path)
		e.addFloat(`,"confidence":`, t.Cause.Confidence)
		e.addString(`,"effect":`, t.Cause.Effect)
		e.addLiteral("}")
	}
	addArray(e, `,"steps":`, t.Steps, (*encoder).addStep)
	addArray(e, `,"gaps":`, t.Gaps, (*encoder).addGap)
	addOptionalArray(e, `,"possible_loss":`, t.PossibleLoss, (*encoder).addPossibleLoss)
	if len(t.Mismatches) > 0 {
		e.addValue(`,"model_mismatches":`, t.Mismatches)
	}
	if len(t.UnexplainedDelays) > 0 {
		e.addValue(`,"unexplained_delays":`, t.UnexplainedDelays)
	}
	if t.Timing != nil {
		e.addValue(`,"timing":`, t.Timing)
	}
	if len(t.Placements) > 0 {
		e.addValue(`,"placements":`, t.Placements)
	}
	addArray(e, `,"clocks":`, t.Clocks, (*encoder).addClock)
	e.addLiteral("}")
}

func (e *encoder) addStep(step *Step) {
	e.addString(`{"id":`, step.ID)
	e.addNullableString(`,"parent":`, step.Parent)
	e.addStrings(`,"after":`, step.After)
	e.addString(`,"label":`, step.Label)
	e.addString(`,"rule":`, step.Rule)
	e.addString(`,"kind":`, step.Kind)
	e.addString(`,"type":`, step.Type)
	e.addString(`,"from":`, step.From)
	e.addString(`,"to":`, step.To)
	e.addString(`,"from_host":`, step.FromHost)
	e.addString(`,"to_host":`, step.ToHost)
	e.addFields(step.Fields, step.ValueNames)
	e.addTime(`,"send_time":`, step.SendTime)
	e.addOptionalTime(`,"receive_time":`, step.ReceiveTime)
	e.addOptionalString(`,"estimated_time":`, step.EstimatedTime)
	e.addFloat(`,"confidence":`, step.Confidence)
	if step.Unexpanded {
		e.addLiteral(`,"unexpanded":true`)
	}
	e.addFailure(step)
	if step.TypeConfidence != 0 {
		e.addFloat(`,"type_confidence":`, step.TypeConfidence)
	}
	if step.IsOpaque {
		e.addLiteral(`,"opaque":true`)
	}
	e.addOptionalString(`,"delivery":`, step.Delivery)
	if step.DeliveryConfidence != 0 {
		e.addFloat(`,"delivery_confidence":`, step.DeliveryConfidence)
	}
	e.addOptionalWire(step.Wire)
	addOptionalArray(e, `,"evidence":`, step.Evidence, (*encoder).addEvidence)
	addOptionalArray(e, `,"alternatives":`, step.Alternatives, (*encoder).addAlternative)
	e.addLiteral("}")
}

func (e *encoder) addFields(fields map[string]any, valueNames map[string]string) {
	addOptionalMap(e, `,"fields":`, fields, (*encoder).addFieldValue)
	addOptionalMap(e, `,"value_names":`, valueNames, (*encoder).addString)
}

// addFailure adds the keys that only a failure has. The rare ones take the slow path.
func (e *encoder) addFailure(step *Step) {
	if step.Failure {
		e.addLiteral(`,"failure":true`)
	}
	e.addOptionalString(`,"outcome":`, step.Outcome)
	if step.Recovered {
		e.addLiteral(`,"recovered":true`)
	}
	e.addOptionalString(`,"cause":`, step.Cause)
	if len(step.OutcomeCandidates) > 0 {
		e.addValue(`,"outcome_candidates":`, step.OutcomeCandidates)
	}
	if step.CauseConfidence != 0 {
		e.addFloat(`,"cause_confidence":`, step.CauseConfidence)
	}
	if len(step.CauseCandidates) > 0 {
		e.addValue(`,"cause_candidates":`, step.CauseCandidates)
	}
	if len(step.Links) > 0 {
		e.addValue(`,"links":`, step.Links)
	}
	if step.Abort != nil {
		e.addValue(`,"abort":`, step.Abort)
	}
	e.addOptionalBlocked(step.Blocked)
}

func (e *encoder) addOptionalBlocked(blocked *Blocked) {
	if blocked == nil {
		return
	}
	e.addString(`,"blocked":{"reason":`, blocked.Reason)
	e.addString(`,"host":`, blocked.Host)
	e.addOptionalString(`,"component":`, blocked.Component)
	e.addTime(`,"start":`, blocked.Start)
	e.addOptionalTime(`,"end":`, blocked.End)
	e.addLiteral("}")
}

func (e *encoder) addSelection(selection *Selection) {
	e.addString(`{"trace":`, selection.Trace)
	e.addStrings(`,"steps":`, selection.Steps)
	e.addLiteral("}")
}

func (e *encoder) addOptionalWire(wire *Wire) {
	if wire == nil {
		return
	}
	e.addString(`,"wire":{"transport":`, wire.Transport)
	e.addString(`,"source":`, wire.Source)
	e.addString(`,"destination":`, wire.Destination)
	e.addUnsigned(`,"sequence":`, wire.Sequence)
	if wire.Ordinal != 0 {
		e.addUnsigned(`,"ordinal":`, uint64(wire.Ordinal))
	}
	e.addLiteral("}")
}

func (e *encoder) addEvidence(evidence *Evidence) {
	e.addString(`{"host":`, evidence.Host)
	e.addString(`,"direction":`, evidence.Direction)
	e.addTime(`,"capture_time":`, evidence.CaptureTime)
	e.addOptionalString(`,"filter":`, evidence.Filter)
	e.addLiteral("}")
}

func (e *encoder) addAlternative(alternative *Alternative) {
	e.addString(`{"rule":`, alternative.Rule)
	e.addOptionalString(`,"type":`, alternative.Type)
	e.addOptionalString(`,"from":`, alternative.From)
	e.addFields(alternative.Fields, alternative.ValueNames)
	e.addOptionalWire(alternative.Wire)
	e.addOptionalString(`,"trace":`, alternative.Trace)
	e.addFloat(`,"confidence":`, alternative.Confidence)
	e.addLiteral("}")
}

func (e *encoder) addGap(gap *Gap) {
	e.addString(`{"id":`, gap.ID)
	e.addNullableString(`,"parent":`, gap.Parent)
	e.addNullableString(`,"step":`, gap.Step)
	e.addString(`,"reason":`, gap.Reason)
	e.addString(`,"from":`, gap.From)
	e.addString(`,"to":`, gap.To)
	e.addString(`,"host":`, gap.Host)
	e.addRange(gap.Start, gap.End)
	e.addOptionalString(`,"failure_type":`, gap.FailureType)
	e.addOptionalString(`,"type":`, gap.Type)
	e.addOptionalString(`,"rule":`, gap.Rule)
	e.addFields(gap.Fields, gap.ValueNames)
	e.addOptionalString(`,"outcome":`, gap.Outcome)
	e.addOptionalString(`,"to_host":`, gap.ToHost)
	if gap.Confidence != 0 {
		e.addFloat(`,"confidence":`, gap.Confidence)
	}
	e.addOptionalBlocked(gap.Blocked)
	e.addLiteral("}")
}

func (e *encoder) addPossibleLoss(loss *PossibleLoss) {
	e.addString(`{"host":`, loss.Host)
	e.addRange(loss.Start, loss.End)
	e.addLiteral("}")
}

func (e *encoder) addClock(clock *Clock) {
	e.addString(`{"host":`, clock.Host)
	e.addInteger(`,"offset_ns":`, clock.OffsetNS)
	e.addInteger(`,"uncertainty_ns":`, clock.UncertaintyNS)
	e.addLiteral("}")
}
