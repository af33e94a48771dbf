package grpc

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"

	"kilntrace/internal/engine/dissect"
)

// The DATA frames of a stream carry payloads, each after a prefix with a flag for its compression and with its size.

const (
	prefixSize = 5
	// MaxPayloadSize is the number of bytes of a payload, before and after its decompression, within which its fields are read.
	MaxPayloadSize = 1 << 16
)

// payload is a protobuf message on a stream.
type payload struct {
	dissect.Extent     // from its prefix to its last consumed byte, with any other frames between
	call           int // index into machine.calls
	side           side
	data           []byte // its first bytes
	size           int    // from its prefix
	isCompressed   bool
	isEnded        bool // no more of it will be consumed
}

// payloadReader is the state of one side of a stream.
type payloadReader struct {
	count   int // of the payloads that have started
	current int // index into machine.payloads of the latest one
	// remaining is the number of bytes until the next prefix, of which prefixCount are consumed.
	remaining, prefixCount int
	prefix                 [prefixSize]byte
	// epoch is the frameReader.epoch for which the fields above hold, or -1.
	epoch int
}

// startsPayloads reports whether content, of a DATA frame, is whole payloads or the start of a long one.
func startsPayloads(frames *frameReader, content dissect.Extent) bool {
	position := content.Start
	for count := 0; position < content.End && count < chainLength; count++ {
		prefix := frames.peekBytes(dissect.Extent{Start: position, End: min(position+prefixSize, content.End)})
		const maxUsualSize = 1 << 22
		if len(prefix) < prefixSize || prefix[0] > 1 || binary.BigEndian.Uint32(prefix[1:]) > maxUsualSize {
			return false
		}
		position += prefixSize + int(binary.BigEndian.Uint32(prefix[1:]))
	}
	return position <= content.End || content.End-content.Start >= usualMaxFrameSize
}

// consumeData consumes f, a DATA frame of the call at callIndex. It returns false if a prefix is malformed.
func (m *machine) consumeData(callIndex int, from side, f frame) bool {
	frames, r := &m.frames[from], &m.calls[callIndex].payloads[from]
	content := frames.getContent(f)
	if r.epoch != frames.epoch {
		if r.count > 0 {
			m.endPayload(&m.payloads[r.current])
		}
		if !startsPayloads(frames, content) {
			return true
		}
		r.remaining, r.prefixCount, r.epoch = 0, 0, frames.epoch
	}
	for position := content.Start; position < content.End; {
		if r.remaining == 0 {
			if r.prefixCount == 0 {
				r.current, r.count = len(m.payloads), r.count+1
				m.payloads = append(m.payloads, payload{Extent: dissect.Extent{Start: position, End: position}, call: callIndex, side: from, size: -1})
			}
			expected := dissect.Extent{Start: position, End: min(position+prefixSize-r.prefixCount, content.End)}
			copied := copy(r.prefix[r.prefixCount:], frames.peekBytes(expected))
			if position, r.prefixCount = position+copied, r.prefixCount+copied; position < expected.End || r.prefix[0] > 1 {
				r.epoch, m.payloads[r.current].isEnded = -1, true
				return position < expected.End
			} else if r.prefixCount < prefixSize {
				break
			}
			r.remaining, r.prefixCount = int(binary.BigEndian.Uint32(r.prefix[1:])), 0
			m.payloads[r.current].size, m.payloads[r.current].isCompressed = r.remaining, r.prefix[0] == 1
		}
		p, count := &m.payloads[r.current], min(r.remaining, content.End-position)
		if len(p.data) == p.size-r.remaining { // it has no hole so far
			data := frames.peekBytes(dissect.Extent{Start: position, End: position + min(count, MaxPayloadSize-len(p.data))})
			if p.data == nil {
				p.data = data[:len(data):len(data)]
			} else {
				p.data = append(p.data, data...)
			}
		}
		position, r.remaining = position+count, r.remaining-count
		if p.End = position; r.remaining == 0 {
			m.endPayload(p)
		}
	}
	return true
}

func (m *machine) endPayload(p *payload) {
	if !p.isEnded {
		p.isEnded = true
		m.addSample(p)
	}
}

// decompressor reuses the state of its algorithms.
type decompressor struct {
	gzip   gzip.Reader
	buffer bytes.Buffer
}

// readContent returns the first bytes of the protobuf message of p, which are valid until the next call. It returns none of an
// encoding other than gzip and deflate. The magic decides, since the header that names it may be unknown.
func (d *decompressor) readContent(p *payload) (data []byte, isCut bool) {
	if !p.isCompressed {
		return p.data, len(p.data) != p.size
	}
	var reader io.Reader = &d.gzip
	err := d.gzip.Reset(bytes.NewReader(p.data))
	if err != nil {
		reader, err = zlib.NewReader(bytes.NewReader(p.data))
	}
	if d.buffer.Reset(); err == nil {
		_, err = d.buffer.ReadFrom(io.LimitReader(reader, MaxPayloadSize))
	}
	return d.buffer.Bytes(), err != nil || d.buffer.Len() == MaxPayloadSize
}
