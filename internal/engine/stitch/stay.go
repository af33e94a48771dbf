package stitch

import (
	"cmp"
	"iter"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch/resource"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A component is found on a host in each slot in which it sends from there. In the other slots, only the taps of its callers can
// find it elsewhere or prove that no request reached it.

// maxWitnessSlots bounds the slots, over all hosts, that are read to find one component.
const maxWitnessSlots = 256

// listSilentSlots returns the latest slots from first to last, at most maxCount, in which component sends nothing from the host.
func (h *history) listSilentSlots(component deployment.ComponentIndex, first, last timeline.Slot, maxCount int) (silent []timeline.Slot, err error) {
	indexes := &slotFilter{history: h, locks: []resource.LockID{resource.NewSenderID(component)}}
	for slot := last; slot >= first && len(silent) < maxCount; slot-- {
		isFound, isSilent, err := indexes.findSlot(slot, first)
		if err == nil && !isFound {
			isSilent, err = h.isSilentInSlot(component, slot)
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

func (h *history) isSilentInSlot(component deployment.ComponentIndex, slot timeline.Slot) (bool, error) {
	var missing []timeline.Missing
	for tile := timeline.TileAt(slot.Range().Start); tile.Range().Start < slot.Range().End; tile++ {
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
func (h *history) FindOtherHosts(component deployment.ComponentIndex, span timeline.Range) (hosts []deployment.HostIndex, hasHole bool, err error) {
	silent, err := h.listSilentSlots(component, timeline.SlotAt(span.Start)+1, timeline.SlotAt(span.End)-1, maxWitnessSlots)
	if err != nil || len(silent) == 0 {
		return nil, false, err
	}
	var slots []timeline.Slot
	for _, slot := range silent {
		slots = append(slots, slot+1, slot, slot-1) // the clocks differ by less than a slot
	}
	slices.SortFunc(slots, func(a, b timeline.Slot) int { return cmp.Compare(b, a) })
	witnesses := h.stitcher.site.deployment.ListWitnessHosts(component)
	slots = slices.Compact(slots)
	slots = slots[:min(len(slots), maxWitnessSlots/max(len(witnesses), 1))]
	for _, witness := range witnesses {
		tap := &history{ctx: h.ctx, stitcher: h.stitcher, host: witness}
		found, err := tap.listMoves(component, slots)
		if err != nil {
			return nil, false, err
		}
		h.addMissing(tap.holes)
		hosts, hasHole = append(hosts, found...), hasHole || witness != h.host && len(tap.holes) > 0
	}
	return hosts, hasHole, nil
}

// listMoves returns the hosts, besides its primary one, on which the tap of h shows component in slots, which are in descending order.
func (h *history) listMoves(component deployment.ComponentIndex, slots []timeline.Slot) (hosts []deployment.HostIndex, err error) {
	findMove := func(event *wire.Event) (deployment.HostIndex, bool) {
		for move := range h.stitcher.site.iterateMoves(h.host, event) {
			if move.Component == component {
				return move.Host, true
			}
		}
		return deployment.UnknownHost, false
	}
	indexes := &slotFilter{history: h, locks: []resource.LockID{resource.NewMoveID(component)}}
	for _, slot := range slots {
		_, lacksMove, err := indexes.findSlot(slot, slots[len(slots)-1])
		var tiles []scannedTile
		if err == nil && !lacksMove {
			tiles, err = h.readTiles(timeline.TileAt(slot.Range().End-1), int(timeline.SlotLength/timeline.TileLength), func(event *wire.Event) bool {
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
