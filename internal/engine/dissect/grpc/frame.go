package grpc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"kilntrace/internal/engine/dissect"
)

// The frame types of RFC 9113, section 6.
const (
	dataFrame = iota
	headersFrame
	priorityFrame
	resetFrame
	settingsFrame
	pushPromiseFrame
	pingFrame
	goAwayFrame
	windowUpdateFrame
	continuationFrame
	// maxExtensionFrame is the highest registered type. A receiver ignores the extensions.
	maxExtensionFrame = 0x10
)

// The flags of a frame.
const (
	endStream   = 0x01
	acknowledge = 0x01
	endHeaders  = 0x04
	padded      = 0x08
	hasPriority = 0x20
)

const (
	frameHeaderSize = 9
	// usualMaxFrameSize is the limit of a payload unless the receiver has raised it.
	usualMaxFrameSize = 1 << 14
	// chainLength is the number of successive frames that prove a boundary, unless fewer end exactly with a segment.
	chainLength = 4
	// maxBlockSize is the size limit of a header block with its CONTINUATION frames, in bytes.
	maxBlockSize = 1 << 18
)

var clientPreface = []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")

// frame is the header of an HTTP/2 frame. Its Extent includes the payload.
type frame struct {
	dissect.Extent
	kind, flags byte
	streamID    uint32
}

// parseFrame returns the frame at position, whose bytes start with header. isValid says that a gRPC peer can have sent it.
func parseFrame(header []byte, position int) (f frame, isValid bool) {
	if len(header) < frameHeaderSize {
		return f, false
	}
	size := int(binary.BigEndian.Uint32(header) >> 8)
	f = frame{dissect.Extent{Start: position, End: position + frameHeaderSize + size}, header[3], header[4], binary.BigEndian.Uint32(header[5:])}
	isOnStream, isOnConnection := f.streamID%2 == 1 && f.streamID < 1<<31, f.streamID == 0
	switch f.kind {
	case dataFrame:
		return f, isOnStream && f.flags&^(endStream|padded) == 0
	case headersFrame:
		return f, isOnStream && f.flags&^(endStream|endHeaders|padded|hasPriority) == 0 && size <= maxBlockSize
	case priorityFrame:
		return f, isOnStream && f.flags == 0 && size == 5
	case resetFrame:
		return f, isOnStream && f.flags == 0 && size == 4
	case settingsFrame:
		return f, isOnConnection && size%6 == 0 && size < usualMaxFrameSize && (f.flags == 0 || f.flags == acknowledge && size == 0)
	case pushPromiseFrame:
		return f, false
	case pingFrame:
		return f, isOnConnection && f.flags <= acknowledge && size == 8
	case goAwayFrame:
		return f, isOnConnection && f.flags == 0 && size >= 8 && size <= usualMaxFrameSize
	case windowUpdateFrame:
		return f, (isOnStream || isOnConnection) && f.flags == 0 && size == 4
	case continuationFrame:
		return f, isOnStream && f.flags&^endHeaders == 0 && size <= maxBlockSize
	}
	return f, f.kind <= maxExtensionFrame && (isOnStream || isOnConnection) && size <= usualMaxFrameSize
}

// frameReader splits one direction of a connection into frames.
type frameReader struct {
	stream   *dissect.Stream
	position int  // every earlier byte is consumed
	isFramed bool // a frame starts at position
	// epoch counts the ranges that were skipped. Each can hold header fields and parts of messages.
	epoch int
	// firstStart is the position of the first frame, or dissect.MaxPosition.
	firstStart int
	skipped    []dissect.Extent
	// malformed holds the positions at which a frame should have started, and bytes are no valid one.
	malformed []int
}

// reset starts r at start, the first position of the connection or else dissect.MinPosition.
func (r *frameReader) reset(stream *dissect.Stream, start int) {
	*r = frameReader{
		stream: stream, position: start, isFramed: start != dissect.MinPosition, firstStart: dissect.MaxPosition,
		skipped: r.skipped[:0], malformed: r.malformed[:0],
	}
}

// peekFrame returns the next frame, if the input holds all of it that any packet will. consumeFrame must follow to get another.
func (r *frameReader) peekFrame() (f frame, found bool) {
	s := r.stream
	for r.position < min(s.Limit, s.GetEnd()) && (r.isFramed || r.seekFrame()) {
		header := s.Peek(r.position, frameHeaderSize)
		f, isValid := parseFrame(header, r.position)
		if isValid {
			r.firstStart = min(r.firstStart, f.Start)
			return f, f.End <= s.Limit
		}
		isPreface := len(header) > 0 && header[0] == clientPreface[0]
		if isPreface {
			header = s.Peek(r.position, len(clientPreface))
		}
		switch isCut := len(header) < frameHeaderSize || isPreface && bytes.HasPrefix(clientPreface[:len(clientPreface)-1], header); {
		case isCut && r.position+len(header) >= min(s.Limit, s.GetEnd()):
			return f, false
		case bytes.HasPrefix(header, clientPreface):
			r.position += len(clientPreface)
		case isCut:
			r.isFramed = false
		default:
			r.isFramed, r.malformed = false, append(r.malformed, r.position)
		}
	}
	return f, false
}

