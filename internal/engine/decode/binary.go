package decode

import (
	"bytes"
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// MaxMessageSize is the size limit of a message of the binary codec, in bytes.
const MaxMessageSize = 1 << 24

// binaryCodec decodes messages that have a header with integers at fixed offsets.
type binaryCodec struct {
	*protocol.Protocol
	isLittleEndian bool
	layouts        []messageLayout // parallel to Messages
	layoutByID     idTable[int32]  // index into layouts, or notLocated
	hasText        bool            // a message has a text field

	lengthField, typeField, sourceField, destinationField, callIDField, sequenceField headerField

	// magicField holds the first word of the magic. Without a magic, its value is 0.
	magicField   headerField
	magicValue   uint64
	hasLongMagic bool
}

func newBinaryCodec(p *protocol.Protocol, types []wire.Type) *binaryCodec {
	b := &binaryCodec{Protocol: p, isLittleEndian: p.ByteOrder == protocol.LittleEndian}
	compileField := func(field protocol.HeaderField) headerField { return newHeaderField(field, b.isLittleEndian) }
	b.lengthField, b.typeField = compileField(p.Header.Length), compileField(p.Header.Type)
	b.sourceField, b.destinationField = compileField(p.Header.Source), compileField(p.Header.Destination)
	b.callIDField, b.sequenceField = compileField(p.Header.CallID), compileField(p.Header.Sequence)
	b.magicField = compileField(protocol.HeaderField{})
	if p.Magic != nil {
		word := p.Magic.Bytes[:min(len(p.Magic.Bytes), wordSize)]
		b.magicField = compileField(protocol.HeaderField{Offset: p.Magic.Offset, Size: len(word)})
		b.magicValue = readInteger(word, b.isLittleEndian)
		b.hasLongMagic = len(p.Magic.Bytes) > wordSize
	}
	b.layoutByID.absent = notLocated
	for i := range p.Messages {
		message := &p.Messages[i]
		b.layouts = append(b.layouts, *newMessageLayout(message, &types[message.Type], b.isLittleEndian))
		b.layoutByID.setValue(*message.ID, int32(i))
		b.hasText = b.hasText || slices.ContainsFunc(message.Fields, func(field protocol.Field) bool { return field.String })
	}
	return b
}

func (b *binaryCodec) decodeConnection(c *connectionDecoder) {
	c.isSelfContained = true
	for direction := range flow.DirectionCount {
		if b.Transport == wire.TCP {
			b.decodeStream(c, direction)
		} else {
			b.decodeDatagrams(c, direction)
		}
	}
}

// readSize returns the size of the message at the start of data, which may exceed len(data), or 0 unless
// data starts with a whole header that has the magic and a possible length.
func (b *binaryCodec) readSize(data []byte) int {
	if len(data) < b.HeaderSize || b.magicField.readValue(data) != b.magicValue ||
		b.hasLongMagic && !bytes.HasPrefix(data[b.Magic.Offset:], b.Magic.Bytes) {
		return 0
	}
	if b.Header.Length.Size == 0 {
		return len(data)
	}
	length := b.lengthField.readValue(data)
	if size := int(length) + b.Header.Length.Adjust; length <= MaxMessageSize && size >= b.HeaderSize {
		return size
	}
	return 0
}

// binaryHeader is what the header of a message says about it.
type binaryHeader struct {
	message  *messageLayout // nil if the type is not described
	from, to deployment.ComponentIndex
	// hasComponents is set if from and to are known, on whichever hosts, or if there is no deployment.
	hasComponents bool
}

func (b *binaryCodec) readHeader(c *connectionDecoder, data []byte) binaryHeader {
	from := c.componentByID.getValue(b.sourceField.readValue(data))
	to := c.componentByID.getValue(b.destinationField.readValue(data))
	var message *messageLayout
	if index := b.layoutByID.getValue(b.typeField.readValue(data)); index != notLocated {
		message = &b.layouts[index]
	}
	return binaryHeader{
		message:       message,
		from:          from,
		to:            to,
		hasComponents: c.site == nil || from != deployment.UnknownComponent && to != deployment.UnknownComponent,
	}
}

// getHosts returns the hosts at the ends of one direction of the current connection.
func (c *connectionDecoder) getHosts(direction flow.Direction) (source, destination deployment.HostIndex) {
	if direction == flow.Outbound {
		return c.host, c.current.Peer
	}
	return c.current.Peer, c.host
}

// isOnItsHost reports whether the deployment places the sender or the receiver of header at its end of the flow.
func (c *connectionDecoder) isOnItsHost(direction flow.Direction, header binaryHeader) bool {
	source, destination := c.getHosts(direction)
	return c.site == nil || c.site.MayRunOn(header.from, source) || c.site.MayRunOn(header.to, destination)
}

// addMessage adds the message of size bytes at the start of data, which may lack its end.
func (b *binaryCodec) addMessage(c *connectionDecoder, direction flow.Direction, sequence uint64, data []byte, size int, when arrival) {
	header := b.readHeader(c, data)
	if !header.hasComponents {
		c.tap.UnknownComponentCount++
		return
	}
	peer, isOwn := c.current.Peer, true
	if c.current.IsMulticast {
		peer, isOwn = c.routeGroupMessage(c.host, peer, direction, header.to)
	}
	if !isOwn {
		if direction == flow.Outbound && header.message != nil {
			c.diagnoseLocalMulticast(header, data[:min(size, len(data))])
		}
		return
	}
	event := c.addEvent(direction, sequence, size, when)
	event.Peer = peer
	event.From = header.from
	event.To = header.to
	event.CallID = b.callIDField.readValue(data)
	if header.message == nil {
		c.tap.UnknownTypeCount++
		event.Kind = wire.KindEvent
		return
	}
	c.readMessage(event, header.message, data[:min(size, len(data))])
}

// diagnoseLocalMulticast adds a cause if data, a group message between two components of the host, is a failure. Such a
// message is inferred like any other within a host, and so no query would select it.
func (c *connectionDecoder) diagnoseLocalMulticast(header binaryHeader, data []byte) {
	var event wire.Event
	if c.readMessage(&event, header.message, data); event.Failure {
		c.tap.Causes = normalizeCauses(append(c.tap.Causes, "it has the failure "+c.types[event.Type].Name+" in a multicast datagram to "+
			c.site.Components[header.to].Name+" on the same host, which a trace can only infer; read that datagram in the capture"))
	}
}

// locateMessages adds the whole messages of described types and known components that follow offset in segment, which
// belongs to the latest source. It returns the offset after the last one.
func (b *binaryCodec) locateMessages(c *connectionDecoder, segment *flow.Segment, offset int) (end int) {
	list := &c.eventList
	for payload := c.current.GetPayload(segment); offset < len(payload); {
		data := payload[offset:]
		size := b.readSize(data)
		if size == 0 || size > len(data) {
			break
		}
		layout := b.layoutByID.getValue(b.typeField.readValue(data))
		from := c.componentByID.getValue(b.sourceField.readValue(data))
		to := c.componentByID.getValue(b.destinationField.readValue(data))
		if layout == notLocated || (from == deployment.UnknownComponent || to == deployment.UnknownComponent) && c.site != nil {
			break
		}
		if segment.Recovered {
			b.addRecoveredMessage(c, segment, offset, size)
		} else {
			list.keys = append(list.keys, newEventKey(segment.Time-c.span.Start, len(list.entries)))
			list.entries = append(list.entries, locatedMessage{})
			entry := &list.entries[len(list.entries)-1]
			entry.layout, entry.valueCount = layout, int32(b.layouts[layout].valueCount)
			entry.from, entry.to = from, to
			entry.offset = segment.GetPayloadStart() + uint32(offset)
			entry.size = uint32(size)
			entry.sequence = segment.Sequence + uint32(offset)
		}
		offset += size
	}
	return offset
}

// addRecoveredMessage is locateMessages for one message of a recovered segment, whose arrival a locatedMessage cannot hold.
func (b *binaryCodec) addRecoveredMessage(c *connectionDecoder, segment *flow.Segment, offset, size int) {
	data := c.current.GetPayload(segment)[offset:]
	sequence := uint64(segment.Sequence + uint32(offset))
	if b.Transport != wire.TCP {
		sequence = b.sequenceField.readValue(data)
	}
	b.addMessage(c, c.sources[len(c.sources)-1].direction, sequence, data, size, describeSegment(c.current, segment))
}

func (b *binaryCodec) GetSequenceBits() int { return min(32, 8*b.Header.Sequence.Size) }

// MeasureDatagram finds the next datagram by its header, if the protocol has no length field. With one, a
// datagram may hold several messages anyway.
func (b *binaryCodec) MeasureDatagram(payload []byte) int {
	if b.Header.Length.Size > 0 || b.readSize(payload) == 0 {
		return len(payload)
	}
	mask := uint64(1)<<b.GetSequenceBits() - 1
	sequence, source := b.sequenceField.readValue(payload), b.sourceField.readValue(payload)
	for size := b.HeaderSize; size+b.HeaderSize <= len(payload); size++ {
		next := payload[size:]
		if (b.sequenceField.readValue(next)-sequence)&mask != 1 || b.readSize(next) == 0 {
			continue
		}
		// Offload joins only datagrams of one size, and a last one that is shorter.
		isSameSource := b.sourceField.readValue(next) == source
		hasSameDestination := b.destinationField.readValue(next) == b.destinationField.readValue(payload)
		isDescribed := b.layoutByID.getValue(b.typeField.readValue(next)) != notLocated
		if isDescribed && (b.Magic != nil || isSameSource && hasSameDestination) && (len(next) <= size || b.readSize(next[size:]) > 0) {
			return size
		}
	}
	return len(payload)
}

func (b *binaryCodec) NumberDatagram(payload []byte) (first, count uint32) {
	for size := b.readSize(payload); size > 0; size = b.readSize(payload) {
		count++
		if count == 1 {
			first = uint32(b.sequenceField.readValue(payload))
		}
		payload = payload[min(size, len(payload)):]
	}
	return first, count
}

func (b *binaryCodec) decodeDatagrams(c *connectionDecoder, direction flow.Direction) {
	datagrams := c.current.Segments[direction]
	if len(datagrams) == 0 {
		return
	}
	c.addSource(b, direction)
	for i := range datagrams {
		datagram := &datagrams[i]
		data := c.current.GetPayload(datagram)
		if !c.current.IsMulticast {
			data = data[b.locateMessages(c, datagram, 0):]
		}
		for size := b.readSize(data); size > 0; size = b.readSize(data) {
			b.addMessage(c, direction, b.sequenceField.readValue(data), data, size, describeSegment(c.current, datagram))
			data = data[min(size, len(data)):]
		}
		c.tap.UndecodedByteCount += len(data)
	}
}
