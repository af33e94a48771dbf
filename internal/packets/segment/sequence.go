package segment

import (
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

// Part is the frames of one encoded segment whose time lies in a range.
type Part struct {
	Header
	body []byte
	span timeline.Range
}

// NewPart verifies the header and the hash of encoded, and returns its part in span, which aliases it.
func NewPart(encoded []byte, span timeline.Range) (Part, error) {
	header, body, err := splitSegment(encoded)
	return Part{header, body, span}, err
}

// Parts is a packet.FrameSequence of parts whose ranges are sorted and disjoint.
type Parts []Part

// ReadFrames implements packet.FrameSequence.
func (parts Parts) ReadFrames() (frames []packet.Frame, err error) {
	for index := range parts {
		var storage []byte
		frames = slices.Grow(frames, int(parts[index].PacketCount))
		err := parts[index].visitPackets(nil, func(d *decoder, p *storedPacket) {
			if storage == nil {
				storage = make([]byte, p.frameSize+d.remainingSize)
			}
			frames, storage = append(frames, d.buildFrame(p, storage[:p.frameSize:p.frameSize])), storage[p.frameSize:]
		})
		if err != nil {
			return nil, err
		}
	}
	return frames, nil
}

// ParseInto implements packet.FrameSequence. It parses each template once, and reconstructs only the frames
// for which that does not suffice.
func (parts Parts) ParseInto(table *packet.Table) error {
	for index := range parts {
		if err := parts[index].visitPackets(table, func(d *decoder, p *storedPacket) { d.addToTable(table, p) }); err != nil {
			return err
		}
	}
	return nil
}

// Clip implements packet.FrameSequence.
func (parts Parts) Clip(span timeline.Range) packet.FrameSequence {
	var clipped Parts
	for _, part := range parts {
		part.span = part.span.Intersect(span)
		if !part.span.IsEmpty() {
			clipped = append(clipped, part)
		}
	}
	return clipped
}

// The values of template.tableFlow that are not an index.
const (
	unparsedFlow = -1 - iota
	// payloadDependentFlow marks a template whose packets may be tunnelled or malformed.
	payloadDependentFlow
)

func (d *decoder) addToTable(table *packet.Table, p *storedPacket) {
	t := p.template
	if t != nil && t.tableFlow == unparsedFlow {
		t.tableFlow = d.parseTemplate(table, t)
	}
	// The length fields of a larger frame may have overflowed.
	if t == nil || t.tableFlow == payloadDependentFlow || p.frameSize > math.MaxUint16 {
		d.frameBuffer = append(d.frameBuffer[:0], make([]byte, p.frameSize)...)
		table.AddFrame(new(d.buildFrame(p, d.frameBuffer)))
		return
	}
	row := table.AddRow(p.time, t.tableFlow, p.payloadOffset, p.payloadSize)
	row.Network = t.network
	if t.isTCP {
		row.Sequence, row.Acknowledgement, row.Flags = p.sequence, p.acknowledgement, p.flags
		row.HasOptions = t.headerSize-t.transportOffset > packet.TCPHeaderSize
	}
}

// parseTemplate returns the index in table of the flow of t, or payloadDependentFlow.
func (d *decoder) parseTemplate(table *packet.Table, t *template) int32 {
	var parser packet.Parser
	var parsed packet.Packet
	if !parser.Parse(&packet.Frame{Data: d.getHeader(t), LinkType: t.linkType}, &parsed) || parsed.MayBeTunnel() {
		return payloadDependentFlow
	}
	t.network = parsed.Network
	return table.AddFlow(&parsed.Flow)
}
