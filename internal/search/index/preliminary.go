package index

import (
	"context"
	"errors"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// NotIndexed is the reason of a range that is captured, but whose findings the index lacks wholly or in part.
const NotIndexed timeline.Reason = "not_indexed"

// PreliminaryDetail is the detail of the NotIndexed range of a preliminary entry.
const PreliminaryDetail = "some of its runs are not reconstructed yet, so timeouts and causes can be missing"

// storedDecisions is an Observer that finds only the runs whose decisions exist.
type storedDecisions struct {
	query.Derivation // a result of WithoutSolving
	solvedTiles      map[timeline.Tile]bool
}

func (s storedDecisions) FindRun(ctx context.Context, probe stitch.Probe) (stitch.Match, error) {
	if !s.solvedTiles[timeline.TileAt(probe.Time)] {
		return stitch.Match{}, nil
	}
	match, err := s.Derivation.FindRun(ctx, probe)
	if errors.Is(err, query.ErrUnsolved) {
		return stitch.Match{}, nil
	}
	return match, err
}

func (s storedDecisions) ListIrregularCalls(ctx context.Context, host deployment.HostIndex, tile timeline.Tile) ([]wire.Ref, []timeline.Missing, error) {
	if !s.solvedTiles[tile] {
		return nil, nil, nil
	}
	return s.Derivation.ListIrregularCalls(ctx, host, tile)
}

// BuildPreliminaryEntry is BuildEntry without the solver. A tile without decisions contributes what its packets show alone: the traffic, the replies,
// the resets, the failure messages without their origins on host, and the sent calls that a connection failure or a blocked flow has ended.
// The entry names span as NotIndexed, and so does every result that depends on it.
func BuildPreliminaryEntry(ctx context.Context, rules *Rules, source query.Derivation, host deployment.HostIndex, span timeline.Range) (*Entry, error) {
	observer := storedDecisions{source.WithoutSolving(), map[timeline.Tile]bool{}}
	for tile := timeline.TileAt(span.Start); tile < timeline.TileAt(span.End); tile++ {
		_, _, err := observer.Derivation.ListIrregularCalls(ctx, host, tile)
		if observer.solvedTiles[tile] = err == nil; err != nil && !errors.Is(err, query.ErrUnsolved) {
			return nil, err
		}
	}
	b := newEntryBuilder(ctx, rules, observer, host)
	if err := b.addTiles(span); err != nil {
		return nil, err
	}
	for _, findings := range [...][]Finding{b.entry.TapFindings, b.entry.Recovered} {
		for index := range findings {
			if failure := &findings[index]; failure.Kind == Failure && failure.Outbound && failure.Origin.Run.Trigger == (messageRef{}) {
				failure.Origin.IsUnresolved = true
			}
		}
	}
	blocks, err := b.listFinalBlocks(observer.Derivation, span)
	if err != nil {
		return nil, err
	}
	for _, captured := range b.calls {
		if err := b.addPreliminaryCall(captured, span, observer.solvedTiles[timeline.TileAt(captured.time)], blocks); err != nil {
			return nil, err
		}
	}
	unindexed := timeline.Missing{Host: rules.Model.Deployment.Hosts[host].Name, Range: span, Reason: NotIndexed, Detail: PreliminaryDetail}
	b.entry.Missing = append(b.entry.Missing, unindexed)
	b.entry.CoverageDependencies = append(b.entry.CoverageDependencies, CoverageDependency{unindexed, anySubject, span})
	b.entry.OpenCalls = nil // UpdateEntry cannot complete this entry
	return b.finishEntry(), nil
}

// IsPreliminary reports whether h is that of a result of BuildPreliminaryEntry.
func (h EntryHeader) IsPreliminary() bool {
	return slices.ContainsFunc(h.Missing, func(missing timeline.Missing) bool { return missing.Detail == PreliminaryDetail })
}

// listFinalBlocks returns, by flow, the blocked intervals that have a Sign, and a packet in span or in the next tile.
func (b *entryBuilder) listFinalBlocks(observer query.Derivation, span timeline.Range) (map[wire.Flow][]wire.Block, error) {
	blocks := map[wire.Flow][]wire.Block{}
	for tile := timeline.TileAt(span.End); tile >= timeline.TileAt(span.Start); tile-- {
		observation, err := observer.ReadObservation(b.ctx, b.host, tile)
		if err != nil {
			return nil, err
		}
		for _, block := range observation.Blocks {
			if blockSigns[block.Reason] == NoSign || slices.ContainsFunc(blocks[block.Flow], func(later wire.Block) bool { return later.IsVersionOf(&block) }) {
				continue
			}
			if block, err = observer.FindFinalBlock(block, tile); err != nil {
				return nil, err
			}
			blocks[block.Flow] = append(blocks[block.Flow], block)
		}
	}
	return blocks, nil
}

// addPreliminaryCall is addCapturedCall if the run of the call is available, and otherwise addEvidentFailure.
func (b *entryBuilder) addPreliminaryCall(captured capturedCall, span timeline.Range, isSolved bool, blocks map[wire.Flow][]wire.Block) error {
	if isSolved && b.needsVerdict(captured) {
		run, _, err := b.findRun(captured.call)
		if err != nil {
			return err
		}
		isSolved = run != nil
	}
	if !isSolved {
		return b.addEvidentFailure(captured, blocks)
	}
	return b.addCapturedCall(captured, span)
}

// addEvidentFailure is addCall for a sent call with a connection failure, or in one of blocks. The call stands for its whole run.
func (b *entryBuilder) addEvidentFailure(captured capturedCall, blocks map[wire.Flow][]wire.Block) error {
	call := captured.call
	if !call.Outbound {
		return nil
	}
	step := infer.Step{
		Event: call, Parent: infer.NoStep, Cause: infer.NoStep, Kind: call.Kind, Type: call.Type, From: call.From, To: call.To, Rule: infer.UnmodeledRule,
		SendTime: call.Time, ReceiveTime: call.Time, Aborted: captured.reply != nil && captured.reply.IsConnectionFailure(),
	}
	for index, block := range blocks[call.ID.Flow] {
		if block.Start <= call.Time+replyTimeTolerance && call.Time < block.End {
			step.Block = &blocks[call.ID.Flow][index]
		}
	}
	if !step.Aborted && step.Block == nil && call.ConnectionError == wire.NoConnectionError {
		return nil
	}
	run, position := &infer.Run{Steps: []infer.Step{step}}, len(b.entry.TapFindings)
	b.members[call.Ref()] = runMember{&stitch.Match{Run: run}, 0}
	err := b.addCall(call)
	if err == nil && step.Block != nil && position < len(b.entry.TapFindings) && b.entry.TapFindings[position].Kind == Unanswered {
		// Only the caller's run shows that it has given up, but minSilence on a blocked flow is a symptom either way.
		b.entry.TapFindings[position].Origin.Attribution, err = b.attributeStep(run, 0)
	}
	return err
}
