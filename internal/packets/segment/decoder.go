package segment

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/varint"
	"kilntrace/internal/packets/packet"
)

// decoder holds the reusable state of visitPackets.
type decoder struct {
	decompressor *zstd.Decoder
	buffers      [columnCount][]byte
	columns      [columnCount]columnReader

	templates    []template
	headers      []byte // of the templates
	flows        []flowState
	previousFlow int32

	timeUnit      int64
	remainingSize int // of the declared size of all frames
	current       storedPacket
	frameBuffer   []byte // of addToTable
}

// storedPacket is what the columns hold about one frame. Its slices alias the columns.
type storedPacket struct {
	time       int64
	frameSize  int
	template   *template    // nil if the frame is stored whole
	wholeFrame packet.Frame // valid only without a template; the fields below only with one

	tcpFields
	payload, trailer                               []byte
	ipv4ID, ipv4ChecksumResidual, checksumResidual uint16
}

// template is the headers of a flow's packets, with zeros for the fields that vary.
type template struct {
	layout
	checksumMode, ipv4ChecksumMode checksumMode
	network                        packet.Network // which addToTable sets
	headerOffset                   int32          // in decoder.headers
	flowIndex                      int32          // into decoder.flows
	tableFlow                      int32          // index into packet.Table.Flows, which addToTable sets
}

var decoders = sync.Pool{New: func() any { return &decoder{decompressor: newDecompressor()} }}

// visitPackets validates the whole body of part, and calls visit for each packet in its span. The
// arguments of visit are valid during the call.
func (part *Part) visitPackets(visit func(*decoder, *storedPacket)) error {
	if part.PacketCount == 0 && len(part.body) == 0 {
		return nil
	}
	d := decoders.Get().(*decoder)
	defer d.returnToPool()
	reader, p, packetCount := columnReader{varint.NewReader(part.body)}, &d.current, int(part.PacketCount)
	d.remainingSize, p.time, d.timeUnit = reader.readSize(), part.Range.Start+int64(reader.ReadUnsigned()), int64(reader.ReadUnsigned())
	if d.remainingSize+packetCount*packetOverhead > MaxDecodedSize {
		return newMalformedError("decoded size exceeds the limit of %d bytes", MaxDecodedSize)
	}
	if err := d.loadColumns(&reader); err != nil {
		return err
	}
	remaining := part.Range
	for index := range packetCount {
		p.time += d.readInterval()
		if !remaining.Contains(p.time) {
			return newTimeError(index, p.time, remaining)
		}
		if !d.readPacket(p) || p.frameSize > d.remainingSize {
			return newMalformedError("packet %d has an invalid template or size", index)
		}
		remaining.Start, d.remainingSize = p.time, d.remainingSize-p.frameSize
		if part.span.Contains(p.time) {
			visit(d, p)
		}
	}
	for index := range d.columns {
		if !d.columns[index].IsConsumed() {
			return newMalformedError("column %d does not hold exactly %d packets", index, packetCount)
		}
	}
	return nil
}

func (d *decoder) returnToPool() {
	clear(d.columns[:])
	d.templates, d.headers, d.flows, d.previousFlow, d.current = d.templates[:0], d.headers[:0], d.flows[:0], 0, storedPacket{}
	decoders.Put(d)
}

func (d *decoder) getHeader(t *template) []byte { return d.headers[t.headerOffset:][:t.headerSize] }

// readInterval returns the time since the previous packet.
func (d *decoder) readInterval() int64 {
	high := int64(d.columns[timeHighColumn].ReadUnsigned())
	if d.timeUnit != 1 {
		return high * d.timeUnit
	}
	return high<<16 + int64(d.columns[timeLowColumn].readUint16())
}

func (d *decoder) readPacket(p *storedPacket) (isValid bool) {
	reference := d.columns[referenceColumn].readSize()
	if reference == wholeFrameReference {
		p.template, p.wholeFrame = nil, d.readLiteralFrame()
		p.frameSize = len(p.wholeFrame.Data)
		p.wholeFrame.Length = uint32(p.frameSize) + uint32(d.columns[literalColumn].readInt32())
		return true
	}
	index := d.resolveReference(reference)
	if uint(index) >= uint(len(d.templates)) {
		return false
	}
	t := &d.templates[index]
	flow := &d.flows[t.flowIndex]
	p.template, d.previousFlow, flow.latestTemplate = t, t.flowIndex, int32(index)
	if payloadSize := d.columns[lengthColumn].readSize(); payloadSize <= maxShortPayloadSize {
		p.payload = d.columns[shortPayloadColumn].ReadBytes(payloadSize)
		flow.addPrefix(p.payload)
	} else {
		p.payload = d.columns[longPayloadColumn].ReadBytes(payloadSize)
	}
	mask := d.columns[maskColumn].ReadUnsigned()
	d.readFields(p, flow, mask)
	return d.readTrailer(p, mask)
}

