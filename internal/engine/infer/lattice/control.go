package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// Every execute function consumes a list of running states and returns their successors.

func isStopped(s *state) bool { return s.status != running }

func hasStopped(states []state) bool {
	for index := range states {
		if isStopped(&states[index]) {
			return true
		}
	}
	return false
}

func (b *Builder) executeBlock(f *frame, block []program.Instruction, states []state) []state {
	var stopped []state
	for index := range block {
		b.work += len(states)
		if b.work > b.workLimit {
			states = states[:0]
		}
		if len(states) == 0 {
			break
		}
		states = b.executeInstruction(f, &block[index], states)
		if index < len(block)-1 && hasStopped(states) {
			states, stopped = b.extractStates(states, stopped, isStopped)
		}
	}
	return b.concatenateStates(stopped, states)
}

func (b *Builder) executeInstruction(f *frame, instruction *program.Instruction, states []state) []state {
	switch instruction.Operation {
	case program.Call, program.Send, program.Reply:
		return b.executeWithStalls(f, instruction, states)
	case program.Choice:
		return b.executeChoice(f, instruction, states)
	case program.Parallel:
		return b.executeParallel(f, instruction, states)
	case program.Loop:
		return b.executeLoop(f, instruction, states)
	}
	for index := range states {
		states[index].status = returned
	}
	return states
}

// copyStates returns a copy of states in which each has the given additional score.
func (b *Builder) copyStates(states []state, score logspace.Score) []state {
	copied := append(b.allocateStates(), states...)
	for index := range copied {
		copied[index].addScore(score)
	}
	return copied
}

// decision is a choice, or the end of a loop's iteration, with the states that have reached it.
type decision struct {
	instruction *program.Instruction
	iteration   int
	states      []state
	bests       [stratumCount]logspace.Score
}

// findLowestBranchScore returns the score, relative to the best state, below which a branch leaves the beam. bias
// applies to a state that has not failed, and that the run's reply waits for.
func (b *Builder) findLowestBranchScore(s *state, bias logspace.Score) logspace.Score {
	threshold := -b.Beam.Margin
	if b.mayFail {
		threshold -= failureMargin
	}
	if s.bounded && !s.failed {
		threshold -= bias
	}
	return threshold
}

// scoreBranch returns the score of a branch for a state, and whether that stays within the beam.
func (b *Builder) scoreBranch(at *decision, s *state, branch int, bias logspace.Score) (logspace.Score, bool) {
	score := at.instruction.ScoreBranches(s.failed, s.previous, at.iteration)[branch]
	return score, s.score+score >= at.bests[b.findStratum(s)]+b.findLowestBranchScore(s, bias)
}

// enterBranch returns copies of the states that take a branch, or nil if none does.
func (b *Builder) enterBranch(at *decision, branch int, bias logspace.Score) (taken []state) {
	for index := range at.states {
		if score, isKept := b.scoreBranch(at, &at.states[index], branch, bias); isKept {
			if taken == nil {
				taken = b.allocateStates()
			}
			taken = appendState(taken, &at.states[index])
			taken[len(taken)-1].addScore(score)
		}
	}
	return taken
}

// findOnlyBranch returns the branch of a choice that a single state takes, with its score, or -1 unless that is one.
func (b *Builder) findOnlyBranch(f *frame, instruction *program.Instruction, s *state) (only int, score logspace.Score) {
	only = -1
	for branch, next := range instruction.ScoreBranches(s.failed, s.previous, 0) {
		if next < b.findLowestBranchScore(s, b.predictReplyBias(f, instruction.Branches[branch])) {
			continue
		}
		if only >= 0 {
			return -1, 0
		}
		only, score = branch, next
	}
	return only, score
}

func (b *Builder) executeChoice(f *frame, instruction *program.Instruction, states []state) []state {
	if !instruction.IsAssumedExit || f.exitPolicy == scoreExits {
		return b.executeAlternatives(f, instruction, states)
	}
	states, failed := b.extractStates(states, nil, func(s *state) bool { return f.exitPolicy == exitAfterFailure && b.hasJustReceivedFailure(s) })
	if len(failed) == 0 {
		return states
	}
	return b.concatenateStates(states, b.executeAlternatives(f, instruction, failed))
}

