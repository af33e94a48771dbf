package observe_test

import (
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

// transferSource adds to each tile of the gateway a part of an upload, which it generates at each read.
type transferSource struct {
	*journeytest.Site
	template packet.Frame
}

func (s *transferSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	const segmentCount, sequenceOffset, headerSize = 130, 38, 66
	window, err := s.Site.ReadWindow(ctx, host, span)
	if err != nil || host != journeytest.Gateway.String() || len(window.Missing) > 0 {
		return window, err
	}
	frames, err := window.ReadFrames()
	for index := range int64(segmentCount) {
		frame, number := s.template, int64(timeline.TileAt(span.Start))*segmentCount+index
		frame.Time, frame.Data = span.Start+index, slices.Clone(frame.Data)
		binary.BigEndian.PutUint32(frame.Data[sequenceOffset:], uint32(number*int64(len(frame.Data)-headerSize)))
		frames = append(frames, frame)
	}
	capture.SortPackets(frames)
	window.Frames = packet.Frames(frames)
	return window, err
}

// evictingStore keeps only the latest results that are large, as a cache does.
type evictingStore struct {
	*observe.MemoryStore
	mutex    sync.Mutex
	results  map[observe.Key]observe.Result
	large    []observe.Key
	peakHeap uint64
}

func (s *evictingStore) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (result observe.Result, err error) {
	const largeSize, largeCount = 1 << 20, 6
	s.mutex.Lock()
	result = s.results[key]
	s.mutex.Unlock()
	if result != nil {
		return result, nil
	}
	if result, err = compute(s); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.results[key] = result; result.Size() > largeSize {
		if s.large = append(s.large, key); len(s.large) > largeCount {
			delete(s.results, s.large[0])
			s.large = s.large[1:]
		}
		if key.Tile%16 == 0 {
			s.peakHeap = max(s.peakHeap, measureLiveHeap())
		}
	}
	return result, nil
}

func measureLiveHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

func TestSearchKeepsNoMorePacketsThanItsBudget(t *testing.T) {
	const callTime, replyTime, maxGrowth = 45 * time.Second, 75 * time.Second, 500 << 20 // the tiles between hold 936 MB
	site := journeytest.NewSite(t, journeytest.HTTP, 2*time.Millisecond, 100*time.Second)
	source, upload := &transferSource{Site: site}, site.Connect(0, journeytest.Gateway)
	site.Alter = func(_ journeytest.Host, _ time.Duration, frame []byte) {
		if len(frame) > len(source.template.Data) {
			source.template = packet.Frame{Data: frame, LinkType: packet.LinkEthernet}
		}
	}
	upload.SendBytes(time.Second, journeytest.Client, make([]byte, 60000), journeytest.ReceiverTap)
	slow := site.Connect(callTime-time.Second, journeytest.Gateway)
	slow.Send(callTime, journeytest.Client, journeytest.Message{Type: "PlanJourney"}, journeytest.BothTaps)
	for at := callTime + time.Millisecond; at < replyTime; at += time.Duration(timeline.TileLength) {
		slow.SendControl(at, journeytest.Client, packet.ACK)
	}
	slow.Send(replyTime, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
	site.NewEngine() // sorts the frames

	observer, initialHeap := observe.NewObserver(site.Model), measureLiveHeap()
	store := &evictingStore{MemoryStore: observe.NewMemoryStore(t.Context(), observer, source), results: map[observe.Key]observe.Result{}}
	tap := requireValue(observer.ReadTap(store, deployment.HostIndex(journeytest.Gateway), timeline.TileAt(journeytest.StartTime+int64(replyTime))))(t)
	if len(tap.Events) != 1 || tap.Events[0].CallID>>63 != 0 || store.peakHeap > initialHeap+maxGrowth {
		t.Errorf("the heap grows from %d to %d MiB for the events %+v, expected a paired reply", initialHeap>>20, store.peakHeap>>20, tap.Events)
	}
}
