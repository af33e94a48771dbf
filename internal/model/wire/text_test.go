package wire

import (
	"bytes"
	"testing"
)

func TestKindNamesRoundTripInAnyLetterCase(t *testing.T) {
	var decoded Kind
	for kind := UnknownKind; kind <= KindTimer; kind++ {
		text, _ := kind.MarshalText()
		if err := decoded.UnmarshalText(bytes.ToUpper(text)); err != nil || decoded != kind {
			t.Errorf("kind %q decodes as %v with error %v", text, decoded, err)
		}
	}
	if err := decoded.UnmarshalText([]byte("request")); err == nil {
		t.Error(`kind "request" decodes`)
	}
}

func TestParseTransport(t *testing.T) {
	for name, expected := range map[string]Transport{"TCP": TCP, RedundantUDP.String(): UDP, "sctp": 0} {
		if actual, valid := ParseTransport(name); actual != expected || valid != (expected != 0) {
			t.Errorf("ParseTransport(%q) is %v, %t; expected %v", name, actual, valid, expected)
		}
	}
}
