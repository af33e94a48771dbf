package query

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/blocked"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// lossRadius is the distance from an event within which possible loss is reported with its run.
const lossRadius = int64(10 * time.Millisecond)

// FindRun implements stitch.Source.
func (s *Session) FindRun(ctx context.Context, probe stitch.Probe) (match stitch.Match, err error) {
	err = s.RunLookups(ctx, probe.Host, func(source stitch.Source) (err error) {
		match, err = source.FindRun(ctx, probe)
		return err
	})
	return match, err
}

// RunLookups implements stitch.Executor. It calls work, in one task, with a source for the probes of host.
func (s *Session) RunLookups(ctx context.Context, host deployment.HostIndex, work func(stitch.Source) error) error {
	return s.runTask(ctx, func(ctx context.Context) error { return work(answerSource{s.newReader(ctx, host)}) })
}

// RunAll implements stitch.Executor.
func (s *Session) RunAll(ctx context.Context, count int, work func(index int)) error {
	return s.runTasks(ctx, count, s.engine.Scheduler().CoreCount(), func(_ context.Context, index int) error {
		work(index)
		return nil
	})
}

// FindRun implements stitch.Source, in the context of the r.
func (r *hostReader) FindRun(_ context.Context, probe stitch.Probe) (stitch.Match, error) {
	for {
		match, err := r.matchProbe(probe)
		if errors.Is(err, infer.ErrInvalidDecisions) && !r.ignoresDecisions {
			r.ignoreDecisions()
			continue
		}
		if r.CountHoles() == r.holeCount {
			return match, err
		}
		// The tiles that the reader holds may have been derived from a range that the session now lacks.
		*r = *r.newHostReader(r.host)
	}
}

func (r *hostReader) matchProbe(probe stitch.Probe) (stitch.Match, error) {
	r.dependencies = dependencies{}
	event, isAtOffset, err := r.findOtherEnd(probe)
	if err == nil && event == nil && probe.FieldDigest != 0 {
		anyFields := probe
		anyFields.FieldDigest = 0
		event, err = r.findEvent(anyFields, false)
	}
	var wrappedSkew []timeline.Missing
	if err == nil && event != nil && !isAtOffset {
		if rivals, err := r.listMissingRivals(probe, event); err != nil || len(rivals) > 0 {
			return stitch.Match{Missing: timeline.NormalizeMissing(r.missing), SearchMissing: rivals}, err
		}
		wrappedSkew, err = r.nameWrappedSkew(probe, event)
	}
	acknowledgedSize := 0
	if err == nil && event == nil {
		event, acknowledgedSize, err = r.findRetransmittedEvent(probe)
	}
	if err == nil && event == nil {
		event, err = r.findAlteredEvent(probe)
	}
	if err != nil {
		return stitch.Match{}, err
	}
	if event == nil {
		match, err := r.explainAbsence(probe)
		match.Missing, match.AcknowledgedSize = timeline.NormalizeMissing(r.missing), acknowledgedSize
		if err == nil && !probe.Outbound && probe.ID.Ordinal&wire.ConnectionErrorOrdinal != 0 {
			match.SYNTime, err = r.engine.observer.FindReceivedSYN(r.tileLoader, r.host, probe.ID, probe.Time)
		}
		return match, err
	}
	// Which of a run's events a query probes depends on timing, so the search adds only the absent coverage that can
	// hold a nearer event, and adds none to the run.
	searchMissing := slices.DeleteFunc(r.missing, func(absent timeline.Missing) bool {
		return !absent.IsUnreadable() || probe.AcceptsOnly(event)
	})
	var peerOffset timeline.Range
	if probe.NeedsOffset(event) && event.Peer >= 0 {
		offset, err := r.engine.observer.BoundOffset(r.tileLoader, r.host, event.Peer, event.Time)
		if err != nil {
			return stitch.Match{}, err
		}
		if searchMissing = append(searchMissing, offset.Missing...); offset.HasRoundTrip {
			peerOffset = offset.Range
		}
	}
	r.dependencies = dependencies{}
	match, err := r.matchEvent(event)
	match.PeerOffset = peerOffset
	match.Missing = timeline.NormalizeMissing(r.missing)
	match.SearchMissing = timeline.NormalizeMissing(append(searchMissing, wrappedSkew...))
	return match, err
}

