package index

import (
	"context"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxReadSlots is the number of slots that a rollup reads at first, and so a concurrency that never limits it.
const maxReadSlots = int((BlockLength + 2*wire.MaxSkew) / timeline.SlotLength)

// maxResetInterval is below TCP's shortest retransmission timeout, so the refusal of a repeated SYN is another reset.
const maxResetInterval = int64(100 * time.Millisecond)

// RollupSource supplies the entries of a rollup.
type RollupSource struct {
	ReadEntries func(slot timeline.Slot, hosts []deployment.HostIndex) (EntrySet, error)
	// IsConcurrent lets a rollup read all its slots at once. Otherwise it reads them in time order, so that a source
	// which computes them finds their shared tiles in memory.
	IsConcurrent bool
}

// hostHistory is the entries of one host for consecutive slots.
type hostHistory struct {
	host    deployment.HostIndex
	name    string
	span    timeline.Range
	slots   []timeline.Slot
	entries []*Entry // parallel to slots
}

// rollup joins entries. It starts from the block and one slot on either side, and extends the history of
// a host only while a silence there is undecided, or a chain of causes leads there.
type rollup struct {
	rules     *Rules
	block     Block
	histories []*hostHistory // by host; nil if it is not captured
	// requiredSpans is the history that the current pass found to be needed.
	requiredSpans map[deployment.HostIndex]timeline.Range
	// influences is those that the current pass found on the joins between entries.
	influences []Influence
}

// Rollup returns the content of block. The caller sets CoverageVersion.
func Rollup(rules *Rules, block Block, source RollupSource) (*Content, error) {
	hosts := rules.Model.Deployment.Hosts
	r := &rollup{
		rules:         rules,
		block:         block,
		histories:     make([]*hostHistory, len(hosts)),
		requiredSpans: map[deployment.HostIndex]timeline.Range{},
	}
	span := block.Range()
	for host := range deployment.HostIndex(len(hosts)) {
		if hosts[host].IsCaptured() {
			r.histories[host] = &hostHistory{host: host, name: hosts[host].Name}
			r.requireHistory(host, span.Start-wire.MaxSkew, span.End+wire.MaxSkew)
		}
	}
	var findings []Finding
	var known sightingIndex
	for len(r.requiredSpans) > 0 {
		if err := r.extendHistories(source); err != nil {
			return nil, err
		}
		r.influences = nil
		if findings = r.listStopped(); len(r.requiredSpans) == 0 {
			var inBlock []*Finding
			known, inBlock = r.indexSightings()
			findings = append(r.mergeSightings(known, inBlock), findings...)
		}
	}
	content := r.buildContent(findings)
	content.Symptoms = r.summarizeSymptoms(findings, known)
	return content, nil
}

// requireHistory requests another pass, unless the history of host includes [start, end).
func (r *rollup) requireHistory(host deployment.HostIndex, start, end int64) {
	history := r.getHistory(host)
	start = max(start, 0)
	if history == nil || history.span.Start <= start && end <= history.span.End {
		return
	}
	r.requiredSpans[host] = r.requiredSpans[host].Hull(history.span).Hull(timeline.Range{Start: start, End: end})
}

func (r *rollup) getHistory(host deployment.HostIndex) *hostHistory {
	if host < 0 {
		return nil
	}
	return r.histories[host]
}

func (r *rollup) extendHistories(source RollupSource) error {
	hostsBySlot := map[timeline.Slot][]deployment.HostIndex{}
	for _, host := range slices.Sorted(maps.Keys(r.requiredSpans)) {
		required := r.requiredSpans[host]
		for slot := timeline.SlotAt(required.Start); slot.Range().Start < required.End; slot++ {
			if !slot.Range().Overlaps(r.histories[host].span) {
				hostsBySlot[slot] = append(hostsBySlot[slot], host)
			}
		}
	}
	clear(r.requiredSpans)
	slots := slices.Sorted(maps.Keys(hostsBySlot))
	concurrency := 1
	if source.IsConcurrent {
		concurrency = maxReadSlots
	}
	entries := make([]EntrySet, len(slots))
	err := schedule.RunAll(context.Background(), len(slots), concurrency, func(_ context.Context, index int) (err error) {
		entries[index], err = source.ReadEntries(slots[index], hostsBySlot[slots[index]])
		return err
	})
	if err != nil {
		return err
	}
	for index, slot := range slots {
		for _, host := range hostsBySlot[slot] {
			r.histories[host].addEntry(slot, entries[index][host])
		}
	}
	return nil
}

func (h *hostHistory) addEntry(slot timeline.Slot, entry *Entry) {
	position, _ := slices.BinarySearch(h.slots, slot)
	h.slots = slices.Insert(h.slots, position, slot)
	h.entries = slices.Insert(h.entries, position, entry)
	h.span = h.span.Hull(slot.Range())
}

// listEntries returns the entries that overlap [start, end).
func (h *hostHistory) listEntries(start, end int64) []*Entry {
	span := h.span.Intersect(timeline.Range{Start: start, End: end})
	if span.IsEmpty() {
		return nil
	}
	first := timeline.SlotAt(h.span.Start)
	return h.entries[timeline.SlotAt(span.Start)-first : timeline.SlotAt(span.End-1)-first+1]
}

// isCovered reports whether the history covers span. A later entry can show that span is not understood, but its transient
// ranges can be older than the entries of span.
func (h *hostHistory) isCovered(span timeline.Range) bool {
	ownCount := len(h.listEntries(span.Start, span.End))
	for position, entry := range h.listEntries(span.Start, h.span.End) {
		if slices.ContainsFunc(entry.Missing, func(missing timeline.Missing) bool {
			return missing.Host == h.name && missing.Overlaps(span) && (position < ownCount || !missing.IsTransient())
		}) {
			return false
		}
	}
	return span.End <= h.span.End
}

// addHostInfluences records that finding depends on what the tap of host lacks in span.
func (r *rollup) addHostInfluences(finding *Finding, host deployment.HostIndex, span timeline.Range) {
	history := r.getHistory(host)
	if history == nil {
		return
	}
	for _, entry := range history.listEntries(span.Start, span.End) {
		for _, missing := range entry.Missing {
			if missing.Range = missing.Intersect(span); missing.Host == history.name && !missing.IsEmpty() {
				r.influences = append(r.influences, Influence{missing, finding.getSubject(), getInstant(finding.Time)})
			}
		}
	}
}

// inheritInfluences records that finding depends on all that another sighting depends on.
func (r *rollup) inheritInfluences(finding, other *Finding) {
	for _, entry := range r.histories[other.Host].listEntries(other.Time, other.Time+1) {
		for _, influences := range [...][]Influence{entry.Influences, entry.OpenInfluences} {
			for _, influence := range influences {
				if influence.Affected.Contains(other.Time) && (influence.IsGeneral || influence.Subject == other.getSubject()) {
					r.influences = append(r.influences, Influence{influence.Missing, finding.getSubject(), getInstant(finding.Time)})
				}
			}
		}
	}
}

// sightingKey is equal for the sightings of one finding, and for those of others whose message has the same key.
type sightingKey struct {
	key  uint64
	kind Kind
}

// getSightingKey makes one finding of a call that one tap finds late and the other unanswered.
func (f *Finding) getSightingKey() sightingKey {
	if f.Kind == Timeout {
		return sightingKey{f.Key, Unanswered}
	}
	return sightingKey{f.Key, f.Kind}
}

// tapSighting is an element of Entry.Sightings, of Entry.Recovered or of Entry.RecoveredCalls.
type tapSighting struct {
	*Finding
	isRecovered, isRecoveredCall bool
}

type sightingIndex map[sightingKey][]tapSighting

// findNearest returns the sender's or a receiver's sighting that is nearest to time, as a trace joins them, or nil.
func (x sightingIndex) findNearest(key sightingKey, time int64, outbound bool) (nearest *tapSighting) {
	candidates := x[key]
	for index := range candidates {
		candidate := &candidates[index]
		if candidate.Outbound == outbound && isNear(candidate.Time, time) &&
			(nearest == nil || measureDistance(candidate.Time, time) < measureDistance(nearest.Time, time)) {
			nearest = candidate
		}
	}
	return nearest
}

// isCopy reports whether the finding of a receiver's sighting is listed at its sender or at another receiver.
func (x sightingIndex) isCopy(received *Finding) bool {
	key := received.getSightingKey()
	if sent := x.findNearest(key, received.Time, true); sent != nil && !sent.isRecovered {
		return true
	}
	return slices.ContainsFunc(x[key], func(other tapSighting) bool {
		return !other.Outbound && other.Host < received.Host && isNear(other.Time, received.Time)
	})
}

// isRepeatedReset reports whether the tap of sighting has just captured another reset of its flow: a copy of the frame, or the
// answer to a further segment. A connection is reset once.
func (x sightingIndex) isRepeatedReset(sighting *Finding) bool {
	if sighting.Kind != Reset {
		return false
	}
	for _, other := range x[sighting.getSightingKey()] { // those of one host are in the order of its entries
		if other.Finding == sighting {
			break
		} else if other.Host == sighting.Host && other.Outbound == sighting.Outbound && measureDistance(other.Time, sighting.Time) <= maxResetInterval {
			return true
		}
	}
	return false
}

// indexSightings returns the sightings of all entries, and lists each tap's findings in the block.
func (r *rollup) indexSightings() (known sightingIndex, inBlock []*Finding) {
	known = sightingIndex{}
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for index := range entry.Sightings {
				sighting := &entry.Sightings[index]
				known[sighting.getSightingKey()] = append(known[sighting.getSightingKey()], tapSighting{Finding: sighting})
				if r.block.Range().Contains(sighting.Time) {
					inBlock = append(inBlock, sighting)
				}
			}
			for index := range entry.Recovered {
				sighting := &entry.Recovered[index]
				known[sighting.getSightingKey()] = append(known[sighting.getSightingKey()], tapSighting{Finding: sighting, isRecovered: true})
			}
			for index := range entry.RecoveredCalls {
				sighting := &entry.RecoveredCalls[index].Finding
				known[sighting.getSightingKey()] = append(known[sighting.getSightingKey()], tapSighting{sighting, true, true})
			}
		}
	}
	return known, append(inBlock, r.listRecoveredCalls(known)...)
}

