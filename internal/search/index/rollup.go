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
	// coverageDependencies is those that the current pass found on the joins between entries.
	coverageDependencies []CoverageDependency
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
	var known tapFindingIndex
	for len(r.requiredSpans) > 0 {
		if err := r.extendHistories(source); err != nil {
			return nil, err
		}
		r.coverageDependencies = nil
		if findings = r.listStopped(); len(r.requiredSpans) == 0 {
			var inBlock []*Finding
			known, inBlock = r.indexTapFindings()
			findings = append(r.mergeTapFindings(known, inBlock), findings...)
		}
	}
	content := r.buildContent(findings)
	work := r.countWork(known)
	content.Symptoms = r.summarizeSymptoms(findings, known, work)
	content.Suspects, content.Totals = work.summarizeWork(content.Symptoms)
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

// addHostDependencies records that finding depends on what the tap of host lacks in span.
func (r *rollup) addHostDependencies(finding *Finding, host deployment.HostIndex, span timeline.Range) {
	history := r.getHistory(host)
	if history == nil {
		return
	}
	for _, entry := range history.listEntries(span.Start, span.End) {
		for _, missing := range entry.Missing {
			if missing.Range = missing.Intersect(span); missing.Host == history.name && !missing.IsEmpty() {
				r.coverageDependencies = append(r.coverageDependencies, CoverageDependency{missing, finding.getSubject(), getInstant(finding.Time)})
			}
		}
	}
}

// inheritDependencies records that finding depends on all that another tap finding depends on.
func (r *rollup) inheritDependencies(finding, other *Finding) {
	for _, entry := range r.histories[other.Host].listEntries(other.Time, other.Time+1) {
		for _, coverageDependencies := range [...][]CoverageDependency{entry.CoverageDependencies, entry.OpenDependencies} {
			for _, dependency := range coverageDependencies {
				if dependency.Affected.Contains(other.Time) && (dependency.IsGeneral || dependency.Subject == other.getSubject()) {
					r.coverageDependencies = append(r.coverageDependencies, CoverageDependency{dependency.Missing, finding.getSubject(), getInstant(finding.Time)})
				}
			}
		}
	}
}

// tapFindingKey is equal for the tap findings of one finding, and for those of others whose message has the same key.
type tapFindingKey struct {
	key  uint64
	kind Kind
}

// getTapFindingKey makes one finding of a call that one tap finds late and the other unanswered.
func (f *Finding) getTapFindingKey() tapFindingKey {
	if f.Kind == Timeout {
		return tapFindingKey{f.Key, Unanswered}
	}
	return tapFindingKey{f.Key, f.Kind}
}

// indexedFinding is an element of Entry.TapFindings, of Entry.Recovered or of Entry.RecoveredCalls.
type indexedFinding struct {
	*Finding
	isRecovered, isRecoveredCall bool
}

type tapFindingIndex map[tapFindingKey][]indexedFinding

// findNearest returns the sender's or a receiver's finding that is nearest to time, as a trace joins them, or nil.
func (x tapFindingIndex) findNearest(key tapFindingKey, time int64, outbound bool) (nearest *indexedFinding) {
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

// isCopy reports whether a receiver's finding is listed at its sender or at another receiver.
func (x tapFindingIndex) isCopy(received *Finding) bool {
	key := received.getTapFindingKey()
	if sent := x.findNearest(key, received.Time, true); sent != nil && !sent.isRecovered {
		return true
	}
	return slices.ContainsFunc(x[key], func(other indexedFinding) bool {
		return !other.Outbound && other.Host < received.Host && isNear(other.Time, received.Time)
	})
}

// isRepeatedReset reports whether the tap of tapFinding has just captured another reset of its flow: a copy of the frame, or the
// answer to a further segment. A connection is reset once.
func (x tapFindingIndex) isRepeatedReset(tapFinding *Finding) bool {
	if tapFinding.Kind != Reset {
		return false
	}
	for _, other := range x[tapFinding.getTapFindingKey()] { // those of one host are in the order of its entries
		if other.Finding == tapFinding {
			break
		} else if other.Host == tapFinding.Host && other.Outbound == tapFinding.Outbound && measureDistance(other.Time, tapFinding.Time) <= maxResetInterval {
			return true
		}
	}
	return false
}

// indexTapFindings returns the tap findings of all entries, and lists each tap's findings in the block.
func (r *rollup) indexTapFindings() (known tapFindingIndex, inBlock []*Finding) {
	known = tapFindingIndex{}
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for index := range entry.TapFindings {
				tapFinding := &entry.TapFindings[index]
				known[tapFinding.getTapFindingKey()] = append(known[tapFinding.getTapFindingKey()], indexedFinding{Finding: tapFinding})
				if r.block.Range().Contains(tapFinding.Time) {
					inBlock = append(inBlock, tapFinding)
				}
			}
			for index := range entry.Recovered {
				tapFinding := &entry.Recovered[index]
				known[tapFinding.getTapFindingKey()] = append(known[tapFinding.getTapFindingKey()], indexedFinding{Finding: tapFinding, isRecovered: true})
			}
			for index := range entry.RecoveredCalls {
				tapFinding := &entry.RecoveredCalls[index].Finding
				known[tapFinding.getTapFindingKey()] = append(known[tapFinding.getTapFindingKey()], indexedFinding{tapFinding, true, true})
			}
		}
	}
	return known, append(inBlock, r.listRecoveredCalls(known)...)
}

