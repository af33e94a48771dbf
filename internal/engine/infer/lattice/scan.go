package lattice

import (
	"iter"
	"math/bits"
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
)

// scan holds, in Builder.scanned from start to before end, the events that a state can send at the current sendInstruction.
type scan struct {
	state      *state
	anchor     delay.Ticks
	start, end int32
}

// findScan returns the scan of an earlier state that scores every event as s does, or nil.
func (b *Builder) findScan(s *state, stratum int) *scan {
	for index := range b.scans {
		if next := &b.scans[index]; next.anchor == s.clock[0].anchor {
			other := next.state
			if other.clock == s.clock && other.slots == s.slots && other.bounded == s.bounded && other.isDeferred == s.isDeferred && other.isRetrying == s.isRetrying &&
				b.findStratum(other) == stratum {
				return next
			}
		}
	}
	return nil
}

// findSendRange returns the times between which a state can send, and the one before which it usually does.
func (b *Builder) findSendRange(s *state, under *curves) (earliest, softLimit, latest delay.Ticks) {
	softLimit, latest = s.clock.findLimits(under)
	if s.bounded {
		latest = min(latest, b.deadline)
	}
	return s.clock.findEarliest(b.reorder), softLimit, latest
}

// scanStream appends to b.scanned the captured events that would keep a state in the beam, used ones included.
func (b *Builder) scanStream(at *sendInstruction, s *state, normalizer logspace.Score) {
	stream := &b.Window.streams[at.targets.Stream]
	first := findFirstCandidate(stream.candidates, s.clock.findEarliest(b.reorder)-2*stream.maxUncertainty)
	if first == len(stream.candidates) {
		return
	}
	typical := s.clock.estimateTime()
	under := s.clock.findCurves(at.conditions.At(s.clock[0].anchor))
	earliest, softLimit, latest := b.findSendRange(s, &under)
	if stream.candidates[first].time > latest+stream.maxUncertainty {
		return
	}
	threshold := b.thresholds[b.findStratum(s)] - s.score
	best := logspace.Impossible
	// No timing scores above peak, which falls once the scan has passed the typical delay.
	peak := under.findPeak(&s.clock)
	content := b.boundContentScore(at, s)
	// Only an uncertain event before earliest can match, so those do not count toward maxScan.
	end := findFirstCandidate(stream.candidates, earliest) + maxScan*len(at.targets.Remote)
	if s.clock.isWaiting() && (s.hasWaited || s.isDeferred || s.isRetrying) {
		end = len(stream.candidates)
	}
	if s.isDeferred {
		content.mismatch = logspace.Impossible
	}
	candidates := stream.candidates[first:min(end, len(stream.candidates))]
	limit := latest + stream.maxUncertainty
	for position := 0; position < len(candidates) && normalizer+peak+content.highest >= threshold; position++ {
		if normalizer+peak+content.mismatch < threshold {
			// Only an event with the expected values can stay in the beam. A few others are timed, so that peak keeps falling.
			skipped := countMismatches(candidates[position:min(position+maxUntimedEvents, len(candidates)-1)], content.expected, limit)
			position, b.scanCount = position+skipped, b.scanCount+skipped/4
		}
		entry := &candidates[position]
		if entry.time > limit {
			break
		}
		b.scanCount++
		event, fieldLimit := &b.Window.Events[entry.event], content.highest
		if entry.values&content.expected != content.expected {
			fieldLimit = content.mismatch
		} else if event.tokenCount == 0 {
			fieldLimit = content.withoutFields
		}
		if normalizer+peak+fieldLimit < threshold && (event.tokenCount == 0 || s.clock.isWaiting()) {
			continue // any other is timed, so that peak keeps falling
		}
		if at.to != deployment.UnknownComponent && entry.to != at.to || entry.time+2*event.Uncertainty < earliest ||
			entry.time-event.Uncertainty > latest {
			continue
		}
		preference := b.scorePreference(entry.event)
		if !preference.IsPossible() || (s.isDeferred || s.isRetrying) && b.isTaken(entry.event) {
			continue
		}
		timing := s.clock.measureTiming(event)
		found := match{event: entry.event, to: entry.to, score: normalizer, timing: timing.scoreWithCurves(&under)}
		if entry.time > typical+(typical-earliest) && event.Uncertainty == 0 {
			peak = min(peak, found.timing+2*logspace.Bit)
		}
		if preference+normalizer+found.timing+fieldLimit < threshold {
			continue
		}
		found.score += b.scoreContent(at, s, &found)
		total := found.score + found.timing
		if total+preference < threshold || s.isDeferred && found.score <= normalizer || !total.IsPossible() {
			continue
		}
		b.scanned = append(b.scanned, found)
		if total > best && !b.hasUsed(s, found.event) {
			best, threshold = total, max(threshold, total+preference-b.Beam.Margin)
			if best > plausibleScore && !b.Beam.Exhaustive {
				limit = min(limit, softLimit)
			}
		}
	}
}

