package codec

import (
	"math"
	"reflect"
	"testing"
)

type sample struct {
	Name    string
	Data    []byte
	IsSet   bool
	Hash    uint64
	Numbers []int64
}

func codeSample(c *Coder, value *sample) {
	CodeString(c, &value.Name)
	CodeBytes(c, &value.Data)
	c.CodeBool(&value.IsSet)
	CodeDifference(c, &value.Hash, 7)
	CodeSlice(c, &value.Numbers, CodeInteger)
}

func FuzzDecode(f *testing.F) {
	original := sample{
		Name:    "name",
		Data:    []byte{1, 2},
		IsSet:   true,
		Hash:    math.MaxUint64,
		Numbers: []int64{math.MinInt64, 0, math.MaxInt64},
	}
	data := Encode(&original, codeSample)
	if decoded, err := Decode(data, codeSample); err != nil || !reflect.DeepEqual(decoded, original) {
		f.Fatalf("%+v decodes as %+v, error %v", original, decoded, err)
	}
	for length := range data {
		if _, err := Decode(data[:length], codeSample); err == nil {
			f.Fatalf("the first %d of %d bytes decode", length, len(data))
		}
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := Decode(data, codeSample); err == nil {
			if again, err := Decode(Encode(&value, codeSample), codeSample); err != nil || !reflect.DeepEqual(again, value) {
				t.Errorf("%+v changes to %+v in a round trip; error %v", value, again, err)
			}
		}
	})
}
