package index

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/varint"
)

// An entry has the encodings of a block file, with times from the start of its slot:
//
//	dependencies, traffic, sighting count, {group, row}..., {start, group, row of the last message}...

// EncodeEntry returns the stored form of an entry of slot.
func EncodeEntry(entry *Entry, slot timeline.Slot) []byte {
	start := slot.Range().Start
	data := appendTraffic(appendDependencies(nil, entry.Dependencies, start), entry.Traffic, start)
	data = appendIntegers(data, int64(len(entry.Sightings)))
	for index := range entry.Sightings {
		sighting := &entry.Sightings[index]
		data = appendRow(appendGroup(data, sighting.getGroup()), sighting, start)
	}
	for _, activity := range entry.Activities {
		last := &Finding{activity.Last, Stopped}
		data = appendRow(appendGroup(appendIntegers(data, activity.Start-start), last.getGroup()), last, start)
	}
	return data
}

// DecodeEntry is the inverse of EncodeEntry.
func (r *Rules) DecodeEntry(data []byte, slot timeline.Slot) (*Entry, error) {
	d, start, limits := decoder{varint.NewReader(data)}, slot.Range().Start, r.getDimensions()
	entry := &Entry{Dependencies: d.readDependencies(start), Traffic: d.readTraffic(start)}
	entry.Sightings = make([]Finding, d.readLength())
	for index := range entry.Sightings {
		d.readRow(&entry.Sightings[index], d.readGroup(&limits), start, &limits)
	}
	for d.Len() > 0 {
		activityStart := start + d.ReadSigned()
		var last Finding
		d.readRow(&last, d.readGroup(&limits), start, &limits)
		entry.Activities = append(entry.Activities, Activity{activityStart, last.Record})
	}
	return entry, d.getError()
}
