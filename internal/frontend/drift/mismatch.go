package drift

import (
	"fmt"

	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

// The timing of a handler on a host is a finding if it differs in timingPercent of minTimedRuns or more runs.
const (
	timingPercent = 50
	minTimedRuns  = 10
)

type handlerKey struct {
	host deployment.HostIndex
	rule string
}

type timingTotals struct{ runCount, deviatingCount int }

// addMismatches records the undescribed packets of a match, and counts its timing.
func (a *accumulator) addMismatches(host deployment.HostIndex, match *stitch.Match) {
	deviates := false
	for _, found := range match.Mismatches {
		if deviates = deviates || found.Reason == trace.TimingMismatch; !found.Undecoded.IsEmpty() {
			a.addFault(found.Detail, found.Host)
		}
	}
	key := handlerKey{host, match.Run.Steps[0].Rule}
	if a.timings[key] == nil {
		a.timings[key] = &timingTotals{}
	}
	if a.timings[key].runCount++; deviates {
		a.timings[key].deviatingCount++
	}
}

func (a *accumulator) addTimingFaults() {
	for key, total := range a.timings {
		if total.runCount >= minTimedRuns && total.deviatingCount*100 >= total.runCount*timingPercent {
			a.addFault(fmt.Sprintf("the requests of %s take another time than its rules allow, so it may run a release with other hidden steps; "+
				"profile that release", key.rule), a.model.Deployment.Hosts[key.host].Name)
		}
	}
}