func (r *frameReader) consumeFrame(f frame) { r.position = f.End }

// seekFrame skips to the next position at which a frame starts, judging by the bytes alone. It returns false if the input ends first.
func (r *frameReader) seekFrame() bool {
	s, position, isDecided := r.stream, r.position, true
	for !r.isFramed && isDecided {
		next := s.FindCaptured(position)
		if next >= s.Limit {
			break
		}
		position = next
		data := s.Peek(position, frameHeaderSize)
		for len(data) > frameHeaderSize && (data[0] > 0 || data[3] > continuationFrame) { // faster than isBoundary
			position, data = position+1, data[1:]
		}
		if r.isFramed, isDecided = r.isBoundary(position); !r.isFramed && isDecided {
			position++
		}
	}
	if position > r.position {
		if last := len(r.skipped) - 1; last >= 0 && r.skipped[last].End == r.position {
			r.skipped[last].End = position
		} else {
			r.skipped, r.epoch = append(r.skipped, dissect.Extent{Start: r.position, End: position}), r.epoch+1
		}
	}
	r.position = position
	return r.isFramed
}

// isBoundary reports whether frames of the usual kinds start at position, and continue for chainLength or exactly to the end of a
// segment. One frame that leads out of the captured bytes must start a segment. isDecided is false if that needs more input.
func (r *frameReader) isBoundary(position int) (isBoundary, isDecided bool) {
	s := r.stream
	startsSegment := s.GetSegment(position).Sequence == uint32(position)
	for count := 0; count < chainLength; count++ {
		header := s.Peek(position, frameHeaderSize)
		if len(header) < frameHeaderSize {
			return count > 1 || count > 0 && startsSegment, count > 0 || position+len(header) < s.Limit
		}
		f, isValid := parseFrame(header, position)
		if !isValid || f.kind > continuationFrame || count == 0 && f.End-f.Start > frameHeaderSize+usualMaxFrameSize {
			return false, true
		}
		position = f.End
		if index := s.FindRange(position - 1); index < len(s.Ranges) && s.Ranges[index].End == position && f.End-f.Start > frameHeaderSize {
			break
		}
	}
	return true, true
}

// getContent returns the extent of the payload of f, a DATA or HEADERS frame, without its padding and its priority.
func (r *frameReader) getContent(f frame) dissect.Extent {
	if f.flags&padded == 0 {
		return f.findContent(nil)
	}
	return f.findContent(r.stream.Peek(f.Start+frameHeaderSize, 1))
}

// findContent is frameReader.getContent. payload is the start of that of f, and may be empty.
func (f frame) findContent(payload []byte) dissect.Extent {
	const prioritySize = 5
	content := dissect.Extent{Start: f.Start + frameHeaderSize, End: f.End}
	if f.flags&padded != 0 {
		if len(payload) > 0 {
			content.End -= int(payload[0])
		}
		content.Start++
	}
	if f.flags&hasPriority != 0 {
		content.Start += prioritySize
	}
	return dissect.Extent{Start: min(content.Start, f.End), End: max(min(content.Start, f.End), content.End)}
}

// peekBytes returns the captured bytes of extent up to its first hole.
func (r *frameReader) peekBytes(extent dissect.Extent) []byte {
	data := r.stream.Peek(extent.Start, extent.End-extent.Start)
	return data[:min(len(data), extent.End-extent.Start)]
}

// peekBlock extends f, a HEADERS frame, over its CONTINUATION frames, and returns their header block as far as it is captured. The
// block is valid until the session is reset. isDecided is false if that needs more input.
func (r *frameReader) peekBlock(f *frame) (block []byte, isWhole, isDecided bool) {
	content := r.getContent(*f)
	block = slices.Clip(r.peekBytes(content)) // an append must not overwrite a packet
	isWhole = len(block) == content.End-content.Start
	for flags := f.flags; flags&endHeaders == 0; {
		header := r.stream.Peek(f.End, frameHeaderSize)
		next, isValid := parseFrame(header, f.End)
		if len(header) < frameHeaderSize && f.End+len(header) >= r.stream.Limit || isValid && next.End > r.stream.Limit {
			return nil, false, false
		}
		if !isValid || next.kind != continuationFrame || next.End-f.Start > maxBlockSize {
			return block, false, true
		}
		if data := r.peekBytes(r.getContent(next)); isWhole {
			block, isWhole = append(block, data...), len(data) == next.End-next.Start-frameHeaderSize
		}
		f.End, flags = next.End, next.flags
	}
	return block, isWhole, true
}

// cutFrame removes a whole frame from the start of the payload of a segment. content lacks its padding and its priority.
func cutFrame(payload []byte) (f frame, content, rest []byte, found bool) {
	if f, found = parseFrame(payload, 0); !found || f.End > len(payload) {
		return f, nil, nil, false
	}
	extent := f.findContent(payload[frameHeaderSize:f.End])
	return f, payload[extent.Start:extent.End], payload[f.End:], true
}
