package search

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/search/index"
)

const (
	// maxCauseCounts limits Result.Causes.
	maxCauseCounts = 200
	// maxUnindexedHosts is the number of hosts above which the ranges that are not indexed are named for AllHosts.
	maxUnindexedHosts = 16
)

// Result is the outcome of a search. Its counts cover the whole window, and Findings one page of it.
type Result struct {
	ModelVersion string           `json:"model_version"`    // at the end of the window
	Models       []ModelRange     `json:"models,omitempty"` // if several apply in the window; earliest first
	Status       trace.Status     `json:"status"`
	Start        trace.Time       `json:"start"`
	End          trace.Time       `json:"end"`
	Missing      []trace.Missing  `json:"missing"`
	Total        int64            `json:"total"`
	Types        []TypeCount      `json:"types"`      // largest first
	Components   []ComponentCount `json:"components"` // largest first; see index.Group
	Causes       []CauseCount     `json:"causes"`     // largest first; at most maxCauseCounts
	Findings     []Finding        `json:"findings"`   // earliest first
	NextCursor   string           `json:"next_cursor,omitempty"`
	Histogram    Histogram        `json:"histogram"`
	Hosts        []HostTraffic    `json:"hosts"`
}

// ModelRange is a part of a window, and the model under which its findings were found.
type ModelRange struct {
	Version string     `json:"version"`
	Start   trace.Time `json:"start"`
	End     trace.Time `json:"end"`
}

// Finding is one failure, timeout, unanswered call, reset or stopped periodic message.
type Finding struct {
	Trace           string            `json:"trace,omitempty"` // opens the message's trace; a reset has none
	Time            trace.Time        `json:"time"`            // raw, on the clock of Host
	Host            string            `json:"host"`            // whose tap saw it
	Kind            string            `json:"kind"`
	Possible        bool              `json:"possible,omitempty"` // a situation without the finding gives the same captures
	Type            string            `json:"type"`
	From            string            `json:"from"` // a host, if the wire names no component
	To              string            `json:"to"`
	Fields          map[string]any    `json:"fields,omitempty"` // of a reply, including those of its call
	ValueNames      map[string]string `json:"value_names,omitempty"`
	ConnectionError string            `json:"connection_error,omitempty"` // why an unanswered call has no reply, if a packet shows it
	DurationNS      int64             `json:"duration_ns,omitempty"`      // see index.Kind
	Cause           *FindingCause     `json:"cause,omitempty"`

	position index.Position
}

// Cause is a kind of origin. Type is empty if it is not described, and Component if it is not identified.
type Cause struct {
	Type      string `json:"type"`
	Component string `json:"component"` // the sender of a failure message, or the callee of a failed call
	Outcome   string `json:"outcome"`   // one of index.OutcomeNames
	// Unresolved says that this is only the last known failure of the chain, which may continue at its sender.
	Unresolved bool `json:"unresolved,omitempty"`
}

// FindingCause is the most probable origin of one finding.
type FindingCause struct {
	Cause
	Label string `json:"label"`
}

// CauseCount summarizes the findings that have one cause.
type CauseCount struct {
	Cause
	Count   int64      `json:"count"`
	First   trace.Time `json:"first"`
	Last    trace.Time `json:"last"`
	Example string     `json:"example"` // the Finding.Trace of the first
}

// TypeCount counts the findings of one kind and message type.
type TypeCount struct {
	Kind  string `json:"kind"`
	Type  string `json:"type"`
	Count int64  `json:"count"`
}

// ComponentCount counts the findings that one component is responsible for.
type ComponentCount struct {
	Component string `json:"component"`
	Count     int64  `json:"count"`
}

// Histogram counts findings over time.
type Histogram struct {
	Start    trace.Time         `json:"start"`
	BucketNS int64              `json:"bucket_ns"`
	Counts   map[string][]int64 `json:"counts"` // by kind, for the kinds that occur
}

// HostTraffic is what one tap saw in the seconds that overlap the window, whatever the filters.
type HostTraffic struct {
	Host         string     `json:"host"`
	MessageCount int64      `json:"message_count"`
	HoleCount    int64      `json:"hole_count"`
	LastMessage  trace.Time `json:"last_message,omitzero"` // the last that the host sent
}

