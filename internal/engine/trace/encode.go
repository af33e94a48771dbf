package trace

import "io"

// The encoder gives the bytes of encoding/json for the tags in answer.go, without reflection or allocation.
// A test compares the two with every field set. Keys are passed with their punctuation.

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
		e.addLiteral(`,"traces":[`)
	}
	for index := start; index < end; index++ {
		e.addSeparator(index)
		e.addTrace(&a.Traces[index])
	}
	if end == len(a.Traces) {
		e.addLiteral(answerEnd + "\n")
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
	e.addString(traceStart, t.ID)
	e.addFloat(`,"confidence":`, t.Confidence)
	if t.Cause != nil {
		e.addString(`,"cause":{"step":`, t.Cause.Step)
		e.addStrings(`,"path":`, t.Cause.Path)
		e.addFloat(`,"confidence":`, t.Cause.Confidence)
		e.addLiteral("}")
	}
	addArray(e, stepsKey, t.Steps, (*encoder).addStep)
	addArray(e, `,"gaps":`, t.Gaps, (*encoder).addGap)
	addOptionalArray(e, `,"possible_loss":`, t.PossibleLoss, (*encoder).addPossibleLoss)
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
	addOptionalMap(e, `,"fields":`, step.Fields, (*encoder).addFieldValue)
	addOptionalMap(e, `,"value_names":`, step.ValueNames, (*encoder).addString)
	e.addTime(`,"send_time":`, step.SendTime)
	if step.ReceiveTime != 0 {
		e.addTime(`,"receive_time":`, step.ReceiveTime)
	}
	e.addFloat(`,"confidence":`, step.Confidence)
	if step.Failure {
		e.addLiteral(`,"failure":true`)
	}
	e.addOptionalString(`,"outcome":`, step.Outcome)
	e.addOptionalString(`,"cause":`, step.Cause)
	if step.CauseConfidence != 0 {
		e.addFloat(`,"cause_confidence":`, step.CauseConfidence)
	}
	e.addOptionalString(`,"delivery":`, step.Delivery)
	e.addOptionalWire(step.Wire)
	addOptionalArray(e, `,"evidence":`, step.Evidence, (*encoder).addEvidence)
	addOptionalArray(e, `,"alternatives":`, step.Alternatives, (*encoder).addAlternative)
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
	e.addOptionalWire(alternative.Wire)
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
