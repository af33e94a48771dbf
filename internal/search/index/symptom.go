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
	// MinRefusalCount is the least number of one component's refusals in a block that has symptoms, unless they are most of its work.
	// Most components refuse less.
	MinRefusalCount = 10
	// minValueShare is the inverse of the least share of a symptom's requests that a listed value has.
	minValueShare = 4
)

// Symptom summarizes the requests that met one Suspect, and whose first findings lie in one SymptomLength.
type Symptom struct {
	Suspect
	// RequestCount counts a request once for each suspect that it met. Previous has those that all of them met before.
	RequestCount int64
	Previous     PreviousSuspects
	// Start and End are the least and the greatest of their attributions, without the open ends. OpenCount counts those.
	Start, End, OpenCount int64
	// LastStart is the greatest start of an attribution, and FirstTime and LastTime are those of the findings.
	LastStart, FirstTime, LastTime int64
	// ClockOffset, for NoReply, is by how much the clock of Host is ahead of that of Start and End. It is 0 if that host has no finding.
	ClockOffset int64
	// IsLateAtCallee, for NoReply, says that the tap of Host shows a late reply to most of the calls. Their path is then not the reason.
	IsLateAtCallee bool
	// IsUndelivered, for NoReply, says that the network has lost or delayed most of the calls or their replies, as the tap of Host shows.
	IsUndelivered bool
	// IsPending says that these are no failed requests, but calls that their caller has awaited far longer than usual, from Start to End.
	IsPending bool
	Example   stitch.Locator // the first finding
	Values    []FieldCount   // may repeat a value

	requests []countedRequest // only until it is stored
}

// PreviousSuspects holds the last few suspects that a request has met, sorted by compareRepliers. Its unused elements are noReplier.
type PreviousSuspects [4]Replier

func newPreviousSuspects(suspects []Replier) (previous PreviousSuspects) {
	for position := copy(previous[:], suspects[max(0, len(suspects)-len(previous)):]); position < len(previous); position++ {
		previous[position] = noReplier
	}
	slices.SortFunc(previous[:], compareRepliers)
	return previous
}

// ListSuspects returns the used elements of p.
func (p *PreviousSuspects) ListSuspects() []Replier {
	suspects := p[:]
	for len(suspects) > 0 && suspects[0] == noReplier {
		suspects = suspects[1:]
	}
	return suspects
}

// countedRequest is the first finding that a request has for one suspect.
type countedRequest struct {
	*Finding
	previous                                 PreviousSuspects // see Symptom.Previous
	isLateAtCallee, isUndelivered, isPending bool
}

// FieldValue is a value of the fields with one name, as a trace shows it.
type FieldValue struct{ Name, Value, ValueName string }

// FieldCount counts the requests that have a value.
type FieldCount struct {
	FieldValue
	Count int64
}

// requestKey identifies a request. Refusals are apart, since the usual ones are no incident.
type requestKey struct {
	request   messageRef
	isRefusal bool
}

// requestCounter counts each request once for each suspect.
type requestCounter struct {
	requests requestIndex
	suspects map[requestKey][]Replier // in time order
}

// countRequest reports whether the request of run meets suspect for the first time, and returns those that it has met before.
func (c *requestCounter) countRequest(run *RunLinks, suspect Suspect) (isNew bool, previous PreviousSuspects) {
	key, own := requestKey{c.requests.findRequest(run.Trigger), suspect.Sign == Refusal}, Replier{suspect.Host, suspect.Component}
	earlier := c.suspects[key]
	if slices.Contains(earlier, own) {
		return false, previous
	}
	if c.suspects[key] = append(earlier, own); key.isRefusal { // the incident of a failed call can include its caller's refusals
		earlier = slices.DeleteFunc(slices.Concat(c.suspects[requestKey{key.request, false}], earlier), func(other Replier) bool { return other == own })
	}
	return true, newPreviousSuspects(earlier)
}

// listRequests returns the first finding of each request and suspect, in time order, with its final attribution. A request that has
// met its suspect before the block counts in that earlier block. The pending calls follow them.
func (r *rollup) listRequests(findings []Finding, known tapFindingIndex) (requests []countedRequest) {
	waits, counter := r.indexWaits(), requestCounter{r.indexRequests(), map[requestKey][]Replier{}}
	resolve := func(attribution Attribution) Attribution {
		if attribution = r.locateHandshakeFault(waits.resolveAttribution(attribution), known); attribution.Sign.IsOfPath() && attribution.Sign != IgnoredHandshake {
			attribution.Component = deployment.UnknownComponent
		}
		return attribution
	}
	start := r.block.Range().Start
	var earlier []Finding
	for _, tapFindings := range known {
		for _, tapFinding := range tapFindings {
			origin := &tapFinding.Origin
			if tapFinding.Time < start && !tapFinding.isRecovered && origin.Attribution.Sign != NoSign &&
				(tapFinding.Outbound || !r.rules.hasTap(tapFinding.Peer)) {
				earlier = append(earlier, *tapFinding.Finding)
			}
		}
	}
	for _, finding := range sortByPosition(earlier) {
		counter.countRequest(&finding.Origin.Run, resolve(finding.Origin.Attribution).Suspect)
	}
	for _, finding := range sortByPosition(findings) {
		origin := &finding.Origin
		if origin.Attribution = resolve(origin.Attribution); origin.Attribution.Sign == NoSign {
			continue
		}
		isNew, previous := counter.countRequest(&origin.Run, origin.Attribution.Suspect)
		if isNew && origin.Run.FirstFailure >= start-wire.MaxSkew { // known has no earlier finding
			requests = append(requests, countedRequest{finding, previous, waits.isLateAtCallee(origin.Attribution), r.isUndelivered(origin.Attribution, known), false})
		}
	}
	return append(requests, r.listPendingCalls(waits)...)
}