func (b *Builder) executeAlternatives(f *frame, instruction *program.Instruction, states []state) []state {
	if len(states) == 1 {
		if branch, score := b.findOnlyBranch(f, instruction, &states[0]); branch >= 0 {
			states[0].addScore(score)
			return b.mergeStates(b.executeBlock(f, instruction.Branches[branch], states))
		}
	}
	var result []state
	choice := decision{instruction: instruction, states: states, bests: b.findStratumBests(states)}
	for branch, block := range instruction.Branches {
		taken := b.enterBranch(&choice, branch, b.predictReplyBias(f, block))
		if taken == nil {
			continue
		}
		if len(result) == 0 || !isWireSend(f, block) {
			result = b.concatenateStates(result, b.executeBlock(f, block, taken))
			continue
		}
		// The merge below would drop any match that scores lower.
		for stratum, best := range b.findStratumBests(result) {
			b.floors[stratum] = best - b.Beam.Margin
		}
		result = b.concatenateStates(result, b.executeBlock(f, block, taken))
		b.floors = noScores
	}
	if result == nil {
		return states[:0]
	}
	b.releaseStates(states)
	return b.mergeStates(result)
}

// isWireSend reports whether block only sends one event to another host.
func isWireSend(f *frame, block []program.Instruction) bool {
	return len(block) == 1 && block[0].Operation == program.Send && !block[0].FanoutAll &&
		len(f.program.Targets[block[0].Index].Hidden) == 0
}

// predictReplyBias returns the bias that a block will incur if it begins with a failure reply.
func (b *Builder) predictReplyBias(f *frame, block []program.Instruction) logspace.Score {
	switch {
	case b.mayFail || len(block) == 0 || block[0].Operation != program.Reply || !block[0].Failure:
		return 0
	case f.call == nil:
		return logspace.Impossible
	case b.canHoldRetry(f.call):
		return 0
	}
	return min(recoveryBias+b.Window.ScoreFault(&block[0]), 0)
}

// executeLoop repeats the body while a state stays within the beam's margin of the best that has left the loop, or
// an enclosing one. The cost therefore follows the probable iterations, not Instruction.MaxIterations.
func (b *Builder) executeLoop(f *frame, instruction *program.Instruction, states []state) []state {
	var result []state
	outerIteration, outerExits := f.iteration, b.loopExits
	isRetry := instruction.IsAssumedRetry && !slices.ContainsFunc(states, func(s state) bool { return s.failed })
	for iteration := 1; len(states) > 0; iteration++ {
		f.iteration = uint8((int(outerIteration)*7 + iteration - 1) % retryIteration)
		f.isInAssumedRetry = instruction.IsAssumedRetry && iteration > 1
		firstLabel := int32(len(b.labels))
		states, result = b.extractStates(b.executeBlock(f, instruction.Branches[0], states), result, isStopped)
		if iteration >= instruction.MaxIterations {
			break
		}
		choice := decision{instruction: instruction, iteration: iteration, states: states, bests: b.findStratumBests(states)}
		if exiting := b.enterBranch(&choice, 0, 0); exiting != nil {
			for index := range exiting {
				stratum := b.findStratum(&exiting[index])
				b.loopExits[stratum] = max(b.loopExits[stratum], exiting[index].score)
			}
			result = b.concatenateStates(result, exiting)
		}
		states = keepStates(states, func(s *state) bool {
			score, isKept := b.scoreBranch(&choice, s, 1, 0)
			if s.addScore(score); isRetry {
				s.failed, s.hasUnprofiledFailure = false, false // only the outcome of the repetition counts
			}
			// After an iteration without a message, repeating only leads to states that the iteration itself has reached.
			return isKept && s.lastLabel >= firstLabel && s.score >= b.loopExits[b.findStratum(s)]-b.Beam.Margin
		})
	}
	f.iteration, f.isInAssumedRetry, b.loopExits = outerIteration, false, outerExits
	return b.mergeStates(b.concatenateStates(result, states))
}

// fork is the progress of a parallel step or a fanout, whose branches are expanded one after another.
type fork struct {
	start, end clock
	forkVariables
}

