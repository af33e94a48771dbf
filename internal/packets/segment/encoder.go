package segment

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/packets/packet"
)

// encoder holds the reusable state of appendBody.
type encoder struct {
	compressor *zstd.Encoder
	columns    [columnCount]columnWriter
	compressed []byte
	body       []byte

	templateIndexes map[templateKey]int32
	templateFlows   []int32          // the flow index of each template
	flowIndexes     map[string]int32 // by endpoints, of the first flow of each pair
	flows           []flowState
	previousFlow    int32

	header [maxTemplateSize]byte // the current packet's, as it becomes a template
	mask   uint64                // of the current packet
}

type templateKey struct {
	header   string
	linkType packet.LinkType
}

var encoders = sync.Pool{New: func() any {
	return &encoder{compressor: newCompressor(), templateIndexes: map[templateKey]int32{}, flowIndexes: map[string]int32{}}
}}

func appendBody(encoded []byte, startTime int64, packets []packet.Frame, compresses bool) []byte {
	e := encoders.Get().(*encoder)
	defer e.returnToPool()
	timeUnit := e.encodeTimes(packets)
	dataSize := 0
	for index := range packets {
		e.encodePacket(&packets[index])
		dataSize += len(packets[index].Data)
	}
	for _, value := range [...]int64{int64(dataSize), packets[0].Time - startTime, timeUnit} {
		e.body = binary.AppendUvarint(e.body, uint64(value))
	}
	for index := range e.columns {
		e.body = e.appendColumn(e.body, index, compresses)
	}
	return slices.Concat(encoded, e.body)
}

func (e *encoder) returnToPool() {
	for index := range e.columns {
		e.columns[index] = e.columns[index][:0]
	}
	clear(e.templateIndexes)
	clear(e.flowIndexes)
	e.body = e.body[:0]
	e.templateFlows = e.templateFlows[:0]
	e.flows = e.flows[:0]
	e.previousFlow = 0
	encoders.Put(e)
}

// encodeTimes writes the intervals between packets, and returns their unit in nanoseconds.
func (e *encoder) encodeTimes(packets []packet.Frame) int64 {
	unit, previousTime := int64(microsecond), packets[0].Time
	if slices.ContainsFunc(packets, func(frame packet.Frame) bool { return frame.Time%microsecond != 0 }) {
		unit = 1
	}
	for index := range packets {
		interval := uint64(packets[index].Time - previousTime)
		if unit == 1 {
			e.columns[timeLowColumn] = binary.LittleEndian.AppendUint16(e.columns[timeLowColumn], uint16(interval))
			e.columns[timeHighColumn].writeUnsigned(interval >> 16)
		} else {
			e.columns[timeHighColumn].writeUnsigned(interval / microsecond)
		}
		previousTime = packets[index].Time
	}
	return unit
}

func (e *encoder) encodePacket(frame *packet.Frame) {
	headers, isPredictable := findLayout(frame)
	var payloadEnd int
	if isPredictable {
		payloadEnd, isPredictable = headers.findPayloadEnd(frame.Data)
	}
	if !isPredictable || int(frame.Length) != len(frame.Data) {
		e.encodeWholeFrame(frame)
		return
	}
	data := frame.Data[:payloadEnd]
	payload := data[headers.headerSize:]
	template, checksumResidual, ipv4ChecksumResidual := e.buildTemplate(&headers, data)
	flowIndex := e.encodeTemplate(&headers, template)
	flow := &e.flows[flowIndex]
	e.mask = 0
	if headers.isIPv4 {
		id := binary.BigEndian.Uint16(data[headers.ipOffset:][ipv4IDOffset:])
		e.writeResidual(idBit, int32(int16(id-flow.nextID)))
		e.writeResidual(ipv4ChecksumBit, int32(ipv4ChecksumResidual))
		flow.nextID = id + 1
	}
	if headers.isTCP {
		e.encodeTCP(&headers, data, frame.Time, flow, &e.flows[flowIndex^1])
	}
	e.writeResidual(checksumBit, int32(checksumResidual))
	e.encodeTrailer(frame.Data[payloadEnd:], len(frame.Data))
	e.columns[maskColumn].writeUnsigned(e.mask)
	e.columns[lengthColumn].writeUnsigned(uint64(len(payload)))
	if len(payload) <= maxShortPayloadSize {
		column := &e.columns[shortPayloadColumn]
		column.writeBytes(payload)
		flow.subtractPrefix((*column)[len(*column)-len(payload):])
	} else {
		e.columns[longPayloadColumn].writeBytes(payload)
	}
}

func (e *encoder) encodeWholeFrame(frame *packet.Frame) {
	e.columns[referenceColumn].writeUnsigned(wholeFrameReference)
	e.writeLiteralFrame(frame.LinkType, frame.Data)
	e.columns[literalColumn].writeInt32(int32(frame.Length - uint32(len(frame.Data))))
}

func (e *encoder) writeLiteralFrame(linkType packet.LinkType, data []byte) {
	e.columns[literalColumn].writeUnsigned(uint64(linkType))
	e.columns[literalColumn].writeUnsigned(uint64(len(data)))
	e.columns[literalColumn].writeBytes(data)
}

