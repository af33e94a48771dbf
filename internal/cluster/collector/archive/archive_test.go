package archive_test

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/segment"
)

// imported spans two periods.
var imported = makeEpoch("host", 1, 0, 16)

// runWithEvicted runs test on a cluster that reads imported from the archive.
func runWithEvicted(t *testing.T, test func(*fixture)) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		f.uploadTiles(imported, 0, 16)
		f.waitForEviction("host")
		test(f)
	})
}

func TestEvictionKeepsPacketsDowntimeRecordsAndVersion(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		live, span, slot := makeLiveEpoch("host", 1), makeRange(0, 24), makeRange(0, 8)
		f.Nodes[0].Derived().Put("host", slot, 7, []byte("record"))
		time.Sleep(time.Second)
		f.uploadTiles(live, 0, 12)
		f.uploadSegment(live, segment.Header{Range: makeRange(12, 20), Uncovered: true}, nil)
		f.uploadTiles(live, 20, 24)
		testutil.NoError(t, f.Nodes[0].SyncCatalog(t.Context()))
		version := f.Nodes[0].GetCoverageVersion(span)
		f.waitForEviction("host")

		packets := slices.Concat(makePackets(live, 0, 12), makePackets(live, 20, 24))
		f.checkWindow("host", span, packets, timeline.NotCaptured, makeRange(12, 20))
		if actual := f.Nodes[0].GetCoverageVersion(span); actual != version {
			t.Errorf("coverage version %d, expected %d as before the eviction", actual, version)
		}
		time.Sleep(retention)
		if _, found := f.Nodes[1].Derived().Get("host", slot, 7); found {
			t.Error("a collector still has the derived record")
		}
		if data, _ := f.Nodes[1].Derived().Fetch(t.Context(), "host", slot, 7); string(data) != "record" {
			t.Errorf("derived record %q, expected the archived one", data)
		}
		status, err := f.Client(0).GetStatus(t.Context(), time.Unix(0, span.Start), time.Unix(0, span.End))
		testutil.NoError(t, err)
		var states []string
		for _, part := range status.Hosts[0].Coverage {
			states = append(states, part.State)
		}
		if expected := []string{api.Archived, string(timeline.NotCaptured), api.Archived}; !slices.Equal(states, expected) {
			t.Errorf("coverage %v, expected %v", states, expected)
		}

		f.uploadTiles(live, 24, 28)
		f.checkComplete(live, 20, 28) // from the archive and the collectors
	})
}

func TestArchiveServesTimeWhoseCopiesAreLost(t *testing.T) {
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
		if evicted := f.Nodes[0].ListEvicted("host", imported.Range()); len(evicted) > 0 {
			t.Fatalf("%v is evicted, expected nothing yet", evicted)
		}
		f.checkComplete(imported, 0, 16)
	})
}

func TestNothingLeavesTheCollectorsDuringAFault(t *testing.T) {
	for name, faults := range map[string]bucketFaults{
		"down": {checkRequest: func(bool) error { return errOutage }},
		"slow": {checkRequest: func(bool) error { return context.DeadlineExceeded }},
		"full": {checkRequest: func(isWrite bool) error { return map[bool]error{true: errOutage}[isWrite] }},
		"corrupting": {alterData: func(data []byte, isWrite bool) []byte {
			if isWrite {
				data[len(data)/2]++
			}
			return data
		}},
	} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startFixture(t, newMemoryBucket(), nil)
				time.Sleep(time.Second)
				f.bucket.setFaults(faults)
				f.uploadTiles(imported, 0, 16)
				time.Sleep(archiveRetention + 2*retention)
				f.checkComplete(imported, 0, 16)
				f.checkErrorMetric("write")
				if count := f.countLocalSegments("host"); count != 3*16 {
					t.Fatalf("%d copies on the collectors, expected %d", count, 3*16)
				}
				f.bucket.setFaults(bucketFaults{})
				if name == "slow" {
					f.restartAll() // ends the requests in progress
				}
				f.waitForEviction("host")
				f.checkComplete(imported, 0, 16)
			})
		})
	}
}

