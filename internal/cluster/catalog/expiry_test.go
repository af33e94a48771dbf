package catalog

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

func makeClaim(state *State, id uint64, start, end, renewedAt int64) Command {
	epoch := api.Epoch{Host: "host", ID: id, Start: start, End: end}
	claim := &Claim{
		Epoch: epoch, Version: state.Hosts["host"].Version,
		Watermarks: map[uint64]int64{1: api.OpenEnd, 2: api.OpenEnd},
	}
	if renewedAt > 0 {
		claim.Renewal = &Renewal{epoch.Range(), id, renewedAt}
	}
	return Command{Claim: claim}
}

func makeExpiry(id uint64, start, end, cutoff int64) Command {
	return Command{Expire: &Expiry{Cutoff: cutoff, Ranges: []EpochRanges{{"host", id, []timeline.Range{{Start: start, End: end}}}}}}
}

// describeInstants returns the owner of each of the first ten instants, or x if it has expired, or - if it is unowned.
func describeInstants(state *State) string {
	text, all := []byte("??????????"), timeline.Range{End: 10}
	for _, span := range state.Hosts["host"].ListReadable(all) {
		copy(text[span.Start:], bytes.Repeat([]byte{'0' + byte(span.Epoch)}, int(span.End-span.Start)))
	}
	for _, missing := range state.ListUnreadable("host", all) {
		symbol := map[timeline.Reason]string{timeline.Expired: "x", timeline.NotCaptured: "-"}[missing.Reason]
		copy(text[missing.Start:], strings.Repeat(symbol, int(missing.End-missing.Start)))
	}
	return string(text)
}

func TestOwnershipThroughExpiryRenewalAndRemoval(t *testing.T) {
	state := &State{}
	apply := func(name string, command Command, expected string) {
		t.Helper()
		before := state
		state = state.applyCommand(state.Index+1, command)
		previous, actual := describeInstants(before), describeInstants(state)
		if actual != expected {
			t.Fatalf("%s: %s, expected %s", name, actual, expected)
		}
		for start := range int64(9) {
			span := timeline.Range{Start: start, End: start + 2}
			isChanged := before.GetCoverageVersion(span, "host", "absent") != state.GetCoverageVersion(span)
			if isChanged != (previous[start:span.End] != actual[start:span.End]) ||
				isChanged && state.CoverageIndex != state.Index {
				t.Errorf("%s: from %s to %s, the version of %v changed: %t", name, previous, actual, span, isChanged)
			}
		}
	}
	removal := Command{RemoveEpoch: &Removal{"host", 1}}
	apply("import", makeClaim(state, 1, 1, 8, 100), "-1111111--")
	apply("older copies of a renewed import", makeExpiry(1, 0, 10, 100), "-1111111--")
	apply("overlapping import", makeClaim(state, 2, 6, 9, 50), "-11111112-")
	apply("hold", Command{AddHold: &api.Hold{ID: "h", Start: time.Unix(0, 3), End: time.Unix(0, 5)}}, "-11111112-")
	apply("expiry", makeExpiry(1, 0, 10, 101), "-xx11xxx2-")
	apply("removal of a held epoch", removal, "-xx11xxx2-")
	apply("claim without a renewal", makeClaim(state, 1, 1, 8, 0), "-xx11xxx2-")
	apply("the other import again", makeClaim(state, 2, 6, 9, 200), "-xx11x222-")
	apply("expiry of the previous owner", makeExpiry(1, 6, 8, 150), "-xx11x222-")
	apply("release", Command{ReleaseHold: "h"}, "-xx11x222-")
	apply("removal", removal, "------222-")
	apply("replacement", makeClaim(state, 3, 0, 7, 300), "333333222-")
}

func TestLiveEpochCannotBeRemoved(t *testing.T) {
	state := State{}.applyCommand(1, makeClaim(&State{}, 1, 0, api.OpenEnd, 0))
	err := state.CheckRemoval(Removal{"host", 1})
	if !input.IsError(err) || !strings.Contains(err.Error(), "live capture") {
		t.Errorf("error %v, expected a refusal that names the live capture", err)
	}
}

func TestUpgradeRequiresTheRosterThatWasChecked(t *testing.T) {
	upgrade := func(rosterVersion uint64) Command {
		return Command{Upgrade: &Upgrade{Protocol: api.ProtocolVersion, RosterVersion: rosterVersion}}
	}
	state := State{}.applyCommand(1, Command{Join: &api.Member{ID: "old"}})
	if state.applyCommand(2, upgrade(0)).Protocol != 0 || state.applyCommand(2, upgrade(1)).Protocol != api.ProtocolVersion {
		t.Error("an upgrade must apply exactly under its roster version")
	}
}
