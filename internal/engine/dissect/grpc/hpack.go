package grpc

import (
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
)

// A header block refers to the fields of earlier blocks by their age (RFC 7541), and a capture rarely holds them all. hpack.Decoder
// fails at the first unknown one. headerTable keeps the known ones, and gives the others an identity, since equal references mean
// equal fields. It never evicts, which changes no index.

// headerName is the name of a header field, as far as it matters.
type headerName uint8

const (
	unknownName headerName = iota // its entry precedes the input
	otherName
	methodName
	pathName
	httpStatusName
	grpcStatusName
	timeoutName
)

func classifyName(name string) headerName {
	switch name {
	case ":method":
		return methodName
	case ":path":
		return pathName
	case ":status":
		return httpStatusName
	case "grpc-status":
		return grpcStatusName
	case "grpc-timeout":
		return timeoutName
	}
	return otherName
}

// literal is a string of a header block, which is decoded only if it is needed.
type literal struct {
	data               []byte
	isHuffman, isKnown bool
}

// decodeText returns the text of l, or "" if it is invalid.
func (l *literal) decodeText() string {
	if !l.isHuffman {
		return string(l.data)
	}
	text, _ := hpack.HuffmanDecodeToString(l.data)
	return text
}

// headerField is a field of a block.
type headerField struct {
	value literal
	name  headerName
	// entry identifies its entry of the dynamic table among those of the connection's direction, or is 0.
	entry int
}

// staticFields holds the static table, by index.
var staticFields = func() []headerField {
	fields := []headerField{{}}
	for decoder := hpack.NewDecoder(0, nil); ; {
		decoded, err := decoder.DecodeFull([]byte{indexedBit | byte(len(fields))})
		if err != nil {
			return fields
		}
		fields = append(fields, headerField{name: classifyName(decoded[0].Name), value: literal{data: []byte(decoded[0].Value), isKnown: true}})
	}
}()

// The first bits of a field's representation.
const (
	indexedBit    = 0x80
	insertionBit  = 0x40
	sizeUpdateBit = 0x20
	huffmanBit    = 0x80
)

// maxHeaderInteger bounds the indexes and the lengths of a block.
const maxHeaderInteger = 1 << 24

// headerTable is the part of a dynamic table that the blocks since its last reset have inserted.
type headerTable struct {
	entries []headerField // the oldest first
	base    int           // the headerField.entry of entries[0]
	fields  []headerField // of the latest block
}

// forgetEntries follows bytes that may have inserted any number of entries.
func (t *headerTable) forgetEntries() {
	t.base += len(t.entries) + 2*maxHeaderInteger
	clear(t.entries)
	t.entries = t.entries[:0]
}

func (t *headerTable) getField(index int) headerField {
	if index < len(staticFields) {
		return staticFields[index]
	}
	offset := len(t.entries) - 1 - (index - len(staticFields))
	if offset < 0 {
		return headerField{entry: t.base + offset}
	}
	return t.entries[offset]
}

// decodeBlock sets t.fields to those of block, as far as it is valid, and reports whether all of it is.
func (t *headerTable) decodeBlock(block []byte) (isValid bool) {
	t.fields = t.fields[:0]
	for len(block) > 0 {
		first, prefixBits := block[0], 4
		switch {
		case first&indexedBit != 0:
			prefixBits = 7
		case first&insertionBit != 0:
			prefixBits = 6
		case first&sizeUpdateBit != 0:
			prefixBits = 5
		}
		var index int
		if index, block, isValid = cutInteger(block, prefixBits); !isValid || first == indexedBit {
			return false
		} else if prefixBits == 5 {
			continue
		}
		field := t.getField(index)
		if first&indexedBit == 0 {
			if index == 0 {
				var name literal
				name, block = cutLiteral(block)
				field.name = classifyName(name.decodeText())
			}
			if field.value, block = cutLiteral(block); !field.value.isKnown {
				return false
			}
			if field.entry = 0; first&insertionBit != 0 {
				field.entry = t.base + len(t.entries)
				t.entries = append(t.entries, field)
			}
		}
		t.fields = append(t.fields, field)
	}
	return true
}

// cutInteger removes an integer from data, which is not empty. It starts in the lowest prefixBits of the first byte.
func cutInteger(data []byte, prefixBits int) (number int, rest []byte, isValid bool) {
	limit := 1<<prefixBits - 1
	if number = int(data[0]) & limit; number < limit {
		return number, data[1:], true
	}
	excess, size := binary.Uvarint(data[1:])
	if size <= 0 || excess >= maxHeaderInteger {
		return 0, nil, false
	}
	return limit + int(excess), data[1+size:], true
}

// cutLiteral removes a string from data. If data ends first, the result is not known.
func cutLiteral(data []byte) (text literal, rest []byte) {
	if len(data) == 0 {
		return text, nil
	}
	size, rest, isValid := cutInteger(data, 7)
	if !isValid || size > len(rest) {
		return text, nil
	}
	return literal{rest[:size], data[0]&huffmanBit != 0, true}, rest[size:]
}