func TestObjectThatIsDamagedBeforeEvictionIsWrittenAgain(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startFixture(t, newMemoryBucket(), nil)
				f.uploadTiles(imported, 0, 16)
				f.waitForObjects()
				f.bucket.damageObjects("segments/", damage)
				f.waitForEviction("host")
				f.checkComplete(imported, 0, 16)
				f.checkErrorMetric("verify")
			})
		})
	}
}

func TestHeldTimeOfADamagedObjectIsWrittenAgain(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first := startFixture(t, newMemoryBucket(), nil)
		first.uploadTiles(imported, 0, 16)
		first.addHold("host", makeRange(2, 4))
		first.waitForObjects()
		first.bucket.damageObjects("segments/", func(data []byte) []byte { return data[:len(data)/2] })
		time.Sleep(3 * retention)
		first.Stop(0, 1, 2)
		startFixture(t, first.bucket, nil).checkComplete(imported, 0, 16)
	})
}

func TestDamagedObjectOfEvictedTimeIsUnavailable(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			runWithEvicted(t, func(f *fixture) {
				intact := f.bucket.getObjects("")
				f.bucket.damageObjects("segments/", damage)
				f.checkAbsent("host", imported.Range(), timeline.Unavailable)
				f.checkErrorMetric("read")
				for key, data := range intact {
					testutil.NoError(f.t, f.bucket.PutObject(f.t.Context(), key, data))
				}
				time.Sleep(10 * time.Second)
				f.checkComplete(imported, 0, 16)
			})
		})
	}
}

func TestEvictedTimeIsUnavailableDuringAnOutage(t *testing.T) {
	for name, cause := range map[string]error{"down": errOutage, "slow": context.DeadlineExceeded} {
		t.Run(name, func(t *testing.T) {
			runWithEvicted(t, func(f *fixture) {
				f.bucket.failRequests(cause)
				start := time.Now()
				for tile := range 16 {
					window, err := f.Client(0).ReadWindow(f.t.Context(), "host", makeRange(tile, tile+1))
					if err != nil || !timeline.HasReason(window.Missing, timeline.Unavailable) {
						f.t.Fatalf("tile %d: missing %v (%v), expected unavailable time", tile, window.Missing, err)
					}
				}
				if elapsed := time.Since(start); elapsed > 3*time.Second {
					f.t.Errorf("the reads took %s, expected one timeout for all", elapsed)
				}
				f.checkErrorMetric("read")
				f.bucket.setFaults(bucketFaults{})
				time.Sleep(10 * time.Second)
				f.checkComplete(imported, 0, 16)
			})
		})
	}
}

func TestCollectorsWithoutTheirArchiveDeleteNothing(t *testing.T) {
	for name, configure := range map[string]func(*collector.Config){
		"no flag":     func(config *collector.Config) { config.Archive = nil },
		"another URL": func(config *collector.Config) { config.Archive = newMemoryBucket() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithEvicted(t, func(f *fixture) {
				f.configure = configure
				f.restartAll()
				later := makeEpoch("host", 2, 16, 20)
				f.uploadTiles(later, 16, 20)
				time.Sleep(4 * retention)
				f.checkWindow("host", makeRange(0, 20), makePackets(later, 16, 20), timeline.Unavailable, imported.Range())
				f.checkErrorMetric("write")
				if count := f.countLocalSegments("host"); count != 3*4 {
					f.t.Errorf("%d copies on the collectors, expected %d", count, 3*4)
				}
			})
		})
	}
}

func TestHoldKeepsEvictedTimeBeyondTheArchiveRetention(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		hold := f.addHold("host", makeRange(2, 4))
		if len(hold.Missing) > 0 {
			f.t.Errorf("the hold lacks %v, expected nothing", hold.Missing)
		}
		time.Sleep(archiveRetention - 2*retention)
		f.checkComplete(imported, 0, 16)
		time.Sleep(2 * retention)
		f.restartAll() // empties the caches
		f.checkWindow("host", imported.Range(), makePackets(imported, 2, 4), timeline.Expired, makeRange(0, 2), makeRange(4, 16))
		if count := len(f.bucket.getObjects("segments/")); count != 1 {
			f.t.Errorf("%d objects, expected only that of the held period", count)
		}
		testutil.NoError(f.t, f.Client(0).ReleaseHold(f.t.Context(), hold.ID))
		collectortest.WaitUntil(f.t, "every object is deleted", func() bool { return len(f.bucket.getObjects("segments/")) == 0 })
		f.checkAbsent("host", imported.Range(), timeline.Expired)

		f.uploadTiles(imported, 0, 16)
		f.waitForEviction("host")
		f.checkComplete(imported, 0, 16)
	})
}

