package index

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/varint"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// SymptomLength is the resolution of symptoms in time.
	SymptomLength = int64(time.Second)
	// MinRefusalCount is the least number of one component's refusals in a block that has symptoms. Most components refuse less.
	MinRefusalCount = 10
	// minValueShare is the inverse of the least share of a symptom's requests that a listed value has.
	minValueShare = 4
)

// Symptom summarizes the requests that met one Suspect, and whose first findings lie in one SymptomLength.
type Symptom struct {
	Suspect
	RequestCount int64
	// Start and End are the least and the greatest of their attributions, without the open ends. OpenCount counts those.
	Start, End, OpenCount int64
	// LastStart is the greatest start of an attribution, and LastTime the time of the last finding.
	LastStart, LastTime int64
	Example             stitch.Locator // the first finding
	Values              []FieldCount   // may repeat a value
}

// FieldValue is a value of the fields with one name, as a trace shows it.
type FieldValue struct{ Name, Value string }

// FieldCount counts the requests that have a value.
type FieldCount struct {
	FieldValue
	Count int64
}

// summarizeSymptoms returns the symptoms of the findings of a block, and clears their attributions. A request that one of known
// shows before the block counts in that earlier block.
func (r *rollup) summarizeSymptoms(findings []Finding, known tapFindingIndex) []Symptom {
	waits, isCounted := r.indexWaits(), map[uint64]bool{}
	for _, tapFindings := range known {
		for _, tapFinding := range tapFindings {
			if tapFinding.Outbound && tapFinding.Time < r.block.Range().Start && !tapFinding.isRecovered {
				isCounted[waits.resolveAttribution(tapFinding.Origin.Attribution).Request] = true
			}
		}
	}
	var requests []*Finding
	refusalCounts := map[deployment.ComponentIndex]int{}
	for _, finding := range sortByPosition(findings) {
		attribution := &finding.Origin.Attribution
		if *attribution = waits.resolveAttribution(*attribution); attribution.Sign == NoSign || finding.IsPossible || isCounted[attribution.Request] {
			continue
		}
		requests, isCounted[attribution.Request] = append(requests, finding), true
		if attribution.Sign == Refusal {
			refusalCounts[attribution.Component]++
		}
	}
	type symptomKey struct {
		Suspect
		interval int64
	}
	var keys []symptomKey
	members := map[symptomKey][]*Finding{}
	for _, finding := range requests {
		key := symptomKey{finding.Origin.Attribution.Suspect, finding.Time / SymptomLength}
		if key.Sign == Refusal && refusalCounts[key.Component] < MinRefusalCount {
			continue
		}
		if members[key] == nil {
			keys = append(keys, key)
		}
		members[key] = append(members[key], finding)
	}
	var symptoms []Symptom
	for _, key := range keys {
		symptoms = append(symptoms, newSymptom(r.rules.Model, members[key]))
	}
	for index := range findings {
		findings[index].Origin.Attribution = Attribution{}
	}
	return symptoms
}

func sortByPosition(findings []Finding) []*Finding {
	sorted := make([]*Finding, len(findings))
	for index := range findings {
		sorted[index] = &findings[index]
	}
	slices.SortFunc(sorted, func(a, b *Finding) int { return a.Position().Compare(b.Position()) })
	return sorted
}

