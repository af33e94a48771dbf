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
	prefixSize          = 20
	// highBits keeps the carries of a word's bytes apart.
	highBits = 0x8080808080808080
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

// The bits whose residuals are stored before that of each field, and those that each kind of template has.
const (
	beforeSequence        = idBit | ipv4ChecksumBit
	beforeAcknowledgement = beforeSequence | sequenceBit
	beforeFlags           = beforeAcknowledgement | acknowledgementBit
	beforeWindow          = beforeFlags | flagsBit
	beforeTimestamp       = beforeWindow | windowBit
	beforeEcho            = beforeTimestamp | timestampBit
	beforeChecksum        = beforeEcho | echoBit
	beforeTrailer         = beforeChecksum | checksumBit

	ipv4Bits   = beforeSequence
	tcpBits    = beforeChecksum &^ ipv4Bits
	commonBits = checksumBit | zeroPaddingBit | trailerBit
)

// flowState predicts the header fields of one flow's next packet. Encoder and decoder update it alike.
// Opposite flows have indexes that differ in the lowest bit only.
type flowState struct {
	nextSequence    uint32
	timestamp       uint32    // the latest TCP timestamp
	timestampOffset uint32    // timestamp minus the capture time in milliseconds
	prefix          [3]uint64 // the first whole 32-bit words of the latest short payloads, little-endian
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

// predictStream predicts the fields on which reassembly depends.
func (f *flowState) predictStream(reverse *flowState, payloadSize uint32) (sequence, acknowledgement uint32, flags packet.Flags) {
	return f.nextSequence, reverse.nextSequence, packet.ACK | packet.PSH*packet.Flags(min(payloadSize, 1))
}

// updateStream records a packet whose payload ends at nextSequence.
func (f *flowState) updateStream(reverse *flowState, nextSequence, acknowledgement uint32, window uint16) {
	f.nextSequence, f.window, f.hasPacket = nextSequence, window, true
	if !reverse.hasPacket {
		reverse.nextSequence, reverse.window = acknowledgement, window
	}
}

// predictOptions predicts the timestamps.
func (f *flowState) predictOptions(reverse *flowState, time int64, fields *tcpFields) {
	fields.timestamp, fields.echo = toMilliseconds(time)+f.timestampOffset, reverse.timestamp
}

func (f *flowState) updateOptions(reverse *flowState, time int64, fields *tcpFields) {
	f.timestamp, f.timestampOffset = fields.timestamp, fields.timestamp-toMilliseconds(time)
	if !reverse.hasPacket {
		reverse.timestamp, reverse.timestampOffset = fields.echo, fields.echo-toMilliseconds(time)
	}
}

// subtractPrefix replaces each byte of the first words of payload by its difference from the flow's
// previous payload, which turns the constants and counters of an application header into repetitions.
func (f *flowState) subtractPrefix(payload []byte) {
	for index := 0; index+4 <= min(len(payload), prefixSize); index += 4 {
		stored, shift := &f.prefix[index/8], 8*(index%8)
		word := binary.LittleEndian.Uint32(payload[index:])
		previous := uint32(*stored >> shift)
		const high = highBits >> 32
		binary.LittleEndian.PutUint32(payload[index:], ((word|high)-previous&^high)^(word^^previous)&high)
		*stored ^= uint64(word^previous) << shift
	}
}

// prefixMasks holds, by the number of predicted 32-bit words, their masks within flowState.prefix.
var prefixMasks = [8][4]uint64{
	{}, {1<<32 - 1}, {1<<64 - 1}, {1<<64 - 1, 1<<32 - 1}, {1<<64 - 1, 1<<64 - 1}, {1<<64 - 1, 1<<64 - 1, 1<<32 - 1},
}

// restoreWord is the inverse of subtractPrefix for the bytes of mask in one element of flowState.prefix. It returns the
// other bytes of difference unchanged.
func restoreWord(prefix *uint64, difference, mask uint64) uint64 {
	previous := *prefix & mask
	word := (difference&^highBits + previous&^highBits) ^ (difference^previous)&highBits
	*prefix ^= previous ^ word&mask
	return word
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
