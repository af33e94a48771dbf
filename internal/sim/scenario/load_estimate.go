package scenario

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
)

const (
	// A calibration run lasts one second, in which each source starts calibrationRequests/len(sources) requests, but at
	// least minCalibrationRequests and at least its own rate.
	calibrationRequests    = 1200
	minCalibrationRequests = 20
	// busyConcurrency is the target number of open requests on a busy component.
	busyConcurrency = 30
	// maxTraceDuration limits service times: it is the target for the 95th percentile of traces, by size.
	maxTraceDuration = 500 * time.Millisecond
	// meanGap and maxUtilization size worker pools, as an operator would.
	meanGap        = 260 * time.Microsecond
	maxUtilization = 0.4
	// A blocking pool has poolHeadroom times the mean open requests, plus one standard deviation.
	poolHeadroom = 1.3
)

// loadEstimate predicts a system's load from the traces of a short run. Load is linear in the sources' rates.
type loadEstimate struct {
	system *app.System
	seed   uint64
	traces map[int][]*simulate.Trace // by client component; under timerRoots for timers
}

const timerRoots = -1

func estimateLoad(system *app.System, seed uint64) (*loadEstimate, error) {
	if err := system.Compile(); err != nil {
		return nil, err
	}
	sampled := *system
	sampled.Sources = slices.Clone(system.Sources)
	for i := range sampled.Sources {
		sampled.Sources[i].Rate = max(system.Sources[i].Rate, minCalibrationRequests, calibrationRequests/float64(len(system.Sources)))
	}
	config := simulate.Config{Seed: seed, Span: timeline.Range{End: int64(time.Second)}, KeepAll: true}
	result, err := simulate.Run(context.Background(), &sampled, config)
	if err != nil {
		return nil, err
	}
	p := &loadEstimate{system, seed, map[int][]*simulate.Trace{}}
	for _, trace := range result.Traces {
		client := trace.Steps[0].From
		if trace.Steps[0].Type.Kind == app.KindTimer {
			client = timerRoots
		}
		p.traces[client] = append(p.traces[client], trace)
	}
	return p, nil
}

// visitSteps calls visit with each step of the sources' traces and the rate at which it would occur.
func (p *loadEstimate) visitSteps(sources []app.Source, visit func(step *simulate.Step, rate float64)) {
	for _, source := range sources {
		traces := p.traces[source.Component]
		for _, trace := range traces {
			for _, step := range trace.Steps {
				visit(step, source.Rate/float64(len(traces)))
			}
		}
	}
}

// newTimerSource returns a source that stands for all timers.
func (p *loadEstimate) newTimerSource() app.Source {
	return app.Source{Request: app.Request{Component: timerRoots}, Rate: float64(len(p.traces[timerRoots]))}
}

func (p *loadEstimate) listAllSources() []app.Source {
	return append(slices.Clone(p.system.Sources), p.newTimerSource())
}

func (p *loadEstimate) predictLoad(sources ...app.Source) simulate.Load {
	load := simulate.NewLoad(p.system)
	p.visitSteps(sources, load.AddStep)
	return load
}

// predictRate returns the messages per second that sources cause.
func (p *loadEstimate) predictRate(sources ...app.Source) (total float64) {
	for _, rate := range p.predictLoad(sources...).Messages {
		total += rate
	}
	return total
}

func (p *loadEstimate) predictTotalRate() float64 { return p.predictRate(p.listAllSources()...) }

// calibrateRates turns each source's share of the load into a request rate, for totalRate messages per
// second. Timers keep their periods, so at low rates the sources are guaranteed half of totalRate.
func (p *loadEstimate) calibrateRates(totalRate float64) {
	budget := max(totalRate-p.predictRate(p.newTimerSource()), totalRate/2)
	for i := range p.system.Sources {
		source := &p.system.Sources[i]
		source.Rate *= budget / max(1, p.predictRate(app.Source{Request: source.Request, Rate: 1}))
	}
}

// findServiceScale returns the factor on service times that gives busy components busyConcurrency open
// requests, as far as maxTraceDuration allows.
func (p *loadEstimate) findServiceScale() float64 {
	var durations []int64
	p.visitSteps(p.system.Sources, func(step *simulate.Step, _ float64) {
		steps := step.Trace.Steps
		durations = append(durations, steps[len(steps)-1].SendTime-steps[0].SendTime)
	})
	return min(busyConcurrency/p.predictLoad(p.listAllSources()...).FindBusyConcurrency(),
		float64(maxTraceDuration)/float64(simulate.FindQuantile(durations, 0.95)))
}

func (p *loadEstimate) sizeWorkerPools() {
	components := p.system.Components
	stepRates, pooledRequests := make([]float64, len(components)), make([]float64, len(components))
	var previous *simulate.Step
	p.visitSteps(p.listAllSources(), func(step *simulate.Step, rate float64) {
		if previous == nil || previous.SendTime != step.SendTime { // a fanout is one step
			stepRates[step.From] += rate
		}
		previous = step
		call := step.FindParent()
		if step.Type.Kind == app.KindReply && p.system.FindHandler(components[step.From].Class, call.Type.Name).Pooled {
			pooledRequests[step.From] += rate * float64(step.SendTime-call.ReceiveTime) / 1e9
		}
	})
	slowdown := cmp.Or(p.system.Slowdown, 1)
	for index := range components {
		primary := p.system.GetPrimary(index)
		busyWorkers := stepRates[primary] * meanGap.Seconds() * slowdown
		requests := pooledRequests[primary] * slowdown
		components[index].WorkerCount = max(1, int(math.Ceil(busyWorkers/maxUtilization)))
		components[index].PoolSize = int(math.Ceil(poolHeadroom*requests + math.Sqrt(requests)))
	}
}

// raiseLoad adds requests that pass through host until every value that measure returns has reached
// target. Each source grows in proportion to the share of its messages that are on that host.
func (p *loadEstimate) raiseLoad(host int, target float64, measure func(simulate.Load) []float64) error {
	original, increments := slices.Clone(p.system.Sources), slices.Clone(p.system.Sources)
	for i, source := range increments {
		increments[i].Rate *= p.predictLoad(source).Messages[host] / max(1, p.predictRate(source))
	}
	setRates := func() {
		copy(p.system.Sources, original)
		present := measure(p.predictLoad(p.listAllSources()...))
		growth := measure(p.predictLoad(increments...))
		factor := 0.0
		for i := range present {
			if growth[i] > 0 {
				factor = max(factor, (target-present[i])/growth[i])
			}
		}
		for i, increment := range increments {
			p.system.Sources[i].Rate += float64(factor * increment.Rate)
		}
	}
	setRates()
	// The sources that grew had few samples. A calibration run at their new rates corrects the estimate.
	refined, err := estimateLoad(p.system, p.seed)
	if err == nil {
		*p = *refined
		setRates()
	}
	return err
}
