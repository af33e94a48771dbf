package observe_test

import (
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// deltaStore serves the deltas of one host, and records the reads of packets.
type deltaStore struct {
	*observe.MemoryStore
	deltas  map[timeline.Tile][]byte
	windows *[]timeline.Tile // -1 stands for a read of a peer
}

func (s deltaStore) ReadDelta(_ deployment.HostIndex, tile timeline.Tile) ([]byte, error) {
	return s.deltas[tile], nil
}

func (s deltaStore) ReadWindow(host deployment.HostIndex, tile timeline.Tile) (capture.Window, error) {
	*s.windows = append(*s.windows, tile)
	return s.MemoryStore.ReadWindow(host, tile)
}

func (s deltaStore) ReadExchanges(requests []observe.ExchangeRequest) ([]*flow.Packets, error) {
	*s.windows = append(*s.windows, -1)
	return s.MemoryStore.ReadExchanges(requests)
}

func (s deltaStore) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	return s.MemoryStore.Memoize(key, func(observe.Store) (observe.Result, error) { return compute(s) })
}

func isSameObservation(a, b *wire.Observation) bool {
	first, second := *a, *b
	first.Events, second.Events = nil, nil
	return reflect.DeepEqual(first, second) &&
		slices.EqualFunc(a.Events, b.Events, func(a, b wire.Event) bool { return reflect.DeepEqual(a, b) })
}

// checkDeltas verifies, for every host and every tile of span, that the delta and the tile's own packets give the
// observation, the summary and the replies that the captures give. It returns the numbers of delta bytes and of events.
func checkDeltas(t *testing.T, m *model.Model, source capture.Source, span timeline.Range) (size, eventCount int) {
	observer := observe.NewObserver(m)
	computed := observe.NewMemoryStore(t.Context(), observer, source)
	first := timeline.TileAt(span.Start)
	for index := range m.Deployment.Hosts {
		if !m.Deployment.Hosts[index].IsCaptured() {
			continue
		}
		host := deployment.HostIndex(index)
		stored := deltaStore{observe.NewMemoryStore(t.Context(), observer, source), map[timeline.Tile][]byte{}, new([]timeline.Tile)}
		expected := readObservations(t, observer, computed, host, span)
		for tile := first; tile < first+timeline.Tile(len(expected)); tile++ {
			stored.deltas[tile] = requireValue(observer.EncodeDelta(computed, host, tile))(t)
			size, eventCount = size+len(stored.deltas[tile]), eventCount+len(expected[tile-first].Events)
		}
		for tile := first; tile < first+timeline.Tile(len(expected)); tile++ {
			*stored.windows = nil
			checkScreens(t, observer, computed, stored, host, tile, expected[tile-first])
			if !isSameObservation(requireValue(observer.ReadObservation(stored, host, tile))(t), expected[tile-first]) {
				t.Fatalf("host %d, tile %d: the delta gives another observation", host, tile-first)
			}
			if !slices.Equal(*stored.windows, []timeline.Tile{tile}) {
				t.Fatalf("host %d, tile %d: the delta needs %d reads, expected only that of its tile",
					host, tile-first, len(*stored.windows))
			}
		}
		for offset, observation := range expected {
			checkReplies(t, observer, computed, stored, host, first+timeline.Tile(offset), observation)
		}
	}
	return size, eventCount
}

