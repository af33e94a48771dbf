package lattice

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHashListAgreesWithAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	list := hashList{base: math.MaxUint32 - 1000}
	for range 100 {
		list.reset()
		for range random.IntN(200) {
			hash := random.Uint32N(300) * random.Uint32N(3)
			start := random.IntN(len(list.hashes) + 1)
			expected := slices.Index(list.hashes[start:], hash)
			if expected >= 0 {
				expected += start
			}
			if actual := list.findHash(hash, start); actual != expected {
				t.Fatalf("hash %d from %d on is at %d, expected %d", hash, start, actual, expected)
			}
			list.add(hash)
		}
	}
}
