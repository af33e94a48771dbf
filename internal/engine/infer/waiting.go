package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A message that no run explains may follow a wait that the model lacks: a timeout, a backoff or a queue. No delay says how far back its
// run lies, but the packets show which runs were still waiting: those with an open call, or with one that has failed.

// waitSearch finds the runs that can have sent some messages after such a wait.
type waitSearch struct {
	*scope
	messages []*wire.Event
	// hasRareKey holds, by message, whether its key can identify its run.
	hasRareKey []bool
	// found holds, by message, the events of those runs.
	found [][]*wire.Event
	// replies holds those of the tiles that the search has passed.
	replies replyIndex
}

// addWaitingRuns adds to the scope the runs that can have waited until one of unexplained, and returns the events that start them.
func (s *scope) addWaitingRuns(window *lattice.Window, unexplained []*wire.Event) (starts []*wire.Event, err error) {
	search := waitSearch{scope: s, messages: unexplained, found: make([][]*wire.Event, len(unexplained))}
	for _, message := range unexplained {
		// After a profiled wait, findDistantCauses has ranked the candidates by their keys and times.
		isSearched := isSentRequest(message) && !slices.ContainsFunc(s.host.ListCauses(message), isLongWait)
		search.hasRareKey = append(search.hasRareKey, isSearched && window.HasRareKey(window.FindEvent(message.Ref())))
	}
	if err := search.scanTiles(window); err != nil {
		return nil, err
	}
	var waiting []*wire.Event
	for _, event := range slices.Concat(search.found...) {
		for _, tile := range [...]timeline.Tile{timeline.TileAt(event.Time), timeline.TileAt(event.Time) + 1} {
			if _, err := s.readTileWithin(tile, maxDistantTiles); err != nil {
				return nil, err
			}
		}
		if err := s.readTilesSince(event.Time, maxTiles); err != nil {
			return nil, err
		}
		events, err := s.readTile(timeline.TileAt(event.Time))
		if err != nil {
			return nil, err
		}
		if index := FindEventIndex(events, event.Ref()); index >= 0 {
			waiting = append(waiting, &events[index])
		}
	}
	if _, err := s.addCauses(waiting, false); err != nil || len(waiting) == 0 {
		return nil, err
	}
	s.waiting = map[*wire.Event]bool{}
	for _, next := range s.tiles {
		for index := range next.Events {
			if event := &next.Events[index]; s.traced[event] && s.causes[event] {
				s.waiting[event], starts = true, append(starts, event)
			}
		}
	}
	return starts, nil
}

// scanTiles fills w.found. It reads back to each call that the window answers and for maxReadDelay. For a message that is still without
// a candidate it reads on, for maxWaitScans events outside of tiles with a failed call.
func (w *waitSearch) scanTiles(window *lattice.Window) error {
	first := w.core.Start - maxReadDelay
	var answered []timeline.Tile
	for _, slow := range window.SlowReplies {
		if reply := window.Events[slow.Event].Source; reply.Outbound && reply.Time >= w.core.Start && w.host.GetTraits(reply.Type).IsActive {
			answered = append(answered, timeline.TileAt(slow.CallTime))
		}
	}
	budget, limit := maxWaitScans, w.core.Start-min(w.library.Model.Parameters.MaxActivation, maxLookback)
	for tile := timeline.TileAt(w.visible.End - 1); tile >= timeline.TileAt(limit); tile-- {
		isContiguous := tile >= timeline.TileAt(first) || budget > 0 && w.lacksCandidate()
		if !isContiguous {
			if budget = 0; !slices.Contains(answered, tile) {
				continue
			}
		}
		observation, err := w.observations.ReadObservation(tile, true)
		if err != nil {
			return err
		}
		if !w.scanEvents(observation.Events, isContiguous) {
			budget -= len(observation.Events)
		}
	}
	return nil
}

// lacksCandidate reports whether a message for which a distant run is plausible has none yet. It must be a failure or have a rare key.
func (w *waitSearch) lacksCandidate() bool {
	for index, message := range w.messages {
		if len(w.found[index]) == 0 && isSentRequest(message) && (message.Failure || w.hasRareKey[index]) {
			return true
		}
	}
	return false
}

