package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// deltaCoder encodes or decodes the parts of one delta. Times are coded relative to the start of the tile, and flows
// and sequence numbers relative to its packets.
type deltaCoder struct {
	*Observer
	start      int64
	packets    *flow.Packets
	isDecoding bool // encoding must not write to the values, which others may be reading
	isInvalid  bool // a decoded value is out of range
}

func codeDelta(c *codec.Coder, value *delta) {
	codec.CodeBytes(c, &value.summary)
	codec.CodeBytes(c, &value.outline)
	codec.CodeBytes(c, &value.patch)
	codec.CodeBytes(c, &value.links)
	codec.CodeBytes(c, &value.flowSummary)
	codec.CodeInteger(c, &value.checksum)
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

// codeIndex codes an index below count, or -1.
func codeIndex[Index ~int32](d *deltaCoder, c *codec.Coder, index *Index, previous Index, count int) {
	codec.CodeDifference(c, index, previous)
	d.isInvalid = d.isInvalid || *index < -1 || int(*index) >= count
}

func codeSortedIndexes[Index ~int32](d *deltaCoder, c *codec.Coder, indexes *[]Index, count int) {
	var previous Index
	codec.CodeSlice(c, indexes, func(c *codec.Coder, index *Index) {
		codeIndex(d, c, index, previous, count)
		previous = *index
	})
}

func (d *deltaCoder) codeRange(c *codec.Coder, span *timeline.Range) {
	codec.CodeDifference(c, &span.Start, d.start)
	codec.CodeDifference(c, &span.End, span.Start)
}

func (d *deltaCoder) codeMissing(c *codec.Coder, missing *timeline.Missing) {
	codec.CodeString(c, &missing.Host)
	d.codeRange(c, &missing.Range)
	codec.CodeString(c, &missing.Reason)
	codec.CodeString(c, &missing.Detail)
}

// decodePart decodes a part of the delta of tile that does not refer to its packets.
func decodePart[Part any](
	o *Observer, data []byte, tile timeline.Tile, code func(*deltaCoder, *codec.Coder, *Part),
) (part Part, isValid bool) {
	coder := deltaCoder{Observer: o, start: tile.Range().Start, isDecoding: true}
	part, err := codec.Decode(data, func(c *codec.Coder, value *Part) { code(&coder, c, value) })
	return part, err == nil && !coder.isInvalid
}

func (d *deltaCoder) codeSummary(c *codec.Coder, value *summary) {
	codeSortedIndexes(d, c, &value.types, len(d.model.Types))
	codeSortedIndexes(d, c, &value.components, len(d.primaryHosts))
	codec.CodeSlice(c, &value.failures, func(c *codec.Coder, failure *failureSummary) {
		codec.CodeInteger(c, &failure.part)
		codec.CodeInteger(c, &failure.messageType)
		codec.CodeInteger(c, &failure.from)
		codec.CodeInteger(c, &failure.to)
	})
	codec.CodeInteger(c, &value.openCalls.count)
	codec.CodeInteger(c, &value.openCalls.sum)
	codec.CodeInteger(c, &value.openCallParts)
	codec.CodeSlice(c, &value.tapMissing, d.codeMissing)
	c.CodeBool(&value.isAwaiting)
}

func (d *deltaCoder) codeOutline(c *codec.Coder, value *outline) {
	codec.CodeSlice(c, &value.missing, d.codeMissing)
	codec.CodeSlice(c, &value.optionalMissing, d.codeMissing)
	codec.CodeSlice(c, &value.awaited, d.codeMissing)
	codec.CodeSlice(c, &value.blocks, d.codeBlock)
	c.CodeBool(&value.IsUncovered)
	codec.CodeSlice(c, &value.Holes, d.codeHole)
	codec.CodeSlice(c, &value.IdleHoles, d.codeHole)
	codec.CodeSlice(c, &value.Bursts, d.codeRange)
	codec.CodeSlice(c, &value.Drops, d.codeRange)
	codec.CodeSlice(c, &value.Signals, func(c *codec.Coder, signal *ledger.Signal) {
		codec.CodeDifference(c, &signal.Flow, 0)
		codec.CodeDifference(c, &signal.Time, d.start)
		codec.CodeInteger(c, &signal.Kind)
	})
	codec.CodeSlice(c, &value.linkedCalls, func(c *codec.Coder, call *linkedCall) {
		word := (call.time-d.start)<<1 | int64(convertBool(call.isObserved))
		codec.CodeInteger(c, &word)
		if d.isDecoding {
			*call = linkedCall{d.start + word>>1, word&1 != 0}
		}
	})
}

func (d *deltaCoder) codeHole(c *codec.Coder, hole *ledger.Hole) {
	codec.CodeDifference(c, &hole.Flow, 0)
	d.codeRange(c, &hole.Span)
	c.CodeBool(&hole.HasCapturedPeer)
	c.CodeBool(&hole.IsExplained)
	c.CodeBool(&hole.MayBeExplained)
	codec.CodeInteger(c, &hole.Length)
}

// resolvedPatch is a patch with the resolutions that apply to the packets before they are decoded.
type resolvedPatch struct {
	resolutions []resolution
	patch
}

// codeResolvedPatch applies decoded resolutions to d.packets. When encoding, those are resolved already.
func (d *deltaCoder) codeResolvedPatch(c *codec.Coder, value *resolvedPatch) {
	codec.CodeSlice(c, &value.resolutions, d.codeResolution)
	if d.isDecoding && !d.isInvalid {
		d.packets = applyResolutions(d.packets, value.resolutions)
	}
	codec.CodeSlice(c, &value.deletions, func(c *codec.Coder, key *eventKey) {
		codec.CodeDifference(c, &key.time, d.start)
		codec.CodeInteger(c, &key.hash)
	})
	previous := &insertion{event: wire.Event{Message: wire.Message{Time: d.start}}}
	codec.CodeSlice(c, &value.insertions, func(c *codec.Coder, inserted *insertion) {
		codec.CodeDifference(c, &inserted.index, previous.index)
		d.codeEvent(c, &inserted.event, &previous.event)
		previous = inserted
	})
	codec.CodeSlice(c, &value.possibleLoss, d.codeRange)
	codec.CodeSlice(c, &value.lostInputs, func(c *codec.Coder, input *wire.LostInput) {
		d.codeRange(c, &input.Range)
		codeIndex(d, c, &input.To, 0, len(d.primaryHosts))
	})
	codec.CodeSlice(c, &value.resets, d.codeReset)
	c.CodeBool(&value.hasMoves)
}

func (d *deltaCoder) codeResolution(c *codec.Coder, value *resolution) {
	codec.CodeInteger(c, &value.connection)
	d.isInvalid = d.isInvalid || uint(value.connection) >= uint(len(d.packets.Connections))
	if d.isInvalid {
		return
	}
	c.CodeBool(&value.isMisattributed)
	c.CodeBool(&value.isTranslated)
	if value.isTranslated {
		d.codeFlowLiteral(c, &value.flow)
	} else if d.isDecoding {
		value.flow = d.packets.Connections[value.connection].Flow
	}
	d.codeHost(c, &value.peer)
	d.codeHost(c, &value.nextPeer)
	codec.CodeInteger(c, &value.handoverTime)
}

func (d *deltaCoder) codeHost(c *codec.Coder, host *deployment.HostIndex) {
	codec.CodeInteger(c, host)
	d.isInvalid = d.isInvalid || uint(*host) >= uint(len(d.model.Deployment.Hosts))
}

func (d *deltaCoder) codeFlowLiteral(c *codec.Coder, flow *wire.Flow) {
	for _, endpoint := range [...]*wire.Endpoint{&flow.Source, &flow.Destination} {
		data, _ := endpoint.AppendBinary(nil) // never fails
		codec.CodeBytes(c, &data)
		if d.isDecoding && endpoint.UnmarshalBinary(data) != nil {
			d.isInvalid = true
		}
	}
	codec.CodeInteger(c, &flow.Transport)
}

// codeFlow codes a flow as the index of its connection, if the tile has that. It returns the connection, or nil.
func (d *deltaCoder) codeFlow(c *codec.Coder, flow *wire.Flow, isOutbound bool) *flow.Connection {
	outbound := getOutboundFlow(*flow, isOutbound)
	index := d.packets.FindIndex(outbound)
	codec.CodeInteger(c, &index)
	if uint(index) >= uint(len(d.packets.Connections)) {
		d.codeFlowLiteral(c, flow)
		return nil
	}
	if d.isDecoding {
		*flow = getOutboundFlow(d.packets.Connections[index].Flow, isOutbound)
	}
	return &d.packets.Connections[index]
}

// predictSequence returns the first sequence number of one direction of connection, which may be nil.
func predictSequence(connection *flow.Connection, isOutbound bool) uint64 {
	if connection == nil || connection.SequenceUnit == 0 {
		return 0
	}
	direction := flow.Direction(convertBool(isOutbound))
	if segments := connection.Segments[direction]; len(segments) > 0 {
		return uint64(segments[0].Sequence / connection.SequenceUnit)
	}
	if reverse := connection.Segments[direction.Reverse()]; len(reverse) > 0 {
		return uint64(reverse[0].Acknowledgement)
	}
	return 0
}

// getEventFlags packs the small fields of event.
func getEventFlags(event *wire.Event) int {
	return convertBool(event.Outbound) | int(event.Origin)<<1 | int(event.Kind)<<3 | convertBool(event.Failure)<<6 |
		convertBool(event.DeliveryUnknown)<<7 | convertBool(event.IsCallAmbiguous)<<8 | int(event.ConnectionError)<<9 |
		convertBool(event.IsDiscarded)<<12 | convertBool(event.IsPartlyCaptured)<<14 | convertBool(event.IsCutResponse)<<15 |
		convertBool(event.IsCallAssumed)<<16 | convertBool(event.IsBodyUnfinished)<<17 | int(event.LostFailure)<<18 | int(event.TypeDoubt)<<48
}

func setEventFlags(event *wire.Event, flags int) {
	event.Outbound = flags&1 != 0
	event.Failure = flags>>6&1 != 0
	event.DeliveryUnknown = flags>>7&1 != 0
	event.Origin = wire.Origin(flags >> 1 & 3)
	event.Kind = wire.Kind(flags >> 3 & 7)
	event.IsCallAmbiguous = flags>>8&1 != 0
	event.ConnectionError = wire.ConnectionError(flags >> 9 & 7)
	event.IsDiscarded = flags>>12&1 != 0
	event.IsPartlyCaptured = flags>>14&1 != 0
	event.IsCutResponse = flags>>15&1 != 0
	event.IsCallAssumed = flags>>16&1 != 0
	event.IsBodyUnfinished = flags>>17&1 != 0
	event.LostFailure, event.TypeDoubt = int32(flags>>18&(1<<30-1)), uint16(flags>>48)
}

// codeEvent codes everything but Call.
func (d *deltaCoder) codeEvent(c *codec.Coder, event, previous *wire.Event) {
	const hasCaptureTime = 1 << 13
	flags := getEventFlags(event) | convertBool(event.Origin == wire.Captured && event.PeerTime != 0)*hasCaptureTime
	codec.CodeInteger(c, &flags)
	if d.isDecoding {
		setEventFlags(event, flags)
		event.LostFailure = min(max(event.LostFailure, 0), int32(len(d.model.Types))) // the checksum is verified later
	}
	connection := d.codeFlow(c, &event.ID.Flow, event.Outbound)
	codec.CodeDifference(c, &event.ID.Sequence, predictSequence(connection, event.Outbound))
	codec.CodeInteger(c, &event.ID.Ordinal)
	codec.CodeDifference(c, &event.Time, previous.Time)
	codec.CodeDifference(c, &event.EffectiveTime, event.Time)
	codec.CodeInteger(c, &event.Uncertainty)
	codec.CodeInteger(c, &event.BodyDelay)
	if event.Origin != wire.Captured || flags&hasCaptureTime != 0 {
		codec.CodeDifference(c, &event.PeerTime, int64(convertBool(event.Origin == wire.Recovered))*event.Time)
	}
	codec.CodeInteger(c, &event.CallID)
	codeIndex(d, c, &event.Type, 0, len(d.model.Types))
	codeIndex(d, c, &event.From, 0, len(d.primaryHosts))
	codeIndex(d, c, &event.To, 0, len(d.primaryHosts))
	d.codeHost(c, &event.Peer)
	codec.CodeInteger(c, &event.Size)
	codec.CodeSlice(c, &event.Fields, d.codeValue)
}

func (d *deltaCoder) codeValue(c *codec.Coder, value *wire.Value) {
	const (
		absent = 0
		number = 1
		text   = 2
	)
	form := convertBool(value.Present) + convertBool(value.Text != "")
	codec.CodeInteger(c, &form)
	if d.isDecoding {
		value.Present = form != absent
	}
	if form >= number {
		codec.CodeInteger(c, &value.Number)
	}
	if form == text {
		codec.CodeString(c, &value.Text)
	}
}

func (d *deltaCoder) codeReset(c *codec.Coder, reset *wire.Message) {
	if d.isDecoding {
		*reset = newReset(dissect.Signal{})
	}
	c.CodeBool(&reset.Outbound)
	d.codeFlow(c, &reset.ID.Flow, reset.Outbound)
	codec.CodeDifference(c, &reset.Time, d.start)
	d.codeHost(c, &reset.Peer)
}

// linkList holds the replies that their tile alone does not pair, and the calls of those that have one.
type linkList struct {
	replies []*wire.Event
	calls   []linkedCall
	arena   *wire.Arena // of replies, with a reference for each of calls; only for decoding
}

// The forms of a link.
const (
	noCall      = iota
	reverseCall // on the reverse flow, with ordinal 0
	otherCall
	linkFormBits = 2
)

// codeLinks codes the ID of the call of each reply. The outline has its time.
func (d *deltaCoder) codeLinks(c *codec.Coder, links *linkList) {
	calls := links.calls
	for _, reply := range links.replies {
		predicted := predictSequence(d.packets.FindConnection(getOutboundFlow(reply.ID.Flow, reply.Outbound)), !reply.Outbound)
		var word int64
		if call := reply.Call; call != nil && call.ID.Flow == reply.ID.Flow.Reverse() && call.ID.Ordinal == 0 && call.ID.Sequence>>32 == 0 {
			word = int64(call.ID.Sequence-predicted)<<linkFormBits | reverseCall
		} else if call != nil {
			word = otherCall
		}
		codec.CodeInteger(c, &word)
		form := word & (1<<linkFormBits - 1)
		d.isInvalid = d.isInvalid || form != noCall && len(calls) == 0
		if form == noCall || d.isInvalid {
			continue
		}
		if d.isDecoding {
			id := wire.ID{Flow: reply.ID.Flow.Reverse(), Sequence: predicted + uint64(word>>linkFormBits)}
			reply.Call = links.arena.CopyRef(&wire.Ref{ID: id, Time: calls[0].time})
		}
		calls = calls[1:]
		if form == otherCall {
			id := &reply.Call.ID
			connection := d.codeFlow(c, &id.Flow, !reply.Outbound)
			codec.CodeDifference(c, &id.Sequence, predictSequence(connection, !reply.Outbound))
			codec.CodeInteger(c, &id.Ordinal)
		}
	}
}
