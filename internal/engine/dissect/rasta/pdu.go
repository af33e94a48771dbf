package rasta

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"kilntrace/internal/engine/dissect"
)

// The types of a PDU of the safety and retransmission layer.
const (
	connectionRequestPDU      = 6200
	connectionResponsePDU     = 6201
	retransmissionRequestPDU  = 6212
	retransmissionResponsePDU = 6213
	disconnectionPDU          = 6216
	heartbeatPDU              = 6220
	dataPDU                   = 6240
	retransmittedDataPDU      = 6241
)

const (
	redundancyHeaderSize = 8
	safetyHeaderSize     = 28
	sciNameSize          = 20
	sciHeaderSize        = 3 + 2*sciNameSize
)

// checkCode is an option for the check code of the redundancy layer.
type checkCode struct {
	size    int
	compute func(data []byte) uint32
}

var checkCodes = map[string]checkCode{
	"A": {0, func([]byte) uint32 { return 0 }},
	"B": {4, computeCheckCodeB},
	"C": {4, func(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }},
	"D": {2, newReflectedCRC16(0x8408)},
	"E": {2, newReflectedCRC16(0xA001)},
}

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	checkCodeBTable = newUnreflectedTable(0xEE5B42FD)
)

// newUnreflectedTable returns the table of a CRC that is not reflected, which package crc32 does not offer.
func newUnreflectedTable(polynomial uint32) (table [256]uint32) {
	for value := range table {
		crc := uint32(value) << 24
		for range 8 {
			crc = crc<<1 ^ crc>>31*polynomial
		}
		table[value] = crc
	}
	return table
}

func computeCheckCodeB(data []byte) (crc uint32) {
	for _, value := range data {
		crc = crc<<8 ^ checkCodeBTable[byte(crc>>24)^value]
	}
	return crc
}

// newReflectedCRC16 returns a CRC without initial value and final XOR. The reflected algorithm is the same
// for every width, so package crc32 computes it once its two inversions are undone.
func newReflectedCRC16(reversedPolynomial uint32) func([]byte) uint32 {
	table := crc32.MakeTable(reversedPolynomial)
	return func(data []byte) uint32 { return ^crc32.Update(^uint32(0), table, data) }
}

// safetyPDU is a PDU of the safety and retransmission layer.
type safetyPDU struct {
	kind                uint16
	receiver, sender    uint32
	sequence, confirmed uint32
	timestamp           uint32 // on the sender's clock
	body                []byte
}

// parseHeader parses the two headers of a datagram, of which the rest may be absent.
func parseHeader(datagram []byte) (pdu safetyPDU, valid bool) {
	if len(datagram) < redundancyHeaderSize+safetyHeaderSize {
		return pdu, false
	}
	header, order := datagram[redundancyHeaderSize:], binary.LittleEndian
	return safetyPDU{
		kind: readPDUKind(datagram), receiver: order.Uint32(header[4:]), sender: order.Uint32(header[8:]),
		sequence: order.Uint32(header[12:]), confirmed: order.Uint32(header[16:]), timestamp: order.Uint32(header[20:]),
	}, true
}

// readPDUKind returns the type of the PDU in datagram, or 0 if its headers are incomplete.
func readPDUKind(datagram []byte) uint16 {
	if len(datagram) < redundancyHeaderSize+safetyHeaderSize {
		return 0
	}
	return binary.LittleEndian.Uint16(datagram[redundancyHeaderSize+2:])
}

// isIntact reports whether the two length fields and the check code of datagram are right.
func (code checkCode) isIntact(datagram []byte) bool {
	end := len(datagram) - code.size
	return end >= redundancyHeaderSize+safetyHeaderSize &&
		int(binary.LittleEndian.Uint16(datagram)) == len(datagram) &&
		int(binary.LittleEndian.Uint16(datagram[redundancyHeaderSize:])) == end-redundancyHeaderSize &&
		uint64(code.compute(datagram[:end])) == dissect.ReadInteger(datagram[end:], true)
}

// getBody returns the safetyPDU.body of datagram, which has both headers.
func (c *Codec) getBody(datagram []byte, safetyCodeSize int) []byte {
	const start = redundancyHeaderSize + safetyHeaderSize
	return datagram[start:max(start, len(datagram)-c.checkCode.size-safetyCodeSize)]
}

func (p *safetyPDU) isData() bool { return p.kind == dataPDU || p.kind == retransmittedDataPDU }

// isOpening reports whether p is the first PDU of its sender on a connection, and so has an arbitrary sequence number.
func (p *safetyPDU) isOpening() bool {
	return p.kind == connectionRequestPDU || p.kind == connectionResponsePDU
}

// telegram is an SCI telegram of at least sciHeaderSize bytes.
type telegram []byte

// splitTelegrams returns the telegrams of a data PDU, and the number of bytes after the last one.
func (p *safetyPDU) splitTelegrams() (telegrams []telegram, undecodedCount int) {
	const lengthSize = 2
	body := p.body
	for len(body) >= lengthSize {
		size := int(binary.LittleEndian.Uint16(body))
		if size < sciHeaderSize || size > len(body)-lengthSize {
			break
		}
		telegrams = append(telegrams, body[lengthSize:][:size])
		body = body[lengthSize+size:]
	}
	return telegrams, len(body)
}

// getSenderBytes and getReceiverBytes return a name with its padding.
func (t telegram) getSenderBytes() []byte   { return t[3:][:sciNameSize] }
func (t telegram) getReceiverBytes() []byte { return t[3+sciNameSize:][:sciNameSize] }

func (t telegram) getSender() string   { return trimName(t.getSenderBytes()) }
func (t telegram) getReceiver() string { return trimName(t.getReceiverBytes()) }

func trimName(padded []byte) string { return string(bytes.TrimRight(padded, "_")) }