// countMismatches returns the number of leading candidates up to limit that lack an expected value.
func countMismatches(candidates []candidate, expected valueFilter, limit delay.Ticks) int {
	for index := range candidates {
		if entry := &candidates[index]; entry.values&expected == expected || entry.time > limit {
			return index
		}
	}
	return len(candidates)
}

// scanLosses is scanStream for the messages that every tap missed. The score of one is the probability of sending to
// that host within the range of the loss.
func (b *Builder) scanLosses(at *sendInstruction, s *state) {
	losses := b.Window.streams[at.targets.Stream].losses
	if len(losses) == 0 || s.isDeferred {
		return
	}
	under := s.clock.findCurves(at.conditions.At(s.clock[0].anchor))
	earliest, _, latest := b.findSendRange(s, &under)
	b.scanCount += len(losses) / 4
	for _, lost := range losses {
		if lost.latest < earliest || lost.earliest > latest || at.to != deployment.UnknownComponent && at.to != lost.to ||
			!slices.Contains(at.targets.Remote, lost.to) || !b.scorePreference(lost.event).IsPossible() {
			continue
		}
		timing := s.clock.measureTiming(&b.Window.Events[lost.event])
		found := match{event: lost.event, to: lost.to, timing: timing.scoreWithCurves(&under)}
		found.score = logspace.Log(float64(lost.latest-lost.earliest+delay.Microsecond)) + b.scoreContent(at, s, &found)
		if at.to == deployment.UnknownComponent {
			found.score -= logspace.Log(float64(len(at.targets.Remote)))
		}
		b.scanned = append(b.scanned, found)
	}
}

// contentBound holds about the most that scoreContent can give any event, one that lacks an expected value, and one without fields.
type contentBound struct {
	highest, mismatch, withoutFields logspace.Score
	expected                         valueFilter
}

func (b *Builder) boundContentScore(at *sendInstruction, s *state) (bound contentBound) {
	ratio, penalty := 1.0, 0.0
	if at.instruction.Destination.Slot != program.NoSlot {
		ratio = float64(len(at.targets.Remote) + len(at.targets.Hidden))
	}
	bound.withoutFields = logspace.Log(ratio)
	for index := range at.instruction.Bindings {
		binding := &at.instruction.Bindings[index]
		if expected, matchProbability := s.predictField(binding); expected < 0 || expected == 0 && binding.Dependent != nil {
			return contentBound{highest: maxFieldScore, withoutFields: bound.withoutFields}
		} else if expected > 0 {
			frequency := b.Window.estimateFrequency(at.instruction.Type, binding.Field, expected)
			ratio, penalty = ratio/float64(frequency), max(penalty, float64((1-matchProbability)*frequency))
			bound.expected |= hashValue(binding.Field, expected)
		}
	}
	bound.highest = min(logspace.Log(ratio), maxFieldScore)
	bound.mismatch = logspace.Log(ratio * penalty)
	return bound
}

func findFirstCandidate(candidates []candidate, time delay.Ticks) int {
	if len(candidates) == 0 {
		return 0
	}
	// Masks replace branches, half of which would be mispredicted.
	low := 0
	for count := len(candidates); count > 1; count -= count / 2 {
		low += count / 2 & ((int(candidates[low+count/2].time) - int(time)) >> (bits.UintSize - 1))
	}
	return low - (int(candidates[low].time)-int(time))>>(bits.UintSize-1)
}

// IterateEqualMessages yields the other messages of a label's stream that have the same values in its copied fields, and are
// near enough in time for the step to have sent them. With ignoresFields, any values will do.
func (w *Window) IterateEqualMessages(label *Label, ignoresFields bool) iter.Seq[int32] {
	radius := reorderLimit
	if chain := label.Timing.Chain(); chain != nil {
		radius += max(chain.Typical, label.Timing.Delay())
	}
	return w.IterateMessagesWithin(label, radius, ignoresFields)
}

// IterateMessagesWithin is IterateEqualMessages for the messages within radius of that of label.
func (w *Window) IterateMessagesWithin(label *Label, radius delay.Ticks, ignoresFields bool) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		event := &w.Events[label.Event]
		candidates := w.streams[event.Stream].candidates
		first := findFirstCandidate(candidates, event.Time-radius)
		for _, entry := range candidates[first:min(first+maxScan, len(candidates))] {
			if entry.time > event.Time+radius {
				return
			}
			if entry.event != label.Event && (ignoresFields || w.shareFields(label.Instruction.Bindings, label.Event, entry.event)) && !yield(entry.event) {
				return
			}
		}
	}
}
