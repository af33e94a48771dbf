package collector_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kilntrace/internal/cluster/collector/collectortest"
)

func TestCollectorWithADiskErrorGetsNoTasks(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		failed, probePath := f.Nodes[2].Self(), filepath.Join(f.Directories[2], "segments", "probe")
		collectortest.WaitUntil(t, "a directory has replaced the probe file", func() bool {
			return os.RemoveAll(probePath) == nil && os.MkdirAll(filepath.Join(probePath, "entry"), 0o700) == nil
		})
		collectortest.WaitUntil(t, "the disk error is reported", func() bool { return f.Nodes[0].GetCluster().GetPeer(failed.ID).HasDiskError() })
		if slices.Contains(f.Nodes[0].RankOwners("", baseTime), failed) {
			t.Error("the collector with a disk error is an owner")
		}
		requireSuccess(t, os.Rename(probePath, filepath.Join(f.Directories[2], "probe")))
		collectortest.WaitUntil(t, "the collector is an owner again", func() bool { return slices.Contains(f.Nodes[0].RankOwners("", baseTime), failed) })
	})
}
