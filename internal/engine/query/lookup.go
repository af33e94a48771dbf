package query

import (
	"errors"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/runcache"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// errNotCached ends an operation that the run cache cannot answer alone.
var errNotCached = errors.New("the run cache lacks a tile or an event")

// cachedReader is the eventReader over the run cache. What that holds lacks no coverage which an answer
// would name, so its results equal those of a hostReader, with nothing missing.
type cachedReader struct {
	*hostReader
	entries map[wire.Ref]runcache.Entry // of the events that have been read
}

// newCachedReader returns nil if the run cache lacks tile.
func (r *hostReader) newCachedReader(tile timeline.Tile) *cachedReader {
	if !r.engine.IsPresolved(r.host, tile, r.Snapshot.generation) {
		return nil
	}
	return &cachedReader{r, map[wire.Ref]runcache.Entry{}}
}

func (r *cachedReader) readEvents(tile timeline.Tile, span timeline.Range, condition runcache.Condition, _ bool) ([]wire.Event, error) {
	cached := r.engine.resources.Runs.FindTile(r.ctx, r.engine.GetRunKey(r.host, tile), r.Snapshot.generation)
	if cached == nil {
		return nil, errNotCached
	}
	entries, err := cached.ListEntries(span, condition)
	events := make([]wire.Event, len(entries))
	for index, entry := range entries {
		events[index], r.entries[entry.Event().Ref()] = *entry.Event(), entry
	}
	return events, err
}

func (r *cachedReader) getEntry(event *wire.Event) (runcache.Entry, error) {
	if entry := r.entries[event.Ref()]; entry.IsResolved {
		return entry, nil
	}
	return runcache.Entry{}, errNotCached
}

func (r *cachedReader) isUnanswered(call *wire.Event) (bool, error) {
	entry, err := r.getEntry(call)
	return entry.IsUnanswered, err
}

// lookUpRun returns the result of probe, if the run cache has it.
func (r *hostReader) lookUpRun(probe stitch.Probe) (match stitch.Match, found bool) {
	cached := r.newCachedReader(timeline.TileAt(probe.Time))
	if cached == nil {
		return match, false
	}
	event, err := findEvent(cached, probe, false)
	if event == nil || err != nil {
		return match, false
	}
	entry, err := cached.getEntry(event)
	return entry.Match, err == nil
}

// lookUpSelection returns the messages of tile that request selects, if the run cache has them.
func (r *hostReader) lookUpSelection(request SelectRequest, tile timeline.Tile) (probes []stitch.Probe, found bool) {
	cached := r.newCachedReader(tile)
	if cached == nil {
		return nil, false
	}
	probes, err := selectEvents(cached, request, tile)
	return probes, err == nil
}
