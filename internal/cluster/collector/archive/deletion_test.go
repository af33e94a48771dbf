package archive_test

import (
	"fmt"
	"maps"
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
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

func (f *fixture) listCoverageStates(host string, span timeline.Range) (states []string) {
	f.t.Helper()
	status, err := f.Client(0).GetStatus(f.t.Context(), time.Unix(0, span.Start), time.Unix(0, span.End))
	testutil.NoError(f.t, err)
	for _, part := range status.Hosts[slices.IndexFunc(status.Hosts, func(next api.HostStatus) bool { return next.Host == host })].Coverage {
		states = append(states, part.State)
	}
	return states
}

func TestRepeatedImportRepairsEvictedTime(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		f.bucket.damageObjects("segments/", damages["absent"])
		f.uploadTiles(imported, 0, 16)
		f.checkComplete(imported, 0, 16)
		f.waitForEviction("host")
		f.restartAll()
		f.checkComplete(imported, 0, 16)
	})
}

func TestInterruptedImportOfEvictedTimeLosesNothing(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		f.uploadTiles(imported, 0, 2)
		f.checkComplete(imported, 0, 16)
		if states, expected := f.listCoverageStates("host", imported.Range()), []string{api.Covered, api.Archived}; !slices.Equal(states, expected) {
			f.t.Errorf("coverage %v, expected %v", states, expected)
		}
		collectortest.WaitUntil(f.t, "all of the time is evicted again", func() bool {
			return slices.Equal(f.Nodes[0].ListEvicted("host", imported.Range()), []timeline.Range{imported.Range()})
		})
		f.checkComplete(imported, 0, 16)
	})
}

func TestEitherCaptureOfACloneCanBePreferredAfterEviction(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored=", isRestored), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startFixture(t, newMemoryBucket(), nil)
				owner := makeLiveEpoch("host", 1<<40)
				rival := owner
				rival.ID = api.ForkEpoch(owner.ID)
				f.uploadTiles(owner, 0, 16)
				f.uploadTiles(rival, 4, 16)
				if isRestored {
					time.Sleep(retention * 3 / 4)
					f.Stop(0, 1, 2)
					f = startFixture(t, f.bucket, nil)
				}
				f.waitForEviction("host")
				for _, preferred := range []api.Epoch{rival, owner} {
					_, err := f.Client(0).PreferEpoch(t.Context(), api.PreferenceRequest{Host: "host", Epoch: api.FormatEpoch(preferred.ID), Force: true})
					testutil.NoError(t, err)
					f.checkComplete(preferred, 4, 16)
					time.Sleep(2 * retention)
					f.checkComplete(preferred, 4, 16)
				}
			})
		})
	}
}

func TestUnreadableObjectAffectsOnlyItsOwnTime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		f.uploadTiles(imported, 0, 16)
		f.waitForObjects()
		unreadable := slices.Min(slices.Collect(maps.Keys(f.bucket.getObjects("segments/"))))
		// No object of the host "unwritable" can be read back.
		f.bucket.setFaults(bucketFaults{checkKey: func(key string) error {
			return map[bool]error{true: errOutage}[key == unreadable || strings.Contains(key, fmt.Sprintf("/%016x-", store.HashHost("unwritable")))]
		}})
		f.uploadTiles(makeEpoch("unwritable", 2, 0, 16), 0, 16)
		var others []api.Epoch
		for index := range 6 {
			others = append(others, makeEpoch(fmt.Sprint("wing-", index), 3, 12, 16))
			f.uploadTiles(others[index], 12, 16)
		}
		for _, epoch := range append(others, imported) {
			f.waitForEviction(epoch.Host)
			f.checkComplete(epoch, 12, 16)
		}
		f.checkComplete(imported, 0, 16)
		f.checkComplete(makeEpoch("unwritable", 2, 0, 16), 0, 16)
		f.checkErrorMetric("verify")
	})
}

func TestUndeletableObjectStopsNoOtherExpiry(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		undeletable := slices.Min(slices.Collect(maps.Keys(f.bucket.getObjects("segments/"))))
		f.bucket.setFaults(bucketFaults{checkKey: func(key string) error { return map[bool]error{true: errOutage}[key == undeletable] }})
		time.Sleep(archiveRetention)
		f.checkAbsent("host", imported.Range(), timeline.Expired)
		if count := len(f.bucket.getObjects("segments/")); count != 1 {
			f.t.Errorf("%d objects, expected only the undeletable one", count)
		}
	})
}

