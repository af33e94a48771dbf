package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

const revisedPeriodCount = 3

// listServedEpochs returns, by period, the epoch whose packets state serves, or 0.
func listServedEpochs(state *State) (epochs [revisedPeriodCount]uint64) {
	for index := range epochs {
		for _, span := range state.Hosts["host"].ListRetained(getModelPeriod(index)) {
			epochs[index] = span.Epoch
		}
	}
	return epochs
}

// runDecisions returns state, and the states after each of count random imports, removals, preferences, holds and releases.
func runDecisions(random *rand.Rand, state *State, count int) []*State {
	states := []*State{state}
	for range count {
		index := random.IntN(revisedPeriodCount)
		span, owner, epoch := getModelPeriod(index), listServedEpochs(state)[index], uint64(10*index+1+random.IntN(3))
		switch choice := random.IntN(6); {
		case owner == 0:
			state = evictTime(claimTime(state, epoch, span), epoch, span)
		case choice < 3:
			state = applyNext(state, Command{RemoveEpoch: &Removal{"host", owner}})
		case choice == 3: // between the owner and its clone
			rival := owner ^ 1<<63
			state = applyNext(state, Command{Dispute: &DisputeUpdate{Host: "host", Dispute: Dispute{Owner: owner, Rival: rival, Ranges: []timeline.Range{span}}}},
				Command{Archive: &ArchiveUpdate{Rewrite: &ArchiveAddition{Captured: []EpochRanges{{"host", rival, []timeline.Range{span}}}}}},
				Command{Prefer: &Preference{Host: "host", Epoch: rival, Revises: true}})
		case choice == 4 && len(state.Holds) > 0:
			state = applyNext(state, Command{ReleaseHold: state.Holds[0].ID})
		case choice == 4:
			state = applyNext(state, Command{AddHold: &api.Hold{
				ID: fmt.Sprint(state.ClusterID, state.Index), Start: time.Unix(0, span.Start).UTC(), End: time.Unix(0, span.End).UTC(),
			}})
		}
		states = append(states, state)
	}
	return states
}

// takeOverLater adds a backup that continues the history of state.
func takeOverLater(t *testing.T, state *State, later StoredBackup) *State {
	merged := MergeBackups([]StoredBackup{later}, timeline.MaxTime)
	state.AddRevised(&merged, later)
	isOwn, result := later.ClusterID == state.ClusterID, state.Archive.Ancestry
	if isOwn {
		result.AddPositions(later.Positions)
	}
	return applyNext(state, listRestorations(t, state, merged, isOwn, result)...)
}

// checkServed compares the periods of which expected has packets, and the others unless isPartial.
func checkServed(t *testing.T, name string, actual, expected *State, isPartial bool) {
	for index, epoch := range listServedEpochs(expected) {
		served := listServedEpochs(actual)[index]
		if (epoch != 0 || !isPartial) && served != epoch || served != 0 && !isArchived(actual, getModelPeriod(index)) {
			t.Errorf("%s: period %d has epoch %d, expected %d:\n%+v\n%+v", name, index, served, epoch, actual.Hosts["host"], expected.Hosts["host"])
		}
	}
	for _, hold := range expected.Holds {
		if !slices.ContainsFunc(actual.Holds, func(other api.Hold) bool { return other.ID == hold.ID }) {
			t.Errorf("%s: hold %s is absent", name, hold.ID)
		}
	}
}

func runGeneratedDecisions(t *testing.T, check func(random *rand.Rand, earlier, later *State)) {
	for seed := uint64(0); seed < 1000 && !t.Failed(); seed++ {
		random := rand.New(rand.NewPCG(seed, 1))
		states := runDecisions(random, restoreAll(t, newTestState("first")), 1+random.IntN(24))
		if check(random, states[random.IntN(len(states))], states[len(states)-1]); t.Failed() {
			t.Logf("seed %d", seed)
		}
	}
}

func TestLateBackupReplacesAnEarlierOneInGeneratedHistories(t *testing.T) {
	runGeneratedDecisions(t, func(_ *rand.Rand, earlier, later *State) {
		restored := takeOverLater(t, restoreAll(t, newTestState("second"), storeBackup(earlier, 1)), storeBackup(later, 2))
		checkServed(t, "late backup", restored, later, false)
		checkServed(t, "repetition", takeOverLater(t, restored, storeBackup(later, 2)), later, false)
		checkServed(t, "next restore", restoreAll(t, newTestState("third"), storeBackup(restored, 3), storeBackup(later, 2)), later, false)
	})
}

func TestRecoveryReachesTheLaterStateInGeneratedHistories(t *testing.T) {
	recoverState := func(state *State) *State { return applyNext(state, Command{}, Command{IsRecovery: true}) }
	runGeneratedDecisions(t, func(_ *rand.Rand, earlier, later *State) {
		// A hold of the survivor stays even if it was released, and keeps time that no other capture has taken.
		checkServed(t, "stale survivor", takeOverLater(t, recoverState(earlier), storeBackup(later, 1)), later, len(earlier.Holds) > 0)
		checkServed(t, "stale backup", takeOverLater(t, recoverState(later), storeBackup(earlier, 1)), later, false)
		checkServed(t, "skipped backup", takeOverLater(t, takeOverLater(t, recoverState(earlier), storeBackup(earlier, 1)), storeBackup(later, 2)),
			later, len(earlier.Holds) > 0)
	})
}

func TestClusterThatRanLastDecidesInGeneratedHistories(t *testing.T) {
	runGeneratedDecisions(t, func(random *rand.Rand, earlier, later *State) {
		states := runDecisions(random, restoreAll(t, newTestState("second"), storeBackup(earlier, 1)), 12)
		second, retired := states[len(states)-1], storeBackup(earlier, 1)
		retired.Outlived["second"] = 2
		migrated := restoreAll(t, newTestState("third"), retired, storeBackup(second, 3))
		if checkServed(t, "migration", migrated, second, false); len(migrated.Holds) != len(second.Holds) {
			t.Errorf("holds %v after a migration, expected %v", migrated.Holds, second.Holds)
		}
		checkServed(t, "test", restoreAll(t, newTestState("third"), storeBackup(later, 4), storeBackup(second, 3)), later, true)
	})
}

func TestRestoreExpectsOnlyAnAgentThatWasLive(t *testing.T) {
	live := evictTime(claimTime(restoreAll(t, newTestState("first")), 1, timeline.Range{End: api.OpenEnd}), 1, getModelPeriod(0))
	retired, future := storeBackup(live, 1), timeline.Range{Start: timeline.MaxTime, End: api.OpenEnd}
	second := restoreAll(t, newTestState("second"), retired)
	if spans := second.Hosts["host"].ClipSpans(future); !slices.Equal(spans, []Span{{Range: future, Epoch: 1}}) {
		t.Fatalf("spans %v since the restore, expected an open one of epoch 1", spans)
	}
	second = applyNext(claimTime(second, 1, timeline.Range{End: api.OpenEnd}), Command{EndEpoch: &api.Epoch{Host: "host", ID: 1, End: PeriodLength}})
	retired.Outlived["second"] = 2
	if host := restoreAll(t, newTestState("third"), retired, storeBackup(second, 3)).Hosts["host"]; len(host.ClipSpans(future))+len(host.Unarchived) > 0 {
		t.Errorf("host %+v, expected no time after the end of its epoch", host)
	}
}
