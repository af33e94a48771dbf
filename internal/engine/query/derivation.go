package query

import (
	"context"
	"errors"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Derivation reads the tiles of one host for a result that another package computes and stores. Its methods are those
// of Session, and accept only that host.
type Derivation struct{ reader *hostReader }

// Size implements sized. A Derivation is never cached.
func (Derivation) Size() int { return 0 }

// ReadObservation is Session.ReadObservation.
func (d Derivation) ReadObservation(_ context.Context, _ deployment.HostIndex,
	tile timeline.Tile) (*wire.Observation, error) {
	return d.reader.loadObservation(tile)
}

// ReadFlowSummary is observe.Observer.ReadFlowSummary.
func (d Derivation) ReadFlowSummary(_ context.Context, host deployment.HostIndex, tile timeline.Tile) (flow.Summary, error) {
	return d.reader.engine.observer.ReadFlowSummary(d.reader.tileLoader, host, tile)
}

// FindReply is Session.FindReply.
func (d Derivation) FindReply(_ context.Context, _ deployment.HostIndex, call *wire.Event) (ledger.Lookup, error) {
	return d.reader.getLedger().FindReply(call)
}

// ErrUnsolved says that a result of WithoutSolving needs a tile whose decisions this process lacks.
var ErrUnsolved = errors.New("the decisions of a tile are absent")

// WithoutSolving returns a Derivation that reads the decisions of no other host, and returns ErrUnsolved instead of solving a tile.
// It judges a lost reply by its connection alone, so its results can differ from those of d.
func (d Derivation) WithoutSolving() Derivation {
	reader := d.reader.tileLoader.newHostReader(d.reader.host)
	reader.witness, reader.unsolved = assumedLoss{}, map[timeline.Tile]bool{}
	return Derivation{reader}
}

// checkSolved returns ErrUnsolved if r may not solve tile, and would have to.
func (r *hostReader) checkSolved(tile timeline.Tile) error {
	if r.unsolved == nil {
		return nil
	}
	if r.unsolved[tile] || r.engine.records == nil || r.ignoresDecisions || r.findRecord(TileKey{r.host, tile, Decisions}) == nil {
		r.unsolved[tile] = true
		return ErrUnsolved
	}
	return nil
}

// FindFinalBlock is that of infer.BlockLocator. It omits the absent coverage on which the result depends.
func (d Derivation) FindFinalBlock(block wire.Block, tile timeline.Tile) (wire.Block, error) {
	return d.reader.FindFinalBlock(block, tile)
}

// ListIrregularCalls is Session.ListIrregularCalls.
func (d Derivation) ListIrregularCalls(_ context.Context, _ deployment.HostIndex, tile timeline.Tile) ([]wire.Ref, []timeline.Missing, error) {
	return d.reader.listIrregularCalls(tile)
}

// FindRun is Session.FindRun.
func (d Derivation) FindRun(ctx context.Context, probe stitch.Probe) (stitch.Match, error) {
	return d.reader.FindRun(ctx, probe)
}

// Provenance says which captures a result of Derive has read. It omits transient gaps, which the caller validates.
type Provenance struct {
	Encoded []byte         // the spans of each host and their version; nil if that changed during the computation
	Reach   timeline.Range // the hull of the spans
}

// Derive calls compute in one task, and again if the coverage that it has read changes meanwhile. It returns the
// provenance of the last result, encoded relative to slot.
func (s *Session) Derive(ctx context.Context, host deployment.HostIndex, slot timeline.Slot,
	compute func(context.Context, Derivation) error) (provenance Provenance, err error) {
	err = s.runTask(ctx, func(ctx context.Context) error {
		computed, err := s.newLoader(ctx).computeResult(func(inner tileLoader) (sized, error) {
			derivation := Derivation{inner.newHostReader(host)}
			return derivation, compute(ctx, derivation)
		})
		if err != nil {
			return err
		}
		for _, span := range computed.spans {
			provenance.Reach = provenance.Reach.Hull(span.getRange())
		}
		if !computed.isUnversioned {
			provenance.Encoded = codec.Encode(&inputs{spans: computed.spans, version: computed.version}, newProvenanceCoder(slot))
		}
		return nil
	})
	return provenance, err
}

// IsProvenanceCurrent reports whether no import, replacement or expiry has changed the spans of a Provenance.Encoded.
func (e *Engine) IsProvenanceCurrent(provenance []byte, slot timeline.Slot) bool {
	decoded, err := codec.Decode(provenance, newProvenanceCoder(slot))
	return err == nil && decoded.isWellFormed(len(e.hostNames)) && e.computeVersion(decoded.spans) == decoded.version
}

func newProvenanceCoder(slot timeline.Slot) func(*codec.Coder, *inputs) {
	return func(c *codec.Coder, value *inputs) { codeInputs(c, value, timeline.TileAt(slot.Range().Start)) }
}
