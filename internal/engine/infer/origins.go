package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// The probability of a failure's origin is summed over the explanations of its run: the paths through the run's own
// events, and the exchanges with other runs. Paths with the same failures form one class, and one replay stands for
// the class, so a branch that is unrelated to the failure costs no confidence.

// originEstimate says how certain the origin of a failure step is.
type originEstimate struct {
	confidence         float32
	alternativeOrigins []alternativeOrigin
}

// alternativeOrigin is another probable origin: the message of a move, or with isReply its reply.
type alternativeOrigin struct {
	move    // its confidence is the probability of the origin
	isReply bool
}

// originVote is the probability of one origin of one failure. Steps are identified by hashPath.
type originVote struct {
	failure, origin uint64
	probability     float64
	description     alternativeOrigin
	// isGuess: only a path that the profile never took supports the origin, and no packet shows it.
	isGuess bool
	// maxConfidence is the most that is stated for it.
	maxConfidence float32
}

// hashFailure returns a key that is not 0 for the edges on which the origin of a failure can depend.
func (p *problem) hashFailure(label *lattice.Label) uint64 {
	if label == nil || label.Instruction == nil || label.Action == lattice.Suspend || label.Action == lattice.Omit {
		return 0
	}
	isFailure := label.Instruction.Failure || label.FailsByValue || label.Action == lattice.Expire || label.Action == lattice.Abort ||
		p.isFailedOutcome(label.Outcome)
	for index := label.FindCall(); index != assign.None && !isFailure; index = p.window.Events[index].Next {
		isFailure = p.window.HasFailed(index, label)
	}
	if !isFailure {
		return 0
	}
	identity := uint64(label.Signature)<<32 | uint64(label.Instruction.Index)<<20 | uint64(uint16(label.Outcome))<<4 | uint64(label.Action)
	return mixHash(assign.HashEvent(label.FindCall())+uint64(label.Latest), identity)
}

func mixHash(hash, value uint64) uint64 {
	hash = (hash ^ value) * 0x9e3779b97f4a7c15
	return (hash ^ hash>>29) * 0xbf58476d1ce4e5b9
}

func (p *problem) hashFailures(run int, path []int32) (key uint64) {
	for _, edge := range path {
		key += p.hashFailure(p.labels[run][edge])
	}
	return key
}

// estimateOrigins sets move.origin for the failures and failed calls among moves, which are those of the chosen path.
func (e *estimate) estimateOrigins(moves []move) {
	chosen := &e.assignment.Lattices[e.run]
	chosenKey := e.hashFailures(e.run, chosen.Path)
	if chosenKey == 0 {
		return
	}
	e.replayer.blocks = e.window.Blocks
	// An exchange that changes no failure has the same classes as the chosen path.
	ownOdds := 1.0
	var votes []originVote
	for _, alternative := range chosen.Alternatives {
		if e.hashFailures(e.run, alternative.Path) == chosenKey {
			ownOdds += float64(alternative.Odds)
		} else {
			e.rivalMoves = e.appendMoves(e.rivalMoves[:0], e.run, alternative.Path)
			votes = e.addVotes(votes, e.rivalMoves, float64(alternative.Odds/e.totalOdds))
		}
	}
	classes := chosen.ListPathClasses(e.marginals, func(edge int32) uint64 { return e.hashFailure(e.labels[e.run][edge]) })
	isReplayed := false // e.replayer holds the steps of moves
	for _, class := range classes {
		classMoves := moves
		isReplayed = class.Key == chosenKey && moves[0].action == lattice.Start
		if class.Key != chosenKey {
			e.rivalMoves = e.appendMoves(e.rivalMoves[:0], e.run, class.Path)
			classMoves = e.rivalMoves
		}
		votes = e.addVotes(votes, classMoves, class.Probability*ownOdds/float64(e.totalOdds))
	}
	r := &e.replayer
	if !isReplayed {
		r.replayCauses(moves)
	}
	for index := range r.steps {
		if r.steps[index].HasFailed() && r.details[index].instruction != nil {
			failed := &moves[r.details[index].move]
			failed.origin = e.countVotes(votes, r.hashPath(index), r.hashPath(r.findOrigin(index)))
			if e.mayBeHiddenTimeout(index) { // the call itself is in doubt, and not only its effect
				failed.confidence, e.path = min(failed.confidence, hiddenTwinConfidence), min(e.path, hiddenTwinConfidence)
			}
		}
	}
}

