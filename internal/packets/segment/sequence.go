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
		part := &parts[index]
		err := part.decodeBody(nil, func(d *decoder) (err error) {
			frames, err = d.appendFrames(frames, part.span)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return frames, nil
}

// appendFrames appends the frames whose time lies in span.
func (d *decoder) appendFrames(frames []packet.Frame, span timeline.Range) ([]packet.Frame, error) {
	if err := d.checkFrameSizes(); err != nil {
		return nil, err
	}
	d.decodePayloads()
	d.decodeStreams()
	for index := range d.flows {
		d.flows[index].hasPacket = false
	}
	frames = slices.Grow(frames, len(d.rows))
	storage := make([]byte, d.declaredSize)
	for index := range d.rows {
		fields := d.restoreFields(index)
		if span.Contains(d.rows[index].Time) {
			size := d.measurePacket(index)
			frames = append(frames, d.buildFrame(index, &fields, storage[:size:size]))
			storage = storage[size:]
		}
	}
	return frames, nil
}

// ParseInto implements packet.FrameSequence. It parses each template once, and reconstructs only the frames
// for which that does not suffice.
func (parts Parts) ParseInto(table *packet.Table) error {
	for index := range parts {
		part := &parts[index]
		if err := part.decodeBody(table, func(d *decoder) error { return d.addRows(part.span) }); err != nil {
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

// maxTemplatedFrameSize is the size above which the length fields of a frame may have overflowed.
const maxTemplatedFrameSize = math.MaxUint16

// addRows adds the packets whose time lies in span to d.table. It checks the sizes of the frames only if it builds any.
func (d *decoder) addRows(span timeline.Range) error {
	table, rows := d.table, d.rows
	isSmall := maxTemplateSize+d.maxPayloadSize+d.maxTrailerSize <= maxTemplatedFrameSize
	isRegular := len(d.wholeFrames) == 0 && isSmall && span.Contains(rows[0].Time) && span.Contains(rows[len(rows)-1].Time)
	for index := 0; index < len(d.templates) && isRegular; index++ {
		isRegular = d.parseTemplate(&d.templates[index])
	}
	d.decodePayloads()
	d.decodeStreams()
	if isRegular {
		table.Rows, table.FrameCount = table.Rows[:len(table.Rows)+len(rows)], table.FrameCount+len(rows)
		return nil
	}
	if err := d.checkFrameSizes(); err != nil {
		return err
	}
	// A packet adds at most one row, so it overwrites no later element of rows.
	for index, row := range rows {
		if !span.Contains(row.Time) {
			continue
		}
		templateIndex := d.packets[index].template
		size := d.measurePacket(index)
		if templateIndex == noTemplate || size > maxTemplatedFrameSize || !d.parseTemplate(&d.templates[templateIndex]) {
			d.frameBuffer = append(d.frameBuffer[:0], make([]byte, size)...)
			table.AddFrame(new(d.buildFrame(index, new(d.getStreamFields(index)), d.frameBuffer)))
			continue
		}
		row.Flow, row.Network = d.templates[templateIndex].tableFlow, d.templates[templateIndex].network
		table.AddRow(row)
	}
	return nil
}

// parseTemplate adds the flow of t to d.table, once. It reports whether t alone gives the rows of its packets.
func (d *decoder) parseTemplate(t *template) bool {
	if t.tableFlow != unparsedFlow {
		return t.tableFlow != payloadDependentFlow
	}
	var parser packet.Parser
	var parsed packet.Packet
	if !parser.Parse(&packet.Frame{Data: d.getHeader(t), LinkType: t.linkType}, &parsed) || parsed.MayBeTunnel() {
		t.tableFlow = payloadDependentFlow
		return false
	}
	t.tableFlow = d.table.AddFlow(&parsed.Flow)
	t.network = parsed.Network
	return true
}
