package codec

import (
	"encoding"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"reflect"
	"slices"
	"sync"
)

// NewReflected returns a function that codes every field of a Value, so that a new field needs no new code. Its
// encoding changes with the type, and suits only processes that agree on DescribeType. It is used where encoding/gob would compile
// the types again for each message.
//
// A Value consists of numbers, strings, slices, pointers and structs with exported fields, and of types with a binary
// encoding of their own. It must not be recursive. The function panics for any other type.
func NewReflected[Value any]() func(*Coder, *Value) {
	getCoder := sync.OnceValue(func() valueCoder { return compileType(reflect.TypeFor[Value]()) })
	return func(c *Coder, value *Value) { getCoder()(c, reflect.ValueOf(value).Elem()) }
}

// DescribeType returns the names and the types of the parts of a Value, in the order in which NewReflected codes them.
func DescribeType[Value any]() string { return describeType(reflect.TypeFor[Value]()) }

func describeType(t reflect.Type) string {
	description := t.String() + "("
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice:
		description += describeType(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if field.IsExported() {
				description += field.Name + " " + describeType(field.Type)
			}
		}
	}
	return description + ")"
}

// valueCoder codes an addressable value.
type valueCoder func(*Coder, reflect.Value)

type binaryValue interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

func compileType(t reflect.Type) valueCoder {
	if reflect.PointerTo(t).Implements(reflect.TypeFor[binaryValue]()) {
		return codeBinaryValue
	}
	switch t.Kind() {
	case reflect.Bool:
		return codeBoolValue
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return codeSignedValue
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return codeUnsignedValue
	case reflect.Float32, reflect.Float64:
		return codeFloatValue
	case reflect.String:
		return codeStringValue
	case reflect.Pointer:
		return newPointerCoder(t)
	case reflect.Slice:
		return newSliceCoder(t)
	case reflect.Struct:
		return newStructCoder(t)
	}
	panic(fmt.Sprintf("codec: type %s has the unsupported kind %s", t, t.Kind()))
}

// A new value is zero, so these functions decode a zero without a store.

func codeBoolValue(c *Coder, value reflect.Value) {
	if !c.isDecoding {
		flag := value.Bool()
		c.CodeBool(&flag)
	} else if c.input.ReadUnsigned() != 0 {
		value.SetBool(true)
	}
}

func codeSignedValue(c *Coder, value reflect.Value) {
	if !c.isDecoding {
		c.output = binary.AppendVarint(c.output, value.Int())
	} else if number := c.input.ReadSigned(); number != 0 {
		value.SetInt(number)
	}
}

func codeUnsignedValue(c *Coder, value reflect.Value) {
	if !c.isDecoding {
		c.output = binary.AppendUvarint(c.output, value.Uint())
	} else if number := c.input.ReadUnsigned(); number != 0 {
		value.SetUint(number)
	}
}

// codeFloatValue reverses the bytes, since the low bits of a round number are zero.
func codeFloatValue(c *Coder, value reflect.Value) {
	if !c.isDecoding {
		c.output = binary.AppendUvarint(c.output, bits.ReverseBytes64(math.Float64bits(value.Float())))
	} else if number := c.input.ReadUnsigned(); number != 0 {
		value.SetFloat(math.Float64frombits(bits.ReverseBytes64(number)))
	}
}

func codeStringValue(c *Coder, value reflect.Value) {
	text := value.String()
	CodeString(c, &text)
	if c.isDecoding && text != "" {
		value.SetString(text)
	}
}

// codePresence codes whether a pointer or a slice is not nil.
func (c *Coder) codePresence(value reflect.Value) bool {
	isPresent := !value.IsNil()
	c.CodeBool(&isPresent)
	return isPresent
}

func newPointerCoder(t reflect.Type) valueCoder {
	codeElement := compileType(t.Elem())
	return func(c *Coder, value reflect.Value) {
		if !c.codePresence(value) {
			return
		}
		if c.isDecoding {
			value.Set(reflect.New(t.Elem()))
		}
		codeElement(c, value.Elem())
	}
}

func newSliceCoder(t reflect.Type) valueCoder {
	codeElement := compileType(t.Elem())
	return func(c *Coder, value reflect.Value) {
		if !c.codePresence(value) {
			return
		}
		length := c.codeLength(value.Len())
		if c.isDecoding {
			value.Grow(max(length, 1))
			value.SetLen(length)
		}
		for index := range length {
			codeElement(c, value.Index(index))
		}
	}
}

func newStructCoder(t reflect.Type) valueCoder {
	var fieldCoders []valueCoder
	for field := range t.Fields() {
		if !field.IsExported() {
			panic(fmt.Sprintf("codec: field %s of type %s is not exported", field.Name, t))
		}
		fieldCoders = append(fieldCoders, compileType(field.Type))
	}
	return func(c *Coder, value reflect.Value) {
		for index, codeField := range fieldCoders {
			codeField(c, value.Field(index))
		}
	}
}

func codeBinaryValue(c *Coder, value reflect.Value) {
	target := value.Addr().Interface().(binaryValue)
	if c.isDecoding {
		var data []byte
		CodeBytes(c, &data)
		if target.UnmarshalBinary(data) != nil {
			c.input.MarkFailed()
		}
		return
	}
	start := len(c.output)
	appended, err := target.AppendBinary(c.output)
	if err != nil {
		panic(fmt.Sprintf("codec: cannot encode a %s: %v", value.Type(), err))
	}
	var length [binary.MaxVarintLen64]byte
	c.output = slices.Insert(appended, start, binary.AppendVarint(length[:0], int64(len(appended)-start))...)
}
