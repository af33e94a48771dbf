// Package codec is the binary encoding of the values that collectors send each other or keep in their run
// cache. It is not a stored format, and may change with each release.
package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"kilntrace/internal/base/varint"
	"kilntrace/internal/model/wire"
)

var errMalformed = errors.New("malformed encoding")

// Coder encodes or decodes values as a sequence of varints and strings. Each type has one function that
// visits its fields and serves both directions, so the two cannot disagree. Encoding writes to no value.
type Coder struct {
	output   []byte
	input    varint.Reader
	lastTime int64 // from which the next time is coded as a difference
	decoding bool
}

// Encode returns the encoding of value.
func Encode[Value any](value *Value, code func(*Coder, *Value)) []byte {
	return Append(make([]byte, 0, 128), value, code)
}

// Append appends the encoding of value to data.
func Append[Value any](data []byte, value *Value, code func(*Coder, *Value)) []byte {
	c := Coder{output: data}
	code(&c, value)
	return c.output
}

// NewDecoder returns the inverse of Encode.
func NewDecoder[Value any](code func(*Coder, *Value)) func([]byte) (Value, error) {
	return func(data []byte) (value Value, err error) {
		c := Coder{input: varint.NewReader(data), decoding: true}
		if code(&c, &value); !c.input.IsConsumed() {
			return value, errMalformed
		}
		return value, nil
	}
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint32 | ~uint64
}

// CodeInteger codes an integer as a signed varint.
func CodeInteger[Integer integer](c *Coder, value *Integer) {
	if !c.decoding {
		c.output = binary.AppendVarint(c.output, int64(*value))
	} else {
		*value = Integer(c.input.ReadSigned())
	}
}

func (c *Coder) codeTime(value *int64) {
	difference := *value - c.lastTime
	if CodeInteger(c, &difference); c.decoding {
		*value = c.lastTime + difference
	}
	c.lastTime = *value
}

// codeLength codes a count of elements, each of which takes at least one byte.
func (c *Coder) codeLength(length int) int {
	if CodeInteger(c, &length); c.decoding {
		return c.input.CheckCount(int64(length), 1)
	}
	return length
}

func (c *Coder) codeFlags(flags ...*bool) {
	var mask uint64
	for index, flag := range flags {
		if *flag {
			mask |= 1 << index
		}
	}
	if CodeInteger(c, &mask); c.decoding {
		for index, flag := range flags {
			*flag = mask>>index&1 == 1
		}
	}
}

// codeFloat reverses the bytes, since a confidence usually ends in zero bits.
func (c *Coder) codeFloat(value *float64) {
	reversed := bits.ReverseBytes64(math.Float64bits(*value))
	if CodeInteger(c, &reversed); c.decoding {
		*value = math.Float64frombits(bits.ReverseBytes64(reversed))
	}
}

func (c *Coder) codeString(value *string) {
	if length := c.codeLength(len(*value)); c.decoding {
		*value = string(c.input.ReadBytes(length))
	} else {
		c.output = append(c.output, *value...)
	}
}

func (c *Coder) codeEndpoint(value *wire.Endpoint) {
	if !c.decoding {
		encoded, _ := value.AppendBinary(make([]byte, 0, 18)) // never fails
		c.codeLength(len(encoded))
		c.output = append(c.output, encoded...)
	} else if value.UnmarshalBinary(c.input.ReadBytes(c.codeLength(0))) != nil {
		c.input.MarkFailed()
	}
}

// CodeSlice codes a length and each element. An empty slice decodes as nil.
func CodeSlice[Element any](c *Coder, elements *[]Element, code func(*Coder, *Element)) {
	if length := c.codeLength(len(*elements)); c.decoding && length > 0 {
		*elements = make([]Element, length)
	}
	for index := range *elements {
		code(c, &(*elements)[index])
	}
}

func codePointer[Value any](c *Coder, pointer **Value, code func(*Coder, *Value)) {
	present := *pointer != nil
	if c.codeFlags(&present); !present {
		return
	}
	if c.decoding {
		*pointer = new(Value)
	}
	code(c, *pointer)
}
