package binary

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// framer splits one direction of a TCP connection into messages.
type framer struct {
	*Codec
	session   *dissect.Session
	stream    *dissect.Stream
	direction flow.Direction

	position int  // every earlier byte is consumed
	isFramed bool // a message ends at position
	evidence framingEvidence
	// usesOtherTiles is set if the bytes of the session's Span are not exactly a series of described messages.
	usesOtherTiles bool
	isMimicked     bool // mimicsBoundary holds for one of those messages

	// Only a connection that is closed tracks its calls and the time of the latest reply to each.
	tracksCalls bool
	calls       []dissect.OpenCall
	replyTimes  map[replyKey]int64
}

func (f *framer) reset(codec *Codec, session *dissect.Session, direction flow.Direction, tracksCalls bool) {
	if f.session != session || f.tracksCalls {
		*f = framer{Codec: codec, session: session, stream: &session.Streams[direction], direction: direction}
	}
	f.position, f.isFramed, f.usesOtherTiles, f.tracksCalls = dissect.MinPosition, false, false, tracksCalls
	f.evidence, f.isMimicked = framingEvidence{}, false
	if session.IsOpened() {
		f.position = session.GetSender(direction).Start
		f.isFramed, f.evidence.isSufficient = f.position != dissect.MinPosition, true
	}
}

// consumeStream consumes the messages that end within the Limit of the stream.
func (f *framer) consumeStream() {
	for end := min(f.stream.Limit, f.stream.GetEnd()); f.position < end; {
		if !f.isFramed && !f.seekHeader() || !f.consumeMessage() {
			return
		}
		if f.isFramed && !f.tracksCalls {
			f.consumeSimpleMessages()
		}
	}
}

// consumeSimpleMessages is consumeMessage for a series of described messages, each within one range. That is the usual case.
func (f *framer) consumeSimpleMessages() {
	session, ranges, hasSource := f.session, f.stream.Ranges, false
	for index := f.stream.FindRange(f.position); index < len(ranges) && ranges[index].Start <= f.position; index++ {
		r := &ranges[index]
		isCurrent := session.Span.Contains(r.Segment.Time)
		if r.End > f.stream.Limit || isCurrent && !r.IsDirect() {
			return
		}
		if isCurrent && !hasSource {
			session.SelectSource(&f.format, f.direction)
			hasSource = true
		}
		for data := r.GetBytes(f.position); len(data) > 0; {
			var size int
			if isCurrent {
				header := f.readHeader(data)
				if size = int(header.Size); size > len(data) || !f.isDescribed(header) {
					return
				}
				session.LocateMessage(r.Segment, uint32(f.position)-r.Segment.Sequence, header)
			} else if size = f.readSize(data); size == 0 || size > len(data) || !f.evidence.isSufficient {
				return
			}
			f.position, data = f.position+size, data[size:]
		}
	}
}

// consumeMessage consumes the message at f.position, or clears f.isFramed if none starts there. It returns false if that needs more input.
func (f *framer) consumeMessage() bool {
	stream, start := f.stream, f.position
	data := stream.Peek(start, f.described.HeaderSize)
	if len(data) < f.described.HeaderSize && start+len(data) >= stream.Limit {
		return false
	}
	header := f.readHeader(data)
	if !f.isPlausible(header) {
		f.isFramed = false
		return true
	}
	extent, segment := dissect.Extent{Start: start, End: start + int(header.Size)}, stream.GetSegment(start)
	if extent.End > stream.Limit {
		return false
	}
	f.position, f.isFramed = extent.End, true
	isCut := extent.End > stream.GetEnd() && f.isCut(extent) || f.tracksCalls && f.isCutByReset(extent)
	if isCurrent := f.session.Span.Contains(segment.Time); isCurrent {
		f.usesOtherTiles = f.usesOtherTiles || extent.End > stream.Current.End || !f.isDescribed(header)
		f.session.LacksMessageEnd = f.session.LacksMessageEnd || extent.End > stream.FindHole(max(start, stream.Current.End-1))
		f.isMimicked = f.isMimicked || extent.End > stream.Current.End && f.mimicsBoundary(extent)
		f.addCurrentMessage(header, extent, isCut)
	} else if start < stream.Current.End && extent.End > stream.Current.Start {
		f.usesOtherTiles = true
	}
	if segment.Time < f.session.Span.Start && !f.evidence.isSufficient {
		f.addEvidence(header, extent)
	}
	if f.tracksCalls && f.hasComponents(header) {
		f.trackCall(header, start, isCut)
	}
	return true
}

