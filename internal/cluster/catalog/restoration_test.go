package catalog

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// modelPeriodCount is the number of periods in which a generated history has time. Each period is one instant of the model.
const modelPeriodCount = 6

func getModelPeriod(index int) timeline.Range { return GetPeriod(int64(index) * PeriodLength) }

func newTestState(clusterID string) *State {
	return &State{ClusterID: clusterID, Protocol: api.ProtocolVersion}
}

// listRestorations returns the commands that add backup to state, after an encoding as in the log.
func listRestorations(t *testing.T, state *State, backup Backup, isOwn bool, result Ancestry) (commands []Command) {
	parts := []Restoration{}
	for _, part := range SplitBackup(backup) {
		parts = append(parts, Restoration{Backup: part, IsOwn: isOwn})
	}
	for _, part := range append(parts, Restoration{Result: &result}) {
		part.PreviousIndex = state.GetArchive().RestoredIndex
		encoded, err := json.Marshal(Command{Archive: &ArchiveUpdate{Restore: &part}})
		if err != nil || len(encoded) > MaxCommandSize {
			t.Fatalf("a command of %d bytes (%v), expected at most %d", len(encoded), err, MaxCommandSize)
		}
		var command Command
		testutil.NoError(t, json.Unmarshal(encoded, &command))
		commands = append(commands, command)
	}
	return commands
}

func restoreAll(t *testing.T, state *State, backups ...StoredBackup) *State {
	result := Ancestry{Sources: map[string]int64{}}
	for _, backup := range backups {
		result.Sources[backup.ClusterID] = backup.WrittenAt
	}
	merged := MergeBackups(backups, timeline.MaxTime)
	result.AddHolds(merged.Holds)
	return applyNext(state, listRestorations(t, state, merged, false, result)...)
}

func storeBackup(state *State, writtenAt int64) StoredBackup {
	return StoredBackup{state.MakeBackup(), state.ClusterID, writtenAt, map[string]int64{}}
}

func claimTime(state *State, epoch uint64, span timeline.Range) *State {
	return applyNext(state, Command{Claim: &Claim{Epoch: api.Epoch{Host: "host", ID: epoch, Start: span.Start, End: span.End},
		Version: state.Hosts["host"].Version, Renewal: &Renewal{Range: span, Epoch: epoch}}})
}

func evictTime(state *State, epoch uint64, span timeline.Range) *State {
	ranges := []EpochRanges{{"host", epoch, []timeline.Range{span}}}
	return applyNext(state, Command{Archive: &ArchiveUpdate{Add: &ArchiveAddition{Captured: ranges}}},
		Command{Expire: &Expiry{Cutoff: 1, Ranges: ranges, EvictsOnly: true}})
}

func expireModelPeriod(state *State, index int) *State {
	start := getModelPeriod(index).Start
	return applyNext(state, Command{Archive: &ArchiveUpdate{Expire: &PeriodVersion{start, state.Archive.Periods[start].Index}}})
}

func isArchived(state *State, span timeline.Range) bool {
	return len(state.Hosts["host"].ClipArchive(span).Archived) > 0
}

// historyModel is up to three clusters on one bucket. Each starts from the backups of the earlier ones, which continue.
type historyModel struct {
	states    []*State
	writtenAt []int64
	// objects says, by cluster and period, whether that cluster's object exists.
	objects [3][modelPeriodCount]bool
}

func (m *historyModel) listBackups() (backups []StoredBackup) {
	for i, state := range m.states {
		backups = append(backups, storeBackup(state, m.writtenAt[i]))
	}
	return backups
}

