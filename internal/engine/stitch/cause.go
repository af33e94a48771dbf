package stitch

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/deployment"
)

const (
	maxCandidates = 3
	// presumedConfidence is the probability that an undescribed reply is the origin of the failure that follows it.
	presumedConfidence = 0.8
	// minProbability is the least that roundDown does not turn into 0.
	minProbability = 1e-4
)

// assignCauses explains every failure step, and returns the cause of the trace, or nil.
func (t *tree) assignCauses() *trace.Cause {
	for _, n := range t.nodes {
		if n.step != nil && n.step.Failure {
			t.assignCause(n)
			t.addStallLink(n)
			if n.origin == n {
				t.addConflictSearch(n)
			}
		}
	}
	outermost := t.findOutermostFailure()
	if outermost == nil {
		return nil
	}
	outermost = t.findStatedEffect(outermost)
	cause := &trace.Cause{Step: outermost.step.Cause, Confidence: outermost.step.CauseConfidence, Effect: outermost.id}
	for n := outermost.origin; n != nil; n = n.parent {
		cause.Path = append(cause.Path, n.id)
	}
	slices.Reverse(cause.Path)
	return cause
}

func (t *tree) assignCause(failure *node) {
	chain := t.listPropagation(failure)
	step := failure.step
	failure.origin = chain[len(chain)-1]
	confidence := t.estimateChainConfidence(chain, true)
	if sender := failure.origin.sender; sender != nil && sender.SharedCause != nil {
		// The origin is in another trace, which Stitcher.ResolveLinks adds as a candidate.
		t.followers = append(t.followers, follower{failure, t.estimateChainConfidence(chain, false)})
		confidence = min(confidence, 1-sender.CauseConfidence)
	}
	step.Recovered = failure.isRecovered()
	step.Cause = failure.origin.id
	step.CauseConfidence = max(roundDown(confidence), minProbability)
	if step.CauseConfidence < trace.Confident {
		step.CauseCandidates = t.listCandidates(chain)
	}
}

// entersRun reports whether chain[index] is the first failure of chain that its run sent. Its CauseConfidence
// covers the following ones of that run.
func entersRun(chain []*node, index int) bool {
	sender := chain[index].sender
	return sender != nil && (index == 0 || chain[index-1].sender.vertex != sender.vertex)
}

// getCauseConfidence returns the probability that the run of e is right about the origin of e, a sent failure.
func (e *end) getCauseConfidence() float64 {
	switch {
	case !e.Failure && !e.TimedOut && !e.Aborted: // only the wire shows that the call failed
		return e.Confidence
	case e.Failure && e.Rule == infer.UnmodeledRule: // no rule says whether it propagates another failure
		return min(cmp.Or(e.CauseConfidence, 1), conflictConfidence)
	}
	return e.CauseConfidence
}

// estimateChainConfidence returns the probability that the first failure of chain originates in the last. With
// includesPaths, the paths from the root to both must also be right.
func (t *tree) estimateChainConfidence(chain []*node, includesPaths bool) float64 {
	var risks runRisks
	origin := chain[len(chain)-1]
	for index, n := range chain {
		if entersRun(chain, index) {
			risks.addConfidence(n.sender.vertex, n.sender.getCauseConfidence())
		}
	}
	if includesPaths {
		risks.addPath(chain[0])
		risks.addPath(origin)
	}
	confidence := min(t.combineRisks(risks), t.estimateSupport(chain))
	if includesPaths {
		confidence = min(confidence, t.estimateOwnCalls(origin))
	}
	if len(chain) > 1 {
		confidence = min(confidence, t.estimateFirstAttempt(origin))
	}
	if t.mayHideCause(origin) || t.findRelayedAbort(origin) != origin || includesPaths && len(chain) > 1 && t.hasEqualAbort(origin) {
		confidence *= conflictConfidence
	}
	if t.findOpaqueReply(origin) != nil || t.findPossibleAbort(origin) != nil {
		confidence *= conflictConfidence
	}
	if origin.isPresumedFailure {
		confidence *= presumedConfidence
	}
	for _, n := range chain {
		if confidence = min(confidence, n.verdict.GetConfidence()); n.parent != nil && n.parent.reply == n && n != chain[0] {
			confidence = min(confidence, n.parent.verdict.GetConfidence())
		}
	}
	return confidence
}