// addCurrentMessage adds the message in extent to the output. A reply that is cut is none, since its caller never has it.
func (f *framer) addCurrentMessage(header dissect.FixedHeader, extent dissect.Extent, isCut bool) {
	if isCut && f.getKind(header) == wire.KindReply {
		return
	}
	data := f.stream.Peek(extent.Start, min(f.describedSize, int(header.Size)))
	if isCut {
		extent.End = f.stream.FindHole(extent.Start)
	}
	when := f.stream.DescribeExtent(extent)
	f.usesOtherTiles = f.usesOtherTiles || when.IsPartlyCaptured || when.Origin == wire.Lost
	f.addMessage(f.session, &capturedMessage{header, f.direction, uint64(uint32(extent.Start)), data, when})
}

func (f *framer) trackCall(header dissect.FixedHeader, start int, isCut bool) {
	callID, time := f.format.CallID.ReadValue(f.stream.Peek(start, f.described.HeaderSize)), f.stream.GetSegment(start).Time
	switch kind := f.getKind(header); {
	case isCut && f.session.FindFirstClose(f.direction) != nil: // its sender has given up, and not half-closed
	case kind == wire.KindCall:
		f.calls = append(f.calls, dissect.OpenCall{
			Message:    wire.Message{ID: wire.ID{Sequence: uint64(uint32(start))}, Time: time, From: header.From, To: header.To, CallID: callID},
			Direction:  f.direction,
			ReplyStart: f.stream.GetAcknowledged(start, &f.session.Streams[f.direction.Reverse()]),
		})
	case kind != wire.KindEvent && !isCut: // a message of a type that is not described may be a reply
		if f.replyTimes == nil {
			f.replyTimes = map[replyKey]int64{}
		}
		key := replyKey{callID, header.To, header.From}
		f.replyTimes[key] = max(f.replyTimes[key], time)
	}
}

// isCut reports whether the end of message, which the stream lacks, was never sent: one side has closed the connection
// within it, or its sender has hung there. So does an end that the network has lost before the host reset the connection.
func (f *framer) isCut(message dissect.Extent) bool {
	if f.direction == flow.Inbound && f.session.IsResetBefore(f.direction, f.stream.FindHole(message.Start)+1) {
		return true
	}
	if sender := f.session.GetSender(f.direction); sender.Close != nil {
		return sender.Sent < message.End
	}
	if f.session.GetSender(f.direction.Reverse()).Close != nil {
		return f.session.HoldsAllSent(f.direction)
	}
	return f.session.HasStalled(f.direction, f.session.MaxPause)
}

// isCutByReset reports whether the host awaits a retransmission within message, which its sender has ruled out by an RST.
func (f *framer) isCutByReset(message dissect.Extent) bool {
	sender := f.session.GetSender(f.direction)
	return f.direction == flow.Inbound && sender.Reset != nil && message.Start < sender.Acknowledged && sender.Acknowledged < message.End &&
		f.session.IsInboundStalled()
}

// getDeadline returns until when later packets can complete a message that starts in the session's Span, or 0.
func (f *framer) getDeadline() int64 {
	session, stream := f.session, f.stream
	if f.position >= stream.Current.End {
		return 0
	}
	if f.isFramed && f.position < stream.Current.Start && len(stream.Peek(f.position, f.described.HeaderSize)) >= f.described.HeaderSize {
		return 0 // the bytes belong to an earlier message
	}
	sender, receiver := session.GetSender(f.direction), session.GetSender(f.direction.Reverse())
	// A FIN of the receiver may be a half-close. Unframed bytes that are no header yet are rarely of the protocol, and a lone one
	// may be a keep-alive probe.
	size := stream.GetEnd() - f.position
	isMessage := f.isFramed || size >= f.described.HeaderSize || size > 1 && f.position == stream.Ranges[0].Start
	if sender.Close != nil || receiver.Reset != nil || sender.Acknowledged > stream.GetEnd() {
		return session.Span.End
	} else if !isMessage {
		return session.Span.Start + dissect.MaxFragmentDelay
	}
	return max(session.Span.End, sender.ProgressTime+session.MaxPause)
}