func (m *historyModel) runStep(t *testing.T, random *rand.Rand, now int64) {
	if len(m.states) == 0 || len(m.states) < 3 && random.IntN(8) == 0 {
		state := newTestState(fmt.Sprint("cluster-", len(m.states)))
		if random.IntN(2) == 0 { // an agent connects first, and its old time expires
			span := getModelPeriod(random.IntN(modelPeriodCount))
			state = applyNext(claimTime(state, 1, span), Command{Expire: &Expiry{Cutoff: 1, Ranges: []EpochRanges{{"host", 1, []timeline.Range{span}}}}})
		}
		m.states, m.writtenAt = append(m.states, restoreAll(t, state, m.listBackups()...)), append(m.writtenAt, now)
		return
	}
	cluster, index := random.IntN(len(m.states)), random.IntN(modelPeriodCount)
	state, span := m.states[cluster], getModelPeriod(index)
	switch random.IntN(7) {
	case 0:
		if !isArchived(state, span) {
			state = claimTime(state, 1, span)
		}
	case 1, 2:
		if !isArchived(state, span) {
			state, m.objects[cluster][index] = evictTime(claimTime(state, 1, span), 1, span), true
		}
	case 3, 4:
		state = expireModelPeriod(state, index)
		m.objects[cluster][index] = m.objects[cluster][index] && isArchived(state, span)
	case 5:
		state = applyNext(state, Command{AddHold: &api.Hold{ID: fmt.Sprint(index), Start: time.Unix(0, span.Start).UTC(), End: time.Unix(0, span.End).UTC()}})
	case 6:
		state = applyNext(state, Command{Publish: &Model{ModelInfo: api.ModelInfo{Version: fmt.Sprint(now), PublishedAt: time.Unix(now, 0).UTC()}}},
			Command{Revoke: &api.Revocation{Serial: fmt.Sprint(now)}})
	}
	m.states[cluster], m.writtenAt[cluster] = state, now
}

func (m *historyModel) checkRestored(t *testing.T, restored *State) {
	for index := range modelPeriodCount {
		span, hasObject, wasOwned := getModelPeriod(index), false, false
		for cluster, state := range m.states {
			hasObject, wasOwned = hasObject || m.objects[cluster][index], wasOwned || len(state.Hosts["host"].ClipSpans(span)) > 0
			if m.objects[cluster][index] && !slices.Contains(restored.Archive.Periods[span.Start].Clusters, state.ClusterID) {
				t.Errorf("period %d does not list %s, which has its object", index, state.ClusterID)
			}
		}
		missing := restored.ListUnreadable("host", span)
		if hasObject && (len(missing) > 0 || len(restored.Hosts["host"].ClipArchive(span).Evicted) == 0) {
			t.Errorf("period %d has an object, but lacks %v", index, missing)
		} else if wasOwned && timeline.HasReason(missing, timeline.NotCaptured) {
			t.Errorf("period %d had an owner, but lacks %v", index, missing)
		}
	}
	trialCount := len(removeMatches(restored.Models, func(model Model) bool { return !model.IsTrial }))
	for index, models := range [][]Model{restored.Models[:trialCount], restored.Models[trialCount:]} {
		if !slices.IsSortedFunc(models, func(a, b Model) int { return a.PublishedAt.Compare(b.PublishedAt) }) ||
			slices.ContainsFunc(models, func(model Model) bool { return model.IsTrial != (index == 0) }) {
			t.Errorf("the models %v are not those of trials and then the others, each in order of publication", restored.Models)
		}
	}
	// Neither the first cluster nor the one that ran last is a trial.
	for _, state := range []*State{m.states[0], m.states[slices.Index(m.writtenAt, slices.Max(m.writtenAt))]} {
		for _, model := range state.Models {
			if !model.IsTrial && slices.ContainsFunc(restored.Models[:trialCount], func(other Model) bool { return other.Version == model.Version }) {
				t.Errorf("model %s of %s counts as that of a trial", model.Version, state.ClusterID)
			}
		}
	}
	for _, state := range m.states {
		for _, hold := range state.Holds {
			if !slices.ContainsFunc(restored.Holds, func(other api.Hold) bool { return other.ID == hold.ID }) {
				t.Errorf("hold %s of %s is absent", hold.ID, state.ClusterID)
			}
		}
		for _, model := range state.Models {
			if !slices.ContainsFunc(restored.Models, func(other Model) bool { return other.Version == model.Version }) ||
				restored.Revocations[model.Version].Serial == "" {
				t.Errorf("model or revocation %s of %s is absent", model.Version, state.ClusterID)
			}
		}
	}
}

func TestRestorationIsTheUnionOfGeneratedHistories(t *testing.T) {
	for seed := uint64(0); seed < 1000 && !t.Failed(); seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		var model historyModel
		for now := range int64(40) {
			model.runStep(t, random, now+1)
		}
		backups := model.listBackups()
		restored := restoreAll(t, newTestState("successor"), backups...)
		model.checkRestored(t, restored)

		random.Shuffle(len(backups), func(i, j int) { backups[i], backups[j] = backups[j], backups[i] })
		interrupted := newTestState("successor")
		commands := listRestorations(t, interrupted, MergeBackups(backups, timeline.MaxTime), false, Ancestry{})
		repeated := restoreAll(t, applyNext(interrupted, commands[:len(commands)-1]...), backups...)
		if actual, expected := repeated.MakeBackup(), restored.MakeBackup(); !reflect.DeepEqual(actual.Hosts, expected.Hosts) ||
			!reflect.DeepEqual(actual.Holds, expected.Holds) || !reflect.DeepEqual(actual.Models, expected.Models) {
			t.Errorf("a repetition in another order gives %+v, expected %+v", actual, expected)
		}
		if t.Failed() {
			t.Logf("seed %d", seed)
		}
	}
}

