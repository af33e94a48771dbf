package live

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
)

func TestReadAddresses(t *testing.T) {
	for text, expectedError := range map[string]string{
		"\ufeff10.0.0.1\r\n\r\n 10.0.0.2 \r\n10.0.0.3": "",
		"10.0.0.1\n10.0.0.1\n":                         "addresses:2",
		"10.0.0.1\n\n::1\n":                            "addresses:3",
		"10.0.0.1\n":                                   "there are 2 hosts",
	} {
		site := &Site{System: &app.System{Hosts: make([]app.Host, 2)}}
		path := filepath.Join(t.TempDir(), "addresses")
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		err := site.ReadAddresses(path)
		if expectedError == "" && (err != nil || site.System.Hosts[1].Address.String() != "10.0.0.2") ||
			expectedError != "" && (!input.IsError(err) || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("%q: expected the error %q, got %v and %v", text, expectedError, err, site.System.Hosts)
		}
	}
}

func TestTapClocksDriftWithinTheSkew(t *testing.T) {
	site := &Site{Conditions: simulate.Conditions{Skew: 5 * time.Millisecond, Drift: 20e-6}}
	var initial []time.Duration
	for _, elapsed := range []time.Duration{0, time.Minute, time.Hour} {
		var offsets []time.Duration
		for host := range 100 {
			offsets = append(offsets, time.Duration(newTapClock(site, host).convertTime(int64(elapsed)))-elapsed)
		}
		spread := slices.Max(offsets) - slices.Min(offsets)
		if spread < 4*time.Millisecond || spread > site.Conditions.Skew || slices.Equal(offsets, initial) {
			t.Errorf("after %v: the offsets spread over %v, or have not drifted", elapsed, spread)
		}
		initial = offsets
	}
}
