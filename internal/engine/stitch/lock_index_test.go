package stitch

import (
	"context"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// indexedFixture serves a lock index for every slot that has one, and counts the tiles that scans read.
type indexedFixture struct {
	*fixture
	site      *Site
	tileCount atomic.Int64
}

type indexedSource struct {
	hostSource
	owner *indexedFixture
}

func (f *indexedFixture) RunLookups(_ context.Context, host deployment.HostIndex, work func(Source) error) error {
	return work(indexedSource{hostSource{f.fixture, host}, f})
}

func (s indexedSource) ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error) {
	s.owner.tileCount.Add(1)
	return s.hostSource.ReadObservation(tile, optional)
}

func (s indexedSource) ReadLockIndex(slot timeline.Slot) ([]byte, bool) {
	index, exists, _ := s.owner.site.BuildLockIndex(context.Background(), s.hostSource, s.host, slot)
	return index, exists
}

func TestLockIndexesSkipTheSlotsWithoutAUseOfTheLock(t *testing.T) {
	f := newLockFixture()
	f.addRelayedCall(7, 1, doneType)
	for range 60 {
		f.count += oneHour / 60
		f.addRelayedCall(8, 2, doneType)
		f.addRelayedCall(7, 3, refusedType)
	}
	f.holes = newMissing("beta", 100e3, 101e3)
	refused := f.addRelayedCall(7, 9, refusedType)
	indexed := &indexedFixture{fixture: f, site: NewSite(f.model)}
	actual := describeRequestLinks(f.stitchFrom(t, indexed, NewProbe(alpha, refused.Run.Steps[0].Event))[0])
	expected := "held_by owner 1 from desk, 1h0m0.364s earlier, 0.50, 1 holes"
	if actual != expected || f.describeLinks(t, refused) != expected {
		t.Errorf("links %q, expected %q with and without indexes", actual, expected)
	}
	if tileCount := indexed.tileCount.Load(); tileCount > 40 {
		t.Errorf("the search read %d tiles, expected those of the hole, the holder and the conflict", tileCount)
	}
}
