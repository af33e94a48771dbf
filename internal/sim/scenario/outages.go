package scenario

import (
	"slices"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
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
		name: "field-links", minDuration: fieldDuration, modifiers: []modifier{design.HandleAborts, design.AdaptToField},
		setsServiceTimes: true, loadShare: fieldLoadShare, changePlan: (*builder).addFieldLinks,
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
		changePlan: func(b *builder) {
			b.Conditions.ReceiveWindow = controllerWindow
			drawn := newOutage(b)
			for _, addFault := range faults {
				addFault(drawn)
			}
		},
	}
}

// outage draws the faults of one run.
type outage struct {
	*builder
	// calls holds those of the calibration run for which some caller waits with a timeout. A fault of their receiver causes failures.
	calls []*simulate.Step
}

func newOutage(b *builder) *outage {
	o := &outage{builder: b}
	b.estimate.visitSteps(b.Production.Sources, func(step *simulate.Step, _ float64) {
		for waiting := step; waiting != nil && waiting.Type.Kind == app.KindCall; waiting = waiting.FindParent() {
			if waiting.Step.Timeout > 0 {
				o.calls = append(o.calls, step)
				return
			}
		}
	})
	return o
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

func isRemote(call *simulate.Step) bool   { return call.Flow != nil }
func isLocal(call *simulate.Step) bool    { return call.Flow == nil }
func hasTimeout(call *simulate.Step) bool { return call.Step.Timeout > 0 }
func isRetried(call *simulate.Step) bool  { return call.Step.Retried }

func precedesRemoteCall(call *simulate.Step) bool {
	return slices.ContainsFunc(call.Trace.Steps[call.Index:], func(step *simulate.Step) bool {
		return step.FindParent() == call && step.Type.Kind == app.KindCall && isRemote(step)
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

func (o *outage) sampleHost() int { return o.getCalleeHost(o.sampleCall(isRemote)) }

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
func (o *outage) stallVisible()    { o.addComponentFault(truth.Stalled, o.sampleCall(isRemote)) }
func (o *outage) stallHidden()     { o.addComponentFault(truth.Stalled, o.sampleCall(isLocal)) }

func (o *outage) stallHiddenCaller() {
	o.addComponentFault(truth.Stalled, o.sampleCall(isLocal, precedesRemoteCall))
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
func (b *builder) addFieldLinks() {
	o := newOutage(b)
	hasDevice := make([]bool, len(b.Production.Hosts))
	for _, component := range b.Production.Components {
		hasDevice[component.Host] = hasDevice[component.Host] || design.HasDevice(b.Production, component.Class)
	}
	for range b.HostCount / 3 {
		call := o.sampleCall(isRemote, func(call *simulate.Step) bool { return hasDevice[o.getCalleeHost(call)] })
		b.Production.Faults = append(b.Production.Faults, app.Fault{
			Kind: truth.FieldLink, Hosts: []int{o.getCalleeHost(call)}, End: app.Forever, Loss: fieldLoss,
			Delay: minFieldDelay + time.Duration(b.random.Int64N(int64(maxFieldDelay-minFieldDelay))),
		})
	}
	start := o.sampleShare(0.2, 0.4)
	b.Production.Faults = append(b.Production.Faults, app.Fault{
		Kind: truth.LinkInterrupted, Hosts: b.Production.Faults[0].Hosts, Start: start, End: start + o.sampleShare(0.025, 0.125),
	})
}

// reduceToSpans leaves a model only what a healthy test run's spans hold: no structure, and no call that times out.
func (b *builder) reduceToSpans() {
	b.Structure = nil
	b.Profiled.WalkSteps(func(_ *app.Handler, step *app.Step) { step.StallProbability, step.Timeout = 0, 0 })
}