// summarizeSymptoms returns the symptoms of the findings of a block, adds their refusals to work, and clears their attributions.
func (r *rollup) summarizeSymptoms(findings []Finding, known tapFindingIndex, work *workCounter) []Symptom {
	requests := r.listRequests(findings, known)
	refusalCounts := map[deployment.ComponentIndex]int{}
	for _, request := range requests {
		if suspect := request.Origin.Attribution.Suspect; suspect.Sign == Refusal {
			refusalCounts[suspect.Component]++
			addCount(work.refusals, Replier{suspect.Host, suspect.Component}, request.Time/SymptomLength%IntervalsPerBlock, 1)
		}
	}
	isRefusing := map[Replier]bool{}
	for replier := range work.refusals {
		if replier.Host == deployment.UnknownHost && replier.Component == deployment.UnknownComponent {
			continue
		}
		var total Work
		for _, part := range work.getSeries(replier) {
			total.Add(part)
		}
		isRefusing[replier] = refusalCounts[replier.Component] >= MinRefusalCount || 2*total.RefusalCount > total.ReplyCount+total.IndirectCount
	}
	type symptomKey struct {
		Suspect
		previous  PreviousSuspects
		interval  int64
		isPending bool
	}
	var keys []symptomKey
	members := map[symptomKey][]countedRequest{}
	for _, request := range requests {
		key := symptomKey{request.Origin.Attribution.Suspect, request.previous, request.Time / SymptomLength, request.isPending}
		if key.Sign == Refusal && !isRefusing[Replier{key.Host, key.Component}] {
			continue
		}
		if members[key] == nil {
			keys = append(keys, key)
		}
		members[key] = append(members[key], request)
	}
	var symptoms []Symptom
	for _, key := range keys {
		symptom := newSymptom(r.rules.Model, members[key])
		symptom.ClockOffset = measureClockOffset(members[key], known)
		symptoms = append(symptoms, symptom)
	}
	for index := range findings {
		findings[index].Origin.Attribution, findings[index].Origin.Run = Attribution{}, RunLinks{}
	}
	return symptoms
}

// measureClockOffset returns Symptom.ClockOffset from the first of requests whose unanswered call both taps have. Nothing has blocked its
// flow, so its two times differ by little more than the clocks do.
func measureClockOffset(requests []countedRequest, known tapFindingIndex) int64 {
	for _, request := range requests {
		if call := &request.Origin.Attribution; call.Sign == NoReply && call.CallKey != 0 {
			if received := known.findNearest(tapFindingKey{call.CallKey, Unanswered}, call.Start, false); received != nil {
				return received.Time - call.Start
			}
		}
	}
	return 0
}

func sortByPosition(findings []Finding) []*Finding {
	sorted := make([]*Finding, len(findings))
	for index := range findings {
		sorted[index] = &findings[index]
	}
	slices.SortFunc(sorted, func(a, b *Finding) int { return a.Position().Compare(b.Position()) })
	return sorted
}

// newSymptom summarizes requests, which are in time order and have one Suspect and the same previous ones.
func newSymptom(m *model.Model, requests []countedRequest) Symptom {
	first := &requests[0].Origin.Attribution
	symptom := Symptom{
		Suspect: first.Suspect, RequestCount: int64(len(requests)), Previous: requests[0].previous, Start: first.Start,
		Example: requests[0].GetLocator(), IsPending: requests[0].isPending, requests: requests,
	}
	counts, lateCount, undeliveredCount := map[FieldValue]int64{}, int64(0), int64(0)
	for _, finding := range requests {
		lateCount += convertFlag(finding.isLateAtCallee)
		undeliveredCount += convertFlag(finding.isUndelivered)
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
				counts[FieldValue{field.Name, field.FormatValue(value), field.ValueNames[value.Number]}]++
			}
		}
	}
	symptom.IsLateAtCallee, symptom.IsUndelivered = 2*lateCount > symptom.RequestCount, 2*undeliveredCount > symptom.RequestCount
	for _, value := range slices.SortedFunc(maps.Keys(counts), FieldValue.Compare) {
		if counts[value]*minValueShare >= symptom.RequestCount {
			symptom.Values = append(symptom.Values, FieldCount{value, counts[value]})
		}
	}
	return symptom
}

