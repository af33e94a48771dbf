package lattice

import (
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

// Faults come in bursts, in which the profile's rates are far too low: a second, hidden fault beside an observed one
// is then likely. The replies of a window show by what factor.

// faultCounts compares the failure replies of a window with the number that the profile predicts.
type faultCounts struct {
	observed             int
	expected             float32
	hasConnectionFailure bool
}

func (c *faultCounts) countReply(library *program.Library, call, reply *Message) {
	if call.Type < 0 || reply.Type < 0 {
		c.hasConnectionFailure = c.hasConnectionFailure || reply.IsConnectionFailure()
		return
	}
	c.expected += library.FailureShares[call.Type]
	if reply.IsFailure {
		c.observed++
	}
}

func (c *faultCounts) addCounts(other faultCounts) {
	c.observed, c.expected = c.observed+other.observed, c.expected+other.expected
	c.hasConnectionFailure = c.hasConnectionFailure || other.hasConnectionFailure
}

// scoreFaultRate returns the log factor by which faults are more frequent than in the profile. The first observed
// failure is the one that is being explained, and shows nothing.
func (c faultCounts) scoreFaultRate() logspace.Score {
	factor := float64(c.observed) / float64(c.expected+1)
	return logspace.Log(min(max(factor, 1), maxFaultFactor))
}

// ScoreFault returns what a lattice adds to a failure reply in which a failure originates.
func (w *Window) ScoreFault(reply *program.Instruction) logspace.Score {
	return min(w.FaultScore, reply.MaxFaultScore)
}

// HasHighFaultRate reports whether the window has several times the profile's failures. Many equal requests then
// compete, and the profile's gaps between parallel branches are misleading.
func (w *Window) HasHighFaultRate() bool { return w.FaultScore >= highFaultRateScore }
