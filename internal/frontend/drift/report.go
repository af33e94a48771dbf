package drift

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
)

// The thresholds of a finding.
const (
	// A flow is unexplained from this share of its messages. Under a current model, capture loss and
	// runs that the solver misses leave a few percent.
	unexplainedPercent = 10
	minUnexplained     = 3
	// One stall or loss burst leaves many in one or two tiles, whereas a stale model keeps leaving them.
	minUnexplainedTiles = 3
	minDelaySamples     = 30
	// A delay has shifted if one median exceeds the other by shiftPercent. A captured delay includes the
	// time between the tap and the application, for which it is allowed one median transit time more.
	shiftPercent = 50
	// minUndecodedBytes, per packet, is more than joining a stream or a hole leaves undecoded.
	minUndecodedBytes = 4
)

// Report is the result of Check. A message between two checked hosts counts at both.
type Report struct {
	ModelVersion        string        `json:"model_version"`
	CheckedCount        int           `json:"checked"`
	UnexplainedCount    int           `json:"unexplained"`
	FindingCount        int           `json:"findings"`
	Flows               []FlowReport  `json:"flows"`  // with unexplained messages, most first
	Hosts               []HostReport  `json:"hosts"`  // with undescribed traffic; each is a finding
	Delays              []DelayReport `json:"delays"` // of the steps with enough samples
	HostsWithoutPackets []string      `json:"hosts_without_packets"`
}

// FlowReport counts the messages of one type between two classes.
type FlowReport struct {
	From             string `json:"from"`
	Type             string `json:"type"`
	To               string `json:"to"`
	CheckedCount     int    `json:"checked"`
	UnexplainedCount int    `json:"unexplained"`
	Example          string `json:"example"` // an argument for explain --trace
	IsFinding        bool   `json:"finding"`

	checkedTiles, unexplainedTiles map[timeline.Tile]bool
}

func (f *FlowReport) isPersistentlyUnexplained() bool {
	return f.UnexplainedCount >= minUnexplained && f.UnexplainedCount*100 >= f.CheckedCount*unexplainedPercent &&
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
	r := &Report{ModelVersion: a.model.Version(), Flows: []FlowReport{}, Hosts: []HostReport{}, Delays: []DelayReport{}, HostsWithoutPackets: []string{}}
	for _, total := range a.flows {
		r.CheckedCount, r.UnexplainedCount = r.CheckedCount+total.CheckedCount, r.UnexplainedCount+total.UnexplainedCount
		if total.UnexplainedCount > 0 {
			total.IsFinding = r.countFinding(total.isPersistentlyUnexplained())
			r.Flows = append(r.Flows, *total)
		}
	}
	slices.SortFunc(r.Flows, func(a, b FlowReport) int {
		return cmp.Or(b.UnexplainedCount-a.UnexplainedCount, cmp.Compare(a.From, b.From), cmp.Compare(a.Type, b.Type), cmp.Compare(a.To, b.To))
	})
	for _, index := range slices.Sorted(maps.Keys(a.hosts)) {
		if host := a.hosts[index]; host.PacketCount == 0 {
			r.HostsWithoutPackets = append(r.HostsWithoutPackets, host.Host)
		} else if r.countFinding(host.UnknownComponentCount+host.UnknownPeerCount+host.UnknownTypeCount > 0 || host.UndecodedByteCount >= minUndecodedBytes*host.PacketCount) {
			r.Hosts = append(r.Hosts, *host)
		}
	}
	a.compareDelays(r)
	return r
}

func (a *accumulator) compareDelays(r *Report) {
	tolerance := a.model.RemoteTransit.Percentile(50)
	for _, rule := range a.model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			if samples := a.delays[step.Name]; min(samples.Total(), step.Delay.Total()) >= minDelaySamples {
				profiled, captured := step.Delay.Percentile(50), samples.Percentile(50)
				isShifted := captured > profiled+profiled*shiftPercent/100+tolerance || profiled > captured+captured*shiftPercent/100
				r.Delays = append(r.Delays, DelayReport{step.Name, step.Message, samples.Total(), profiled, captured, r.countFinding(isShifted)})
			}
		}
	}
}
