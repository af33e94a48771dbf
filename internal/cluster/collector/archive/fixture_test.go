package archive_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/archive"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/packets/segment"
)

const (
	retention        = 8 * time.Second
	archiveRetention = 2 * time.Minute
	requestLatency   = 30 * time.Millisecond
	// baseTime is two seconds before the end of a period.
	baseTime = int64(1_700_000_398 * time.Second)
)

var errOutage = errors.New("the test has stopped the bucket")

// memoryBucket is an archive.Bucket with faults.
type memoryBucket struct {
	mutex   sync.Mutex
	objects map[string][]byte
	faults  bucketFaults
	// location is constant once a collector uses the bucket.
	location string
	// retention, unless 0, replaces archiveRetention for the collectors that start afterwards.
	retention time.Duration
}

// bucketFaults are called under the mutex of their bucket. Each may be nil.
type bucketFaults struct {
	// checkRequest returns the error of a request. With context.DeadlineExceeded, the request never ends.
	checkRequest func(isWrite bool) error
	latency      time.Duration // in addition to requestLatency
	// isFull refuses every PutObject.
	isFull bool
	// failingDirectory cannot be listed.
	failingDirectory string
	// checkKey returns the error of a read or a deletion of one key.
	checkKey func(key string) error
	// alterData returns what is stored or read in place of data. A nil result of a write loses the object.
	alterData func(data []byte, isWrite bool) []byte
}

func newMemoryBucket() *memoryBucket { return &memoryBucket{objects: map[string][]byte{}} }

func (b *memoryBucket) GetLocation() string { return b.location }

func (b *memoryBucket) setFaults(faults bucketFaults) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.faults = faults
}

func (b *memoryBucket) failRequests(err error) {
	b.setFaults(bucketFaults{checkRequest: func(bool) error { return err }})
}

// runRequest calls apply halfway through the latency, so that a canceled request may or may not take effect.
func (b *memoryBucket) runRequest(ctx context.Context, isWrite bool, apply func() error) (err error) {
	if !wait.Sleep(ctx, requestLatency/2) {
		return ctx.Err()
	}
	b.mutex.Lock()
	if b.faults.checkRequest != nil {
		err = b.faults.checkRequest(isWrite)
	}
	if err == nil {
		err = apply()
	}
	latency := b.faults.latency
	b.mutex.Unlock()
	if err == context.DeadlineExceeded {
		<-ctx.Done()
	}
	if !wait.Sleep(ctx, requestLatency/2+latency) {
		return ctx.Err()
	}
	return err
}

func (b *memoryBucket) checkKey(key string) error {
	if b.faults.checkKey == nil {
		return nil
	}
	return b.faults.checkKey(key)
}

func (b *memoryBucket) copyData(data []byte, isWrite bool) []byte {
	if data = slices.Clone(data); b.faults.alterData != nil {
		return b.faults.alterData(data, isWrite)
	}
	return data
}

func (b *memoryBucket) PutObject(ctx context.Context, key string, data []byte) error {
	return b.runRequest(ctx, true, func() error {
		if b.faults.isFull {
			return errOutage
		} else if data := b.copyData(data, true); data != nil {
			b.objects[key] = data
		}
		return nil
	})
}

func (b *memoryBucket) ReadObject(ctx context.Context, key string, offset, size int64) (data []byte, err error) {
	err = b.runRequest(ctx, false, func() error {
		if err := b.checkKey(key); err != nil {
			return err
		} else if int64(len(b.objects[key])) < offset+size {
			return archive.ErrDamaged
		}
		data = b.copyData(b.objects[key][offset:offset+size], false)
		return nil
	})
	return data, err
}

func (b *memoryBucket) ListNames(ctx context.Context, directory string) (names []string, err error) {
	err = b.runRequest(ctx, false, func() error {
		if directory == b.faults.failingDirectory {
			return errOutage
		}
		for _, key := range slices.Sorted(maps.Keys(b.objects)) {
			if rest, found := strings.CutPrefix(key, directory+"/"); found {
				name, _, _ := strings.Cut(rest, "/")
				names = append(names, name)
			}
		}
		names = slices.Compact(names)
		return nil
	})
	return names, err
}

