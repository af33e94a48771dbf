package observe

import (
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

// lookbackBatchSize is the number of tiles that are repaired at once while the call of a late reply is
// searched. On average, half of the last batch is not needed.
const lookbackBatchSize = 4

// maxPacketBatchSize bounds the tiles that are read at once during a backward search through packets, such as
// that for a first transmission. Up to that, each batch is as long as the search has been.
const maxPacketBatchSize = 16

// stageInput is a stage of the tile at offset from another.
type stageInput struct {
	stage  Stage
	offset timeline.Tile
}

// prefetchedInputs holds, by stage, the inputs that it nearly always reads and that can wait for other nodes.
var prefetchedInputs = [observationStage + 1][]stageInput{
	repairStage:      {{packetStage, -1}, {packetStage, 0}, {packetStage, 1}},
	messageStage:     {{repairStage, -1}},
	observationStage: {{messageStage, -1}, {repairStage, 0}, {repairStage, 1}},
}

// PrefetchObservations computes the observations of the tiles first to last. Unlike ReadObservation, it
// computes the inputs of each stage in parallel, so that their reads of other nodes overlap. store must be
// safe for concurrent use.
func (o *Observer) PrefetchObservations(store Store, host deployment.HostIndex, first, last timeline.Tile) error {
	p := &prefetcher{observer: o, store: store, host: host, firstDecoded: first - 1}
	defer p.inputs.Wait()
	var group errgroup.Group
	for tile := first; tile <= last; tile++ {
		group.Go(func() error { return p.loadStage(observationStage, tile) })
	}
	return group.Wait()
}

// prefetcher is the state of one call of PrefetchObservations.
type prefetcher struct {
	observer     *Observer
	store        Store
	host         deployment.HostIndex
	firstDecoded timeline.Tile // an earlier tile is decoded only by a backward search
	started      sync.Map      // the set of the Keys of inputs
	inputs       sync.WaitGroup
}

func (p *prefetcher) loadStage(stage Stage, tile timeline.Tile) error {
	r := p.observer.newReader(prefetchingStore{p.store, p}, p.host)
	switch stage {
	case packetStage:
		r.readPackets(tile)
	case repairStage:
		r.readRepaired(tile)
	case messageStage:
		r.readMessages(tile)
	case observationStage:
		r.readObservation(tile)
	}
	return r.err
}

// startInputs starts loading the inputs of the result with key.
func (p *prefetcher) startInputs(key Key) {
	for _, input := range prefetchedInputs[key.Stage] {
		p.startStage(input.stage, key.Tile+input.offset)
	}
	if key.Stage == packetStage && p.markStarted(packetStage, key.Tile) { // no stage announced this read
		for distance := range min(p.firstDecoded-2-key.Tile, maxPacketBatchSize) {
			p.startStage(packetStage, key.Tile-1-distance)
		}
	}
	if key.Stage == messageStage && (p.firstDecoded-key.Tile)%lookbackBatchSize == 1 {
		for distance := range timeline.Tile(lookbackBatchSize) {
			p.startStage(repairStage, key.Tile-1-distance)
		}
	}
}

// markStarted reports whether it is the first call with its arguments.
func (p *prefetcher) markStarted(stage Stage, tile timeline.Tile) bool {
	_, wasStarted := p.started.LoadOrStore(Key{tile, p.host, stage}, nil)
	return !wasStarted
}

func (p *prefetcher) startStage(stage Stage, tile timeline.Tile) {
	if p.markStarted(stage, tile) {
		p.inputs.Go(func() { _ = p.loadStage(stage, tile) }) // a stage that needs the input meets its error again
	}
}

// prefetchingStore starts the inputs of each result that its Store has not cached.
type prefetchingStore struct {
	Store
	prefetcher *prefetcher
}

func (s prefetchingStore) Memoize(key Key, compute func(Store) (Result, error)) (Result, error) {
	return s.Store.Memoize(key, func(inner Store) (Result, error) {
		s.prefetcher.startInputs(key)
		return compute(prefetchingStore{inner, s.prefetcher})
	})
}
