package wire

import (
	"math"
	"strings"
	"testing"
)

func TestOnlyCanonicalDecimalTextEqualsItsNumber(t *testing.T) {
	for _, test := range []struct {
		text    string
		number  uint64
		isEqual bool
	}{
		{"12", 12, true}, {"0", 0, true}, {"-1", math.MaxUint64, true}, {"18446744073709551615", math.MaxUint64, true},
		{"012", 12, false}, {"+12", 12, false}, {"0xc", 12, false}, {"-0", 0, false}, {"", 0, false},
	} {
		if value := NewTextValue(test.text); (value.Number == test.number) != test.isEqual || !value.Present {
			t.Errorf("NewTextValue(%q) is %+v; expected equality with %d to be %t", test.text, value, test.number, test.isEqual)
		}
	}
}

func TestFieldParsesAndFormatsValues(t *testing.T) {
	reason := Field{Name: "reason", ValueNames: map[uint64]string{2: "Jammed", 1: "Locked"}}
	for _, test := range []struct {
		field                         Field
		text, expected, expectedError string
	}{
		{field: reason, text: "JAMMED", expected: "2"},
		{field: reason, text: "Jammed(2)", expected: "2"},
		{field: reason, text: "Jammed(1)", expectedError: "is neither an integer nor one of"},
		{field: reason, text: "0XfF", expected: "255"},
		{field: reason, text: "-1", expected: "18446744073709551615"},
		{field: reason, text: "18446744073709551615", expected: "18446744073709551615"},
		{field: Field{Signed: true}, text: "-7", expected: "-7"},
		{field: Field{Text: true}, text: "007", expected: "007"},
		{field: Field{Text: true}, text: "", expected: ""},
		{field: reason, text: "open", expectedError: `"open" of field "reason" is neither an integer nor one of Locked, Jammed`},
		{field: Field{Name: "route"}, text: "18446744073709551616", expectedError: `of field "route" is not an integer`},
	} {
		value, err := test.field.ParseValue(test.text)
		if test.expectedError != "" {
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%q gives error %v, expected %q", test.text, err, test.expectedError)
			}
		} else if actual := test.field.FormatValue(value); err != nil || actual != test.expected {
			t.Errorf("%q is formatted as %q with error %v, expected %q", test.text, actual, err, test.expected)
		}
	}
	if actual := (&Field{Text: true}).FormatValue(NewNumberValue(12)); actual != "12" {
		t.Errorf("the number 12 in a text field is formatted as %q", actual)
	}
}

func TestOnlyPresentFailureValuesMakeAFailure(t *testing.T) {
	status := Type{Fields: []Field{{Name: "route"}, {Name: "code", FailureValues: []uint64{0}}}}
	if !status.IsFailure([]Value{{}, NewNumberValue(0)}) || !(&Type{Failure: true}).IsFailure(nil) {
		t.Error("a failure value or a failure type is not a failure")
	}
	if status.IsFailure([]Value{NewNumberValue(0), NewNumberValue(1)}) || status.IsFailure([]Value{{}, {}}) {
		t.Error("another field's value, or an absent one, makes a failure")
	}
}
