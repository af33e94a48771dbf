package segment

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/packet"
)

// decoder holds the reusable state of decodeBody.
type decoder struct {
	decompressor *zstd.Decoder
	buffers      [columnCount][]byte
	columns      [columnCount]columnReader

	templates    []template
	headers      []byte // of the templates
	flows        []flowState
	previousFlow int32

	output       []byte // the data of all packets
	outputOffset int
}

// template is the headers of a flow's packets, with zeros for the fields that vary.
type template struct {
	layout
	checksumMode, ipv4ChecksumMode checksumMode
	headerOffset                   int32 // in decoder.headers
	flowIndex                      int32
}

var decoders = sync.Pool{New: func() any { return &decoder{decompressor: newDecompressor()} }}

// packetBuffers is the memory of decoded packets. A decoding overwrites what the previous one returned.
type packetBuffers struct {
	frames []packet.Frame
	data   []byte
}

// allocateZeros returns length zero elements, in *buffer if it has the capacity.
func allocateZeros[T any](buffer *[]T, length int) []T {
	if cap(*buffer) < length || *buffer == nil {
		*buffer = make([]T, length)
	} else {
		clear((*buffer)[:length])
	}
	return (*buffer)[:length]
}

func decodeBody(body []byte, startTime int64, packetCount int, buffers *packetBuffers) ([]packet.Frame, error) {
	d := decoders.Get().(*decoder)
	defer d.release()
	reader := columnReader{data: body}
	dataSize, firstTime, timeUnit := reader.readSize(), startTime+int64(reader.readNumber()), int64(reader.readNumber())
	if dataSize+packetCount*packetOverhead > MaxDecodedSize {
		return nil, newMalformedError("decoded size exceeds the limit of %d bytes", MaxDecodedSize)
	}
	if err := d.loadColumns(&reader); err != nil {
		return nil, err
	}
	packets := allocateZeros(&buffers.frames, packetCount)
	d.output = allocateZeros(&buffers.data, dataSize)
	d.decodeTimes(packets, firstTime, timeUnit)
	for index := range packets {
		if !d.decodePacket(&packets[index]) {
			return nil, newMalformedError("packet %d has an invalid template or size", index)
		}
	}
	for index := range d.columns {
		if !d.columns[index].isConsumed() {
			return nil, newMalformedError("column %d does not hold exactly %d packets", index, packetCount)
		}
	}
	return packets, nil
}

func (d *decoder) release() {
	clear(d.columns[:])
	d.templates, d.headers, d.flows, d.previousFlow = d.templates[:0], d.headers[:0], d.flows[:0], 0
	d.output, d.outputOffset = nil, 0
	decoders.Put(d)
}

func (d *decoder) decodeTimes(packets []packet.Frame, time, unit int64) {
	var lowWords []byte
	if unit == 1 {
		lowWords, unit = d.columns[timeLowColumn].readBytes(2*len(packets)), 1<<16
	}
	for index := range packets {
		time += int64(d.columns[timeHighColumn].readNumber()) * unit
		if len(lowWords) > 0 {
			time += int64(binary.LittleEndian.Uint16(lowWords[2*index:]))
		}
		packets[index].Time = time
	}
}

// extendFrame appends size zero bytes to the frame that starts at offset start of the output.
func (d *decoder) extendFrame(start, size int) (data []byte, isValid bool) {
	if uint(size) > uint(len(d.output)-d.outputOffset) {
		return nil, false
	}
	d.outputOffset += size
	return d.output[start:d.outputOffset:d.outputOffset], true
}

