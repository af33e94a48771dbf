package collector_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestCompactedCatalogReachesStaleEmptyAndRestartedCollectors(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.Stop(2)
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 4)
		kept := f.addHold(0, 0, 1)
		const holdCount, noteSize = 600, 4000
		for range holdCount {
			hold, err := f.Client(0).AddHold(t.Context(), api.Hold{
				Start: kept.Start, End: kept.End.Add(time.Second), Note: strings.Repeat("n", noteSize),
			})
			requireSuccess(t, err)
			requireSuccess(t, f.Client(0).ReleaseHold(t.Context(), hold.ID))
		}
		f.Restart(2)
		f.Add()
		for range 2 {
			f.checkWindow(makeRange(0, 4), makePackets(epoch, 0, 4))
			for index, directory := range f.Directories {
				info, err := os.Stat(filepath.Join(directory, "catalog.log"))
				requireSuccess(t, err)
				holds := f.getStatus(index).Holds
				if len(holds) != 1 || holds[0].ID != kept.ID || info.Size() > holdCount*noteSize {
					t.Errorf("collector %d has %d holds and a log of %d bytes, expected 1 and at most %d", index,
						len(holds), info.Size(), holdCount*noteSize)
				}
			}
			f.Stop(0, 1, 2, 3)
			f.Restart(0, 1, 2, 3)
		}
		f.WaitUntilReady()
		f.uploadTiles(api.Epoch{Host: "other", ID: 2, Start: getTileStart(0), End: api.OpenEnd}, 0, 1)
	})
}
