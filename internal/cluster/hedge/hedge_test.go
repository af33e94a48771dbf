package hedge

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunAddsTargetsAfterDelaysAndErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type target struct {
			latency time.Duration
			err     error
		}
		targets := []target{{time.Minute, nil}, {time.Millisecond, errors.New("refused")}, {time.Millisecond, nil},
			{time.Millisecond, nil}}
		start := time.Now()
		var arrivals []time.Duration
		for range Run(t.Context(), targets, 1, time.Second, func(target target) (any, error) {
			time.Sleep(target.latency)
			return nil, target.err
		}) {
			arrivals = append(arrivals, time.Since(start))
		}
		if expected := "[1.001s 1.002s 2.002s 1m0s]"; fmt.Sprint(arrivals) != expected {
			t.Errorf("results arrived after %v, expected %s", arrivals, expected)
		}
	})
}

func TestDelayFollowsLatency(t *testing.T) {
	var latency Latency
	for _, test := range []struct{ observed, expected time.Duration }{{time.Minute, 10 * time.Second},
		{time.Millisecond, time.Second}} {
		for range 50 {
			latency.Observe(test.observed)
		}
		if delay := latency.GetDelay(time.Second); delay != test.expected {
			t.Errorf("after calls of %s the delay is %s, expected %s", test.observed, delay, test.expected)
		}
	}
}
