package codec

import (
	"encoding"
	"encoding/binary"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

// NewReflected returns a function that codes every field of a Value, so that a new field needs no new code. Its
// encoding changes with the type, and suits only processes that agree on DescribeType. It is used where encoding/gob would compile
// the types again for each message.
//
// A Value consists of numbers, strings, slices, pointers and structs, and of types with a binary
// encoding of their own. It must not be recursive. The function panics for any other type. Decoded values share
// allocations, so each keeps some of the others in memory.
func NewReflected[Value any]() func(*Coder, *Value) {
	getLayout := sync.OnceValues(func() (root *layout, layoutCount int) {
		root = compileLayout(reflect.TypeFor[Value](), &layoutCount)
		return root, layoutCount
	})
	return func(c *Coder, value *Value) {
		root, layoutCount := getLayout()
		if c.isDecoding {
			(&reflectedState{Coder: c, slabs: make([]sliceHeader, layoutCount)}).decodeValue(root, unsafe.Pointer(value))
		} else {
			(&reflectedState{Coder: c, stringIndexes: map[string]int{}}).encodeValue(root, unsafe.Pointer(value))
		}
	}
}

// DescribeType returns the names and the types of the parts of a Value, in the order in which NewReflected codes them.
func DescribeType[Value any]() string { return "masked " + describeType(reflect.TypeFor[Value]()) }

func describeType(t reflect.Type) string {
	description := t.String() + "("
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice:
		description += describeType(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			description += field.Name + " " + describeType(field.Type)
		}
	}
	return description + ")"
}

type binaryValue interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// maxLeafCount is the number of bits in the mask of a layout.
const maxLeafCount = 64

// slabSize is the number of bytes that a decoder allocates at once for the small values of one layout.
const slabSize = 4 << 10

// layout lists the leaves of a type: the type itself, or the fields of its nested structs. A value is coded as a mask of the
// leaves that are not zero, and those leaves.
type layout struct {
	leaves    []leaf
	valueType reflect.Type
	index     int // into reflectedState.slabs
}

type leaf struct {
	offset, size uintptr
	kind         reflect.Kind // reflect.Interface for a binaryValue
	valueType    reflect.Type
	element      *layout // of a pointer or a slice
}

// sliceHeader is the representation of any slice.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

// reflectedState is what the values of one message share. A repeated string is coded as its index.
type reflectedState struct {
	*Coder
	stringIndexes map[string]int
	strings       []string
	slabs         []sliceHeader // by layout: zero values that are not used yet
}

// compileLayout returns the layout of t. layoutCount is the number of earlier layouts, which it increments.
func compileLayout(t reflect.Type, layoutCount *int) *layout {
	compiled := &layout{valueType: t, index: *layoutCount}
	*layoutCount++
	if compiled.addLeaves(t, 0, layoutCount); len(compiled.leaves) > maxLeafCount {
		panic(fmt.Sprintf("codec: type %s has over %d fields", t, maxLeafCount))
	}
	return compiled
}

func (l *layout) addLeaves(t reflect.Type, offset uintptr, layoutCount *int) {
	added := leaf{offset: offset, size: t.Size(), kind: t.Kind(), valueType: t}
	switch {
	case reflect.PointerTo(t).Implements(reflect.TypeFor[binaryValue]()):
		added.kind = reflect.Interface
	case t.Kind() == reflect.Struct:
		for field := range t.Fields() {
			l.addLeaves(field.Type, offset+field.Offset, layoutCount)
		}
		return
	case t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice:
		added.element = compileLayout(t.Elem(), layoutCount)
	case t.Kind() > reflect.Float64 && t.Kind() != reflect.String:
		panic(fmt.Sprintf("codec: type %s has the unsupported kind %s", t, t.Kind()))
	}
	l.leaves = append(l.leaves, added)
}

// loadNumber returns the bits of the number at address, with its sign extended.
func loadNumber(address unsafe.Pointer, size uintptr) int64 {
	switch size {
	case 1:
		return int64(*(*int8)(address))
	case 2:
		return int64(*(*int16)(address))
	case 4:
		return int64(*(*int32)(address))
	}
	return *(*int64)(address)
}

func storeNumber(address unsafe.Pointer, size uintptr, number int64) {
	switch size {
	case 1:
		*(*int8)(address) = int8(number)
	case 2:
		*(*int16)(address) = int16(number)
	case 4:
		*(*int32)(address) = int32(number)
	default:
		*(*int64)(address) = number
	}
}

