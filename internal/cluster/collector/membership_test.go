package collector_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

// recoveryFixture is a fixture whose collectors can start with --recover-catalog.
type recoveryFixture struct {
	*fixture
	isRecovering bool
}

func startRecoveryFixture(t *testing.T, count int) *recoveryFixture {
	f := new(recoveryFixture)
	f.fixture = startFixture(t, count, collectortest.Options{Configure: func(_ int, config *collector.Config) {
		config.RecoverCatalog = f.isRecovering
	}})
	return f
}

func (f *recoveryFixture) recoverCatalog(index int) {
	f.isRecovering = true
	f.Restart(index)
	f.isRecovering = false
	f.WaitUntilReady()
}

// waitForHolds waits until every running collector lists exactly expected, and fails if a ready one lists others.
func (f *fixture) waitForHolds(expected ...api.Hold) {
	f.t.Helper()
	for index, node := range f.Nodes {
		collectortest.WaitUntil(f.t, "the collector lists the holds", func() bool {
			if node == nil {
				return true
			}
			holds, err := f.Client(index).ListHolds(f.t.Context())
			if err == nil && !slices.EqualFunc(holds, expected, func(a, b api.Hold) bool { return a.ID == b.ID }) {
				f.t.Fatalf("collector %d lists the holds %v, expected %v", index, holds, expected)
			}
			return err == nil
		})
	}
}

// runExtraCollector runs a collector outside the fixture until it fails, and returns its error.
func runExtraCollector(t *testing.T, config collector.Config) error {
	config.Listen = "127.0.0.1:0"
	node, err := collector.Open(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	return node.Run(ctx)
}

func TestCollectorsThatAreAheadAdoptTheRecoveredCatalog(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startRecoveryFixture(t, 3)
		f.Stop(0)
		for tile := range 10 {
			f.addHold(1, tile, tile+1)
		}
		f.Stop(1, 2)
		f.recoverCatalog(0)
		hold := f.addHold(0, 100, 101)
		f.Restart(1, 2)
		f.waitForHolds(hold)
	})
}

func TestSurvivorOfAnEarlierRecoveryAdoptsTheLaterOne(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startRecoveryFixture(t, 3)
		f.Stop(0, 1, 2)
		f.recoverCatalog(0)
		f.addHold(0, 0, 1)
		f.Stop(0)
		f.recoverCatalog(1)
		hold := f.addHold(1, 100, 101)
		f.Restart(2, 0)
		f.waitForHolds(hold)
	})
}

func TestRecoveryIsRefusedBesideAMajority(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	f.Stop(0)
	collectortest.WaitUntil(t, "the recovery is refused", func() bool {
		directory := t.TempDir()
		requireSuccess(t, os.CopyFS(directory, os.DirFS(f.Directories[0])))
		f.WaitUntilReady()
		return input.IsError(runExtraCollector(t, collector.Config{DataDirectory: directory, RecoverCatalog: true}))
	})
}

func TestRecoveredSurvivorRestartsWithoutTheLostCollectors(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		isRecovering, isAlone := false, false
		f := startFixture(t, 3, collectortest.Options{Configure: func(_ int, config *collector.Config) {
			if config.RecoverCatalog = isRecovering; isAlone {
				config.Join = config.Join[:1]
			}
		}})
		f.Stop(0, 1, 2)
		for _, isRecovering = range []bool{true, false} {
			isAlone = true
			f.Restart(0)
			f.WaitUntilReady()
			f.Stop(0)
		}
	})
}

func TestLeaderThatNobodyCanConnectToIsReplaced(t *testing.T) {
	var isBlocked atomic.Bool
	var listener net.Listener
	f := startFixture(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) {
		if index > 0 {
			config.Join = []string{listener.Addr().String()}
			return
		}
		var err error
		listener, err = net.Listen("tcp", "127.0.0.1:0")
		requireSuccess(t, err)
		config.Advertise = listener.Addr().String()
		go relayConnections(listener, config.Listen, &isBlocked)
		t.Cleanup(func() { listener.Close() })
	}})
	isBlocked.Store(true) // the first collector leads
	collectortest.WaitUntil(t, "a hold is accepted", func() bool {
		_, err := f.Client(1).AddHold(t.Context(), api.Hold{Start: time.Unix(1, 0), End: time.Unix(2, 0)})
		return err == nil
	})
}

