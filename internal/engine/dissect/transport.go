package dissect

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// finLength is the number of sequence numbers that a FIN takes.
const finLength = 1

// Sender is the state of one direction of a TCP connection at the end of Session.Window. An unknown position is MinPosition.
type Sender struct {
	IsClient bool // it has sent a SYN without an acknowledgement
	Start    int  // the position that follows its SYN
	// Sent is the position up to which the packets of either side show that it has sent bytes, captured or not.
	Sent int
	// Acknowledged is the highest acknowledgement of its receiver, which has repeated it RepeatCount times without a payload.
	Acknowledged, RepeatCount int
	// Close is its first FIN or RST that the receiver accepts, and Reset its first such RST. Each may be nil.
	Close, Reset *Closing
	// ProgressTime is when it last sent new bytes. ProbeTime is when it first sent any other segment after that, or 0.
	ProgressTime, ProbeTime int64

	synTime             int64 // of its latest SYN, or 0
	hasRetransmitted    bool  // since ProgressTime
	ownEnd              int   // the highest end of its segments, with those after a FIN
	payloadEnd          int   // the same for those with a payload or a FIN
	latestAcknowledged  int
	acknowledgementTime int64 // of latestAcknowledged
}

// Closing is a FIN or an RST.
type Closing struct {
	Arrival
	Segment   *flow.Segment
	Direction flow.Direction
	Position  int // after the last byte before it
	// AcceptedPosition is Position, unless the network has lost the bytes before an inbound RST. The host then repeats its
	// acknowledgement (RFC 5961, section 3.2), and accepts a second RST with that number.
	AcceptedPosition int
	IsReset          bool
	// IsRefusal marks an RST that answers a SYN. The caller may repeat that SYN, and then has an open connection.
	IsRefusal bool
	// isHalfClose marks a FIN that follows the last bytes at once. Its sender has not timed out, but may have cancelled its call.
	isHalfClose bool
}

// transport is the state of the TCP connection. Most connections never need it, so it is computed on demand.
type transport struct {
	partCount int // of Session.Parts that it reflects, or -1 before its initialization
	senders   [2]Sender
	closings  []*Closing
}

// GetSender returns the state of direction, which is valid until the next AddPart.
func (s *Session) GetSender(direction flow.Direction) *Sender {
	t := &s.transport
	if t.partCount < 0 {
		unknown := Sender{
			Start: MinPosition, Sent: MinPosition, Acknowledged: MinPosition,
			ownEnd: MinPosition, payloadEnd: MinPosition, latestAcknowledged: MinPosition,
		}
		*t = transport{senders: [2]Sender{unknown, unknown}}
	}
	for ; t.partCount < len(s.Parts); t.partCount++ {
		for direction, segment := range s.Parts[t.partCount].IterateSegments() {
			s.trackSegment(s.Parts[t.partCount], direction, segment)
		}
	}
	sender := &t.senders[direction]
	if sender.Sent = max(sender.ownEnd, sender.Acknowledged); sender.Close != nil {
		sender.Sent = sender.Close.Position
	}
	return sender
}

func (s *Session) trackSegment(part *flow.Connection, direction flow.Direction, segment *flow.Segment) {
	own, other := &s.transport.senders[direction], &s.transport.senders[direction.Reverse()]
	end, isReset := s.Streams[direction].GetPosition(segment.GetEnd(), segment.Time), segment.Flags&packet.RST != 0
	// A receiver ignores an RST whose number it has acknowledged (RFC 9293, section 3.5.3). One that refuses a SYN has the number 0.
	if isReset && segment.Sequence != 0 && own.latestAcknowledged > end+finLength && own.acknowledgementTime < segment.Time {
		return
	}
	if segment.Flags&packet.SYN != 0 {
		own.Start, own.IsClient, own.synTime = end-int(segment.Length), segment.IsOpening(), segment.Time
		if own.Close != nil && own.Close.IsRefusal {
			own.Close, own.Reset, own.ownEnd = nil, nil, MinPosition
		}
	}
	if segment.Length > 0 && end > own.payloadEnd {
		own.ProgressTime, own.ProbeTime, own.hasRetransmitted = segment.Time, 0, false
	} else if segment.Time > own.ProgressTime {
		own.hasRetransmitted = own.hasRetransmitted || segment.Length > 0 && segment.Time-own.ProgressTime > timeline.TileLength
		if own.ProbeTime == 0 {
			own.ProbeTime = segment.Time
		}
	}
	if own.ownEnd = max(own.ownEnd, end); segment.Length > 0 || segment.Flags&packet.FIN != 0 {
		own.payloadEnd = max(own.payloadEnd, end)
	}
	if segment.Flags&packet.ACK != 0 {
		other.trackAcknowledgement(s.Streams[direction.Reverse()].GetPosition(segment.Acknowledgement, segment.Time), segment)
	}
	if segment.IsClosing() {
		closing := &Closing{
			Arrival: DescribeSegment(part, segment), Segment: segment, Direction: direction, Position: end, AcceptedPosition: end, IsReset: isReset,
			IsRefusal:   isReset && other.IsClient && other.payloadEnd == MinPosition && own.Start == MinPosition,
			isHalfClose: !isReset && segment.Time-own.ProgressTime <= MaxWriteGap,
		}
		own.trackClosing(closing)
		s.transport.closings = append(s.transport.closings, closing)
	}
}

