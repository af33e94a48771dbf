package program

import (
	"slices"

	"kilntrace/internal/infer/delay"
)

// Summary is what static analysis can say about a program and the hidden activations under it.
// Its slices are indexed by stream.
type Summary struct {
	// Sends is how often one run can send on a stream; a fanout counts once.
	Sends []int
	// StartDelay is the typical time to the first wire message in program order, if that can be on the
	// stream, and otherwise 0.
	StartDelay []delay.Ticks
	// Reach estimates the longest time between two consecutive wire events, timeouts excluded.
	Reach delay.Ticks
	// Timeouts holds the distinct timeouts of its calls, in nanoseconds.
	Timeouts []int64
	// CallsRemote: the run can wait for another host.
	CallsRemote bool
	// OutlivesReply: it can do so after the reply to its trigger.
	OutlivesReply bool
	streams       StreamSet
	canBeSilent   bool
}

func (s *Summary) addTimeouts(timeouts ...int64) {
	for _, timeout := range timeouts {
		if timeout > 0 && !slices.Contains(s.Timeouts, timeout) {
			s.Timeouts = append(s.Timeouts, timeout)
		}
	}
}

// summarize computes the summaries of a host's programs, hidden receivers first. A recursive reference
// sees the summary of the previous pass.
func summarize(host *Host, transit *delay.Delay) {
	for range 2 {
		analysis := analysis{streamCount: len(host.Streams), transit: transit, visited: map[*Program]bool{}}
		for _, program := range host.Programs {
			analysis.summarizeProgram(program)
		}
	}
}

// maxRepeats is where counts of sends saturate.
const maxRepeats = 1000

type analysis struct {
	streamCount int
	transit     *delay.Delay
	visited     map[*Program]bool
}

// position holds what can be true of some path to a point of a handler.
type position struct {
	silent  bool // no wire message so far
	replied bool
	repeats int // iterations of the enclosing loops
	reach   delay.Ticks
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
			at.replied, at.reach = at.replied || end.replied, max(at.reach, end.reach)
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
	at.reach = min(at.reach+instruction.Delay.Longest, delay.MaxTicks)
	at.typical = min(at.typical+max(instruction.Delay.Median, 1), delay.MaxTicks)
	after := at
	after.replied = at.replied || instruction.Operation == Reply
	summary.addTimeouts(instruction.Timeout.Nanoseconds())
	addSends := func(stream int, count int, startDelay delay.Ticks) {
		summary.Sends[stream] = min(summary.Sends[stream]+count*at.repeats, maxRepeats)
		if count > 0 {
			summary.streams |= 1 << (stream & 63)
		}
		if at.silent && startDelay > 0 && summary.StartDelay[stream] == 0 {
			summary.StartDelay[stream] = min(at.typical+startDelay, delay.MaxTicks)
		}
	}
	targets := &program.Targets[instruction.Index]
	if targets.Stream >= 0 {
		addSends(targets.Stream, 1, 1)
		summary.CallsRemote = summary.CallsRemote || instruction.Operation == Call
		summary.OutlivesReply = summary.OutlivesReply || instruction.Operation == Call && at.replied
		after.silent = false
		at.silent = at.silent && !instruction.FanoutAll
	}
	for index, receiver := range targets.Hidden {
		hidden := a.summarizeProgram(receiver)
		for stream, count := range hidden.Sends {
			addSends(stream, count, hidden.StartDelay[stream])
		}
		detached := at.replied || instruction.Operation == Send || instruction.Timeout > 0
		summary.CallsRemote = summary.CallsRemote || hidden.CallsRemote
		summary.OutlivesReply = summary.OutlivesReply || hidden.OutlivesReply || detached && hidden.CallsRemote
		summary.addTimeouts(hidden.Timeouts...)
		after.silent = index > 0 && after.silent || at.silent && hidden.canBeSilent
		after.reach = max(after.reach, min(at.reach+hidden.Reach+a.transit.Median, delay.MaxTicks))
	}
	summary.Reach = max(summary.Reach, after.reach)
	return after
}
