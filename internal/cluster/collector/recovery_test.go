package collector_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
)

// backUpDisk copies the directory of a stopped collector, and returns a function that restores it.
func (f *fixture) backUpDisk(index int) (restore func()) {
	backup := f.t.TempDir()
	requireSuccess(f.t, os.CopyFS(backup, os.DirFS(f.Directories[index])))
	return func() {
		f.wipeDisks(index)
		requireSuccess(f.t, os.CopyFS(f.Directories[index], os.DirFS(backup)))
	}
}

func (f *fixture) wipeDisks(indexes ...int) {
	f.Stop(indexes...)
	for _, index := range indexes {
		requireSuccess(f.t, os.RemoveAll(f.Directories[index]))
	}
}

func (f *fixture) checkHoldCount(expected int) {
	f.t.Helper()
	f.WaitUntilReady()
	for index := range f.Nodes {
		if holds, err := f.Client(index).ListHolds(f.t.Context()); err != nil || len(holds) != expected {
			f.t.Fatalf("collector %d lists the holds %v (%v), expected %d", index, holds, err, expected)
		}
	}
}

func TestEveryDiskCanBeReplacedInTurn(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeImportEpoch(1, 0, 40)
		f.uploadTiles(epoch, 0, 40)
		for index := range 3 {
			oldID := f.Nodes[index].Self().ID
			f.wipeDisks(index)
			f.Restart(index)
			f.checkWindow(makeRange(0, 40), makePackets(epoch, 0, 40))
			if collectors := f.getStatus(index).Collectors; len(collectors) != 3 || f.Nodes[index].Self().ID == oldID {
				t.Fatalf("after replacing %s the roster is %+v", oldID, collectors)
			}
			f.waitForCopies(0, 40, 3)
		}
	})
}

func TestRestartOfAllWithAnEmptyAndAnOldDisk(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeImportEpoch(1, 0, 40)
		f.Stop(1)
		restore := f.backUpDisk(1)
		f.Restart(1)
		f.uploadTiles(epoch, 0, 40)
		f.WaitUntilReady()
		f.waitForCopies(0, 40, 3)
		f.Stop(0, 1, 2)
		f.wipeDisks(0)
		restore()
		f.Restart(0, 1, 2)
		f.checkWindow(makeRange(0, 40), makePackets(epoch, 0, 40))
		f.waitForCopies(0, 40, 3)
	})
}

func TestOldDiskAndStaleVoterFormNoMajority(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.Stop(0)
		restore := f.backUpDisk(0)
		f.Restart(0)
		f.WaitUntilReady()
		f.Stop(1)
		f.addHold(0, 0, 1) // committed by collectors 0 and 2 only
		f.Stop(2)
		restore()
		f.Restart(0, 1)
		for index := range 2 {
			if holds, err := f.Client(index).ListHolds(t.Context()); err == nil {
				t.Fatalf("collector %d answered %v without the committed hold", index, holds)
			}
		}
		f.Restart(2)
		f.checkHoldCount(1)
	})
}

func TestDiskFromBeforeAnyJoinDoesNotElectItself(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 1, collectortest.Options{})
		f.Stop(0)
		restore := f.backUpDisk(0)
		f.Restart(0)
		f.WaitUntilReady()
		f.Add()
		f.Add()
		f.WaitUntilReady()
		f.addHold(0, 0, 1)
		f.Stop(0, 1, 2)
		restore()
		f.Restart(0)
		if holds, err := f.Client(0).ListHolds(t.Context()); err == nil {
			t.Fatalf("the restored first collector answered %v alone", holds)
		}
		f.Restart(1, 2)
		f.checkHoldCount(1)
	})
}

func TestCatalogIsRecoveredFromOneDisk(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		isRecovering := false
		f := startFixture(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) {
			config.RecoverCatalog = isRecovering && index == 2
		}})
		f.addHold(2, 0, 1)
		f.Stop(2)
		f.wipeDisks(0, 1)
		isRecovering = true
		f.Restart(0, 1, 2)
		f.checkHoldCount(1)
	})
}