func TestScrubberReportsDamageOfEvictedTime(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		f.bucket.damageObjects("segments/", damages["corrupt block"])
		time.Sleep(archiveRetention/2 + retention)
		f.checkErrorMetric("verify")
	})
}

func TestScrubberRewritesAnObjectWithOnlyHeldTime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first := startFixture(t, newMemoryBucket(), nil)
		first.uploadTiles(imported, 0, 16)
		first.addHold("host", imported.Range())
		first.waitForObjects()
		first.bucket.damageObjects("segments/", damages["absent"])
		time.Sleep(archiveRetention/2 + retention)
		first.Stop(0, 1, 2)
		startFixture(t, first.bucket, nil).checkComplete(imported, 0, 16)
	})
}

func TestArchivedTimeWithoutCopiesIsNotPending(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		f.uploadTiles(imported, 0, 16)
		f.waitForObjects()
		f.Stop(0, 1, 2)
		for _, directory := range f.Directories {
			testutil.NoError(t, os.RemoveAll(filepath.Join(directory, "segments")))
		}
		f.configure = func(config *collector.Config) { config.Retention = archiveRetention / 2 }
		f.restartAll()
		if pending, err := f.Nodes[0].ListPending(t.Context(), 0); err != nil || len(pending) > 0 {
			t.Errorf("pending %v (%v), expected nothing", pending, err)
		}
		if states := f.listCoverageStates("host", imported.Range()); !slices.Equal(states, []string{api.Archived}) {
			t.Errorf("coverage %v, expected only %s", states, api.Archived)
		}
		if hold := f.addHold("host", imported.Range()); len(hold.Missing) > 0 {
			t.Errorf("the hold lacks %v, expected nothing", hold.Missing)
		}
	})
}

func TestImportFillsEvictedDowntime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		live, filling := makeLiveEpoch("host", 1), makeEpoch("host", 2, 12, 20)
		f.uploadTiles(live, 0, 12)
		f.uploadSegment(live, segment.Header{Range: filling.Range(), Uncovered: true}, nil)
		f.uploadTiles(live, 20, 24)
		f.waitForEviction("host")
		f.uploadTiles(filling, 12, 20)
		f.checkComplete(filling, 12, 20)
		f.waitForEviction("host")
		f.checkWindow("host", makeRange(0, 24), slices.Concat(makePackets(live, 0, 12), makePackets(filling, 12, 20), makePackets(live, 20, 24)), "")
	})
}

func TestBacklogReplacesArchivedDowntimeOfItsEpoch(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		t.Run(fmt.Sprint("evicted=", isEvicted), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f, live := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1)
				f.uploadTiles(live, 0, 12)
				f.uploadSegment(live, segment.Header{Range: makeRange(12, 20), Uncovered: true}, nil)
				f.uploadTiles(live, 20, 24)
				if time.Sleep(retention * 3 / 4); isEvicted {
					f.waitForEviction("host")
				}
				f.uploadTiles(live, 12, 16)
				f.checkWindow("host", makeRange(0, 20), makePackets(live, 0, 16), timeline.NotCaptured, makeRange(16, 20))
				f.waitForEviction("host")
				f.checkWindow("host", makeRange(0, 20), makePackets(live, 0, 16), timeline.NotCaptured, makeRange(16, 20))
			})
		})
	}
}

func TestLateDowntimeLetsNoImportTakeEvictedPackets(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, live := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1)
		f.uploadTiles(live, 0, 16)
		f.waitForEviction("host")
		f.uploadSegment(live, segment.Header{Range: makeRange(4, 12), Uncovered: true}, nil)
		f.uploadTiles(makeEpoch("host", 2, 4, 12), 4, 12)
		f.checkComplete(live, 0, 16)
	})
}

func TestFullArchiveExpiresItsObjects(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		f.bucket.setFaults(bucketFaults{isFull: true})
		f.addHold("host", makeRange(100, 101)) // which the last backup lacks
		time.Sleep(archiveRetention)
		if count := len(f.bucket.getObjects("segments/")); count > 0 {
			f.t.Errorf("%d objects, expected none", count)
		}
	})
}

func TestLongBacklogOfOneHostDelaysNoOther(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		idle := makeEpoch("host", 2, -int(365*24*time.Hour/time.Duration(timeline.TileLength)), 0)
		f.uploadSegment(idle, segment.Header{Range: idle.Range()}, nil)
		time.Sleep(retention / 2)
		f.uploadTiles(imported, 0, 16)
		f.waitForEviction("host")
		f.checkComplete(imported, 0, 16)
	})
}