// countVotes returns the estimate for a failure whose chosen origin is given. The rates and delays of faults differ
// between the profile and production, most of all for faults that the profile lacks, so the odds of an alternative
// origin are raised to a power below 1.
func (e *estimate) countVotes(votes []originVote, failure, origin uint64) *originEstimate {
	result := new(originEstimate)
	index := slices.IndexFunc(votes, func(vote originVote) bool { return vote.failure == failure && vote.origin == origin })
	if index < 0 || votes[index].probability == 0 {
		return result
	}
	chosen := &votes[index]
	total, temperedTotal := chosen.probability, 1.0
	for _, vote := range votes {
		if vote.failure != failure || vote.origin == origin {
			continue
		}
		odds := logspace.Log(vote.probability / chosen.probability)
		if vote.isGuess || chosen.isGuess {
			odds = odds * guessOddsExponent / 100
		} else {
			odds = odds * originOddsExponent / 100
		}
		vote.description.confidence = float32(odds.Exp())
		total += vote.probability
		temperedTotal += odds.Exp()
		result.alternativeOrigins = append(result.alternativeOrigins, vote.description)
	}
	share := float32(min(total, 1) / temperedTotal)
	result.confidence = share * e.maxConfidence
	if e.isCut[e.run] && chosen.description.event == nil {
		result.confidence = min(result.confidence, cutOriginConfidence)
	}
	result.confidence = min(result.confidence, chosen.maxConfidence)
	for index := range result.alternativeOrigins {
		result.alternativeOrigins[index].confidence *= share
	}
	result.alternativeOrigins = slices.DeleteFunc(result.alternativeOrigins, func(other alternativeOrigin) bool {
		return other.confidence < minAlternativeOriginProbability
	})
	slices.SortStableFunc(result.alternativeOrigins, func(a, b alternativeOrigin) int { return cmp.Compare(b.confidence, a.confidence) })
	result.alternativeOrigins = result.alternativeOrigins[:min(len(result.alternativeOrigins), maxAlternatives)]
	return result
}

// getGuessConfidence returns the most that is stated for an origin that the profile never showed.
func (m *move) getGuessConfidence() float32 {
	if m.program.Mined || m.outcome == program.Timeout {
		return minedGuessConfidence
	}
	isProfiledEquivalent := func(other *program.Instruction) bool { return other.IsProfiled && other.Type == m.instruction.Type }
	if m.event == nil && m.instruction != nil && slices.ContainsFunc(m.program.Messages, isProfiledEquivalent) {
		return weakGuessConfidence // the profile has this hidden failure only with another cause
	}
	return staticGuessConfidence
}

// addVotes adds probability to the origin of each failure of one explanation.
func (e *estimate) addVotes(votes []originVote, moves []move, probability float64) []originVote {
	if len(moves) == 0 || moves[0].action != lattice.Start {
		return votes
	}
	r := &e.replayer
	r.replayCauses(moves)
	addVote := func(failure, origin int, share float64) {
		next := originVote{failure: r.hashPath(failure), origin: r.hashPath(origin)}
		index := slices.IndexFunc(votes, func(vote originVote) bool { return vote.failure == next.failure && vote.origin == next.origin })
		if index < 0 {
			next.description = r.describeOrigin(origin, moves)
			next.isGuess, next.maxConfidence = r.isGuess(origin), 1
			if next.isGuess {
				next.maxConfidence = next.description.getGuessConfidence()
				if next.description.event == nil && e.window.HasFailedConnection() {
					next.maxConfidence = min(next.maxConfidence, weakGuessConfidence) // the search can lack the path through that
				}
			} else if failure != origin && r.mayHaveOtherPeriod(origin) {
				next.maxConfidence = unknownConfidence
			} else if e.mayBeHiddenTimeout(origin) {
				next.maxConfidence = hiddenTwinConfidence
			} else if r.isAssumedAbort(origin) {
				next.maxConfidence = weakGuessConfidence
			} else if r.mayBeEnclosed(origin) {
				next.maxConfidence = enclosedTimeoutConfidence
			}
			index = len(votes)
			votes = append(votes, next)
		}
		votes[index].probability += float64(probability * share)
	}
	var counted []uint64 // equal hidden steps, as in a loop, vote once
	for failure := range r.steps {
		if !r.steps[failure].HasFailed() || r.details[failure].instruction == nil || slices.Contains(counted, r.hashPath(failure)) {
			continue
		}
		counted = append(counted, r.hashPath(failure))
		share, index, effect := 1.0, failure, NoStep
		for ; r.details[index].isLinked; index, effect = r.steps[index].Cause, index {
			link := &r.details[index].causeLink
			if link.alternativeCause == index {
				addVote(failure, index, share*link.alternativeProbability)
			} else if link.alternativeCause != NoStep {
				addVote(failure, r.findOrigin(link.alternativeCause), share*link.alternativeProbability)
			}
			share = float64(share * link.probability)
			if r.steps[index].Cause == NoStep {
				break
			}
		}
		if effect != NoStep && r.steps[effect].Failure && r.isAssumedWait(index) {
			share /= 2 // the caller can have waited for anything else, and then failed by itself
			addVote(failure, effect, share)
		}
		addVote(failure, index, share)
	}
	return votes
}

