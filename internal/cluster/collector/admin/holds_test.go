package admin

import (
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
)

func TestHoldIsNotExtendedWhileAnEarlierReleaseCanShortenIt(t *testing.T) {
	hold := api.Hold{ID: "h", Start: time.Unix(2000, 0), End: time.Unix(3000, 0)}
	extendedStart := time.Unix(1000, 0)
	for protocol, expected := range map[int]time.Time{2: hold.Start, api.ProtocolVersion: extendedStart} {
		state := &catalog.State{Protocol: protocol, Holds: []api.Hold{hold}}
		if start := chooseHoldStart(state, hold, extendedStart); !start.Equal(expected) {
			t.Errorf("with protocol %d the hold starts at %v, expected %v", protocol, start, expected)
		}
	}
}