func (s *Sender) trackAcknowledgement(position int, segment *flow.Segment) {
	s.latestAcknowledged, s.acknowledgementTime = position, segment.Time
	if position > s.Acknowledged {
		s.Acknowledged, s.RepeatCount = position, 0
	} else if position == s.Acknowledged && segment.Flags == packet.ACK && segment.Length == 0 {
		s.RepeatCount++
	}
}

func (s *Sender) trackClosing(closing *Closing) {
	switch first := s.Close; {
	case first == nil:
		s.Close = closing
	case first.IsReset && closing.IsReset && closing.Direction == flow.Inbound && s.acknowledgementTime >= first.First &&
		closing.Position == s.latestAcknowledged:
		first.AcceptedPosition = min(first.AcceptedPosition, closing.Position)
	}
	if s.Reset == nil && closing.IsReset {
		s.Reset = closing
	}
}

// IsOpened reports whether Window holds the SYN of the connection.
func (s *Session) IsOpened() bool {
	return s.controlFlags&packet.SYN != 0 && (s.GetSender(flow.Inbound).IsClient || s.GetSender(flow.Outbound).IsClient)
}

// ListClosings returns the accepted FINs and RSTs of Window, in time order.
func (s *Session) ListClosings() []*Closing {
	if s.controlFlags&(packet.FIN|packet.RST) == 0 {
		return nil
	}
	s.GetSender(flow.Inbound)
	return s.transport.closings
}

// FindFirstClose returns the close of direction, or nil if there is none or if it answers one of the other side. Of two FINs
// that cross, each is the first. A half-close ends no call of its sender, so a close that is no immediate answer to it is a first one too.
func (s *Session) FindFirstClose(direction flow.Direction) *Closing {
	if len(s.ListClosings()) == 0 {
		return nil
	}
	closing, other := s.GetSender(direction).Close, s.GetSender(direction.Reverse())
	switch {
	case closing == nil, s.AnswersCloseNotice[direction]:
	case s.AnswersCloseNotice[direction.Reverse()], other.Close != nil && other.Close.isHalfClose && closing.First-s.findEarliestAnswer(other.Close) > MaxWriteGap:
		return closing
	case other.payloadEnd != MinPosition && closing.Segment.Flags&packet.ACK != 0 && len(s.Streams[direction.Reverse()].Ranges) > 0 &&
		closing.Segment.Acknowledgement == uint32(other.payloadEnd+finLength): // even if the tap has missed that FIN
	case other.Close == nil:
		return closing
	case closing.IsReset || other.Close.IsReset:
		if closing.First < other.Close.First {
			return closing
		}
	case !closing.Segment.Acknowledges(uint32(other.Close.Position + finLength)):
		return closing
	}
	return nil
}

// findEarliestAnswer returns when the tap would hold an immediate answer to fin: at its acknowledgement or, since that may be
// delayed, after the round trip of the handshake.
func (s *Session) findEarliestAnswer(fin *Closing) int64 {
	earliest, own, other := s.FindAcknowledgementTime(fin.Direction, fin.Position+finLength), s.GetSender(fin.Direction), s.GetSender(fin.Direction.Reverse())
	if own.IsClient && own.synTime <= other.synTime {
		return min(earliest, fin.First+other.synTime-own.synTime)
	}
	return earliest
}