type forkVariables struct {
	parent   int32
	previous wire.TypeIndex
	// failedBefore holds at the fork; status and failed are accumulated over the ended branches.
	failedBefore, failed bool
	status               status
}

// saveFork is saveCaller for forks.
func (b *Builder) saveFork(mark int, saved *fork) int32 {
	hash := saved.end.computeHash()*0xc2b2ae35 + saved.start.computeHash() + uint32(saved.parent)<<20 + uint32(saved.status)
	for index := b.forkHashes.findHash(hash, mark); index >= 0; index = b.forkHashes.findHash(hash, index+1) {
		other := &b.forks[index]
		if other.forkVariables == saved.forkVariables && other.end.isSimilarTo(&saved.end) && other.start.isSimilarTo(&saved.start) {
			return int32(index)
		}
	}
	b.forks = append(b.forks, *saved)
	b.forkHashes.add(hash)
	return int32(len(b.forks) - 1)
}

func (b *Builder) beginFork(states []state) {
	mark := len(b.forks)
	for index := range states {
		s := &states[index]
		s.fork = b.saveFork(mark, &fork{
			start:         s.clock,
			forkVariables: forkVariables{parent: s.fork, previous: s.previous, failedBefore: s.failed, failed: s.failed, status: running},
		})
	}
}

// endBranch records the end of a branch and returns each state to the fork, or joins it after the last one.
func (b *Builder) endBranch(states []state, isLast, isFanout bool) []state {
	mark := len(b.forks)
	for index := range states {
		s := &states[index]
		progress := b.forks[s.fork]
		s.sentBurst = false
		progress.end.joinBranch(&s.clock, &progress.start)
		progress.status, progress.failed = max(progress.status, s.status), progress.failed || s.failed
		if !isLast {
			s.fork = b.saveFork(mark, &progress)
			s.clock = progress.start
			s.status = running
			s.failed = progress.failedBefore
			s.previous = progress.previous
			continue
		}
		if !isFanout {
			s.lead = 0
		}
		s.clock = progress.end
		s.status = progress.status
		s.failed = progress.failed
		s.fork = progress.parent
		if !isFanout || s.forkFailure != program.NoMessage {
			s.previous = s.forkFailure
		}
		if s.fork == 0 {
			s.forkFailure, s.forkFailureTime = program.NoMessage, 0
		}
	}
	return b.mergeStates(states)
}

// executeParallel executes a fork. The run's reply bounds its branches unless one of them sends that, so the two are searched separately.
func (b *Builder) executeParallel(f *frame, instruction *program.Instruction, states []state) []state {
	var exited []state
	outerPolicy, isAssumed := f.exitPolicy, instruction.HasOnlyAssumedExits && f.program.Mined
	if instruction.ExitsAtFailure && b.showsFailure && (f.call != nil || b.reply != assign.None && !b.Window.Events[b.reply].IsSuccess) &&
		(!isAssumed || b.followsReceivedFailure()) {
		var score logspace.Score
		if f.exitPolicy = scoreExits; isAssumed {
			f.exitPolicy, score = exitAfterFailure, earlyExitScore
		}
		exited = keepStates(b.copyStates(states, score), func(s *state) bool { return s.bounded })
		for index := range exited {
			exited[index].bounded = false
		}
		exited = keepStates(b.executeBranches(f, instruction, exited), func(s *state) bool { return s.replied })
	}
	for index := range states {
		states[index].bounded = states[index].bounded && (!instruction.Replies || instruction.ExitsAtFailure)
	}
	if f.exitPolicy = scoreExits; isAssumed {
		f.exitPolicy = skipExits
	}
	states = b.executeBranches(f, instruction, states)
	f.exitPolicy = outerPolicy
	return b.concatenateStates(exited, b.concatenateStates(b.exitUnprofiled(f, states), states))
}

func (b *Builder) executeBranches(f *frame, instruction *program.Instruction, states []state) []state {
	b.beginFork(states)
	for branch, block := range instruction.Branches {
		states = b.endBranch(b.executeBlock(f, block, states), branch == len(instruction.Branches)-1, false)
	}
	return states
}
