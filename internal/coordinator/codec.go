package coordinator

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
)

var errMalformed = errors.New("malformed task or result")

// codec encodes or decodes values as a sequence of varints and strings. Each type has one function that
// visits its fields and serves both directions, so the two cannot disagree. Encoding writes to no value.
type codec struct {
	data      []byte // the output so far, or the input that remains
	decoding  bool
	malformed bool
}

func encode[Value any](value *Value, code func(*codec, *Value)) []byte {
	c := codec{data: make([]byte, 0, 128)}
	code(&c, value)
	return c.data
}

func newDecoder[Value any](code func(*codec, *Value)) func([]byte) (Value, error) {
	return func(data []byte) (value Value, err error) {
		c := codec{data: data, decoding: true}
		if code(&c, &value); c.malformed || len(c.data) > 0 {
			return value, errMalformed
		}
		return value, nil
	}
}

func (c *codec) markMalformed() { c.data, c.malformed = nil, true }

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint32 | ~uint64
}

func codeInteger[Integer integer](c *codec, value *Integer) {
	if !c.decoding {
		c.data = binary.AppendVarint(c.data, int64(*value))
	} else if decoded, size := binary.Varint(c.data); size > 0 {
		*value, c.data = Integer(decoded), c.data[size:]
	} else {
		c.markMalformed()
	}
}

// codeLength codes a count of elements, each of which takes at least one byte.
func (c *codec) codeLength(length int) int {
	if codeInteger(c, &length); c.decoding && (length < 0 || length > len(c.data)) {
		c.markMalformed()
		return 0
	}
	return length
}

func (c *codec) codeFlags(flags ...*bool) {
	var bits uint64
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if codeInteger(c, &bits); c.decoding {
		for index, flag := range flags {
			*flag = bits>>index&1 == 1
		}
	}
}

func (c *codec) codeFloat(value *float64) {
	bits := math.Float64bits(*value)
	if codeInteger(c, &bits); c.decoding {
		*value = math.Float64frombits(bits)
	}
}

func (c *codec) codeString(value *string) {
	if length := c.codeLength(len(*value)); c.decoding {
		*value, c.data = string(c.data[:length]), c.data[length:]
	} else {
		c.data = append(c.data, *value...)
	}
}

func (c *codec) codeEndpoint(value *netip.AddrPort) {
	if !c.decoding {
		encoded, _ := value.AppendBinary(make([]byte, 0, 18)) // never fails
		c.codeLength(len(encoded))
		c.data = append(c.data, encoded...)
	} else if length := c.codeLength(0); value.UnmarshalBinary(c.data[:length]) == nil {
		c.data = c.data[length:]
	} else {
		c.markMalformed()
	}
}

func codeSlice[Element any](c *codec, elements *[]Element, code func(*codec, *Element)) {
	if length := c.codeLength(len(*elements)); c.decoding && length > 0 {
		*elements = make([]Element, length)
	}
	for index := range *elements {
		code(c, &(*elements)[index])
	}
}

func codePointer[Value any](c *codec, pointer **Value, code func(*codec, *Value)) {
	present := *pointer != nil
	if c.codeFlags(&present); !present {
		return
	}
	if c.decoding {
		*pointer = new(Value)
	}
	code(c, *pointer)
}
