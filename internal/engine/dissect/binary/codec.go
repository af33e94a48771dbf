// Package binary decodes protocols whose messages start with a header of integers at fixed offsets.
package binary

import (
	"bytes"
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// MaxMessageSize is the size limit of a message, in bytes.
const MaxMessageSize = 1 << 24

// Codec implements dissect.Codec.
type Codec struct {
	dissect.Environment
	described     *protocol.Protocol
	format        dissect.FixedFormat
	layoutByID    idTable[int32]
	componentByID idTable[deployment.ComponentIndex]
	describedSize int // of the header and the fields of any message

	lengthField, typeField, sourceField, destinationField dissect.IntegerField
	// magicField holds the first word of the magic. Without a magic, its value is 0.
	magicField   dissect.IntegerField
	magicValue   uint64
	hasLongMagic bool

	swapped *Codec // reads the other byte order
}

// NewCodec returns the codec of described.
func NewCodec(described *protocol.Protocol, environment dissect.Environment) *Codec {
	isLittleEndian := described.ByteOrder == protocol.LittleEndian
	c := compileProtocol(described, environment, isLittleEndian)
	c.swapped = compileProtocol(described, environment, !isLittleEndian)
	return c
}

func compileProtocol(p *protocol.Protocol, environment dissect.Environment, isLittleEndian bool) *Codec {
	c := &Codec{Environment: environment, described: p, describedSize: p.HeaderSize}
	compileField := func(field protocol.HeaderField) dissect.IntegerField {
		return dissect.NewIntegerField(field, isLittleEndian)
	}
	c.lengthField, c.typeField = compileField(p.Header.Length), compileField(p.Header.Type)
	c.sourceField, c.destinationField = compileField(p.Header.Source), compileField(p.Header.Destination)
	c.format.CallID, c.format.Sequence = compileField(p.Header.CallID), compileField(p.Header.Sequence)
	c.magicField = compileField(protocol.HeaderField{})
	if p.Magic != nil {
		word := p.Magic.Bytes[:min(len(p.Magic.Bytes), dissect.WordSize)]
		c.magicField = compileField(protocol.HeaderField{Offset: p.Magic.Offset, Size: len(word)})
		c.magicValue, c.hasLongMagic = dissect.ReadInteger(word, isLittleEndian), len(p.Magic.Bytes) > len(word)
	}
	c.layoutByID.absent, c.componentByID.absent = dissect.NoLayout, deployment.UnknownComponent
	for i := range p.Messages {
		message := &p.Messages[i]
		c.format.Layouts = append(c.format.Layouts, *dissect.NewLayout(message, &c.Types[message.Type], isLittleEndian))
		c.layoutByID.setValue(*message.ID, int32(i))
		c.format.HasText = c.format.HasText || slices.ContainsFunc(message.Fields, func(field protocol.Field) bool { return field.String })
		c.describedSize = max(c.describedSize, measureFields(message))
	}
	if c.Site != nil {
		for _, component := range c.Site.Components {
			first, _ := c.Site.FindComponentByID(component.ID)
			c.componentByID.setValue(component.ID, first)
		}
	}
	return c
}

// measureFields returns the offset after the last field of message.
func measureFields(message *protocol.Message) (end int) {
	for _, field := range message.Fields {
		end = max(end, *field.Offset+field.Size)
	}
	return end
}

// GetTraits implements dissect.Codec.
func (c *Codec) GetTraits() dissect.Traits {
	return dissect.Traits{CallIDBits: max(8, 8*c.described.Header.CallID.Size), MinMessageSize: c.described.HeaderSize}
}

// NewMachine implements dissect.Codec.
func (c *Codec) NewMachine() dissect.Machine {
	if c.described.Transport == wire.TCP {
		return &streamMachine{codec: c}
	}
	return &datagramMachine{Codec: c}
}

// readSize returns the size of the message at the start of data, which may exceed len(data), or 0 unless
// data starts with a whole header that has the magic and a possible length.
func (c *Codec) readSize(data []byte) int {
	p := c.described
	if len(data) < p.HeaderSize || c.magicField.ReadValue(data) != c.magicValue ||
		c.hasLongMagic && !bytes.HasPrefix(data[p.Magic.Offset:], p.Magic.Bytes) {
		return 0
	}
	if p.Header.Length.Size == 0 {
		return len(data)
	}
	length := c.lengthField.ReadValue(data)
	if size := int(length) + p.Header.Length.Adjust; length <= MaxMessageSize && size >= p.HeaderSize {
		return size
	}
	return 0
}

// readHeader returns the header at the start of data. If its Size is 0, as for readSize, its other fields are not valid.
func (c *Codec) readHeader(data []byte) dissect.FixedHeader {
	size := c.readSize(data)
	if size == 0 {
		return dissect.FixedHeader{}
	}
	return dissect.FixedHeader{
		Layout: c.layoutByID.getValue(c.typeField.ReadValue(data)),
		From:   c.componentByID.getValue(c.sourceField.ReadValue(data)),
		To:     c.componentByID.getValue(c.destinationField.ReadValue(data)),
		Size:   uint32(size),
	}
}

// hasComponents reports whether the sender and the receiver of header are known, on whichever hosts, or there is no deployment.
func (c *Codec) hasComponents(header dissect.FixedHeader) bool {
	return header.From != deployment.UnknownComponent && header.To != deployment.UnknownComponent || c.Site == nil
}

// isDescribed reports whether header is valid, and has a described type and components.
func (c *Codec) isDescribed(header dissect.FixedHeader) bool {
	return header.Size > 0 && header.Layout != dissect.NoLayout && c.hasComponents(header)
}

// getKind returns the kind of a message with header, or wire.UnknownKind.
func (c *Codec) getKind(header dissect.FixedHeader) wire.Kind {
	if header.Layout == dissect.NoLayout {
		return wire.UnknownKind
	}
	return c.format.Layouts[header.Layout].Kind
}

// capturedMessage is a message with its captured start.
type capturedMessage struct {
	dissect.FixedHeader
	direction flow.Direction
	sequence  uint64
	data      []byte // may lack the end of the message, or reach beyond it
	when      dissect.Arrival
}

// addMessage returns the event that it adds to session, or nil if a component of message is unknown.
func (c *Codec) addMessage(session *dissect.Session, message *capturedMessage) *wire.Event {
	if !c.hasComponents(message.FixedHeader) {
		session.UnknownComponentCount++
		return nil
	}
	event := session.AddEvent(message.direction, message.sequence, int(message.Size), message.when)
	event.From, event.To, event.CallID = message.From, message.To, c.format.CallID.ReadValue(message.data)
	if message.Layout == dissect.NoLayout {
		session.UnknownTypeCount++
		event.Kind = wire.KindEvent
	} else {
		c.readContent(session, event, message)
	}
	return event
}

// readContent gives event the type and the fields of message, whose type is described.
func (c *Codec) readContent(session *dissect.Session, event *wire.Event, message *capturedMessage) {
	session.ReadMessage(event, &c.format.Layouts[message.Layout], message.data[:min(int(message.Size), len(message.data))])
}
