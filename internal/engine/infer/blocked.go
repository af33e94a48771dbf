package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// This file adds the blocked flows of a host to the problem of a tile. A blocked flow has a packet ever more rarely, so the
// visible tiles need not show it. The search for earlier packets is costly, and takes place only after a symptom.

// maxUnsentAttempts bounds the earlier attempts of a queued call through which its trigger is searched.
const maxUnsentAttempts = 2

// BlockLocator is an Observations that follows blocked flows through the tiles in which they have no packet.
type BlockLocator interface {
	// ListRecentBlocks returns the latest versions, by the end of tile, of the blocks that last or have ended recently.
	ListRecentBlocks(tile timeline.Tile) ([]wire.Block, error)
	// FindFinalBlock returns the last version of block, which is that of tile. If the captures end first, the result is partial.
	FindFinalBlock(block wire.Block, tile timeline.Tile) (wire.Block, error)
	// LoadBacklog returns the result of Solver.MatchBacklog.
	LoadBacklog(block wire.Block) (*Backlog, error)
	// LoadWrites returns the result of Solver.ListWrites.
	LoadWrites(tile timeline.Tile) (*TileWrites, error)
}

// unknownWriterScore is the log probability that no run of the problem has written a queued message whose writer no draft shows.
const unknownWriterScore = -12 * logspace.Bit

// exemptQueuedMessages lets the messages of a backlog stay without a run, at no cost if a draft shows their writers.
func (p *problem) exemptQueuedMessages() {
	for position := 0; len(p.window.Blocks) > 0 && position < len(p.contestedRequests); position++ {
		index := p.contestedRequests[position]
		event, entry := &p.window.Events[index], &p.assignment.Events[index]
		switch {
		case !p.isExempt(event.Source):
		case hasKnownWriter(event.Source, p.window.WriteEstimates):
			entry.Unexplained, entry.Price = 0, 0
		case !slices.ContainsFunc(p.window.Host.Timers, func(timer *program.Program) bool { return p.window.CanStartTimer(event, timer) }):
			score := unknownWriterScore
			if p.isDraft {
				score = 0
			}
			entry.Unexplained, entry.Price = score, -score
		}
	}
}

// isExempt reports whether the sent event lies in a backlog whose writers the problem may lack.
func (p *problem) isExempt(event *wire.Event) bool {
	return event.MaxQueueDelay > 0 && !wire.IsQueuedFor(event, wire.CongestionWindow, p.window.Blocks)
}

func hasKnownWriter(event *wire.Event, estimates map[wire.Ref]*lattice.WriteEstimate) bool {
	estimate := estimates[event.Ref()]
	return estimate != nil && estimate.KnownShare > unknownConfidence
}

// loadBlocks sets s.blocks, unless it has done so before. It reports whether that has added any.
func (s *scope) loadBlocks() (hasAdded bool, err error) {
	locator, hasLocator := s.observations.(BlockLocator)
	if !hasLocator || s.hasLoadedBlocks {
		return false, nil
	}
	s.hasLoadedBlocks = true
	if s.blocks, err = locator.ListRecentBlocks(timeline.TileAt(s.visible.End - 1)); err == nil {
		err = s.loadWriteEstimates(locator)
	}
	return len(s.selectBlocks()) > 0, err
}

func (s *scope) hasVisibleBlock() bool {
	return slices.ContainsFunc(s.tiles, func(next tileEvents) bool { return len(next.Blocks) > 0 })
}

// selectBlocks returns those of s.blocks that queue messages in the tiles of s, or between them.
func (s *scope) selectBlocks() []wire.Block {
	return selectBlocks(s.blocks, timeline.Range{Start: s.tiles[0].tile.Range().Start, End: s.visible.End})
}

func selectBlocks(blocks []wire.Block, span timeline.Range) (selected []wire.Block) {
	for _, block := range blocks {
		if block.Queued.Overlaps(span) {
			selected = append(selected, block)
		}
	}
	return selected
}