// Compare orders values by name.
func (v FieldValue) Compare(other FieldValue) int {
	return cmp.Or(cmp.Compare(v.Name, other.Name), cmp.Compare(v.Value, other.Value), cmp.Compare(v.ValueName, other.ValueName))
}

// The flags of a stored Symptom.
const (
	lateAtCalleeFlag = 1 << iota
	undeliveredFlag
	pendingFlag
)

func encodeSymptoms(symptoms []Symptom, start int64) (section []byte) {
	for _, symptom := range symptoms {
		section = appendIntegers(appendSuspect(section, symptom.Suspect), symptom.RequestCount, symptom.Start-start, symptom.End-start,
			symptom.OpenCount, symptom.LastStart-start, int64(len(symptom.Previous.ListSuspects())))
		for _, suspect := range symptom.Previous.ListSuspects() {
			section = appendIntegers(section, int64(suspect.Host), int64(suspect.Component))
		}
		section = appendIntegers(section, symptom.ClockOffset,
			convertFlag(symptom.IsLateAtCallee)*lateAtCalleeFlag|convertFlag(symptom.IsUndelivered)*undeliveredFlag|convertFlag(symptom.IsPending)*pendingFlag,
			int64(symptom.Example.Host), symptom.Example.Time-start, int64(symptom.Example.Hash), int64(len(symptom.Values)))
		for _, value := range symptom.Values {
			section = appendIntegers(appendString(appendString(appendString(section, value.Name), value.Value), value.ValueName), value.Count)
		}
		previous := symptom.Example.Time
		for _, request := range symptom.requests {
			section, previous = appendIntegers(section, request.Time-previous), request.Time
		}
	}
	return section
}

// decodeSymptoms returns the symptoms of a section of the block at start that have a finding in span, with the counts of span.
func decodeSymptoms(section []byte, start int64, span timeline.Range, limits *dimensions) (symptoms []Symptom, err error) {
	d := decoder{varint.NewReader(section)}
	for d.Len() > 0 {
		symptom := Symptom{
			Suspect: d.readSuspect(limits), RequestCount: int64(d.readLength()), Start: start + d.ReadSigned(), End: start + d.ReadSigned(),
			OpenCount: d.ReadSigned(), LastStart: start + d.ReadSigned(), Previous: d.readPreviousSuspects(limits), ClockOffset: d.ReadSigned(),
		}
		flags := d.ReadSigned()
		symptom.IsLateAtCallee, symptom.IsUndelivered, symptom.IsPending = flags&lateAtCalleeFlag != 0, flags&undeliveredFlag != 0, flags&pendingFlag != 0
		symptom.Example = stitch.Locator{
			Host: deployment.HostIndex(max(0, d.readIndex(limits.hostCount))), Time: start + d.ReadSigned(), Hash: uint64(d.ReadSigned()),
		}
		for range d.readLength() {
			symptom.Values = append(symptom.Values, FieldCount{FieldValue{d.readString(), d.readString(), d.readString()}, d.ReadSigned()})
		}
		if d.readRequests(&symptom, span); symptom.RequestCount > 0 {
			symptoms = append(symptoms, symptom)
		}
	}
	return joinBlockedSymptoms(symptoms), d.getError()
}

func (d *decoder) readPreviousSuspects(limits *dimensions) PreviousSuspects {
	suspects := make([]Replier, 0, len(PreviousSuspects{}))
	for range d.readLength() {
		suspects = append(suspects, d.readReplier(limits))
	}
	return newPreviousSuspects(suspects)
}

// readRequests reads the times of the requests of symptom, and removes those outside span from its counts.
func (d *decoder) readRequests(symptom *Symptom, span timeline.Range) {
	storedCount, time := symptom.RequestCount, symptom.Example.Time
	symptom.RequestCount = 0
	for range storedCount {
		if time += d.ReadSigned(); span.Contains(time) {
			symptom.RequestCount++
			symptom.FirstTime, symptom.LastTime = cmp.Or(symptom.FirstTime, time), time
		}
	}
	if removedCount := storedCount - symptom.RequestCount; removedCount > 0 {
		symptom.OpenCount = min(symptom.OpenCount, symptom.RequestCount)
		for index := range symptom.Values {
			symptom.Values[index].Count = max(0, symptom.Values[index].Count-removedCount)
		}
	}
}

// joinBlockedSymptoms joins the symptoms of one block whose requests all met the same blocked interval. Those of a long outage then
// grow with its blocks, and not with its seconds. symptoms are in time order.
func joinBlockedSymptoms(symptoms []Symptom) []Symptom {
	type intervalKey struct {
		Suspect
		previous   PreviousSuspects
		start, end int64
	}
	joined, positions := symptoms[:0], map[intervalKey]int{}
	for _, symptom := range symptoms {
		key, isOneInterval := intervalKey{symptom.Suspect, symptom.Previous, symptom.Start, symptom.End},
			symptom.Sign.IsOfPath() && symptom.Start == symptom.LastStart && !symptom.IsPending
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
