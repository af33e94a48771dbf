package catalog

import (
	"fmt"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

func applyCommands(state *State, commands ...Command) *State {
	for _, command := range commands {
		state = state.applyCommand(state.Index+1, command)
	}
	return state
}

func TestLateCopyOfAProposalHasNoEffect(t *testing.T) {
	state := &State{Protocol: api.ProtocolVersion}
	addHold := func(id string) {
		request := &Request{ID: fmt.Sprint(state.Index), BaseIndex: state.Index}
		state = applyCommands(state, Command{AddHold: &api.Hold{ID: id}, Request: request})
	}
	addHold("h")
	release := Command{ReleaseHold: "h", Request: &Request{ID: "release", BaseIndex: state.Index}}
	if state = applyCommands(state, release); len(state.Holds) != 0 {
		t.Fatalf("holds %v after the release", state.Holds)
	}
	addHold("h")
	for _, laterCount := range []int{0, maxChangeCount} {
		for range laterCount {
			addHold("other")
		}
		if state = applyCommands(state, release); len(state.Holds) == 0 || state.Holds[0].ID != "h" {
			t.Fatalf("holds %v after %d other changes and a late release", state.Holds, laterCount)
		}
	}
}

func TestLateEndOfAnEpochMarksNoLaterTimeAsRepeated(t *testing.T) {
	state := &State{Protocol: api.ProtocolVersion}
	end := Command{EndEpoch: &api.Epoch{Host: "host", ID: 1, Start: 5, End: 8}, Repeated: timeline.Range{Start: 2, End: 8}}
	state = applyCommands(state, makeClaim(state, 1, 5, api.OpenEnd, 0), end)
	state = applyCommands(state, makeClaim(state, 2, 2, api.OpenEnd, 0), end)
	if repeated := state.Hosts["host"].Repeated; len(repeated) != 1 || repeated[0].Start != 5 {
		t.Errorf("repeated %v, expected only the time of the first epoch", repeated)
	}
}

// A replica of protocol 2 applies the same log, and may send its snapshot.
func TestStateHasNoNewFieldBeforeTheUpgrade(t *testing.T) {
	state := applyCommands(&State{Protocol: 2}, Command{Join: &api.Member{ID: "a"}}, Command{Join: &api.Member{ID: "b"}})
	state = applyCommands(state, makeClaim(state, 1, 0, 5, 1), Command{RemoveEpoch: &Removal{"host", 1}})
	if state.DepartureIndex != 0 || state.Hosts["host"].Removed != nil {
		t.Errorf("state %+v", state)
	}
}

func TestUpgradeRecordsTheEarlierRemovals(t *testing.T) {
	claimed := applyCommands(&State{Protocol: 2}, makeClaim(&State{}, 1, 0, 5, 1))
	leader := applyCommands(claimed, Command{RemoveEpoch: &Removal{"host", 1}})
	upgrade := Command{Upgrade: &Upgrade{Protocol: api.ProtocolVersion, Removed: leader.ListEarlierRemovals()}}
	restored := *leader // from a snapshot
	restored.earlierRemovals = nil
	for _, state := range []*State{leader, &restored} {
		ranges := applyCommands(state, upgrade).Hosts["host"].FindRemoved(1).Ranges
		if len(ranges) != 1 || ranges[0] != (timeline.Range{End: 5}) {
			t.Errorf("removed ranges %v, expected [0, 5)", ranges)
		}
	}
}

func TestOnlyAReplacedModelRequiresABaseIndex(t *testing.T) {
	makePublication := func(version string) Command {
		return Command{Publish: &Model{ModelInfo: api.ModelInfo{Version: version}}}
	}
	state := applyCommands(&State{Protocol: api.ProtocolVersion}, makePublication("replaced"), makePublication("latest"))
	for version, expected := range map[string]bool{"replaced": true, "latest": false, "new": false} {
		if actual := state.RequiresBaseIndex(makePublication(version)); actual != expected {
			t.Errorf("RequiresBaseIndex of the %s model is %t", version, actual)
		}
	}
}
