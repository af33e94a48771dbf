package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

func recoverAt(state *State, recoveredAt int64) *State {
	return applyNext(state, Command{}, Command{IsRecovery: true, RecoveredAt: recoveredAt})
}

// adoptAll returns state after the report of a collector that has the segments of every epoch, also of removed and rejected ones.
func adoptAll(state *State) *State {
	var stored []EpochRanges
	for index := range revisedPeriodCount {
		for _, epoch := range []uint64{uint64(10*index + 1), uint64(10*index + 2)} {
			ranges := []timeline.Range{getModelPeriod(index)}
			stored = append(stored, EpochRanges{"host", epoch, ranges}, EpochRanges{"host", epoch ^ forkBit, ranges})
		}
	}
	return applyNext(state, Command{Archive: &ArchiveUpdate{Adopt: stored}})
}

// checkEqualReads checks that actual serves what expected does, with the same disputes, and nothing that expected has removed.
func checkEqualReads(t *testing.T, name string, actual, expected *State) {
	for index, epoch := range listServedEpochs(expected) {
		span := getModelPeriod(index)
		if len(clipRanges(expected.Hosts["host"].Expired, span)) > 0 {
			continue // a recovery may repeat an expiry later
		}
		served := listServedEpochs(actual)[index]
		if served != epoch || len(actual.ListRepeated("host", span)) != len(expected.ListRepeated("host", span)) {
			t.Errorf("%s: period %d has epoch %x and the disputes %v, expected %x and %v", name, index, served, actual.Hosts["host"].Disputes,
				epoch, expected.Hosts["host"].Disputes)
		}
	}
}

// runCopySteps returns state, and the states after up to 25 steps of a copyModel.
func runCopySteps(random *rand.Rand, state *State) []*State {
	model := copyModel{[]*State{state}, map[copyKey]bool{}}
	for range random.IntN(26) {
		model.runStep(random)
	}
	return model.states
}

func TestRecoveriesInARowReachTheLatestStateInGeneratedHistories(t *testing.T) {
	for seed := uint64(0); seed < 600 && !t.Failed(); seed++ {
		random := rand.New(rand.NewPCG(seed, 3))
		pickState := func(states []*State) *State { return states[random.IntN(len(states))] }
		check := func(name string, survivor *State, recoveredAt int64, backup, expected *State) {
			checkEqualReads(t, name, adoptAll(takeOverLater(t, recoverAt(survivor, recoveredAt), storeBackup(backup, 1))), expected)
		}
		first := runCopySteps(random, restoreAll(t, newTestState("cluster")))
		latest, recovered := first[len(first)-1], recoverAt(pickState(first), 1)
		unadopted := takeOverLater(t, recovered, storeBackup(latest, 1))
		second := runCopySteps(random, adoptAll(unadopted))
		checkEqualReads(t, "stale survivor", second[0], latest)
		check("stale backup", latest, 1, pickState(first), latest)
		check("interrupted restoration", applyNext(recovered, slices.Repeat([]Command{{}}, random.IntN(40))...), 2, latest, latest)
		check("before the adoption", pickState(first), 2, unadopted, latest)
		check("before the next backup", second[len(second)-1], 2, latest, second[len(second)-1])
		for name, survivor := range map[string]*State{"first history": pickState(first), "unrestored": recovered, "second history": pickState(second)} {
			check("survivor of the "+name, survivor, 2, second[len(second)-1], second[len(second)-1])
		}
		// The operator has recovered on a stale survivor while the backup was stale too, and repeats that on the latest one.
		check("corrected choice", latest, 2, takeOverLater(t, recovered, storeBackup(pickState(first), 1)), latest)
		if t.Failed() {
			t.Logf("seed %d", seed)
		}
	}
}

func TestRecoveryServesNoCaptureThatABackupOfProtocol5HasRejected(t *testing.T) {
	survivor, span := startProduction(t), getModelPeriod(0)
	survivor.Protocol = 5 // whose Preference has no index, and drops the archived time
	latest := applyNext(survivor, Command{Dispute: &DisputeUpdate{Host: "host", Dispute: Dispute{Owner: 1, Rival: 1 ^ forkBit, Ranges: []timeline.Range{span}}}},
		Command{Prefer: &Preference{Host: "host", Epoch: 1 ^ forkBit}}).Hosts["host"]
	backup := StoredBackup{Backup: Backup{Hosts: map[string]Host{"host": {Disputes: latest.Disputes}}}, ClusterID: survivor.ClusterID}
	recovered := takeOverLater(t, applyNext(recoverAt(survivor, 1), Command{Upgrade: &Upgrade{Protocol: api.ProtocolVersion}}), backup)
	if missing := recovered.ListUnreadable("host", span); !timeline.HasReason(missing, timeline.Unavailable) {
		t.Errorf("spans %v and missing %v, expected unavailable time", recovered.Hosts["host"].Spans, missing)
	}
	if served := listServedEpochs(adoptAll(recovered))[0]; served != 1^forkBit {
		t.Errorf("epoch %x is served after the adoption, expected the preferred one", served)
	}
}