// hasBlockSymptom reports whether the solved problem suggests a blocked flow that it lacks.
func (p *problem) hasBlockSymptom() bool {
	for run, root := range p.roots {
		trigger := &p.window.Events[root.Event]
		if (p.isInCore(root.Event) || p.isInCore(trigger.Partner)) && (p.mayLackWrite(run) || p.mayFollowBackoff(run)) &&
			p.window.HasSilentReceiver(root.Programs[0]) {
			return true
		}
	}
	return slices.ContainsFunc(p.coreRequests, func(index int32) bool {
		switch event := &p.window.Events[index]; {
		case p.isUnexplained(index) && slices.ContainsFunc(p.window.Host.ListCauses(event.Source), func(cause program.Cause) bool { return cause.Timeout > 0 }):
			return true
		case event.IsFailure && p.assignment.Events[index].Owner == assign.None:
			return slices.ContainsFunc(p.window.Host.ListFailureSenders(event.Source), p.window.HasSilentReceiver)
		default: // the rest of a fanout
			return p.isUnexplained(index) && p.window.Host.Senders[event.Stream][0].FanoutAll && p.window.IsPartlySilent(int(event.Stream))
		}
	})
}

// mayLackWrite reports whether the chosen path of run lacks a message, or has a wait that no packet explains.
func (p *problem) mayLackWrite(run int) bool {
	latest := p.window.Events[p.roots[run].Event].Time
	for _, edge := range p.assignment.Lattices[run].Path {
		switch label := p.labels[run][edge]; {
		case label == nil || label.Action == lattice.Start:
		case label.Action == lattice.Deviate || label.Action == lattice.Omit || label.Action == lattice.Expire || isUnsent(label):
			return true
		case label.Action == lattice.Suspend:
			return label.Latest <= p.window.Horizon
		case label.Event != assign.None:
			event := &p.window.Events[label.Event]
			if (event.Time-latest).Nanoseconds() >= minStall && (event.IsFailure || label.TimingScore < extremeTimingScore) {
				return true
			}
			if latest = max(latest, event.Time); label.Outcome == program.Timeout {
				latest = max(latest, event.Time+label.Instruction.Timeout)
			} else if event.Partner != assign.None {
				latest = max(latest, p.window.Events[event.Partner].Time)
			}
		}
	}
	return false
}

// mayTakeQueued reports whether event is queued, and needs its writer in the problem: a caller may still wait, and a draft lacks
// an optional event.
func (s *scope) mayTakeQueued(event *wire.Event) bool {
	return event.MaxQueueDelay > 0 && (event.Kind == wire.KindCall || event.Kind != wire.KindReply && !hasKnownWriter(event, s.writeEstimates))
}

// listQueuedCalls returns the messages of the contested range for which mayTakeQueued holds, and placeholders for the calls that the end of a
// blocked connection aborts in that range.
func (s *scope) listQueuedCalls(window *lattice.Window) (calls []*wire.Event) {
	if len(window.Blocks) == 0 {
		return nil
	}
	start, end := window.FindRange(s.contested)
	for _, index := range lattice.SelectIndexes(window.Requests, start, end) {
		if event := window.Events[index].Source; s.mayTakeQueued(event) {
			calls = append(calls, event)
		}
	}
	for _, block := range window.Blocks {
		if block.IsAborted && s.contested.Contains(block.End) {
			for _, call := range s.listPlaceholders(&block, block.End) {
				call.MaxQueueDelay = block.End - block.Queued.Start
				calls = append(calls, call)
			}
		}
	}
	return calls
}

// listFailureEvents returns those that the host sends in the contested range, if it has a blocked flow or a disturbance.
func (s *scope) listFailureEvents(window *lattice.Window) (failures []*wire.Event) {
	if len(window.Blocks) == 0 && s.host.Variant.Disturbance.IsZero() {
		return nil
	}
	start, end := window.FindRange(s.contested)
	for _, index := range lattice.SelectIndexes(window.Requests, start, end) {
		if event := &window.Events[index]; event.IsFailure && event.Kind == wire.KindEvent {
			failures = append(failures, event.Source)
		}
	}
	return failures
}

