package segment

import (
	"encoding/binary"

	"kilntrace/internal/packets/packet"
)

// headerFields are the fields of a frame that its template clears, other than the lengths.
type headerFields struct {
	tcpFields
	ipv4ID, ipv4ChecksumResidual, checksumResidual uint16
}

// getStreamFields returns those of the fields of the packet at index that decodeStreams has set.
func (d *decoder) getStreamFields(index int) (fields headerFields) {
	row := &d.rows[index]
	fields.sequence = row.Sequence
	fields.acknowledgement = row.Acknowledgement
	fields.window = row.Window
	fields.flags = row.Flags
	return fields
}

// restoreFields returns all fields of the packet at index. It must be called for each packet in order, after
// flowState.hasPacket is cleared.
func (d *decoder) restoreFields(index int) headerFields {
	p := &d.packets[index]
	fields := d.getStreamFields(index)
	if p.template == noTemplate {
		return fields
	}
	t := &d.templates[p.template]
	residuals := d.getResiduals(p)
	time := d.rows[index].Time
	flow, reverse := &d.flows[t.flowIndex], &d.flows[t.flowIndex^1]
	if t.isIPv4 {
		fields.ipv4ID = flow.nextID + uint16(residuals.getResidual(p.mask, idBit, 0))
		fields.ipv4ChecksumResidual = uint16(residuals.getResidual(p.mask, ipv4ChecksumBit, idBit))
		flow.nextID = fields.ipv4ID + 1
	}
	if t.isTCP {
		flow.hasPacket = true
		flow.predictOptions(reverse, time, &fields.tcpFields)
		fields.timestamp += residuals.getResidual(p.mask, timestampBit, beforeTimestamp)
		fields.echo += residuals.getResidual(p.mask, echoBit, beforeEcho)
		flow.updateOptions(reverse, time, &fields.tcpFields)
	}
	fields.checksumResidual = uint16(residuals.getResidual(p.mask, checksumBit, beforeChecksum))
	return fields
}

// measurePacket returns the size of the frame of the packet at index.
func (d *decoder) measurePacket(index int) int {
	p := &d.packets[index]
	if p.template == noTemplate {
		return len(d.wholeFrames[p.literalIndex].Data)
	}
	return d.measureFrame(p, &d.templates[p.template], int(d.rows[index].PayloadLength))
}

// buildFrame reconstructs the packet at index in data, which must be as many zero bytes as measurePacket returns.
func (d *decoder) buildFrame(index int, fields *headerFields, data []byte) packet.Frame {
	p, row := &d.packets[index], &d.rows[index]
	if p.template == noTemplate {
		whole := &d.wholeFrames[p.literalIndex]
		copy(data, whole.Data)
		return packet.Frame{Time: row.Time, Data: data, Length: whole.Length, LinkType: whole.LinkType}
	}
	t := &d.templates[p.template]
	payloadEnd := int(t.headerSize) + int(row.PayloadLength)
	copy(data, d.getHeader(t))
	copy(data[t.headerSize:], d.table.GetPayload(row))
	if p.mask&trailerBit != 0 {
		copy(data[payloadEnd:], d.trailers[p.literalIndex])
	}
	t.writeFields(data[:payloadEnd], fields)
	return packet.Frame{Time: row.Time, Data: data, Length: uint32(len(data)), LinkType: t.linkType}
}

// writeFields fills in the fields that t clears. data holds the template and the payload.
func (t *template) writeFields(data []byte, fields *headerFields) {
	t.writeLengths(data, len(data)-int(t.transportOffset))
	if t.isIPv4 {
		ip, checksum := data[t.ipOffset:][:packet.IPv4HeaderSize], fields.ipv4ChecksumResidual
		binary.BigEndian.PutUint16(ip[ipv4IDOffset:], fields.ipv4ID)
		if t.ipv4ChecksumMode == fullChecksum {
			checksum = ^sumWords(ip, 0)
		}
		binary.BigEndian.PutUint16(ip[ipv4ChecksumOffset:], checksum)
	}
	if t.isTCP {
		writeTCPFields(data[t.transportOffset:], t.hasTimestamps, &fields.tcpFields)
	}
	binary.BigEndian.PutUint16(data[t.getChecksumOffset():], t.predictChecksum(data, t.checksumMode)+fields.checksumResidual)
}
