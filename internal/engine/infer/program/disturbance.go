package program

import (
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Disturbance is what many runs of a host show alike during an outage, and no profile holds.
type Disturbance struct {
	Stalls  []Stall
	Reports []Report
	// Timeouts holds waits after which callers have given up, and MinTimeouts waits that they have completed.
	Timeouts, MinTimeouts []Wait
}

// Stall says that a component delays its steps far beyond the profile, each with the probability of 2 to the power of -Bits.
type Stall struct {
	Component deployment.ComponentIndex
	Bits      int32
}

// CallSite stands for those calls of one type for which the model has no timeout, in the handler of Trigger at Caller.
type CallSite struct {
	Caller        deployment.ComponentIndex
	Trigger, Type wire.TypeIndex
}

// Wait is a time for which the calls of a site are awaited.
type Wait struct {
	CallSite
	Duration delay.Ticks
}

// IsZero reports whether the host behaves as in the profile.
func (d *Disturbance) IsZero() bool {
	return len(d.Stalls)+len(d.Reports)+len(d.Timeouts)+len(d.MinTimeouts) == 0
}

// Merge returns d with those stalls, reports and timeouts of other, which is later, for which it has no value, and with its MinTimeouts.
func (d *Disturbance) Merge(other *Disturbance) Disturbance {
	merged := Disturbance{slices.Clone(d.Stalls), slices.Clone(d.Reports), slices.Clone(d.Timeouts), other.MinTimeouts}
	for _, stall := range other.Stalls {
		if !merged.findStallScore(stall.Component).IsPossible() {
			merged.Stalls = append(merged.Stalls, stall)
		}
	}
	for _, report := range other.Reports {
		if !slices.Contains(merged.Reports, report) {
			merged.Reports = append(merged.Reports, report)
		}
	}
	for _, timeout := range other.Timeouts {
		if findLongestWait(merged.Timeouts, timeout.CallSite) == 0 {
			merged.Timeouts = append(merged.Timeouts, timeout)
		}
	}
	return merged
}

func (d *Disturbance) findStallScore(component deployment.ComponentIndex) logspace.Score {
	for _, stall := range d.Stalls {
		if stall.Component == component {
			return -logspace.Score(stall.Bits) * logspace.Bit
		}
	}
	return logspace.Impossible
}

func findLongestWait(waits []Wait, site CallSite) (longest delay.Ticks) {
	for _, wait := range waits {
		if wait.CallSite == site {
			longest = max(longest, wait.Duration)
		}
	}
	return longest
}

// applyTimeouts returns handler, or a copy with the timeouts that d has for it at component.
func (d *Disturbance) applyTimeouts(handler *Handler, component deployment.ComponentIndex) *Handler {
	copied := handler
	for index, call := range handler.Messages {
		site := CallSite{component, handler.Trigger, call.Type}
		timeout, bound := findLongestWait(d.Timeouts, site), findLongestWait(d.MinTimeouts, site)
		if call.Operation != Call || call.Timeout > 0 || timeout == 0 && bound == 0 {
			continue
		}
		if copied == handler {
			copied = handler.clone()
		}
		call = copied.Messages[index]
		if timeout == 0 {
			call.minTimeout = bound
			continue
		}
		call.Timeout, call.LongestWait, call.IsTimeoutRevealed = timeout, timeout, true
		if call.FindOutcome(Timeout) == nil {
			call.Outcomes = append(slices.Clip(call.Outcomes), call.AssumedTimeouts[0])
		}
	}
	return copied
}

// clone returns a copy of h with instructions of its own. Their threads still name the forks of h, so they compare equal in all copies.
func (h *Handler) clone() *Handler {
	copied := *h
	copied.Messages = slices.Clone(h.Messages)
	var cloneBlock func(block []Instruction) []Instruction
	cloneBlock = func(block []Instruction) []Instruction {
		block = slices.Clone(block)
		for index := range block {
			instruction := &block[index]
			if instruction.Operation <= Reply {
				copied.Messages[instruction.Index] = instruction
			}
			instruction.Branches = slices.Clone(instruction.Branches)
			for position, branch := range instruction.Branches {
				instruction.Branches[position] = cloneBlock(branch)
			}
		}
		return block
	}
	copied.Body = cloneBlock(h.Body)
	for _, message := range copied.Messages {
		for _, reference := range [...]**Instruction{&message.Retry, &message.enclosingCall} {
			if *reference != nil {
				*reference = copied.Messages[(*reference).Index]
			}
		}
	}
	return &copied
}