// findOrigin returns the step at which the chain of causes from a step ends.
func (r *replayer) findOrigin(index int) int {
	for r.steps[index].Cause != NoStep {
		index = r.steps[index].Cause
	}
	return index
}

// hashPath identifies a step by the messages from the start of the run to it, and by the call that it shares.
func (r *replayer) hashPath(index int) (hash uint64) {
	for ; index != NoStep; index = r.steps[index].Parent {
		step := &r.steps[index]
		if step.Event != nil {
			hash = mixHash(mixHash(hash, uint64(step.Event.Time)), step.Event.ID.Sequence)
		}
		hash = mixHash(hash, uint64(uint16(step.Type))<<48|uint64(uint32(step.From))<<24^uint64(uint32(step.To)))
	}
	return hash
}

// isGuess is originVote.isGuess for an origin.
func (r *replayer) isGuess(origin int) bool {
	step, instruction := &r.steps[origin], r.details[origin].instruction
	switch {
	case instruction == nil || step.SharedCause != nil:
		return false
	case step.TimedOut:
		return instruction.Timeout == 0 && r.details[origin].reply != NoStep
	}
	return step.Failure && !instruction.IsProfiled
}

// isAssumedAbort reports whether origin is the abort of a hidden call, and the profile has no abort at all.
func (r *replayer) isAssumedAbort(origin int) bool {
	step := &r.steps[origin]
	return step.Aborted && step.Event == nil && !step.IsUnsent && !r.details[origin].instruction.HiddenAbort.Score.IsPossible()
}

// isAssumedWait reports whether origin is a failed call that fits a wait of any length, and that no packet and no blocked flow shows.
func (r *replayer) isAssumedWait(origin int) bool {
	step, call := &r.steps[origin], r.details[origin].instruction
	if call == nil || step.Event != nil || step.Block != nil || !(step.TimedOut && call.Timeout == 0 || step.Aborted && step.IsUnsent) {
		return false
	}
	for index := origin + 1; index < len(r.steps); index++ {
		ancestor := index
		for r.steps[index].Event != nil && ancestor > origin {
			ancestor = r.steps[ancestor].Parent
		}
		if ancestor == origin {
			return false
		}
	}
	return true
}

// mayHaveOtherPeriod reports whether origin is a revealed timeout in the run of a timer. Any wait that differs from it by whole periods
// is as common, and gives the later failure to another firing.
func (r *replayer) mayHaveOtherPeriod(origin int) bool {
	call := r.details[origin].instruction
	return r.steps[origin].TimedOut && call != nil && call.IsTimeoutRevealed && r.steps[0].Kind == wire.KindTimer
}

// mayBeEnclosed reports whether origin is a timeout that the model lacks, within a hidden call that may have expired in its place.
func (r *replayer) mayBeEnclosed(origin int) bool {
	step, call := &r.steps[origin], r.details[origin].instruction
	return step.TimedOut && call != nil && (call.Timeout == 0 || call.IsTimeoutRevealed) && step.Parent > 0 && r.steps[step.Parent].Kind == wire.KindCall
}

