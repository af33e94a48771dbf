package observe_test

import (
	"math"
	"reflect"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// keyMappingStore passes each key through mapKey.
type keyMappingStore struct {
	*observe.MemoryStore
	mapKey func(observe.Key) observe.Key
}

func (s keyMappingStore) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	return s.MemoryStore.Memoize(s.mapKey(key), func(observe.Store) (observe.Result, error) { return compute(s) })
}

func TestLostRepliesOfOneTileShareOneCountOfTheirConnection(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryTCP, 2*time.Millisecond, 100*time.Second)
	journeys := make([]journeytest.Journey, 300)
	for i := range journeys {
		journeys[i] = journeytest.Journey{Time: time.Duration(50_020+50*i) * time.Millisecond, ServiceTime: 2 * time.Millisecond, Train: i}
	}
	for i := 100; i < 103; i++ {
		journeys[i].ServiceTime, journeys[i].Taps[2] = 1010*time.Millisecond, journeytest.NoTap
	}
	journeytest.AddJourneys(site.Connect(45*time.Second, journeytest.Gateway), site.Connect(45*time.Second, journeytest.Timetable), journeys...)
	site.NewEngine() // sorts the frames

	observer, host := observe.NewObserver(site.Model), deployment.HostIndex(journeytest.Timetable)
	callTile, historyReadCount := timeline.TileAt(journeytest.StartTime+int64(journeys[100].Time)), 0
	store := keyMappingStore{observe.NewMemoryStore(t.Context(), observer, site), func(key observe.Key) observe.Key {
		if key.IsObservation() && key.Tile == callTile-15 {
			historyReadCount++
		}
		return key
	}}
	events, lostCount := requireValue(observer.ReadObservation(store, host, callTile))(t).Events, 0
	for range 4 {
		for i := range events {
			if events[i].Kind != wire.KindCall {
				continue
			}
			reply, _, err := observer.NewReplyFinder(store, host).FindReply(&events[i])
			testutil.NoError(t, err)
			if reply != nil && reply.Origin == wire.Lost {
				lostCount++
			}
		}
	}
	if lostCount != 12 || historyReadCount != 1 {
		t.Errorf("%d searches for a lost reply read the history %d times; expected 12 and 1", lostCount, historyReadCount)
	}
}

func TestConnectionHashCollisionChangesNoReply(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "storm", HostCount: 6, HostRate: 1000, Seed: 7, Duration: 12 * time.Second, ProfileMessages: 20_000})
	observer, coverage := observe.NewObserver(w.Model), getCoverage(t, w)
	store := observe.NewMemoryStore(t.Context(), observer, w.Captures)
	parts, collisionCount := map[observe.Key]int32{}, 0
	colliding := keyMappingStore{store, func(key observe.Key) observe.Key {
		part := key.Part
		key.Part &= math.MaxUint16 // with 6 hosts, only the hash of a connection has higher bits
		if firstPart, found := parts[key]; !found {
			parts[key] = part
		} else if firstPart != part {
			collisionCount++
		}
		return key
	}}
	for host := range deployment.HostIndex(6) {
		finder, collidingFinder := observer.NewReplyFinder(store, host), observer.NewReplyFinder(colliding, host)
		for tile := timeline.TileAt(coverage.Start); tile <= timeline.TileAt(coverage.End); tile++ {
			for _, call := range requireValue(observer.ReadObservation(store, host, tile))(t).Events {
				if call.Kind != wire.KindCall {
					continue
				}
				expected, expectedMissing, err := finder.FindReply(&call)
				testutil.NoError(t, err)
				reply, missing, err := collidingFinder.FindReply(&call)
				testutil.NoError(t, err)
				if !reflect.DeepEqual(reply, expected) || !reflect.DeepEqual(missing, expectedMissing) {
					t.Fatalf("call %v has reply %v and missing %v; expected %v and %v", call.Ref(), reply, missing, expected, expectedMissing)
				}
			}
		}
	}
	if collisionCount == 0 {
		t.Error("no keys collided")
	}
}
