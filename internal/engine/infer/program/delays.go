package program

import (
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/model"
)

func (l *Library) compileSharedDelays() {
	transit := smoothShortDelay(l.Model.LocalTransit)
	if len(l.Model.LocalTransit) == 0 && len(l.Model.RemoteTransit) > 0 {
		// The profile had no hidden message. One may be a function call, or pass the same stack as a remote one.
		transit = transit.Mix(delay.Smooth(l.Model.RemoteTransit), 0.5)
	}
	// Counts are capped so that frequent steps do not dominate.
	pooled := model.Histogram{}
	for _, rule := range l.Model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			for bin, count := range step.Delay {
				pooled[bin] += min(count, 3)
			}
		}
	}
	l.Transit = delay.NewDelay(transit)
	l.pooledDelay = delay.Smooth(pooled)
	l.unprofiledDelay = delay.NewDelay(l.pooledDelay)
	l.QueueWait = delay.NewDelay(l.pooledDelay.MultiplyLogUniform(maxQueueLength).Mix(transit, emptyQueueProbability))
}

// smoothShortDelay smooths a delay that is assumed to be near 10 µs if the profile has no sample.
func smoothShortDelay(histogram model.Histogram) *delay.Distribution {
	if len(histogram) == 0 {
		histogram = model.Histogram{model.HistogramBin(10_000): 1}
	}
	return delay.Smooth(histogram)
}

// compileDelay smooths the delay of a step. A rare reply, such as a failure, often takes as long as the
// handler's usual reply.
func (l *Library) compileDelay(handler *Handler, step *model.Step) *delay.Delay {
	own := delay.Smooth(step.Delay)
	count := step.Delay.Total()
	if count >= fewSamples {
		return newStepDelay(step, own)
	}
	prior := l.pooledDelay
	if step.Operation == model.Reply && len(handler.typicalReplyDelay) > 0 {
		prior = prior.Mix(delay.Smooth(handler.typicalReplyDelay), 0.6)
	} else if count == 0 {
		return l.unprofiledDelay // one pointer, so that all such steps share their tables
	}
	return newStepDelay(step, own.Mix(prior, 1/float32(count+1)))
}

func newStepDelay(step *model.Step, distribution *delay.Distribution) *delay.Delay {
	result, longest := delay.NewDelay(distribution), step.Delay.Percentile(100)
	result.Profiled = delay.FromNanoseconds(longest + longest/4) // allows for the width of its bin
	return result
}

func findTypicalReplyDelay(rule *model.Rule) (typical model.Histogram) {
	for step := range model.WalkSteps(rule.Steps) {
		if step.Operation == model.Reply && step.Delay.Total() > typical.Total() {
			typical = step.Delay
		}
	}
	return typical
}

// compileStartGaps links the successive branches of a parallel step that both begin with a call or a send.
func compileStartGaps(step *model.Step, parallel *Instruction) {
	beginsWithRequest := func(branch []Instruction) bool { return len(branch) > 0 && branch[0].Operation < Reply }
	for index := 1; index < len(step.StartGaps); index++ {
		gap := step.StartGaps[index]
		previous := parallel.Branches[index-1]
		branch := parallel.Branches[index]
		if beginsWithRequest(previous) && beginsWithRequest(branch) && gap.Positive.Total()+gap.Negative.Total() >= fewSamples {
			previous[0].LeadsBranch = true
			branch[0].StartGap = smoothStartGap(gap, step.Branches[index][0].Delay)
		}
	}
}

// smoothStartGap mixes the profiled gap with one as wide as the branch's own delay: under load, branches start less
// closely together than in the profile.
func smoothStartGap(gap model.SignedHistogram, own model.Histogram) *delay.Delay {
	return delay.NewDelay(delay.SmoothSigned(gap).Mix(delay.SmoothSigned(model.SignedHistogram{Positive: own, Negative: own}),
		independentStartShare))
}