// mayHideCause reports whether origin is a failure message that may propagate a failure which the trace lacks.
func (t *tree) mayHideCause(origin *node) bool {
	switch sender := origin.sender; {
	case !origin.primary.Failure:
		return false
	case sender == nil || sender.vertex.root != t.root || sender.Rule == infer.UnmodeledRule && sender.findCause() == infer.NoStep:
		return t.canPropagate(origin.from, origin.primary.Type)
	}
	return origin.sender.findCause() != infer.NoStep // listPropagation did not reach it
}

// estimateFirstAttempt returns the probability that call, if it is an observed timeout, is not the retry of an earlier one. An earlier
// call of its type that the run may have taken from another one can stand in place of such an attempt.
func (t *tree) estimateFirstAttempt(call *node) float64 {
	probability := 1.0
	if call.isHidden() || call.verdict.Outcome != trace.Timeout {
		return probability
	}
	for _, n := range t.nodes {
		if n.parent == call.parent && n.sender != nil && n.primary.Type == call.primary.Type && n.to == call.to && n.times.Send < call.times.Send {
			probability = min(probability, n.sender.Confidence)
		}
	}
	return probability
}

// hasEqualAbort reports whether the packet that aborted call also aborted one of its type from another activation. The order in which
// their senders then react is arbitrary.
func (t *tree) hasEqualAbort(call *node) bool {
	return call.abort != nil && slices.ContainsFunc(t.nodes, func(n *node) bool {
		return n.abort != nil && n.parent != call.parent && n.primary.Type == call.primary.Type &&
			n.abort.primary.Event.Time == call.abort.primary.Event.Time && n.primary.Event.ID.Flow == call.primary.Event.ID.Flow
	})
}

// findRelayedAbort returns the innermost call whose abort the callee of call may have passed on, as a proxy does once it
// has forwarded a header. It returns call if there is none.
func (t *tree) findRelayedAbort(call *node) *node {
	isClosed := func(n *node) bool { return n.abort != nil && n.verdict.Outcome == trace.Aborted }
	if !isClosed(call) {
		return call
	}
	sendTime, _ := call.abort.getCloseTimes()
	for _, n := range t.nodes {
		if isClosed(n) && n.isSentWithin(call) {
			_, receiveTime := n.abort.getCloseTimes()
			if delay := sendTime - receiveTime; delay >= 0 && delay <= verdict.MaxAbortRelayDelay {
				return t.findRelayedAbort(n)
			}
		}
	}
	return call
}

// listCandidates returns the most probable origins of chain[0]: the end of chain, and the alternative origins of each run.
func (t *tree) listCandidates(chain []*node) []trace.Candidate {
	var candidates []trace.Candidate
	if origin := chain[len(chain)-1]; origin.sender == nil || origin.sender.SharedCause == nil {
		candidates = addCandidate(candidates, t.newReference(origin), t.estimateChainConfidence(chain, false))
	}
	reachProbability := 1.0 // that chain is right up to the current run
	for index, n := range chain {
		if !entersRun(chain, index) {
			continue
		}
		for _, alternative := range n.sender.AlternativeOrigins {
			reference, probability := t.resolveAlternativeOrigin(n.sender, alternative, chain[:index+1])
			candidates = addCandidate(candidates, reference, float64(reachProbability*probability))
		}
		reachProbability *= n.sender.getCauseConfidence()
	}
	if last := len(chain) - 1; chain[last].isPresumedFailure && last > 0 {
		candidates = addCandidate(candidates, t.newReference(chain[last-1]), float64(reachProbability*(1-presumedConfidence)))
	}
	if relayed := t.findRelayedAbort(chain[len(chain)-1]); relayed != chain[len(chain)-1] {
		candidates = addCandidate(candidates, t.newReference(relayed), float64(reachProbability*(1-conflictConfidence)))
	}
	if passed := cmp.Or(t.findOpaqueReply(chain[len(chain)-1]), t.findPossibleAbort(chain[len(chain)-1])); passed != nil {
		candidates = addCandidate(candidates, t.newReference(passed), float64(reachProbability*(1-conflictConfidence)))
	}
	return selectCandidates(candidates)
}

