package collector_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
)

func TestReadAsksOnlyTheHolders(t *testing.T) {
	for name, test := range map[string]struct {
		firstHolder int // by rank
		delay       time.Duration
	}{"the first lacks the segment": {firstHolder: 1}, "all are slow": {delay: 600 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f, epoch := startFixture(t, 10, collectortest.Options{}), makeLiveEpoch(1, 0)
				f.uploadTiles(epoch, 80, 81)
				cluster := f.Nodes[0].GetCluster()
				var ranked []int
				for _, member := range cluster.RankHolders(cluster.GetState(), epoch.Host, getTileStart(0)) {
					ranked = append(ranked, slices.IndexFunc(f.Nodes, func(node *collector.Node) bool { return node.Self() == member }))
				}
				reader := ranked[len(ranked)-1]
				for delay := time.Duration(0); delay < test.delay; time.Sleep(time.Second) { // a sudden rise would stop the heartbeats
					delay += 50 * time.Millisecond
					f.Impair(f.Machines[reader:reader+1], f.Machines, memnet.Condition{Delay: delay})
				}
				f.storeTiles(epoch, 0, 1, ranked[test.firstHolder:test.firstHolder+2]...)
				window, err := f.Nodes[reader].ReadWindow(t.Context(), epoch.Host, makeRange(0, 1))
				if readCount := f.readCounter(reader, "peer_reads_total"); err != nil || len(window.Missing) > 0 || readCount > 3 {
					t.Errorf("the read lacks %v with error %v after %d requests, expected at most 3", window.Missing, err, readCount)
				}
			})
		})
	}
}
