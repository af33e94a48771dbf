package record

import (
	"bufio"
	"encoding/binary"
	"io"

	"kilntrace/internal/sim/wiretest/execution"
)

// binaryHeader starts each message of the binary protocol, in big-endian order. A body follows.
type binaryHeader struct {
	Magic, Length             uint16
	Type, Source, Destination uint8
	_                         uint8
	CallID                    uint32
	Sequence                  uint32 // only in datagrams
	Key                       uint32 // opaque in a reply
}

func encodeBinary(outgoing message, entry *execution.Message, sequence uint32) []byte {
	header := binaryHeader{Magic: 0xa55a, Type: getTypeID(entry), Source: uint8(entry.From + 1), Destination: uint8(entry.To + 1),
		CallID: outgoing.callID, Sequence: sequence, Key: uint32(execution.FirstKey + outgoing.Request)}
	header.Length = uint16(binary.Size(header) + outgoing.shape.BodySize)
	encoded, _ := binary.Append(nil, binary.BigEndian, header) // it fails only for a type without a fixed size
	return append(encoded, outgoing.generateBody()...)
}

func readBinary(input io.Reader, hop int) (message, error) {
	var header binaryHeader
	if err := binary.Read(input, binary.BigEndian, &header); err != nil {
		return message{}, err
	}
	received := newReceivedMessage(hop, header.Type, header.Key)
	received.callID = header.CallID
	_, err := io.CopyN(io.Discard, input, int64(int(header.Length)-binary.Size(header)))
	return received, err
}

// binaryFraming is the framing of execution.BinaryTCP.
type binaryFraming struct{}

func (binaryFraming) orderMessages(outgoing message) []message { return []message{outgoing} }

func (binaryFraming) encodeMessage(outgoing message, entry *execution.Message) []byte {
	return encodeBinary(outgoing, entry, 0)
}

func (binaryFraming) decodeMessage(input *bufio.Reader, hop int) (message, error) {
	return readBinary(input, hop)
}
