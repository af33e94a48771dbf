package learn

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// countRule fills the counts and histograms of a rule whose control flow is final.
func (b *builder) countRule(rule *model.Rule) []align.Path {
	triggers := b.activations[getRuleKey(rule)]
	paths := b.environment.Align(rule, triggers).Paths
	rule.Count = len(paths)
	branches := indexBranches(rule.Steps)
	aborts := newAbortEstimator(paths)
	for _, path := range paths {
		abortTimes := aborts.estimateAbortTimes(path)
		for index := range path.Executions {
			countExecution(&path.Executions[index], abortTimes)
		}
		countStartGaps(path, branches)
	}
	setLongestWaits(paths)
	countSoleFailures(paths)
	if b.types[rule.Trigger].Kind == wire.KindTimer {
		lastFirings := map[*profile.Endpoint]int64{}
		for _, timer := range triggers { // timers are roots, so they are in time order
			if last, found := lastFirings[timer.To]; found {
				rule.Period.Add((timer.SendTime - last) / (1 + timer.UnsampledCount))
			}
			lastFirings[timer.To] = timer.SendTime
		}
		removePauses(rule.Period)
	}
	return paths
}

// pauseRatio is the multiple of the median from which an interval between firings is a pause of the test
// environment, as between two profile files.
const pauseRatio = 100

func removePauses(periods model.Histogram) {
	limit := pauseRatio * periods.Percentile(50)
	maps.DeleteFunc(periods, func(bin, _ int) bool { return model.BinDuration(bin) > limit })
}

func countExecution(execution *align.Execution, abortTimes map[*profile.Message]int64) {
	step := execution.Step
	if execution.Iteration == 0 {
		step.Count++
	}
	if step.Operation == model.Choice || execution.Iteration > 0 {
		countDecision(execution)
	}
	for index, message := range execution.Messages {
		switch {
		case message.Shared != nil:
			countJoin(execution, message)
		case index == 0:
			step.Delay.Add(execution.Delay)
		default:
			step.Spread.Add(message.SendTime - execution.SendTime)
		}
		if step.Operation == model.Call {
			countOutcome(execution, message, abortTimes[message])
		}
	}
}

func countJoin(execution *align.Execution, call *profile.Message) {
	step := execution.Step
	if step.Sharing == nil {
		step.Sharing = &model.Sharing{}
	}
	step.Sharing.Count++
	if wait := call.Shared.SendTime - (execution.SendTime - execution.Delay); wait > 0 {
		step.Sharing.EarlyCount++
		step.Sharing.Wait.Add(wait)
	}
}

// countOutcome counts how call ended. estimatedAbortTime is 0 if there is none.
func countOutcome(execution *align.Execution, call *profile.Message, estimatedAbortTime int64) {
	step := execution.Step
	end := execution.FindOutcome(call)
	if end.Name == "" {
		return
	}
	if step.FindOutcome(end.Name) == nil { // only the profile shows that the call can be aborted
		step.Outcomes = append(step.Outcomes, model.Outcome{Reply: end.Name})
	}
	outcome := step.FindOutcome(end.Name)
	outcome.Count++
	if abortTime := cmp.Or(call.AbandonTime, estimatedAbortTime); end.Name == model.AbortedOutcome && abortTime != 0 {
		outcome.Delay.Add(abortTime - call.GetSentCall().SendTime)
	}
}

// parallelBranch identifies a branch of a parallel step.
type parallelBranch struct {
	fork  *model.Step
	index int
}

// indexBranches returns the parallel branches that enclose each step.
func indexBranches(steps []model.Step) map[*model.Step][]parallelBranch {
	branches := map[*model.Step][]parallelBranch{}
	for fork := range model.WalkSteps(steps) {
		for index := 0; fork.Operation == model.Parallel && index < len(fork.Branches); index++ {
			for step := range model.WalkSteps(fork.Branches[index]) {
				branches[step] = append(branches[step], parallelBranch{fork, index})
			}
		}
	}
	return branches
}

// countStartGaps fills model.Step.StartGaps. Executions are in program order, so the branches of a parallel
// step follow each other.
func countStartGaps(path align.Path, branches map[*model.Step][]parallelBranch) {
	type branchStart struct {
		index int
		time  int64
	}
	latest := map[*model.Step]branchStart{} // by parallel step, in its current execution
	for _, execution := range path.Executions {
		delete(latest, execution.Step)
		if len(execution.Messages) == 0 || execution.Messages[0].Shared != nil {
			continue
		}
		for _, branch := range branches[execution.Step] {
			previous, found := latest[branch.fork]
			if found && previous.index == branch.index {
				continue
			}
			if found && branch.fork.StartGaps == nil {
				branch.fork.StartGaps = make([]model.SignedHistogram, len(branch.fork.Branches))
			}
			if found {
				branch.fork.StartGaps[branch.index].Add(execution.SendTime - previous.time)
			}
			latest[branch.fork] = branchStart{branch.index, execution.SendTime}
		}
	}
}

func countDecision(execution *align.Execution) {
	step := execution.Step
	index := slices.IndexFunc(step.Decisions, func(d model.Decision) bool {
		return d.Failed == execution.Failed && d.Previous == execution.Previous && d.Iteration == execution.Iteration
	})
	if index < 0 {
		index = len(step.Decisions)
		step.Decisions = append(step.Decisions, model.Decision{
			Failed:    execution.Failed,
			Previous:  execution.Previous,
			Iteration: execution.Iteration,
			Counts:    make([]int, step.CountOptions()),
		})
	}
	step.Decisions[index].Counts[execution.Branch]++
}

// countTransit fills the transit histograms. Half of a round trip less the callee's time is free of skew.
func (b *builder) countTransit() {
	var fromRoots model.Histogram // a test driver's network says little about that of the site
	for _, message := range b.Profile.Messages {
		switch {
		case !message.Received || message.Kind == wire.KindTimer:
		case message.From.Host == message.To.Host:
			b.model.LocalTransit.Add(message.ReceiveTime - message.SendTime)
		case message.IsAnswered():
			histogram := &b.model.RemoteTransit
			if message.Parent == nil {
				histogram = &fromRoots
			}
			histogram.Add((message.RoundTrip() - (message.Reply.SendTime - message.ReceiveTime)) / 2)
		}
	}
	if len(b.model.RemoteTransit) == 0 {
		b.model.RemoteTransit = fromRoots
	}
}
