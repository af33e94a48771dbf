package binary

import (
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/packets/packet"
)

// chainLength is the number of headers after a candidate header that must be valid too.
const chainLength = 2

// seekHeader skips to the next position at which a message starts, judging by the bytes alone. It returns false if the input ends first.
func (f *framer) seekHeader() (found bool) {
	stream, headerSize, position := f.stream, f.described.HeaderSize, f.position
	for !found {
		next := stream.FindCaptured(position)
		if next >= stream.Limit {
			break
		}
		data := stream.Peek(next, headerSize)
		if position = next; len(data) < headerSize && position+len(data) >= stream.Limit {
			break
		}
		for len(data) > headerSize && f.readSize(data) == 0 {
			position, data = position+1, data[1:]
		}
		startsSegment := stream.GetSegment(position).Sequence == uint32(position)
		if found = f.isCandidate(position, startsSegment) && !f.overlapsCandidate(position); !found {
			position++
		}
	}
	f.session.SkipBytes(f.direction, dissect.Extent{Start: f.position, End: position})
	f.usesOtherTiles = f.usesOtherTiles || position > max(f.position, stream.Current.Start)
	f.position = position
	return found
}

func (f *framer) peekHeader(position int) dissect.FixedHeader {
	return f.readHeader(f.stream.Peek(position, f.described.HeaderSize))
}

// isPlausible reports whether a header at which the previous message ends is credible.
func (f *framer) isPlausible(header dissect.FixedHeader) bool {
	return header.Size > 0 && (f.described.Magic != nil || f.hasComponents(header) || header.Layout != dissect.NoLayout)
}

// isOnItsHost reports whether the deployment places the sender or the receiver of header at its end of the flow.
func (f *framer) isOnItsHost(header dissect.FixedHeader) bool {
	source, destination := f.session.GetHosts(f.direction)
	return f.Site == nil || f.Site.MayRunOn(header.From, source) || f.Site.MayRunOn(header.To, destination)
}

// isCandidate reports whether a message can start at position, where none is known to end. Its type and components must be known;
// at the start of a segment with a magic, either suffices. One of the components must be on its host, unless the message is whole
// and starts a segment. Its length must lead to further valid headers, as far as the stream has no hole.
func (f *framer) isCandidate(position int, startsSegment bool) bool {
	header := f.peekHeader(position)
	if header.Size == 0 {
		return false
	}
	hole := f.stream.FindHole(position)
	isKnown := f.isDescribed(header) && (startsSegment && position+int(header.Size) <= hole || f.isOnItsHost(header))
	if !isKnown && !(startsSegment && f.described.Magic != nil && (f.hasComponents(header) || header.Layout != dissect.NoLayout)) {
		return false
	}
	for range chainLength {
		position += int(header.Size)
		data := f.stream.Peek(position, f.described.HeaderSize)
		if position >= hole || len(data) < f.described.HeaderSize {
			break
		}
		if header = f.readHeader(data); !f.isPlausible(header) {
			return false
		}
	}
	return true
}

// overlapsCandidate reports whether messages of unknown components start at position, one of which would cover a candidate. They
// are then opaque bytes that hold the magic.
func (f *framer) overlapsCandidate(position int) bool {
	for header := f.peekHeader(position); header.Size > 0 && !f.hasComponents(header); header = f.peekHeader(position) {
		end := min(position+int(header.Size), f.stream.FindHole(position))
		for position++; position < end; position++ {
			if f.isCandidate(position, false) {
				return true
			}
		}
	}
	return false
}

const (
	// A segment is not full if it has fewer than maxTinySegmentSize bytes, or fewer than minFullSegmentSize and than another.
	maxTinySegmentSize = 128
	minFullSegmentSize = 512
	// minWriteCount successive writes that end with a message, and that take at least minWriteDuration, prove the framing.
	minWriteCount    = 4
	minWriteDuration = int64(500 * time.Millisecond)
)

// framingEvidence decides whether the messages before the session's Span are the outermost ones. The opaque bytes of a message may
// hold valid headers, so a header does not show that. The segments do: those within a long message are full, and do not end where
// an embedded message ends.
type framingEvidence struct {
	isSufficient   bool
	framedSize     int // of the messages so far
	longest        uint32
	writeCount     int
	firstWriteTime int64
}

// addEvidence updates f.evidence from a message with header.
func (f *framer) addEvidence(header dissect.FixedHeader, message dissect.Extent) {
	e, ranges := &f.evidence, f.stream.Ranges
	length := &f.described.Header.Length
	e.framedSize += int(header.Size)
	e.isSufficient = e.framedSize >= min(MaxMessageSize, 1<<(8*min(length.Size, 4)))+max(0, length.Adjust)
	first := f.stream.FindRange(message.Start)
	for index := first; index < len(ranges) && ranges[index].End <= message.End; index++ {
		segment := ranges[index].Segment
		e.longest = max(e.longest, segment.Length)
		switch isShort := segment.Length < maxTinySegmentSize || segment.Length < min(e.longest, minFullSegmentSize); {
		case ranges[index].End < message.End:
			if segment.Length < e.longest {
				e.writeCount = 0
			}
		case f.hasComponents(header) && !f.isOnItsHost(header): // embedded messages are often between other components
		case isShort || ranges[first].Segment.Sequence == uint32(message.Start):
			e.isSufficient = true
		case segment.Flags&packet.PSH != 0 || segment.Length < max(e.longest, minFullSegmentSize):
			if e.writeCount++; e.writeCount == 1 {
				e.firstWriteTime = segment.Time
			}
			e.isSufficient = e.isSufficient || e.writeCount >= minWriteCount && segment.Time-e.firstWriteTime >= minWriteDuration
		}
	}
}

// mimicsBoundary reports whether a segment within message consists of embedded messages that addEvidence accepts, and a later
// tile has more of them. A replay from that segment decodes those as well.
func (f *framer) mimicsBoundary(message dissect.Extent) bool {
	var evidenceTile timeline.Tile
	for _, r := range f.stream.Ranges[f.stream.FindRange(f.stream.Current.End):f.stream.FindRange(message.End)] {
		position, count := r.Start, 0
		for header := f.peekHeader(position); position < r.End && f.isDescribed(header) && f.isOnItsHost(header); header = f.peekHeader(position) {
			position, count = position+int(header.Size), count+1
		}
		if tile := timeline.TileAt(r.Segment.Time); count > 0 && evidenceTile != 0 && tile > evidenceTile {
			return true
		} else if evidenceTile == 0 && position == r.End && (count == 1 || r.Segment.Length < minFullSegmentSize) {
			evidenceTile = tile
		}
	}
	return false
}
