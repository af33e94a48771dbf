package index

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxSkew bounds the difference between the two capture times of one message. It is the documented
// limit of clock skew; any more would make each block wait for another slot.
const maxSkew = int64(2 * time.Second)

// maxConcurrentReads covers the slots of a block and its margins. Each read waits for its slowest collector.
const maxConcurrentReads = 8

// EntryReader returns the entries of hosts for slot. It is called concurrently.
type EntryReader func(slot timeline.Slot, hosts []deployment.HostIndex) (EntrySet, error)

// hostHistory is the entries of one host for consecutive slots.
type hostHistory struct {
	host     deployment.HostIndex
	span     timeline.Range
	entries  []*Entry
	unpaired map[uint64][]*Record // by PairKey, in time order
}

// rollup joins entries. It starts from the block and one slot on either side, and extends the history of
// a host only while a call, a reply or a silence there is undecided.
type rollup struct {
	rules     *Rules
	block     Block
	histories []*hostHistory // by host; nil if it is not captured
	// requiredSpans is the history that the current pass found to be needed.
	requiredSpans map[deployment.HostIndex]timeline.Range
}

// Rollup returns the content of block.
func Rollup(rules *Rules, block Block, readEntries EntryReader) (*Content, error) {
	hosts := rules.Model.Deployment.Hosts
	r := &rollup{rules, block, make([]*hostHistory, len(hosts)), map[deployment.HostIndex]timeline.Range{}}
	span := block.Range()
	for host := range deployment.HostIndex(len(hosts)) {
		if hosts[host].IsCaptured() {
			r.histories[host] = &hostHistory{host: host, span: timeline.Range{Start: span.Start, End: span.Start}, unpaired: map[uint64][]*Record{}}
			r.requireHistory(host, span.Start-maxSkew, span.End+maxSkew)
		}
	}
	var findings []Finding
	for len(r.requiredSpans) > 0 {
		if err := r.extendHistories(readEntries); err != nil {
			return nil, err
		}
		findings = append(r.mergeSightings(r.listSightings()), r.listStopped()...)
	}
	return r.buildContent(findings), nil
}

// requireHistory requests another pass, unless the history of host includes [start, end).
func (r *rollup) requireHistory(host deployment.HostIndex, start, end int64) {
	history := r.getHistory(host)
	if start = max(start, 0); history == nil || history.span.Start <= start && end <= history.span.End {
		return
	}
	required, found := r.requiredSpans[host]
	if !found {
		required = history.span
	}
	r.requiredSpans[host] = timeline.Range{Start: min(required.Start, start), End: max(required.End, end)}
}

func (r *rollup) getHistory(host deployment.HostIndex) *hostHistory {
	if host < 0 {
		return nil
	}
	return r.histories[host]
}

func (r *rollup) extendHistories(readEntries EntryReader) error {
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
	// Histories grow outwards from the start of the block.
	slots := slices.Sorted(maps.Keys(hostsBySlot))
	earlierCount, _ := slices.BinarySearch(slots, timeline.SlotAt(r.block.Range().Start))
	slices.Reverse(slots[:earlierCount])
	entries := make([]EntrySet, len(slots))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	for index, slot := range slots {
		reads.Go(func() (err error) {
			entries[index], err = readEntries(slot, hostsBySlot[slot])
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for index, slot := range slots {
		for _, host := range hostsBySlot[slot] {
			r.histories[host].addEntry(slot.Range(), entries[index][host])
		}
	}
	return nil
}

// addEntry adds the entry of the slot that directly precedes or follows the history.
func (h *hostHistory) addEntry(span timeline.Range, entry *Entry) {
	if span.Start < h.span.Start {
		h.span.Start, h.entries = span.Start, slices.Insert(h.entries, 0, entry)
	} else {
		h.span.End, h.entries = span.End, append(h.entries, entry)
	}
	for index := range entry.Unpaired {
		record := &entry.Unpaired[index]
		position, _ := slices.BinarySearchFunc(h.unpaired[record.PairKey], record, compareRecords)
		h.unpaired[record.PairKey] = slices.Insert(h.unpaired[record.PairKey], position, record)
	}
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
		for _, missing := range entry.Missing {
			if missing.End > start {
				end = min(end, max(start, missing.Start))
			}
		}
	}
	return end
}

// listSightings returns each tap's findings in the block, and the other tap's copies of them outside it.
func (r *rollup) listSightings() []Finding {
	span, keys := r.block.Range(), map[uint64]bool{}
	sightings := r.classifyRecords(span, func(*Record) bool { return true })
	for index := range sightings {
		keys[sightings[index].Key] = true
	}
	return append(sightings, r.classifyRecords(span.Widen(maxSkew), func(record *Record) bool { return !span.Contains(record.Time) && keys[record.Key] })...)
}

func (r *rollup) classifyRecords(span timeline.Range, isSelected func(*Record) bool) []Finding {
	var sightings []Finding
	addRecords := func(records []Record, classify func(*Record) (Finding, bool)) {
		for index := range records {
			if record := &records[index]; span.Contains(record.Time) && isSelected(record) {
				if finding, found := classify(record); found {
					sightings = append(sightings, finding)
				}
			}
		}
	}
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.listEntries(span.Start, span.End) {
			addRecords(entry.Failures, r.completeFailure)
			addRecords(entry.Timeouts, func(call *Record) (Finding, bool) { return Finding{*call, Timeout}, true })
			addRecords(entry.Resets, func(reset *Record) (Finding, bool) { return Finding{*reset, Reset}, true })
			addRecords(entry.Unpaired, r.classifyOpenCall)
		}
	}
	return sightings
}

// mergeSightings keeps the sender's sighting of each finding, or else the receiver's, if it lies in the block.
func (r *rollup) mergeSightings(sightings []Finding) []Finding {
	sent := map[Position][]*Finding{} // by Key and Kind
	for index := range sightings {
		if sighting := &sightings[index]; sighting.Outbound {
			key := Position{Key: sighting.Key, Kind: sighting.Kind}
			sent[key] = append(sent[key], sighting)
		}
	}
	var findings []*Finding
	for index := range sightings {
		sighting := &sightings[index]
		candidates := sent[Position{Key: sighting.Key, Kind: sighting.Kind}]
		match := slices.IndexFunc(candidates, func(other *Finding) bool { return isNear(other.Time, sighting.Time) })
		if !sighting.Outbound && match >= 0 {
			if kept := candidates[match]; kept.CallType == wire.UnknownType {
				kept.CallType, kept.CallFields = sighting.CallType, sighting.CallFields
			}
		} else if r.block.Range().Contains(sighting.Time) {
			findings = append(findings, sighting)
		}
	}
	merged := make([]Finding, len(findings))
	for index, finding := range findings {
		merged[index] = *finding
	}
	return merged
}

func isNear(a, b int64) bool { return max(a, b)-min(a, b) <= maxSkew }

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
		missingByVersion := map[uint64][]timeline.Missing{}
		for _, entry := range history.entries {
			missingByVersion[entry.CoverageVersion] = append(missingByVersion[entry.CoverageVersion], entry.Missing...)
		}
		for _, version := range slices.Sorted(maps.Keys(missingByVersion)) {
			for _, missing := range timeline.NormalizeMissing(missingByVersion[version]) {
				content.Dependencies = append(content.Dependencies, Dependency{missing, version})
			}
		}
	}
	return content
}