// listRecoveredCalls returns the callee's sighting of each RecoveredCall that lies in the block there, unless known has one.
func (r *rollup) listRecoveredCalls(known sightingIndex) (sightings []*Finding) {
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for index := range entry.RecoveredCalls {
				sighting := entry.RecoveredCalls[index].getCalleeSighting()
				own := known.findNearest(sighting.getSightingKey(), sighting.Time, false)
				if r.block.Range().Contains(sighting.Time) && (own == nil || own.isRecovered) {
					sightings = append(sightings, sighting)
				}
			}
		}
	}
	return sightings
}

// mergeSightings keeps the sender's sighting of each finding, or else a receiver's, if it lies in the block.
func (r *rollup) mergeSightings(known sightingIndex, inBlock []*Finding) (findings []Finding) {
	for _, sighting := range inBlock {
		if known.isRepeatedReset(sighting) || !sighting.Outbound && (known.isCopy(sighting) || r.isRetransmitted(sighting, known)) {
			continue
		}
		finding := *sighting
		if answered := r.findAnsweredSighting(sighting, known); answered != nil && answered.isRecovered && !answered.isRecoveredCall {
			continue
		} else if answered != nil {
			finding.Kind, finding.Duration, finding.IsPossible = Timeout, answered.Duration, answered.IsPossible
		}
		if (min(finding.From, finding.To) == deployment.UnknownComponent || finding.Type == wire.UnknownType) && finding.Kind != Reset {
			r.completeFromOtherTap(&finding, known)
		}
		finding.Origin = r.resolveOrigin(&finding, known)
		findings = append(findings, finding)
	}
	return findings
}

