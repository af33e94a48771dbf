package observe_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// sourceFunc is a capture.Source.
type sourceFunc func(host string, span timeline.Range) (capture.Window, error)

func (f sourceFunc) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	return f(host, span)
}

// impairFirstHost makes the tap of host 0 miss 5 ms of every 83, and sets its clock ahead by skew.
func impairFirstHost(w *workloadtest.Workload, skew int64) capture.Source {
	return sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if host != w.Model.Deployment.Hosts[0].Name {
			return w.Captures.ReadWindow(context.Background(), host, span)
		}
		frames, err := capture.ReadFrames(context.Background(), w.Captures, host,
			timeline.Range{Start: span.Start - skew, End: span.End - skew})
		var kept packet.Frames
		for _, frame := range frames {
			if frame.Time%int64(83*time.Millisecond) >= int64(5*time.Millisecond) {
				frame.Time += skew
				kept = append(kept, frame)
			}
		}
		return capture.Window{Frames: kept}, err
	})
}

// readFirstHost returns the events of host 0 in span that some tap captured.
func readFirstHost(t *testing.T, observer *observe.Observer, source capture.Source, span timeline.Range) map[wire.ID]wire.Event {
	store := observe.NewMemoryStore(t.Context(), observer, source)
	events := map[wire.ID]wire.Event{}
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
		for _, event := range requireValue(observer.ReadObservation(store, 0, tile))(t).Events {
			if _, exists := events[event.ID]; exists {
				t.Errorf("%v occurs twice", event.ID)
			} else if event.Origin != wire.Lost {
				events[event.ID] = event
			}
		}
	}
	return events
}

func TestRecoveredTimeIsWithinItsUncertainty(t *testing.T) {
	w := simulateWorkload(t, "full")
	observer := observe.NewObserver(w.Model)
	span := getCoverage(t, w).Widen(-int64(1500 * time.Millisecond))
	expected := readFirstHost(t, observer, w.Captures, span)
	for _, skew := range []time.Duration{0, 130 * time.Millisecond, -400 * time.Millisecond, 1300 * time.Millisecond} {
		t.Run(fmt.Sprint("skew ", skew), func(t *testing.T) {
			shifted := timeline.Range{Start: span.Start + int64(skew), End: span.End + int64(skew)}
			actual := readFirstHost(t, observer, impairFirstHost(w, int64(skew)), shifted.Widen(timeline.TileLength))
			var errors, uncertainties []time.Duration
			outsideCount := 0
			for id, original := range expected {
				event, found := actual[id]
				if !found && w.Model.Deployment.Hosts[original.Peer].IsCaptured() {
					outsideCount++ // right only if the peer's tap missed it too
				} else if event.Origin == wire.Recovered && original.Origin == wire.Captured {
					errors = append(errors, (time.Duration(event.EffectiveTime-original.EffectiveTime) - skew).Abs())
					uncertainties = append(uncertainties, time.Duration(event.Uncertainty))
					if errors[len(errors)-1] > time.Duration(event.Uncertainty) {
						outsideCount++
					}
				}
			}
			slices.Sort(errors)
			slices.Sort(uncertainties)
			count := len(errors)
			if count < 50 || outsideCount > count/25 || uncertainties[count/2] > 200*time.Microsecond {
				t.Fatalf("%d recovered events, and %d absent or outside their uncertainty, which is %v", count, outsideCount, uncertainties)
			}
			t.Logf("%d recovered, %d absent or outside; median error %v, median uncertainty %v",
				count, outsideCount, errors[count/2], uncertainties[count/2])
		})
	}
}

func TestObservationDoesNotDependOnEarlierReads(t *testing.T) {
	w := simulateWorkload(t, "loss")
	observer := observe.NewObserver(w.Model)
	span := getCoverage(t, w)
	warm := observe.NewMemoryStore(t.Context(), observer, w.Captures)
	for tile := timeline.TileAt(span.End); tile >= timeline.TileAt(span.Start); tile-- {
		cold := observe.NewMemoryStore(t.Context(), observer, w.Captures)
		if !reflect.DeepEqual(requireValue(observer.ReadObservation(cold, 0, tile))(t),
			requireValue(observer.ReadObservation(warm, 0, tile))(t)) {
			t.Errorf("tile %d differs between an empty and a filled store", tile)
		}
	}
}

// TestEveryFailedOrUnflushedReadIsReported fails each read of several observations in turn. An error must be returned.
// An unflushed tile must be named, unless the observation is the same without it.
func TestEveryFailedOrUnflushedReadIsReported(t *testing.T) {
	for _, burstPeriod := range []time.Duration{83 * time.Millisecond, 383 * time.Millisecond} {
		t.Run(burstPeriod.String(), func(t *testing.T) {
			t.Parallel()
			checkFailedReads(t, burstPeriod)
		})
	}
}

