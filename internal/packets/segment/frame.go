package segment

import (
	"encoding/binary"

	"kilntrace/internal/packets/packet"
)

// buildFrame reconstructs the frame of p in data, which must be p.frameSize zero bytes.
func (d *decoder) buildFrame(p *storedPacket, data []byte) packet.Frame {
	t := p.template
	if t == nil {
		copy(data, p.wholeFrame.Data)
		return packet.Frame{Time: p.time, Data: data, Length: p.wholeFrame.Length, LinkType: p.wholeFrame.LinkType}
	}
	payloadEnd := int(t.headerSize) + p.payloadSize
	copy(data, d.getHeader(t))
	copy(data[t.headerSize:], d.getPayload(p))
	copy(data[payloadEnd:], p.trailer)
	p.writeFields(data[:payloadEnd])
	return packet.Frame{Time: p.time, Data: data, Length: uint32(len(data)), LinkType: t.linkType}
}

// writeFields fills in the fields that the template clears. data holds the template and the payload.
func (p *storedPacket) writeFields(data []byte) {
	t := p.template
	t.writeLengths(data, len(data)-int(t.transportOffset))
	if t.isIPv4 {
		ip, checksum := data[t.ipOffset:][:packet.IPv4HeaderSize], p.ipv4ChecksumResidual
		binary.BigEndian.PutUint16(ip[ipv4IDOffset:], p.ipv4ID)
		if t.ipv4ChecksumMode == fullChecksum {
			checksum = ^sumWords(ip, 0)
		}
		binary.BigEndian.PutUint16(ip[ipv4ChecksumOffset:], checksum)
	}
	if t.isTCP {
		writeTCPFields(data[t.transportOffset:], t.hasTimestamps, &p.tcpFields)
	}
	binary.BigEndian.PutUint16(data[t.getChecksumOffset():], t.predictChecksum(data, t.checksumMode)+p.checksumResidual)
}
