package timeline

import (
	"math"
	"testing"
	"time"
)

func TestMaxTimeIsTheStartOf2262(t *testing.T) {
	limit := time.Date(2262, 1, 1, 0, 0, 0, 0, time.UTC)
	if limit.UnixNano() != MaxTime || !IsSupported(limit) || IsSupported(limit.Add(1)) || IsSupported(limit.AddDate(-600, 0, 0)) {
		t.Errorf("MaxTime is %s, expected the last supported time to be %s", time.Unix(0, MaxTime), limit)
	}
}

func TestWidenSaturates(t *testing.T) {
	everything := Range{math.MinInt64, math.MaxInt64}
	if actual := (Range{math.MinInt64 + 5, math.MaxInt64 - 5}).Widen(10); actual != everything {
		t.Errorf("Widen = %v, expected %v", actual, everything)
	}
	if actual := (Range{0, 10}).Widen(-2); actual != (Range{2, 8}) {
		t.Errorf("Widen(-2) = %v, expected [2, 8)", actual)
	}
}
