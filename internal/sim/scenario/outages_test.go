package scenario

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

// expectCause expects a failure whose origin satisfies matches, and was held up by a fault of kind.
func (o outcome) expectCause(kind truth.FaultKind, name string, matches func(*simulate.Step) bool) {
	o.Helper()
	o.expectStep("caused by "+name+" under "+string(kind), func(step *simulate.Step) bool {
		cause := step.FindCause()
		return step.Type.Failure && slices.ContainsFunc(cause.Faults, func(i int) bool { return o.Production.Faults[i].Kind == kind }) && matches(cause)
	})
}

func isNotSent(call *simulate.Step) bool { return call.NotSent }
func isLate(call *simulate.Step) bool    { return call.ReceiveTime > call.FailureTime }

func expectLateCall(o outcome) { o.expectCause(truth.LinkInterrupted, "a late call", isLate) }

var outageChecks = map[string]func(outcome){
	"host-death": func(o outcome) { o.expectCause(truth.HostUnreachable, "a call that never left", isNotSent) },
	"host-reboot": func(o outcome) {
		o.expectCause(truth.HostUnreachable, "a reset", isAborted)
		fault := o.Production.Faults[0]
		o.expectStep("a reply over TCP after the reboot", func(step *simulate.Step) bool {
			return step.Type.Kind == app.KindReply && step.Flow != nil && step.Flow.Transport == app.TCP &&
				step.Flow.Hosts[simulate.Sender] == fault.Hosts[0] && step.ReceiveTime > fault.GetInterval(o.Origin).End
		})
	},
	"link-interruption":   expectLateCall,
	"switch-interruption": expectLateCall,
	"flapping":            expectLateCall,
	"visible-hang": func(o outcome) {
		o.expectCause(truth.Stalled, "a remote call of the backlog", func(call *simulate.Step) bool { return o.isRemote(call) && call.Answered })
	},
	"hidden-hang": func(o outcome) {
		o.expectStep("a hidden call that waited a second, before a remote one", func(step *simulate.Step) bool {
			return o.isLocal(step) && step.ReceiveTime-step.SendTime > int64(time.Second) && o.precedesRemoteCall(step)
		})
	},
	"slow-dependency": func(o outcome) {
		o.expectStep("a recovered timeout of the fault", func(step *simulate.Step) bool { return step.Recovered && len(step.Faults) > 0 })
	},
	"field-links": func(o outcome) {
		o.expectNoStep("faster than its field link", func(step *simulate.Step) bool {
			link := o.Production.Faults[0]
			return o.isRemote(step) && link.LiesBetween(step.Flow.Hosts) && step.ReceiveTime != 0 && step.ReceiveTime-step.SendTime < int64(link.Delay/2)
		})
		o.expectStep("a reply in time after 2 s", func(step *simulate.Step) bool {
			call := step.FindParent()
			return step.Type.Kind == app.KindReply && hasTimeout(call) && !call.TimedOut && step.SendTime-call.ReceiveTime > int64(2*time.Second)
		})
	},
	"outage-mix": func(o outcome) { o.expectCause(truth.HostUnreachable, "a call that never left", isNotSent) },
}

func TestOutagesOccur(t *testing.T) {
	t.Parallel()
	for _, selected := range outageDefinitions {
		t.Run(selected.name, func(t *testing.T) {
			t.Parallel()
			o := simulatePlan(t, Options{Scenario: selected.name, HostCount: 12, HostRate: 500, Seed: 2}, simulate.Config{}, selected.minDuration)
			outageChecks[selected.name](o)
			expectRange(t, "profiled faults", len(o.Profiled.Faults), 0, 0)
			o.expectStep("caused by a fault", func(step *simulate.Step) bool { return step.Type.Failure && len(step.FindCause().Faults) > 0 })
			for index, fault := range o.Production.Faults {
				interval := fault.GetInterval(o.Origin)
				o.expectNoStep("attributed to a later fault", func(step *simulate.Step) bool {
					return slices.Contains(step.Faults, index) && step.FailureTime < interval.Start
				})
				o.expectNoStep("sent by a dead host or a stalled component", func(step *simulate.Step) bool {
					return interval.Contains(step.SendTime) && (fault.Kind == truth.Stalled && step.From == fault.Components[0] ||
						fault.Kind == truth.HostUnreachable && o.Production.Components[step.From].Host == fault.Hosts[0])
				})
			}
		})
	}
}
