package dissect

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Session is the input and the output of a Machine, for one incarnation of a connection and one tile.
type Session struct {
	Output
	Host deployment.HostIndex
	// MaxReplyDelay is how long a reply or its next bytes are awaited. MaxPause, which is not less, is how long a sender may be
	// blocked within a header or a message of known size, and how long a call stays open for a close.
	MaxReplyDelay, MaxPause int64
	MaxDatagramDelay        int64 // within which an equal datagram is a copy

	Current *flow.Connection // the packets of Span
	Flows   [2]wire.Flow     // by flow.Direction
	// Parts holds the packets of each tile of Window that has any, in time order.
	Parts  []*flow.Connection
	Window timeline.Range
	// HistoryStart is set before Machine.Finish. From then to the start of Window, the tap holds no packet of the connection.
	HistoryStart int64
	Streams      [2]Stream // by flow.Direction; only for TCP
	// LacksCoverage is set if the tap did not capture all of the time from Span to the end of Window.
	LacksCoverage bool
	HasHoles      bool         // the packets of Span show that the tap lacks others
	AssumesClose  bool         // the open calls are needed as if both sides had closed in Span
	controlFlags  packet.Flags // of Parts
	transport     transport

	// Skipped holds, by flow.Direction and in order, the positions that the Machine has assigned to no message.
	Skipped [2][]Extent
	Findings
}

// Findings is what a Machine reports about a connection, besides its messages.
type Findings struct {
	// OpenCalls holds the calls without a reply, if Session.EndsCalls holds for the direction of their replies.
	OpenCalls []OpenCall
	// HasUnfinishedReply says that the last reply lacks the end of its body.
	HasUnfinishedReply bool
	// AnswersCloseNotice says, by flow.Direction, that a sender has closed in answer to a notice above TCP, such as the close_notify of TLS.
	AnswersCloseNotice [2]bool
	// IsIdle says that no call is open, so that a close ends none.
	IsIdle bool
	// LacksMessageEnd says that a message of Span is incomplete, and that a peer's tap may hold its rest in a later tile.
	LacksMessageEnd bool
	// IsUndecodable says that the bytes of Span include calls or replies of another protocol.
	IsUndecodable bool
	// IsSelfContained says that Current alone gives the same messages, although Parts has more.
	IsSelfContained bool
	// UsesHistoryStart says that the messages depend on Session.HistoryStart, and so on other tiles even if those are empty.
	UsesHistoryStart bool
}

// OpenCall is a call whose reply the connection lacks.
type OpenCall struct {
	wire.Message // with Time, From, To, CallID and ID.Sequence
	Direction    flow.Direction
	ReplyStart   int // the first position of the reverse stream at which the reply can start
	// MayBeAnsweredElsewhere says that the connection has carried no reply, so that the callee may reply on another one.
	MayBeAnsweredElsewhere bool
}

// SelectConnection makes current the connection to which new messages belong.
func (s *Session) SelectConnection(current *flow.Connection) {
	s.Current, s.Flows = current, [2]wire.Flow{current.Flow.Reverse(), current.Flow}
	s.HasHoles, s.AssumesClose = false, false
	s.ResetInput(s.Span.Start)
}

// ResetInput removes all packets, and starts Window at start.
func (s *Session) ResetInput(start int64) {
	s.Parts, s.Window = s.Parts[:0], timeline.Range{Start: start, End: start}
	s.LacksCoverage, s.controlFlags, s.Findings = false, 0, Findings{}
	s.transport.partCount = -1
	for direction := range flow.DirectionCount {
		s.Streams[direction].reset(findFirstSequence(s.Current, direction))
		s.Skipped[direction] = s.Skipped[direction][:0]
	}
}

// findFirstSequence returns the first sequence number of direction that part sends or acknowledges, or 0.
func findFirstSequence(part *flow.Connection, direction flow.Direction) uint32 {
	if own, reverse := part.Segments[direction], part.Segments[direction.Reverse()]; len(own) > 0 {
		return own[0].Sequence
	} else if len(reverse) > 0 {
		return reverse[0].Acknowledgement
	}
	return 0
}

// AddPart adds the packets of the tile that follows Window, or of a later one.
func (s *Session) AddPart(tile timeline.Tile, part *flow.Connection) {
	s.Window.End = tile.Range().End
	if part.CountSegments() == 0 && (part.Flow.Transport != wire.UDP || len(part.Rejections) == 0) {
		return
	}
	s.Parts = append(s.Parts, part)
	if part.Flow.Transport == wire.TCP {
		s.controlFlags |= part.GetControlFlags()
		for direction, segments := range part.Segments {
			if part.IsPlain() || part.HasEstablishedPayload() { // a SYN or an RST can have any number
				s.Streams[direction].followSequence(findFirstSequence(part, flow.Direction(direction)), tile.Range().Start)
			}
			s.Streams[direction].addSegments(part, segments, part == s.Current)
		}
	}
}

