package archive_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/segment"
)

func isSegmentKey(key string) bool { return strings.HasPrefix(key, "segments/") }

// recoverCatalog stops every collector, recovers the catalog on collector 0, and restarts the others with their disks.
func (f *fixture) recoverCatalog() {
	time.Sleep(time.Second) // until the backup is current
	f.Stop(0, 1, 2)
	f.startRecovery()
	f.Restart(1, 2)
	collectortest.WaitUntil(f.t, "every collector has the recovered catalog", func() bool {
		return !slices.ContainsFunc(f.Nodes, func(node *collector.Node) bool { return node.CheckIsolation() != nil })
	})
}

// startRecovery starts collector 0 with --recover-catalog.
func (f *fixture) startRecovery() {
	f.configure = func(config *collector.Config) { config.RecoverCatalog, config.Join = true, nil }
	f.Restart(0)
	f.configure = nil
}

// checkCompleteThroughEviction checks the packets of epoch while they are only on the collectors, and again after their eviction.
func (f *fixture) checkCompleteThroughEviction(epoch api.Epoch, startTile, endTile int) {
	f.t.Helper()
	time.Sleep(3 * retention)
	f.checkComplete(epoch, startTile, endTile)
	f.bucket.setFaults(bucketFaults{})
	f.waitForEviction(epoch.Host)
	f.checkComplete(epoch, startTile, endTile)
}

func TestRecoveryKeepsUnarchivedTimeThatTheSurvivorMissed(t *testing.T) {
	live, successor, filling := makeLiveEpoch("host", 1), makeLiveEpoch("host", 2), makeEpoch("host", 3, 8, 16)
	successor.Start = filling.Start
	uploadLive := func(f *fixture) { f.uploadTiles(live, 0, 8) }
	for name, test := range map[string]struct {
		prepare  func(*fixture) // with the survivor
		expected api.Epoch
	}{
		"import":    {func(*fixture) {}, filling},
		"new agent": {func(*fixture) {}, successor},
		"takeover":  {uploadLive, successor},
		"import into downtime": {func(f *fixture) {
			uploadLive(f)
			f.uploadSegment(live, segment.Header{Range: filling.Range(), Uncovered: true}, nil)
			f.uploadTiles(live, 16, 20)
			f.waitForEviction("host")
		}, filling},
		"import into expired time": {func(f *fixture) {
			f.uploadTiles(filling, 8, 16)
			time.Sleep(archiveRetention + 2*retention)
			f.checkAbsent("host", filling.Range(), timeline.Expired)
		}, filling},
	} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startFixture(t, newMemoryBucket(), nil)
				test.prepare(f)
				time.Sleep(time.Second)
				f.Stop(0)
				f.bucket.failKeys(isSegmentKey)
				f.uploadTiles(test.expected, 8, 16)
				f.recoverCatalog()
				f.checkCompleteThroughEviction(test.expected, 8, 16)
			})
		})
	}
}

func TestRecoveryKeepsARepeatedImportOfEvictedTime(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		f.Stop(0)
		f.bucket.damageObjects("segments/", damages["absent"])
		f.bucket.failKeys(isSegmentKey)
		f.uploadTiles(imported, 0, 16)
		f.recoverCatalog()
		f.checkCompleteThroughEviction(imported, 0, 16)
	})
}

func TestRecoveryKeepsAPreferenceOfUnarchivedTime(t *testing.T) {
	owner := makeLiveEpoch("host", 1<<40)
	rival := owner
	rival.ID = api.ForkEpoch(owner.ID)
	for name, preferred := range map[string]api.Epoch{"owner": owner, "rival": rival} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startFixture(t, newMemoryBucket(), nil)
				f.bucket.failKeys(isSegmentKey)
				f.uploadTiles(owner, 0, 16)
				f.uploadTiles(rival, 4, 16)
				time.Sleep(time.Minute) // until the dispute is closed
				f.Stop(0)
				_, err := f.Client(1).PreferEpoch(t.Context(), api.PreferenceRequest{Host: "host", Epoch: api.FormatEpoch(preferred.ID), Force: true})
				testutil.NoError(t, err)
				f.recoverCatalog()
				time.Sleep(3 * retention)
				f.checkComplete(preferred, 4, 16)
			})
		})
	}
}

func TestNothingIsDeletedBeforeARecoveryHasReadItsBackup(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		time.Sleep(time.Second)
		f.Stop(0)
		f.bucket.failKeys(isSegmentKey)
		f.uploadTiles(imported, 0, 16)
		time.Sleep(time.Second)
		f.bucket.failRequests(errOutage)
		f.recoverCatalog()
		time.Sleep(3 * retention)
		f.bucket.failKeys(isSegmentKey)
		f.checkCompleteThroughEviction(imported, 0, 16)
	})
}

// The holders of the segments return only after the second recovery, whose survivor has missed the first.
func TestSecondRecoveryKeepsTimeThatTheFirstHasNotAdopted(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		time.Sleep(time.Second)
		f.Stop(0)
		staleDirectory := t.TempDir()
		testutil.NoError(t, os.CopyFS(staleDirectory, os.DirFS(f.Directories[0])))
		f.bucket.failKeys(isSegmentKey)
		f.uploadTiles(imported, 0, 16)
		time.Sleep(time.Second)
		f.Stop(1, 2)
		f.startRecovery()
		time.Sleep(retention / 2)
		f.Stop(0)
		f.Directories[0] = staleDirectory
		f.recoverCatalog()
		f.checkCompleteThroughEviction(imported, 0, 16)
	})
}

