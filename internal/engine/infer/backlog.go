package infer

import (
	"cmp"
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Backlog says which unsent step each message has become that a flow transmitted at the end of a block. It is immutable.
type Backlog struct {
	byWrite   map[writeKey]backlogMatch
	byMessage map[wire.Ref]writeKey
}

// writeKey identifies an unsent step by the first event of its run, and by its index.
type writeKey struct {
	start wire.Ref
	step  int
}

type backlogMatch struct {
	message    *wire.Event
	confidence float64
}

// write is an unsent step.
type write struct {
	writeKey
	*Step
}

// Size returns the approximate memory use of b in bytes.
func (b *Backlog) Size() int {
	return len(b.byWrite) * int(unsafe.Sizeof(wire.Event{})+4*unsafe.Sizeof(writeKey{}))
}

// MatchBacklog pairs the writes during block, which has ended, with the messages of its backlog that no run awaits.
func (s *Solver) MatchBacklog(host deployment.HostIndex, block wire.Block, solutions Solutions) (*Backlog, error) {
	a := &assembly{solver: s, host: host, solutions: solutions, replayer: replayer{library: s.library}}
	backlog := &Backlog{byWrite: map[writeKey]backlogMatch{}, byMessage: map[wire.Ref]writeKey{}}
	messages, err := a.listFreeMessages(&block)
	if err != nil || len(messages) == 0 {
		return backlog, err
	}
	writes, err := a.listWrites(&block)
	if err != nil {
		return nil, err
	}
	for _, pair := range alignBacklog(writes, messages) {
		key, message := writes[pair.write].writeKey, messages[pair.message]
		backlog.byWrite[key], backlog.byMessage[message.Ref()] = backlogMatch{message, pair.confidence}, key
	}
	return backlog, nil
}

// listFreeMessages returns, in stream order, copies of the calls and events of the backlog of block for which isFree holds.
func (a *assembly) listFreeMessages(block *wire.Block) (messages []*wire.Event, err error) {
	for tile := timeline.TileAt(block.End); block.Queued.End > block.End && tile <= timeline.TileAt(block.Queued.End-1); tile++ {
		source, err := readDecisions(a.solutions, tile)
		if err != nil {
			return nil, err
		}
		for index := range source.events {
			if event := source.events[index]; event.MaxQueueDelay > 0 && isSentRequest(&event) && block.IsInBacklog(&event.Message) && source.isFree(index) {
				event.Fields = slices.Clone(event.Fields)
				messages = append(messages, &event)
			}
		}
	}
	return messages, nil
}

// isFree reports whether the sent message at index is in no run, or is the only one of a timer's run.
func (d *decisions) isFree(index int) bool {
	if d.owners[index] == 0 {
		return true
	}
	run := &d.runs[d.owners[index]-1]
	return !slices.ContainsFunc(d.moves[run.moves.start:run.moves.end], func(other storedMove) bool {
		return other.hasEvent && other.event != eventPosition{0, int32(index)} || other.action == lattice.Suspend
	})
}

// mayHaveWrite reports whether the whole run of which stored is a part can have an unsent step.
func (d *decisions) mayHaveWrite(stored *storedRun) bool {
	return slices.ContainsFunc(d.moves[stored.moves.start:stored.moves.end], func(next storedMove) bool {
		resolved := move{action: next.action, to: deployment.ComponentIndex(next.to)}
		resolved.program, resolved.instruction = next.resolveRule(d.host)
		return !next.hasEvent && resolved.mayBeBlocked()
	})
}

// listWrites returns the unsent steps that block can hold, in the order of their times.
func (a *assembly) listWrites(block *wire.Block) (writes []write, err error) {
	isListed := map[wire.Ref]bool{}
	first := timeline.TileAt(block.Queued.Start - contestedMargin)
	for tile := first; tile <= min(timeline.TileAt(block.Queued.End), first+maxRunTiles); tile++ {
		current, err := readDecisions(a.solutions, tile)
		if err != nil {
			return nil, err
		}
		isVisited := make([]bool, len(current.runs))
		for index, owner := range current.owners {
			if owner == 0 || isVisited[owner-1] || !current.mayHaveWrite(&current.runs[owner-1]) {
				continue
			}
			isVisited[owner-1] = true
			run, err := a.findUnresolvedRun(&current.events[index])
			if err != nil {
				return nil, err
			}
			if run == nil || isListed[run.findFirstEvent().Ref()] || run.findFirstEvent().MaxQueueDelay > 0 {
				continue
			}
			start := run.findFirstEvent().Ref()
			isListed[start] = true
			for position := range run.Steps {
				if step := &run.Steps[position]; step.IsUnsent && a.solver.mayQueue(block, step) {
					writes = append(writes, write{writeKey{start, position}, step})
				}
			}
		}
	}
	slices.SortStableFunc(writes, func(a, b write) int { return cmp.Compare(a.SendTime, b.SendTime) })
	return writes, nil
}

// findUnresolvedRun returns the run that the tiles give event, before resolveWrites, or nil.
func (a *assembly) findUnresolvedRun(event *wire.Event) (*Run, error) {
	_, source, start, err := findStart(event, a.solutions)
	if start == nil || err != nil {
		return nil, err
	}
	return a.assembleRun(source, start)
}

// findWriterRun returns the run that has written event, or its call, during a block. It returns nil unless a Backlog names one.
func (a *assembly) findWriterRun(event, request *wire.Event) (*Run, error) {
	locator, hasLocator := a.solutions.(BlockLocator)
	if !hasLocator || request.MaxQueueDelay == 0 || !isSentRequest(request) {
		return nil, nil
	}
	blocks, err := a.listFinalBlocks(timeline.TileAt(request.Time), func(block *wire.Block) bool { return block.IsInBacklog(&request.Message) })
	if len(blocks) == 0 || err != nil {
		return nil, err
	}
	backlog, err := locator.LoadBacklog(blocks[0])
	if err != nil {
		return nil, err
	}
	key, found := backlog.byMessage[request.Ref()]
	if !found {
		return nil, nil
	}
	run, err := a.findUnresolvedRun(&wire.Event{Message: wire.Message{ID: key.start.ID, Time: key.start.Time}})
	if run == nil || err != nil {
		return nil, err
	}
	if err := a.resolveWrites(run); err != nil || !run.containsEvent(event) {
		return nil, err
	}
	return run, nil
}