// startProduction returns a cluster in which epoch 1 has the evicted period 0, under one hold.
func startProduction(t *testing.T) *State {
	state := evictTime(claimTime(restoreAll(t, newTestState("production")), 1, getModelPeriod(0)), 1, getModelPeriod(0))
	return applyNext(state, Command{AddHold: &api.Hold{ID: "hold", Start: time.Unix(0, 0), End: time.Unix(1, 0)}})
}

func TestStaleBackupRestoresNoTimeThatItsWriterHasExpired(t *testing.T) {
	production := applyNext(startProduction(t), Command{ReleaseHold: "hold"})
	stale := restoreAll(t, newTestState("test"), storeBackup(production, 1))
	restored := restoreAll(t, newTestState("successor"), storeBackup(expireModelPeriod(production, 0), 2), storeBackup(stale, 3))
	if missing := restored.ListUnreadable("host", getModelPeriod(0)); !timeline.HasReason(missing, timeline.Expired) {
		t.Errorf("missing %v, expected expired time", missing)
	}
}

func TestOnlyASuccessorReplacesTheEpochsAndHoldsOfItsSource(t *testing.T) {
	production := startProduction(t)
	second := applyNext(restoreAll(t, newTestState("second"), storeBackup(production, 1)),
		Command{ReleaseHold: "hold"}, Command{RemoveEpoch: &Removal{"host", 1}})
	second = evictTime(claimTime(second, 2, getModelPeriod(0)), 2, getModelPeriod(0))
	storeIdle := func(seenAt int64) StoredBackup {
		backup := storeBackup(production, 1)
		backup.Outlived["second"] = seenAt
		return backup
	}
	for name, test := range map[string]struct {
		production StoredBackup
		epoch      uint64
		holdCount  int
	}{
		"lost":             {storeBackup(production, 1), 2, 0},
		"running":          {storeBackup(production, 4), 1, 1},
		"running and idle": {storeIdle(3), 1, 1},
		"retired":          {storeBackup(production, 2), 2, 0},
		"retired and idle": {storeIdle(2), 2, 0},
	} {
		restored := restoreAll(t, newTestState("third"), test.production, storeBackup(second, 3))
		if spans := restored.Hosts["host"].Spans; len(spans) != 1 || spans[0].Epoch != test.epoch || len(restored.Holds) != test.holdCount {
			t.Errorf("%s: spans %v and %d holds, expected epoch %d and %d", name, spans, len(restored.Holds), test.epoch, test.holdCount)
		}
	}
}

func TestRecoveryTakesOverATakeoverFromItsOwnBackup(t *testing.T) {
	survivor := claimTime(restoreAll(t, newTestState("production")), 1, timeline.Range{End: api.OpenEnd})
	latest := evictTime(evictTime(claimTime(survivor, 2, timeline.Range{Start: PeriodLength, End: api.OpenEnd}), 1, getModelPeriod(0)), 2, getModelPeriod(1))
	survivor = applyNext(survivor, Command{IsRecovery: true})
	if !survivor.NeedsRestoration() {
		t.Fatal("the recovered state needs no restoration")
	}
	recovered := applyNext(survivor, listRestorations(t, survivor, MergeBackups([]StoredBackup{storeBackup(latest, 1)}, timeline.MaxTime), true, Ancestry{})...)
	span := timeline.Range{End: 2 * PeriodLength}
	if host := recovered.Hosts["host"]; recovered.NeedsRestoration() || recovered.GetCoverageVersion(span) != latest.GetCoverageVersion(span) ||
		!slices.Equal(host.Archived, []timeline.Range{span}) || !slices.Equal(host.Evicted, []timeline.Range{getModelPeriod(1)}) {
		t.Errorf("host %+v, expected both periods archived, and only that evicted of which the survivor can have no segment", host)
	}
}