// relayConnections passes the connections of listener to address, and closes them while isBlocked.
func relayConnections(listener net.Listener, address string, isBlocked *atomic.Bool) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", address)
		if err != nil {
			client.Close()
			continue
		}
		for _, pair := range [][2]net.Conn{{client, server}, {server, client}} {
			go func() {
				defer client.Close()
				defer server.Close()
				for buffer := make([]byte, 32<<10); ; {
					size, err := pair[0].Read(buffer)
					if err != nil || isBlocked.Load() {
						return
					}
					pair[1].Write(buffer[:size])
				}
			}()
		}
	}
}

func TestAllCollectorsRestartAtOtherAddresses(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		hold := f.addHold(0, 0, 1)
		f.Stop(0, 1, 2)
		f.Directories[0], f.Directories[1] = f.Directories[1], f.Directories[0]
		f.Restart(0, 1, 2)
		f.waitForHolds(hold)
		f.WaitUntilReady()
	})
}

func TestOrderlyRestartWithOneVoterDown(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		hold := f.addHold(0, 0, 1)
		f.waitForHolds(hold)
		f.Stop(2)
		for index := range 2 {
			f.Stop(index)
			f.Restart(index)
			f.waitForHolds(hold)
			f.WaitUntilReady()
		}
	})
}

func TestClusterOfTwoTakesBackItsDisk(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		hold := f.addHold(0, 0, 1)
		f.Stop(1)
		restore := f.backUpDisk(1)
		f.wipeDisks(1)
		f.Restart(1)
		f.checkCatalogIsRefused()
		restore()
		f.Restart(1)
		f.waitForHolds(hold)
		f.WaitUntilReady()
	})
}

func TestCollectorWithTheAddressOrTheDiskOfARunningOneIsRefused(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	copied := t.TempDir()
	data, err := os.ReadFile(filepath.Join(f.Directories[1], "catalog.log"))
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(filepath.Join(copied, "catalog.log"), data, 0o600))
	expected := f.Nodes[0].GetCluster().GetState().Roster
	for _, config := range []collector.Config{
		{DataDirectory: t.TempDir(), Advertise: f.Addresses[1], Join: f.Addresses},
		{DataDirectory: copied, Join: f.Addresses},
	} {
		if err := runExtraCollector(t, config); !input.IsError(err) {
			t.Errorf("%+v ended with %v, expected an input error", config, err)
		}
	}
	if roster := f.Nodes[0].GetCluster().GetState().Roster; !slices.Equal(roster.Members, expected.Members) {
		t.Errorf("roster %v, expected %v", roster, expected)
	}
}

func (f *fixture) startDecommission(index int) error {
	return f.Client(index).CallJSON(f.t.Context(), http.MethodPost, api.DecommissionPath,
		api.DecommissionRequest{Collector: f.Addresses[index]}, nil)
}

func TestConcurrentDecommissionsLeaveTwoCollectors(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		var requests sync.WaitGroup
		var acceptedCount atomic.Int32
		for index := 1; index < 3; index++ {
			requests.Go(func() {
				if f.startDecommission(index) == nil {
					acceptedCount.Add(1)
				}
			})
		}
		if requests.Wait(); acceptedCount.Load() > 1 {
			t.Error("both decommissions were accepted")
		}
	})
}

func TestDecommissionCountsNoFullCollector(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.Nodes[2].GetReplica().RequireFreeBytes(1 << 60)
		collectortest.WaitUntil(t, "the full disk is known", func() bool {
			return f.Nodes[0].GetCluster().GetPeer(f.Nodes[2].Self().ID).RefusesWrites()
		})
		if err := f.startDecommission(0); !input.IsError(err) {
			t.Errorf("the decommission returned %v, expected an input error", err)
		}
	})
}

func TestDecommissionIsRefusedIfACollectorThatNeedsCopiesIsDown(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 160)
		stopped := f.Nodes[3].Self()
		f.Stop(3)
		collectortest.WaitUntil(t, "the stop is known", func() bool { return f.Nodes[0].GetCluster().IsDown(stopped) })
		if err := f.startDecommission(0); !input.IsError(err) {
			t.Errorf("the decommission returned %v, expected an input error", err)
		}
	})
}

func TestDecommissionIsRefusedIfTheOtherDisksCannotHoldItsSegments(t *testing.T) {
	t.Run("two remain", func(t *testing.T) {
		collectortest.RunVirtual(t, func(t *testing.T) { checkDrainToASmallDisk(t, 2) })
	})
	t.Run("three remain", func(t *testing.T) {
		collectortest.RunVirtual(t, func(t *testing.T) { checkDrainToASmallDisk(t, 3) })
	})
}

