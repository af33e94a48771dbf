package stitch

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch/resource"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The lock index of a slot lists each resource.LockID that is acquired or released by a run with an event in that slot,
// and the resource.NewSenderID and resource.NewMoveID of its messages, as four little-endian bytes.
// The search for the holder of a lock skips the slots whose index lacks it. A slot with
// absent coverage has no index, so that the search has the same result with and without indexes.

const (
	lockIDSize = 4
	// A search reads minIndexBatch indexes at first, and then indexBatchFactor times as many each time.
	minIndexBatch    = 8
	indexBatchFactor = 4
	maxIndexBatch    = 2048
	// indexesPerTask is the number of indexes that one task reads.
	indexesPerTask = 32
)

// LockIndexes is a Source that serves the stored lock indexes of its host.
type LockIndexes interface {
	ReadLockIndex(slot timeline.Slot) (index []byte, found bool)
}

// HasLocks reports whether the slots of host have lock indexes. On a site that FindOtherHosts can read whole, each host has them.
func (s *Site) HasLocks(host deployment.HostIndex) bool {
	return s.resources.HasLocks(host) || len(s.deployment.Hosts) <= maxWitnessSlots && s.resources.HasIndexedLock()
}

// BuildLockIndex returns the lock index of a slot of host, and whether it has one. source must implement
// infer.Observations.
func (s *Site) BuildLockIndex(
	ctx context.Context, source Source, host deployment.HostIndex, slot timeline.Slot,
) (index []byte, exists bool, err error) {
	locks, visited, hasLocks := map[resource.LockID]bool{}, map[wire.Ref]bool{}, s.resources.HasLocks(host)
	sendMasks := map[deployment.ComponentIndex]uint{} // a bit for each shortSilence of the slot in which the component sends
	for tile := timeline.TileAt(slot.Range().Start); tile.Range().Start < slot.Range().End; tile++ {
		observation, err := source.(infer.Observations).ReadObservation(tile, true)
		if err != nil || len(observation.TapMissing) > 0 || slices.ContainsFunc(observation.Missing, makesPartial) {
			return nil, false, err
		}
		if len(s.listLostLockInputs(observation)) > 0 {
			locks[resource.LostUseID] = true
		}
		for position := range observation.Events {
			event := &observation.Events[position]
			if s.resources.MayBeLostLockUse(event) {
				locks[resource.LostUseID] = true
			}
			if event.IsSentBy(event.From) {
				sendMasks[event.From] |= 1 << ((tile.Range().Start - slot.Range().Start) / shortSilence)
			}
			for move := range s.iterateMoves(host, event) {
				locks[resource.NewMoveID(move.Component)] = true
			}
			if !hasLocks || visited[event.Ref()] || !s.resources.MayCarryLockKey(event) {
				continue
			}
			match, err := source.FindRun(ctx, NewProbe(host, event))
			if err != nil || slices.ContainsFunc(slices.Concat(match.Missing, match.SearchMissing), makesPartial) {
				return nil, false, err
			}
			if match.Run != nil {
				resource.MarkEvents(visited, match.Run)
				s.resources.AddLockIDs(locks, match.Run)
			}
		}
	}
	for sender, mask := range sendMasks {
		locks[resource.NewSenderID(sender, timeline.SlotLength)] = true
		if mask == 1<<(timeline.SlotLength/shortSilence)-1 {
			locks[resource.NewSenderID(sender, shortSilence)] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(locks)) {
		index = binary.LittleEndian.AppendUint32(index, uint32(id))
	}
	return index, true, nil
}

// listLostLockInputs returns the LostInputs of observation that can have led to an acquisition.
func (s *Site) listLostLockInputs(observation *wire.Observation) []wire.LostInput {
	return slices.DeleteFunc(slices.Clone(observation.LostInputs), func(input wire.LostInput) bool { return !s.resources.MayLeadToLockUse(input.To) })
}

func containsAnyLock(index []byte, locks []resource.LockID) bool {
	for entry := range slices.Chunk(index, lockIDSize) {
		if len(entry) < lockIDSize || slices.Contains(locks, resource.LockID(binary.LittleEndian.Uint32(entry))) {
			return true
		}
	}
	return false
}

// slotFilter tells a scan for some locks which slots it can skip. It reads their indexes in growing batches, backward.
type slotFilter struct {
	history *history
	locks   []resource.LockID
	endSlot timeline.Slot // in which the scan begins
	// isFound, isSkipped and hasLoss hold the slots from latest backward.
	isFound, isSkipped, hasLoss []bool
	latest                      timeline.Slot
	hasIndex                    bool // some slot of the scan has one
}

// findSlot reports whether slot has an index, and whether that lacks all of f.locks. The scan ends at firstSlot.
func (f *slotFilter) findSlot(slot, firstSlot timeline.Slot) (isFound, lacksLocks bool, err error) {
	if len(f.isSkipped) == 0 || int(f.latest-slot) >= len(f.isSkipped) {
		slotCount := min(max(minIndexBatch, indexBatchFactor*len(f.isSkipped)), maxIndexBatch, int(slot-firstSlot)+1)
		if err := f.readIndexes(slot, slotCount); err != nil {
			return false, false, err
		}
	}
	return f.isFound[f.latest-slot], f.isSkipped[f.latest-slot], nil
}

// skipsSlot reports whether the index of slot shows that it has no use of the locks. The scan ends at firstSlot.
func (f *slotFilter) skipsSlot(slot, firstSlot timeline.Slot) (bool, error) {
	if _, lacksLocks, err := f.findSlot(slot, firstSlot); !lacksLocks {
		return false, err
	}
	hasLoss := f.hasLoss[f.latest-slot]
	if hasLoss && slot == f.endSlot { // that loss can follow the end of the scan
		return false, nil
	}
	f.history.hasPassedLoss = f.history.hasPassedLoss || hasLoss
	return true, nil
}

func (f *slotFilter) readIndexes(latest timeline.Slot, slotCount int) error {
	f.latest, f.isSkipped, f.hasLoss = latest, make([]bool, slotCount), make([]bool, slotCount)
	f.isFound = make([]bool, slotCount)
	var readers errgroup.Group
	for first := 0; first < slotCount; first += indexesPerTask {
		readers.Go(func() error {
			return f.history.stitcher.executor.RunLookups(f.history.ctx, f.history.host, func(source Source) error {
				indexes, canRead := source.(LockIndexes)
				for offset := first; canRead && offset < min(first+indexesPerTask, slotCount); offset++ {
					index, found := indexes.ReadLockIndex(latest - timeline.Slot(offset))
					f.isFound[offset] = found
					f.isSkipped[offset] = found && !containsAnyLock(index, f.locks)
					f.hasLoss[offset] = containsAnyLock(index, []resource.LockID{resource.LostUseID})
				}
				return nil
			})
		})
	}
	err := readers.Wait()
	f.hasIndex = f.hasIndex || slices.Contains(f.isFound, true)
	return err
}