func (r *replayer) describeOrigin(origin int, moves []move) alternativeOrigin {
	step, source := &r.steps[origin], &moves[r.details[origin].move]
	description := alternativeOrigin{
		move: move{
			action:      source.action,
			program:     source.program,
			instruction: source.instruction,
			event:       source.event,
			index:       source.index,
			to:          step.To,
			outcome:     program.NoMessage,
		},
		isReply: origin > 0 && r.details[origin].instruction == nil,
	}
	switch {
	case description.isReply:
		description.to, description.outcome = step.From, step.Type
	case step.TimedOut:
		description.outcome = program.Timeout
	case step.Aborted:
		description.outcome = program.Aborted
	case step.Kind == wire.KindReply:
		description.outcome = source.outcome
	}
	return description
}

// setOriginConfidences sets Step.CauseConfidence and Step.AlternativeOrigins from the moves that r has replayed into run.
func (a *assembly) setOriginConfidences(run *Run, moves []move) error {
	r := &a.replayer
	for index, more := range r.details {
		step := &run.Steps[index]
		if more.instruction == nil || !step.HasFailed() {
			continue
		}
		// A run that no tile saw whole has only the confidence of its steps.
		estimate := cmp.Or(moves[more.move].origin, &originEstimate{confidence: unknownConfidence})
		step.CauseConfidence = min(float64(estimate.confidence), run.findPathConfidence(index), run.findPathConfidence(r.findOrigin(index)))
		if step.Event == nil && step.Failure && step.Cause == NoStep && step.SharedCause == nil {
			// Only the failures that it explains show a hidden origin, so it is no more certain than they make it.
			step.Confidence = min(step.Confidence, step.CauseConfidence)
			run.Confidence = min(run.Confidence, step.Confidence)
		} else if step.Event == nil && step.Failure && r.mayBeEnclosed(r.findOrigin(index)) {
			// If the enclosing call has expired instead, this failure was never sent.
			step.Confidence = min(step.Confidence, enclosedTimeoutConfidence)
			run.Confidence = min(run.Confidence, step.Confidence)
		}
		if step.CauseConfidence >= maxConfidenceWithAlternatives {
			continue
		}
		for _, other := range estimate.alternativeOrigins {
			origin, err := a.convertAlternativeOrigin(run, &other)
			if err != nil {
				return err
			}
			step.AlternativeOrigins = append(step.AlternativeOrigins, origin)
		}
	}
	return nil
}

// findPathConfidence returns the least confidence of the steps from the start of the run to a step.
func (r *Run) findPathConfidence(index int) float64 {
	confidence := 1.0
	for ; index != NoStep; index = r.Steps[index].Parent {
		confidence = min(confidence, r.Steps[index].Confidence)
	}
	return confidence
}

func (a *assembly) convertAlternativeOrigin(run *Run, source *alternativeOrigin) (Origin, error) {
	origin := Origin{
		Event: source.event, Type: source.program.Trigger, From: source.program.Component, To: source.to, Rule: source.program.Name,
		TimedOut: source.outcome == program.Timeout, Aborted: source.outcome == program.Aborted, Probability: float64(source.confidence),
	}
	if source.instruction != nil {
		origin.Type, origin.Rule = source.getType(), source.instruction.Name
	} else if source.event != nil {
		origin.From = source.event.From
	}
	if source.isReply {
		reply, err := a.solutions.FindReply(source.event)
		if err != nil {
			return origin, err
		}
		origin.Event = reply
		origin.Type = source.outcome
		origin.From, origin.To = origin.To, origin.From
	}
	origin.Step = slices.IndexFunc(run.Steps, func(step Step) bool {
		return isSameEvent(step.Event, origin.Event) &&
			(origin.Event != nil || step.Rule == origin.Rule && step.From == origin.From && step.To == origin.To)
	})
	return origin, nil
}

// linkUnmodeledFailures gives each failure that this host sent outside its rule the likeliest cause: the first
// failure that its activation took in.
func (r *Run) linkUnmodeledFailures() {
	for index := range r.Steps {
		step := &r.Steps[index]
		if step.Rule != UnmodeledRule || !step.Failure || step.Event == nil || !step.Event.Outbound {
			continue
		}
		step.CauseConfidence = unknownConfidence * step.Confidence
		for earlier := 1; earlier < index && step.Cause == NoStep; earlier++ {
			other := &r.Steps[earlier]
			isTakenIn := other.Parent == step.Parent && !other.Failure ||
				other.Kind == wire.KindReply && other.Parent > 0 && r.Steps[other.Parent].Parent == step.Parent
			if isTakenIn && other.HasFailed() && !other.Recovered && other.SendTime <= step.SendTime {
				step.Cause = earlier
			}
		}
	}
}
