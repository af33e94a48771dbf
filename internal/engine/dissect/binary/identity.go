package binary

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/wire"
)

// IdentifyMessage implements dissect.Identifier.
func (c *Codec) IdentifyMessage(payload []byte) (messageType wire.TypeIndex, from, to dissect.ComponentKey) {
	header := c.readHeader(payload)
	if header.Size == 0 || header.Layout == dissect.NoLayout {
		return wire.UnknownType, from, to
	}
	from.ID, to.ID = c.sourceField.ReadValue(payload), c.destinationField.ReadValue(payload)
	return c.described.Messages[header.Layout].Type, from, to
}
