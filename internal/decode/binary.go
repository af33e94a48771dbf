package decode

import (
	"bytes"

	"kilntrace/internal/deployment"
	"kilntrace/internal/protocol"
	"kilntrace/internal/wire"
)

// MaxMessageSize is the size limit of a message of the binary codec, in bytes.
const MaxMessageSize = 1 << 24

// binaryCodec decodes messages that have a header with integers at fixed offsets.
type binaryCodec struct {
	*protocol.Protocol
	isLittleEndian bool
	messageByID    map[uint64]*protocol.Message
}

func newBinaryCodec(p *protocol.Protocol) *binaryCodec {
	b := &binaryCodec{Protocol: p, isLittleEndian: p.ByteOrder == protocol.LittleEndian, messageByID: map[uint64]*protocol.Message{}}
	for i := range p.Messages {
		b.messageByID[*p.Messages[i].ID] = &p.Messages[i]
	}
	return b
}

func (b *binaryCodec) decodeConnection(c *connectionDecoder) {
	for direction := range directionCount {
		if b.Transport == wire.TCP {
			b.decodeStream(c, direction)
		} else {
			b.decodeDatagrams(c, direction)
		}
	}
}

func (b *binaryCodec) readHeaderField(data []byte, field protocol.HeaderField) uint64 {
	return readInteger(data[field.Offset:field.Offset+field.Size], b.isLittleEndian)
}

// readSize returns the size of the message at the start of data, which may exceed len(data), or 0 unless
// data starts with a whole header that has the magic and a possible length.
func (b *binaryCodec) readSize(data []byte) int {
	if len(data) < b.HeaderSize || b.Magic != nil && !bytes.HasPrefix(data[b.Magic.Offset:], b.Magic.Bytes) {
		return 0
	}
	if b.Header.Length.Size == 0 {
		return len(data)
	}
	length := b.readHeaderField(data, b.Header.Length)
	if size := int(length) + b.Header.Length.Adjust; length <= MaxMessageSize && size >= b.HeaderSize {
		return size
	}
	return 0
}

// binaryHeader is what the header of a message says about it.
type binaryHeader struct {
	message  *protocol.Message // nil if the type is not described
	from, to deployment.ComponentIndex
	// hasComponents is set if from and to are on the hosts of the flow, or if there is no deployment.
	hasComponents bool
}

func (b *binaryCodec) readHeader(c *connectionDecoder, direction Direction, data []byte) binaryHeader {
	header := binaryHeader{b.messageByID[b.readHeaderField(data, b.Header.Type)], deployment.UnknownComponent, deployment.UnknownComponent, true}
	if c.site != nil {
		header.from, _ = c.site.FindComponentByID(b.readHeaderField(data, b.Header.Source))
		header.to, _ = c.site.FindComponentByID(b.readHeaderField(data, b.Header.Destination))
		header.hasComponents = c.areEndpoints(direction, header.from, header.to)
	}
	return header
}

// getHosts returns the hosts at the ends of one direction of the current connection.
func (c *connectionDecoder) getHosts(direction Direction) (source, destination deployment.HostIndex) {
	if direction == Outbound {
		return c.host, c.current.Peer
	}
	return c.current.Peer, c.host
}

// areEndpoints reports whether from and to are components on the source and the destination host.
func (c *connectionDecoder) areEndpoints(direction Direction, from, to deployment.ComponentIndex) bool {
	source, destination := c.getHosts(direction)
	return c.site.GetComponentHost(from) == source && c.site.GetComponentHost(to) == destination
}

// addMessage adds the message of size bytes at the start of data, which may lack its end.
func (b *binaryCodec) addMessage(c *connectionDecoder, direction Direction, sequence uint64, data []byte, size int, when arrival) {
	header := b.readHeader(c, direction, data)
	if !header.hasComponents {
		c.tap.UnknownComponentCount++
		return
	}
	event := c.addEvent(direction, sequence, size, when)
	event.From, event.To, event.CallID = header.from, header.to, b.readHeaderField(data, b.Header.CallID)
	if header.message == nil {
		c.tap.UnknownTypeCount++
		event.Kind = wire.KindEvent
		return
	}
	c.setType(event, header.message, c.readFixedFields(header.message, data[:min(size, len(data))], b.isLittleEndian))
}

func (b *binaryCodec) getSequenceBits() int { return min(32, 8*b.Header.Sequence.Size) }

func (b *binaryCodec) numberDatagram(payload []byte) (first, count uint32) {
	for size := b.readSize(payload); size > 0; size = b.readSize(payload) {
		if count++; count == 1 {
			first = uint32(b.readHeaderField(payload, b.Header.Sequence))
		}
		payload = payload[min(size, len(payload)):]
	}
	return first, count
}

func (b *binaryCodec) decodeDatagrams(c *connectionDecoder, direction Direction) {
	for connection, datagram := range c.iterateDatagrams(0, direction) {
		data := connection.GetPayload(datagram)
		for size := b.readSize(data); size > 0; size = b.readSize(data) {
			b.addMessage(c, direction, b.readHeaderField(data, b.Header.Sequence), data, size, connection.describeSegment(datagram))
			data = data[min(size, len(data)):]
		}
		c.tap.UndecodedByteCount += len(data)
	}
}