// findAnsweredSighting returns the other tap's sighting of an unanswered call whose silence ends at absent coverage, if that tap has
// the reply. It returns nil if the caller's tap covers the time of the reply, since the network has then lost it.
func (r *rollup) findAnsweredSighting(call *Finding, known sightingIndex) *tapSighting {
	if call.Kind != Unanswered || call.ConnectionError != wire.NoConnectionError || call.Duration >= r.rules.Model.Parameters.MaxActivation {
		return nil
	}
	other := known.findNearest(call.getSightingKey(), call.Time, !call.Outbound)
	if other == nil || other.Kind != Timeout && (!other.isRecovered || other.isRecoveredCall) ||
		call.Outbound && other.Duration+replyTimeTolerance < call.Duration {
		return nil
	}
	return other
}

// isRetransmitted reports whether the sender lists the finding of a receiver's sighting at its first transmission.
func (r *rollup) isRetransmitted(received *Finding, known sightingIndex) bool {
	key := received.getSightingKey()
	if received.Kind == Reset || known.findNearest(key, received.Time, true) != nil {
		return false
	}
	sent := r.findFirstTransmission(key, received.Peer, received.Time, known)
	return sent != nil && !sent.isRecovered
}

// findFirstTransmission returns the sighting at sender of a message that arrived at time, more than wire.MaxSkew after it
// was first sent, or nil. It extends the history of sender step by step, up to absent coverage or flow.MaxBackoff.
func (r *rollup) findFirstTransmission(key sightingKey, sender deployment.HostIndex, time int64, known sightingIndex) *tapSighting {
	history := r.getHistory(sender)
	if history == nil || isDatagramKey(key.key) {
		return nil
	}
	for lookback := 2 * wire.MaxSkew; lookback < 2*flow.MaxBackoff; lookback *= 2 {
		span := timeline.Range{Start: max(time-lookback, 0), End: time}
		if r.requireHistory(sender, span.Start, span.End); span.Start < history.span.Start {
			return nil // until the next pass
		}
		for index := range known[key] {
			if sent := &known[key][index]; sent.Outbound && sent.Host == sender && span.Contains(sent.Time) {
				return sent
			}
		}
		for _, entry := range history.listEntries(span.Start, span.End) {
			if slices.ContainsFunc(entry.Missing, func(missing timeline.Missing) bool { return missing.Host == history.name && missing.Overlaps(span) }) {
				return nil
			}
		}
	}
	return nil
}

