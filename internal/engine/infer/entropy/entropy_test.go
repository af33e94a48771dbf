package entropy

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestNumbersSurviveARoundTrip(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		values := make([]int32, random.IntN(300))
		for index := range values {
			values[index] = (random.Int32() - random.Int32()) >> random.IntN(32+int(seed))
		}
		var encoder, decoder Coder
		var encoding, decoding Number
		encoder.StartEncoding()
		for _, value := range values {
			encoder.CodeNumber(&encoding, value)
		}
		decoder.StartDecoding(encoder.FinishEncoding())
		for index, expected := range values {
			if actual := decoder.CodeNumber(&decoding, 0); actual != expected || decoder.IsExhausted() {
				t.Fatalf("seed %d: value %d is %d, expected %d; exhausted: %v", seed, index, actual, expected, decoder.IsExhausted())
			}
		}
	}
}

func TestSizeIsNearTheEntropy(t *testing.T) {
	const count, probability = 100_000, 0.05
	var encoder Coder
	var model Bit
	encoder.StartEncoding()
	random := rand.New(rand.NewPCG(1, 0))
	for range count {
		encoder.CodeBit(&model, random.Float64() < probability)
	}
	expected := -count * (probability*math.Log2(probability) + (1-probability)*math.Log2(1-probability)) / 8
	if size := float64(len(encoder.FinishEncoding())); size > 1.05*expected {
		t.Errorf("%v bytes, expected about %.0f", size, expected)
	}
}
