package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

const forkBit = 1 << 63

// copyKey names the capture of one epoch in one period.
type copyKey struct {
	periodIndex int
	epoch       uint64
}

// copyModel is one cluster whose imports, disputes, archiving and eviction are separate steps.
type copyModel struct {
	states    []*State
	hasObject map[copyKey]bool
}

func (m *copyModel) runStep(random *rand.Rand) {
	state, index := m.states[len(m.states)-1], random.IntN(revisedPeriodCount)
	span, owner := getModelPeriod(index), listServedEpochs(state)[index]
	spans, host := []timeline.Range{span}, state.Hosts["host"]
	isDisputed := len(host.ListRivalRanges(owner^forkBit, spans)) > 0
	switch choice := random.IntN(8); {
	case owner == 0:
		state = claimTime(state, uint64(10*index+1+random.IntN(2)), span)
	case choice < 2:
		state = applyNext(state, Command{RemoveEpoch: &Removal{"host", owner}})
	case choice == 2 && !isArchived(state, span):
		m.hasObject[copyKey{index, owner}] = true
		state = applyNext(state, Command{Archive: &ArchiveUpdate{Add: &ArchiveAddition{Captured: []EpochRanges{{"host", owner, spans}}}}})
	case choice == 3 && isArchived(state, span): // the verification writes the owner's object, but no rival's
		m.hasObject[copyKey{index, owner}] = true
		state = evictTime(state, owner, span)
	case choice >= 4 && choice < 7 && !isDisputed:
		state = applyNext(state, Command{Dispute: &DisputeUpdate{Host: "host", Dispute: Dispute{Owner: owner, Rival: owner ^ forkBit, Ranges: spans}}})
	case choice >= 4 && choice < 7:
		state = applyNext(state, Command{Prefer: &Preference{Host: "host", Epoch: owner ^ forkBit, Revises: true}})
	case choice == 7 && len(host.ClipArchive(span).Evicted) > 0:
		state = expireModelPeriod(state, index)
		delete(m.hasObject, copyKey{index, owner})
		delete(m.hasObject, copyKey{index, owner ^ forkBit})
	}
	m.states = append(m.states, state)
}

// checkOnlyCopies checks each capture that latest reads from the collectors, and that has no object. If survivor serves it too, restored
// does. If restored gives it the time, that is not evicted. Its loss is never reported as time that was not captured.
func (m *copyModel) checkOnlyCopies(t *testing.T, name string, restored, survivor, latest *State) {
	for index, epoch := range listServedEpochs(latest) {
		span := getModelPeriod(index)
		if epoch == 0 || m.hasObject[copyKey{index, epoch}] {
			continue
		}
		isServed, host := listServedEpochs(restored)[index] == epoch, restored.Hosts["host"]
		wasReadable := slices.ContainsFunc(survivor.Hosts["host"].ListReadable(span), func(owned Span) bool { return owned.Epoch == epoch })
		wasEvicted := listServedEpochs(survivor)[index] == epoch && !wasReadable
		if wasReadable && !isServed || isServed && !wasEvicted && len(host.ClipArchive(span).Evicted) > 0 {
			t.Errorf("%s: period %d of epoch %x is cleared or evicted: spans %v, evicted %v", name, index, epoch, host.Spans, host.Evicted)
		}
		if missing := restored.ListUnreadable("host", span); timeline.HasReason(missing, timeline.NotCaptured) {
			t.Errorf("%s: period %d of epoch %x lacks %v", name, index, epoch, missing)
		}
	}
}

func TestRecoveryKeepsTheOnlyCopyInGeneratedHistories(t *testing.T) {
	recoverState := func(state *State) *State { return applyNext(state, Command{}, Command{IsRecovery: true}) }
	for seed := uint64(0); seed < 3000 && !t.Failed(); seed++ {
		random := rand.New(rand.NewPCG(seed, 2))
		model := copyModel{[]*State{restoreAll(t, newTestState("first"))}, map[copyKey]bool{}}
		for range 1 + random.IntN(40) {
			model.runStep(random)
		}
		earlier, later := model.states[random.IntN(len(model.states))], model.states[len(model.states)-1]
		recovered := takeOverLater(t, recoverState(earlier), storeBackup(later, 1))
		model.checkOnlyCopies(t, "stale survivor", recovered, earlier, later)
		model.checkOnlyCopies(t, "repetition", takeOverLater(t, recovered, storeBackup(later, 1)), earlier, later)
		stale := takeOverLater(t, recoverState(later), storeBackup(earlier, 1))
		model.checkOnlyCopies(t, "stale backup", stale, later, later)
		for index, epoch := range listServedEpochs(later) {
			if served := listServedEpochs(recovered)[index]; served != 0 && epoch != 0 && served&^forkBit != epoch&^forkBit &&
				later.Hosts["host"].mergeRemovals(served).Index > earlier.Index {
				t.Errorf("period %d has the removed epoch %x, expected %x or none", index, served, epoch)
			}
		}
		for index, epoch := range listServedEpochs(later) {
			if missing := stale.ListUnreadable("host", getModelPeriod(index)); epoch == 0 && timeline.HasReason(missing, timeline.Unavailable) {
				t.Errorf("stale backup: period %d lacks %v, although nothing was lost", index, missing)
			}
		}
		if t.Failed() {
			t.Logf("seed %d", seed)
		}
	}
}

func TestLateBackupEvictsNoRivalThatThisClusterHasReceived(t *testing.T) {
	span := getModelPeriod(0)
	dispute := Command{Dispute: &DisputeUpdate{Host: "host", Dispute: Dispute{Owner: 1, Rival: 1 ^ forkBit, Ranges: []timeline.Range{span}}}}
	first := startProduction(t)
	second := applyNext(restoreAll(t, newTestState("second"), storeBackup(first, 1)), dispute)
	first = applyNext(first, dispute, Command{Prefer: &Preference{Host: "host", Epoch: 1 ^ forkBit}})
	readable := takeOverLater(t, second, storeBackup(first, 2)).Hosts["host"].ListReadable(timeline.Range{End: api.OpenEnd})
	if len(readable) != 1 || readable[0].Epoch != 1^forkBit {
		t.Errorf("readable spans %v, expected one of the preferred epoch", readable)
	}
}

func TestSourceRestoresNoCaptureThatItsSuccessorHasRejected(t *testing.T) {
	first, span := startProduction(t), getModelPeriod(0)
	second := restoreAll(t, newTestState("second"), storeBackup(first, 1))
	second.Protocol = 5 // whose Preference drops the archived time
	second = applyNext(second, Command{Dispute: &DisputeUpdate{Host: "host", Dispute: Dispute{Owner: 1, Rival: 1 ^ forkBit, Ranges: []timeline.Range{span}}}},
		Command{Prefer: &Preference{Host: "host", Epoch: 1 ^ forkBit}})
	restored := restoreAll(t, newTestState("third"), storeBackup(first, 1), storeBackup(second, 2))
	if missing := restored.ListUnreadable("host", span); !timeline.HasReason(missing, timeline.Unavailable) {
		t.Errorf("spans %v and missing %v, expected unavailable time", restored.Hosts["host"].Spans, missing)
	}
}
