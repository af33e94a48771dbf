package codec

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strconv"
	"testing"

	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// fillRandomly gives every field that value reaches a random value, with two elements in each slice.
func fillRandomly(value reflect.Value, random *rand.Rand) {
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[wire.Endpoint]():
		value.Set(reflect.ValueOf(wire.NewEndpoint(netip.MustParseAddrPort([]string{"10.0.0.1:7000", "[2001:db8::1]:80"}[random.IntN(2)]))))
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			fillRandomly(field, random)
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillRandomly(value.Elem(), random)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fillRandomly(value.Index(0), random)
		fillRandomly(value.Index(1), random)
	case kind == reflect.String:
		value.SetString(strconv.Itoa(random.Int()))
	case kind == reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case value.CanFloat():
		value.SetFloat(random.Float64())
	case value.CanInt():
		value.SetInt(int64(random.Uint64()))
	default:
		value.SetUint(random.Uint64())
	}
}

func checkRoundTrips[Value any](t *testing.T, code func(*Coder, *Value)) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		var value Value
		fillRandomly(reflect.ValueOf(&value).Elem(), random)
		data := Encode(&value, code)
		if decoded, err := NewDecoder(code)(data); err != nil || !reflect.DeepEqual(decoded, value) {
			t.Fatalf("%T does not survive a round trip (error %v); list its new field in schema.go", value, err)
		}
		if _, err := NewDecoder(code)(data[:random.IntN(len(data))]); err == nil {
			t.Fatalf("a truncated %T decodes", value)
		}
	}
}

func TestSchemaCoversEveryField(t *testing.T) {
	checkRoundTrips(t, (*Coder).CodeMatch)
}

func checkReencoding[Value any](t *testing.T, data []byte, code func(*Coder, *Value)) {
	if value, err := NewDecoder(code)(data); err == nil {
		canonical := Encode(&value, code)
		if again, err := NewDecoder(code)(canonical); err != nil || !bytes.Equal(Encode(&again, code), canonical) {
			t.Errorf("%T changes in a second round trip; error %v", value, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	var match stitch.Match
	fillRandomly(reflect.ValueOf(&match).Elem(), rand.New(rand.NewPCG(1, 2)))
	f.Add(Encode(&match, (*Coder).CodeMatch))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkReencoding(t, data, (*Coder).CodeMatch)
	})
}
