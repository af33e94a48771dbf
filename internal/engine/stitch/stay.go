package stitch

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch/resource"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A component is found on a host while it sends from there. In its silences, only the taps of its callers can
// find it elsewhere or prove that no request reached it.

const (
	// maxWitnessSlots bounds the slots, over all hosts, that are read to find one component.
	maxWitnessSlots = 256
	// maxWitnessCount is the number of hosts with lock indexes up to which that bound does not apply, since the search of the
	// component's own host costs about as much.
	maxWitnessCount = 4
	// shortSilence divides a slot. Every stay on another host contains a whole multiple of it.
	shortSilence = resource.MinFailbackTime / 2
)

// listSilentSlots returns the latest slots of span, at most maxCount, that have a silence of component within span: a multiple of
// length, which is shortSilence or timeline.SlotLength, in which it sends nothing from the host.
func (h *history) listSilentSlots(component deployment.ComponentIndex, span timeline.Range, length int64, maxCount int) (silent []timeline.Slot, err error) {
	indexes := &slotFilter{history: h, locks: []resource.LockID{resource.NewSenderID(component, length)}}
	for first, slot := timeline.SlotAt(span.Start), timeline.SlotAt(span.End-1); slot >= first && len(silent) < maxCount; slot-- {
		isFound, isSilent, err := indexes.findSlot(slot, first)
		if err == nil && (!isFound || isSilent && slot.Range().Intersect(span) != slot.Range()) {
			isSilent = false
			for start := slot.Range().Start; start < slot.Range().End && !isSilent && err == nil; start += length {
				if start >= span.Start && start+length <= span.End {
					isSilent, err = h.isSilent(component, timeline.Range{Start: start, End: start + length})
				}
			}
		}
		if err != nil {
			return nil, err
		}
		if isSilent {
			silent = append(silent, slot)
		}
	}
	return silent, nil
}

func (h *history) isSilent(component deployment.ComponentIndex, span timeline.Range) (bool, error) {
	var missing []timeline.Missing
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		tiles, err := h.readTiles(tile, 1, func(event *wire.Event) bool { return event.IsSentBy(component) })
		if err != nil || len(tiles[0].events) > 0 {
			return false, err
		}
		missing = append(missing, tiles[0].holes...)
	}
	h.addMissing(missing)
	return true, nil
}

// FindOtherHosts implements resource.History.
func (h *history) FindOtherHosts(component deployment.ComponentIndex, span timeline.Range) (hosts []deployment.HostIndex, isUncertain bool, err error) {
	site, last := h.stitcher.site, timeline.SlotAt(span.End)
	witnesses, maxCount := site.deployment.ListWitnessHosts(component), maxWitnessSlots
	if len(witnesses) <= maxWitnessCount && !slices.ContainsFunc(witnesses, func(host deployment.HostIndex) bool { return !site.HasLocks(host) }) {
		maxCount = math.MaxInt
	}
	silent, err := h.listSilentSlots(component, span, shortSilence, maxCount)
	if err != nil || len(silent) == 0 {
		return nil, false, err
	}
	var slots []timeline.Slot
	for _, slot := range silent {
		slots = append(slots, min(slot+1, last), slot, slot-1) // the clocks differ by less than a slot
	}
	slices.SortFunc(slots, func(a, b timeline.Slot) int { return cmp.Compare(b, a) })
	slots = slices.Compact(slots)
	if readCount := maxCount / max(len(witnesses), 1); len(slots) > readCount {
		slots, isUncertain = slots[:readCount], true
	}
	for _, witness := range witnesses {
		tap := &history{ctx: h.ctx, stitcher: h.stitcher, host: witness}
		found, err := tap.listMoves(component, slots, span.End)
		if err != nil {
			return nil, false, err
		}
		h.addMissing(slices.Concat(tap.holes, tap.missing))
		hosts, isUncertain = append(hosts, found...), isUncertain || witness != h.host && len(tap.holes)+len(tap.missing) > 0
	}
	return hosts, isUncertain, nil
}

// listMoves returns the hosts, besides its primary one, on which the tap of h shows component in slots, which are in descending order,
// up to the tile of end.
func (h *history) listMoves(component deployment.ComponentIndex, slots []timeline.Slot, end int64) (hosts []deployment.HostIndex, err error) {
	timeLimit, cancel := shortenDeadline(h.ctx)
	defer cancel()
	findMove := func(event *wire.Event) (deployment.HostIndex, bool) {
		for move := range h.stitcher.site.iterateMoves(h.host, event) {
			if move.Component == component {
				return move.Host, true
			}
		}
		return deployment.UnknownHost, false
	}
	indexes := &slotFilter{history: h, locks: []resource.LockID{resource.NewMoveID(component)}}
	for index, slot := range slots {
		if index >= maxWitnessSlots && timeLimit.Err() != nil {
			h.addUnsearched(slots[len(slots)-1].Range().Hull(slot.Range()))
			break
		}
		_, lacksMove, err := indexes.findSlot(slot, slots[len(slots)-1])
		var tiles []scannedTile
		if err == nil && !lacksMove {
			last := timeline.TileAt(min(slot.Range().End-1, end))
			tiles, err = h.readTiles(last, int(last-timeline.TileAt(slot.Range().Start))+1, func(event *wire.Event) bool {
				_, isMove := findMove(event)
				return isMove
			})
		}
		if err != nil {
			return nil, err
		}
		for _, tile := range tiles {
			h.holes = append(h.holes, tile.holes...)
			for index := range tile.events {
				if host, _ := findMove(&tile.events[index]); !slices.Contains(hosts, host) {
					hosts = append(hosts, host)
				}
			}
		}
	}
	return hosts, nil
}

// iterateMoves yields the ends of an event of host that are not on their primary hosts.
func (s *Site) iterateMoves(host deployment.HostIndex, event *wire.Event) iter.Seq[deployment.Sighting] {
	return func(yield func(deployment.Sighting) bool) {
		sender, receiver := event.GetSightings(host)
		for _, end := range [...]deployment.Sighting{sender, receiver} {
			if s.isRelocated(participant{component: end.Component, host: end.Host}) && !yield(end) {
				return
			}
		}
	}
}
