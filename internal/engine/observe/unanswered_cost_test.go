package observe_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/journeytest"
)

// keyMappingStore passes each key through mapKey.
type keyMappingStore struct {
	*observe.MemoryStore
	mapKey func(observe.Key) observe.Key
}

func (s keyMappingStore) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	return s.MemoryStore.Memoize(s.mapKey(key), func(observe.Store) (observe.Result, error) { return compute(s) })
}

// A scan per unanswered call makes a window with hundreds of them exceed the time limit of a query.
func TestUnansweredDatagramsOfOneTileShareOneScan(t *testing.T) {
	t.Parallel()
	const callCount = 8
	site := journeytest.NewSite(t, journeytest.BinaryUDP, 2*time.Millisecond, 100*time.Second)
	connection := site.Connect(45*time.Second, journeytest.Timetable)
	for i := range callCount {
		connection.Send(time.Duration(50_020+20*i)*time.Millisecond, journeytest.Client,
			journeytest.Message{Type: "GetTrain", CallID: i + 1, Train: i}, journeytest.BothTaps)
	}
	site.NewEngine() // sorts the frames

	observer, host := observe.NewObserver(site.Model), deployment.HostIndex(journeytest.Gateway)
	callTile, readCount := timeline.TileAt(journeytest.StartTime+int64(50_020*time.Millisecond)), 0
	store := keyMappingStore{observe.NewMemoryStore(t.Context(), observer, site), func(key observe.Key) observe.Key {
		if key.Tile == callTile+15 {
			readCount++
		}
		return key
	}}
	finder := observer.NewLedger(store, host)
	searchCount, scanCount := 0, 0
	for _, call := range requireValue(observer.ReadObservation(store, host, callTile))(t).Events {
		readCount = 0
		lookup, err := finder.FindReply(&call)
		testutil.NoError(t, err)
		if lookup.Reply == nil {
			searchCount++
			scanCount += min(readCount, 1)
		}
	}
	if searchCount != callCount {
		t.Fatalf("%d calls are unanswered, expected %d", searchCount, callCount)
	}
	if scanCount > 1 {
		t.Errorf("%d of %d searches read the 15th tile after their call, expected at most 1", scanCount, callCount)
	}
}
