package segment

import (
	"encoding/binary"

	"kilntrace/internal/packets/packet"
)

const (
	microsecond = 1000
	// maxShortPayloadSize separates small binary messages, whose headers resemble the previous one's, from
	// bulk data and text.
	maxShortPayloadSize = 127
	prefixWordCount     = 5
	// highBits keeps the carries of a word's bytes apart.
	highBits = 0x80808080
)

// The values of referenceColumn.
const (
	wholeFrameReference    = iota // the frame is stored without prediction
	newTemplateReference          // a template follows in literalColumn
	newReverseReference           // the template is an earlier one, reversed
	replyReference                // the latest template of the flow opposite to the previous packet's
	firstTemplateReference        // plus the index of a template
)

// The bits of maskColumn. Each but zeroPaddingBit announces a value in residualColumn. The frequent
// ones come first, so that a mask usually takes one byte.
const (
	idBit = 1 << iota
	acknowledgementBit
	windowBit
	timestampBit
	echoBit
	sequenceBit
	zeroPaddingBit
	flagsBit
	checksumBit
	ipv4ChecksumBit
	trailerBit
)

// flowState predicts the header fields of one flow's next packet. Encoder and decoder update it alike.
// Opposite flows have indexes that differ in the lowest bit only.
type flowState struct {
	nextSequence    uint32
	timestamp       uint32                  // the latest TCP timestamp
	timestampOffset uint32                  // timestamp minus the capture time in milliseconds
	prefix          [prefixWordCount]uint32 // the first words of the latest short payloads
	latestTemplate  int32
	nextID          uint16
	window          uint16
	hasPacket       bool
}

// tcpFields are the fields of a TCP header that a template clears, but for the checksum.
type tcpFields struct {
	sequence, acknowledgement, timestamp, echo uint32
	window                                     uint16
	flags                                      packet.Flags
}

func toMilliseconds(time int64) uint32 { return uint32(uint64(time) / 1e6) }

func (f *flowState) predictTCP(reverse *flowState, time int64, payloadSize int, fields *tcpFields) {
	fields.sequence, fields.acknowledgement = f.nextSequence, reverse.nextSequence
	fields.timestamp, fields.echo = toMilliseconds(time)+f.timestampOffset, reverse.timestamp
	fields.window, fields.flags = f.window, packet.ACK|packet.PSH*packet.Flags(min(payloadSize, 1))
}

func (f *flowState) updateTCP(reverse *flowState, time int64, payloadSize int, fields *tcpFields) {
	f.nextSequence, f.window, f.hasPacket = fields.sequence+uint32(payloadSize), fields.window, true
	f.timestamp, f.timestampOffset = fields.timestamp, fields.timestamp-toMilliseconds(time)
	if !reverse.hasPacket {
		reverse.nextSequence, reverse.window = fields.acknowledgement, fields.window
		reverse.timestamp, reverse.timestampOffset = fields.echo, fields.echo-toMilliseconds(time)
	}
}

// subtractPrefix replaces each byte of the first words of payload by its difference from the flow's
// previous payload, which turns the constants and counters of an application header into repetitions.
func (f *flowState) subtractPrefix(payload []byte) {
	for index := 0; index < prefixWordCount && len(payload) >= 4; index, payload = index+1, payload[4:] {
		word, previous := binary.LittleEndian.Uint32(payload), f.prefix[index]
		binary.LittleEndian.PutUint32(payload, ((word|highBits)-previous&^highBits)^(word^^previous)&highBits)
		f.prefix[index] = word
	}
}

// addPrefix is the inverse of subtractPrefix.
func (f *flowState) addPrefix(payload []byte) {
	for index := 0; index < prefixWordCount && len(payload) >= 4; index, payload = index+1, payload[4:] {
		difference, previous := binary.LittleEndian.Uint32(payload), f.prefix[index]
		f.prefix[index] = (difference&^highBits + previous&^highBits) ^ (difference^previous)&highBits
		binary.LittleEndian.PutUint32(payload, f.prefix[index])
	}
}

func readTCPFields(header []byte, hasTimestamps bool, fields *tcpFields) {
	fields.sequence = binary.BigEndian.Uint32(header[tcpSequenceOffset:])
	fields.acknowledgement = binary.BigEndian.Uint32(header[tcpAcknowledgementOffset:])
	fields.flags = packet.Flags(header[tcpFlagsOffset])
	fields.window = binary.BigEndian.Uint16(header[tcpWindowOffset:])
	if hasTimestamps {
		fields.timestamp = binary.BigEndian.Uint32(header[tcpTimestampOffset:])
		fields.echo = binary.BigEndian.Uint32(header[tcpEchoOffset:])
	}
}

func writeTCPFields(header []byte, hasTimestamps bool, fields *tcpFields) {
	fixed := (*[packet.TCPHeaderSize]byte)(header)
	binary.BigEndian.PutUint32(fixed[tcpSequenceOffset:], fields.sequence)
	binary.BigEndian.PutUint32(fixed[tcpAcknowledgementOffset:], fields.acknowledgement)
	fixed[tcpFlagsOffset] = byte(fields.flags)
	binary.BigEndian.PutUint16(fixed[tcpWindowOffset:], fields.window)
	if hasTimestamps {
		binary.BigEndian.PutUint64(header[tcpTimestampOffset:], uint64(fields.timestamp)<<32|uint64(fields.echo))
	}
}
