package codec

import (
	"math"
	"net/netip"
	"reflect"
	"testing"
)

type reflectedLeaf struct {
	Address netip.AddrPort
	Text    string
}

type reflectedSample struct {
	Flag             bool
	small            uint8
	Signed           int64
	Unsigned         uint64
	Fraction         float64
	Absent, Present  *reflectedLeaf
	Nil, Empty, Full []reflectedLeaf
}

func TestReflectedValueSurvivesARoundTrip(t *testing.T) {
	leaf := reflectedLeaf{netip.MustParseAddrPort("[2001:db8::1]:80"), "text"}
	code := NewReflected[reflectedSample]()
	expected := reflectedSample{
		Flag:     true,
		small:    255,
		Signed:   math.MinInt64,
		Unsigned: math.MaxUint64,
		Fraction: 0.1,
		Present:  &leaf,
		Empty:    []reflectedLeaf{},
		Full:     []reflectedLeaf{leaf, {}, {Text: "other"}, leaf},
	}
	data := Encode(&expected, code)
	if actual, err := Decode(data, code); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
	for length := range len(data) {
		if _, err := Decode(data[:length], code); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(data))
		}
	}
}

func FuzzReflectedDecode(f *testing.F) {
	code := NewReflected[reflectedSample]()
	f.Add(Encode(&reflectedSample{Flag: true, Present: &reflectedLeaf{Text: "text"}, Full: make([]reflectedLeaf, 200)}, code))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode(data, code)
		if err != nil || math.IsNaN(decoded.Fraction) {
			return
		}
		if again, err := Decode(Encode(&decoded, code), code); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Errorf("decoded %+v with error %v, expected %+v", again, err, decoded)
		}
	})
}

func TestReflectedTypeWithAMapIsRejected(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the field was silently omitted")
		}
	}()
	type sample struct{ Counts map[string]int }
	Encode(&sample{}, NewReflected[sample]())
}
