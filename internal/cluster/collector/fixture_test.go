package collector_test

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/packets/segment"
)

const baseTime = int64(1_700_000_000 * time.Second)

// getTileStart returns the start of the given tile of the test data. The tests count time in these tiles.
func getTileStart(tile int) int64 { return baseTime + int64(tile)*timeline.TileLength }

func makeRange(startTile, endTile int) timeline.Range {
	return timeline.Range{Start: getTileStart(startTile), End: getTileStart(endTile)}
}

func makeLiveEpoch(id uint64, startTile int) api.Epoch {
	return api.Epoch{Host: "host", ID: id, Start: getTileStart(startTile), End: api.OpenEnd}
}

func makeImportEpoch(id uint64, startTile, endTile int) api.Epoch {
	return api.Epoch{Host: "host", ID: id, Start: getTileStart(startTile), End: getTileStart(endTile)}
}

func makeMissing(startTile, endTile int, reason timeline.Reason) timeline.Missing {
	return timeline.Missing{Host: "host", Range: makeRange(startTile, endTile), Reason: reason}
}

func makeHole(startTile, endTile int) timeline.Missing {
	return timeline.Missing{Host: "host", Range: makeRange(startTile, endTile), Reason: timeline.NotCaptured, Detail: timeline.HoleDetail}
}

