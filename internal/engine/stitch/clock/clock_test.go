package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEstimateOffsets(t *testing.T) {
	transit := Transit{Typical: 100, Uncertainty: 400}
	for name, test := range map[string]struct {
		samples  []Sample
		expected []Offset
	}{
		"round trip":            {[]Sample{{0, 1, 5080, 0, Offset{}}, {1, 0, -4920, 0, Offset{}}}, []Offset{{}, {-5000, 80}}},
		"fastest of each way":   {[]Sample{{0, 1, 9000, 0, Offset{}}, {0, 1, 5080, 0, Offset{}}, {1, 0, -4920, 0, Offset{}}, {1, 0, 0, 0, Offset{}}}, []Offset{{}, {-5000, 80}}},
		"one way":               {[]Sample{{0, 1, 5100, 0, Offset{}}}, []Offset{{}, {-5000, 400}}},
		"one way, to host 0":    {[]Sample{{1, 0, -4900, 0, Offset{}}}, []Offset{{}, {-5000, 400}}},
		"captured over guessed": {[]Sample{{0, 1, 5100, 0, Offset{}}, {0, 1, 0, 900, Offset{}}, {1, 0, 0, 900, Offset{}}}, []Offset{{}, {-5000, 400}}},
		"guesses that disagree": {[]Sample{{0, 1, 48000, 50, Offset{}}, {1, 0, -900, 50, Offset{}}}, []Offset{{}, {-1000, 47000}}},
		"guess and late reply":  {[]Sample{{0, 1, 2100, 50, Offset{}}, {1, 0, 67e6, 0, Offset{}}}, []Offset{{}, {0, 67e6}}},
		"no path":               {nil, []Offset{{}, {}}},
		"two tight hops over a loose one": {
			[]Sample{{0, 2, 7777, 0, Offset{}}, {0, 1, 1050, 0, Offset{}}, {1, 0, -950, 0, Offset{}}, {1, 2, 1050, 0, Offset{}}, {2, 1, -950, 0, Offset{}}},
			[]Offset{{}, {-1000, 50}, {-2000, 100}},
		},
	} {
		if actual := EstimateOffsets(len(test.expected), test.samples, transit); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: offsets %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestUncertaintyBoundsTheError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const hostCount = 40
	skews := make([]int64, hostCount)
	var samples []Sample
	for host := 1; host < hostCount; host++ {
		skews[host] = random.Int64N(10e6) - 5e6
		for range 3 {
			peer := random.IntN(host)
			samples = append(samples,
				Sample{Sender: peer, Receiver: host, Delta: skews[host] - skews[peer] + 1 + random.Int64N(300e3), Uncertainty: 0},
				Sample{Sender: host, Receiver: peer, Delta: skews[peer] - skews[host] + 1 + random.Int64N(50e3), Uncertainty: 0})
		}
	}
	for host, offset := range EstimateOffsets(hostCount, samples, Transit{}) {
		if residual := skews[host] + offset.Value; max(residual, -residual) > offset.Uncertainty {
			t.Errorf("host %d: error %d exceeds the uncertainty %d", host, residual, offset.Uncertainty)
		}
	}
}

func TestClampAfter(t *testing.T) {
	for _, test := range []struct{ input, expected Interval }{
		{Interval{6000, 9000}, Interval{6000, 9000}},
		{Interval{1000, 9000}, Interval{5000, 9000}},
		{Interval{7000, 2000}, Interval{7000, 7000 + MinTransit}},
	} {
		if actual := test.input.ClampAfter(5000); actual != test.expected {
			t.Errorf("%v after 5000 is %v, expected %v", test.input, actual, test.expected)
		}
	}
}
