package program

import (
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// Outcome is one way in which a call ends.
type Outcome struct {
	Type    wire.TypeIndex // a reply type, Timeout or Aborted
	Score   logspace.Score
	Failure bool
	// IsUnprofiled: it is a failure, and neither the profile nor the structure shows how the caller handles it.
	IsUnprofiled bool
	Case         int // index into Instruction.Branches, or -1
	Bindings     []Binding
	// ValueFailureShare is the share of its replies that the value of a field makes failures.
	ValueFailureShare float64
	// Delay, for Aborted, runs from the send of the call. It is nil unless the profile shows it.
	Delay *delay.Delay
	// soleFailures tallies the activations in which only this call failed, and those that then sent a failure. See model.Outcome.SoleCount.
	soleFailures tally
}

// FindOutcome returns the outcome with the given type, or nil.
func (i *Instruction) FindOutcome(outcome wire.TypeIndex) *Outcome {
	for index := range i.Outcomes {
		if i.Outcomes[index].Type == outcome {
			return &i.Outcomes[index]
		}
	}
	return nil
}

func (l *Library) compileOutcomes(handler *Handler, step *model.Step, call *Instruction) {
	total := 1
	for _, outcome := range step.Outcomes {
		total += outcome.Count
	}
	for _, outcome := range step.Outcomes {
		reply := l.findType(outcome.Reply)
		compiled := Outcome{
			Type:     reply,
			Score:    logspace.Log((float64(outcome.Count) + 1/float64(len(step.Outcomes))) / float64(total)),
			Failure:  reply < 0 || l.Model.Types[reply].Failure,
			Case:     slices.IndexFunc(step.Cases, func(c model.Case) bool { return c.When == outcome.Reply }),
			Bindings: l.compileBindings(reply, outcome.Fields),
		}
		compiled.soleFailures = tally{float64(outcome.SoleCount - outcome.ToleratedCount), float64(outcome.SoleCount)}
		compiled.IsUnprofiled = compiled.Failure && outcome.Count == 0 && !handler.IsStated
		if reply == Aborted && len(outcome.Delay) > 0 {
			compiled.Delay = delay.NewDelay(delay.Smooth(outcome.Delay))
		}
		call.Outcomes = append(call.Outcomes, compiled)
		handler.hasUnhandledFailure = handler.hasUnhandledFailure || compiled.Failure && compiled.Case < 0
	}
	call.IsMined = handler.Mined
	call.InstanceFields = l.listInstanceFields(call.Type, step.Fields)
	call.hasOnlyFailed = total > 1 && !slices.ContainsFunc(step.Outcomes, func(outcome model.Outcome) bool {
		return outcome.Count > 0 && !l.IsFailureOutcome(l.findType(outcome.Reply))
	})
	call.MayTimeOut = handler.Mined || step.Timeout == 0
	var failureBindings []Binding // a timeout or an abort gives their variables a value that the profile lacks
	for _, outcome := range call.Outcomes {
		if outcome.Failure {
			failureBindings = append(failureBindings, outcome.Bindings...)
		}
	}
	for _, abort := range listAborts(call) {
		abort.Bindings = failureBindings
		call.Aborts = append(call.Aborts, abort)
		abort.Type, abort.IsUnprofiled = Timeout, true
		call.AssumedTimeouts = append(call.AssumedTimeouts, abort)
	}
}

// estimateExpiryProbability returns Instruction.ExpiryProbability, which is at most 0.5.
func estimateExpiryProbability(step *model.Step) float64 {
	expiryCount := 1.0
	if timeout := step.FindOutcome(model.TimeoutOutcome); timeout != nil {
		expiryCount += float64(timeout.Count)
	}
	return min(0.5, expiryCount/(expiryCount+float64(step.LateReplyCount)))
}

// listAborts returns the ways in which a handler can continue after an aborted call, the likeliest first. Unless
// the model states one, that is the case of the timeout, of any failure reply, or none.
func listAborts(call *Instruction) []Outcome {
	if stated := call.FindOutcome(Aborted); stated != nil {
		return []Outcome{{Type: Aborted, Failure: true, IsUnprofiled: stated.IsUnprofiled, Case: stated.Case}}
	}
	var aborts []Outcome
	addCase := func(index int) {
		if !slices.ContainsFunc(aborts, func(other Outcome) bool { return other.Case == index }) {
			aborts = append(aborts, Outcome{Type: Aborted, Score: -logspace.Score(len(aborts)) * logspace.Bit, Failure: true, IsUnprofiled: true, Case: index})
		}
	}
	if timeout := call.FindOutcome(Timeout); timeout != nil {
		addCase(timeout.Case)
	}
	for _, outcome := range call.Outcomes {
		if outcome.Failure {
			addCase(outcome.Case)
		}
	}
	addCase(-1)
	return aborts
}

// Sharing is a compiled model.Sharing.
type Sharing struct {
	// SendScore is the log probability that an activation sends the call itself. OpenScore is that of joining a
	// call that is open, and EarlyScore that of waiting for the next one.
	SendScore, OpenScore, EarlyScore logspace.Score
	// MaxWait bounds the wait for the next call.
	MaxWait delay.Ticks
	// IsKeyed: only activations with equal fields share a call. A batch has those of its first member.
	IsKeyed bool
}

// MayBeShared reports whether another activation may send a call or an event in place of this one. A long wait before
// it is typical of a batch, which a profile at low load need not show.
func (i *Instruction) MayBeShared() bool {
	return i.Sharing != nil || i.Operation != Reply && i.Delay.Median >= slowDelay
}

func compileSharing(step *model.Step) *Sharing {
	source := step.Sharing
	if source == nil {
		return nil
	}
	total := float64(max(step.Count, source.Count)) + 1
	scoreShare := func(count int, prior float64) logspace.Score { return logspace.Log((float64(count) + prior) / total) }
	sharing := &Sharing{
		SendScore:  scoreShare(max(step.Count-source.Count, 0), 0.6),
		OpenScore:  scoreShare(max(source.Count-source.EarlyCount, 0), 0.3),
		EarlyScore: scoreShare(source.EarlyCount, 0.1),
		MaxWait:    2*delay.FromNanoseconds(source.Wait.Percentile(99)) + delay.Millisecond,
		IsKeyed:    source.KeyField != "",
	}
	if sharing.IsKeyed {
		// An open call with the same key is nearly always joined, however rare it was in the profile.
		sharing.OpenScore = max(sharing.OpenScore, keyedJoinScore)
	}
	return sharing
}

// boundAssumedTimeouts sets Instruction.CalleeDuration.
func (l *Library) boundAssumedTimeouts() {
	durations := map[*Handler]delay.Ticks{}
	for _, handler := range l.ruleHandlers {
		l.estimateDuration(handler, durations)
	}
}

// findHandler returns the handler of trigger in the first release of class that has one, or nil.
func (l *Library) findHandler(class string, trigger wire.TypeIndex) *Handler {
	rule := l.Model.FindRule(class, l.Model.Types[trigger].Name)
	if rule == nil {
		return nil
	}
	for _, handler := range l.handlers[rule.GetProgram()] {
		if handler.Trigger == trigger {
			return handler
		}
	}
	return nil
}

// estimateDuration returns the typical time to the latest profiled reply of handler, which may be nil.
func (l *Library) estimateDuration(handler *Handler, durations map[*Handler]delay.Ticks) delay.Ticks {
	if _, found := durations[handler]; found || handler == nil {
		return durations[handler]
	}
	durations[handler] = 0 // for recursive references
	var latestReply delay.Ticks
	var walkBlock func(block []Instruction, elapsed delay.Ticks) delay.Ticks
	walkBlock = func(block []Instruction, elapsed delay.Ticks) delay.Ticks {
		for index := range block {
			instruction := &block[index]
			if instruction.Operation == Return {
				return 0
			}
			if instruction.Operation == Call {
				instruction.CalleeDuration = l.estimateDuration(l.findHandler(instruction.Class, instruction.Type), durations)
			}
			if instruction.IsProfiled {
				elapsed = min(elapsed+instruction.Delay.Median+instruction.CalleeDuration, delay.MaxTicks)
			}
			if instruction.Operation == Reply && instruction.IsProfiled {
				latestReply = max(latestReply, elapsed)
			}
			start := elapsed
			for _, branch := range instruction.Branches {
				elapsed = max(elapsed, walkBlock(branch, start))
			}
		}
		return elapsed
	}
	walkBlock(handler.Body, 0)
	durations[handler], handler.Duration = latestReply, latestReply
	return latestReply
}

func (l *Library) estimateFailureShares() {
	failures, totals := make([]int, len(l.Model.Types)), make([]int, len(l.Model.Types))
	for _, rule := range l.Model.Rules {
		trigger := l.findType(rule.Trigger)
		for step := range model.WalkSteps(rule.Steps) {
			if step.Operation != model.Reply {
				continue
			}
			totals[trigger] += step.Count
			if l.Model.Types[l.findType(step.Message)].Failure {
				failures[trigger] += step.Count
			}
		}
	}
	for index, total := range totals {
		l.FailureShares = append(l.FailureShares, float32(failures[index])/float32(total+1))
	}
}
