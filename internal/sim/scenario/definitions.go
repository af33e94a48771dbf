package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/simulate"
)

// fullConditions apply unless a scenario changes them.
var fullConditions = simulate.Conditions{
	TapLoss: 0.0045, SharedTapLoss: 0.0005, TCPLoss: 0.0005, Skew: 5 * time.Millisecond, Drift: 20e-6,
}

// definition is a scenario, given by its differences from the full conditions.
type definition struct {
	name             string
	eventHeavy       bool
	heldLocks        bool
	separatePeers    bool
	setsServiceTimes bool // a modifier does, so they are not calibrated
	minDuration      time.Duration
	loadShare        float64 // if not 0, it scales the message rates of production and the test environment
	// modifiers change production and the test environment, with equal random numbers.
	modifiers []modifier
	// raiseLoad and changePlan run once both are calibrated.
	raiseLoad  func(*builder) error
	changePlan func(*builder)
	// faults add the outages of production, in order.
	faults []func(*outage)
	// isAffected, if not nil, limits failure queries to the traces with such a step.
	isAffected func(*simulate.Step) bool
}

var definitions = slices.Concat([]*definition{
	{name: "full"},
	{name: "concurrent", raiseLoad: (*builder).raiseConcurrency},
	{name: "hot10", raiseLoad: func(b *builder) error { return b.raiseHostRate(10) }},
	{name: "hot20", raiseLoad: func(b *builder) error { return b.raiseHostRate(20) }},
	{name: "storm", changePlan: (*builder).addStorm},
	{name: "few-fields", eventHeavy: true, modifiers: []modifier{reduceFields}},
	{name: "missing-handlers", changePlan: (*builder).omitHandlers},
	{name: "no-structure", changePlan: func(b *builder) { b.Structure = nil }},
	{name: "unprofiled-failures", changePlan: (*builder).disableLabFaults},
	{name: "loss", changePlan: (*builder).raiseLoss},
	{name: "wrap", modifiers: []modifier{narrowCounters}, changePlan: func(b *builder) { b.Conditions.Wrap = true }},
	{name: "clock-steps", changePlan: (*builder).addClockSteps},
	{name: "long-activations", minDuration: longActivation + 8*time.Second, changePlan: (*builder).addLongActivations},
	{name: "controller-death", changePlan: (*builder).addCrashes},
	{name: "stale-model", changePlan: (*builder).outdateModel},
	{name: "nothing-hidden", separatePeers: true},
	{name: NoFault, minDuration: outageDuration, modifiers: []modifier{design.HandleAborts}},
}, realProgramDefinitions, outageDefinitions)

// ListNames returns the names of the scenarios.
func ListNames() []string { return listNames(definitions) }

func listNames(definitions []*definition) []string {
	names := make([]string, len(definitions))
	for i, listed := range definitions {
		names[i] = listed.name
	}
	return names
}

func findDefinition(name string) *definition {
	if index := slices.Index(ListNames(), name); index >= 0 {
		return definitions[index]
	}
	return nil
}

// focusQueries limits failure queries to the traces in which a step satisfies matches.
func (b *builder) focusQueries(matches func(*simulate.Step) bool) {
	b.IsAffected = func(_ *simulate.Result, trace *simulate.Trace) bool { return slices.ContainsFunc(trace.Steps, matches) }
}

func (b *builder) focusQueriesOnHost(host int) {
	components := b.Production.Components
	b.focusQueries(func(step *simulate.Step) bool { return components[step.From].Host == host })
}

// raiseHostRate brings the busiest host to factor times the nominal mean rate.
func (b *builder) raiseHostRate(factor float64) error {
	rates := b.estimate.predictLoad(b.estimate.listAllSources()...).Messages
	host := slices.Index(rates, slices.Max(rates))
	b.focusQueriesOnHost(host)
	return b.estimate.raiseLoad(host, factor*b.HostRate, func(load simulate.Load) []float64 { return load.Messages[host : host+1] })
}

