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
		return newScalarCoder(reflect.Value.Bool, reflect.Value.SetBool, func(c *Coder, value bool) bool {
			c.CodeBool(&value)
			return value
		})
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return newScalarCoder(reflect.Value.Int, reflect.Value.SetInt, passInteger[int64])
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return newScalarCoder(reflect.Value.Uint, reflect.Value.SetUint, passInteger[uint64])
	case reflect.Float32, reflect.Float64:
		return newScalarCoder(reflect.Value.Float, reflect.Value.SetFloat, func(c *Coder, value float64) float64 {
			// The low bits of a round number are zero.
			return math.Float64frombits(bits.ReverseBytes64(passInteger(c, bits.ReverseBytes64(math.Float64bits(value)))))
		})
	case reflect.String:
		return newScalarCoder(reflect.Value.String, reflect.Value.SetString, func(c *Coder, value string) string {
			CodeString(c, &value)
			return value
		})
	case reflect.Pointer:
		return newPointerCoder(t)
	case reflect.Slice:
		return newSliceCoder(t)
	case reflect.Struct:
		return newStructCoder(t)
	}
	panic(fmt.Sprintf("codec: type %s has the unsupported kind %s", t, t.Kind()))
}

// passInteger encodes value, or returns the decoded one.
func passInteger[Integer integer](c *Coder, value Integer) Integer {
	CodeInteger(c, &value)
	return value
}

func newScalarCoder[Scalar any](get func(reflect.Value) Scalar, set func(reflect.Value, Scalar),
	pass func(*Coder, Scalar) Scalar) valueCoder {
	return func(c *Coder, value reflect.Value) {
		if !c.isDecoding {
			pass(c, get(value))
			return
		}
		var zero Scalar
		set(value, pass(c, zero))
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