// checkScreens verifies that a screen for one event, at its time, passes it, and that one for failures passes only those.
func checkScreens(
	t *testing.T,
	observer *observe.Observer,
	computed, stored observe.Store,
	host deployment.HostIndex,
	tile timeline.Tile,
	observation *wire.Observation,
) {
	finder := observer.NewLedger(computed, host)
	hasFailure := false
	for i := range observation.Events {
		event := &observation.Events[i]
		screen := observe.Screen{Type: event.Type, Component: event.To, Failures: event.Failure}
		if event.Kind == wire.KindCall {
			lookup, err := finder.FindReply(event)
			testutil.NoError(t, err)
			reply := lookup.Reply
			screen.Failures = lookup.Status != ledger.Found || reply.MayEndCallInFailure()
			hasFailure = hasFailure || screen.Failures || reply.Time > event.Time+timeline.TileLength
		}
		hasFailure = hasFailure || event.Failure || event.Origin == wire.Lost
		isPossible, _, err := observer.ScreenTile(stored, host, timeline.Range{Start: event.Time, End: event.Time + 1}, screen)
		if err != nil || !isPossible && event.Origin == wire.Captured {
			t.Fatalf("the screen %+v rules out %+v; error: %v", screen, event, err)
		}
	}
	isPossible, missing, err := observer.ScreenTile(stored, host, tile.Range(), observe.Screen{
		Type:      wire.UnknownType,
		Component: deployment.UnknownComponent,
		Failures:  true,
	})
	isLast := stored.(deltaStore).deltas[tile+1] == nil
	if err != nil || isPossible && !hasFailure && !isLast && len(observation.PossibleLoss) == 0 ||
		!isPossible && !slices.Equal(missing, observation.TapMissing) {
		t.Fatalf("the screen for failures in a tile without one returns %v and %v, with error %v", isPossible, missing, err)
	}
}

func checkReplies(
	t *testing.T,
	observer *observe.Observer,
	computed, stored observe.Store,
	host deployment.HostIndex,
	tile timeline.Tile,
	observation *wire.Observation,
) {
	computedFinder := observer.NewLedger(computed, host)
	for i := range observation.Events {
		call := &observation.Events[i]
		if call.Kind != wire.KindCall {
			continue
		}
		expected, err := computedFinder.FindReply(call)
		testutil.NoError(t, err)
		if reply := expected.Reply; reply != nil && reply.Origin == wire.Captured && timeline.TileAt(reply.Time) == tile {
			continue
		}
		if actual, err := observer.NewLedger(stored, host).FindReply(call); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("with deltas the lookup is %+v, with error %v; expected %+v", actual, err, expected)
		}
	}
}

func TestDeltasReproduceSimulatedObservations(t *testing.T) {
	for _, name := range []string{"full", "loss", "wrap", "clock-steps", "controller-death"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := simulateWorkload(t, name)
			size, eventCount := checkDeltas(t, w.Model, w.Captures, getCoverage(t, w).Widen(timeline.TileLength))
			t.Logf("%.2f bytes an event", float64(size)/float64(eventCount))
		})
	}
}

func TestDeltasReproduceAFailoverAndMisconfigurations(t *testing.T) {
	w := simulateWorkload(t, "full")
	changes := map[string]func(*editableWorkload){
		"failover":  func(s *editableWorkload) { s.failOver(s.coverage.Start + int64(3100*time.Millisecond)) },
		"snapshots": cutFrames(68), "random loss": harmlessChanges["random loss"],
		"skew": func(s *editableWorkload) { s.shiftClock(0, 2500*time.Millisecond) },
	}
	for name, apply := range changes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, w)
			s.changeModel(func(m *model.Model) { m.Parameters.MaxActivation = int64(3 * time.Second) })
			apply(s)
			checkDeltas(t, s.model, s, s.coverage.Widen(-int64(2*time.Second)))
		})
	}
}

