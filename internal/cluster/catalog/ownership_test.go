package catalog

import (
	"maps"
	"math/rand/v2"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// findOwner returns the epoch that owns instant, or 0.
func findOwner(t *testing.T, host Host, instant int64) (owner uint64) {
	for _, span := range host.Spans {
		if span.Contains(instant) {
			if owner != 0 {
				t.Fatalf("instant %d has two owners in %+v", instant, host.Spans)
			}
			owner = span.Epoch
		}
	}
	return owner
}

func TestClaimsNeverChangeTheOwnerOfStoredData(t *testing.T) {
	const instantCount = 60
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		state := &State{}
		watermarks, storedBy := map[uint64]int64{}, map[int64]uint64{}
		for range 20 {
			start := random.Int64N(instantCount)
			epoch := api.Epoch{
				Host: "host", ID: 1 + random.Uint64N(6), Start: start,
				End: start + 1 + random.Int64N(instantCount-start),
			}
			claim := Claim{Epoch: epoch, Version: state.Hosts["host"].Version, Watermarks: maps.Clone(watermarks)}
			state = state.applyCommand(state.Index+1, Command{Claim: &claim})
			host := state.Hosts["host"]
			if ownership := host.GetOwnership(epoch.ID, epoch.Range()); ownership.Unowned || ownership.Contested {
				t.Fatalf("seed %d: %+v after the claim of %+v", seed, ownership, epoch)
			}
			for instant, owner := range storedBy {
				if findOwner(t, host, instant) != owner {
					t.Fatalf("seed %d: epoch %d lost instant %d, for which it has data", seed, owner, instant)
				}
			}
			if instant := start + random.Int64N(epoch.End-start); findOwner(t, host, instant) == epoch.ID {
				storedBy[instant], watermarks[epoch.ID] = epoch.ID, max(watermarks[epoch.ID], instant+1)
			}
		}
	}
}

func TestStaleFencesAndClaimsHaveNoEffect(t *testing.T) {
	first := api.Epoch{Host: "host", ID: 1, End: api.OpenEnd}
	second := api.Epoch{Host: "host", ID: 2, End: api.OpenEnd}
	state := (&State{}).applyCommand(1, Command{Claim: &Claim{Epoch: first}})
	state = state.applyCommand(2, Command{Claim: &Claim{Epoch: second}}).applyCommand(3,
		Command{Fence: &Fence{Host: "host"}})
	host := state.Hosts["host"]
	if host.Fenced || host.GetOwnership(2, timeline.Range{End: 9}) != (Ownership{Contested: true}) {
		t.Errorf("host = %+v, expected epoch 1 without a fence", host)
	}
}