// buildTemplate returns a copy of the headers of data without the fields that vary within a flow.
func (e *encoder) buildTemplate(headers *layout, data []byte) (template []byte, checksumResidual, ipv4ChecksumResidual uint16) {
	template = e.header[:copy(e.header[:], data[:headers.headerSize])]
	headers.writeLengths(template, 0)
	mode, checksumResidual := headers.classifyChecksum(data)
	binary.LittleEndian.PutUint16(template[headers.getChecksumOffset():], uint16(mode))
	if ip := template[headers.ipOffset:]; headers.isIPv4 {
		mode, ipv4ChecksumResidual = classifyIPv4Checksum(data[headers.ipOffset:])
		binary.LittleEndian.PutUint16(ip[ipv4ChecksumOffset:], uint16(mode))
		binary.BigEndian.PutUint16(ip[ipv4IDOffset:], 0)
	}
	transport := template[headers.transportOffset:]
	if headers.isTCP {
		writeTCPFields(transport, headers.hasTimestamps, &tcpFields{})
	}
	return template, checksumResidual, ipv4ChecksumResidual
}

// encodeTemplate writes a reference to template, and returns the index of its flow.
func (e *encoder) encodeTemplate(headers *layout, template []byte) int32 {
	index, found := e.templateIndexes[templateKey{string(template), headers.linkType}]
	switch {
	case !found:
		index = int32(len(e.templateFlows))
		key := templateKey{string(template), headers.linkType}
		e.templateFlows = append(e.templateFlows, e.defineTemplate(headers, template))
		e.templateIndexes[key] = index
	case index == e.flows[e.previousFlow^1].latestTemplate:
		e.columns[referenceColumn].writeUnsigned(replyReference)
	default:
		e.columns[referenceColumn].writeUnsigned(uint64(firstTemplateReference + index))
	}
	e.previousFlow = e.templateFlows[index]
	e.flows[e.previousFlow].latestTemplate = index
	return e.previousFlow
}

// defineTemplate writes a new template, and returns the index of its flow.
func (e *encoder) defineTemplate(headers *layout, template []byte) int32 {
	var buffer [maxTemplateSize]byte
	reversed := buffer[:copy(buffer[:], template)]
	headers.reverseHeader(reversed)
	if original, found := e.templateIndexes[templateKey{string(reversed), headers.linkType}]; found {
		e.columns[referenceColumn].writeUnsigned(newReverseReference)
		e.columns[referenceColumn].writeUnsigned(uint64(len(e.templateFlows) - 1 - int(original)))
		return e.templateFlows[original] ^ 1
	}
	flowIndex, found := e.flowIndexes[string(headers.getEndpoints(template))]
	if !found {
		flowIndex, found = e.flowIndexes[string(headers.getEndpoints(reversed))]
		flowIndex ^= 1
	}
	flowCount := int32(len(e.flows))
	if !found {
		flowIndex, e.flowIndexes[string(headers.getEndpoints(template))] = flowCount, flowCount
		e.flows = append(e.flows, flowState{}, flowState{})
	}
	e.columns[referenceColumn].writeUnsigned(newTemplateReference)
	e.writeLiteralFrame(headers.linkType, template)
	e.columns[literalColumn].writeUnsigned(uint64(flowCount - flowIndex))
	return flowIndex
}

func (e *encoder) encodeTCP(headers *layout, data []byte, time int64, flow, reverse *flowState) {
	var predicted tcpFields
	payloadSize := uint32(len(data) - int(headers.headerSize))
	predicted.sequence, predicted.acknowledgement, predicted.flags = flow.predictStream(reverse, payloadSize)
	predicted.window = flow.window
	flow.predictOptions(reverse, time, &predicted)
	actual := predicted
	readTCPFields(data[headers.transportOffset:], headers.hasTimestamps, &actual)
	e.writeResidual(sequenceBit, int32(actual.sequence-predicted.sequence))
	e.writeResidual(acknowledgementBit, int32(actual.acknowledgement-predicted.acknowledgement))
	e.writeResidual(flagsBit, int32(actual.flags^predicted.flags))
	e.writeResidual(windowBit, int32(int16(actual.window-predicted.window)))
	e.writeResidual(timestampBit, int32(actual.timestamp-predicted.timestamp))
	e.writeResidual(echoBit, int32(actual.echo-predicted.echo))
	flow.updateStream(reverse, actual.sequence+payloadSize, actual.acknowledgement, actual.window)
	flow.updateOptions(reverse, time, &actual)
}

// encodeTrailer writes the bytes that follow the IP packet in a frame of frameSize bytes.
func (e *encoder) encodeTrailer(trailer []byte, frameSize int) {
	switch {
	case len(trailer) == 0:
	case frameSize == minEthernetSize && len(bytes.TrimLeft(trailer, "\x00")) == 0:
		e.mask |= zeroPaddingBit
	default:
		e.writeResidual(trailerBit, int32(len(trailer)))
		e.columns[literalColumn].writeBytes(trailer)
	}
}

func (e *encoder) writeResidual(maskBit uint64, residual int32) {
	if residual != 0 {
		e.mask |= maskBit
		e.columns[residualColumn].writeInt32(residual)
	}
}