func checkFailedReads(t *testing.T, burstPeriod time.Duration) {
	s := newSite(t, simulateWorkload(t, "loss"))
	s.changeFrames(func(frame *packet.Frame) bool {
		return frame.Time%int64(burstPeriod) >= int64(5*time.Millisecond)
	}, 0)
	observer := observe.NewObserver(s.model)
	first := timeline.TileAt(s.coverage.Start + int64(3*time.Second))
	for tile := first; tile < first+4; tile++ {
		expected := requireValue(observer.ReadObservation(observe.NewMemoryStore(t.Context(), observer, s), 0, tile))(t)
		for _, failure := range []error{nil, errors.New("read failed")} {
			for failingRead, readCount := 1, 1; failingRead <= readCount; failingRead++ {
				readCount = 0
				source := sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
					readCount++
					if readCount == failingRead {
						return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}}, failure
					}
					return s.ReadWindow(t.Context(), host, span)
				})
				observation, err := observer.ReadObservation(observe.NewMemoryStore(t.Context(), observer, source), 0, tile)
				if readCount >= failingRead && !errors.Is(err, failure) {
					t.Fatalf("read %d was spoiled with error %v, but the result has error %v", failingRead, failure, err)
				}
				if err != nil {
					readCount++
				} else if len(observation.Missing) == 0 && !isSameObservation(observation, expected) {
					t.Fatalf("read %d of tile %d was unflushed, which changes the observation, but it names no missing range",
						failingRead, tile-first)
				}
			}
		}
	}
}

// TestUncapturedTimeThatIsNotNamedChangesNothing marks the idle time around the captures as covered.
func TestUncapturedTimeThatIsNotNamedChangesNothing(t *testing.T) {
	for _, name := range []string{"full", "loss"} {
		w := workloadtest.Simulate(t, scenario.Options{Scenario: name, HostCount: 8, HostRate: 500, Seed: 3, ProfileMessages: 3000})
		observer := observe.NewObserver(w.Model)
		s := newSite(t, w)
		store := observe.NewMemoryStore(t.Context(), observer, w.Captures)
		comparedCount := 0
		for host, covered := range s.observeHosts(s.coverage) {
			for index, observation := range readObservations(t, observer, store, host, s.coverage) {
				if len(observation.Missing) > 0 {
					continue
				}
				comparedCount++
				if !reflect.DeepEqual(observation.Events, covered[index].Events) ||
					!slices.Equal(observation.PossibleLoss, covered[index].PossibleLoss) {
					t.Errorf("%s: tile %d of host %d depends on uncaptured time that it does not name", name, index, host)
				}
			}
		}
		if comparedCount == 0 {
			t.Error("no observation is complete")
		}
	}
}

// stageFromOtherCoverage serves the result of one stage from other packets, as a cache does if coverage changes
// during a computation.
type stageFromOtherCoverage struct {
	*observe.MemoryStore
	other *observe.MemoryStore
	stage observe.Stage
}

func (s stageFromOtherCoverage) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	if key.Stage == s.stage {
		return s.other.Memoize(key, compute)
	}
	return s.MemoryStore.Memoize(key, func(observe.Store) (observe.Result, error) { return compute(s) })
}

// The query detects such a change and repeats itself, so the observation only has to be sorted, without a panic.
func TestStagesOfDifferentCoverageGiveAnObservation(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "loss"))
	observer := observe.NewObserver(s.model)
	span := s.coverage.Widen(-int64(2 * time.Second))
	unavailable := sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if timeline.TileAt(span.Start)%3 == 0 {
			return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.Unavailable}}}, nil
		}
		return s.ReadWindow(t.Context(), host, span)
	})
	const stageCount = 15
	for stage := range observe.Stage(stageCount) {
		for _, sources := range [][2]capture.Source{{s, unavailable}, {unavailable, s}} {
			store := stageFromOtherCoverage{
				observe.NewMemoryStore(t.Context(), observer, sources[0]),
				observe.NewMemoryStore(t.Context(), observer, sources[1]),
				stage,
			}
			for tile := timeline.TileAt(span.Start); tile < timeline.TileAt(span.End); tile++ {
				events := requireValue(observer.ReadObservation(store, 0, tile))(t).Events
				if !slices.IsSortedFunc(events, func(a, b wire.Event) int { return cmp.Compare(a.Time, b.Time) }) {
					t.Errorf("with stage %d from other coverage, the events of tile %d are not sorted", stage, tile)
				}
				requireValue(observer.EncodeDelta(store, 0, tile))(t)
			}
		}
	}
}
