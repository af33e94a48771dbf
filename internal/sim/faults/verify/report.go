package verify

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Rule is one checked consequence of a promise.
type Rule string

// The rules.
const (
	LostSegment    Rule = "lost-segment"    // P1
	CopiesRestored Rule = "copies-restored" // P1
	LostHold       Rule = "lost-hold"
	Resend         Rule = "resend"          // P2
	Duplicate      Rule = "duplicate"       // P2
	SilentLoss     Rule = "silent-loss"     // P3
	TraceInvariant Rule = "trace-invariant" // P3 to P6
	WrongAnswer    Rule = "wrong-answer"    // P7 and P8
	WrongSearch    Rule = "wrong-search"
	WrongTimeline  Rule = "wrong-timeline"
	WrongExport    Rule = "wrong-export"
	WrongInference Rule = "wrong-inference" // by the ground truth
	DeletedData    Rule = "deleted-data"    // expired or removed time is served
	StaleModel     Rule = "stale-model"     // P7
	WrongMissing   Rule = "wrong-missing"   // P8
	Availability   Rule = "availability"    // P8
	QueryTime      Rule = "query-time"      // P8
	RecoveryTime   Rule = "recovery-time"
	Balance        Rule = "balance"
	BadInput       Rule = "bad-input"
	RefusalTime    Rule = "refusal-time"
	Process        Rule = "process"    // a process exited by itself, or exceeded its memory
	Incomplete     Rule = "incomplete" // the run could not be finished, or recorded too little
)

// The keys in Report.Counts that show whether a run has tested anything.
const (
	ComparedTraces   = "traces compared with the oracle"
	ComparedFindings = "findings compared with the oracle"
	ComparedVisits   = "timeline visits compared with the oracle"
	VerifiedBundles  = "bundles verified"
	TrueSelections   = "messages selected by the ground truth"
	StoredTiles      = "final tiles from stored decisions"
)

// The names of the samples.
const (
	queryDuration       = "query (s)"
	acknowledgementStop = "acknowledgement stop after a death (s)"
	repairDuration      = "death to three copies (s)"
	refusalDuration     = "refusal of bad input (s)"
	collectorMemory     = "collector peak memory (MiB)"
	hostSkew            = "busiest host over the mean"
	imbalance           = "busiest collector over the mean"
)

// maxExampleCount is the number of violations of one rule that a run describes.
const maxExampleCount = 3

// Report is the result of one run, or the sum of many.
type Report struct {
	Violations map[Rule]int         `json:"violations"`
	Examples   []string             `json:"examples"` // of the violations
	Faults     map[string]int       `json:"faults"`   // by kind
	Counts     map[string]int       `json:"counts"`
	Samples    map[string][]float64 `json:"samples"`
}

// NewReport returns an empty report.
func NewReport() *Report {
	return &Report{
		Violations: map[Rule]int{}, Faults: map[string]int{}, Counts: map[string]int{}, Samples: map[string][]float64{},
	}
}

// AddViolation counts a violation of rule.
func (r *Report) AddViolation(rule Rule, format string, args ...any) {
	r.Violations[rule]++
	if r.Violations[rule] <= maxExampleCount {
		r.Examples = append(r.Examples, string(rule)+": "+fmt.Sprintf(format, args...))
	}
}

func (r *Report) addSample(name string, value float64) {
	r.Samples[name] = append(r.Samples[name], value)
}

// CountViolations returns the number of violations of all rules.
func (r *Report) CountViolations() (total int) {
	for _, count := range r.Violations {
		total += count
	}
	return total
}

// Merge adds other to r, and prefixes its examples with label.
func (r *Report) Merge(label string, other *Report) {
	addCounts(r.Violations, other.Violations)
	addCounts(r.Faults, other.Faults)
	addCounts(r.Counts, other.Counts)
	for _, example := range other.Examples {
		r.Examples = append(r.Examples, label+": "+example)
	}
	for name, values := range other.Samples {
		r.Samples[name] = append(r.Samples[name], values...)
	}
}

func addCounts[Key comparable](sums, counts map[Key]int) {
	for key, count := range counts {
		sums[key] += count
	}
}

func (r *Report) String() string {
	var text strings.Builder
	for _, example := range r.Examples {
		fmt.Fprintln(&text, example)
	}
	writeCounts(&text, "fault ", r.Faults)
	writeCounts(&text, "", r.Counts)
	for _, name := range slices.Sorted(maps.Keys(r.Samples)) {
		values := slices.Sorted(slices.Values(r.Samples[name]))
		fmt.Fprintf(&text, "%-44s median %.4g, p99 %.4g, maximum %.4g of %d\n", name,
			values[len(values)/2], values[len(values)*99/100], values[len(values)-1], len(values))
	}
	writeCounts(&text, "violation ", r.Violations)
	writeCounts(&text, "", map[string]int{"violations": r.CountViolations()})
	return text.String()
}

func writeCounts[Key ~string](text *strings.Builder, prefix string, counts map[Key]int) {
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(text, "%-44s %d\n", prefix+string(key), counts[key])
	}
}
