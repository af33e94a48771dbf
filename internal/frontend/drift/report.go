package drift

import (
	"cmp"
	"slices"

	"kilntrace/internal/frontend/drift/payload"
	"kilntrace/internal/model"
)

// The thresholds of a finding.
const (
	// A flow is unexplained from this share of its messages. Under a current model, capture loss and
	// runs that the solver misses leave a few percent.
	unexplainedPercent = 10
	// A search that is cut short under heavy load leaves more.
	truncatedPercent = 40
	minUnexplained   = 3
	// One stall or loss burst leaves many in one or two tiles, whereas a stale model keeps leaving them.
	minUnexplainedTiles = 3
	minDelaySamples     = 30
	// If a delay is measurable in few executions of its step, those are not typical ones.
	minMeasuredPercent = 10
	// A delay has shifted if its captured and profiled interquartile ranges are disjoint, and their lower quartiles differ
	// by shiftFactor. Load alone stretches the upper half, which the solver calibrates. A captured delay includes
	// the time between the tap and the application, for which it is allowed one median transit time more.
	shiftFactor = 2
	// A copied field differs if mismatchPercent of minCopySamples or more messages have another value.
	minCopySamples  = 30
	mismatchPercent = 90
	// minUndecodedBytes, per packet, is more than joining a stream or a hole leaves undecoded.
	minUndecodedBytes = 4
)

// Report is the result of Check. A message between two checked hosts counts at both.
type Report struct {
	ModelVersion        string             `json:"model_version"`
	CheckedCount        int                `json:"checked"`
	UnexplainedCount    int                `json:"unexplained"`
	UncertainCount      int                `json:"uncertain"` // unexplained, or with a confidence below trace.Confident
	FindingCount        int                `json:"findings"`
	Flows               []FlowReport       `json:"flows"`            // with unexplained messages, most first
	Hosts               []HostReport       `json:"hosts"`            // with undescribed traffic; each is a finding
	Delays              []DelayReport      `json:"delays"`           // of the steps with enough samples
	Faults              []FaultReport      `json:"faults"`           // each is a finding
	Copies              []CopyReport       `json:"field_mismatches"` // each is a finding
	Proposals           []payload.Proposal `json:"proposed_fields"`  // not findings
	HostsWithoutPackets []string           `json:"hosts_without_packets"`
}

// FlowReport counts the messages of one type between two classes.
type FlowReport struct {
	From             string `json:"from"`
	Type             string `json:"type"`
	To               string `json:"to"`
	CheckedCount     int    `json:"checked"`
	UnexplainedCount int    `json:"unexplained"`
	// TruncatedCount counts those of them that a rule may explain, where the solver's search was cut short.
	TruncatedCount int    `json:"search_truncated"`
	Example        string `json:"example"` // an argument for explain --trace
	IsFinding      bool   `json:"finding"`

	checkedTiles, unexplainedTiles map[hostTile]bool
}

func (f *FlowReport) isPersistentlyUnexplained() bool {
	isFrequent := (f.UnexplainedCount-f.TruncatedCount)*100 >= f.CheckedCount*unexplainedPercent ||
		f.UnexplainedCount*100 >= f.CheckedCount*truncatedPercent
	return f.UnexplainedCount >= minUnexplained && isFrequent &&
		len(f.unexplainedTiles) >= min(minUnexplainedTiles, len(f.checkedTiles))
}

// HostReport holds the decode.Counters of one host.
type HostReport struct {
	Host                  string `json:"host"`
	PacketCount           int    `json:"packets"`
	UnknownComponentCount int    `json:"unknown_component_messages"`
	UnknownPeerCount      int    `json:"unknown_address_packets"`
	UnknownTypeCount      int    `json:"unknown_type_messages"`
	UndecodedByteCount    int    `json:"undecoded_bytes"`
}

// FaultReport describes a misconfiguration of the captures or the deployment, with its remedy.
type FaultReport struct {
	Description string   `json:"description"`
	Hosts       []string `json:"hosts"`
}