// resolveAlternativeOrigin returns the origin to which an alternative origin of sender leads, and its probability. A
// received failure leads on into the run that sent it.
func (t *tree) resolveAlternativeOrigin(sender *end, alternative infer.Origin, visited []*node) (trace.Reference, float64) {
	n := t.getStepNode(sender, alternative.Step)
	switch {
	case n == nil:
		return t.newAlternativeReference(sender.vertex.host, alternative), alternative.Probability
	case !n.isFailure() || n.sender != nil && n.sender.vertex == sender.vertex || slices.Contains(visited, n):
		reference := t.newReference(n)
		reference.Outcome = cmp.Or(getAlternativeOutcome(alternative), reference.Outcome)
		return reference, alternative.Probability
	}
	chain := t.listPropagation(n)
	return t.newReference(chain[len(chain)-1]), alternative.Probability * t.estimateChainConfidence(chain, false)
}

func getAlternativeOutcome(alternative infer.Origin) string {
	switch {
	case alternative.TimedOut:
		return trace.Timeout
	case alternative.Aborted:
		return trace.Aborted
	}
	return ""
}

// newReference describes n, whose step is already formatted unless it is lost.
func (t *tree) newReference(n *node) trace.Reference {
	if n.step != nil {
		return trace.NewReference(n.step)
	}
	return trace.Reference{
		Step: n.id, Label: trace.Lost, Type: t.getTypeName(n.primary.Type), Outcome: n.verdict.Outcome,
		From: t.getComponentName(n.from), To: t.getComponentName(n.to), FromHost: t.getHostName(n.from), ToHost: t.getHostName(n.to),
	}
}

// newAlternativeReference describes an origin on host that the trace does not hold.
func (s *Site) newAlternativeReference(host deployment.HostIndex, alternative infer.Origin) trace.Reference {
	reference := trace.Reference{
		Label:   trace.Inferred,
		Rule:    alternative.Rule,
		Type:    s.getTypeName(alternative.Type),
		Outcome: getAlternativeOutcome(alternative),
	}
	from := participant{component: alternative.From, host: host}
	to := participant{component: alternative.To, host: host}
	if event := alternative.Event; event != nil {
		from, to = locateParticipants(from, to, event)
		reference.Label = trace.Lost
		if !isLostEvent(event) {
			reference.Label = trace.Observed
			reference.Wire = trace.NewWire(event.ID)
			reference.Trace = NewLocator(host, &event.Message).String()
			reference.Fields, reference.ValueNames = s.formatFields(event.Type, event.Fields)
		}
	}
	reference.From = s.getComponentName(from)
	reference.FromHost = s.getHostName(from)
	reference.To = s.getComponentName(to)
	reference.ToHost = s.getHostName(to)
	return reference
}

// addCandidate adds probability to the candidate that is the same message as reference, or to a new one.
func addCandidate(candidates []trace.Candidate, reference trace.Reference, probability float64) []trace.Candidate {
	for index := range candidates {
		other := &candidates[index]
		if other.Step == reference.Step && other.Trace == reference.Trace && other.Type == reference.Type &&
			other.From == reference.From && other.To == reference.To && other.Outcome == reference.Outcome {
			other.Probability += probability
			return candidates
		}
	}
	return append(candidates, trace.Candidate{Reference: reference, Probability: probability})
}

// selectCandidates returns the maxCandidates most probable candidates, with rounded probabilities.
func selectCandidates(candidates []trace.Candidate) []trace.Candidate {
	slices.SortStableFunc(candidates, func(a, b trace.Candidate) int { return cmp.Compare(b.Probability, a.Probability) })
	candidates = candidates[:min(len(candidates), maxCandidates)]
	remaining := 1.0
	for index := range candidates {
		probability := &candidates[index].Probability
		*probability = max(roundDown(min(*probability, remaining)), minProbability)
		remaining -= *probability
	}
	return candidates
}