// completeFromOtherTap takes the components and the type that finding lacks from the sighting at the other end, whose run has them.
func (r *rollup) completeFromOtherTap(finding *Finding, known sightingIndex) {
	other := known.findNearest(finding.getSightingKey(), finding.Time, !finding.Outbound)
	if other == nil {
		return
	}
	r.inheritInfluences(finding, other.Finding)
	finding.completeParticipants(other.From, other.To)
	if finding.Type == wire.UnknownType {
		finding.Type = other.Type
	}
	if finding.Kind != Failure {
		finding.Origin.Cause = finding.getOwnOrigin().Cause
	}
}

func measureDistance(a, b int64) int64 { return max(a, b) - min(a, b) }

func isNear(a, b int64) bool { return measureDistance(a, b) <= wire.MaxSkew }

func (r *rollup) buildContent(findings []Finding) *Content {
	span := r.block.Range()
	content := &Content{Block: r.block, Findings: findings, Traffic: make([]Traffic, len(r.histories))}
	for host, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.listEntries(span.Start, span.End) {
			content.Traffic[host].Add(entry.Traffic)
			r.influences = append(r.influences, entry.listInfluences()...)
		}
		for _, entry := range history.entries {
			content.Missing = append(content.Missing, entry.Missing...)
			content.Reach = content.Reach.Hull(entry.Reach)
		}
		content.Reach = content.Reach.Hull(history.span)
	}
	content.Missing = timeline.NormalizeMissing(content.Missing)
	content.Influences = mergeInfluences(slices.DeleteFunc(r.influences, Influence.isImplied))
	return content
}
