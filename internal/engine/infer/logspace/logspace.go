// Package logspace provides logarithms that give identical results on every CPU.
//
// math.Log and math.Exp have architecture-specific implementations, and the compiler may fuse a
// multiplication with an addition unless the product is converted explicitly.
package logspace

import "math"

// Score is a base-2 logarithm in fixed point.
type Score int32

const (
	// Bit is the Score of a factor of two.
	Bit Score = 1 << fractionBits
	// Impossible is the Score of zero. A sum of three such values does not overflow.
	Impossible Score = -1 << 29

	fractionBits = 8
	mantissaBits = 10
)

var (
	logTable [1 << mantissaBits]Score
	expTable [Bit]float64
)

func init() {
	for i := range logTable {
		logTable[i] = Score(math.Round(Log2(1+float64(float64(i)/float64(len(logTable)))) * float64(Bit)))
	}
	for i := range expTable {
		expTable[i] = Exp2(float64(i) / float64(Bit))
	}
}

// Log returns the Score of x. It is about -1023 bits for zero.
func Log(x float64) Score {
	bits := math.Float64bits(x)
	return (Score(bits>>52&0x7ff)-1023)*Bit + logTable[bits>>(52-mantissaBits)%uint64(len(logTable))]
}

// Exp is the inverse of Log. It saturates at 500 bits, and is 0 below -500 bits.
func (s Score) Exp() float64 {
	if s < -500*Bit {
		return 0
	}
	s = min(s, 500*Bit)
	return float64(expTable[s&(Bit-1)] * math.Float64frombits(uint64(s>>fractionBits+1023)<<52))
}

// IsPossible reports whether s is a sum without an Impossible term.
func (s Score) IsPossible() bool { return s > Impossible/2 }

// Log2 returns the base-2 logarithm of a positive x, to about 10 digits.
func Log2(x float64) float64 {
	fraction, exponent := math.Frexp(x)
	ratio := (fraction - 1) / (fraction + 1)
	sum, power := 0.0, ratio
	for n := 1.0; n < 20; n += 2 {
		sum += power / n
		power *= ratio * ratio
	}
	return float64(exponent) + float64(sum*(2/math.Ln2))
}

// Exp2 returns 2 to the power of x, to about 10 digits.
func Exp2(x float64) float64 {
	whole := math.Round(x)
	remainder := (float64(x) - whole) * math.Ln2
	sum := 1.0
	for _, inverse := range [...]float64{1. / 9, 1. / 8, 1. / 7, 1. / 6, 1. / 5, 1. / 4, 1. / 3, 1. / 2, 1} {
		sum = 1 + float64(sum*remainder*inverse)
	}
	return math.Ldexp(sum, int(whole))
}