func (b *memoryBucket) DeleteObject(ctx context.Context, key string) error {
	return b.runRequest(ctx, true, func() error {
		err := b.checkKey(key)
		if err == nil {
			delete(b.objects, key)
		}
		return err
	})
}

// getObjects returns the objects whose keys start with prefix.
func (b *memoryBucket) getObjects(prefix string) map[string][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	objects := maps.Clone(b.objects)
	maps.DeleteFunc(objects, func(key string, _ []byte) bool { return !strings.HasPrefix(key, prefix) })
	return objects
}

// replaceObjects replaces all objects, and returns the previous ones.
func (b *memoryBucket) replaceObjects(objects map[string][]byte) map[string][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	objects, b.objects = b.objects, objects
	return objects
}

// damageObjects replaces the objects whose keys start with prefix. A nil result deletes one.
func (b *memoryBucket) damageObjects(prefix string, damage func([]byte) []byte) {
	for key, data := range b.getObjects(prefix) {
		b.mutex.Lock()
		if b.objects[key] = damage(slices.Clone(data)); b.objects[key] == nil {
			delete(b.objects, key)
		}
		b.mutex.Unlock()
	}
}

var damages = map[string]func([]byte) []byte{
	"absent":        func([]byte) []byte { return nil },
	"truncated":     func(data []byte) []byte { return data[:len(data)-1] },
	"corrupt index": func(data []byte) []byte { data[0]++; return data },
	"corrupt block": func(data []byte) []byte { data[len(data)-1]++; return data },
}

func makeRange(startTile, endTile int) timeline.Range {
	return timeline.Range{Start: baseTime + int64(startTile)*timeline.TileLength, End: baseTime + int64(endTile)*timeline.TileLength}
}

func makeEpoch(host string, id uint64, startTile, endTile int) api.Epoch {
	span := makeRange(startTile, endTile)
	return api.Epoch{Host: host, ID: id, Start: span.Start, End: span.End}
}

func makeLiveEpoch(host string, id uint64) api.Epoch {
	return api.Epoch{Host: host, ID: id, Start: baseTime, End: api.OpenEnd}
}

// makePackets returns one packet for each tile, whose content names the epoch and the tile.
func makePackets(epoch api.Epoch, startTile, endTile int) (packets []capture.Packet) {
	for tile := startTile; tile < endTile; tile++ {
		data := fmt.Appendf(nil, "host %s, epoch %d, tile %d", epoch.Host, epoch.ID, tile)
		packets = append(packets, capture.Packet{
			Time: makeRange(tile, tile).Start + 1000, Data: data, Length: uint32(len(data)), LinkType: packet.LinkEthernet,
		})
	}
	return packets
}

// fixture is a cluster of three collectors in virtual time, and an uploader.
type fixture struct {
	*collectortest.Cluster
	t        *testing.T
	bucket   *memoryBucket
	uploader *api.Uploader
	// configure changes the configuration of the collectors that start afterwards.
	configure func(*collector.Config)
}

func startFixture(t *testing.T, bucket *memoryBucket, configure func(*collector.Config)) *fixture {
	f := &fixture{t: t, bucket: bucket, configure: configure}
	f.Cluster = collectortest.Start(t, 3, collectortest.Options{Configure: func(_ int, config *collector.Config) {
		config.Retention, config.Archive, config.ArchiveRetention = retention, bucket, cmp.Or(bucket.retention, archiveRetention)
		if f.configure != nil {
			f.configure(config)
		}
	}})
	var err error
	f.uploader, err = api.NewUploader(f.Addresses, nil)
	testutil.NoError(t, err)
	f.uploader.SetNetwork(f.User)
	t.Cleanup(f.uploader.Close)
	return f
}

func (f *fixture) uploadSegment(epoch api.Epoch, header segment.Header, packets []capture.Packet) {
	f.t.Helper()
	header.Host, header.Epoch = epoch.Host, epoch.ID
	data, err := segment.Encode(header, packets)
	testutil.NoError(f.t, err)
	collectortest.WaitUntil(f.t, "the upload is acknowledged", func() bool {
		_, err := f.uploader.Upload(f.t.Context(), epoch, [][]byte{data}, api.AgentReport{})
		if api.IsPermanent(err) {
			f.t.Fatal(err)
		}
		return err == nil
	})
}

