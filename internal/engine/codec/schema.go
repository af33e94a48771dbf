package codec

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// The functions of this file list the fields of each type that travels between collectors.
// TestSchemaCoversEveryField fails if a type gains a field that is not listed.

// CodeProbe codes a stitch.Probe.
func (c *Coder) CodeProbe(value *stitch.Probe) {
	CodeInteger(c, &value.Host)
	c.codeID(&value.ID)
	c.codeTime(&value.Time)
	CodeInteger(c, &value.Radius)
	CodeInteger(c, &value.Type)
	CodeInteger(c, &value.To)
	c.codeFlags(&value.Outbound, &value.Lost)
}

// CodeMatch codes a stitch.Match.
func (c *Coder) CodeMatch(value *stitch.Match) {
	codePointer(c, &value.Run, (*Coder).codeRun)
	CodeInteger(c, &value.Step)
	CodeSlice(c, &value.Unanswered, CodeInteger)
	CodeSlice(c, &value.PossibleLoss, (*Coder).CodeRange)
	CodeSlice(c, &value.Missing, (*Coder).CodeMissing)
}

func (c *Coder) codeRun(value *infer.Run) {
	CodeSlice(c, &value.Steps, (*Coder).codeStep)
	c.codeFloat(&value.Confidence)
}

func (c *Coder) codeStep(value *infer.Step) {
	codePointer(c, &value.Event, (*Coder).codeEvent)
	CodeInteger(c, &value.Parent)
	CodeSlice(c, &value.After, CodeInteger)
	CodeInteger(c, &value.Kind)
	CodeInteger(c, &value.Type)
	CodeInteger(c, &value.From)
	CodeInteger(c, &value.To)
	CodeSlice(c, &value.Fields, (*Coder).codeValue)
	c.codeString(&value.Rule)
	c.codeTime(&value.SendTime)
	c.codeTime(&value.ReceiveTime)
	c.codeFloat(&value.Confidence)
	c.codeFlags(&value.Failure, &value.TimedOut)
	CodeInteger(c, &value.Cause)
	CodeSlice(c, &value.Alternatives, (*Coder).codeAlternative)
}

func (c *Coder) codeAlternative(value *infer.Alternative) {
	codePointer(c, &value.Trigger, (*Coder).codeEvent)
	c.codeString(&value.Rule)
	c.codeFloat(&value.Probability)
}

func (c *Coder) codeEvent(value *wire.Event) {
	c.codeID(&value.ID)
	c.codeTime(&value.Time)
	CodeSlice(c, &value.Fields, (*Coder).codeValue)
	CodeInteger(c, &value.CallID)
	CodeInteger(c, &value.Type)
	CodeInteger(c, &value.From)
	CodeInteger(c, &value.To)
	CodeInteger(c, &value.Peer)
	CodeInteger(c, &value.Size)
	CodeInteger(c, &value.Kind)
	c.codeFlags(&value.Outbound, &value.Failure, &value.DeliveryUnknown)
	c.codeTime(&value.EffectiveTime)
	CodeInteger(c, &value.Uncertainty)
	CodeInteger(c, &value.PeerTime)
	codePointer(c, &value.Call, (*Coder).codeRef)
	CodeInteger(c, &value.Origin)
}

func (c *Coder) codeValue(value *wire.Value) {
	CodeInteger(c, &value.Number)
	c.codeString(&value.Text)
	c.codeFlags(&value.Present)
}

func (c *Coder) codeRef(value *wire.Ref) {
	c.codeID(&value.ID)
	c.codeTime(&value.Time)
}

func (c *Coder) codeID(value *wire.ID) {
	c.codeEndpoint(&value.Flow.Source)
	c.codeEndpoint(&value.Flow.Destination)
	CodeInteger(c, &value.Flow.Transport)
	CodeInteger(c, &value.Sequence)
	CodeInteger(c, &value.Ordinal)
}

// CodeMissing codes a timeline.Missing.
func (c *Coder) CodeMissing(value *timeline.Missing) {
	c.codeString(&value.Host)
	c.CodeRange(&value.Range)
	c.codeString((*string)(&value.Reason))
	c.codeString(&value.Detail)
}

// CodeRange codes a timeline.Range.
func (c *Coder) CodeRange(value *timeline.Range) {
	c.codeTime(&value.Start)
	c.codeTime(&value.End)
}