// listRecoveredCalls returns the callee's finding of each RecoveredCall that lies in the block there, unless known has one.
func (r *rollup) listRecoveredCalls(known tapFindingIndex) (tapFindings []*Finding) {
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for index := range entry.RecoveredCalls {
				tapFinding := entry.RecoveredCalls[index].getCalleeTapFinding()
				own := known.findNearest(tapFinding.getTapFindingKey(), tapFinding.Time, false)
				if r.block.Range().Contains(tapFinding.Time) && (own == nil || own.isRecovered) {
					tapFindings = append(tapFindings, tapFinding)
				}
			}
		}
	}
	return tapFindings
}

// mergeTapFindings keeps the sender's copy of each finding, or else a receiver's, if it lies in the block.
func (r *rollup) mergeTapFindings(known tapFindingIndex, inBlock []*Finding) (findings []Finding) {
	for _, tapFinding := range inBlock {
		if known.isRepeatedReset(tapFinding) || !tapFinding.Outbound && (known.isCopy(tapFinding) || r.isRetransmitted(tapFinding, known)) {
			continue
		}
		finding := *tapFinding
		if answered := r.findAnsweredTapFinding(tapFinding, known); answered != nil && answered.isRecovered && !answered.isRecoveredCall {
			continue
		} else if answered != nil {
			finding.Kind, finding.Duration, finding.IsPossible = Timeout, answered.Duration, answered.IsPossible
			if finding.IsPossible {
				finding.Origin.Attribution = Attribution{} // it is no symptom
			}
		}
		if (min(finding.From, finding.To) == deployment.UnknownComponent || finding.Type == wire.UnknownType) && finding.Kind != Reset {
			r.completeFromOtherTap(&finding, known)
		}
		finding.Origin = r.resolveOrigin(&finding, known)
		findings = append(findings, finding)
	}
	return findings
}

// findAnsweredTapFinding returns the other tap's finding of an unanswered call whose silence ends at absent coverage, if that tap has
// the reply. It returns nil if the caller's tap covers the time of the reply, since the network has then lost it.
func (r *rollup) findAnsweredTapFinding(call *Finding, known tapFindingIndex) *indexedFinding {
	if call.Kind != Unanswered || call.ConnectionError != wire.NoConnectionError || call.Duration >= r.rules.Model.Parameters.MaxActivation {
		return nil
	}
	other := known.findNearest(call.getTapFindingKey(), call.Time, !call.Outbound)
	if other == nil || other.Kind != Timeout && (!other.isRecovered || other.isRecoveredCall) ||
		call.Outbound && other.Duration+replyTimeTolerance < call.Duration {
		return nil
	}
	return other
}

// isRetransmitted reports whether the sender lists a receiver's finding at its first transmission.
func (r *rollup) isRetransmitted(received *Finding, known tapFindingIndex) bool {
	key := received.getTapFindingKey()
	if received.Kind == Reset || known.findNearest(key, received.Time, true) != nil {
		return false
	}
	sent := r.findFirstTransmission(key, received.Peer, received.Time, known)
	return sent != nil && !sent.isRecovered
}

// findFirstTransmission returns the tap finding at sender of a message that arrived at time, more than wire.MaxSkew after it
// was first sent, or nil. It extends the history of sender step by step, up to absent coverage or flow.MaxBackoff.
func (r *rollup) findFirstTransmission(key tapFindingKey, sender deployment.HostIndex, time int64, known tapFindingIndex) *indexedFinding {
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

// completeFromOtherTap takes the components and the type that finding lacks from the tap finding at the other end, whose run has them.
func (r *rollup) completeFromOtherTap(finding *Finding, known tapFindingIndex) {
	other := known.findNearest(finding.getTapFindingKey(), finding.Time, !finding.Outbound)
	if other == nil {
		return
	}
	r.inheritDependencies(finding, other.Finding)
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
	content := &Content{Block: r.block, Findings: findings, Traffic: make([]Traffic, len(r.histories)),
		Intervals: make([][IntervalsPerBlock]Traffic, len(r.histories))}
	for host, history := range r.histories {
		if history == nil {
			continue
		}
		for slot, entry := range history.listEntries(span.Start, span.End) {
			content.Traffic[host].Add(entry.Traffic)
			copy(content.Intervals[host][int64(slot)*intervalsPerSlot:], entry.Intervals[:])
			r.coverageDependencies = append(r.coverageDependencies, entry.listCoverageDependencies()...)
		}
		for _, entry := range history.entries {
			content.Missing = append(content.Missing, entry.Missing...)
			content.Reach = content.Reach.Hull(entry.Reach)
		}
		content.Reach = content.Reach.Hull(history.span)
	}
	content.Missing = timeline.NormalizeMissing(content.Missing)
	content.CoverageDependencies = mergeCoverageDependencies(slices.DeleteFunc(r.coverageDependencies, CoverageDependency.isImplied))
	return content
}
