package infer

import (
	"cmp"
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Backlog says which write each call and event has probably been that a flow transmitted at the end of a block. It is immutable.
type Backlog struct {
	messages []queuedMessage // in stream order
	indexes  map[wire.Ref]int
	byWrite  map[writeKey]int
}

// queuedMessage is a call or an event of a backlog.
type queuedMessage struct {
	event *wire.Event
	lattice.WriteEstimate
	// write, unless it is nil, is paired with event. probability is what the alignment gives that pair, and confidence what can be stated.
	write                   *write
	probability, confidence float64
}

// Size returns the approximate memory use of b in bytes.
func (b *Backlog) Size() int {
	return len(b.messages) * int(unsafe.Sizeof(wire.Event{})+unsafe.Sizeof(queuedMessage{})+3*unsafe.Sizeof(write{}))
}

// MatchBacklog aligns the writes during block, which has ended, with the messages of its backlog. It reads drafts, but no
// solution that depends on a Backlog.
func (s *Solver) MatchBacklog(host deployment.HostIndex, block wire.Block, observations Observations, locator BlockLocator) (*Backlog, error) {
	backlog := &Backlog{}
	blocks, err := listBlocksOfBacklog(block, locator)
	if err != nil {
		return nil, err
	}
	for index := range blocks {
		if backlog.messages, err = appendQueuedMessages(backlog.messages, &blocks[index], observations); err != nil {
			return nil, err
		}
	}
	if len(backlog.messages) == 0 {
		return backlog, nil
	}
	// The writes that follow the last message are in no backlog if the flow has stayed blocked.
	last := blocks[len(blocks)-1]
	span := timeline.Range{Start: block.Queued.Start, End: backlog.messages[len(backlog.messages)-1].event.Time + 1}
	writes, err := listWritesWithin(span, locator)
	if err == nil {
		err = applyLookups(writes, span, locator)
	}
	if err == nil {
		writes, err = addCandidateWrites(writes, backlog.messages, span, s.library.Host(host), observations)
	}
	if err != nil {
		return nil, err
	}
	alignBacklog(writes, backlog.messages, span, last.IsOpen() || last.IsAborted, func(next *write, to deployment.ComponentIndex) bool {
		return s.library.MayCarry(&block, next.messageType, to)
	})
	backlog.buildIndexes()
	return backlog, nil
}

func (b *Backlog) buildIndexes() {
	b.indexes, b.byWrite = make(map[wire.Ref]int, len(b.messages)), make(map[writeKey]int, len(b.messages))
	for index, message := range b.messages {
		b.indexes[message.event.Ref()] = index
		if message.write != nil {
			b.byWrite[message.write.writeKey] = index
		}
	}
}

// BacklogFormat differs between builds that encode a Backlog differently.
var BacklogFormat = codec.DescribeType[queuedMessage]()

var codeQueuedMessages = codec.NewReflected[[]queuedMessage]()

// CodeBacklog encodes *backlog, or decodes it if it is nil.
func CodeBacklog(c *codec.Coder, backlog **Backlog) {
	if *backlog != nil {
		codeQueuedMessages(c, &(*backlog).messages)
		return
	}
	decoded := &Backlog{}
	codeQueuedMessages(c, &decoded.messages)
	decoded.messages = slices.DeleteFunc(decoded.messages, func(message queuedMessage) bool { return message.event == nil }) // only in truncated data
	decoded.buildIndexes()
	*backlog = decoded
}

// listBlocksOfBacklog returns block, and those before and after it between which its flow has not drained its backlog, in time order.
func listBlocksOfBacklog(block wire.Block, locator BlockLocator) (blocks []wire.Block, err error) {
	for last := block; ; last = blocks[len(blocks)-1] {
		tile := timeline.TileAt(last.Queued.End) + 1
		recent, err := locator.ListRecentBlocks(tile)
		if err != nil {
			return nil, err
		}
		for _, other := range recent {
			isListed := slices.ContainsFunc(blocks, func(listed wire.Block) bool { return listed.IsVersionOf(&other) })
			if other.Flow == block.Flow && other.Reason != wire.CongestionWindow && other.Queued.Start == block.Queued.Start && !isListed {
				if other, err = locator.FindFinalBlock(other, tile); err != nil {
					return nil, err
				}
				blocks = append(blocks, other)
			}
		}
		if len(blocks) == 0 {
			return []wire.Block{block}, nil
		}
		slices.SortStableFunc(blocks, func(a, b wire.Block) int { return cmp.Compare(a.Start, b.Start) })
		if latest := &blocks[len(blocks)-1]; latest.IsOpen() || latest.IsAborted || latest.IsVersionOf(&last) {
			return blocks, nil
		}
	}
}

// appendQueuedMessages appends copies of the calls and events of the backlog of block, in stream order.
func appendQueuedMessages(messages []queuedMessage, block *wire.Block, observations Observations) ([]queuedMessage, error) {
	for tile := timeline.TileAt(block.End); block.Queued.End > block.End && tile <= timeline.TileAt(block.Queued.End-1); tile++ {
		observation, err := observations.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		for index := findFirstEvent(observation.Events, block.End); index < findFirstEvent(observation.Events, block.Queued.End); index++ {
			if source := &observation.Events[index]; isQueuedRequest(source) && block.IsInBacklog(&source.Message) {
				event := *source
				event.Fields = slices.Clone(event.Fields)
				messages = append(messages, queuedMessage{event: &event})
			}
		}
	}
	return messages, nil
}

func isQueuedRequest(event *wire.Event) bool { return event.MaxQueueDelay > 0 && isSentRequest(event) }

// listWritesWithin returns the writes that can lie in span, in time order. Of several views of a run, the latest with
// a write counts: a tile long after its start can lack the tiles or the blocks in between.
func listWritesWithin(span timeline.Range, locator BlockLocator) (writes []write, err error) {
	span = span.Widen(maxWriteTimeError)
	isListed, first := map[wire.Ref]bool{}, timeline.TileAt(span.Start-contestedMargin)
	for tile := min(timeline.TileAt(span.End), first+maxRunTiles); tile >= first; tile-- {
		draft, err := locator.LoadWrites(tile)
		if err != nil {
			return nil, err
		}
		for _, run := range draft.runs {
			for _, next := range run.writes {
				if !isListed[run.start] && span.Contains(next.time) {
					writes = append(writes, next)
				}
			}
			isListed[run.start] = isListed[run.start] || len(run.writes) > 0
		}
	}
	slices.SortStableFunc(writes, func(a, b write) int { return cmp.Compare(a.time, b.time) })
	return writes, nil
}

// tileBlock is the version of a block in a tile.
type tileBlock struct {
	wire.Block
	tile timeline.Tile
}

// listVisibleBacklogs returns the blocks of which a tile of ListVisibleTiles holds queued calls or events whose order says something.
// A pool opens a connection for each call, and a single message after a handshake has no order.
func (s *scope) listVisibleBacklogs() (blocks []tileBlock) {
	visible := ListVisibleTiles(timeline.TileAt(s.core.Start))
	for _, next := range s.tiles {
		for index := 0; index < len(next.Blocks) && slices.Contains(visible, next.tile); index++ {
			block := &next.Blocks[index]
			events := next.Events[findFirstEvent(next.Events, block.End):findFirstEvent(next.Events, block.Queued.End)]
			count := 0
			for position := range events {
				if isQueuedRequest(&events[position]) && block.IsInBacklog(&events[position].Message) {
					count++
				}
			}
			if block.Reason != wire.CongestionWindow && (count > 1 || count == 1 && block.Reason != wire.PendingHandshake) {
				blocks = append(blocks, tileBlock{*block, next.tile})
			}
		}
	}
	return blocks
}

// loadWriteEstimates sets s.writeEstimates, unless s is a draft.
func (s *scope) loadWriteEstimates(locator BlockLocator) error {
	if s.isDraft {
		return nil
	}
	for _, visible := range s.listVisibleBacklogs() {
		block, err := locator.FindFinalBlock(visible.Block, visible.tile)
		if err != nil {
			return err
		}
		backlog, err := locator.LoadBacklog(block)
		if err != nil {
			return err
		}
		if s.writeEstimates == nil {
			s.writeEstimates = map[wire.Ref]*lattice.WriteEstimate{}
		}
		for index := range backlog.messages {
			s.writeEstimates[backlog.messages[index].event.Ref()] = &backlog.messages[index].WriteEstimate
		}
	}
	return nil
}

// isFree reports whether the sent message is in no run, or is the only one of a timer's run.
func (a *assembly) isFree(message *wire.Event) (bool, error) {
	d, err := readDecisions(a.solutions, timeline.TileAt(message.Time))
	if err != nil {
		return false, err
	}
	index := FindEventIndex(d.events, message.Ref())
	if index < 0 || d.owners[index] == 0 {
		return index >= 0, nil
	}
	run := &d.runs[d.owners[index]-1]
	return !slices.ContainsFunc(d.moves[run.moves.start:run.moves.end], func(other storedMove) bool {
		return other.hasEvent && other.event != eventPosition{0, int32(index)} || other.action == lattice.Suspend
	}), nil
}

// hasFreeMessage reports whether isFree holds for a call or an event of the backlog of block.
func (a *assembly) hasFreeMessage(block *wire.Block) (bool, error) {
	messages, err := appendQueuedMessages(nil, block, a.solutions)
	for index := 0; index < len(messages) && err == nil; index++ {
		var isFree bool
		if isFree, err = a.isFree(messages[index].event); isFree {
			return true, err
		}
	}
	return false, err
}

// findWriter returns the partial run with which the writer of request starts, and the decisions that hold it. start is nil unless request
// is a free message of a Backlog that names a writer. Only that run may take request, so that each of its events yields the same run.
func (a *assembly) findWriter(request *wire.Event) (source *decisions, start *storedRun, err error) {
	locator, hasLocator := a.solutions.(BlockLocator)
	if !hasLocator || !isQueuedRequest(request) {
		return nil, nil, nil
	}
	if isFree, err := a.isFree(request); !isFree || err != nil {
		return nil, nil, err
	}
	blocks, err := a.listFinalBlocks(timeline.TileAt(request.Time), request.Time, func(block *wire.Block) bool { return block.IsInBacklog(&request.Message) })
	if len(blocks) == 0 || blocks[0].Reason == wire.CongestionWindow || err != nil {
		return nil, nil, err
	}
	backlog, err := locator.LoadBacklog(blocks[0])
	if err != nil {
		return nil, nil, err
	}
	index, found := backlog.indexes[request.Ref()]
	if !found || backlog.messages[index].write == nil {
		return nil, nil, nil
	}
	// The event that names the run can be a reply, whose call decides that.
	reference := backlog.messages[index].write.start
	observation, err := a.solutions.ReadObservation(timeline.TileAt(reference.Time), true)
	if err != nil {
		return nil, nil, err
	}
	if index = FindEventIndex(observation.Events, reference); index >= 0 {
		_, source, start, err = findStart(&observation.Events[index], a.solutions)
	}
	return source, start, err
}

// isWriterOf reports whether findWriter yields the assembled run for request.
func (a *assembly) isWriterOf(request *wire.Event) (bool, error) {
	_, start, err := a.findWriter(request)
	return start == a.start, err
}

// findWriterRun returns the run that has written event, or its call request, during a block, and the decisions in which that starts. It
// returns nil unless a Backlog names one.
func (a *assembly) findWriterRun(event, request *wire.Event) (*Run, *decisions, error) {
	source, start, err := a.findWriter(request)
	if start == nil || err != nil {
		return nil, nil, err
	}
	run, err := a.assembleRun(source, start)
	if err != nil {
		return nil, nil, err
	}
	if err := a.resolveWrites(run); err != nil || !run.containsEvent(event) {
		return nil, nil, err
	}
	return run, source, nil
}
