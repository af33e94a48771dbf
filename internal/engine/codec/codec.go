// Package codec encodes small structures as sequences of varints and byte strings.
package codec

import (
	"encoding/binary"
	"fmt"
	"sync"

	"kilntrace/internal/base/varint"
)

// Coder encodes or decodes a value. Each type has one function that visits its fields and serves both directions,
// so the two cannot disagree. Encoding writes to no value.
type Coder struct {
	output     []byte
	input      varint.Reader
	isDecoding bool
}

// maxPooledSize is the capacity above which a buffer of Encode is left to the garbage collector.
const maxPooledSize = 1 << 20

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Encode returns the encoding of value, in one allocation of its size.
func Encode[Value any](value *Value, code func(*Coder, *Value)) []byte {
	buffer := buffers.Get().(*[]byte)
	*buffer = Append((*buffer)[:0], value, code)
	if cap(*buffer) > maxPooledSize {
		return *buffer
	}
	defer buffers.Put(buffer)
	return append([]byte{}, *buffer...)
}

// Append appends the encoding of value to data.
func Append[Value any](data []byte, value *Value, code func(*Coder, *Value)) []byte {
	c := Coder{output: data}
	code(&c, value)
	return c.output
}

// Decode is the inverse of Encode. The byte slices of the result alias data.
func Decode[Value any](data []byte, code func(*Coder, *Value)) (value Value, err error) {
	c := Coder{input: varint.NewReader(data), isDecoding: true}
	code(&c, &value)
	if !c.input.IsConsumed() {
		return value, fmt.Errorf("%d bytes are not an encoding of %T; decoding ended at offset %d", len(data), value, c.input.Offset())
	}
	return value, nil
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint32 | ~uint64
}

// CodeInteger codes an integer as a signed varint.
func CodeInteger[Integer integer](c *Coder, value *Integer) { CodeDifference(c, value, 0) }

// CodeDifference codes an integer that is usually near base.
func CodeDifference[Integer integer](c *Coder, value *Integer, base Integer) {
	if c.isDecoding {
		*value = base + Integer(c.input.ReadSigned())
	} else {
		c.output = binary.AppendVarint(c.output, int64(*value-base))
	}
}

// CodeBool codes a bool in one byte.
func (c *Coder) CodeBool(value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	CodeInteger(c, &number)
	if c.isDecoding {
		*value = number != 0
	}
}

// codeLength codes a count of elements, each of which takes at least one byte.
func (c *Coder) codeLength(length int) int {
	CodeInteger(c, &length)
	if c.isDecoding {
		return c.input.CheckCount(int64(length), 1)
	}
	return length
}

// CodeBytes codes a length and the bytes. An empty slice decodes as nil.
func CodeBytes(c *Coder, value *[]byte) {
	length := c.codeLength(len(*value))
	if !c.isDecoding {
		c.output = append(c.output, *value...)
	} else if length > 0 {
		*value = c.input.ReadBytes(length)
	}
}

// CodeString codes a length and the bytes.
func CodeString[String ~string](c *Coder, value *String) {
	length := c.codeLength(len(*value))
	if c.isDecoding {
		*value = String(c.input.ReadBytes(length))
	} else {
		c.output = append(c.output, *value...)
	}
}

// CodeSlice codes a length and each element, in order. An empty slice decodes as nil.
func CodeSlice[Element any](c *Coder, elements *[]Element, code func(*Coder, *Element)) {
	length := c.codeLength(len(*elements))
	if c.isDecoding && length > 0 {
		*elements = make([]Element, length)
	}
	for index := range *elements {
		code(c, &(*elements)[index])
	}
}