func TestDeadCollectorIsReplacedAsHolderAndVoter(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 160)
		f.Stop(0)
		f.waitForCopies(0, 160, 3)
		collectortest.WaitUntil(t, "exactly the running collectors are voters", func() bool {
			return !slices.ContainsFunc(f.getStatus(1).Collectors, func(status api.CollectorStatus) bool {
				return status.Voter == (status.State == api.CollectorDown)
			})
		})
		request := api.DecommissionRequest{Collector: f.Addresses[0]}
		if _, err := f.Client(1).Decommission(t.Context(), request, nil); !input.IsError(err) {
			t.Fatalf("decommissioning a dead collector without Force returned %v", err)
		}
		request.Force = true
		_, err := f.Client(1).Decommission(t.Context(), request, func(api.CollectorStatus) {})
		requireSuccess(t, err)
		f.Restart(0) // a removed collector may join again
		f.checkWindow(makeRange(0, 160), makePackets(makeLiveEpoch(1, 0), 0, 160))
	})
}

func TestDecommissionMovesSegmentsFirst(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 40)
		f.Add()
		f.WaitUntilReady()
		_, err := f.Client(0).Decommission(t.Context(), api.DecommissionRequest{Collector: f.Addresses[0]},
			func(api.CollectorStatus) {})
		requireSuccess(t, err)
		for index := 1; index < 4; index++ {
			if count := len(f.readLocalSegments(index, makeRange(0, 40))); count != 40 {
				t.Errorf("collector %d holds %d of 40 segments", index, count)
			}
		}
		collectortest.WaitUntil(t, "the collector has exited", func() bool {
			err := f.Client(0).CheckReady(t.Context())
			return err != nil && api.GetStatusCode(err) == 0
		})
	})
}

func TestCorruptSegmentsAndCatalogAreReplaced(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeImportEpoch(1, 0, 40)
		f.uploadTiles(epoch, 0, 40)
		f.waitForCopies(0, 40, 3)
		f.Stop(1)
		for _, name := range []string{"catalog.log", "segments/0000000000.data"} {
			path := filepath.Join(f.Directories[1], name)
			data, err := os.ReadFile(path)
			requireSuccess(t, err)
			data[700] ^= 4
			requireSuccess(t, os.WriteFile(path, data, 0o600))
		}
		f.Restart(1)
		collectortest.WaitUntil(t, "the scrubber has found the corrupt record", func() bool {
			return slices.ContainsFunc(f.getStatus(0).Collectors, func(status api.CollectorStatus) bool {
				return status.CorruptRecords == 1
			})
		})
		f.waitForCopies(0, 40, 3)
		f.checkWindow(makeRange(0, 40), makePackets(epoch, 0, 40))
	})
}

func TestBadConfigurationsAreRefused(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 1, collectortest.Options{})
		checkRefusal := func(config collector.Config, expectedMessage string) {
			t.Helper()
			if _, err := collector.Open(config); !input.IsError(err) || !strings.Contains(err.Error(), expectedMessage) {
				t.Errorf("Open returned %v, expected an input error with %q", err, expectedMessage)
			}
		}
		checkRefusal(collector.Config{Listen: "0.0.0.0:0", DataDirectory: t.TempDir()}, "--credentials is required")
		checkRefusal(collector.Config{Listen: ":0", DataDirectory: t.TempDir()}, "--credentials is required")
		checkRefusal(collector.Config{Listen: "127.0.0.1:0", Join: []string{"localhost"}}, "not HOST:PORT")
		checkRefusal(collector.Config{Listen: "127.0.0.1:0", DataDirectory: f.Directories[0]},
			"in use by another collector")
		f.Stop(0)
		checkRefusal(collector.Config{Listen: "127.0.0.1:0", DataDirectory: f.Directories[0], Bootstrap: true},
			"restart with --join")
	})
}

func TestClusterOfTwoSurvivesTheLossOfEitherDisk(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startRecoveryFixture(t, 2)
		epoch := makeImportEpoch(1, 0, 8)
		f.uploadTiles(epoch, 0, 8)
		for index := range 2 {
			f.wipeDisks(index)
			f.Stop(1 - index)
			f.recoverCatalog(1 - index)
			f.Restart(index)
			f.checkWindow(makeRange(0, 8), makePackets(epoch, 0, 8))
			f.waitForCopies(0, 8, 2)
		}
	})
}

// checkCatalogIsRefused fails if collector 0 lists its holds within 12 s, over twice the delay after which a voter is replaced.
func (f *fixture) checkCatalogIsRefused() {
	f.t.Helper()
	for deadline := time.Now().Add(12 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if holds, err := f.Client(0).ListHolds(f.t.Context()); err == nil {
			f.t.Fatalf("collector 0 listed the holds %v without a majority", holds)
		}
	}
}

