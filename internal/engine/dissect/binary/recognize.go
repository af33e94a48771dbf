package binary

import (
	"fmt"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// readTypedHeader is readHeader, and reports whether the header is valid and has a described type.
func (c *Codec) readTypedHeader(payload []byte) (header dissect.FixedHeader, isTyped bool) {
	header = c.readHeader(payload)
	return header, header.Size > 0 && header.Layout != dissect.NoLayout
}

// RecognizePayload implements dissect.Recognizer.
func (c *Codec) RecognizePayload(payload []byte, isOnPort bool) bool {
	header, isTyped := c.readTypedHeader(payload)
	hasMagic := c.described.Magic != nil
	if hasMagic && isOnPort {
		return isTyped && (header.From != deployment.UnknownComponent || header.To != deployment.UnknownComponent)
	}
	return isTyped && c.hasComponents(header) && header.From != header.To && (hasMagic || isOnPort || int(header.Size) == len(payload))
}

// NameUnknownComponent implements dissect.Recognizer.
func (c *Codec) NameUnknownComponent(payload []byte, _ wire.Endpoint) string {
	if header, isTyped := c.readTypedHeader(payload); isTyped && header.From == deployment.UnknownComponent {
		return fmt.Sprintf("the id %d", c.sourceField.ReadValue(payload))
	} else if isTyped && header.To == deployment.UnknownComponent {
		return fmt.Sprintf("the id %d", c.destinationField.ReadValue(payload))
	}
	return ""
}

// DescribeWrongOption implements dissect.Recognizer.
func (c *Codec) DescribeWrongOption(payload []byte) string {
	if c.startsWholeMessage(payload) || !c.swapped.startsWholeMessage(payload) {
		return ""
	}
	return fmt.Sprintf("the messages of protocol %q are not %s-endian; correct byte_order in protocol.yaml",
		c.described.Name, c.described.ByteOrder)
}

func (c *Codec) startsWholeMessage(payload []byte) bool {
	header := c.readHeader(payload)
	return c.isDescribed(header) && int(header.Size) <= len(payload)
}

// IsCutHarmless implements dissect.Recognizer.
func (c *Codec) IsCutHarmless(payload []byte, cutLength int) bool {
	for len(payload) > 0 {
		header, isTyped := c.readTypedHeader(payload)
		if !isTyped {
			return false
		}
		size := int(header.Size)
		if c.described.Header.Length.Size == 0 {
			size += cutLength
		}
		if size > len(payload) {
			return size >= len(payload)+cutLength && measureFields(&c.described.Messages[header.Layout]) <= len(payload)
		}
		payload = payload[size:]
	}
	return false
}

// ReadExchangeKey implements dissect.KeyedCodec.
func (c *Codec) ReadExchangeKey(payload []byte) (dissect.ExchangeKey, wire.Kind) {
	if header, isTyped := c.readTypedHeader(payload); isTyped && c.described.Header.CallID.Size > 0 {
		source, destination, callID := c.sourceField.ReadValue(payload), c.destinationField.ReadValue(payload), c.format.CallID.ReadValue(payload)
		switch kind := c.getKind(header); kind {
		case wire.KindCall:
			return dissect.ExchangeKey{CallerID: source, CalleeID: destination, CallID: callID}, kind
		case wire.KindReply:
			return dissect.ExchangeKey{CallerID: destination, CalleeID: source, CallID: callID}, kind
		}
	}
	return dissect.ExchangeKey{}, wire.UnknownKind
}
