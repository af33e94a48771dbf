package rasta

import (
	"cmp"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/wire"
)

// readTelegrams returns the telegrams of a datagram, without checking its codes.
func readTelegrams(payload []byte) []telegram {
	pdu, valid := parseHeader(payload)
	if !valid || !pdu.isData() {
		return nil
	}
	pdu.body = payload[redundancyHeaderSize+safetyHeaderSize:]
	telegrams, _ := pdu.splitTelegrams()
	return telegrams
}

// IdentifyMessage implements dissect.Identifier.
func (c *Codec) IdentifyMessage(payload []byte) (messageType wire.TypeIndex, from, to dissect.ComponentKey) {
	for _, telegram := range readTelegrams(payload) {
		asReply, asRequest := c.describeTelegram(telegram)
		if layout := cmp.Or(asRequest, asReply); layout != nil {
			return layout.Type, dissect.ComponentKey{Name: telegram.getSender()}, dissect.ComponentKey{Name: telegram.getReceiver()}
		}
	}
	return wire.UnknownType, from, to
}