// newSymptom summarizes requests, which are in time order and have one Suspect.
func newSymptom(m *model.Model, requests []*Finding) Symptom {
	first := &requests[0].Origin.Attribution
	symptom := Symptom{
		Suspect: first.Suspect, RequestCount: int64(len(requests)), Start: first.Start,
		LastTime: requests[len(requests)-1].Time, Example: requests[0].GetLocator(),
	}
	counts := map[FieldValue]int64{}
	for _, finding := range requests {
		attribution := &finding.Origin.Attribution
		symptom.Start, symptom.LastStart = min(symptom.Start, attribution.Start), max(symptom.LastStart, attribution.Start)
		if attribution.End == wire.OpenEnd {
			symptom.OpenCount++
		} else {
			symptom.End = max(symptom.End, attribution.End)
		}
		typeIndex, values := finding.Type, finding.Fields
		if finding.CallType != wire.UnknownType {
			typeIndex, values = finding.CallType, finding.CallFields
		}
		for index, value := range values {
			if value.Present && typeIndex != wire.UnknownType {
				field := &m.Types[typeIndex].Fields[index]
				counts[FieldValue{field.Name, field.FormatValue(value)}]++
			}
		}
	}
	for _, value := range slices.SortedFunc(maps.Keys(counts), FieldValue.Compare) {
		if counts[value]*minValueShare >= symptom.RequestCount {
			symptom.Values = append(symptom.Values, FieldCount{value, counts[value]})
		}
	}
	return symptom
}

// Compare orders values by name.
func (v FieldValue) Compare(other FieldValue) int {
	return cmp.Or(cmp.Compare(v.Name, other.Name), cmp.Compare(v.Value, other.Value))
}

func encodeSymptoms(symptoms []Symptom, start int64) (section []byte) {
	for _, symptom := range symptoms {
		section = appendIntegers(appendSuspect(section, symptom.Suspect), symptom.RequestCount, symptom.Start-start, symptom.End-start,
			symptom.OpenCount, symptom.LastStart-start, symptom.LastTime-start,
			int64(symptom.Example.Host), symptom.Example.Time-start, int64(symptom.Example.Hash), int64(len(symptom.Values)))
		for _, value := range symptom.Values {
			section = appendIntegers(appendString(appendString(section, value.Name), value.Value), value.Count)
		}
	}
	return section
}

// decodeSymptoms returns the symptoms of a section of the block at start that have a finding in span.
func decodeSymptoms(section []byte, start int64, span timeline.Range, limits *dimensions) (symptoms []Symptom, err error) {
	d := decoder{varint.NewReader(section)}
	for d.Len() > 0 {
		symptom := Symptom{
			Suspect: d.readSuspect(limits), RequestCount: d.ReadSigned(), Start: start + d.ReadSigned(), End: start + d.ReadSigned(),
			OpenCount: d.ReadSigned(), LastStart: start + d.ReadSigned(), LastTime: start + d.ReadSigned(),
			Example: stitch.Locator{
				Host: deployment.HostIndex(max(0, d.readIndex(limits.hostCount))), Time: start + d.ReadSigned(), Hash: uint64(d.ReadSigned()),
			},
		}
		for range d.readLength() {
			symptom.Values = append(symptom.Values, FieldCount{FieldValue{d.readString(), d.readString()}, d.ReadSigned()})
		}
		if span.Overlaps(timeline.Range{Start: symptom.Example.Time, End: symptom.LastTime + 1}) {
			symptoms = append(symptoms, symptom)
		}
	}
	return joinBlockedSymptoms(symptoms), d.getError()
}

// joinBlockedSymptoms joins the symptoms of one block whose requests all met the same blocked interval. Those of a long outage then
// grow with its blocks, and not with its seconds. symptoms are in time order.
func joinBlockedSymptoms(symptoms []Symptom) []Symptom {
	type intervalKey struct {
		Suspect
		start, end int64
	}
	joined, positions := symptoms[:0], map[intervalKey]int{}
	for _, symptom := range symptoms {
		key, isOneInterval := intervalKey{symptom.Suspect, symptom.Start, symptom.End}, symptom.Sign.IsOfPath() && symptom.Start == symptom.LastStart
		position, found := positions[key]
		if !found || !isOneInterval {
			if isOneInterval {
				positions[key] = len(joined)
			}
			joined = append(joined, symptom)
			continue
		}
		first := &joined[position]
		first.RequestCount, first.OpenCount = first.RequestCount+symptom.RequestCount, first.OpenCount+symptom.OpenCount
		first.LastTime, first.Values = symptom.LastTime, append(first.Values, symptom.Values...)
	}
	return joined
}
