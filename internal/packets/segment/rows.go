package segment

import (
	"encoding/binary"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

// Each function of this file makes one pass over the packets of a segment. The loops are short enough for their state to
// stay in registers, and avoid the branches that depend on the kind of a packet, which no processor can predict.

// decodeTimes replaces d.rows by rows that have only a time. The first interval counts from start.
func (d *decoder) decodeTimes(span timeline.Range, start, unit int64) error {
	rows := d.rows
	highs := d.numbers[timeHighColumn]
	lows := d.timeLows
	lowCount := 0
	if unit == 1 {
		lowCount = len(rows)
	}
	if len(highs) != len(rows) || len(lows) != 2*lowCount {
		return newMalformedError("the time columns do not hold exactly %d packets", len(rows))
	}
	time := start
	for index, high := range highs {
		if unit == 1 {
			time += int64(high)<<16 + int64(binary.LittleEndian.Uint16(lows[2*index:]))
		} else {
			time += int64(high) * unit
		}
		if !span.Contains(time) {
			return newTimeError(index, time, span)
		}
		span.Start = time
		rows[index] = packet.Row{Time: time}
	}
	return nil
}

// decodeStructure fills d.packets, and reads the templates, whole frames and trailers.
func (d *decoder) decodeStructure() error {
	d.packets = slices.Grow(d.packets[:0], len(d.rows))[:len(d.rows)]
	packets := d.packets
	references := d.numbers[referenceColumn]
	masks := d.numbers[maskColumn]
	residualCount := len(d.numbers[residualColumn]) - len(residualWindow{})
	referenceIndex := 0
	maskIndex := 0
	residualIndex := 0
	previousFlow := 0
	for index := range packets {
		if referenceIndex >= len(references) {
			return newPacketError(index)
		}
		reference, templateIndex := int(min(references[referenceIndex], MaxSize)), noTemplate
		referenceIndex++
		switch {
		case reference >= replyReference && len(d.flows) > 0:
			opposite := int(d.flows[previousFlow^1].latestTemplate)
			templateIndex = reference - firstTemplateReference
			templateIndex += (opposite + 1) & (templateIndex >> 63) // replyReference gives -1
		case reference == wholeFrameReference:
			packets[index] = storedPacket{template: noTemplate, literalIndex: d.addWholeFrame()}
			continue
		case reference == newTemplateReference:
			templateIndex = d.addLiteralTemplate()
		case reference == newReverseReference && referenceIndex < len(references):
			templateIndex = d.addReverseTemplate(references[referenceIndex])
			referenceIndex++
		}
		if uint(templateIndex) >= uint(len(d.templates)) || maskIndex >= len(masks) || residualIndex > residualCount {
			return newPacketError(index)
		}
		t, p := &d.templates[templateIndex], &packets[index]
		previousFlow = int(t.flowIndex)
		d.flows[previousFlow].latestTemplate = int32(templateIndex)
		mask := uint32(masks[maskIndex]) & uint32(t.maskBits)
		mask &^= mask & zeroPaddingBit * (trailerBit / zeroPaddingBit)
		*p = storedPacket{template: int32(templateIndex), flowIndex: t.flowIndex, mask: mask, residualIndex: int32(residualIndex)}
		maskIndex++
		residualIndex += countBits(mask &^ zeroPaddingBit)
		if mask&trailerBit != 0 {
			d.addTrailer(p)
		}
	}
	if referenceIndex != len(references) || maskIndex != len(masks) || maskIndex != len(d.numbers[lengthColumn]) ||
		residualIndex != residualCount || !d.literals.IsConsumed() {
		return newMalformedError("the header columns do not hold exactly %d packets", len(packets))
	}
	return nil
}

func newPacketError(index int) error {
	return newMalformedError("packet %d has an invalid template or size", index)
}

// addWholeFrame reads a frame from literalColumn, and returns its index in d.wholeFrames.
func (d *decoder) addWholeFrame() int32 {
	frame := d.readLiteralFrame()
	frame.Length = uint32(len(frame.Data)) + uint32(d.literals.ReadSigned())
	d.wholeFrames = append(d.wholeFrames, frame)
	return int32(len(d.wholeFrames) - 1)
}

func (d *decoder) addTrailer(p *storedPacket) {
	size := int32(d.getResiduals(p).getResidual(p.mask, trailerBit, beforeTrailer))
	p.literalIndex = int32(len(d.trailers))
	d.trailers = append(d.trailers, d.literals.ReadBytes(int(max(0, size))))
	d.maxTrailerSize = max(d.maxTrailerSize, int(size))
}

// checkPayloadSizes checks that the lengths add up to the sizes of the payload columns. It sets d.maxPayloadSize.
func (d *decoder) checkPayloadSizes() error {
	var totalSize, longSize, allBits uint64
	for _, size := range d.numbers[lengthColumn] {
		totalSize, allBits = totalSize+size, allBits|size
		if size > maxShortPayloadSize {
			longSize += size
		}
	}
	short, long := d.payloadRanges[0], d.payloadRanges[1]
	if allBits >= 2*MaxSize || totalSize-longSize != uint64(short.end-short.start) || longSize != uint64(long.end-long.start) {
		return newMalformedError("the payloads are not those of exactly %d packets", len(d.rows))
	}
	d.maxPayloadSize = int(allBits)
	return nil
}

// checkFrameSizes checks that each frame holds its payload, and that all have at most the declared size.
func (d *decoder) checkFrameSizes() error {
	lengths, totalSize := d.numbers[lengthColumn], 0
	for index := range d.packets {
		p := &d.packets[index]
		if p.template == noTemplate {
			totalSize += len(d.wholeFrames[p.literalIndex].Data)
			continue
		}
		t, size := &d.templates[p.template], int(lengths[0])
		lengths = lengths[1:]
		frameSize := d.measureFrame(p, t, size)
		if frameSize < int(t.headerSize)+size {
			return newPacketError(index)
		}
		totalSize += frameSize
	}
	if totalSize > d.declaredSize {
		return newMalformedError("the frames have %d bytes, which exceeds the declared %d", totalSize, d.declaredSize)
	}
	return nil
}

// decodePayloads locates and restores the payload of each row.
func (d *decoder) decodePayloads() {
	short, longOffset := d.payloadRanges[0], d.payloadRanges[1].start
	d.table.Payloads = slices.Grow(d.table.Payloads, prefixSize)
	restored := d.table.Payloads[short.start : short.end+prefixSize]
	// A prefix is written beyond the end of a shorter payload. Loading the next one from there would wait for that store.
	d.buffers[shortPayloadColumn] = append(d.buffers[shortPayloadColumn][:0], restored...)
	differences := d.buffers[shortPayloadColumn][:len(restored)]
	packets := d.packets
	lengths := d.numbers[lengthColumn]
	flows := d.flows
	rows := d.rows[:len(packets)]
	lengthIndex := 0
	offset := 0
	for index := range packets {
		if packets[index].template == noTemplate {
			continue
		}
		row, size := &rows[index], int(lengths[lengthIndex])
		lengthIndex++
		row.PayloadLength = uint32(size)
		if size > maxShortPayloadSize {
			row.PayloadOffset = longOffset
			longOffset += size
			continue
		}
		row.PayloadOffset = short.start + offset
		end := offset + prefixSize
		target := (*[prefixSize]byte)(restored[offset:end:end])
		source := (*[prefixSize]byte)(differences[offset:end:end])
		prefix := &flows[packets[index].flowIndex].prefix
		masks := &prefixMasks[uint(min(size, prefixSize))/4%8]
		offset += size
		order := binary.LittleEndian
		order.PutUint64(target[:], restoreWord(&prefix[0], order.Uint64(source[:]), masks[0]))
		order.PutUint64(target[8:], restoreWord(&prefix[1], order.Uint64(source[8:]), masks[1]))
		order.PutUint32(target[16:], uint32(restoreWord(&prefix[2], uint64(order.Uint32(source[16:])), masks[2])))
	}
}

// measureFrame returns the size of the frame of p, which has the template t.
func (d *decoder) measureFrame(p *storedPacket, t *template, payloadSize int) int {
	size := int(t.headerSize) + payloadSize
	if p.mask&trailerBit != 0 {
		return size + len(d.trailers[p.literalIndex])
	}
	if p.mask&zeroPaddingBit != 0 {
		size = minEthernetSize
	}
	return size
}

// decodeStreams sets the fields of each row that its template or its TCP header gives.
func (d *decoder) decodeStreams() {
	unusedFlow := int32(len(d.flows))
	d.flows = append(d.flows, flowState{}, flowState{})
	rows := d.rows[:len(d.packets)]
	templates := d.templates
	flows := d.flows
	for index := range templates {
		templates[index].streamIndex = unusedFlow
		if templates[index].isTCP {
			templates[index].streamIndex = templates[index].flowIndex
		}
	}
	for index := range d.packets {
		p, row := &d.packets[index], &rows[index]
		if p.template == noTemplate {
			continue
		}
		t := &templates[p.template]
		flow, reverse := &flows[t.streamIndex], &flows[t.streamIndex^1]
		sequence, acknowledgement, flags := flow.predictStream(reverse, row.PayloadLength)
		window := flow.window
		if p.mask&(sequenceBit|acknowledgementBit|flagsBit|windowBit) != 0 {
			residuals := d.getResiduals(p)
			acknowledgement += residuals.getResidual(p.mask, acknowledgementBit, beforeAcknowledgement)
			sequence += residuals.getResidual(p.mask, sequenceBit, beforeSequence)
			flags ^= packet.Flags(residuals.getResidual(p.mask, flagsBit, beforeFlags))
			window += uint16(residuals.getResidual(p.mask, windowBit, beforeWindow))
		}
		flow.updateStream(reverse, sequence+row.PayloadLength, acknowledgement, window)
		row.Sequence = sequence & t.tcpMask
		row.Acknowledgement = acknowledgement & t.tcpMask
		row.Window = window & uint16(t.tcpMask)
		row.Flags = flags & packet.Flags(t.tcpMask)
		row.Flow = t.tableFlow
		row.Network = t.network
		row.HasOptions = t.hasOptions
	}
}