func TestCollectorSurvivesARecoveryFromBeforeTheAttachment(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), func(config *collector.Config) { config.Archive = nil })
		f.Stop(0, 1, 2)
		staleDirectory := t.TempDir()
		testutil.NoError(t, os.CopyFS(staleDirectory, os.DirFS(f.Directories[0])))
		f.configure = nil
		f.Restart(0, 1, 2)
		f.uploadTiles(imported, 0, 16)
		f.waitForEviction("host")
		f.Directories[0] = staleDirectory
		f.bucket.failRequests(errOutage)
		f.recoverCatalog()
		time.Sleep(retention)
		f.bucket.setFaults(bucketFaults{})
		time.Sleep(retention)
		f.checkComplete(imported, 0, 16)
	})
}

func TestRecoveredClusterAnswersNothingBeforeItHasReadItsBackup(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		time.Sleep(time.Second)
		f.bucket.failRequests(errOutage)
		f.recoverCatalog()
		f.uploadTiles(imported, 0, 4)
		time.Sleep(retention / 2)
		if err := f.Nodes[1].SyncCatalog(t.Context()); api.GetStatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("a query begins with %v, expected status 503", err)
		}
		f.bucket.setFaults(bucketFaults{})
		time.Sleep(time.Second)
		testutil.NoError(t, f.Nodes[1].SyncCatalog(t.Context()))
	})
}

func TestImportWhoseHoldersARecoveryHasLostIsReported(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		configure := func(config *collector.Config) { config.Retention, config.Archive = time.Hour, nil }
		f := startFixture(t, newMemoryBucket(), configure)
		f.uploadTiles(imported, 0, 16)
		time.Sleep(time.Second)
		f.Stop(0, 1, 2)
		for _, name := range []string{"segments", "agent-reports.json", "commits.json"} { // the survivor has only the catalog
			testutil.NoError(t, os.RemoveAll(filepath.Join(f.Directories[0], name)))
		}
		testutil.NoError(t, errors.Join(os.RemoveAll(f.Directories[1]), os.RemoveAll(f.Directories[2])))
		f.configure = func(config *collector.Config) {
			configure(config)
			config.RecoverCatalog, config.Join = true, nil
		}
		f.Restart(0)
		f.configure = configure
		f.Restart(1, 2)
		f.WaitUntilReady()
		later := makeEpoch("other", 2, 0, 16)
		f.uploadTiles(later, 0, 8) // an import that began after the recovery, and is interrupted
		time.Sleep(35 * time.Second)
		f.checkAbsent("host", imported.Range(), timeline.Unavailable)
		f.checkAbsent("other", makeRange(8, 16), timeline.NotFlushed)
		if pending, err := f.Nodes[0].ListPending(t.Context(), 0); err != nil || len(pending) != 1 || pending[0].Host != "other" {
			t.Errorf("the pending ranges are %v (%v), expected only that of the later import", pending, err)
		}
		status, err := f.Client(0).GetStatus(t.Context(), time.Unix(0, imported.Start), time.Unix(0, imported.End))
		testutil.NoError(t, err)
		if hosts := status.Hosts; len(hosts) != 2 || hosts[0].Loss.Range() != imported.Range() || hosts[1].Loss != (api.Loss{}) {
			t.Errorf("the hosts are %+v, expected the loss of only the earlier import", hosts)
		}
		f.uploadTiles(imported, 0, 16)
		f.checkComplete(imported, 0, 16)
	})
}

func TestRecoveryListsTheEpochThatHasTakenOverAsLive(t *testing.T) {
	for name, hasReturned := range map[string]bool{"both agents are silent": false, "the earlier agent has returned": true} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f, earlier, later := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1), makeLiveEpoch("host", 2)
				later.Start = makeRange(8, 8).Start
				f.uploadTiles(earlier, 0, 8)
				time.Sleep(time.Second)
				f.Stop(0)
				f.uploadTiles(later, 8, 16)
				time.Sleep(time.Second)
				f.bucket.failRequests(errOutage) // uploads precede the restoration
				f.recoverCatalog()
				expected := later
				if hasReturned {
					f.uploadTiles(earlier, 16, 20)
					expected = earlier
				}
				f.bucket.setFaults(bucketFaults{})
				time.Sleep(2 * retention)
				epochs, err := f.Client(0).ListEpochs(t.Context(), "host")
				testutil.NoError(t, err)
				if last := epochs[len(epochs)-1]; last.Epoch != api.FormatEpoch(expected.ID) || !last.End.IsZero() {
					t.Errorf("the epochs are %v, expected %d to be live", epochs, expected.ID)
				}
				f.checkComplete(earlier, 0, 8)
				f.checkComplete(later, 8, 16)
				if hasReturned {
					f.checkComplete(earlier, 16, 20)
				}
			})
		})
	}
}
