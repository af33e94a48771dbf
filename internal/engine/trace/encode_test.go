package trace_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
)

func TestWriteJSONEqualsStandardEncoding(t *testing.T) {
	for _, traceCount := range []int{0, 1, 2, 5000} {
		answer, _ := tracetest.NewRefusal()
		answer.Traces[0].Steps[0].Fields = map[string]any{"z": "<b>\"\x00\xff\u2028\b\u009b", "a": json.Number("18446744073709551615")}
		answer.Traces = slices.Repeat(answer.Traces, traceCount)
		verifyEncoding(t, answer)
	}
}

// verifyEncoding compares AppendJSON, WriteJSON and ParseAnswer with encoding/json.
func verifyEncoding(t *testing.T, answer *trace.Answer) {
	t.Helper()
	expected, err := json.Marshal(answer)
	if err != nil {
		t.Fatal(err)
	}
	expected = trace.AppendEscapedJSON(nil, expected)
	if actual := answer.AppendJSON(nil); !bytes.Equal(actual, expected) {
		t.Fatalf("%d traces: %.2000s\nexpected %.2000s", len(answer.Traces), actual, expected)
	}
	var written bytes.Buffer
	if err := answer.WriteJSON(&written); err != nil || written.String() != string(expected)+"\n" {
		t.Fatalf("WriteJSON gives %.2000s and error %v", &written, err)
	}
	var decoded trace.Answer
	decoder := json.NewDecoder(bytes.NewReader(expected))
	decoder.UseNumber()
	parsed, err := trace.ParseAnswer(written.Bytes())
	if err := cmp.Or(err, decoder.Decode(&decoded)); err != nil || !reflect.DeepEqual(parsed, &decoded) {
		t.Fatalf("ParseAnswer differs from encoding/json on %.2000s, with error %v", expected, err)
	}
}

// FuzzEncodeEveryField sets the fields by reflection, so it fails if the encoder lacks a new one.
func FuzzEncodeEveryField(f *testing.F) {
	f.Add("a", int64(1799366400000000100), 0.9999, uint8(2))
	f.Add("", int64(0), 0.0, uint8(1))
	f.Add("", int64(0), 0.0, uint8(0))
	f.Add(`{"id":,"steps":[é`, int64(-1), 1e-7, uint8(2))
	f.Add("steps", int64(math.MaxInt64), 1e21, uint8(1))
	f.Fuzz(func(t *testing.T, text string, integer int64, float float64, length uint8) {
		if math.IsNaN(float) || math.IsInf(float, 0) {
			t.Skip("JSON cannot represent the value")
		}
		var answer trace.Answer
		(&filler{text: text, integer: integer, float: float, length: int(length % 3)}).fillValue(reflect.ValueOf(&answer).Elem())
		verifyEncoding(t, &answer)
	})
}

// filler sets every field of a value. With length 2, no two strings or integers are equal.
type filler struct {
	text    string
	integer int64
	float   float64
	length  int // of slices and maps
}

func (f *filler) fillValue(value reflect.Value) {
	text := f.text
	if f.length == 2 {
		f.integer += 3e8
		text += strconv.FormatInt(f.integer, 10)
	}
	switch value.Kind() {
	case reflect.String, reflect.Interface:
		value.Set(reflect.ValueOf(text).Convert(value.Type()))
	case reflect.Bool:
		value.SetBool(f.integer != 0)
	case reflect.Float64:
		value.SetFloat(f.float)
	case reflect.Pointer:
		value.Set(f.newValue(value.Type().Elem()).Addr())
	case reflect.Struct:
		for index := range value.NumField() {
			f.fillValue(value.Field(index))
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), f.length, f.length))
		for index := range f.length {
			f.fillValue(value.Index(index))
		}
	case reflect.Map:
		value.Set(reflect.MakeMap(value.Type()))
		for range f.length {
			value.SetMapIndex(f.newValue(value.Type().Key()), f.newValue(value.Type().Elem()))
		}
	default:
		value.Set(reflect.ValueOf(f.integer).Convert(value.Type()))
	}
}

func (f *filler) newValue(valueType reflect.Type) reflect.Value {
	value := reflect.New(valueType).Elem()
	f.fillValue(value)
	return value
}

func TestParseAnswerRejectsTruncatedInput(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	answer.Traces = slices.Repeat(answer.Traces, 2)
	encoded := answer.AppendJSON(nil)
	for size := range len(encoded) {
		if _, err := trace.ParseAnswer(encoded[:size]); err == nil {
			t.Fatalf("the first %d of %d bytes parse without an error", size, len(encoded))
		}
	}
}

func TestEscapedJSONHoldsOnlyPrintableCharacters(t *testing.T) {
	const text = "é\x1b\x7f\u009b\u202e\U000e0041 日"
	encoded, _ := json.Marshal(text)
	escaped := trace.AppendEscapedJSON(nil, append(encoded, '\n'))
	if expected := `"é\u001b\u007f\u009b\u202e\udb40\udc41 日"` + "\n"; string(escaped) != expected {
		t.Errorf("escaped JSON %s, expected %s", escaped, expected)
	}
	var decoded string
	if err := json.Unmarshal(escaped, &decoded); err != nil || decoded != text {
		t.Errorf("escaped JSON decodes as %q with error %v, expected %q", decoded, err, text)
	}
}
