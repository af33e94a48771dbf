package segment

import (
	"math/bits"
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

	// payloads receives the payload columns. It points to ownPayloads or to those of a packet.Table.
	payloads      *[]byte
	ownPayloads   []byte
	payloadRanges [2]byteRange // the unread parts of the short and the long column
	residuals     []uint32     // followed by a residualWindow of zeros
	residualIndex int
	// restoresFrames is false if only the fields of a packet.Row are needed.
	restoresFrames bool

	templates    []template
	headers      []byte // of the templates
	flows        []flowState
	previousFlow int32

	timeUnit      int64
	remainingSize int // of the declared size of all frames
	current       storedPacket
	frameBuffer   []byte // of addToTable
}

type byteRange struct{ start, end int }

// residualWindow starts with the residuals of one packet. Its length is a power of two above their number, so
// that an index needs no bounds check.
type residualWindow [16]uint32

// getResidual returns the residual of bit, or 0 if mask lacks it. earlierBits are those that are stored first.
func (w *residualWindow) getResidual(mask, bit, earlierBits uint32) uint32 {
	return w[bits.OnesCount32(mask&earlierBits)%len(w)] * (mask & bit / bit)
}

// storedPacket is what the columns hold about one frame. Its slices alias the columns.
type storedPacket struct {
	time       int64
	frameSize  int
	template   *template    // nil if the frame is stored whole
	wholeFrame packet.Frame // valid only without a template; the fields below only with one

	tcpFields
	payloadOffset, payloadSize                     int // in decoder.payloads
	trailer                                        []byte
	ipv4ID, ipv4ChecksumResidual, checksumResidual uint16
}

// template is the headers of a flow's packets, with zeros for the fields that vary.
type template struct {
	layout
	checksumMode, ipv4ChecksumMode checksumMode
	maskBits                       uint16         // the bits of maskColumn that apply to it
	network                        packet.Network // which addToTable sets
	headerOffset                   int32          // in decoder.headers
	flowIndex                      int32          // into decoder.flows
	tableFlow                      int32          // index into packet.Table.Flows, which addToTable sets
}

var decoders = sync.Pool{New: func() any { return &decoder{decompressor: newDecompressor()} }}

// visitPackets validates the whole body of part, and calls visit for each packet in its span. The
// arguments of visit are valid during the call. Unless table is nil, the payloads are appended to it, and only the
// fields of a packet.Row are restored.
func (part *Part) visitPackets(table *packet.Table, visit func(*decoder, *storedPacket)) error {
	if part.PacketCount == 0 && len(part.body) == 0 {
		return nil
	}
	d := decoders.Get().(*decoder)
	defer d.returnToPool()
	d.payloads, d.restoresFrames = &d.ownPayloads, table == nil && visit != nil
	if table != nil {
		d.payloads = &table.Payloads
	}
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
	if short, long := d.payloadRanges[0], d.payloadRanges[1]; short.start != short.end || long.start != long.end || d.countResiduals() != 0 {
		return newMalformedError("the payloads or residuals are not those of exactly %d packets", packetCount)
	}
	return nil
}

// countResiduals returns the number of unread residuals, which is negative if too many were read.
func (d *decoder) countResiduals() int {
	return len(d.residuals) - len(residualWindow{}) - d.residualIndex
}

func (d *decoder) getPayload(p *storedPacket) []byte {
	return (*d.payloads)[p.payloadOffset:][:p.payloadSize]
}

func (d *decoder) returnToPool() {
	d.payloads, d.ownPayloads = nil, d.ownPayloads[:0]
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
	size, column := d.columns[lengthColumn].readSize(), &d.payloadRanges[0]
	if size > maxShortPayloadSize {
		column = &d.payloadRanges[1]
	}
	p.payloadOffset, p.payloadSize = column.start, size
	column.start += size
	if column.start > column.end || d.countResiduals() < 0 {
		return false
	}
	if size <= maxShortPayloadSize && size > 0 {
		flow.addPrefix(d.getPayload(p))
	}
	mask := uint32(d.columns[maskColumn].ReadUnsigned()) & uint32(t.maskBits)
	if mask&zeroPaddingBit != 0 {
		mask &^= trailerBit
	}
	residuals := (*residualWindow)(d.residuals[d.residualIndex:])
	d.residualIndex += bits.OnesCount32(mask &^ zeroPaddingBit)
	if t.isTCP {
		reverse := &d.flows[t.flowIndex^1]
		flow.predictStream(reverse, size, &p.tcpFields)
		p.sequence += residuals.getResidual(mask, sequenceBit, beforeSequence)
		p.acknowledgement += residuals.getResidual(mask, acknowledgementBit, beforeAcknowledgement)
		p.flags ^= packet.Flags(residuals.getResidual(mask, flagsBit, beforeFlags))
		flow.updateStream(reverse, size, &p.tcpFields)
	}
	if d.restoresFrames {
		d.restoreFields(p, residuals, mask)
	}
	payloadEnd := int(t.headerSize) + size
	p.frameSize, p.trailer = payloadEnd, p.trailer[:0]
	if mask&zeroPaddingBit != 0 {
		p.frameSize = minEthernetSize
	} else if mask&trailerBit != 0 {
		p.trailer = d.columns[literalColumn].ReadBytes(int(max(0, int32(residuals.getResidual(mask, trailerBit, beforeTrailer)))))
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
	t.maskBits = commonBits
	if t.isTCP {
		t.maskBits |= tcpBits
	}
	if t.isIPv4 {
		t.maskBits |= ipv4Bits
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

// restoreFields sets the header fields that the template of p clears and that a packet.Row lacks.
func (d *decoder) restoreFields(p *storedPacket, residuals *residualWindow, mask uint32) {
	flow, reverse := &d.flows[p.template.flowIndex], &d.flows[p.template.flowIndex^1]
	if p.template.isIPv4 {
		p.ipv4ID = flow.nextID + uint16(residuals.getResidual(mask, idBit, 0))
		p.ipv4ChecksumResidual = uint16(residuals.getResidual(mask, ipv4ChecksumBit, idBit))
		flow.nextID = p.ipv4ID + 1
	}
	if p.template.isTCP {
		flow.predictOptions(reverse, p.time, &p.tcpFields)
		p.window += uint16(residuals.getResidual(mask, windowBit, beforeWindow))
		p.timestamp += residuals.getResidual(mask, timestampBit, beforeTimestamp)
		p.echo += residuals.getResidual(mask, echoBit, beforeEcho)
		flow.updateOptions(reverse, p.time, &p.tcpFields)
	}
	p.checksumResidual = uint16(residuals.getResidual(mask, checksumBit, beforeChecksum))
}