// EndsCalls reports whether the sender of direction has closed the connection first, so that its open calls get no reply.
func (s *Session) EndsCalls(direction flow.Direction) bool {
	return s.AssumesClose || s.FindFirstClose(direction) != nil
}

// EndsCallsInSpan is EndsCalls for a FIN or an RST in Span.
func (s *Session) EndsCallsInSpan(direction flow.Direction) bool {
	return s.AssumesClose || s.FindFirstClose(direction) != nil && slices.ContainsFunc(s.ListClosings(), func(closing *Closing) bool {
		return closing.Direction == direction && s.Span.Contains(closing.First)
	})
}

// HoldsAllSent reports whether the packets show that direction has sent nothing after the ranges of its stream.
func (s *Session) HoldsAllSent(direction flow.Direction) bool {
	return !s.LacksCoverage && s.GetSender(direction).Sent <= s.Streams[direction].GetEnd()
}

// IsResetBefore reports whether the receiver of direction has reset the connection, and its close shows that it lacked a byte before end.
func (s *Session) IsResetBefore(direction flow.Direction, end int) bool {
	receiver := s.GetSender(direction.Reverse())
	return receiver.Reset != nil && receiver.Close.Segment.Flags&packet.ACK != 0 && s.GetSender(direction).Acknowledged < end
}

// IsInboundStalled reports whether the host has captured a payload or a FIN after a hole, and then repeated its acknowledgement of the
// bytes before that hole. The network has lost the hole, and no retransmission has filled it.
func (s *Session) IsInboundStalled() bool {
	sender, stream := s.GetSender(flow.Inbound), &s.Streams[flow.Inbound]
	if sender.RepeatCount == 0 || sender.latestAcknowledged != sender.Acknowledged {
		return false
	}
	if next := stream.FindRange(sender.Acknowledged); next < len(stream.Ranges) {
		return stream.Ranges[next].Start > sender.Acknowledged && stream.Ranges[next].Segment.Time <= sender.acknowledgementTime
	}
	closing := sender.Close
	return closing != nil && !closing.IsReset && closing.Position > sender.Acknowledged && closing.First <= sender.acknowledgementTime
}

// HasStalled reports whether direction has sent no new byte for duration. Its last bytes must be acknowledged or retransmitted.
// Otherwise the tap has missed their acknowledgement, and so perhaps the bytes after them.
func (s *Session) HasStalled(direction flow.Direction, duration int64) bool {
	sender, stream := s.GetSender(direction), &s.Streams[direction]
	return s.Window.End > sender.ProgressTime+duration && s.HoldsAllSent(direction) &&
		(sender.Acknowledged >= sender.Sent || sender.hasRetransmitted && stream.FindHole(max(sender.Acknowledged, stream.Ranges[0].Start)) >= sender.Sent)
}

// IsWindowFull reports whether the last segment of the receiver of direction advertises less than half of its greatest window. No
// larger window holds back a sender (RFC 9293, section 3.8.6.2.1). isKnown requires that this segment acknowledges the bytes before
// end, and that an open window is not later than deadline.
func (s *Session) IsWindowFull(direction flow.Direction, end int, deadline int64) (isFull, isKnown bool) {
	var greatest uint16
	for _, part := range s.Parts {
		window := part.Windows[direction.Reverse()]
		greatest = max(greatest, window.Greatest)
		for _, segment := range slices.Backward(part.Segments[direction.Reverse()]) {
			if !segment.Recovered && segment.Flags&(packet.SYN|packet.RST) == 0 {
				isFull = window.Latest < greatest/2
				isKnown = greatest > 0 && segment.Acknowledges(uint32(end)) && (isFull || segment.Time <= deadline)
				break
			}
		}
	}
	return isFull, isKnown
}

// FindAcknowledgementTime returns when the receiver of direction first acknowledged the bytes before position, or 0.
func (s *Session) FindAcknowledgementTime(direction flow.Direction, position int) int64 {
	for _, part := range s.Parts {
		for _, segment := range part.Segments[direction.Reverse()] {
			if segment.Acknowledges(uint32(position)) {
				return segment.Time
			}
		}
	}
	return 0
}
