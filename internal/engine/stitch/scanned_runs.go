package stitch

import (
	"sync"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// maxRunBatch limits the runs that a scan looks up in one task. It starts with one, since most scans need few.
const maxRunBatch = 64

// scannedRuns holds the runs that the searches of one query have looked up on one host. In an outage, each of many searches
// examines the same hundreds of open calls.
type scannedRuns struct {
	mutex   sync.Mutex // held during a lookup, so that no other search repeats it
	matches map[wire.Ref]Match
}

// FindRun implements resource.History. It also looks up the runs of the events that the scan yields next, since the lookups of
// one task share their reads.
func (h *history) FindRun(event *wire.Event) (*infer.Run, error) {
	loaded, _ := h.stitcher.scannedRuns.LoadOrStore(h.host, &scannedRuns{matches: map[wire.Ref]Match{}})
	known := loaded.(*scannedRuns)
	known.mutex.Lock()
	defer known.mutex.Unlock()
	h.lookupCount++
	if _, found := known.matches[event.Ref()]; !found {
		aheadCount := min(h.lookupCount/2, maxRunBatch, len(h.upcoming))
		if h.stitcher.LooksUpEveryEnd { // which lookups a search performs depends on the other searches
			aheadCount = 0
		}
		err := h.stitcher.executor.RunLookups(h.ctx, h.host, func(source Source) error {
			err := h.lookUpRun(source, known, event)
			for index := len(h.upcoming) - 1; err == nil && index >= len(h.upcoming)-aheadCount; index-- {
				if h.lookUpRun(source, known, &h.upcoming[index]) != nil {
					break // the scan may never need that run
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	match := known.matches[event.Ref()]
	h.addMatchMissing(match)
	return match.Run, nil
}

func (h *history) lookUpRun(source Source, known *scannedRuns, event *wire.Event) error {
	if _, found := known.matches[event.Ref()]; found {
		return nil
	}
	probe := NewProbe(h.host, event)
	probe.OmitsMismatches = true
	match, err := source.FindRun(h.ctx, probe)
	if err == nil {
		known.matches[event.Ref()] = match
	}
	return err
}
