package observe_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// deliveries lists orders in which tiles arrive. Each reports whether tile of host is still absent at a watermark.
var deliveries = map[string]func(isObserved bool, tile, watermark timeline.Tile) bool{
	"in order":    func(_ bool, tile, watermark timeline.Tile) bool { return tile >= watermark },
	"late peers":  func(isObserved bool, tile, watermark timeline.Tile) bool { return !isObserved && tile >= watermark },
	"own backlog": func(isObserved bool, tile, watermark timeline.Tile) bool { return isObserved && tile < watermark },
	"own hole":    func(isObserved bool, tile, watermark timeline.Tile) bool { return isObserved && tile == watermark },
}

// busyHostChanges names the changes that a busy host, which consults its peers less, diagnoses differently.
var busyHostChanges = []string{
	"no UDP on one host", "a port absent on one host", "one direction", "one capture interrupted", "every capture interrupted",
	"long bursts", "a clock 1.9 s ahead", "a clock 1.9 s behind",
}

func TestCompleteObservationDoesNotChangeWithTheWatermark(t *testing.T) {
	changes := maps.Clone(harmlessChanges)
	for _, misconfiguration := range misconfigurations {
		changes[misconfiguration.name] = misconfiguration.apply
	}
	changes["one capture interrupted"] = func(s *editableWorkload) {
		s.interruptCaptures(s.coverage.Widen(-int64(900*time.Millisecond)), 0)
	}
	for _, hostRate := range []float64{100, 1500} {
		w := workloadtest.Simulate(t, scenario.Options{
			HostCount:       6,
			HostRate:        hostRate,
			Duration:        4 * time.Second,
			Seed:            2,
			ProfileMessages: 5000,
		})
		for name, apply := range changes {
			if hostRate > 100 && !slices.Contains(busyHostChanges, name) {
				continue
			}
			t.Run(fmt.Sprint(name, " at rate ", hostRate), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, w)
				apply(s)
				s.checkDeliveries()
			})
		}
	}
}

// checkDeliveries verifies that what host 0 reports as complete under each of deliveries is final.
func (s *editableWorkload) checkDeliveries() {
	observer := observe.NewObserver(s.model)
	first := timeline.TileAt(s.coverage.Start)
	final := readObservations(s, observer, observe.NewMemoryStore(s.Context(), observer, s), 0, s.coverage)
	for name, isAbsent := range deliveries {
		for watermark := first + 1; watermark < timeline.TileAt(s.coverage.End); watermark += 3 {
			source := s.maskTiles(func(host string, tile timeline.Tile) bool { return isAbsent(host == s.getName(0), tile, watermark) })
			for index, early := range readObservations(s, observer, observe.NewMemoryStore(s.Context(), observer, source), 0, s.coverage) {
				label := fmt.Sprintf("%s, watermark %d: tile %d", name, watermark-first, index)
				if len(early.Missing) == 0 && !isSameObservation(early, final[index]) {
					s.Errorf("%s is complete, and changes later", label)
				}
				if len(early.TapMissing)+len(early.Awaited) == 0 && len(final[index].TapMissing) > 0 {
					s.Errorf("%s awaits nothing, and later lacks %+v", label, final[index].TapMissing)
				}
				for _, absent := range slices.Concat(early.Missing, early.Awaited) {
					isObserved := absent.Host == s.getName(0)
					if absent.IsTransient() && (absent.Reason != timeline.NotFlushed ||
						!isAbsent(isObserved, timeline.TileAt(absent.Start), watermark) ||
						!isAbsent(isObserved, timeline.TileAt(absent.End-1), watermark)) {
						s.Errorf("%s names %+v, which has arrived", label, absent)
					}
				}
			}
		}
	}
}

// maskTiles returns the captures of s, in which the tiles that match isAbsent are not flushed.
func (s *editableWorkload) maskTiles(isAbsent func(host string, tile timeline.Tile) bool) capture.Source {
	return sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if isAbsent(host, timeline.TileAt(span.Start)) {
			return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}}, nil
		}
		return s.ReadWindow(s.Context(), host, span)
	})
}