// checkDrainToASmallDisk starts smallIndex+1 collectors, of which the last cannot hold the segments of the others.
func checkDrainToASmallDisk(t *testing.T, smallIndex int) {
	const maxStoredBytes = 8 << 20
	f := startFixture(t, smallIndex+1, collectortest.Options{Configure: func(index int, config *collector.Config) {
		if index == smallIndex {
			config.MaxStoredBytes = maxStoredBytes
		}
	}})
	f.Stop(smallIndex)
	epoch, random := makeLiveEpoch(1, 0), rand.NewChaCha8([32]byte{})
	for tile := range 2 * maxStoredBytes >> 19 {
		packets := makePackets(epoch, tile, tile+1)[:1]
		packets[0].Data = make([]byte, 1<<19)
		packets[0].Length = 1 << 19
		_, _ = random.Read(packets[0].Data)
		f.uploadSegments(epoch, encodeSegment(t, segment.Header{
			Host: epoch.Host, Epoch: epoch.ID, Sequence: uint64(tile), Range: makeRange(tile, tile+1),
		}, packets))
	}
	f.waitForCopies(0, 2*maxStoredBytes>>19, smallIndex)
	f.Restart(smallIndex)
	f.WaitUntilReady()
	collectortest.WaitUntil(t, "the usage of every disk is known", func() bool {
		return !slices.ContainsFunc(f.Nodes, func(node *collector.Node) bool {
			peer := f.Nodes[0].GetCluster().GetPeer(node.Self().ID)
			if node == f.Nodes[smallIndex] { // repair may have filled it already
				return peer.RefusesWrites() && peer.Status.StoredBytes == 0
			}
			return peer.RefusesWrites() || peer.Status.StoredBytes < 2*maxStoredBytes
		})
	})
	var err error
	collectortest.WaitUntil(t, "the small disk counts as writable", func() bool {
		f.Nodes[smallIndex].GetReplica().RequireFreeBytes(-1 << 60) // clears the full state that a refused repair copy sets
		err = f.startDecommission(0)
		return err == nil || !strings.Contains(err.Error(), "only 1 running collector")
	})
	if !input.IsError(err) || !strings.Contains(err.Error(), "have space for about") {
		t.Fatalf("the decommission returned %v, expected an input error with the capacity estimate", err)
	}
	requireSuccess(t, f.startDecommission(smallIndex))
}

func TestDecommissionFailsIfTheCollectorLeavesWithoutItsDrain(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	f.uploadTiles(makeLiveEpoch(1, 0), 0, 4)
	// The proxy accepts the request without a drain, which therefore cannot finish.
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.Addresses[0]})
	member := f.Nodes[2].Self()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.DecommissionPath {
			api.WriteJSON(w, member)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	client, err := api.NewClient(server.URL, nil)
	requireSuccess(t, err)
	defer client.Close()
	f.wipeDisks(2)
	f.Restart(2)
	if _, err := client.Decommission(t.Context(), api.DecommissionRequest{Collector: member.ID}, func(api.CollectorStatus) {}); err == nil {
		t.Error("the decommission of a collector that lost its disk has succeeded")
	}
}

func TestRestartWithoutAHandoverAndWithOneVoterDown(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.Stop(2, 1, 0) // the first collector forgets the handover of the second, which is then as after a crash
		f.Restart(0, 1)
		testutil.ExpectFailure(t, "3.4", func(t testing.TB) {
			if _, err := f.Client(0).ListHolds(t.Context()); err != nil {
				t.Error(err)
			}
		})
	})
}

func TestDecommissionCountsTheCopiesOfFullCollectors(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		f.Stop(3, 4)
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 16)
		f.waitForCopies(0, 16, 3)
		for _, node := range f.Nodes[:3] {
			node.GetReplica().RequireFreeBytes(1 << 60)
		}
		f.Restart(3, 4)
		f.WaitUntilReady()
		for index, node := range f.Nodes {
			collectortest.WaitUntil(t, "only the full disks refuse writes", func() bool {
				return f.Nodes[0].GetCluster().GetPeer(node.Self().ID).RefusesWrites() == (index < 3)
			})
		}
		requireSuccess(t, f.startDecommission(0))
	})
}