// raiseConcurrency brings every component of one host to at least busyConcurrency open requests.
func (b *builder) raiseConcurrency() error {
	host, _ := b.estimate.predictLoad(b.estimate.listAllSources()...).FindMostConcurrentHost()
	b.focusQueriesOnHost(host)
	return b.estimate.raiseLoad(host, busyConcurrency, func(load simulate.Load) (requests []float64) {
		for index, component := range b.Production.Components {
			if component.Host == host {
				requests = append(requests, load.Requests[index])
			}
		}
		return requests
	})
}

// stormFaultFactor makes most requests for the hot key fail.
const stormFaultFactor = 40

// addStorm triples the requests of the busiest source of the main request. The added ones are repeated
// attempts at the hot key, whose equipment is faulty.
func (b *builder) addStorm() {
	production := b.Production
	storm := production.Sources[0]
	for _, source := range production.Sources {
		if source.Trigger == storm.Trigger && source.Rate > storm.Rate {
			storm = source
		}
	}
	storm.Key, storm.Rate = design.HotKey, 2*storm.Rate
	production.Sources = append(production.Sources, storm)
	production.FaultKey = design.HotKey
	production.FaultFactor = stormFaultFactor
	production.Slowdown = 2
	b.Conditions.TapLoss, b.Conditions.SharedTapLoss = 0.018, 0.002
}

// reduceFields moves every message to UDP, and makes three in four domain fields opaque.
func reduceFields(system *app.System, random *rand.Rand) {
	for _, messageType := range system.Types {
		messageType.Transport = app.UDP
		for i := range messageType.Fields {
			if !messageType.Failure && random.IntN(4) > 0 {
				messageType.Fields[i].Name = ""
			}
		}
	}
}

func (b *builder) raiseLoss() {
	conditions := &b.Conditions
	conditions.TapLoss = 0.015
	conditions.SharedTapLoss = 0.005
	conditions.TCPLoss = 0.005
	conditions.UDPLoss = 0.005
}

// narrowCounters gives call ids one byte and UDP sequence numbers two.
func narrowCounters(system *app.System, _ *rand.Rand) {
	for _, protocol := range system.Protocols {
		protocol.CallIDSize, protocol.SequenceSize = 1, min(protocol.SequenceSize, 2)
	}
}

func (b *builder) addClockSteps() {
	b.Conditions.Drift, b.Conditions.ClockStep = 200e-6, 50*time.Millisecond
	components := b.Production.Components
	b.IsAffected = func(result *simulate.Result, trace *simulate.Trace) bool {
		start := trace.Steps[0].SendTime
		end := trace.FindEndTime()
		return slices.ContainsFunc(trace.Steps, func(step *simulate.Step) bool {
			stepTime := result.Clocks[components[step.To].Host].StepTime
			return start < stepTime && stepTime < end
		})
	}
}

const (
	longActivation            = 30 * time.Second
	longActivationProbability = 0.005
)

// addLongActivations makes devices in production stall for about longActivation at times. The application
// has no timeouts on devices, so their callers stay open as well.
func (b *builder) addLongActivations() {
	for _, system := range []*app.System{b.Production, b.Profiled} {
		system.WalkSteps(func(_ *app.Handler, step *app.Step) {
			if step.Timeout >= design.MinSlowTimeout {
				step.Timeout = 0
				step.Cases = slices.DeleteFunc(step.Cases, func(c app.Case) bool { return c.When == app.TimeoutOutcome })
			}
			if step.Service > 0 && system == b.Production {
				step.Stall, step.StallProbability = longActivation, longActivationProbability
			}
		})
	}
	b.focusQueries(func(step *simulate.Step) bool {
		return step.SendTime-step.Trace.Steps[0].SendTime > int64(longActivation/2)
	})
}

func (b *builder) addCrashes() {
	b.Conditions.CrashCount = 2 + b.HostCount/DefaultHostCount
	b.focusQueries(func(step *simulate.Step) bool { return step.Type.Kind == app.KindCall && !step.Answered })
}