// TestDeltasReproduceFieldInputs covers HTTP and RaSTA, also with every seventh frame of one tap removed.
func TestDeltasReproduceFieldInputs(t *testing.T) {
	paths := requireValue(filepath.Glob(filepath.Join(capturetest.FindShared(t, "cases/field"), "*", "captures")))(t)
	for _, path := range paths {
		directory := filepath.Dir(path)
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			files := learn.Files{
				Protocol:   filepath.Join(directory, "protocol.yaml"),
				Deployment: filepath.Join(directory, "deployment.yaml"),
			}
			files.Profiles = requireValue(filepath.Glob(filepath.Join(directory, "profile.*")))(t)
			m, _, err := learn.BuildFromFiles(files, model.Parameters{MaxActivation: int64(5 * time.Second)})
			testutil.NoError(t, err)
			captures := requireValue(capture.OpenDirectory(path))(t)
			defer captures.Close()
			s := &editableWorkload{T: t, model: m, frames: map[string][]packet.Frame{}}
			s.coverage = requireValue(captures.Recording(captures.Hosts()[0]))(t).Coverage()[0]
			s.coverage.End = min(s.coverage.End, s.coverage.Start+int64(14*time.Second))
			for _, host := range captures.Hosts() {
				s.frames[host] = slices.Clone(requireValue(capture.ReadFrames(t.Context(), captures, host, s.coverage))(t))
			}
			checkDeltas(t, m, captures, s.coverage)
			index := 0
			s.changeFrames(func(*packet.Frame) bool {
				index++
				return index%7 != 0
			}, s.listCapturedHosts()[0])
			checkDeltas(t, m, s, s.coverage)
		})
	}
}

func TestDeltaOfOtherCoverageIsIgnored(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "full"))
	observer := observe.NewObserver(s.model)
	tile := timeline.TileAt(s.coverage.End) + 100
	unavailable := sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.Unavailable}}}, nil
	})
	idle := requireValue(observer.EncodeDelta(observe.NewMemoryStore(t.Context(), observer, s), 0, tile))(t)
	stored := deltaStore{
		observe.NewMemoryStore(t.Context(), observer, unavailable),
		map[timeline.Tile][]byte{tile: idle},
		new([]timeline.Tile),
	}
	observation := requireValue(observer.ReadObservation(stored, 0, tile))(t)
	if !timeline.HasReason(observation.Missing, timeline.Unavailable) {
		t.Errorf("an unavailable tile lacks %+v", observation.Missing)
	}
}

// FuzzApplyDelta checks that any bytes in place of a delta leave the events of the observation unchanged.
func FuzzApplyDelta(f *testing.F) {
	w := simulateWorkload(f, "loss")
	observer := observe.NewObserver(w.Model)
	tile := timeline.TileAt(getCoverage(f, w).Start) + 12
	computed := observe.NewMemoryStore(f.Context(), observer, w.Captures)
	expected := requireValue(observer.ReadObservation(computed, 0, tile))(f)
	for next := tile - 2; next <= tile+2; next++ {
		encoded := requireValue(observer.EncodeDelta(computed, 0, next))(f)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		stored := uncachedObservationStore{computed, tile, data}
		actual := requireValue(observer.ReadObservation(stored, 0, tile))(t)
		if !slices.EqualFunc(actual.Events, expected.Events, func(a, b wire.Event) bool {
			return a.Time == b.Time && a.ID.Sequence == b.ID.Sequence && a.Type == b.Type
		}) {
			t.Errorf("the delta %x changes the events", data)
		}
		_, _, err := observer.ScreenTile(stored, 0, tile.Range(), observe.Screen{
			Type:      wire.UnknownType,
			Component: deployment.UnknownComponent,
			Failures:  true,
		})
		testutil.NoError(t, err)
	})
}

// uncachedObservationStore computes the outermost stage anew, with data as the delta of tile.
type uncachedObservationStore struct {
	observe.Store
	tile timeline.Tile
	data []byte
}

func (s uncachedObservationStore) Memoize(_ observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	return compute(fixedDeltaStore(s))
}

type fixedDeltaStore uncachedObservationStore

func (s fixedDeltaStore) ReadDelta(deployment.HostIndex, timeline.Tile) ([]byte, error) {
	return s.data, nil
}

func (s uncachedObservationStore) ReadDelta(deployment.HostIndex, timeline.Tile) ([]byte, error) {
	return s.data, nil
}
