package scenario

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

// modifier changes an application.
type modifier = func(*app.System, *rand.Rand)

// realProgramDefinitions are the scenarios with the traits of real programs.
var realProgramDefinitions = []*definition{
	{name: "worker-pools", modifiers: []modifier{design.AddWorkerPools}},
	{name: "mutexes", modifiers: []modifier{design.AddMutexes}, isAffected: hasLink(truth.WaitLink)},
	{name: "retries", modifiers: []modifier{design.AddRetries}, isAffected: isRecovered},
	{name: "tolerated-failures", modifiers: []modifier{design.AddToleratedFailures}, isAffected: followsToleratedFailure},
	{name: "fail-safe", modifiers: []modifier{design.AddFailSafeCommands}, isAffected: isFailSafeCommand},
	{name: "single-flight", modifiers: []modifier{design.AddSingleFlight}, isAffected: hasLink(truth.SharedLink)},
	{name: "batches", modifiers: []modifier{design.AddBatches}},
	{name: "parallel-starts", modifiers: []modifier{design.ShareParallelStarts}},
	{name: "send-delays", changePlan: (*builder).addSendDelays},
	{name: "aborts", modifiers: []modifier{design.AddAborts}, isAffected: isAborted},
	{name: "refusals", modifiers: []modifier{design.AddOutages}, isAffected: isAborted},
	{name: "breakers", modifiers: []modifier{design.AddOutages, design.AddBreakers}, isAffected: hasLink(truth.BreakerLink)},
	{name: "pauses", changePlan: (*builder).addPauses, isAffected: isTimedOut},
	{name: "healthy-profile", changePlan: (*builder).disableLabFailures},
	{name: "healthy-profile-only", changePlan: func(b *builder) {
		b.disableLabFailures()
		b.Structure = nil
	}},
	{name: "locks", heldLocks: true, isAffected: hasLink(truth.LockLink)},
	{name: "decoys", modifiers: []modifier{design.AddDecoys}},
	{name: "failover", minDuration: 10 * time.Second, modifiers: []modifier{design.HandleAborts}, changePlan: (*builder).addFailovers},
	{
		name: "real-program", heldLocks: true,
		modifiers: []modifier{
			design.ShareParallelStarts, design.AddMutexes, design.AddWorkerPools, design.AddOutages, design.AddBreakers,
			design.AddSingleFlight, design.AddBatches, design.AddRetries, design.AddDecoys,
		},
		changePlan: func(b *builder) {
			b.addSendDelays()
			b.addPauses()
		},
	},
}

func isRecovered(step *simulate.Step) bool { return step.Recovered }
func isAborted(step *simulate.Step) bool   { return step.Aborted }
func isTimedOut(step *simulate.Step) bool  { return step.TimedOut }

func isFailSafeCommand(step *simulate.Step) bool {
	return step.DescribeFields()["command"] == design.StopCommand
}

// followsToleratedFailure reports whether step is a failure whose activation took in the failure of a cache lookup.
func followsToleratedFailure(step *simulate.Step) bool {
	return step.Type.Failure && slices.ContainsFunc(step.Trace.Steps[:step.Index], func(earlier *simulate.Step) bool {
		return strings.HasSuffix(earlier.Type.Name, "LookupFailed") && earlier.FindParent().FindParent() == step.FindParent()
	})
}

func hasLink(kind string) func(*simulate.Step) bool {
	return func(step *simulate.Step) bool { return len(step.ListLinkedSteps()) > 0 && step.Link.Kind == kind }
}

func (b *builder) addSendDelays() { b.Conditions.SendDelay = 5 * time.Millisecond }

// addPauses pauses one process of the site about every second, for longer than the timeouts of reads.
func (b *builder) addPauses() {
	b.Production.PauseRate = 1 / float64(min(b.HostCount, DefaultHostCount))
	b.Production.PauseLength = 120 * time.Millisecond
}

// disableLabFailures leaves no fault, stall, timeout or conflict in the test environment. The structure
// keeps them, with the reason of each originating failure.
func (b *builder) disableLabFailures() {
	b.Structure, b.StatesReasons = b.Production.Handlers, true
	b.Profiled.WalkSteps(func(_ *app.Handler, step *app.Step) {
		step.StallProbability, step.Timeout = 0, 0
		if step.Condition == app.OnFault || step.Condition == app.OnConflict {
			step.Condition, step.Probability = app.OnFault, 0
		}
	})
}

var serviceAddress = netip.MustParseAddr("10.20.254.1")

// addFailovers moves the components of the first host with their address, and later those of the second
// without one. Each standby host has components of its own, so some peers become local.
func (b *builder) addFailovers() {
	production := b.Production
	standbyHosts := b.random.Perm(b.HostCount - 2)
	production.AddFailover(app.Failover{
		Host:           0,
		StandbyHost:    2 + standbyHosts[0],
		Delay:          b.Duration * 40 / 100,
		ServiceAddress: serviceAddress,
	})
	production.AddFailover(app.Failover{Host: 1, StandbyHost: 2 + standbyHosts[1], Delay: b.Duration * 55 / 100})
	b.IsAffected = func(result *simulate.Result, trace *simulate.Trace) bool {
		return slices.ContainsFunc(trace.Steps, func(step *simulate.Step) bool {
			failover := production.GetFailover(step.To)
			return failover != nil && step.SendTime > result.Origin+int64(failover.Delay-time.Second)
		})
	}
}