// An idle host and an interrupted capture both lack frames. Only a sign of the second may make an answer wait.
func TestOnlyASuspiciousSilenceAwaitsItsEnd(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 1500, Duration: 4 * time.Second, Seed: 3, ProfileMessages: 5000})
	for _, sign := range []string{"none", "unacknowledged payload", "packets at peers", "timer"} {
		t.Run(sign, func(t *testing.T) {
			s := newSite(t, w)
			first := timeline.TileAt(s.coverage.Start) + 4
			silentHosts := s.listCapturedHosts()
			if sign == "packets at peers" {
				silentHosts = silentHosts[:1]
			}
			s.interruptCaptures(timeline.Range{Start: first.Range().Start, End: math.MaxInt64}, silentHosts...)
			if sign != "unacknowledged payload" {
				s.removeFinalPayloads(0)
			}
			if sign != "timer" {
				s.changeModel(func(m *model.Model) {
					m.Rules = slices.DeleteFunc(m.Rules, func(rule model.Rule) bool { return rule.Period.Percentile(99) > 0 })
				})
			}
			observer := observe.NewObserver(s.model)
			source := s.maskTiles(func(_ string, tile timeline.Tile) bool { return tile >= first+14 })
			observation := requireValue(observer.ReadObservation(observe.NewMemoryStore(t.Context(), observer, source), 0, first+2))(t)
			if awaits := len(observation.Awaited) > 0; awaits != (sign != "none") || timeline.HasTransient(observation.Missing) != awaits {
				t.Errorf("the silent tile awaits %+v and lacks %+v", observation.Awaited, observation.Missing)
			}
		})
	}
}

// removeFinalPayloads removes the TCP segments of host that follow the last one without a payload on their connection.
func (s *editableWorkload) removeFinalPayloads(host deployment.HostIndex) {
	const tcpHeaderLengthOffset = portsOffset + 12
	var kept []packet.Frame
	hasEnd := map[[2]string]bool{}
	for _, frame := range slices.Backward(s.frames[s.getName(host)]) {
		if frame.Data[protocolOffset] == byte(packet.TCP) {
			source := string(frame.Data[sourceOffset:][:4]) + string(frame.Data[portsOffset:][:2])
			destination := string(frame.Data[destinationOffset:][:4]) + string(frame.Data[portsOffset+2:][:2])
			key := [2]string{min(source, destination), max(source, destination)}
			hasEnd[key] = hasEnd[key] || len(frame.Data) <= max(60, portsOffset+4*int(frame.Data[tcpHeaderLengthOffset]>>4))
			if !hasEnd[key] {
				continue
			}
		}
		kept = append(kept, frame)
	}
	slices.Reverse(kept)
	s.frames[s.getName(host)] = kept
}

// Every tile of a busy host ends with a received segment that only the next tile acknowledges. The limit leaves room for
// the observations beside tap loss, which read further.
func TestObservationOfABusyHostUsuallyAwaitsOnlyTwoTiles(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 1500, Duration: 4 * time.Second, Seed: 2, ProfileMessages: 5000})
	s := newSite(t, w)
	observer := observe.NewObserver(s.model)
	first := timeline.TileAt(s.coverage.Start) + 2
	observationCount, waitingCount := 0, 0
	for tile := first; tile < first+8; tile++ {
		source := s.maskTiles(func(_ string, other timeline.Tile) bool { return other > tile+2 })
		store := observe.NewMemoryStore(t.Context(), observer, source)
		for _, host := range s.listCapturedHosts() {
			observationCount++
			if timeline.HasTransient(requireValue(observer.ReadObservation(store, host, tile))(t).Missing) {
				waitingCount++
			}
		}
	}
	if waitingCount > observationCount/4 {
		t.Errorf("%d of %d observations await a third tile, expected at most a quarter", waitingCount, observationCount)
	}
}
