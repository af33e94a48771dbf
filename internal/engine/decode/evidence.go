package decode

import "kilntrace/internal/model/protocol"

// ContainsSequence reports whether datagram, a UDP payload of p, holds the message with the given wire.ID.Sequence.
func ContainsSequence(p *protocol.Protocol, datagram []byte, sequence uint64) bool {
	if p.Codec == protocol.RaSTA {
		pdu, valid := parseRaSTAHeader(datagram)
		return valid && uint64(pdu.sequence) == sequence
	}
	framing := *p
	framing.Messages = nil
	b := newBinaryCodec(&framing, nil)
	for b.readSize(datagram) > 0 {
		if b.sequenceField.readValue(datagram) == sequence {
			return true
		}
		datagram = datagram[min(b.readSize(datagram), b.MeasureDatagram(datagram)):]
	}
	return false
}
