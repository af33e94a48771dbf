package coordinator

import (
	"kilntrace/internal/infer"
	"kilntrace/internal/query"
	"kilntrace/internal/stitch"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// The functions of this file list the fields of each type that travels between collectors.
// TestSchemaCoversEveryField fails if a type gains a field that is not listed.

func (c *codec) codeTask(value *task) {
	switch codeInteger(c, &value.kind); value.kind {
	case selectTask:
		codeInteger(c, &value.selection.Host)
		c.codeRange(&value.selection.Range)
	case probeTask:
		c.codeProbe(&value.probe)
	case exchangeTask:
		codeInteger(c, &value.exchange.Host)
		codeInteger(c, &value.exchange.Peer)
		codeInteger(c, &value.exchange.Tile)
	}
}

func (c *codec) codeSelection(value *query.Selection) {
	codeSlice(c, &value.Probes, (*codec).codeProbe)
	codeSlice(c, &value.Missing, (*codec).codeMissing)
}

func (c *codec) codeProbe(value *stitch.Probe) {
	codeInteger(c, &value.Host)
	c.codeID(&value.ID)
	codeInteger(c, &value.Time)
	codeInteger(c, &value.Radius)
	c.codeFlags(&value.Outbound, &value.Lost)
}

func (c *codec) codeMatch(value *stitch.Match) {
	codePointer(c, &value.Run, (*codec).codeRun)
	codeInteger(c, &value.Step)
	codeSlice(c, &value.Unanswered, codeInteger)
	codeSlice(c, &value.PossibleLoss, (*codec).codeRange)
	codeSlice(c, &value.Missing, (*codec).codeMissing)
}

func (c *codec) codeRun(value *infer.Run) {
	codeSlice(c, &value.Steps, (*codec).codeStep)
	c.codeFloat(&value.Confidence)
}

func (c *codec) codeStep(value *infer.Step) {
	codePointer(c, &value.Event, (*codec).codeEvent)
	codeInteger(c, &value.Parent)
	codeSlice(c, &value.After, codeInteger)
	codeInteger(c, &value.Kind)
	codeInteger(c, &value.Type)
	codeInteger(c, &value.From)
	codeInteger(c, &value.To)
	codeSlice(c, &value.Fields, (*codec).codeValue)
	c.codeString(&value.Rule)
	codeInteger(c, &value.SendTime)
	codeInteger(c, &value.ReceiveTime)
	c.codeFloat(&value.Confidence)
	c.codeFlags(&value.Failure, &value.TimedOut)
	codeInteger(c, &value.Cause)
	codeSlice(c, &value.Alternatives, (*codec).codeAlternative)
}

func (c *codec) codeAlternative(value *infer.Alternative) {
	codePointer(c, &value.Trigger, (*codec).codeEvent)
	c.codeString(&value.Rule)
	c.codeFloat(&value.Probability)
}

func (c *codec) codeEvent(value *wire.Event) {
	c.codeID(&value.ID)
	codeInteger(c, &value.Time)
	codeSlice(c, &value.Fields, (*codec).codeValue)
	codeInteger(c, &value.CallID)
	codeInteger(c, &value.Type)
	codeInteger(c, &value.From)
	codeInteger(c, &value.To)
	codeInteger(c, &value.Peer)
	codeInteger(c, &value.Size)
	codeInteger(c, &value.Kind)
	c.codeFlags(&value.Outbound, &value.Failure, &value.DeliveryUnknown)
	codeInteger(c, &value.EffectiveTime)
	codeInteger(c, &value.Uncertainty)
	codeInteger(c, &value.PeerTime)
	codePointer(c, &value.Call, (*codec).codeRef)
	codeInteger(c, &value.Origin)
}

func (c *codec) codeValue(value *wire.Value) {
	codeInteger(c, &value.Number)
	c.codeString(&value.Text)
	c.codeFlags(&value.Present)
}

func (c *codec) codeRef(value *wire.Ref) {
	c.codeID(&value.ID)
	codeInteger(c, &value.Time)
}

func (c *codec) codeID(value *wire.ID) {
	c.codeEndpoint(&value.Flow.Source)
	c.codeEndpoint(&value.Flow.Destination)
	codeInteger(c, &value.Flow.Transport)
	codeInteger(c, &value.Sequence)
	codeInteger(c, &value.Ordinal)
}

func (c *codec) codeMissing(value *timeline.Missing) {
	c.codeString(&value.Host)
	c.codeRange(&value.Range)
	c.codeString((*string)(&value.Reason))
}

func (c *codec) codeRange(value *timeline.Range) {
	codeInteger(c, &value.Start)
	codeInteger(c, &value.End)
}
