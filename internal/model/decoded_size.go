package model

import (
	"bytes"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"kilntrace/internal/base/input"
)

// maxDecodedSize limits the memory of the slices of a model. Two bytes of JSON can stand for a Step of hundreds, but
// Marshal writes at least 30.
const maxDecodedSize = 4 * MaxFileSize

// checkDecodedSize returns an input.Error if decoding data, which must be valid JSON, would exceed maxDecodedSize.
func checkDecodedSize(data []byte) error {
	meter := sizeMeter{
		decoder: jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)),
		fields:  map[reflect.Type][]reflect.StructField{},
	}
	return meter.measureValue(reflect.TypeFor[Model]())
}

// sizeMeter sums the sizes of the slice elements that encoding/json would allocate.
type sizeMeter struct {
	decoder *jsontext.Decoder
	fields  map[reflect.Type][]reflect.StructField // exported, with their JSON names as Name
	size    uintptr
}

// measureValue reads the next value, which would be decoded as target, or not at all if that is nil.
func (m *sizeMeter) measureValue(target reflect.Type) error {
	for target != nil && target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	kind := m.decoder.PeekKind()
	isSlice := target != nil && kind == '[' && target.Kind() == reflect.Slice
	isObject := target != nil && kind == '{' && (target.Kind() == reflect.Struct || target.Kind() == reflect.Map)
	if !isSlice && !isObject {
		return m.decoder.SkipValue()
	}
	_, err := m.decoder.ReadToken()
	for err == nil && m.decoder.PeekKind() != ']' && m.decoder.PeekKind() != '}' {
		if isObject {
			err = m.measureMember(target)
		} else if m.size += target.Elem().Size(); m.size > maxDecodedSize {
			err = input.Errorf("its arrays need more than %d MiB of memory", maxDecodedSize>>20)
		} else {
			err = m.measureValue(target.Elem())
		}
	}
	if err == nil {
		_, err = m.decoder.ReadToken()
	}
	return err
}

func (m *sizeMeter) measureMember(parent reflect.Type) error {
	token, err := m.decoder.ReadToken()
	if err != nil {
		return err
	}
	if parent.Kind() == reflect.Map {
		return m.measureValue(parent.Elem())
	}
	name := token.String()
	for _, field := range m.listFields(parent) {
		if strings.EqualFold(field.Name, name) {
			return m.measureValue(field.Type)
		}
	}
	return m.measureValue(nil)
}

func (m *sizeMeter) listFields(parent reflect.Type) []reflect.StructField {
	fields, found := m.fields[parent]
	if !found {
		for _, field := range reflect.VisibleFields(parent) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
				field.Name = name
				fields = append(fields, field)
			} else if field.IsExported() {
				fields = append(fields, field)
			}
		}
		m.fields[parent] = fields
	}
	return fields
}