func TestEvictedTimeChangesItsOwnerOnlyByARemoval(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		replacement := makeEpoch("host", 2, 0, 16)
		f.uploadTiles(replacement, 0, 16)
		f.checkComplete(imported, 0, 16)
		_, err := f.Client(0).RemoveEpoch(f.t.Context(), "host", api.FormatEpoch(imported.ID))
		testutil.NoError(f.t, err)
		f.checkAbsent("host", imported.Range(), timeline.NotCaptured)
		f.uploadTiles(replacement, 0, 16)
		f.checkComplete(replacement, 0, 16)
		f.waitForEviction("host")
		f.checkComplete(replacement, 0, 16)
	})
}

func TestNewClusterAnswersForArchivedTime(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		t, live := first.t, makeLiveEpoch("live", 5)
		hold := first.addHold("host", makeRange(2, 4))
		first.uploadTiles(live, 0, 8)
		time.Sleep(retention) // it is archived, but not evicted
		first.Stop(0, 1, 2)

		second := startFixture(t, first.bucket, nil)
		second.checkComplete(imported, 0, 16)
		second.uploadTiles(live, 8, 12)
		second.uploadTiles(makeEpoch("host", 2, 0, 16), 0, 16) // no collector knows the owner's watermark
		second.checkComplete(live, 0, 12)
		second.checkComplete(imported, 0, 16)
		if extent := second.Nodes[0].GetExtents(t.Context())["host"]; extent != imported.Range() {
			t.Errorf("extent %v, expected %v", extent, imported.Range())
		}
		if holds, err := second.Client(0).ListHolds(t.Context()); err != nil || len(holds) != 1 || holds[0].ID != hold.ID {
			t.Errorf("holds %v (%v), expected %s", holds, err, hold.ID)
		}
		second.waitForEviction("live")
		second.Stop(0, 1, 2)

		third := startFixture(t, first.bucket, nil)
		third.checkComplete(imported, 0, 16)
		third.checkComplete(live, 0, 12)
	})
}

func TestNewClusterSkipsADamagedBackup(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.addHold("host", makeRange(2, 4)) // changes the backup
		time.Sleep(time.Second)
		first.Stop(0, 1, 2)
		first.bucket.damageObjects(slices.Max(slices.Collect(maps.Keys(first.bucket.getObjects("catalogs/")))), damages["truncated"])
		second := startFixture(first.t, first.bucket, nil)
		second.checkComplete(imported, 0, 16)
		second.checkErrorMetric("backup")
	})
}

func TestSecondClusterChangesNoObjectOfTheFirst(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		expected := first.bucket.getObjects("")
		second := startFixture(first.t, first.bucket, func(config *collector.Config) { config.ArchiveRetention = 2 * retention })
		collectortest.WaitUntil(first.t, "the inherited time has expired", func() bool {
			return len(second.Nodes[0].ListExpired(first.t.Context(), "host", imported.Range())) > 0
		})
		other := makeEpoch("host", 2, 0, 16)
		second.uploadTiles(other, 0, 16)
		second.waitForEviction("host")
		second.checkComplete(other, 0, 16)
		first.checkComplete(imported, 0, 16)
		time.Sleep(2 * retention)
		second.checkAbsent("host", other.Range(), timeline.Expired)

		actual := first.bucket.getObjects("")
		maps.DeleteFunc(actual, func(key string, _ []byte) bool { return expected[key] == nil })
		if !reflect.DeepEqual(actual, expected) {
			first.t.Errorf("%d objects of the first cluster remain unchanged, expected %d", len(actual), len(expected))
		}
	})
}
