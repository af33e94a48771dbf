package wire

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// NewNumberValue returns the value of an integer in two's complement.
func NewNumberValue(number uint64) Value { return Value{Number: number, Present: true} }

// NewTextValue returns the value of text. It equals the value of the integer that text spells in
// canonical decimal, so a number keeps its identity when it is copied into a URL or a string field. A byte that is not UTF-8
// becomes \xNN, so that different texts stay different after a JSON round trip.
func NewTextValue(text string) Value {
	if !utf8.ValidString(text) {
		text = escapeInvalidBytes(text)
	}
	value := Value{Text: text, Present: true}
	digits := strings.TrimPrefix(text, "-")
	if text == "0" || digits != "" && digits[0] >= '1' && digits[0] <= '9' {
		var isInteger bool
		value.Number, isInteger = ParseInteger(text)
		if isInteger {
			return value
		}
	}
	hash := fnv.New64a()
	hash.Write([]byte(text))
	value.Number = hash.Sum64()
	return value
}

func escapeInvalidBytes(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError && size == 1 {
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

// ParseValue converts user input to a value of f: text for a text field, otherwise a value name, or an
// integer in decimal or with the prefix 0x.
func (f *Field) ParseValue(text string) (Value, error) {
	if f.Text {
		return NewTextValue(text), nil
	}
	// Outputs print a name with its number, as in "Locked(3)".
	printedName, _, _ := strings.Cut(text, "(")
	for number, name := range f.ValueNames { // the names are distinct in any letter case
		value := NewNumberValue(number)
		if strings.EqualFold(name, text) || strings.EqualFold(name, printedName) && text == printedName+"("+f.FormatValue(value)+")" {
			return value, nil
		}
	}
	if number, valid := ParseInteger(text); valid {
		return NewNumberValue(number), nil
	}
	var names []string
	for _, number := range slices.Sorted(maps.Keys(f.ValueNames)) {
		names = append(names, f.ValueNames[number])
	}
	if len(names) > 0 {
		return Value{}, fmt.Errorf("value %q of field %q is neither an integer nor one of %s", text, f.Name, strings.Join(names, ", "))
	}
	return Value{}, fmt.Errorf("value %q of field %q is not an integer", text, f.Name)
}

// ParseInteger returns the two's complement of a 64-bit integer in decimal or with the prefix 0x.
func ParseInteger(text string) (number uint64, valid bool) {
	if digits, isHexadecimal := strings.CutPrefix(strings.ToLower(text), "0x"); isHexadecimal {
		number, err := strconv.ParseUint(digits, 16, 64)
		return number, err == nil
	}
	if signed, err := strconv.ParseInt(text, 10, 64); err == nil {
		return uint64(signed), true
	}
	number, err := strconv.ParseUint(text, 10, 64)
	return number, err == nil
}

// FormatValue returns the text of a text field, and otherwise the integer in decimal.
func (f *Field) FormatValue(value Value) string {
	switch {
	case f.Text && (value.Text != "" || value.Number == NewTextValue("").Number):
		return value.Text
	case f.Signed:
		return strconv.FormatInt(int64(value.Number), 10)
	}
	return strconv.FormatUint(value.Number, 10)
}

// FindField returns the index of the field with name, or -1.
func (t *Type) FindField(name string) int {
	return slices.IndexFunc(t.Fields, func(field Field) bool { return field.Name == name })
}

// IsFailure reports whether a message of type t with values, parallel to t.Fields, is a failure.
func (t *Type) IsFailure(values []Value) bool {
	for i := range values {
		if values[i].Present && slices.Contains(t.Fields[i].FailureValues, values[i].Number) {
			return true
		}
	}
	return t.Failure
}
