package app

import (
	"bytes"
	"fmt"
	"math/rand/v2"
)

// Transport names a transport protocol as the file formats do.
type Transport string

// The transports.
const (
	TCP Transport = "tcp"
	UDP Transport = "udp"
)

// PortCount is the number of ports of a protocol, and so the limit of components on one host.
const PortCount = 64

// maxOpaqueSize is the largest number of random bytes after a message's fields.
const maxOpaqueSize = 24

// The header's fixed part consists of words of wordSize bytes. The call id and the sequence follow.
const (
	wordSize          = 2
	lengthOffset      = 2
	typeOffset        = 4
	sourceOffset      = 6
	destinationOffset = 8
	CallIDOffset      = 10
)

// Protocol is the binary encoding on one transport.
type Protocol struct {
	Name         string
	Transport    Transport
	BasePort     uint16
	LittleEndian bool
	Magic        [wordSize]byte
	CallIDSize   int // bytes
	SequenceSize int // bytes; 0 if the header has no sequence number
}

// GetSequenceOffset returns the offset of the sequence field in a message.
func (p *Protocol) GetSequenceOffset() int { return CallIDOffset + p.CallIDSize }

func (p *Protocol) getHeaderSize() int { return p.GetSequenceOffset() + p.SequenceSize }

// WrapSequence reduces sequence to the range of the header's field.
func (p *Protocol) WrapSequence(sequence uint64) uint64 {
	return truncateToSize(sequence, p.SequenceSize)
}

func truncateToSize(value uint64, size int) uint64 { return value & (1<<(8*size) - 1) }

// getBitOffset returns the position, within an integer of size bytes, of the byte at index.
func (p *Protocol) getBitOffset(index, size int) int {
	if p.LittleEndian {
		return 8 * index
	}
	return 8 * (size - 1 - index)
}

func (p *Protocol) appendInteger(buffer []byte, value uint64, size int) []byte {
	for i := range size {
		buffer = append(buffer, byte(value>>p.getBitOffset(i, size)))
	}
	return buffer
}

func (p *Protocol) readInteger(data []byte, offset, size int) (value uint64) {
	for i := range size {
		value |= uint64(data[offset+i]) << p.getBitOffset(i, size)
	}
	return value
}

func (t *MessageType) getMinimumSize() int {
	size := t.Protocol.getHeaderSize()
	for i := range t.Fields {
		size += t.Fields[i].Size
	}
	return size
}

// AppendMessage appends the encoding of message to buffer. sequence counts the messages of the directed
// flow. random supplies the opaque bytes, which sometimes contain the magic.
func (s *System) AppendMessage(buffer []byte, message *Message, sequence uint64, random *rand.Rand) []byte {
	protocol := message.Type.Protocol
	opaqueSize := 4 + random.IntN(maxOpaqueSize-3)
	buffer = append(buffer, protocol.Magic[:]...)
	for _, word := range [...]int{
		message.Type.getMinimumSize() + opaqueSize,
		message.Type.id,
		s.GetPrimary(message.From) + 1,
		s.GetPrimary(message.To) + 1,
	} {
		buffer = protocol.appendInteger(buffer, uint64(word), wordSize)
	}
	buffer = protocol.appendInteger(buffer, message.CallID, protocol.CallIDSize)
	buffer = protocol.appendInteger(buffer, sequence, protocol.SequenceSize)
	for _, field := range message.Type.Fields {
		buffer = protocol.appendInteger(buffer, message.Values[field.Variable], field.Size)
	}
	for i := range opaqueSize {
		value := byte(random.Uint64())
		if i%4 != 0 {
			value %= 4 // three bytes in four resemble small enumerations
		}
		buffer = append(buffer, value)
	}
	if random.IntN(50) == 0 {
		copy(buffer[len(buffer)-opaqueSize:], protocol.Magic[:])
	}
	return buffer
}

// DecodeMessage decodes the first message of data, and returns it with its sequence field and its size
// in bytes. The size is 0 if data ends before the message does.
func (s *System) DecodeMessage(protocol *Protocol, data []byte) (message *Message, sequence uint64, size int, err error) {
	if len(data) < protocol.getHeaderSize() {
		return nil, 0, 0, nil
	}
	readWord := func(offset int) int { return int(protocol.readInteger(data, offset, wordSize)) }
	size = readWord(lengthOffset)
	typeID := readWord(typeOffset)
	from := readWord(sourceOffset)
	to := readWord(destinationOffset)
	if !bytes.HasPrefix(data, protocol.Magic[:]) || min(typeID, from, to) < 1 || typeID > len(s.Types) ||
		max(from, to) > len(s.Components) || s.Types[typeID-1].Protocol != protocol || size < s.Types[typeID-1].getMinimumSize() {
		return nil, 0, 0, fmt.Errorf("protocol %s: invalid header %x", protocol.Name, data[:protocol.getHeaderSize()])
	}
	if len(data) < size {
		return nil, 0, 0, nil
	}
	message = &Message{Type: s.Types[typeID-1], From: from - 1, To: to - 1}
	message.CallID = protocol.readInteger(data, CallIDOffset, protocol.CallIDSize)
	offset := protocol.getHeaderSize()
	for _, field := range message.Type.Fields {
		message.Values[field.Variable] = protocol.readInteger(data, offset, field.Size)
		offset += field.Size
	}
	return message, protocol.readInteger(data, protocol.GetSequenceOffset(), protocol.SequenceSize), size, nil
}