func (d *decoder) decodePacket(frame *packet.Frame) (isValid bool) {
	reference := d.columns[referenceColumn].readSize()
	if reference == wholeFrameReference {
		return d.decodeWholeFrame(frame)
	}
	index := d.resolveReference(reference)
	if uint(index) >= uint(len(d.templates)) {
		return false
	}
	t, start := &d.templates[index], d.outputOffset
	d.previousFlow, d.flows[t.flowIndex].latestTemplate = t.flowIndex, int32(index)
	mask := d.columns[maskColumn].readNumber()
	data, isValid := d.extendFrame(start, int(t.headerSize)+d.columns[lengthColumn].readSize())
	if !isValid {
		return false
	}
	copy(data[:t.headerSize], d.headers[t.headerOffset:])
	if payload := data[t.headerSize:]; len(payload) <= maxShortPayloadSize {
		copy(payload, d.columns[shortPayloadColumn].readBytes(len(payload)))
		d.flows[t.flowIndex].addPrefix(payload)
	} else {
		copy(payload, d.columns[longPayloadColumn].readBytes(len(payload)))
	}
	d.decodeFields(t, data, frame.Time, mask)
	if mask&zeroPaddingBit != 0 {
		data, isValid = d.extendFrame(start, minEthernetSize-len(data))
	} else if mask&trailerBit != 0 {
		trailer := d.columns[literalColumn].readBytes(int(max(0, d.columns[residualColumn].readSigned())))
		copy(d.output[d.outputOffset:], trailer)
		data, isValid = d.extendFrame(start, len(trailer))
	}
	frame.Data, frame.Length, frame.LinkType = data, uint32(len(data)), t.linkType
	return isValid
}

func (d *decoder) decodeWholeFrame(frame *packet.Frame) (isValid bool) {
	literal := d.readLiteralFrame()
	frame.Data, isValid = d.extendFrame(d.outputOffset, len(literal.Data))
	copy(frame.Data, literal.Data)
	frame.Length, frame.LinkType = uint32(len(literal.Data))+uint32(d.columns[literalColumn].readSigned()), literal.LinkType
	return isValid
}

func (d *decoder) readLiteralFrame() packet.Frame {
	literals := &d.columns[literalColumn]
	linkType := packet.LinkType(literals.readNumber())
	return packet.Frame{LinkType: linkType, Data: literals.readBytes(literals.readSize())}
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
	t := template{layout: headers, headerOffset: int32(len(d.headers)), flowIndex: int32(flowIndex)}
	d.headers = append(d.headers, literal.Data...)
	header := d.headers[t.headerOffset:]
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
	d.headers = append(d.headers, d.headers[t.headerOffset:][:t.headerSize]...)
	t.reverseHeader(d.headers[headerOffset:])
	t.headerOffset, t.flowIndex = int32(headerOffset), t.flowIndex^1
	d.templates = append(d.templates, t)
	return len(d.templates) - 1
}

// decodeFields fills in the fields that t clears. data holds the template and the payload.
func (d *decoder) decodeFields(t *template, data []byte, time int64, mask uint64) {
	flow := &d.flows[t.flowIndex]
	t.writeLengths(data, len(data)-int(t.transportOffset))
	if t.isIPv4 {
		ip := data[t.ipOffset:][:packet.IPv4HeaderSize]
		id := flow.nextID + uint16(d.readResidual(mask&idBit))
		binary.BigEndian.PutUint16(ip[ipv4IDOffset:], id)
		checksum := uint16(d.readResidual(mask & ipv4ChecksumBit))
		if flow.nextID = id + 1; t.ipv4ChecksumMode == fullChecksum {
			checksum = ^sumWords(ip, 0)
		}
		binary.BigEndian.PutUint16(ip[ipv4ChecksumOffset:], checksum)
	}
	if t.isTCP {
		var fields tcpFields
		reverse, payloadSize := &d.flows[t.flowIndex^1], len(data)-int(t.headerSize)
		flow.predictTCP(reverse, time, payloadSize, &fields)
		fields.sequence += d.readResidual(mask & sequenceBit)
		fields.acknowledgement += d.readResidual(mask & acknowledgementBit)
		fields.flags ^= packet.Flags(d.readResidual(mask & flagsBit))
		fields.window += uint16(d.readResidual(mask & windowBit))
		fields.timestamp += d.readResidual(mask & timestampBit)
		fields.echo += d.readResidual(mask & echoBit)
		flow.updateTCP(reverse, time, payloadSize, &fields)
		writeTCPFields(data[t.transportOffset:], t.hasTimestamps, &fields)
	}
	binary.BigEndian.PutUint16(data[t.getChecksumOffset():], t.predictChecksum(data, t.checksumMode)+uint16(d.readResidual(mask&checksumBit)))
}

// readResidual returns the next residual, or 0 if its bit of the mask is not set.
func (d *decoder) readResidual(maskedBit uint64) uint32 {
	if maskedBit == 0 {
		return 0
	}
	return uint32(d.columns[residualColumn].readSigned())
}