// explainAbsence returns the match of a probe that found no event. If the host's clock is too far from that of
// the message's other host, the absence proves nothing, and the probe's tile counts as missing.
func (r *hostReader) explainAbsence(probe stitch.Probe) (stitch.Match, error) {
	name := r.engine.hostNames[r.host]
	isUncovered := slices.ContainsFunc(r.missing, func(absent timeline.Missing) bool {
		return absent.Host == name && absent.Contains(probe.Time)
	})
	if !isUncovered {
		missing, err := r.engine.observer.ExplainAbsence(r.tileLoader, r.host, probe.ID.Flow, probe.Outbound,
			probe.Time)
		if err != nil {
			return stitch.Match{}, err
		}
		r.addMissing(missing, false)
		if err := r.requireSkewedCoverage(probe); err != nil {
			return stitch.Match{}, err
		}
		if len(r.missing) == 0 {
			if err := r.requireNoDistantCopy(probe); err != nil {
				return stitch.Match{}, err
			}
		}
	}
	possibleLoss, err := r.listPossibleLoss([]int64{probe.Time})
	return stitch.Match{PossibleLoss: possibleLoss}, err
}

// requireSkewedCoverage makes the time outside the host's capture count as missing, where the host's clock can date the message of probe.
func (r *hostReader) requireSkewedCoverage(probe stitch.Probe) error {
	name, reach := r.engine.hostNames[r.host], timeline.Range{Start: probe.Time, End: probe.Time + 1}.Widen(probe.Radius)
	outside := slices.DeleteFunc(timeline.NormalizeMissing(r.optionalMissing), func(absent timeline.Missing) bool {
		return absent.Host != name || !absent.IsOutsideCapture() || !absent.Overlaps(reach)
	})
	if len(outside) == 0 {
		return nil
	}
	for _, peer := range r.listProbedPeers(probe) {
		offset, err := r.engine.observer.BoundOffset(r.tileLoader, peer, r.host, probe.Time)
		if err != nil {
			return err
		}
		r.addMissing(offset.Missing, false)
		for _, absent := range outside {
			if absent.Range = absent.Intersect(offset.ConvertInstant(probe.Time)); !absent.IsEmpty() {
				r.missing = append(r.missing, absent)
			}
		}
	}
	return nil
}

func (r *hostReader) matchEvent(event *wire.Event) (stitch.Match, error) {
	run, err := r.engine.solver.FindRun(r.host, event, r)
	if err != nil {
		return stitch.Match{}, err
	}
	if err := r.nameCall(run); err != nil {
		return stitch.Match{}, err
	}
	detachRun(run)
	match, times := stitch.Match{Run: run}, make([]int64, 0, len(run.Steps))
	for index := range run.Steps {
		member := run.Steps[index].Event
		if member == nil {
			continue
		}
		times = append(times, member.Time)
		if member.Time == event.Time && member.ID == event.ID {
			match.Step = index
		}
	}
	if err := r.addEndings(&match); err != nil {
		return stitch.Match{}, err
	}
	r.requireStart(run)
	r.requireBlockHistory(run)
	r.requireSolutions(run, timeline.TileAt(slices.Max(times)))
	nearLoss, err := r.listPossibleLoss(times)
	if err != nil {
		return stitch.Match{}, err
	}
	unprovenLoss, err := r.listUnprovenLoss(run, timeline.Range{Start: slices.Min(times), End: slices.Max(times) + 1})
	match.PossibleLoss = timeline.MergeRanges(append(nearLoss, unprovenLoss...))
	r.discardDistantPeers(run, times)
	return match, err
}