// CopyReport counts the messages of a step whose Field differs from the Source of which the profile shows it to be a copy.
type CopyReport struct {
	Rule          string `json:"rule"`
	Field         string `json:"field"`
	Source        string `json:"source"`
	SampleCount   int    `json:"samples"`
	MismatchCount int    `json:"mismatches"`
}

// DelayReport compares the median delay of one step, in nanoseconds.
type DelayReport struct {
	Rule           string `json:"rule"`
	Type           string `json:"type"`
	SampleCount    int    `json:"samples"`
	ProfiledMedian int64  `json:"profiled_median_ns"`
	CapturedMedian int64  `json:"captured_median_ns"`
	IsFinding      bool   `json:"finding"`
}

func (r *Report) countFinding(isFinding bool) bool {
	if isFinding {
		r.FindingCount++
	}
	return isFinding
}

func (a *accumulator) buildReport() *Report {
	r := &Report{
		ModelVersion: a.model.Version(), UncertainCount: a.uncertainCount, Flows: []FlowReport{}, Hosts: []HostReport{}, Delays: []DelayReport{},
		Faults: []FaultReport{}, Copies: []CopyReport{}, Proposals: []payload.Proposal{}, HostsWithoutPackets: []string{},
	}
	for _, total := range a.flows {
		r.CheckedCount += total.CheckedCount
		r.UnexplainedCount += total.UnexplainedCount
		if total.UnexplainedCount > 0 {
			total.IsFinding = r.countFinding(total.isPersistentlyUnexplained())
			r.Flows = append(r.Flows, *total)
		}
	}
	slices.SortFunc(r.Flows, func(a, b FlowReport) int {
		return cmp.Or(b.UnexplainedCount-a.UnexplainedCount, cmp.Compare(a.From, b.From), cmp.Compare(a.Type, b.Type),
			cmp.Compare(a.To, b.To))
	})
	a.addTimingFaults()
	a.reportHosts(r)
	for _, rule := range a.model.Rules {
		isShared := false
		isConcurrent := rule.ListConcurrentSteps()
		for step := range model.WalkSteps(rule.Steps) {
			// The wait for a shared call would be mistaken for the delay of the next step.
			isShared = isShared || step.Sharing != nil
			if !isShared {
				a.reportDelay(r, step, isConcurrent[step])
			}
			a.reportCopies(r, step)
		}
	}
	return r
}

// reportDelay compares the delays of step. If it isConcurrent with others, a shorter delay is no finding, since a test
// environment with fewer workers executes them one after another.
func (a *accumulator) reportDelay(r *Report, step *model.Step, isConcurrent bool) {
	profiled, captured := step.Delay, a.delays[step.Name]
	if min(profiled.Total(), captured.Total()) < minDelaySamples || captured.Total()*100 < a.sendCounts[step.Name]*minMeasuredPercent {
		return
	}
	isSlower := func(slow, fast model.Histogram, tolerance int64) bool {
		return slow.Percentile(25) > max(fast.Percentile(75), shiftFactor*fast.Percentile(25))+tolerance
	}
	isShifted := isSlower(captured, profiled, a.model.RemoteTransit.Percentile(50)) || !isConcurrent && isSlower(profiled, captured, 0)
	r.Delays = append(r.Delays, DelayReport{
		Rule:           step.Name,
		Type:           step.Message,
		SampleCount:    captured.Total(),
		ProfiledMedian: profiled.Percentile(50),
		CapturedMedian: captured.Percentile(50),
		IsFinding:      r.countFinding(isShifted),
	})
}

func (a *accumulator) reportCopies(r *Report, step *model.Step) {
	for _, expected := range a.copies[step.Name] {
		report := expected.report
		if r.countFinding(report.SampleCount >= minCopySamples && report.MismatchCount*100 >= report.SampleCount*mismatchPercent) {
			r.Copies = append(r.Copies, *report)
		}
	}
}
