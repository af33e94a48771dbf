package learn

import (
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// countRule fills the counts and histograms of a rule whose control flow is final.
func (b *builder) countRule(rule *model.Rule) []align.Path {
	triggers := b.activations[handler{rule.Class, rule.Trigger}]
	paths := b.environment.Align(rule, triggers).Paths
	rule.Count = len(paths)
	for _, path := range paths {
		for index := range path.Executions {
			countExecution(&path.Executions[index])
		}
	}
	if b.types[rule.Trigger].Kind == wire.KindTimer {
		lastFirings := map[*profile.Endpoint]int64{}
		for _, timer := range triggers { // timers are roots, so they are in time order
			if last, found := lastFirings[timer.To]; found {
				rule.Period.Add(timer.SendTime - last)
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

func countExecution(execution *align.Execution) {
	step := execution.Step
	if execution.Iteration == 0 {
		step.Count++
	}
	if step.Operation == model.Choice || execution.Iteration > 0 {
		countDecision(execution)
	}
	for index, message := range execution.Messages {
		if index == 0 {
			step.Delay.Add(execution.Delay)
		} else {
			step.Spread.Add(message.SendTime - execution.Messages[0].SendTime)
		}
		if reply := execution.FindReply(message); reply != nil {
			step.FindOutcome(reply.Type).Count++
		} else if step.Operation == model.Call && execution.Timeout != align.NoTimeout {
			step.FindOutcome(model.TimeoutOutcome).Count++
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
			Failed: execution.Failed, Previous: execution.Previous, Iteration: execution.Iteration, Counts: make([]int, step.CountOptions()),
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