// resultBuilder merges the tallies of several models by name.
type resultBuilder struct {
	scan       *index.Scan
	result     Result
	types      map[TypeCount]int64
	components map[string]int64
	causes     map[Cause]index.CauseCount
	traffic    map[string]index.Traffic
	missing    []timeline.Missing
	scanned    []timeline.Range
	extents    map[string]timeline.Range
	symptoms   []*incident.Symptom
	parts      []workPart
}

func newResultBuilder(scan *index.Scan, extents map[string]timeline.Range) *resultBuilder {
	histogramStart := trace.Time(scan.Span.Start - scan.Span.Start%scan.BucketLength)
	return &resultBuilder{
		scan:       scan,
		extents:    extents,
		types:      map[TypeCount]int64{},
		components: map[string]int64{},
		causes:     map[Cause]index.CauseCount{},
		traffic:    map[string]index.Traffic{},
		result: Result{
			Status: trace.Complete, Start: trace.Time(scan.Span.Start), End: trace.Time(scan.Span.End),
			Types: []TypeCount{}, Components: []ComponentCount{}, Findings: []Finding{}, Hosts: []HostTraffic{},
			Histogram: Histogram{histogramStart, scan.BucketLength, map[string][]int64{}},
		},
	}
}

// addPart adds the tally of the scanned blocks. Parts are added in time order.
func (b *resultBuilder) addPart(part modelPart, tally *index.Tally, scanned map[index.Block]storedBlock) {
	m := part.store.Model
	b.result.ModelVersion = m.Version()
	b.result.Models = append(b.result.Models, ModelRange{m.Version(), trace.Time(part.span.Start), trace.Time(part.span.End)})
	clipBlock := func(block index.Block) timeline.Range { return block.Range().Intersect(part.span) }
	for block := range scanned {
		b.scanned = append(b.scanned, clipBlock(block))
	}
	b.missing = append(b.missing, mergeDependencies(scanned, clipBlock)...)
	b.addOuterMissing(part.span, tally.Pending, scanned)
	for key, count := range tally.Types {
		b.result.Total += count
		b.types[TypeCount{Kind: key.Kind.String(), Type: getType(m, key.Type).Name}] += count
	}
	for component, count := range tally.Components {
		if count > 0 {
			b.components[m.Deployment.Components[component].Name] += count
		}
	}
	addCauses(b.causes, m, tally)
	if b.scan.ListsSymptoms {
		b.addSymptoms(part, tally, scanned)
	}
	for host, traffic := range tally.Traffic {
		name := m.Deployment.Hosts[host].Name
		traffic.Add(b.traffic[name])
		b.traffic[name] = traffic
	}
	for position := range tally.Findings {
		b.result.Findings = append(b.result.Findings, describeFinding(m, &tally.Findings[position]))
	}
	b.addBuckets(tally, b.scan.BucketAt(part.span.Start))
}

// addOuterMissing adds the absent coverage outside span on which its findings depend: that in its margins, and the pending
// ranges of its tally. The time before a host's first capture and after its last merely ends a search, as in a query.
func (b *resultBuilder) addOuterMissing(span timeline.Range, pending []timeline.Missing, scanned map[index.Block]storedBlock) {
	for _, missing := range pending {
		if missing.Reason == timeline.NotCaptured {
			missing.Range = missing.Intersect(b.extents[missing.Host])
		}
		b.missing = append(b.missing, missing)
	}
	addMargin := func(stored storedBlock, margin timeline.Range) {
		for _, missing := range stored.Missing {
			if missing.Range = stored.getRange(missing).Intersect(margin); missing.IsUnreadable() {
				b.missing = append(b.missing, missing)
			}
		}
	}
	addMargin(scanned[index.BlockAt(span.Start)], timeline.Range{Start: span.Start - index.Lookahead, End: span.Start})
	addMargin(scanned[index.BlockAt(span.End-1)], timeline.Range{Start: span.End, End: span.End + index.Lookahead})
}

