package query

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/model/deployment"
)

// History versions the final content of a capture.Source in which imports, replacements and expiry can change the past.
type History interface {
	// CoverageGeneration changes whenever a result of GetCoverageVersion may have.
	CoverageGeneration() uint64
	// GetCoverageVersion returns a hash that changes with the content of span, except when an agent delivers its data.
	GetCoverageVersion(span timeline.Range, hosts ...string) uint64
}

// HistoryBinder is a History that can look up a host once for many versions.
type HistoryBinder interface {
	// BindCoverageVersion returns a function that equals GetCoverageVersion of host until the generation changes.
	BindCoverageVersion(host string) func(timeline.Range) uint64
}

// hostHistory gives the versions of one host in one generation.
type hostHistory struct {
	generation uint64
	getVersion func(timeline.Range) uint64
}

// inputs describes the captures from which a result was derived. It decides the validity of every derived result,
// in memory, on disk or from another collector: a result is valid while its spans have the same version and the
// same gaps.
type inputs struct {
	spans   []tileSpan // one for each host, sorted by host
	gaps    []gap      // within spans
	version uint64     // of spans
}

// tileSpan is the tiles of host from first to last.
type tileSpan struct {
	host        deployment.HostIndex
	first, last timeline.Tile
}

func (s tileSpan) getRange() timeline.Range {
	return timeline.Range{Start: s.first.Range().Start, End: s.last.Range().End}
}

// getGeneration returns the generation of the engine's History, or 0 if it has none.
func (e *Engine) getGeneration() uint64 {
	if e.history == nil {
		return 0
	}
	return e.history.CoverageGeneration()
}

func (e *Engine) computeVersion(spans []tileSpan) (version uint64) {
	if e.history == nil {
		return 0
	}
	generation := e.history.CoverageGeneration()
	for _, span := range spans {
		history := e.hostHistories[span.host].Load()
		if history == nil || history.generation != generation {
			history = &hostHistory{generation, e.bindHistory(e.hostNames[span.host])}
			e.hostHistories[span.host].Store(history)
		}
		version = bits.RotateLeft64(version, 5) ^ history.getVersion(span.getRange())
	}
	return version
}

func (e *Engine) bindHistory(host string) func(timeline.Range) uint64 {
	if binder, canBind := e.history.(HistoryBinder); canBind {
		return binder.BindCoverageVersion(host)
	}
	return func(span timeline.Range) uint64 { return e.history.GetCoverageVersion(span, host) }
}

// tagInputs returns the form in which value is stored or sent, with a result whose format is that of column. A build
// with another format then finds a wrong version, whichever way the result reached it. It is its own inverse.
func (e *Engine) tagInputs(value inputs, column Column) inputs {
	value.version ^= e.GetVariant(column)
	return value
}

// acceptsTagged is acceptsInputs for a result of Engine.tagInputs, which it undoes in decoded.
func (l tileLoader) acceptsTagged(decoded *inputs, column Column) bool {
	*decoded = l.engine.tagInputs(*decoded, column)
	return l.acceptsInputs(decoded)
}

// inputRecorder collects the spans that one computation reads. It is safe for concurrent use, and may be nil.
type inputRecorder struct {
	mutex sync.Mutex
	spans []tileSpan
	err   error // of the first read that failed
	// hasRecord says that the computation has read a record of a tile, which then replaces most of its work.
	hasRecord atomic.Bool
}

// recordError returns err. A computation of which one read has failed has no result, even if it continues.
func (r *inputRecorder) recordError(err error) error {
	if r != nil && err != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.err = cmp.Or(r.err, err)
	}
	return err
}

// addSpans records spans, which are sorted by host.
func (r *inputRecorder) addSpans(spans ...tileSpan) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := 0
	for i, next := range spans {
		for index < len(r.spans) && r.spans[index].host < next.host {
			index++
		}
		if index == len(r.spans) || r.spans[index].host != next.host {
			if len(r.spans) == cap(r.spans) {
				r.spans = slices.Grow(r.spans, len(spans)-i)
			}
			r.spans = slices.Insert(r.spans, index, next)
		}
		r.spans[index].first = min(r.spans[index].first, next.first)
		r.spans[index].last = max(r.spans[index].last, next.last)
	}
}

// maxSpanLength bounds a decoded tileSpan, in tiles. No search of the engine is longer.
const maxSpanLength = 1 << 20

// codeInputs codes the inputs of a result near the tile base.
func codeInputs(c *codec.Coder, value *inputs, base timeline.Tile) {
	var previousHost deployment.HostIndex
	codec.CodeSlice(c, &value.spans, func(c *codec.Coder, span *tileSpan) {
		codec.CodeDifference(c, &span.host, previousHost)
		codec.CodeDifference(c, &span.first, base)
		codec.CodeDifference(c, &span.last, base)
		previousHost = span.host
	})
	codec.CodeSlice(c, &value.gaps, func(c *codec.Coder, absent *gap) {
		codec.CodeInteger(c, &absent.host)
		codeRange(c, &absent.Range, base)
		codec.CodeString(c, &absent.reason)
	})
	codec.CodeInteger(c, &value.version)
}

func codeRange(c *codec.Coder, value *timeline.Range, base timeline.Tile) {
	codec.CodeDifference(c, &value.Start, base.Range().Start)
	codec.CodeDifference(c, &value.End, value.Start)
}

// isWellFormed reports whether decoded inputs satisfy the invariants of their type under a deployment of hostCount
// hosts.
func (i *inputs) isWellFormed(hostCount int) bool {
	previousHost := deployment.HostIndex(-1)
	for _, span := range i.spans {
		if span.host <= previousHost || int(span.host) >= hostCount || uint64(span.last-span.first) > maxSpanLength {
			return false
		}
		previousHost = span.host
	}
	return !slices.ContainsFunc(i.gaps, func(absent gap) bool {
		index, found := slices.BinarySearchFunc(i.spans, absent.host,
			func(span tileSpan, host deployment.HostIndex) int { return cmp.Compare(span.host, host) })
		return !found || absent.IsEmpty() || absent.Intersect(i.spans[index].getRange()) != absent.Range
	})
}
