package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

// The names of two scenarios.
const (
	NoFault    = "no-fault"    // the application and the duration of an outage, for comparison
	FieldLinks = "field-links" // its application has timeouts and devices of seconds
)

const (
	outageDuration = 16 * time.Second
	fieldDuration  = 40 * time.Second
	// controllerWindow is the receive window of a small controller, which a hang of seconds can fill.
	controllerWindow = 8 << 10
	// fieldLoadShare scales the message rate of a site whose requests take seconds.
	fieldLoadShare = 0.15
	minFieldDelay  = 20 * time.Millisecond
	maxFieldDelay  = 150 * time.Millisecond
	fieldLoss      = 0.01
	flapCount      = 4
)

// outageDefinitions are the scenarios whose faults start and end during the run. No profile shows them.
var outageDefinitions = []*definition{
	defineOutage("host-death", nil, (*outage).killHost, (*outage).killHost),
	defineOutage("host-reboot", nil, (*outage).rebootHost, (*outage).rebootHost),
	defineOutage("link-interruption", nil, (*outage).interruptLink, (*outage).interruptLink),
	defineOutage("switch-interruption", nil, (*outage).interruptSwitch, (*outage).interruptLink),
	defineOutage("flapping", nil, (*outage).flapLink, (*outage).flapSwitch),
	defineOutage("visible-hang", nil, (*outage).stallVisible, (*outage).stallVisible),
	defineOutage("hidden-hang", nil, (*outage).stallHiddenCaller, (*outage).stallHidden),
	defineOutage("slow-dependency", []modifier{design.AddRetries}, (*outage).slowDependency, (*outage).slowDependency),
	{
		name: FieldLinks, minDuration: fieldDuration, modifiers: []modifier{design.HandleAborts, design.AdaptToField},
		setsServiceTimes: true, loadShare: fieldLoadShare, faults: []func(*outage){(*outage).addFieldLinks},
	},
	defineOutage("outage-mix", []modifier{design.AddRetries},
		(*outage).stallHiddenCaller, (*outage).slowDependency, (*outage).rebootHost, (*outage).flapLink, (*outage).stallVisible),
}

// ListOutageNames returns the names of the scenarios with faults.
func ListOutageNames() []string { return listNames(outageDefinitions) }

func defineOutage(name string, modifiers []modifier, faults ...func(*outage)) *definition {
	return &definition{
		name: name, minDuration: outageDuration, modifiers: append([]modifier{design.HandleAborts}, modifiers...),
		isAffected: func(step *simulate.Step) bool { return step.Type.Failure && len(step.FindCause().Faults) > 0 },
		faults:     faults, changePlan: func(b *builder) { b.Conditions.ReceiveWindow = controllerWindow },
	}
}

// PlanOutage adds the faults of options.Scenario, one of ListOutageNames, to the system of a real application. traces are
// from a healthy run of it. Its queries aim at the requests that start during a fault.
func PlanOutage(options Options, system *app.System, traces []*simulate.Trace) *Plan {
	plan := &Plan{Options: options, Production: system, Conditions: simulate.Conditions{Skew: fullConditions.Skew, Drift: fullConditions.Drift}}
	plan.HostCount = system.CountCapturedHosts()
	findDefinition(options.Scenario).addFaults(plan, traces, rand.New(rand.NewPCG(options.Seed, 1)))
	plan.IsAffected = func(result *simulate.Result, trace *simulate.Trace) bool {
		return slices.ContainsFunc(system.Faults, func(fault app.Fault) bool { return fault.GetInterval(result.Origin).Contains(trace.Steps[0].SendTime) })
	}
	return plan
}

// outage draws the faults of one run.
type outage struct {
	*Plan
	random *rand.Rand
	// calls holds those of a healthy run for which a component waits with a timeout, so that a fault of their receiver causes failures.
	calls []*simulate.Step
}

func (d *definition) addFaults(plan *Plan, healthyTraces []*simulate.Trace, random *rand.Rand) {
	o := &outage{Plan: plan, random: random}
	for _, trace := range healthyTraces {
		for _, step := range trace.Steps {
			if trace.Steps[0].Type.Kind != app.KindTimer && isAwaitedWithTimeout(step) {
				o.calls = append(o.calls, step)
			}
		}
	}
	for _, addFault := range d.faults {
		addFault(o)
	}
}

func isAwaitedWithTimeout(step *simulate.Step) bool {
	return step.Type.Kind == app.KindCall && step.Parent != nil && (hasTimeout(step) || isAwaitedWithTimeout(step.FindParent()))
}

func (o *outage) getCalleeHost(call *simulate.Step) int { return o.Production.Components[call.To].Host }

// sampleCall draws a call to a host without a fault. Each of preferences narrows the choice, unless it would leave none.
func (o *outage) sampleCall(preferences ...func(*simulate.Step) bool) *simulate.Step {
	isHealthy := func(call *simulate.Step) bool {
		return !slices.ContainsFunc(o.Production.Faults, func(fault app.Fault) bool { return slices.Contains(fault.Hosts, o.getCalleeHost(call)) })
	}
	calls := o.calls
	for _, isPreferred := range slices.Insert(preferences, 1, isHealthy) {
		if preferred := slices.DeleteFunc(slices.Clone(calls), func(call *simulate.Step) bool { return !isPreferred(call) }); len(preferred) > 0 {
			calls = preferred
		}
	}
	return calls[o.random.IntN(len(calls))]
}