// UpdateLimits moves the Limit of each stream to its first hole that a later packet may fill. isBlocked reports whether such a hole
// precedes bytes of Span.
func (s *Session) UpdateLimits() (isBlocked bool) {
	for direction := range flow.DirectionCount {
		stream := &s.Streams[direction]
		if !stream.isIrregular {
			stream.Limit = stream.GetEnd()
			continue
		}
		for _, next := range stream.Ranges[stream.FindRange(stream.Limit):] {
			if stream.Limit != MinPosition && next.Start > stream.Limit && s.awaitsBytesBefore(direction, &next) {
				break
			}
			stream.Limit = next.End
		}
		isBlocked = isBlocked || stream.Limit < stream.Current.End
	}
	return isBlocked
}

// awaitsBytesBefore reports whether the hole before next may still be filled: by a reordered packet in the following tile, or by a
// retransmission while its receiver lacks the bytes too.
func (s *Session) awaitsBytesBefore(direction flow.Direction, next *Range) bool {
	age := s.Window.End - next.Segment.Time
	if age <= timeline.TileLength || age > s.MaxPause {
		return age <= timeline.TileLength
	}
	sender := s.GetSender(direction)
	return sender.Acknowledged < next.Start && sender.Reset == nil && s.GetSender(direction.Reverse()).Reset == nil &&
		(direction == flow.Inbound || sender.acknowledgementTime >= next.Segment.Time)
}

// EndInput declares that no further packets follow.
func (s *Session) EndInput() {
	s.Streams[flow.Inbound].Limit, s.Streams[flow.Outbound].Limit = MaxPosition, MaxPosition
}

// HasInputEnded reports whether EndInput has been called.
func (s *Session) HasInputEnded() bool { return s.Streams[flow.Inbound].Limit == MaxPosition }

// IsRegular reports whether each segment with a payload has continued the one before it.
func (s *Session) IsRegular() bool {
	return !s.Streams[flow.Inbound].isIrregular && !s.Streams[flow.Outbound].isIrregular
}

// GetHosts returns the hosts at the ends of direction.
func (s *Session) GetHosts(direction flow.Direction) (source, destination deployment.HostIndex) {
	if direction == flow.Outbound {
		return s.Host, s.Current.Peer
	}
	return s.Current.Peer, s.Host
}

// SkipBytes appends skipped to s.Skipped, unless it is empty.
func (s *Session) SkipBytes(direction flow.Direction, skipped Extent) {
	if list := s.Skipped[direction]; len(list) > 0 && list[len(list)-1].End == skipped.Start {
		list[len(list)-1].End = max(skipped.Start, skipped.End)
	} else if skipped.Start < skipped.End {
		s.Skipped[direction] = append(list, skipped)
	}
}

// CountUndecoded returns the number of captured bytes of Span that belong to no message.
func (s *Session) CountUndecoded() (count int) {
	for direction, list := range s.Skipped {
		stream := &s.Streams[direction]
		for _, skipped := range list {
			start, end := max(skipped.Start, stream.Current.Start), min(skipped.End, stream.Current.End)
			if start >= end {
				continue
			}
			for index := stream.FindRange(start); index < len(stream.Ranges) && stream.Ranges[index].Start < end; index++ {
				if r := &stream.Ranges[index]; r.connection == s.Current {
					count += min(len(r.GetBytes(max(r.Start, start))), end-max(r.Start, start))
				}
			}
		}
	}
	return count
}

// ReleasePackets removes the messages, and all references to packets.
func (s *Session) ReleasePackets() {
	const maxRetainedCount = 1 << 10 // a longer list costs too much to clear for every tile
	s.Parts = clearStorage(s.Parts, maxRetainedCount)
	for direction := range s.Streams {
		s.Streams[direction].Ranges = clearStorage(s.Streams[direction].Ranges, maxRetainedCount)
	}
	s.Current, s.transport = nil, transport{}
	s.Output.reset()
}

func clearStorage[T any](list []T, maxCapacity int) []T {
	if cap(list) > maxCapacity {
		return nil
	}
	clear(list[:cap(list)])
	return list[:0]
}
