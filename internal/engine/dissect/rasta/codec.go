// Package rasta decodes EULYNX SCI telegrams over RaSTA.
package rasta

import (
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// Codec implements dissect.Codec.
type Codec struct {
	dissect.Environment
	described *protocol.Protocol
	checkCode checkCode
	layouts   []*dissect.Layout // parallel to described.Messages
}

// NewCodec returns the codec of described.
func NewCodec(described *protocol.Protocol, environment dissect.Environment) *Codec {
	c := &Codec{Environment: environment, described: described, checkCode: checkCodes[described.CheckCode]}
	for i := range described.Messages {
		c.layouts = append(c.layouts, dissect.NewLayout(&described.Messages[i], &c.Types[described.Messages[i].Type], true))
	}
	return c
}

// GetTraits implements dissect.Codec.
func (c *Codec) GetTraits() dissect.Traits { return dissect.Traits{MinMessageSize: sciHeaderSize} }

// NewMachine implements dissect.Codec.
func (c *Codec) NewMachine() dissect.Machine { return &machine{Codec: c} }

// GetSequenceBits implements flow.DatagramCodec.
func (c *Codec) GetSequenceBits() int { return 32 }

// MeasureDatagram implements flow.DatagramCodec.
func (c *Codec) MeasureDatagram(payload []byte) int {
	if size := readDatagramSize(payload); size < len(payload) && c.checkCode.isIntact(payload[:size]) {
		return size
	}
	return len(payload)
}

func readDatagramSize(payload []byte) int {
	return int(dissect.ReadInteger(payload[:min(2, len(payload))], true))
}

// NumberDatagram implements flow.DatagramCodec.
func (c *Codec) NumberDatagram(payload []byte) (first, count uint32) {
	if !c.checkCode.isIntact(payload) {
		return 0, 0
	}
	pdu, _ := parseHeader(payload)
	return pdu.sequence, 1
}

// ContainsSequence implements dissect.NumberedCodec.
func (c *Codec) ContainsSequence(datagram []byte, sequence uint64) bool {
	pdu, valid := parseHeader(datagram)
	return valid && uint64(pdu.sequence) == sequence
}

// IdentifyEndpoints implements dissect.RedundantCodec.
func (c *Codec) IdentifyEndpoints(payload []byte) (source, destination uint16, valid bool) {
	pdu, valid := parseHeader(payload)
	return convertToPort(pdu.sender), convertToPort(pdu.receiver), valid
}

// convertToPort returns the number that stands for a RaSTA id, which is the id itself below 65,536. The golden ratio keeps ids apart
// whose upper and lower halves each differ by at most 128.
func convertToPort(id uint32) uint16 {
	const multiplier = 40503
	return uint16(id + id>>16*multiplier)
}

// RecognizePayload implements dissect.Recognizer.
func (c *Codec) RecognizePayload(payload []byte, _ bool) bool {
	pdu, valid := parseHeader(payload)
	return valid && (pdu.isData() || pdu.kind == heartbeatPDU) && readDatagramSize(payload) == len(payload)
}

// NameUnknownComponent implements dissect.Recognizer.
func (c *Codec) NameUnknownComponent(payload []byte, _ wire.Endpoint) string {
	for _, telegram := range readTelegrams(payload) {
		for _, name := range [...]string{telegram.getSender(), telegram.getReceiver()} {
			if _, found := c.Site.FindComponent(name); !found {
				return fmt.Sprintf("the SCI name %q", name)
			}
		}
	}
	return ""
}

// DescribeWrongOption implements dissect.Recognizer.
func (c *Codec) DescribeWrongOption(payload []byte) string {
	for _, name := range slices.Sorted(maps.Keys(checkCodes)) {
		if checkCodes[name].isIntact(payload) && !c.checkCode.isIntact(payload) {
			return fmt.Sprintf("the PDUs of protocol %q have check code %s; correct check_code in protocol.yaml", c.described.Name, name)
		}
	}
	return ""
}

// IsCutHarmless implements dissect.Recognizer.
func (c *Codec) IsCutHarmless([]byte, int) bool { return false }
