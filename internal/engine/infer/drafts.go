package infer

import (
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The solution of a tile with a backlog depends on the writes of the earlier tiles, which can have backlogs of their own. To end that
// recursion, the writes come from drafts: solutions that ignore the order of each backlog, and so depend on observations alone.
// Most tiles have no backlog, and their solution is their draft.

// TileWrites holds what the runs of one tile have written to blocked flows. It is immutable.
type TileWrites struct {
	runs    []runWrites
	lookups []lookupSample
}

// runWrites is one tile's view of the writes of the run whose first event is start. It can be empty.
type runWrites struct {
	start  wire.Ref
	writes []write
}

// writeKey identifies a call or an event of a run in each view of that run.
type writeKey struct {
	start wire.Ref
	rule  string
	// to is set for a fanout. index counts the earlier steps of the run with the same key.
	to    deployment.ComponentIndex
	index int
}

// write is a call or an event that a run has written to a blocked flow.
type write struct {
	writeKey
	// time is an estimate. latestTime is that of the message which the draft has given the write, or wire.OpenEnd.
	time, latestTime int64
	messageType      wire.TypeIndex
	from             deployment.ComponentIndex
	// receivers holds the most probable receiver, and then the other possible ones. confidence is the probability of the first.
	receivers  []deployment.ComponentIndex
	confidence float64
	fields     []wire.Value
	lookupKey  lookupKey
}

// Size returns the approximate memory use of t in bytes.
func (t *TileWrites) Size() (size int) {
	for _, run := range t.runs {
		size += int(unsafe.Sizeof(run)) + 2*len(run.writes)*int(unsafe.Sizeof(write{}))
	}
	return size + len(t.lookups)*int(unsafe.Sizeof(lookupSample{}))
}

// ListWrites returns the writes of the draft of tile.
func (s *Solver) ListWrites(host deployment.HostIndex, tile timeline.Tile, solutions Solutions) (*TileWrites, error) {
	source, err := s.readDraft(host, tile, solutions)
	if err != nil {
		return nil, err
	}
	replies := &visibleReplies{Solutions: solutions, last: timeline.TileAt(tile.Range().End + MaxLookahead - 1)}
	a, result := &assembly{solver: s, host: host, solutions: replies, replayer: replayer{library: s.library}}, &TileWrites{}
	for index := range source.runs {
		stored := &source.runs[index]
		moves := source.moves[stored.moves.start:stored.moves.end]
		mayHaveWrite := stored.link != noEvent || source.mayHaveWrite(moves)
		if moves[len(moves)-1].action == lattice.Deviate && stored.link != noEvent || !mayHaveWrite && !source.hasLookup(moves) {
			continue
		}
		a.loaded = a.loaded[:0]
		view, err := a.loadPart(source, stored)
		if err != nil {
			return nil, err
		}
		run := &Run{Steps: a.replayer.replayMoves(view.moves)}
		if !a.replayer.hasHiddenStep() {
			a.replayer.inferFields() // for the keys
		}
		// The first message of a timer's run dates it, unless that was queued.
		if first := run.findFirstEvent(); mayHaveWrite && (!first.Outbound || first.MaxQueueDelay == 0) {
			result.runs = append(result.runs, runWrites{first.Ref(), a.replayer.listWrites(first)})
		}
		result.lookups = a.replayer.appendLookups(result.lookups)
	}
	return result, nil
}

// visibleReplies finds the replies that a draft has seen in the observations. Solutions.FindReply can consult the run of the call,
// which depends on drafts.
type visibleReplies struct {
	Solutions
	last   timeline.Tile
	byTile map[timeline.Tile]*replyIndex
}

func (v *visibleReplies) FindReply(call *wire.Event) (*wire.Event, error) {
	if v.byTile == nil {
		v.byTile = map[timeline.Tile]*replyIndex{}
	}
	for tile := timeline.TileAt(call.Time); tile <= v.last; tile++ {
		if v.byTile[tile] == nil {
			observation, err := v.ReadObservation(tile, true)
			if err != nil {
				return nil, err
			}
			v.byTile[tile] = new(replyIndex)
			for index := len(observation.Events) - 1; index >= 0; index-- {
				if reply := &observation.Events[index]; reply.Call != nil {
					v.byTile[tile].addReply(reply)
				}
			}
		}
		if reply := v.byTile[tile].findReply(call); reply != nil {
			return reply, nil
		}
	}
	return nil, nil
}

func (s *Solver) readDraft(host deployment.HostIndex, tile timeline.Tile, solutions Solutions) (*decisions, error) {
	extent, err := readVisibleTiles(s.library, host, tile, solutions)
	if err != nil {
		return nil, err
	}
	if len(extent.listVisibleBacklogs()) == 0 {
		return readDecisions(solutions, tile)
	}
	draft, err := s.solveTile(host, tile, solutions, 1, true)
	if err != nil {
		return nil, err
	}
	return draft.getDecisions()
}

// mayHaveWrite reports whether one of moves, which are those of d, is unsent or may be queued.
func (d *decisions) mayHaveWrite(moves []storedMove) bool {
	return slices.ContainsFunc(moves, func(next storedMove) bool {
		if next.hasEvent {
			return next.action == lattice.Transmit && next.event != noEvent && (next.event.offset != 0 || d.events[next.event.index].MaxQueueDelay > 0)
		}
		resolved := move{action: next.action, to: deployment.ComponentIndex(next.to)}
		resolved.program, resolved.instruction = next.resolveRule(d.host)
		return resolved.isUnsent()
	})
}

// listWrites returns the unsent and the queued calls and events of the replayed run, whose first event is first.
func (r *replayer) listWrites(first *wire.Event) (writes []write) {
	for index := range r.steps {
		step := &r.steps[index]
		if !step.IsUnsent && (!step.isQueued() || step.Kind == wire.KindReply) || r.details[index].instruction == nil {
			continue
		}
		next := write{
			writeKey: r.getWriteKey(first.Ref(), index), time: step.SendTime, latestTime: wire.OpenEnd, messageType: step.Type, from: step.From,
			receivers: r.listReceivers(index), confidence: step.Confidence, fields: step.Fields, lookupKey: r.findLookup(index).key,
		}
		if !step.IsUnsent {
			// The draft has only guessed the message, so only the values that the run has received are its own.
			next.confidence, next.fields = orderedMatchConfidence, slices.Clone(step.Event.Fields)
			next.latestTime = step.Event.Time
			for field, value := range next.fields {
				if !slices.Contains(first.Fields, value) {
					next.fields[field] = wire.Value{}
				}
			}
		}
		if lattice.IsRetry(r.details[index].iteration) {
			next.confidence = min(next.confidence, unknownConfidence) // no rule has that attempt
		}
		writes = append(writes, next)
	}
	return writes
}

// getWriteKey returns the key of the step at index, which the replayed run has sent.
func (r *replayer) getWriteKey(start wire.Ref, index int) writeKey {
	instruction := r.details[index].instruction
	key := writeKey{start: start, rule: instruction.Name, to: deployment.UnknownComponent}
	if instruction.FanoutAll {
		key.to = r.steps[index].To
	}
	for earlier := range index {
		if other := r.details[earlier].instruction; other != nil && other.Name == key.rule && (!other.FanoutAll || r.steps[earlier].To == key.to) {
			key.index++
		}
	}
	return key
}

// listReceivers returns write.receivers for the step at index.
func (r *replayer) listReceivers(index int) []deployment.ComponentIndex {
	step, instruction := &r.steps[index], r.details[index].instruction
	receivers := []deployment.ComponentIndex{step.To}
	if instruction.FanoutAll || instruction.Operation == program.Reply || step.IsUnsent && step.Confidence >= 1-minWriteProbability {
		return receivers
	}
	for _, to := range r.details[step.Parent].receiver.Targets[instruction.Index].Remote {
		if to != step.To {
			receivers = append(receivers, to)
		}
	}
	return receivers
}
