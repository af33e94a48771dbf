package catalog

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

func TestInputsOfAHoldPreventRemovalFromProtocol6On(t *testing.T) {
	hold := api.Hold{ID: "hold", Start: time.Unix(0, 200), End: time.Unix(0, 300),
		Inputs: &api.HoldInputs{Ranges: []api.HeldRange{api.NewHeldRange("host", timeline.Range{Start: 90, End: 200})}}}
	for protocol, expectedCount := range map[int]int{5: 0, 6: 1} {
		state := applyNext(&State{Protocol: protocol}, Command{Claim: &Claim{Epoch: api.Epoch{Host: "host", ID: 1, End: 100}}},
			Command{AddHold: &hold}, Command{RemoveEpoch: &Removal{Host: "host", Epoch: 1}})
		if spans := state.Hosts["host"].Spans; len(spans) != expectedCount {
			t.Errorf("protocol %d leaves the spans %v, expected %d", protocol, spans, expectedCount)
		}
	}
}

func TestUpgradeCancelsTheEvictionOfARepeatedImport(t *testing.T) {
	state := makeEvictedState()
	state.Protocol = 5
	state = applyNext(state, Command{Claim: &Claim{Epoch: api.Epoch{Host: "host", ID: 1, End: 100}, Version: state.Hosts["host"].Version,
		Renewal: &Renewal{Range: timeline.Range{End: 100}, Epoch: 1, ReceivedAt: 2}}})
	archived := []timeline.Range{{End: 50}}
	if evicted := state.Hosts["host"].Evicted; !slices.Equal(evicted, archived) {
		t.Errorf("protocol 5 leaves %v evicted, expected %v", evicted, archived)
	}
	host := applyNext(state, Command{Upgrade: &Upgrade{Protocol: 6}}).Hosts["host"]
	if len(host.Evicted) > 0 || !slices.Equal(host.Archived, archived) {
		t.Errorf("evicted %v and archived %v, expected nothing and %v", host.Evicted, host.Archived, archived)
	}
}
