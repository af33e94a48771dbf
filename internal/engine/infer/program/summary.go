package program

import (
	"slices"

	"kilntrace/internal/engine/infer/delay"
)

// Summary is what static analysis can say about a program and the hidden activations under it.
// Its slices are indexed by stream.
type Summary struct {
	// Sends is how often one run can send on a stream; a fanout counts once.
	Sends []int
	// StartDelay is the typical time to the first wire message in program order, if that can be on the
	// stream, and otherwise 0.
	StartDelay []delay.Ticks
	// SendsLate: it can send a call or an event after waiting for a reply, a timeout or a slow hidden step.
	SendsLate bool
	// Streams holds those on which it can send.
	Streams StreamSet
	// HiddenShares holds the distinct shares of the profiled runs that reach one hidden callee, other than negligible ones.
	HiddenShares []float64
	// FailureSendShare is the mean number of failures, other than replies, that a profiled run would send on the wire.
	FailureSendShare float64
	// sendRate is the mean number of calls and events that a profiled run would send on the wire.
	sendRate    float64
	canBeSilent bool
	// hasSlowHiddenStep: a step of the run on this host takes slowDelay or more.
	hasSlowHiddenStep bool
}

// summarizePrograms computes the summaries of a host's programs, hidden receivers first. A recursive reference
// sees the summary of the previous pass.
func summarizePrograms(host *Host) {
	for range 2 {
		analysis := analysis{streamCount: len(host.Streams), visited: map[*Program]bool{}}
		for _, program := range host.Programs {
			analysis.summarizeProgram(program)
		}
	}
}

type analysis struct {
	streamCount int
	visited     map[*Program]bool
}

// position holds what can be true of some path to a point of a handler.
type position struct {
	silent  bool // no wire message so far
	repeats int  // iterations of the enclosing loops
	typical delay.Ticks
}

func (a *analysis) summarizeProgram(program *Program) *Summary {
	if !a.visited[program] {
		a.visited[program] = true
		summary := Summary{Sends: make([]int, a.streamCount), StartDelay: make([]delay.Ticks, a.streamCount)}
		end := a.walkBlock(program, &summary, program.Body, position{silent: true, repeats: 1})
		summary.canBeSilent = summary.canBeSilent || end.silent
		program.Summary = summary
	}
	return &program.Summary
}

func (a *analysis) walkBlock(program *Program, summary *Summary, block []Instruction, at position) position {
	for index := range block {
		instruction := &block[index]
		if instruction.Operation == Return {
			summary.canBeSilent = summary.canBeSilent || at.silent
			return position{}
		}
		if instruction.Operation <= Reply {
			at = a.walkMessage(program, summary, instruction, at)
		}
		start := at
		start.repeats = min(at.repeats*min(max(instruction.MaxIterations, 1), maxRepeats), maxRepeats)
		if instruction.Operation == Choice || instruction.Operation == Loop {
			at.silent = false
		}
		for _, branch := range instruction.Branches {
			end := a.walkBlock(program, summary, branch, start)
			if instruction.Operation == Parallel {
				start.silent, at.silent = end.silent, end.silent
			} else {
				at.silent = at.silent || end.silent
			}
		}
	}
	return at
}

func (a *analysis) walkMessage(program *Program, summary *Summary, instruction *Instruction, at position) position {
	at.typical = min(at.typical+max(instruction.Delay.Median, 1), delay.MaxTicks)
	after := at
	summary.hasSlowHiddenStep = summary.hasSlowHiddenStep || instruction.Delay.Median >= slowDelay
	addSends := func(stream int, count int, startDelay delay.Ticks) {
		summary.Sends[stream] = min(summary.Sends[stream]+count*at.repeats, maxRepeats)
		if count > 0 {
			summary.Streams |= 1 << (stream & 63)
		}
		if at.silent && startDelay > 0 && summary.StartDelay[stream] == 0 {
			summary.StartDelay[stream] = min(at.typical+startDelay, delay.MaxTicks)
		}
	}
	targets := &program.Targets[instruction.Index]
	if targets.Stream >= 0 {
		addSends(targets.Stream, 1, 1)
		if summary.sendRate += instruction.Share; instruction.Failure {
			summary.FailureSendShare += instruction.Share
		}
		after.silent = false
		at.silent = at.silent && !instruction.FanoutAll
	}
	for index, receiver := range targets.Hidden {
		hidden := a.summarizeProgram(receiver)
		summary.sendRate += float64(instruction.Share * hidden.sendRate)
		summary.addHiddenShares(instruction, targets, hidden)
		summary.hasSlowHiddenStep = summary.hasSlowHiddenStep || hidden.hasSlowHiddenStep
		for stream, count := range hidden.Sends {
			addSends(stream, count, hidden.StartDelay[stream])
		}
		after.silent = index > 0 && after.silent || at.silent && hidden.canBeSilent
	}
	return after
}

// addHiddenShares adds the shares of hidden, the summary of one receiver of message.
func (s *Summary) addHiddenShares(message *Instruction, targets *Targets, hidden *Summary) {
	reachShare := min(message.Share, 1)
	if !message.FanoutAll {
		reachShare /= float64(len(targets.Remote) + len(targets.Hidden))
	}
	s.FailureSendShare += float64(reachShare * hidden.FailureSendShare)
	addShare := func(share float64) {
		isSimilar := func(other float64) bool { return max(other, share) < similarShareFactor*min(other, share) }
		if share >= minHiddenShare && !slices.ContainsFunc(s.HiddenShares, isSimilar) {
			s.HiddenShares = append(s.HiddenShares, share)
		}
	}
	if message.Operation == Call {
		addShare(reachShare)
	}
	for _, share := range hidden.HiddenShares {
		addShare(float64(reachShare * share))
	}
}

// boundSilence returns the typical time from the trigger to the first wire message of the program's component, or
// with includeHidden of its host, on the slowest path.
func (p *Program) boundSilence(includeHidden bool) delay.Ticks {
	first := slices.IndexFunc(p.Messages, func(message *Instruction) bool { return message.IsProfiled && message.Operation != Reply })
	switch {
	case first < 0:
	case len(p.Targets[first].Hidden) == 0 && len(p.Targets[first].Remote) > 0:
		return p.Messages[first].Delay.Median
	case includeHidden && p.Summary.Streams != 0 && !p.Summary.hasSlowHiddenStep:
		return slices.Max(p.Summary.StartDelay)
	}
	return p.Duration
}

// IsQuiet reports whether a run of the program rarely sends a call or an event on the wire.
func (p *Program) IsQuiet() bool { return p.Summary.sendRate < maxQuietSendRate }

// BoundUsualDuration returns a time to the reply that shows no stall and no timeout.
func (p *Program) BoundUsualDuration() delay.Ticks {
	return delay.Ticks(min(3*int64(p.Duration)+int64(slowDelay), int64(delay.MaxTicks)))
}