func TestLargeBackupIsRestoredAndALateCopyIsIgnored(t *testing.T) {
	production := startProduction(t)
	for index := range 160 {
		production = applyNext(production, Command{AddHold: &api.Hold{ID: fmt.Sprint(index), Note: strings.Repeat("n", 110_000)}})
	}
	state := newTestState("successor")
	commands := listRestorations(t, state, MergeBackups([]StoredBackup{storeBackup(production, 1)}, 0), false, Ancestry{})
	state = applyNext(applyNext(applyNext(state, commands...), Command{ReleaseHold: "hold"}), commands...)
	if len(state.Holds) != 160 {
		t.Errorf("%d holds, expected 160", len(state.Holds))
	}
}

func TestReplayedAttachmentRegainsTheTimeThatItHadExpired(t *testing.T) {
	production, span := startProduction(t), getModelPeriod(0)
	damaged := applyNext(claimTime(&State{ClusterID: "successor", Protocol: 5}, 1, span),
		Command{Expire: &Expiry{Cutoff: 1, Ranges: []EpochRanges{{"host", 1, []timeline.Range{span}}}}},
		makeAttachment(production.MakeBackup()), Command{Upgrade: &Upgrade{Protocol: 6}})
	if isArchived(damaged, span) || !damaged.NeedsRestoration() {
		t.Fatalf("the replay gives %+v, expected expired time and a pending restoration", damaged.Hosts["host"])
	}
	merged := MergeBackups([]StoredBackup{storeBackup(damaged, 2), storeBackup(production, 1)}, 0)
	repaired := applyNext(damaged, listRestorations(t, damaged, damaged.SelectRevivable(merged), false, Ancestry{})...)
	if host := repaired.Hosts["host"]; !slices.Equal(host.Evicted, []timeline.Range{span}) || len(host.Expired) > 0 {
		t.Errorf("host %+v, expected %v evicted", host, span)
	}
}

func TestModelOfATestClusterDoesNotReplaceThatOfItsSource(t *testing.T) {
	publish := func(state *State, version string, publishedAt int64) *State {
		return applyNext(state, Command{Publish: &Model{ModelInfo: api.ModelInfo{Version: version, PublishedAt: time.Unix(publishedAt, 0).UTC()}}})
	}
	checkOrder := func(name string, state *State, expected ...string) {
		var versions []string
		for _, model := range state.Models {
			versions = append(versions, model.Version)
		}
		if !slices.Equal(versions, expected) {
			t.Errorf("%s: the models are %v, expected %v", name, versions, expected)
		}
	}
	source := publish(publish(startProduction(t), "old", 1), "current", 2)
	second := publish(publish(restoreAll(t, newTestState("second"), storeBackup(source, 3)), "old", 4), "new", 5)
	test := []StoredBackup{storeBackup(source, 7), storeBackup(second, 6)}
	successor := restoreAll(t, newTestState("successor"), test...)
	checkOrder("test", successor, "new", "old", "current")
	checkOrder("second restore", restoreAll(t, newTestState("last"), append(test, storeBackup(successor, 8))...), "new", "old", "current")
	checkOrder("migration", restoreAll(t, newTestState("successor"), storeBackup(source, 6), storeBackup(second, 7)), "current", "old", "new")
	withAgents := evictTime(claimTime(second, 2, getModelPeriod(1)), 2, getModelPeriod(1))
	checkOrder("migration beside an idle source", restoreAll(t, newTestState("successor"), storeBackup(source, 7), storeBackup(withAgents, 6)),
		"current", "old", "new")
}

func TestMoveAndEvictionExcludeEachOther(t *testing.T) {
	span := getModelPeriod(0)
	ranges := []EpochRanges{{"host", 1, []timeline.Range{span}}}
	state := applyNext(claimTime(restoreAll(t, newTestState("cluster")), 1, span), Command{Archive: &ArchiveUpdate{Add: &ArchiveAddition{Captured: ranges}}})
	move, evict := Command{Archive: &ArchiveUpdate{Move: true}}, Command{Expire: &Expiry{Cutoff: 1, Ranges: ranges, EvictsOnly: true, RequiresUnmarked: true}}
	if moved := applyNext(state, move, evict); !moved.Archive.IsMarked || moved.HasEvicted() {
		t.Errorf("after a move and an eviction, IsMarked is %t and HasEvicted %t", moved.Archive.IsMarked, moved.HasEvicted())
	}
	if evicted := applyNext(state, evict, move); evicted.Archive.IsMarked || !evicted.HasEvicted() {
		t.Errorf("after an eviction and a move, IsMarked is %t and HasEvicted %t", evicted.Archive.IsMarked, evicted.HasEvicted())
	}
}

