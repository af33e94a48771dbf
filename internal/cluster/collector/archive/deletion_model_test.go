package archive_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
)

const (
	firstDeletionSeed = 71000
	deletionStepCount = 30
	// importTileCount makes the second import span two periods.
	importTileCount = 6
)

// importModel is what the cluster must serve of one fixed range.
type importModel struct {
	epoch  api.Epoch // its ID is 0 while the range has no owner
	holdID string
	// isLost says that the objects were destroyed after the eviction, and that no import has followed.
	isLost bool
}

func (m *importModel) runStep(f *fixture, random *rand.Rand, startTile int) {
	t, span := f.t, makeRange(startTile, startTile+importTileCount)
	switch choice := random.IntN(4); {
	case m.epoch.ID == 0 || choice == 0:
		if m.epoch.ID == 0 { // possibly an epoch that was removed
			m.epoch = makeEpoch("host", uint64(10*startTile+1+random.IntN(2)), startTile, startTile+importTileCount)
		}
		f.uploadTiles(m.epoch, startTile, startTile+importTileCount)
		m.isLost = false
	case choice == 1:
		_, err := f.Client(0).RemoveEpoch(t.Context(), "host", api.FormatEpoch(m.epoch.ID))
		if (err != nil) != (m.holdID != "") {
			t.Fatalf("the removal returns %v with the hold %q", err, m.holdID)
		} else if err == nil {
			*m = importModel{}
		}
	case choice == 2 && m.holdID == "":
		m.holdID = f.addHold("host", span).ID
	case m.holdID != "":
		testutil.NoError(t, f.Client(0).ReleaseHold(t.Context(), m.holdID))
		m.holdID = ""
	}
}

// runDeletionHistory checks that no acknowledged packet is deleted before its removal, unless the archive loses it after its eviction.
func runDeletionHistory(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	f := startFixture(t, newMemoryBucket(), func(config *collector.Config) { config.ArchiveRetention = collector.DefaultArchiveRetention })
	var models [3]importModel
	checkModels := func() {
		for index, model := range models {
			if startTile := index * importTileCount; model.epoch.ID != 0 && !model.isLost {
				f.checkComplete(model.epoch, startTile, startTile+importTileCount)
			}
		}
	}
	for range deletionStepCount {
		switch choice, index := random.IntN(10), random.IntN(len(models)); choice {
		case 0:
			f.bucket.damageObjects("segments/", damages["absent"])
			time.Sleep(time.Second) // an eviction that has verified its objects commits
			for index := range models {
				span := makeRange(index*importTileCount, (index+1)*importTileCount)
				models[index].isLost = models[index].isLost || len(f.Nodes[0].ListEvicted("host", span)) > 0
			}
			f.restartAll() // empties the caches
		case 1, 2, 3:
			time.Sleep(time.Duration(random.Int64N(int64(2 * retention))))
		default:
			models[index].runStep(f, random, index*importTileCount)
		}
		checkModels()
	}
	time.Sleep(3 * retention)
	f.restartAll()
	checkModels()
}

func TestGeneratedHistoriesDeleteNoServedImport(t *testing.T) {
	for seed := uint64(firstDeletionSeed); seed < firstDeletionSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) { runDeletionHistory(t, seed) })
		})
	}
}