func (p *Plan) isRemote(call *simulate.Step) bool { return !p.isLocal(call) }
func (p *Plan) isLocal(call *simulate.Step) bool  { return p.Production.IsLocal(call.Message) }

func hasTimeout(call *simulate.Step) bool { return call.Step.Timeout > 0 }
func isRetried(call *simulate.Step) bool  { return call.Step.Retried }

func (p *Plan) precedesRemoteCall(call *simulate.Step) bool {
	return slices.ContainsFunc(call.Trace.Steps[call.Index:], func(step *simulate.Step) bool {
		return step.FindParent() == call && step.Type.Kind == app.KindCall && p.isRemote(step)
	})
}

// sampleShare returns a share of the run's duration between low and high.
func (o *outage) sampleShare(low, high float64) time.Duration {
	return time.Duration((low + float64((high-low)*o.random.Float64())) * float64(o.Duration))
}

// addFault adds a fault of 10% to 25% of the run. Each later one starts in the first half of the first, so they overlap.
func (o *outage) addFault(kind truth.FaultKind, hosts ...int) *app.Fault {
	start := o.sampleShare(0.15, 0.3)
	if faults := o.Production.Faults; len(faults) > 0 {
		start = faults[0].Start + o.sampleShare(0, 0.05)
	}
	o.Production.Faults = append(o.Production.Faults, app.Fault{Kind: kind, Hosts: hosts, Start: start, End: start + o.sampleShare(0.1, 0.25)})
	return &o.Production.Faults[len(o.Production.Faults)-1]
}

func (o *outage) addComponentFault(kind truth.FaultKind, call *simulate.Step) *app.Fault {
	fault := o.addFault(kind, o.getCalleeHost(call))
	fault.Components = []int{call.To}
	return fault
}

func (o *outage) sampleHost() int { return o.getCalleeHost(o.sampleCall(o.isRemote)) }

// sampleSwitch returns a sixth of the hosts, and at least two, with consecutive numbers.
func (o *outage) sampleSwitch() (hosts []int) {
	first := o.sampleHost()
	for offset := range max(o.HostCount/6, 2) {
		hosts = append(hosts, (first+offset)%o.HostCount)
	}
	return hosts
}

func (o *outage) killHost()        { o.addFault(truth.HostUnreachable, o.sampleHost()).End = app.Forever }
func (o *outage) rebootHost()      { o.addFault(truth.HostUnreachable, o.sampleHost()) }
func (o *outage) interruptLink()   { o.addFault(truth.LinkInterrupted, o.sampleHost()) }
func (o *outage) interruptSwitch() { o.addFault(truth.LinkInterrupted, o.sampleSwitch()...) }
func (o *outage) flapLink()        { o.addFlaps(o.sampleHost()) }
func (o *outage) flapSwitch()      { o.addFlaps(o.sampleSwitch()...) }
func (o *outage) stallVisible()    { o.addComponentFault(truth.Stalled, o.sampleCall(o.isRemote)) }
func (o *outage) stallHidden()     { o.addComponentFault(truth.Stalled, o.sampleCall(o.isLocal)) }

func (o *outage) stallHiddenCaller() {
	o.addComponentFault(truth.Stalled, o.sampleCall(o.isLocal, o.precedesRemoteCall))
}

// slowDependency delays replies so that more than half of the attempts of a call time out.
func (o *outage) slowDependency() {
	call := o.sampleCall(hasTimeout, isRetried)
	o.addComponentFault(truth.Slow, call).Delay = call.Step.Timeout * 6 / 5
}

// addFlaps interrupts the link of hosts flapCount times. Each interruption and each pause is 1% to 7% of the run.
func (o *outage) addFlaps(hosts ...int) {
	first := o.addFault(truth.LinkInterrupted, hosts...)
	first.End = first.Start + o.sampleShare(0.01, 0.07)
	flap := *first
	for range flapCount - 1 {
		flap.Start = flap.End + o.sampleShare(0.01, 0.07)
		flap.End = flap.Start + o.sampleShare(0.01, 0.07)
		o.Production.Faults = append(o.Production.Faults, flap)
	}
}

// addFieldLinks puts a third of the hosts, those with devices first, behind field links. One of those is also interrupted.
func (o *outage) addFieldLinks() {
	hasDevice := make([]bool, len(o.Production.Hosts))
	for _, component := range o.Production.Components {
		hasDevice[component.Host] = hasDevice[component.Host] || design.HasDevice(o.Production, component.Class)
	}
	for range o.HostCount / 3 {
		call := o.sampleCall(o.isRemote, func(call *simulate.Step) bool { return hasDevice[o.getCalleeHost(call)] })
		o.Production.Faults = append(o.Production.Faults, app.Fault{
			Kind: truth.FieldLink, Hosts: []int{o.getCalleeHost(call)}, End: app.Forever, Loss: fieldLoss,
			Delay: minFieldDelay + time.Duration(o.random.Int64N(int64(maxFieldDelay-minFieldDelay))),
		})
	}
	start := o.sampleShare(0.2, 0.4)
	o.Production.Faults = append(o.Production.Faults, app.Fault{
		Kind: truth.LinkInterrupted, Hosts: o.Production.Faults[0].Hosts, Start: start, End: start + o.sampleShare(0.025, 0.125),
	})
}

// reduceToSpans leaves a model only what a healthy test run's spans hold: no structure, and no call that times out.
func (b *builder) reduceToSpans() {
	b.Structure = nil
	b.Profiled.WalkSteps(func(_ *app.Handler, step *app.Step) { step.StallProbability, step.Timeout = 0, 0 })
}
