package index

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// NotIndexed is the reason of a range that is captured, but whose findings the index lacks wholly or in part.
const NotIndexed timeline.Reason = "not_indexed"

// PreliminaryDetail is the detail of the NotIndexed range of a preliminary entry.
const PreliminaryDetail = "its runs are not reconstructed yet, so timeouts and causes are missing"

// DeltaObserver is the part of a query.Derivation that a preliminary entry needs.
type DeltaObserver interface {
	Observer
	FindReplyWithoutWitness(call *wire.Event) (ledger.Lookup, error)
	FindFinalBlock(block wire.Block, tile timeline.Tile) (wire.Block, error)
}

// withoutDecisions is an Observer that finds no run, and so never solves a tile.
type withoutDecisions struct{ DeltaObserver }

func (withoutDecisions) FindRun(context.Context, stitch.Probe) (stitch.Match, error) {
	return stitch.Match{}, nil
}

func (withoutDecisions) ListIrregularCalls(context.Context, deployment.HostIndex, timeline.Tile) ([]wire.Ref, []timeline.Missing, error) {
	return nil, nil, nil
}

func (w withoutDecisions) FindReply(_ context.Context, _ deployment.HostIndex, call *wire.Event) (ledger.Lookup, error) {
	return w.FindReplyWithoutWitness(call)
}

// BuildPreliminaryEntry is BuildEntry for a slot without decisions. The entry has what packets show alone: the traffic, the replies, the
// resets, the failure messages without their origins on host, and the sent calls that a connection failure or a blocked flow has ended.
// It names span as NotIndexed, and so does every result that depends on it.
func BuildPreliminaryEntry(ctx context.Context, rules *Rules, observer DeltaObserver, host deployment.HostIndex, span timeline.Range) (*Entry, error) {
	b := newEntryBuilder(ctx, rules, withoutDecisions{observer}, host)
	if err := b.addTiles(span); err != nil {
		return nil, err
	}
	for _, findings := range [...][]Finding{b.entry.TapFindings, b.entry.Recovered} {
		for index := range findings {
			findings[index].Origin.IsUnresolved = findings[index].Kind == Failure && findings[index].Outbound
		}
	}
	blocks, err := b.listFinalBlocks(observer, span)
	if err != nil {
		return nil, err
	}
	for _, captured := range b.calls {
		if err := b.addEvidentFailure(captured, blocks); err != nil {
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
func (b *entryBuilder) listFinalBlocks(observer DeltaObserver, span timeline.Range) (map[wire.Flow][]wire.Block, error) {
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
