package logspace

import (
	"math"
	"testing"
)

func TestFunctionsAgreeWithPackageMath(t *testing.T) {
	for x := 1e-30; x < 1e30; x *= 1.37 {
		expected := math.Log2(x)
		if actual := Log2(x); math.Abs(actual-expected) > 1e-9 {
			t.Fatalf("Log2(%g) = %g, expected %g", x, actual, expected)
		}
		if actual := Exp2(expected); math.Abs(actual/x-1) > 1e-9 {
			t.Fatalf("Exp2(%g) = %g, expected %g", expected, actual, x)
		}
		if actual := Log(x).Exp(); math.Abs(actual/x-1) > 0.003 {
			t.Fatalf("Log(%g).Exp() = %g", x, actual)
		}
	}
}

func TestImpossibleIsZeroAndAbsorbsScores(t *testing.T) {
	if sum := Impossible + 1000*Bit; sum.Exp() != 0 || sum.IsPossible() {
		t.Fatalf("score %d has probability %g", sum, sum.Exp())
	}
}