func (f *leaf) isZero(address unsafe.Pointer) bool {
	switch f.kind {
	case reflect.String:
		return *(*string)(address) == ""
	case reflect.Pointer, reflect.Slice:
		return *(*unsafe.Pointer)(address) == nil
	case reflect.Interface:
		return false
	}
	return loadNumber(address, f.size) == 0
}

func (s *reflectedState) encodeValue(l *layout, value unsafe.Pointer) {
	var mask uint64
	for index := range l.leaves {
		if next := &l.leaves[index]; !next.isZero(unsafe.Add(value, next.offset)) {
			mask |= 1 << index
		}
	}
	for s.output = binary.AppendUvarint(s.output, mask); mask != 0; mask &= mask - 1 {
		next := &l.leaves[bits.TrailingZeros64(mask)]
		switch address := unsafe.Add(value, next.offset); next.kind {
		case reflect.Bool:
		case reflect.Float64: // the low bits of a round number are zero
			s.output = binary.AppendUvarint(s.output, bits.ReverseBytes64(*(*uint64)(address)))
		case reflect.String:
			s.codeString((*string)(address))
		case reflect.Pointer:
			s.encodeValue(next.element, *(*unsafe.Pointer)(address))
		case reflect.Slice:
			elements := (*sliceHeader)(address)
			for index := range uintptr(s.codeLength(elements.length)) {
				s.encodeValue(next.element, unsafe.Add(elements.data, index*next.element.valueType.Size()))
			}
		case reflect.Interface:
			codeBinaryValue(s.Coder, reflect.NewAt(next.valueType, address).Interface().(binaryValue))
		default:
			s.output = binary.AppendVarint(s.output, loadNumber(address, next.size))
		}
	}
}

// decodeValue requires a value that is zero.
func (s *reflectedState) decodeValue(l *layout, value unsafe.Pointer) {
	mask := s.input.ReadUnsigned()
	if bits.Len64(mask) > len(l.leaves) {
		s.input.MarkFailed()
		return
	}
	for ; mask != 0; mask &= mask - 1 {
		next := &l.leaves[bits.TrailingZeros64(mask)]
		switch address := unsafe.Add(value, next.offset); next.kind {
		case reflect.Bool:
			*(*bool)(address) = true
		case reflect.Float64:
			*(*uint64)(address) = bits.ReverseBytes64(s.input.ReadUnsigned())
		case reflect.String:
			s.codeString((*string)(address))
		case reflect.Pointer:
			element := s.allocateValues(next.element, 1)
			*(*unsafe.Pointer)(address) = element
			s.decodeValue(next.element, element)
		case reflect.Slice:
			length := s.codeLength(0)
			elements := s.allocateValues(next.element, max(length, 1))
			*(*sliceHeader)(address) = sliceHeader{elements, length, length}
			for index := range uintptr(length) {
				s.decodeValue(next.element, unsafe.Add(elements, index*next.element.valueType.Size()))
			}
		case reflect.Interface:
			codeBinaryValue(s.Coder, reflect.NewAt(next.valueType, address).Interface().(binaryValue))
		default:
			storeNumber(address, next.size, s.input.ReadSigned())
		}
	}
}

// allocateValues returns the address of count zero values of l.
func (s *reflectedState) allocateValues(l *layout, count int) unsafe.Pointer {
	slab, size := &s.slabs[l.index], l.valueType.Size()
	if slab.length < count {
		length := max(count, slabSize/int(max(size, 1)))
		*slab = sliceHeader{data: reflect.MakeSlice(reflect.SliceOf(l.valueType), length, length).UnsafePointer(), length: length}
	}
	values := slab.data
	if slab.length -= count; slab.length > 0 { // a pointer must not pass the end of its allocation
		slab.data = unsafe.Add(values, uintptr(count)*size)
	}
	return values
}

func (s *reflectedState) codeString(text *string) {
	index, found := s.stringIndexes[*text]
	if !found {
		index = len(s.strings)
	}
	switch CodeInteger(s.Coder, &index); {
	case index == len(s.strings):
		CodeString(s.Coder, text)
		if s.strings = append(s.strings, *text); !s.isDecoding {
			s.stringIndexes[*text] = index
		}
	case uint(index) > uint(len(s.strings)):
		s.input.MarkFailed()
	case s.isDecoding:
		*text = s.strings[index]
	}
}

func codeBinaryValue(c *Coder, target binaryValue) {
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
		panic(fmt.Sprintf("codec: cannot encode a %T: %v", target, err))
	}
	var length [binary.MaxVarintLen64]byte
	c.output = slices.Insert(appended, start, binary.AppendVarint(length[:0], int64(len(appended)-start))...)
}
