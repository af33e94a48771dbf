package score

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxExamples is the number of violations of one kind that a report describes.
const maxExamples = 5

// Report holds the counts of any number of answers. The zero value is empty.
type Report struct {
	Metrics          map[string]Ratio      `json:"metrics"`
	ViolationCount   int                   `json:"violation_count"`
	Violations       map[string]Violations `json:"violations,omitempty"` // by kind
	CauseCalibration Calibration           `json:"cause_calibration"`
	LinkCalibration  Calibration           `json:"link_calibration"`
	StepCalibration  Calibration           `json:"step_calibration"`
	TraceCalibration Calibration           `json:"trace_calibration"`
}

// Violations counts the violations of one kind, and describes the first few.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Ratio is Count successes in Total trials.
type Ratio struct{ Count, Total int }

func newTrial(success bool) Ratio {
	if success {
		return Ratio{1, 1}
	}
	return Ratio{0, 1}
}

// Add returns the ratio over the trials of both r and other.
func (r Ratio) Add(other Ratio) Ratio { return Ratio{r.Count + other.Count, r.Total + other.Total} }

// AddTrial counts one more trial.
func (r *Ratio) AddTrial(success bool) { *r = r.Add(newTrial(success)) }

// Share returns Count over Total, or 0 without trials.
func (r Ratio) Share() float64 { return float64(r.Count) / float64(max(r.Total, 1)) }

// FormatPercent returns the share in percent, or "-" without trials.
func (r Ratio) FormatPercent() string {
	if r.Total == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f%%", 100*r.Share())
}

func (r Ratio) String() string { return fmt.Sprintf("%s (%d/%d)", r.FormatPercent(), r.Count, r.Total) }

// MarshalJSON implements json.Marshaler.
func (r Ratio) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"count": r.Count, "total": r.Total, "share": r.Share()})
}

// binLimits are the lowest confidences of the calibration bins.
var binLimits = [...]float64{0, 0.2, 0.4, 0.6, 0.7, 0.8, 0.9, 0.95, 0.99, 0.999}

// Calibration compares stated confidence with the share that is right, by range of confidence.
type Calibration [len(binLimits)]Bin

// Bin holds the claims from MinConfidence up to the next bin's.
type Bin struct {
	MinConfidence float64 `json:"min_confidence"`
	ConfidenceSum float64 `json:"confidence_sum"`
	Right         Ratio   `json:"right"`
}

// MeanConfidence returns the mean stated confidence.
func (b Bin) MeanConfidence() float64 { return b.ConfidenceSum / float64(max(b.Right.Total, 1)) }

func (c *Calibration) addClaim(confidence float64, right bool) {
	selected := &c[0]
	for i, limit := range binLimits {
		c[i].MinConfidence = limit
		if confidence >= limit {
			selected = &c[i]
		}
	}
	selected.ConfidenceSum += confidence
	selected.Right.AddTrial(right)
}

func (c *Calibration) mergeBins(other *Calibration) {
	for i, bin := range other {
		c[i] = Bin{binLimits[i], c[i].ConfidenceSum + bin.ConfidenceSum, c[i].Right.Add(bin.Right)}
	}
}

func (r *Report) countTrial(metric string, success bool) { r.addRatio(metric, newTrial(success)) }

// countClaim counts a statement that was made with confidence.
func (r *Report) countClaim(confidentMetric, wrongMetric string, calibration *Calibration, confidence float64, right bool) {
	calibration.addClaim(confidence, right)
	r.countTrial(confidentMetric, confidence >= ConfidenceThreshold)
	if confidence >= ConfidenceThreshold {
		r.countTrial(wrongMetric, !right)
	} else {
		r.addRatio(wrongMetric, Ratio{}) // The JSON report has wrongMetric as 0 of 0 if no statement is confident.
	}
}

func (r *Report) addRatio(metric string, ratio Ratio) {
	if r.Metrics == nil {
		r.Metrics = map[string]Ratio{}
	}
	r.Metrics[metric] = r.Metrics[metric].Add(ratio)
}

func (r *Report) addViolation(kind, description string) {
	r.mergeViolations(kind, Violations{1, []string{description}})
}

func (r *Report) mergeViolations(kind string, added Violations) {
	if r.Violations == nil {
		r.Violations = map[string]Violations{}
	}
	examples := append(r.Violations[kind].Examples, added.Examples...)
	r.Violations[kind] = Violations{r.Violations[kind].Count + added.Count, examples[:min(len(examples), maxExamples)]}
	r.ViolationCount += added.Count
}

// Merge adds the counts of other to r.
func (r *Report) Merge(other *Report) {
	for metric, ratio := range other.Metrics {
		r.addRatio(metric, ratio)
	}
	for kind, violations := range other.Violations {
		r.mergeViolations(kind, violations)
	}
	r.CauseCalibration.mergeBins(&other.CauseCalibration)
	r.LinkCalibration.mergeBins(&other.LinkCalibration)
	r.StepCalibration.mergeBins(&other.StepCalibration)
	r.TraceCalibration.mergeBins(&other.TraceCalibration)
}

// ListOptionalMetrics returns those of OptionalMetricNames that have trials.
func (r *Report) ListOptionalMetrics() []string {
	return slices.DeleteFunc(slices.Clone(OptionalMetricNames), func(metric string) bool { return r.Metrics[metric].Total == 0 })
}

// String returns the calibration table, the metrics and the violations.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-12s", "confidence")
	for _, name := range []string{"causes", "steps", "traces", "links"} {
		fmt.Fprintf(&text, " %9s %8s %8s", name, "stated", "right")
	}
	text.WriteByte('\n')
	for i, limit := range binLimits {
		fmt.Fprintf(&text, "from %-7g", limit)
		for _, bin := range []Bin{r.CauseCalibration[i], r.StepCalibration[i], r.TraceCalibration[i], r.LinkCalibration[i]} {
			fmt.Fprintf(&text, " %9d %7.2f%% %8s", bin.Right.Total, 100*bin.MeanConfidence(), bin.Right.FormatPercent())
		}
		text.WriteByte('\n')
	}
	text.WriteByte('\n')
	for _, metric := range slices.Concat(MetricNames, r.ListOptionalMetrics()) {
		fmt.Fprintf(&text, "%-24s %v\n", metric, r.Metrics[metric])
	}
	fmt.Fprintf(&text, "%-24s %d\n", "violations", r.ViolationCount)
	for _, kind := range slices.Sorted(maps.Keys(r.Violations)) {
		fmt.Fprintf(&text, "  %s: %d\n", kind, r.Violations[kind].Count)
		for _, example := range r.Violations[kind].Examples {
			fmt.Fprintf(&text, "    %q\n", example)
		}
	}
	return text.String()
}