func (f *fixture) uploadTiles(epoch api.Epoch, startTile, endTile int) {
	f.t.Helper()
	for tile := startTile; tile < endTile; tile++ {
		f.uploadSegment(epoch, segment.Header{Sequence: uint64(tile), Range: makeRange(tile, tile+1)}, makePackets(epoch, tile, tile+1))
	}
}

// countLocalSegments returns the number of copies of the segments of host on the collectors.
func (f *fixture) countLocalSegments(host string) (count int) {
	for index := range f.Nodes {
		segments, err := f.Client(index).ReadSegments(f.t.Context(), host, makeRange(0, 10_000))
		testutil.NoError(f.t, err)
		count += len(segments)
	}
	return count
}

func (f *fixture) waitForEviction(host string) {
	f.t.Helper()
	collectortest.WaitUntil(f.t, "the collectors have deleted their copies", func() bool { return f.countLocalSegments(host) == 0 })
}

func (f *fixture) waitForObjects() {
	f.t.Helper()
	collectortest.WaitUntil(f.t, "segments are archived", func() bool { return len(f.bucket.getObjects("segments/")) > 0 })
	time.Sleep(retention / 4)
}

func (f *fixture) restartAll() {
	f.Stop(0, 1, 2)
	f.Restart(0, 1, 2)
	f.WaitUntilReady()
}

// checkWindow checks that every collector reads packets, and lacks only ranges, for the given reason.
func (f *fixture) checkWindow(host string, span timeline.Range, packets []capture.Packet, reason timeline.Reason, ranges ...timeline.Range) {
	f.t.Helper()
	for index := range f.Nodes {
		window, err := f.Client(index).ReadWindow(f.t.Context(), host, span)
		testutil.NoError(f.t, err)
		if !slices.EqualFunc(window.Missing, ranges, func(missing timeline.Missing, expected timeline.Range) bool {
			return missing.Range == expected && missing.Reason == reason
		}) {
			f.t.Fatalf("collector %d: missing %v, expected %s in %v", index, window.Missing, reason, ranges)
		}
		if frames := capturetest.ReadFrames(f.t, window.Frames); len(frames)+len(packets) > 0 && !reflect.DeepEqual(frames, packets) {
			f.t.Fatalf("collector %d: %d packets differ from the %d expected", index, len(frames), len(packets))
		}
	}
}

func (f *fixture) checkComplete(epoch api.Epoch, startTile, endTile int) {
	f.t.Helper()
	f.checkWindow(epoch.Host, makeRange(startTile, endTile), makePackets(epoch, startTile, endTile), "")
}

func (f *fixture) checkAbsent(host string, span timeline.Range, reason timeline.Reason) {
	f.t.Helper()
	f.checkWindow(host, span, nil, reason, span)
}

// checkErrorMetric checks that some collector has counted an error of operation.
func (f *fixture) checkErrorMetric(operation string) {
	f.t.Helper()
	pattern := regexp.MustCompile(`kilntrace_archive_errors_total\{operation="` + operation + `"\} [1-9]`)
	for _, address := range f.Addresses {
		response, err := f.NewHTTPClient().Get("http://" + address + "/metrics")
		testutil.NoError(f.t, err)
		body, err := io.ReadAll(response.Body)
		testutil.NoError(f.t, errors.Join(err, response.Body.Close()))
		if pattern.Match(body) {
			return
		}
	}
	f.t.Fatalf("no collector has a metric that matches %s", pattern)
}

func (f *fixture) addHold(host string, span timeline.Range) api.CreatedHold {
	f.t.Helper()
	hold, err := f.Client(0).AddHold(f.t.Context(), api.Hold{Hosts: []string{host}, Start: time.Unix(0, span.Start), End: time.Unix(0, span.End)})
	testutil.NoError(f.t, err)
	return hold
}
