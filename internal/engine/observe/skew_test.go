package observe_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// skewedSource adds skew to the packet times of one host. It reports all time as covered.
type skewedSource struct {
	capture.Source
	host string
	skew int64
}

func (s skewedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if host != s.host {
		return s.Source.ReadWindow(ctx, host, span)
	}
	frames, err := capture.ReadFrames(ctx, s.Source, host, timeline.Range{Start: span.Start - s.skew, End: span.End - s.skew})
	packets := slices.Clone(frames)
	for index := range packets {
		packets[index].Time += s.skew
	}
	return capture.Window{Frames: packet.Frames(packets)}, err
}

func TestPeerSkewDoesNotDuplicateMessages(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{
		Application:     "random",
		Scenario:        "loss",
		HostCount:       8,
		HostRate:        200,
		Seed:            104,
		ProfileMessages: 3000,
	})
	observer := observe.NewObserver(w.Model)
	hosts := w.Model.Deployment.Hosts
	span := w.ReadQueries(t, workload.WindowQueriesFile)[0].Range()
	for _, skew := range []int64{timeline.TileLength * 6 / 5, -timeline.TileLength * 8 / 5, timeline.TileLength * 9 / 5} {
		for _, peer := range hosts[1:] {
			store := observe.NewMemoryStore(t.Context(), observer, skewedSource{w.Captures, peer.Name, skew})
			copyCounts := map[wire.ID]int{}
			for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
				observation, err := observer.ReadObservation(store, 0, tile)
				if err != nil {
					t.Fatal(err)
				}
				for _, event := range observation.Events {
					if event.Origin != wire.Lost {
						copyCounts[event.ID]++
					}
				}
			}
			if copyCount := slices.Max(slices.Collect(maps.Values(copyCounts))); copyCount != 1 {
				t.Errorf("with a skew of %v on %s, a message of %s occurs %d times",
					time.Duration(skew), peer.Name, hosts[0].Name, copyCount)
			}
		}
	}
}

func (s *editableWorkload) shiftClock(host deployment.HostIndex, skew time.Duration) {
	s.changeFrames(func(frame *packet.Frame) bool {
		frame.Time += int64(skew)
		return true
	}, host)
}

// TestLargeSkewRecoversNothing shifts one clock beyond the limit, on a busy host under heavy loss and on a host that
// exchanges a few packets every 3 s. A message that is recovered across that skew would have a wrong time.
func TestLargeSkewRecoversNothing(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario:        "loss",
		HostCount:       6,
		HostRate:        150,
		Duration:        12 * time.Second,
		Seed:            6,
		ProfileMessages: 3000,
	})
	for _, isIdle := range []bool{false, true} {
		for _, skew := range []time.Duration{2500 * time.Millisecond, -2500 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint("idle ", isIdle, " skew ", skew), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, w)
				s.changeFrames(func(frame *packet.Frame) bool {
					return !isIdle || frame.Time%int64(3*time.Second) < int64(60*time.Millisecond)
				}, s.listCapturedHosts()...)
				s.shiftClock(0, skew)
				count := 0
				for host, observations := range s.observeHosts(s.coverage.Widen(int64(skew.Abs()))) {
					for _, observation := range observations {
						for _, event := range observation.Events {
							if event.Origin == wire.Recovered && (host == 0 || event.Peer == 0) {
								count++
							}
						}
					}
				}
				if count > 0 {
					t.Errorf("%d messages were recovered across the skew, expected none", count)
				}
			})
		}
	}
}

// TestAbsentCoverageIsNotTakenForSkew ends the coverage of a peer while a clock is just within the limit.
func TestAbsentCoverageIsNotTakenForSkew(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "full"))
	s.shiftClock(0, -1900*time.Millisecond)
	absent := timeline.Range{Start: s.coverage.Start + int64(3*time.Second), End: math.MaxInt64}
	source := sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if host != s.getName(0) && absent.Overlaps(span) {
			return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}}, nil
		}
		return s.ReadWindow(t.Context(), host, span)
	})
	observer := observe.NewObserver(s.model)
	store := observe.NewMemoryStore(t.Context(), observer, source)
	explainedCount := 0
	for _, observation := range readObservations(t, observer, store, 0, timeline.Range{Start: s.coverage.Start, End: absent.Start}) {
		for _, event := range observation.Events {
			if s.model.Deployment.Hosts[event.Peer].IsCaptured() {
				explainedCount++
				missing := requireValue(observer.ExplainAbsence(store, event.Peer, event.ID.Flow, !event.Outbound, event.Time))(t)
				if timeline.HasReason(missing, timeline.ClockSkew) {
					t.Fatalf("a skew of 1.9 s is named: %+v", missing)
				}
			}
		}
	}
	if explainedCount == 0 {
		t.Error("host 0 has no message")
	}
}

// An interrupted tap lacks its peers' packets as a skewed one does. Only a clock beyond the limit may be named.
func TestInterruptionIsNotTakenForSkew(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 200, Duration: 8 * time.Second, Seed: 2, ProfileMessages: 3000})
	for _, skew := range []time.Duration{0, 1900 * time.Millisecond, 2500 * time.Millisecond} {
		for _, interruptedCount := range []int{1, 6} {
			t.Run(fmt.Sprint("skew ", skew, " interrupted hosts ", interruptedCount), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, w)
				s.shiftClock(0, skew)
				outage := timeline.Range{
					Start: s.coverage.Start + int64(3500*time.Millisecond),
					End:   s.coverage.Start + int64(6500*time.Millisecond),
				}
				s.interruptCaptures(outage, s.listCapturedHosts()[:interruptedCount]...)
				isNamed := s.namesSkew(s, timeline.Range{Start: outage.Start - int64(time.Second), End: outage.End + int64(time.Second)})
				watermark := timeline.TileAt(outage.End) - 1
				isNamedEarly := s.namesSkew(s.maskTiles(func(_ string, tile timeline.Tile) bool { return tile >= watermark }), outage)
				if isBeyond := skew > 2*time.Second; isNamed != isBeyond || isNamedEarly && !isBeyond {
					t.Errorf("skew is named: %t, and before the resumption: %t", isNamed, isNamedEarly)
				}
			})
		}
	}
}

// namesSkew reports whether the absence at host 0 of a message that a peer captured in span is explained by clock skew.
func (s *editableWorkload) namesSkew(source capture.Source, span timeline.Range) bool {
	observer := observe.NewObserver(s.model)
	store := observe.NewMemoryStore(s.Context(), observer, source)
	for _, peer := range s.listCapturedHosts()[1:] {
		for _, observation := range readObservations(s, observer, store, peer, span) {
			index := slices.IndexFunc(observation.Events, func(event wire.Event) bool { return event.Peer == 0 })
			if index < 0 {
				continue
			}
			event := &observation.Events[index]
			missing := requireValue(observer.ExplainAbsence(store, 0, event.ID.Flow, !event.Outbound, event.Time))(s)
			if timeline.HasReason(missing, timeline.ClockSkew) {
				return true
			}
		}
	}
	return false
}
