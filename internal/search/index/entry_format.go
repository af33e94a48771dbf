package index

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/varint"
	"kilntrace/internal/model/deployment"
)

// An entry has the encodings of a block file, with times from the start of its slot:
//
//	provenance, update provenance, missing ranges, reach, traffic, traffic of each interval,
//	reply flow count, {peer, component, outbound, counts}..., busy tiles, open call count, {time, key}..., base missing ranges,
//	coverage dependencies, open coverage dependencies, tap finding count, {group, row}..., recovered count, {group, row}...,
//	recovered call count, {peer time, group, row}..., wait count, {key, time, attribution, run, kind}..., stay count, {component, range}...,
//	{start, previous time, evidence, group, row of the last message}...

// EncodeEntry returns the stored form of an entry of slot.
func EncodeEntry(entry *Entry, slot timeline.Slot) []byte {
	start := slot.Range().Start
	data := appendString(appendString(nil, string(entry.Provenance)), string(entry.UpdateProvenance))
	data = appendTraffic(appendRange(appendMissing(data, entry.Missing, start), entry.Reach, start), entry.Traffic, start)
	for _, traffic := range entry.Intervals {
		data = appendTraffic(data, traffic, start)
	}
	data = appendIntegers(data, int64(len(entry.Replies)))
	for _, replies := range entry.Replies {
		data = appendIntegers(appendIntegers(data, int64(replies.Peer), int64(replies.Component), convertFlag(replies.Outbound)), replies.Counts[:]...)
		data = appendIntegers(data, replies.LongestLatency)
	}
	data = appendIntegers(data, int64(entry.BusyTiles), int64(len(entry.OpenCalls)))
	for _, call := range entry.OpenCalls {
		data = appendIntegers(data, call.Time-start, int64(call.Key))
	}
	data = appendMissing(data, entry.BaseMissing, start)
	data = encodeCoverageDependencies(encodeCoverageDependencies(data, entry.CoverageDependencies, start), entry.OpenDependencies, start)
	data = appendFindings(appendFindings(data, entry.TapFindings, start), entry.Recovered, start)
	data = appendIntegers(data, int64(len(entry.RecoveredCalls)))
	for _, call := range entry.RecoveredCalls {
		data = appendRow(appendGroup(appendIntegers(data, call.PeerTime-start), call.getGroup()), &call.Finding, start)
	}
	data = appendIntegers(data, int64(len(entry.Waits)))
	for _, wait := range entry.Waits {
		data = appendWait(data, &wait, start)
	}
	data = appendIntegers(data, int64(len(entry.Stays)))
	for _, stay := range entry.Stays {
		data = appendRange(appendIntegers(data, int64(stay.Component)), stay.Range, start)
	}
	for _, activity := range entry.Activities {
		last := &Finding{activity.Last, Stopped}
		data = appendRow(appendGroup(appendIntegers(data, activity.Start-start, activity.PreviousTime, int64(activity.Evidence)), last.getGroup()), last, start)
	}
	return data
}

// DecodeEntryHeader returns the header of an encoded entry of slot. It aliases data.
func DecodeEntryHeader(data []byte, slot timeline.Slot) (EntryHeader, error) {
	d := decoder{varint.NewReader(data)}
	header := d.readEntryHeader(slot.Range().Start)
	return header, d.getError()
}

func (d *decoder) readEntryHeader(start int64) EntryHeader {
	return EntryHeader{
		Provenance:       d.ReadBytes(d.readLength()),
		UpdateProvenance: d.ReadBytes(d.readLength()),
		Missing:          d.readMissing(start),
	}
}

// DecodeEntry is the inverse of EncodeEntry.
func (r *Rules) DecodeEntry(data []byte, slot timeline.Slot) (*Entry, error) {
	d := decoder{varint.NewReader(data)}
	start := slot.Range().Start
	limits := r.getDimensions()
	entry := &Entry{EntryHeader: d.readEntryHeader(start), Reach: d.readRange(start), Traffic: d.readTraffic(start)}
	for interval := range entry.Intervals {
		entry.Intervals[interval] = d.readTraffic(start)
	}
	for range d.readLength() {
		key := replyFlow{deployment.HostIndex(d.readIndex(limits.hostCount)), deployment.ComponentIndex(d.readIndex(limits.componentCount)), d.ReadSigned() == 1}
		entry.Replies = append(entry.Replies, ReplyCount{key, d.readSlotCounts(), d.ReadSigned()})
	}
	entry.BusyTiles = uint8(d.ReadSigned())
	for range d.readLength() {
		entry.OpenCalls = append(entry.OpenCalls, OpenCall{start + d.ReadSigned(), uint64(d.ReadSigned())})
	}
	entry.BaseMissing = d.readMissing(start)
	entry.CoverageDependencies = d.readCoverageDependencies(start, &limits)
	entry.OpenDependencies = d.readCoverageDependencies(start, &limits)
	entry.TapFindings = d.readFindings(start, &limits)
	entry.Recovered = d.readFindings(start, &limits)
	for range d.readLength() {
		call := RecoveredCall{PeerTime: start + d.ReadSigned()}
		d.readRow(&call.Finding, d.readGroup(&limits), start, &limits)
		entry.RecoveredCalls = append(entry.RecoveredCalls, call)
	}
	for range d.readLength() {
		entry.Waits = append(entry.Waits, d.readWait(start, &limits))
	}
	for range d.readLength() {
		entry.Stays = append(entry.Stays, Stay{deployment.ComponentIndex(d.readIndex(limits.componentCount)), d.readRange(start)})
	}
	for d.Len() > 0 {
		activityStart, resumption := start+d.ReadSigned(), Resumption{d.ReadSigned(), LossEvidence(d.ReadSigned())}
		var last Finding
		d.readRow(&last, d.readGroup(&limits), start, &limits)
		entry.Activities = append(entry.Activities, Activity{activityStart, last.Record, resumption})
	}
	return entry, d.getError()
}

func (d *decoder) readSlotCounts() (counts [intervalsPerSlot]int64) {
	for interval := range counts {
		counts[interval] = d.ReadSigned()
	}
	return counts
}

func appendFindings(data []byte, findings []Finding, start int64) []byte {
	data = appendIntegers(data, int64(len(findings)))
	for index := range findings {
		data = appendRow(appendGroup(data, findings[index].getGroup()), &findings[index], start)
	}
	return data
}

func (d *decoder) readFindings(start int64, limits *dimensions) []Finding {
	findings := make([]Finding, d.readLength())
	for index := range findings {
		d.readRow(&findings[index], d.readGroup(limits), start, limits)
	}
	return findings
}