func TestAttachmentWithoutABackupOutlastsTheUpgrade(t *testing.T) {
	upgrade := Command{Upgrade: &Upgrade{Protocol: api.ProtocolVersion}}
	earlier := &State{ClusterID: "cluster", Protocol: 5}
	if upgraded := applyNext(earlier, Command{Archive: &ArchiveUpdate{Attach: &Backup{}}}, upgrade); !upgraded.HasAttachment() || !upgraded.NeedsRestoration() {
		t.Errorf("HasAttachment is %t and NeedsRestoration %t, expected both", upgraded.HasAttachment(), upgraded.NeedsRestoration())
	}
	if applyNext(earlier, upgrade, Command{Archive: &ArchiveUpdate{Restore: &Restoration{}}}).HasAttachment() {
		t.Error("a part of the first restoration counts as an attachment")
	}
}

func TestInheritedFutureCaptureDoesNotMakeAMigrationATrial(t *testing.T) {
	archiveTime := func(state *State, host string, epoch uint64, period int) *State {
		span := getModelPeriod(period)
		claim := Claim{Epoch: api.Epoch{Host: host, ID: epoch, Start: span.Start, End: span.End}, Version: state.Hosts[host].Version}
		addition := ArchiveAddition{Captured: []EpochRanges{{host, epoch, []timeline.Range{span}}}}
		return applyNext(state, Command{Claim: &claim}, Command{Archive: &ArchiveUpdate{Add: &addition}})
	}
	now := getModelPeriod(5).Start
	source := archiveTime(archiveTime(restoreAll(t, newTestState("source")), "host", 1, 2), "ahead", 2, 9)
	for _, test := range []struct {
		host    string
		period  int
		isTrial bool
	}{{"host", 3, false}, {"ahead", 3, false}, {"new", 3, false}, {"host", 1, true}, {"new", 1, true}} {
		fork := archiveTime(restoreAll(t, newTestState("fork"), storeBackup(source, now)), test.host, 3, test.period)
		backups := []StoredBackup{storeBackup(fork, now+1), storeBackup(source, now+2)}
		if isTrial := backups[0].isTrial(backups); isTrial != test.isTrial {
			t.Errorf("with period %d of host %q, isTrial is %t, expected %t", test.period, test.host, isTrial, test.isTrial)
		}
	}
}

func TestSecondRecoveryKeepsAHoldThatTheFirstHasRestored(t *testing.T) {
	applyRequest := func(state *State, command Command) *State {
		command.Request = &Request{ID: fmt.Sprint(state.Index), BaseIndex: state.Index}
		return applyNext(state, command)
	}
	recordRecovery := func(state *State, recoveredAt int64) *State {
		recovered := *state
		recovered.Index++
		recovered.RecoveryIndex = recovered.Index
		recovered.Recoveries = append(slices.Clip(state.Recoveries), Recovery{Time: recoveredAt, Index: recovered.Index})
		return &recovered
	}
	restoreOwn := func(state, source *State) *State {
		backup := storeBackup(source, 1)
		merged := MergeBackups([]StoredBackup{backup}, timeline.MaxTime)
		state.AddRevised(&merged, backup)
		return applyNext(state, listRestorations(t, state, merged, false, state.Archive.Ancestry)...)
	}
	create, release := Command{AddHold: &api.Hold{ID: "hold"}}, Command{ReleaseHold: "hold"}
	released := applyRequest(applyRequest(restoreAll(t, newTestState("cluster")), create), release)
	survivor := recordRecovery(released, 1)
	restored := restoreOwn(survivor, applyRequest(released, create))
	if len(restored.Holds) != 1 {
		t.Fatalf("the holds after the first recovery are %v, expected one", restored.Holds)
	}
	if holds := restoreOwn(recordRecovery(survivor, 2), restored).Holds; len(holds) != 1 {
		t.Errorf("the holds of a survivor without the restoration are %v, expected one", holds)
	}
	if holds := restoreOwn(recordRecovery(applyRequest(restored, release), 2), restored).Holds; len(holds) != 0 {
		t.Errorf("the holds of a survivor with a later release are %v, expected none", holds)
	}
}
