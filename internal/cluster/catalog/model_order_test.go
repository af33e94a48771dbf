package catalog

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

func makeModel(version string, publishedAt int64) Model {
	return Model{ModelInfo: api.ModelInfo{Version: version, PublishedAt: time.Unix(publishedAt, 0).UTC()}}
}

// The latest backup was that of a test cluster, which lacks production's last two publications.
func TestUpgradeOrdersTheModelsThatProtocol5HasRestored(t *testing.T) {
	first, second, third, own := makeModel("first", 2), makeModel("second", 3), makeModel("third", 4), makeModel("own", 1)
	result, err := json.Marshal(own.ModelInfo)
	testutil.NoError(t, err)
	state := applyNext(&State{ClusterID: "successor", Protocol: 5}, Command{Publish: &own, Request: &Request{ID: "request", Result: result}})
	for _, model := range []Model{second, first, third} {
		state = applyNext(state, Command{Archive: &ArchiveUpdate{Inherit: &model}})
	}
	state = applyNext(state, makeAttachment(startProduction(t).MakeBackup()), Command{Upgrade: &Upgrade{Protocol: 6}})
	inherited := state.ListInheritedModels([]StoredBackup{
		{ClusterID: "test", Backup: Backup{Models: []Model{first, second}}},
		{ClusterID: "production", Backup: Backup{Models: []Model{second, third, makeModel("first", 5)}}},
		{ClusterID: "later test", Backup: Backup{Models: []Model{own, makeModel("second", 6)}}},
	})
	var versions []string
	for _, model := range applyNext(state, Command{Archive: &ArchiveUpdate{Restore: &Restoration{InheritedModels: inherited}}}).Models {
		versions = append(versions, model.Version)
	}
	if expected := []string{"second", "third", "first", "own"}; !slices.Equal(versions, expected) {
		t.Errorf("the models are %v, expected %v", versions, expected)
	}
}

func TestCaptureThatProtocol5HasRejectedCanBePreferredAfterTheUpgrade(t *testing.T) {
	ranges := []timeline.Range{getModelPeriod(0)}
	for name, isExpired := range map[string]bool{"retained": false, "expired": true} {
		state := applyNext(startProduction(t), Command{ReleaseHold: "hold"})
		state.Protocol = 5 // whose Preference drops the archived time
		state = applyNext(state, Command{Dispute: &DisputeUpdate{Host: "host", Dispute: Dispute{Owner: 1, Rival: 1 ^ forkBit, Ranges: ranges}}},
			Command{Prefer: &Preference{Host: "host", Epoch: 1 ^ forkBit}}, Command{Upgrade: &Upgrade{Protocol: 6}})
		if isExpired { // the preferred capture had no segments any more
			state = applyNext(state, Command{Expire: &Expiry{Cutoff: 1, Ranges: []EpochRanges{{"host", 1 ^ forkBit, ranges}}}})
		}
		found := state.NewFoundObjects(state.CollectDisputes(nil))
		found.AddFound(EpochRanges{"host", 1, ranges}, Period{Clusters: []string{state.ClusterID}})
		state = applyNext(state, listRestorations(t, state, found.MakeBackup(), false, Ancestry{})...)
		if served := listServedEpochs(state)[0]; served == 1 {
			t.Errorf("%s: the rejected capture is served", name)
		}
		state = applyNext(state, Command{Prefer: &Preference{Host: "host", Epoch: 1, Revises: true}})
		if listServedEpochs(state)[0] != 1 || !isArchived(state, ranges[0]) {
			t.Errorf("%s: host %+v, expected the archived time of epoch 1", name, state.Hosts["host"])
		}
	}
}