// addCauses adds the causes of a tally under m to counts.
func addCauses(counts map[Cause]index.CauseCount, m *model.Model, tally *index.Tally) {
	for key, added := range tally.Causes {
		cause := describeCause(m, key)
		count := counts[cause]
		count.Add(*added)
		counts[cause] = count
	}
}

func (b *resultBuilder) listCauses() []CauseCount {
	causes := []CauseCount{}
	for cause, count := range b.causes {
		causes = append(causes, CauseCount{
			Cause:   cause,
			Count:   count.Count,
			First:   trace.Time(count.First.Time),
			Last:    trace.Time(count.LastTime),
			Example: count.First.String(),
		})
	}
	slices.SortFunc(causes, func(a, b CauseCount) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Example, b.Example))
	})
	return causes[:min(len(causes), maxCauseCounts)]
}

// addBuckets adds the buckets of tally to those of the result from firstBucket on.
func (b *resultBuilder) addBuckets(tally *index.Tally, firstBucket int) {
	series := b.result.Histogram.Counts
	for bucket, counts := range tally.Buckets {
		for kind, name := range index.KindNames {
			if counts[kind] == 0 {
				continue
			}
			if series[name] == nil {
				series[name] = make([]int64, b.scan.BucketAt(b.scan.Span.End-1)+1)
			}
			series[name][firstBucket+bucket] += counts[kind]
		}
	}
}

// generalizeUnindexed applies maxUnindexedHosts to missing, which is normalized like the result.
func generalizeUnindexed(missing []timeline.Missing) []timeline.Missing {
	hosts := map[string]bool{}
	for _, absent := range missing {
		if absent.Reason == NotIndexed {
			hosts[absent.Host] = true
		}
	}
	for position := range missing {
		if missing[position].Reason == NotIndexed && len(hosts) > maxUnindexedHosts {
			missing[position].Host = AllHosts
		}
	}
	return timeline.NormalizeMissing(missing)
}

// IsIndexing reports whether a repetition of the search will cover more of its window.
func (r *Result) IsIndexing() bool {
	return slices.ContainsFunc(r.Missing, func(missing trace.Missing) bool { return missing.Reason == string(NotIndexed) })
}

// buildResult names every instant that is neither scanned nor uncaptured as not indexed.
func (b *resultBuilder) buildResult(uncaptured []timeline.Missing) *Result {
	result := &b.result
	if len(result.Models) == 1 {
		result.Models = nil
	}
	for _, missing := range uncaptured {
		b.missing = append(b.missing, missing)
		b.scanned = append(b.scanned, missing.Range)
	}
	for _, span := range timeline.SubtractRanges([]timeline.Range{b.scan.Span}, b.scanned) {
		b.missing = append(b.missing, timeline.Missing{Host: AllHosts, Range: span, Reason: NotIndexed})
	}
	result.Missing = trace.ConvertMissing(generalizeUnindexed(timeline.NormalizeMissing(b.missing)))
	if len(result.Missing) > 0 {
		result.Status = trace.Partial
	}
	if pageLength := b.scan.Limit - 1; len(result.Findings) > pageLength {
		result.Findings = result.Findings[:pageLength]
		result.NextCursor = formatCursor(result.Findings[pageLength-1].position)
	}
	for entry, count := range b.types {
		result.Types = append(result.Types, TypeCount{entry.Kind, entry.Type, count})
	}
	slices.SortFunc(result.Types, func(a, b TypeCount) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Kind, b.Kind))
	})
	for _, name := range slices.Sorted(maps.Keys(b.components)) {
		result.Components = append(result.Components, ComponentCount{name, b.components[name]})
	}
	slices.SortStableFunc(result.Components, func(a, b ComponentCount) int { return cmp.Compare(b.Count, a.Count) })
	for _, name := range slices.Sorted(maps.Keys(b.traffic)) {
		if traffic := b.traffic[name]; traffic != (index.Traffic{}) {
			result.Hosts = append(result.Hosts, HostTraffic{
				Host:         name,
				MessageCount: traffic.MessageCount,
				HoleCount:    traffic.HoleCount,
				LastMessage:  trace.Time(traffic.LastMessage),
			})
		}
	}
	result.Causes = b.listCauses()
	return result
}
