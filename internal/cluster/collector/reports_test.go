package collector_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/replica"
)

const oldDiskDetail = "a collector that did not respond may hold the only copy, if another has restarted with an old disk"

// crashAfterFirstReport returns a cluster that has crashed after an upload that reported a backlog of tileCount tiles.
func crashAfterFirstReport(t *testing.T, tileCount int) *fixture {
	f := startFixture(t, 2, collectortest.Options{})
	epoch, start := makeLiveEpoch(1, 0), time.Now()
	_, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, tileCount, tileCount+1),
		api.AgentReport{PendingSegments: int64(tileCount), PendingStart: epoch.Start})
	requireSuccess(t, err)
	mayHaveTimedOut := time.Since(start) >= time.Second // the upload does not wait longer for the save
	contents := map[string][]byte{}
	for _, directory := range f.Directories {
		path := filepath.Join(directory, "agent-reports.json")
		collectortest.WaitUntil(t, "a slow save has ended", func() bool {
			contents[path], err = os.ReadFile(path)
			return err == nil || !mayHaveTimedOut
		})
	}
	f.Stop(0, 1)
	for path, content := range contents { // a crash omits the last save
		requireSuccess(t, os.WriteFile(path, content, 0o600))
	}
	f.Restart(0, 1)
	f.WaitUntilReady()
	return f
}

func TestBacklogIsNotFlushedIfAllCollectorsCrashAtItsFirstReport(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		crashAfterFirstReport(t, 100).checkWindow(makeRange(0, 4), nil, makeMissing(0, 4, timeline.NotFlushed))
	})
}

func TestShortBacklogIsNotCalledLostIfAllCollectorsCrashAtItsFirstReport(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		window, err := crashAfterFirstReport(t, 8).Client(0).ReadWindow(t.Context(), "host", makeRange(0, 4))
		if err != nil || len(window.Missing) != 1 {
			t.Fatalf("missing %v and error %v", window.Missing, err)
		}
		// A periodic save may precede the crash. Otherwise the collectors have the same state as after the loss of those segments.
		if missing := window.Missing[0]; missing.Reason != timeline.NotFlushed && !strings.Contains(missing.Detail, "yet to resend it, or") {
			t.Errorf("the backlog is %+v, expected %q or a detail that states both causes", missing, timeline.NotFlushed)
		}
	})
}

// The collectors that respond have the same disks and have received the same writes as if the agent had sent only tile 0.
func TestTimeThatOnlyAnOldDiskAndASilentCollectorReceivedHasBothCauses(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 5, collectortest.Options{Configure: configureTwoHolders}), makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 1)
		f.Stop(4)
		restore := f.backUpDisk(4)
		f.Restart(4)
		f.WaitUntilReady()
		for _, node := range f.Nodes[3:] {
			requireSuccess(t, node.StoreCopies(makeSegments(t, epoch, 1, 4), time.Now()))
		}
		f.Stop(3, 4)
		restore()
		f.Restart(4)
		f.WaitUntilReady()
		time.Sleep(replica.ActivityTimeout)
		window, err := f.Client(0).ReadWindow(t.Context(), "host", makeRange(1, 4))
		if err != nil || len(window.Missing) != 1 {
			t.Fatalf("missing %v and error %v", window.Missing, err)
		}
		pending, err := f.Nodes[0].ListPending(t.Context(), 0)
		requireSuccess(t, err)
		for _, missing := range []timeline.Missing{window.Missing[0], pending[0].Missing} {
			if missing.Detail != oldDiskDetail {
				t.Errorf("time that was on two disks is %+v, expected a detail that names the silent collector", missing)
			}
		}
	})
}