// listPlaceholders returns a call at sendTime for each stream of calls that block can hold.
func (s *scope) listPlaceholders(block *wire.Block, sendTime int64) (calls []*wire.Event) {
	for index, stream := range s.host.Streams {
		if s.library.Model.Types[stream.Type].Kind == wire.KindCall &&
			slices.ContainsFunc(s.host.Receivers[index], func(to deployment.ComponentIndex) bool { return s.library.MayCarry(block, stream.Type, to) }) {
			calls = append(calls, &wire.Event{Message: wire.Message{Time: sendTime, Type: stream.Type, From: stream.From, Kind: wire.KindCall, Outbound: true}})
		}
	}
	return calls
}

// queuedStream identifies the calls of one type and sender in one tile of a backlog.
type queuedStream struct {
	from        deployment.ComponentIndex
	messageType wire.TypeIndex
	earliest    int64
	tile        timeline.Tile
}

// findWriters returns the events after which a run can have written a message like event, which lies in a backlog, and still
// awaits it if it is a call. It returns them only for the first of such messages.
func (s *scope) findWriters(event *wire.Event) (found []*wire.Event, err error) {
	key := queuedStream{event.From, event.Type, event.GetEarliestWriteTime(), timeline.TileAt(event.Time)}
	if s.isDraft || !s.mayTakeQueued(event) || slices.Contains(s.queuedStreams, key) {
		return nil, nil
	}
	s.queuedStreams = append(s.queuedStreams, key)
	causes := s.host.ListCauses(event)
	start := event.GetEarliestWriteTime()
	if event.Kind == wire.KindCall && !wire.IsQueuedFor(event, wire.PendingHandshake, s.blocks) {
		start = max(start, event.Time-findLongestWait(s.host, event))
	}
	var reach int64
	for _, cause := range causes {
		reach = max(reach, maxUnsentAttempts*cause.Timeout.Nanoseconds()+2*cause.Typical.Nanoseconds()+contestedMargin)
	}
	for tile := key.tile; tile >= timeline.TileAt(start-reach); tile-- {
		events, err := s.readTileWithin(tile, maxDistantTiles)
		if err != nil {
			return nil, err
		}
		for index := findFirstEvent(events, start-reach); index < len(events) && events[index].Time < event.Time; index++ {
			if matchesAny(causes, &events[index]) {
				found = append(found, &events[index])
			}
		}
	}
	return found, nil
}

// findLongestWait returns for how long a sender of call can await it.
func findLongestWait(host *program.Host, call *wire.Event) (longest int64) {
	for _, stream := range host.GetTraits(call.Type).Streams {
		longest = max(longest, findLongestStreamWait(host, int(stream)))
	}
	return longest
}

// placeholderKey identifies the placeholder of an unsent call.
type placeholderKey struct {
	sendTime    int64
	from        deployment.ComponentIndex
	messageType wire.TypeIndex
}

// listUnsentCauses returns a placeholder for each call to a blocked flow whose timeout can be one of causes of event, unless
// s.placeholders holds it. causes share their timeout.
func (s *scope) listUnsentCauses(event *wire.Event, causes []program.Cause) (placeholders []*wire.Event) {
	sendTime := event.Time - causes[0].Timeout.Nanoseconds()
	for _, block := range s.blocks {
		if causes[0].Timeout == 0 || !block.Queued.Contains(sendTime) {
			continue
		}
		for _, call := range s.listPlaceholders(&block, sendTime) {
			if key := (placeholderKey{sendTime, call.From, call.Type}); matchesAny(causes, call) && !s.placeholders[key] {
				placeholders, s.placeholders[key] = append(placeholders, call), true
			}
		}
	}
	return placeholders
}