// Collector 0 receives the same packets if collector 1 runs behind a rejecting firewall, and has a new collector of its own.
func TestOneOfTwoVotersContinuesOnlyAfterARecovery(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startRecoveryFixture(t, 2)
		hold := f.addHold(0, 0, 1)
		f.Stop(1)
		f.Add()
		f.checkCatalogIsRefused()
		if _, err := f.Client(0).ListHolds(t.Context()); err == nil || !strings.Contains(err.Error(), "--recover-catalog") {
			t.Errorf("ListHolds returned %v, expected an error that names --recover-catalog", err)
		}
		f.Stop(0)
		f.recoverCatalog(0)
		f.waitForHolds(hold)
	})
}

func TestOldDiskOfTwoDoesNotContinueWithANewCollector(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		f.Stop(1, 0)
		restore := f.backUpDisk(0)
		f.Restart(0, 1)
		f.WaitUntilReady()
		f.addHold(0, 0, 1)
		f.Stop(1, 0)
		restore()
		f.Restart(0)
		f.Add()
		f.checkCatalogIsRefused()
		f.Restart(1)
		f.checkHoldCount(1)
	})
}

func TestClusterOfThreeSurvivesALostDiskDuringADrain(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startRecoveryFixture(t, 3)
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 4, 8)
		f.waitForCopies(4, 8, 3)
		hold := f.addHold(0, 4, 8)
		f.setFullDisks(0, 1) // so that the drain cannot end
		f.storeTiles(epoch, 0, 4, 2)
		leaving, survivor := f.Nodes[2].Self(), f.Nodes[0].GetCluster()
		_, err := survivor.ProposeCommand(t.Context(), catalog.Command{Drain: leaving.ID})
		requireSuccess(t, err)
		collectortest.WaitUntil(t, "the draining collector has no vote", func() bool { return !survivor.IsVoter(leaving.ID) })
		f.wipeDisks(1)
		f.Restart(1)
		f.Stop(0)
		f.recoverCatalog(0)
		survivor = f.Nodes[0].GetCluster()
		collectortest.WaitUntil(t, "the drain has ended", func() bool { return slices.Contains(survivor.GetState().Retired, leaving.ID) })
		f.Stop(2)
		f.checkWindow(makeRange(0, 8), makePackets(epoch, 0, 8))
		if holds, err := f.Client(1).ListHolds(t.Context()); err != nil || len(holds) != 1 || holds[0].ID != hold.ID {
			t.Errorf("holds %v and error %v, expected hold %s", holds, err, hold.ID)
		}
	})
}

func TestRepairResumesWhenACollectorAcceptsWritesAgain(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.Nodes[2].GetReplica().RequireFreeBytes(1 << 60)
		collectortest.WaitUntil(t, "the others see the full disk", func() bool {
			isFull := func(status api.CollectorStatus) bool { return status.State == api.CollectorFull }
			return slices.ContainsFunc(f.getStatus(0).Collectors, isFull) &&
				slices.ContainsFunc(f.getStatus(1).Collectors, isFull)
		})
		requireSuccess(t, f.Nodes[0].StoreOnlyCopy(makeSegments(t, makeLiveEpoch(1, 0), 0, 1)[0]))
		collectortest.WaitUntil(t, "both holders lack a third collector", func() bool {
			return f.Nodes[0].CountUnderReplicated() > 0 && f.Nodes[1].CountUnderReplicated() > 0
		})
		f.Nodes[2].GetReplica().RequireFreeBytes(0)
		f.waitForCopies(0, 1, 3)
	})
}

func TestDeletedActiveFileIsReplaced(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 16)
		f.waitForCopies(0, 16, 3)
		requireSuccess(t, os.Remove(filepath.Join(f.Directories[1], "segments/0000000000.data")))
		f.uploadTiles(epoch, 16, 32)
		f.waitForCopies(0, 32, 3)
		time.Sleep(time.Second) // until the other holder's copies have arrived too
		if usage := f.Nodes[1].GetReplica().GetUsage(); usage.CorruptCount != 16 || usage.SegmentCount != 32 {
			t.Errorf("usage %+v, expected 16 lost records and 32 stored ones", usage)
		}
	})
}
