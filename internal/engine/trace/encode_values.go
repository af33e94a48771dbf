package trace

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
)

// encoder appends JSON values to data, each after a literal key.
type encoder struct {
	data []byte
	// secondText is the text of second up to the decimal point. The times of a chunk have few distinct seconds.
	second     Time
	secondText string
}

func (e *encoder) addLiteral(text string) { e.data = append(e.data, text...) }

// addSeparator adds the comma before the element at index.
func (e *encoder) addSeparator(index int) {
	if index > 0 {
		e.addLiteral(",")
	}
}

// addValue is the slow path for rare values. One that JSON cannot represent becomes null.
func (e *encoder) addValue(key string, value any) {
	encoded, err := json.Marshal(value)
	if err != nil {
		encoded = []byte("null")
	}
	e.data = AppendEscapedJSON(append(e.data, key...), encoded)
}

// isVerbatim holds, by byte, whether encoding/json copies it into a string unchanged.
var isVerbatim = func() (table [256]bool) {
	for character := ' '; character <= '~'; character++ {
		table[character] = !strings.ContainsRune(`"\<>&`, character)
	}
	return table
}()

func (e *encoder) addString(key, value string) {
	for index := range len(value) {
		if !isVerbatim[value[index]] {
			e.addValue(key, value)
			return
		}
	}
	e.data = append(append(append(append(e.data, key...), '"'), value...), '"')
}

func (e *encoder) addOptionalString(key, value string) {
	if value != "" {
		e.addString(key, value)
	}
}

func (e *encoder) addNullableString(key string, value *string) {
	if value == nil {
		e.addLiteral(key + "null")
	} else {
		e.addString(key, *value)
	}
}

func (e *encoder) addStrings(key string, values []string) {
	addArray(e, key, values, func(e *encoder, value *string) { e.addString("", *value) })
}

func (e *encoder) addInteger(key string, value int64) {
	e.data = strconv.AppendInt(append(e.data, key...), value, 10)
}

func (e *encoder) addUnsigned(key string, value uint64) {
	e.data = strconv.AppendUint(append(e.data, key...), value, 10)
}

func (e *encoder) addFloat(key string, value float64) {
	if magnitude := math.Abs(value); value == 0 || 1e-6 <= magnitude && magnitude < 1e21 { // otherwise it has an exponent
		e.data = strconv.AppendFloat(append(e.data, key...), value, 'f', -1, 64)
	} else {
		e.addValue(key, value)
	}
}

func (e *encoder) addOptionalTime(key string, value Time) {
	if value != 0 {
		e.addTime(key, value)
	}
}

func (e *encoder) addTime(key string, value Time) {
	if value < 1e9 {
		e.addString(key, value.String())
		return
	}
	if second := value - value%1e9; second != e.second {
		e.second = second
		e.secondText, _, _ = strings.Cut(`"`+second.String(), ".")
	}
	e.addLiteral(key)
	e.addInteger(e.secondText, int64(1e9+value%1e9)) // the leading 1 keeps the zeros, and becomes the point
	e.data[len(e.data)-10] = '.'
	e.addLiteral(`Z"`)
}

func (e *encoder) addFieldValue(key string, value any) {
	switch typed := value.(type) {
	case json.Number:
		e.data = append(append(e.data, key...), typed...)
	case string:
		e.addString(key, typed)
	default:
		e.addValue(key, value)
	}
}

func addArray[Element any](e *encoder, key string, elements []Element, addElement func(*encoder, *Element)) {
	e.addLiteral(key)
	if elements == nil {
		e.addLiteral("null")
		return
	}
	e.addLiteral("[")
	for index := range elements {
		e.addSeparator(index)
		addElement(e, &elements[index])
	}
	e.addLiteral("]")
}

func addOptionalArray[Element any](e *encoder, key string, elements []Element, addElement func(*encoder, *Element)) {
	if len(elements) > 0 {
		addArray(e, key, elements, addElement)
	}
}

// addOptionalMap adds the entries of values in the order of their names.
func addOptionalMap[Value any](e *encoder, key string, values map[string]Value, addValue func(e *encoder, key string, value Value)) {
	if len(values) == 0 {
		return
	}
	names := make([]string, 0, 8)
	for name := range values {
		names = append(names, name)
	}
	slices.Sort(names)
	e.data = append(append(e.data, key...), '{')
	for index, name := range names {
		e.addSeparator(index)
		e.addString("", name)
		addValue(e, ":", values[name])
	}
	e.addLiteral("}")
}