func TestDecommissionIsRefusedIfAThirdCopyNeedsAFullDisk(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		// Collectors 0, 1 and 2 store the first 16 segments. The disks that become full store most of the data.
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 160, 161)
		f.setFullDisks(0, 1, 2, 3, 4) // so that repair has no target
		f.storeTiles(epoch, 0, 16, 0, 1, 2)
		f.storeTiles(epoch, 16, 160, 2, 3, 4)
		f.storeTiles(epoch, 160, 161, 0, 1, 2, 3, 4)
		f.setFullDisks(3, 4)
		if err := f.startDecommission(0); !input.IsError(err) || !strings.Contains(err.Error(), "may need a copy on a full disk") {
			t.Fatalf("the decommission returned %v, expected an input error about the full disks", err)
		}
		f.setFullDisks(0, 3, 4)
		if err := f.startDecommission(0); !input.IsError(err) || !strings.Contains(err.Error(), "may need a copy on a full disk") {
			t.Fatalf("the decommission of a full collector returned %v, expected an input error about the full disks", err)
		}
		// Collector 4 has each segment of collector 3.
		_, err := f.Client(1).Decommission(t.Context(), api.DecommissionRequest{Collector: f.Addresses[3]}, func(api.CollectorStatus) {})
		requireSuccess(t, err)
	})
}

func TestDecommissionOfACollectorWithADiskErrorIsRefused(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 64)
		f.breakDisk(3)
		collectortest.WaitUntil(t, "the disk has an error", func() bool { return f.Nodes[3].GetReplica().GetDiskError() != nil })
		for _, isForced := range []bool{false, true} {
			err := f.Client(0).CallJSON(t.Context(), http.MethodPost, api.DecommissionPath,
				api.DecommissionRequest{Collector: f.Addresses[3], Force: isForced}, nil)
			if !input.IsError(err) || !strings.Contains(err.Error(), "stop it") {
				t.Errorf("the decommission with Force %t returned %v, expected an input error with the remedy", isForced, err)
			}
		}
	})
}

func TestDecommissionComparesTheWholeIndexes(t *testing.T) {
	const tilesPerDay = int(24 * time.Hour / time.Duration(timeline.TileLength))
	for name, test := range map[string]struct {
		scanErr         error
		expectedMessage string
	}{
		"slow scan":   {nil, "may need a copy on a full disk"},
		"failed scan": {errors.New("input/output error"), "cannot check"},
	} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startFixture(t, 5, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
					// To its peers, each collector lists only the first 160 tiles.
					rpc.NewJSONMethod(node.Endpoint(), "coverage", func(ctx context.Context, window timeline.Range) ([]map[string]any, error) {
						if test.scanErr != nil || !window.Overlaps(makeRange(0, 160)) {
							return nil, test.scanErr
						}
						wait.Sleep(ctx, 3100*time.Millisecond)
						return []map[string]any{{
							"Class": store.EpochKey{Host: store.HashHost("host"), Epoch: 1}, "Ranges": []timeline.Range{makeRange(0, 160)},
						}}, nil
					})
					return nil
				}})
				epoch := makeLiveEpoch(1, 0)
				f.uploadTiles(epoch, 2*tilesPerDay+1, 2*tilesPerDay+2)
				f.setFullDisks(0, 1, 2, 3, 4)
				f.storeTiles(epoch, 0, 16, 0, 1, 2, 3, 4)
				f.storeTiles(epoch, 16, 160, 2, 3, 4, 4)
				f.storeTiles(epoch, 2*tilesPerDay, 2*tilesPerDay+1, 0, 1, 2)
				f.storeTiles(epoch, 2*tilesPerDay+1, 2*tilesPerDay+2, 0, 1, 2, 3, 4)
				f.setFullDisks(0, 3, 4)
				if err := f.startDecommission(0); !input.IsError(err) || !strings.Contains(err.Error(), test.expectedMessage) {
					t.Errorf("the decommission returned %v, expected an input error with %q", err, test.expectedMessage)
				}
			})
		})
	}
}

func TestRemovalOfADeadCollectorEndsTheWaitForItsCopy(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 4)
		f.waitForCopies(0, 4, 3)
		dead := f.Nodes[2].Self()
		f.Stop(2)
		collectortest.WaitUntil(t, "the missing copy is reported", func() bool { return f.Nodes[0].CountUnderReplicated() > 0 })
		_, err := f.Client(0).Decommission(t.Context(), api.DecommissionRequest{Collector: dead.ID, Force: true}, func(api.CollectorStatus) {})
		requireSuccess(t, err)
		collectortest.WaitUntil(t, "two copies suffice", func() bool { return f.Nodes[0].CountUnderReplicated() == 0 })
	})
}