// readTrailer sets the bytes that follow the IP packet, and the size of the frame.
func (d *decoder) readTrailer(p *storedPacket, mask uint64) (isValid bool) {
	payloadEnd := int(p.template.headerSize) + len(p.payload)
	p.frameSize, p.trailer = payloadEnd, p.trailer[:0]
	if mask&zeroPaddingBit != 0 {
		p.frameSize = minEthernetSize
	} else if mask&trailerBit != 0 {
		p.trailer = d.columns[literalColumn].ReadBytes(int(max(0, d.columns[residualColumn].readInt32())))
		p.frameSize += len(p.trailer)
	}
	return p.frameSize >= payloadEnd
}

func (d *decoder) readLiteralFrame() packet.Frame {
	literals := &d.columns[literalColumn]
	linkType := packet.LinkType(literals.ReadUnsigned())
	return packet.Frame{LinkType: linkType, Data: literals.ReadBytes(literals.readSize())}
}

// resolveReference returns the index of a template, which it first adds if the reference defines it.
// The index is out of range if the reference is invalid.
func (d *decoder) resolveReference(reference int) int {
	switch {
	case reference >= firstTemplateReference:
		return reference - firstTemplateReference
	case reference == newTemplateReference:
		return d.addLiteralTemplate()
	case reference == newReverseReference:
		return d.addReverseTemplate()
	case len(d.flows) == 0:
		return -1
	}
	return int(d.flows[d.previousFlow^1].latestTemplate)
}

func (d *decoder) addLiteralTemplate() int {
	literal := d.readLiteralFrame()
	headers, found := findLayout(&literal)
	flowIndex := len(d.flows) - d.columns[literalColumn].readSize()
	if !found || int(headers.headerSize) != len(literal.Data) || flowIndex < 0 {
		return -1
	}
	if flowIndex == len(d.flows) {
		d.flows = append(d.flows, flowState{}, flowState{})
	}
	t := template{layout: headers, headerOffset: int32(len(d.headers)), flowIndex: int32(flowIndex), tableFlow: unparsedFlow}
	d.headers = append(d.headers, literal.Data...)
	header := d.headers[t.headerOffset:]
	t.writeLengths(header, int(t.headerSize-t.transportOffset)) // makes it a valid frame for parseTemplate
	t.checksumMode = takeChecksumMode(header[t.getChecksumOffset():])
	if t.isIPv4 {
		t.ipv4ChecksumMode = takeChecksumMode(header[t.ipOffset:][ipv4ChecksumOffset:])
	}
	d.templates = append(d.templates, t)
	return len(d.templates) - 1
}

func takeChecksumMode(field []byte) (mode checksumMode) {
	mode, field[0] = checksumMode(field[0]), 0
	return mode
}

func (d *decoder) addReverseTemplate() int {
	original := len(d.templates) - 1 - d.columns[referenceColumn].readSize()
	if original < 0 {
		return -1
	}
	t, headerOffset := d.templates[original], len(d.headers)
	d.headers = append(d.headers, d.getHeader(&t)...)
	t.reverseHeader(d.headers[headerOffset:])
	t.headerOffset, t.flowIndex, t.tableFlow = int32(headerOffset), t.flowIndex^1, unparsedFlow
	d.templates = append(d.templates, t)
	return len(d.templates) - 1
}

// readFields sets the header fields that the template of p clears.
func (d *decoder) readFields(p *storedPacket, flow *flowState, mask uint64) {
	if p.template.isIPv4 {
		p.ipv4ID = flow.nextID + uint16(d.readResidual(mask&idBit))
		p.ipv4ChecksumResidual, flow.nextID = uint16(d.readResidual(mask&ipv4ChecksumBit)), p.ipv4ID+1
	}
	if p.template.isTCP {
		reverse := &d.flows[p.template.flowIndex^1]
		flow.predictTCP(reverse, p.time, len(p.payload), &p.tcpFields)
		p.sequence += d.readResidual(mask & sequenceBit)
		p.acknowledgement += d.readResidual(mask & acknowledgementBit)
		p.flags ^= packet.Flags(d.readResidual(mask & flagsBit))
		p.window += uint16(d.readResidual(mask & windowBit))
		p.timestamp += d.readResidual(mask & timestampBit)
		p.echo += d.readResidual(mask & echoBit)
		flow.updateTCP(reverse, p.time, len(p.payload), &p.tcpFields)
	}
	p.checksumResidual = uint16(d.readResidual(mask & checksumBit))
}

// readResidual returns the next residual, or 0 if its bit of the mask is not set.
func (d *decoder) readResidual(maskedBit uint64) uint32 {
	if maskedBit == 0 {
		return 0
	}
	return uint32(d.columns[residualColumn].readInt32())
}