// makePackets returns one packet per tile, whose content names the epoch and the tile.
func makePackets(epoch api.Epoch, startTile, endTile int) (packets []capture.Packet) {
	for tile := startTile; tile < endTile; tile++ {
		data := fmt.Appendf(nil, "epoch %d, tile %d", epoch.ID, tile)
		packets = append(packets, capture.Packet{
			Time: getTileStart(tile) + 1000, Data: data, Length: uint32(len(data)), LinkType: packet.LinkEthernet,
		})
	}
	return packets
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func encodeSegment(t testing.TB, header segment.Header, packets []capture.Packet) []byte {
	t.Helper()
	data, err := segment.Encode(header, packets)
	requireSuccess(t, err)
	return data
}

func makeSegments(t testing.TB, epoch api.Epoch, startTile, endTile int) (segments [][]byte) {
	for tile := startTile; tile < endTile; tile++ {
		header := segment.Header{
			Host: epoch.Host, Epoch: epoch.ID, Sequence: uint64(tile), Range: makeRange(tile, tile+1),
		}
		segments = append(segments, encodeSegment(t, header, makePackets(epoch, tile, tile+1)))
	}
	return segments
}

// fixture is a cluster without TLS, and an uploader.
type fixture struct {
	*collectortest.Cluster
	t        *testing.T
	uploader *api.Uploader
}

func startFixture(t *testing.T, count int, options collectortest.Options) *fixture {
	if !collectortest.IsVirtual() {
		t.Parallel()
	}
	cluster := collectortest.Start(t, count, options)
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	requireSuccess(t, err)
	uploader.SetNetwork(cluster.User)
	t.Cleanup(uploader.Close)
	return &fixture{cluster, t, uploader}
}

func (f *fixture) tryUpload(epoch api.Epoch, segments [][]byte) ([]api.Outcome, error) {
	return f.uploader.Upload(f.t.Context(), epoch, segments, api.AgentReport{})
}

// uploadSegments resends like an agent until every outcome is final.
func (f *fixture) uploadSegments(epoch api.Epoch, segments ...[]byte) []api.Outcome {
	f.t.Helper()
	return f.uploadWithReport(epoch, segments, api.AgentReport{})
}

func (f *fixture) uploadWithReport(epoch api.Epoch, segments [][]byte, report api.AgentReport) (outcomes []api.Outcome) {
	f.t.Helper()
	collectortest.WaitUntil(f.t, "the upload is acknowledged", func() bool {
		var err error
		if outcomes, err = f.uploader.Upload(f.t.Context(), epoch, segments, report); api.IsPermanent(err) {
			f.t.Fatal(err)
		}
		return err == nil
	})
	return outcomes
}

func (f *fixture) uploadTiles(epoch api.Epoch, startTile, endTile int) []api.Outcome {
	f.t.Helper()
	return f.uploadSegments(epoch, makeSegments(f.t, epoch, startTile, endTile)...)
}

// checkWindow checks that every running collector reads the expected window, also over HTTP.
func (f *fixture) checkWindow(span timeline.Range, packets []capture.Packet, missing ...timeline.Missing) {
	f.t.Helper()
	f.WaitUntilReady()
	for index, node := range f.Nodes {
		if node == nil {
			continue
		}
		for _, source := range []capture.Source{f.Client(index), node} {
			window, err := source.ReadWindow(f.t.Context(), "host", span)
			requireSuccess(f.t, err)
			for i := range min(len(window.Missing), len(missing)) {
				if window.Missing[i].Detail == oldDiskDetail && missing[i].Detail == "" { // it appears once the agent counts as stopped
					window.Missing[i].Detail = ""
				}
			}
			if !slices.Equal(window.Missing, missing) {
				f.t.Fatalf("collector %d: missing %v, expected %v", index, window.Missing, missing)
			}
			frames := capturetest.ReadFrames(f.t, window.Frames)
			if len(frames)+len(packets) > 0 && !reflect.DeepEqual(frames, packets) {
				f.t.Fatalf("collector %d: %d packets differ from the %d expected", index, len(frames), len(packets))
			}
		}
	}
}

func (f *fixture) readLocalSegments(index int, span timeline.Range) [][]byte {
	segments, err := f.Client(index).ReadSegments(f.t.Context(), "host", span)
	requireSuccess(f.t, err)
	return segments
}

// waitForCopies waits until each segment of the tiles is on at least copyCount running collectors.
func (f *fixture) waitForCopies(startTile, endTile, copyCount int) {
	f.t.Helper()
	collectortest.WaitUntil(f.t, fmt.Sprintf("each segment has %d copies", copyCount), func() bool {
		counts, sufficientCount := map[string]int{}, 0
		for index, node := range f.Nodes {
			if node == nil {
				continue
			}
			for _, data := range f.readLocalSegments(index, makeRange(startTile, endTile)) {
				counts[string(data)]++
				if counts[string(data)] == copyCount {
					sufficientCount++
				}
			}
		}
		return sufficientCount == endTile-startTile
	})
}

// setFullDisks makes exactly the given collectors report a full disk, and waits until every collector knows that.
func (f *fixture) setFullDisks(indexes ...int) {
	f.t.Helper()
	for _, index := range indexes {
		f.Nodes[index].GetReplica().RequireFreeBytes(1 << 60)
	}
	for index, node := range f.Nodes {
		isFull := slices.Contains(indexes, index)
		if !isFull {
			node.GetReplica().RequireFreeBytes(0)
		}
		for _, observer := range f.Nodes {
			collectortest.WaitUntil(f.t, "the disk state is known", func() bool {
				peer := observer.GetCluster().GetPeer(node.Self().ID)
				return !peer.IsDown() && (peer.Status.State == api.CollectorFull) == isFull &&
					peer.Status.StoredBytes == node.GetReplica().GetUsage().StoredBytes
			})
		}
	}
}

// storeTiles stores segments on the given collectors. An upload would also write to others, if one of these is slow.
func (f *fixture) storeTiles(epoch api.Epoch, startTile, endTile int, indexes ...int) {
	f.t.Helper()
	for _, index := range indexes {
		requireSuccess(f.t, f.Nodes[index].StoreCopies(makeSegments(f.t, epoch, startTile, endTile), time.Now()))
	}
}

func (f *fixture) getStatus(index int) api.Status {
	f.t.Helper()
	status, err := f.Client(index).GetStatus(f.t.Context(), time.Time{}, time.Time{})
	requireSuccess(f.t, err)
	return status
}

func (f *fixture) addHold(index, startTile, endTile int) api.Hold {
	f.t.Helper()
	hold, err := f.Client(index).AddHold(f.t.Context(), api.Hold{
		Start: time.Unix(0, getTileStart(startTile)), End: time.Unix(0, getTileStart(endTile)),
	})
	requireSuccess(f.t, err)
	return hold.Hold
}

// TestMain raises the default of -parallel, since the tests mostly wait for timers.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "12"); err != nil {
		panic(err)
	}
	m.Run()
}