// scanEvents adds the candidates of one tile, and reports whether it has a sent call that stayed open. Unless isContiguous, the search has
// skipped later tiles, so the absence of a reply shows nothing.
func (w *waitSearch) scanEvents(events []wire.Event, isContiguous bool) (hasOpenCall bool) {
	for index := len(events) - 1; index >= 0; index-- {
		event := &events[index]
		if event.Kind == wire.KindReply {
			if event.Call != nil {
				w.replies.addReply(event)
			}
			continue
		}
		reply := w.replies.findReply(event)
		if reply == nil && !isContiguous || reply != nil && reply.Time < w.core.Start && !reply.Failure {
			continue
		}
		hasOpenCall = hasOpenCall || event.Outbound && event.Kind == wire.KindCall && reply == nil
		for position := range w.messages {
			if len(w.found[position]) < maxCandidateRuns && w.canWaitUntil(event, reply, position) {
				w.found[position] = append(w.found[position], event)
			}
		}
	}
	return hasOpenCall
}

// canWaitUntil reports whether the run of event, a call or a trigger whose reply may be nil, can send the message at index after a wait.
func (w *waitSearch) canWaitUntil(event, reply *wire.Event, index int) bool {
	message := w.messages[index]
	switch {
	case message.Kind == wire.KindReply:
		return reply != nil && isSameEvent(reply, message)
	case event.Time+minStall > message.Time || event.Origin == wire.Lost:
		return false
	case event.Outbound:
		if reply != nil && reply.Time <= message.Time && message.Type != event.Type && !message.Failure && !w.hasRareKey[index] {
			return false // only a retry waits for long after a failure
		}
		return event.Kind == wire.KindCall && w.host.MayHaveFailed(event, reply, message.Time) && mayShareRun(event, message)
	}
	handler := w.host.FindProgram(event.To, event.Type)
	if handler == nil || !message.Failure && !w.hasRareKey[index] {
		return false
	}
	if reply != nil && reply.Failure && reply.Time-event.Time >= minStall && w.hasRareKey[index] { // a hidden callee outlasts its timeout
		return w.host.CanSend(handler, message) && countSharedValues(message, event) > 0
	}
	return (reply == nil || reply.Time >= message.Time) && !w.isExplained(event) && w.host.CanSend(handler, message) &&
		countSharedValues(message, event) > 0
}

// mayShareRun reports whether the fields of message allow it to follow earlier in one run after a wait that the model lacks.
func mayShareRun(earlier, message *wire.Event) bool {
	return message.Failure || countSharedValues(message, earlier) > 0 || countSharedValues(message, message) == 0 ||
		countSharedValues(earlier, earlier) == 0
}

// listWaitingRuns returns the runs whose chosen path has a call that may have failed before an unexplained message of the core, which
// they can send.
func (p *problem) listWaitingRuns(unexplained []*wire.Event) (runs []int) {
	for run := 0; run < len(p.roots) && len(unexplained) > 0; run++ {
		root := &p.roots[run]
		isWaiting := func(edge int32) bool {
			label := p.labels[run][edge]
			if label == nil || label.Action != lattice.Transmit || label.Event == assign.None || label.Instruction.Operation != program.Call {
				return false
			}
			call, end := p.window.Events[label.Event].Source, p.findReply(root.Event)
			return slices.ContainsFunc(unexplained, func(message *wire.Event) bool {
				return (end == nil || !end.Outbound || end.Time >= message.Time) && p.window.Host.MayHaveFailed(call, p.findReply(label.Event), message.Time) &&
					p.window.Host.CanSend(root.Programs[0], message) && mayShareRun(call, message)
			})
		}
		isAbandoned := func(edge int32) bool {
			label, start := p.labels[run][edge], p.window.Events[root.Event].Source
			return label != nil && label.Action == lattice.Expire && slices.ContainsFunc(unexplained, func(message *wire.Event) bool {
				return message.Time > start.Time && p.window.Host.CanSend(root.Programs[0], message) && countSharedValues(message, start) > 0
			})
		}
		if path := p.assignment.Lattices[run].Path; slices.ContainsFunc(path, isWaiting) || slices.ContainsFunc(path, isAbandoned) {
			runs = append(runs, run)
		}
	}
	return runs
}

// findReply returns the reply to a call of the window, or nil.
func (p *problem) findReply(call int32) *wire.Event {
	if reply := p.window.Events[call].Partner; reply != assign.None {
		return p.window.Events[reply].Source
	}
	return nil
}
