package collector_test

import (
	"sync"
	"testing"
	"time"

	"kilntrace/internal/cluster/collector/collectortest"
)

func TestReadSucceedsAfterWaitForFlush(t *testing.T) {
	f, epoch := startFixture(t, 5, collectortest.Options{}), makeLiveEpoch(1, 0)
	f.uploadTiles(epoch, 0, 4)
	var readers sync.WaitGroup
	for index, node := range f.Nodes {
		requireSuccess(t, node.SyncCatalog(t.Context()))
		node.WaitForFlush(t.Context(), "host without an agent", makeRange(4, 5), time.Hour)
		node.WaitForFlush(t.Context(), "host", makeRange(4, 5), 10*time.Millisecond)
		readers.Go(func() {
			node.WaitForFlush(t.Context(), "host", makeRange(4, 5), time.Hour)
			if window, err := node.ReadWindow(t.Context(), "host", makeRange(4, 5)); err != nil || len(window.Missing) > 0 {
				t.Errorf("collector %d: missing %v, error %v", index, window.Missing, err)
			}
		})
	}
	f.uploadTiles(epoch, 4, 5)
	readers.Wait()
}