// discardDistantPeers removes the uncaptured ranges of peers at other times than those of run. Such a range is clipped to
// the loss that it could repair, so it adds no message to run. It could still shift a confidence, so a range that can
// arrive without an import stays.
func (r *hostReader) discardDistantPeers(run *infer.Run, times []int64) {
	span := timeline.Range{Start: slices.Min(times), End: slices.Max(times) + 1}.Widen(lossRadius)
	if startsWithOrphan(run) {
		span.Start = math.MinInt64
	}
	if len(r.openCalls) > 0 {
		span.End = math.MaxInt64
	}
	r.missing = slices.DeleteFunc(r.missing, func(absent timeline.Missing) bool {
		return absent.IsOutsideCapture() && absent.Host != r.engine.hostNames[r.host] && !absent.Overlaps(span)
	})
}

// requireSolutions makes the absent coverage of the solutions that hold run count as missing. Those after
// lastTile, its last event's, were only searched; the first of them counts unless the run has replied.
func (r *hostReader) requireSolutions(run *infer.Run, lastTile timeline.Tile) {
	trigger := run.Steps[0].Event
	hasReplied := trigger != nil && !trigger.Outbound && slices.ContainsFunc(run.Steps, func(step infer.Step) bool {
		return step.Event != nil && step.Event.Call != nil && *step.Event.Call == trigger.Ref()
	})
	if !hasReplied {
		lastTile++
	}
	for _, solved := range r.incomplete {
		if solved.tile <= lastTile {
			r.missing = append(r.missing, solved.missing...)
		}
	}
}

// startsWithOrphan reports whether run starts with a reply whose call was not found.
func startsWithOrphan(run *infer.Run) bool {
	first := run.Steps[0].Event
	return first != nil && first.Kind == wire.KindReply && first.Call == nil
}

// requireStart makes the host's uncaptured past count as missing, for a reply whose call, or a message whose cause, may lie in it.
func (r *hostReader) requireStart(run *infer.Run) {
	if startsWithOrphan(run) {
		r.requireEarlier(r.optionalMissing, run.Steps[0].Event.Time)
	} else if !run.CauseRange.IsEmpty() {
		isEarlier := func(absent timeline.Missing) bool { return absent.End <= run.CauseRange.Start }
		r.requireEarlier(slices.DeleteFunc(slices.Clone(r.optionalMissing), isEarlier), run.CauseRange.End)
	}
}

// requireBlockHistory makes the host's holes count as missing that can hide a blocked flow, if run has a hidden call that timed out. That
// call may instead have been written to the flow.
func (r *hostReader) requireBlockHistory(run *infer.Run) {
	for index := range run.Steps {
		if step := &run.Steps[index]; step.TimedOut && step.Event == nil {
			r.requireEarlier(slices.DeleteFunc(timeline.NormalizeMissing(r.optionalMissing), func(absent timeline.Missing) bool {
				return !absent.IsHole() || !blocked.MayHideBlock(absent.Range, nil, timeline.TileAt(step.SendTime))
			}), step.SendTime)
		}
	}
}

// requireEarlier makes the host's own ranges of missing that start before end count as missing.
func (r *hostReader) requireEarlier(missing []timeline.Missing, end int64) {
	for _, absent := range missing {
		if absent.Host == r.engine.hostNames[r.host] && absent.Start < end {
			r.missing = append(r.missing, absent)
		}
	}
}

// listPossibleLoss returns the ranges of possible loss near any of times, and requires their coverage.
func (r *hostReader) listPossibleLoss(times []int64) ([]timeline.Range, error) {
	var ranges []timeline.Range
	var observation *wire.Observation
	for index, instant := range times {
		if tile := timeline.TileAt(instant); index == 0 || tile != timeline.TileAt(times[index-1]) {
			var err error
			if observation, err = r.ReadObservation(tile, false); err != nil {
				return nil, err
			}
		}
		for _, span := range observation.PossibleLoss {
			if span.Overlaps(timeline.Range{Start: instant - lossRadius, End: instant + lossRadius}) {
				ranges = append(ranges, span)
			}
		}
	}
	return timeline.MergeRanges(ranges), nil
}
