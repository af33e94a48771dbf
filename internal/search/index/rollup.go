package index

import (
	"context"
	"maps"
	"slices"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxReadSlots is the number of slots that a rollup reads at first, and so a concurrency that never limits it.
const maxReadSlots = int((BlockLength + 2*wire.MaxSkew) / timeline.SlotLength)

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
// a host only while a silence there is undecided.
type rollup struct {
	rules     *Rules
	block     Block
	histories []*hostHistory // by host; nil if it is not captured
	// requiredSpans is the history that the current pass found to be needed.
	requiredSpans map[deployment.HostIndex]timeline.Range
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
	var stopped []Finding
	for len(r.requiredSpans) > 0 {
		if err := r.extendHistories(source); err != nil {
			return nil, err
		}
		stopped = r.listStopped()
	}
	return r.buildContent(append(r.mergeSightings(), stopped...)), nil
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

// findCoverageEnd returns the first instant from start on that the history does not cover.
func (h *hostHistory) findCoverageEnd(start int64) int64 {
	end := h.span.End
	for _, entry := range h.listEntries(start, end) {
		end = findCoverageEnd(entry.Missing, h.name, timeline.Range{Start: start, End: end})
	}
	return end
}

// listSightings returns each tap's findings in and near the block, and the failures that it recovered.
func (r *rollup) listSightings() (sightings, recovered []*Finding) {
	span := r.block.Range().Widen(wire.MaxSkew)
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.listEntries(span.Start, span.End) {
			for index := range entry.Sightings {
				sightings = append(sightings, &entry.Sightings[index])
			}
			for index := range entry.Recovered {
				recovered = append(recovered, &entry.Recovered[index])
			}
		}
	}
	return sightings, recovered
}

// mergeSightings keeps the sender's sighting of each finding, or else the receiver's, if it lies in the block.
func (r *rollup) mergeSightings() (findings []Finding) {
	sightings, recovered := r.listSightings()
	sent := newSentFailures(slices.Concat(sightings, recovered))
	sendTimes := make(map[uint64][]int64, len(sightings)/2)
	findings = make([]Finding, 0, len(sightings)/2)
	// A call that one tap finds late and the other unanswered is one finding.
	getKey := func(sighting *Finding) uint64 {
		if sighting.Kind == Timeout {
			return sighting.Key<<3 | uint64(Unanswered)
		}
		return sighting.Key<<3 | uint64(sighting.Kind)
	}
	for _, sighting := range sightings {
		if sighting.Outbound {
			sendTimes[getKey(sighting)] = append(sendTimes[getKey(sighting)], sighting.Time)
		}
	}
	for _, sighting := range sightings {
		isCopy := !sighting.Outbound &&
			slices.ContainsFunc(sendTimes[getKey(sighting)], func(time int64) bool { return isNear(time, sighting.Time) })
		if !isCopy && r.block.Range().Contains(sighting.Time) {
			finding := *sighting
			finding.Origin = sent.resolveOrigin(finding.Origin)
			findings = append(findings, finding)
		}
	}
	return findings
}

func isNear(a, b int64) bool { return max(a, b)-min(a, b) <= wire.MaxSkew }

func (r *rollup) buildContent(findings []Finding) *Content {
	span := r.block.Range()
	content := &Content{Block: r.block, Findings: findings, Traffic: make([]Traffic, len(r.histories))}
	for host, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.listEntries(span.Start, span.End) {
			content.Traffic[host].Add(entry.Traffic)
		}
		for _, entry := range history.entries {
			content.Missing = append(content.Missing, entry.Missing...)
			content.Reach = content.Reach.Hull(entry.Reach)
		}
		content.Reach = content.Reach.Hull(history.span)
	}
	content.Missing = timeline.NormalizeMissing(content.Missing)
	return content
}
