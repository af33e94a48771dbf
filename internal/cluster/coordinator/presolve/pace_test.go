package presolve

import (
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/timeline"
)

func TestSweepWaitsOnlyForAPeerThatIsShortlyBehind(t *testing.T) {
	const tilesPerBlock, timeout = timeline.Tile(blockLength / timeline.TileLength), 500 * time.Millisecond
	const own = 100*tilesPerBlock + 10
	for name, test := range map[string]struct {
		peer         timeline.Tile
		age          time.Duration
		expectedWait time.Duration
	}{
		"in step":           {own - 1, 0, 0},
		"ahead":             {own + 5, 0, 0},
		"behind":            {own - 5, 0, timeout},
		"in the last block": {own + tilesPerBlock, 0, 0},
		"in the next block": {own - tilesPerBlock, 0, 0},
		"far behind":        {own + 5*tilesPerBlock, 0, 0},
		"silent":            {own - 5, 2 * positionLifetime, 0},
		"not sweeping":      {NoPosition, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := New(nil)
			p.pace.setPosition(own)
			p.RecordPeerPosition("peer", test.peer)
			time.Sleep(test.age)
			start := time.Now()
			p.pace.waitForPeers(t.Context(), timeout)
			if waited := time.Since(start); waited != test.expectedWait {
				t.Errorf("%s: waited %s, expected %s", name, waited, test.expectedWait)
			}
		})
	}
}
