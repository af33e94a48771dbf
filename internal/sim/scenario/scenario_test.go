package scenario

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

// outcome is a simulated plan.
type outcome struct {
	testing.TB
	*Plan
	*simulate.Result
}

func simulatePlan(t testing.TB, options Options, config simulate.Config, duration time.Duration) outcome {
	t.Helper()
	plan, err := Build(options)
	if err != nil {
		t.Fatal(err)
	}
	config.Conditions, config.Warmup = plan.Conditions, 400*time.Millisecond
	config.Span = timeline.Range{Start: 1e9, End: 1e9 + int64(duration)}
	result, err := simulate.Run(t.Context(), plan.Production, config)
	if err != nil {
		t.Fatal(err)
	}
	return outcome{t, plan, result}
}

func expectRange[T int | float64 | time.Duration](t testing.TB, name string, value, low, high T) {
	t.Helper()
	if err := checkRange(name, value, low, high); err != nil {
		t.Error(err)
	}
}

func (o outcome) hasStep(matches func(*simulate.Step) bool) bool {
	return slices.ContainsFunc(o.Traces, func(trace *simulate.Trace) bool { return slices.ContainsFunc(trace.Steps, matches) })
}

func (o outcome) expectNoStep(name string, matches func(*simulate.Step) bool) {
	o.Helper()
	if o.hasStep(matches) {
		o.Errorf("a step is %s", name)
	}
}

func (o outcome) expectStep(name string, matches func(*simulate.Step) bool) {
	o.Helper()
	if !o.hasStep(matches) {
		o.Errorf("no step is %s", name)
	}
}

func TestSignallingMeetsFullConditions(t *testing.T) {
	t.Parallel()
	o := simulatePlan(t, Options{Seed: 1}, simulate.Config{}, 3*time.Second)
	p := o.Properties
	t.Logf("\n%v", p)
	expectRange(t, "classes", p.ClassCount, 12, 20)
	expectRange(t, "mean host rate", p.MeanHostRate, 2350, 2650)
	expectRange(t, "busiest host over the mean", p.MaxHostRate/p.MeanHostRate, 1.5, 6)
	expectRange(t, "hidden share", p.HiddenShare, 0.31, 0.36)
	expectRange(t, "hidden depth", p.MaxHiddenDepth, 4, 4)
	expectRange(t, "busy concurrency", p.BusyConcurrency, 26, 34)
	expectRange(t, "median gap", p.MedianGap, 180*time.Microsecond, 220*time.Microsecond)
	expectRange(t, "tail gap", p.TailGap, 8*p.MedianGap, 30*p.MedianGap)
	expectRange(t, "queued share", p.QueuedShare, 0.1, 0.4)
	expectRange(t, "failing trace steps", p.FailingTraceSteps, 150, 170)
	expectRange(t, "failing trace hosts", p.FailingTraceHosts, 38, 48)
	expectRange(t, "hidden cause share", p.HiddenCauseShare, 0.4, 0.6)
	expectRange(t, "UDP share", p.UDPShare, 0.1, 0.4)
	expectRange(t, "lab hosts", o.Profiled.CountCapturedHosts(), 4, 12)
	o.expectStep("refused for the opposing route of the hot one", func(step *simulate.Step) bool {
		return step.Link != nil && step.Link.Messages[0].Values[app.KeyVariable] == design.HotKey &&
			step.ListLinkedSteps()[0].SendTime < step.SendTime
	})
}

func countMissedTaps(step *simulate.Step) (count int) {
	if step.Flow == nil || step.Index == 0 || step.FindParent().Index == 0 || step.SendTime < 1.1e9 || step.SendTime > 1.9e9 {
		return 0
	}
	for _, sighting := range step.Sightings {
		if sighting.IsEmpty() {
			count++
		}
	}
	return count
}

func countSteps(system *app.System, matches func(*app.Step) bool) (count int) {
	system.WalkSteps(func(_ *app.Handler, step *app.Step) {
		if matches(step) {
			count++
		}
	})
	return count
}

// scenarioChecks verifies that the condition of each scenario really occurs.
var scenarioChecks = map[string]func(outcome){
	"full":       func(o outcome) { expectRange(o, "tap loss", o.Properties.TapLoss, 0.001, 0.012) },
	"concurrent": func(o outcome) { expectRange(o, "host concurrency", o.Properties.HostConcurrency, 25, 40) },
	"hot10":      func(o outcome) { expectRange(o, "host rate", o.Properties.MaxHostRate/o.HostRate, 9, 12) },
	"hot20":      func(o outcome) { expectRange(o, "host rate", o.Properties.MaxHostRate/o.HostRate, 18, 24) },
	"storm": func(o outcome) {
		expectRange(o, "median gap", o.Properties.MedianGap, 350*time.Microsecond, 480*time.Microsecond)
		expectRange(o, "tap loss", o.Properties.TapLoss, 0.01, 0.03)
		expectRange(o, "failing traces", o.Properties.FailingTraceCount, 80, 400)
		o.expectStep("a call with a late reply", func(step *simulate.Step) bool { return step.TimedOut && step.Answered })
	},
	"few-fields": func(o outcome) {
		expectRange(o, "UDP share", o.Properties.UDPShare, 1, 1)
		expectRange(o, "event share", o.Properties.EventShare, 0.5, 0.8)
	},
	"missing-handlers": func(o outcome) {
		expectRange(o, "listed handlers", len(o.Structure), len(o.Production.Handlers)/2, len(o.Production.Handlers)*2/3)
	},
	"no-structure": func(o outcome) { expectRange(o, "listed handlers", len(o.Structure), 0, 0) },
	"unprofiled-failures": func(o outcome) {
		isFault := func(step *app.Step) bool { return step.Condition == app.OnFault && step.Probability > 0 }
		expectRange(o, "profiled faults", countSteps(o.Profiled, isFault), 1, countSteps(o.Production, isFault)/2)
	},
	"loss": func(o outcome) {
		o.expectStep("lost at one tap", func(step *simulate.Step) bool { return countMissedTaps(step) == 1 && step.ReceiveTime != 0 })
		o.expectStep("lost at both taps", func(step *simulate.Step) bool { return countMissedTaps(step) == 2 })
		o.expectStep("lost by the network", func(step *simulate.Step) bool { return step.ReceiveTime == 0 })
	},
	"wrap": func(o outcome) {
		o.expectStep("a call with id 0", func(step *simulate.Step) bool { return step.Type.Kind == app.KindCall && step.CallID == 0 })
		for _, transport := range []app.Transport{app.TCP, app.UDP} {
			o.expectStep("past a wrap of "+string(transport), func(step *simulate.Step) bool {
				return step.IsObserved() && step.Flow.Transport == transport && uint64(step.Sequence)+60000 < step.Flow.ObservedSequences[0]
			})
		}
	},
	"clock-steps": func(o outcome) {
		o.expectStep("seen 10 ms apart by its taps", func(step *simulate.Step) bool {
			return step.Sightings[0].IsWhole() && step.Sightings[1].First-step.Sightings[0].First > 10e6
		})
	},
	"long-activations": func(o outcome) {
		o.expectStep("a reply to a root after 27 s", func(step *simulate.Step) bool {
			root := step.Trace.Steps[0]
			return step.Type.Kind == app.KindReply && step.FindParent() == root && step.SendTime-root.SendTime > 27e9
		})
	},
	"controller-death": func(o outcome) {
		o.expectStep("a call that was received and never answered", func(step *simulate.Step) bool {
			return step.Type.Kind == app.KindCall && step.ReceiveTime != 0 && !step.Answered
		})
	},
	"stale-model": func(o outcome) {
		o.expectStep("unmodeled", func(step *simulate.Step) bool { return step.Unmodeled })
		sendsMessage := func(step *app.Step) bool { return step.Message != "" }
		expectRange(o, "steps absent from the model", countSteps(o.Production, sendsMessage)-countSteps(o.Profiled, sendsMessage), 2, 10)
	},
	"nothing-hidden": func(o outcome) { expectRange(o, "hidden share", o.Properties.HiddenShare, 0, 0) },
	NoFault:          func(o outcome) { expectRange(o, "faults", len(o.Production.Faults), 0, 0) },

	"worker-pools": func(o outcome) {
		o.expectStep("a call that waited for a worker",
			func(step *simulate.Step) bool { return step.Link != nil && step.Link.Kind == truth.WaitLink })
	},
	"mutexes": func(o outcome) {
		o.expectStep("a call that timed out behind one stalled holder", func(step *simulate.Step) bool {
			return step.Type.Kind == app.KindCall && len(step.ListLinkedSteps()) == 1 && step.ListLinkedSteps()[0].TimedOut
		})
	},
	"retries": func(o outcome) {
		o.expectStep("recovered", isRecovered)
		o.expectNoStep("caused by a recovered failure", func(step *simulate.Step) bool { return step.Cause != nil && step.Cause.Recovered })
	},
	"single-flight": func(o outcome) {
		o.expectStep("the failure of a follower", func(step *simulate.Step) bool {
			return hasLink(truth.SharedLink)(step) && step.Cause == nil && step.ListLinkedSteps()[0].Trace != step.Trace
		})
	},
	"batches": func(o outcome) {
		expectRange(o, "batched steps", countSteps(o.Production, func(step *app.Step) bool { return step.Sharing == app.Batch }), 2, 10)
	},
	"parallel-starts": func(o outcome) {
		expectRange(o, "shared starts", countSteps(o.Production, func(step *app.Step) bool {
			return step.Operation == app.Parallel && step.Gap > 0
		}), 2, 2)
	},
	"tolerated-failures": func(o outcome) {
		o.expectStep("a fault of its own after a tolerated failure", func(step *simulate.Step) bool {
			return followsToleratedFailure(step) && step.Cause == nil
		})
		o.expectNoStep("caused by a tolerated failure", func(step *simulate.Step) bool {
			return step.Cause != nil && strings.HasSuffix(step.Cause.Type.Name, "LookupFailed")
		})
	},
	"fail-safe": func(o outcome) {
		o.expectStep("a fail-safe command", isFailSafeCommand)
		o.expectNoStep("recovered by a fail-safe command", func(step *simulate.Step) bool {
			return step.Recovered && step.Type.Failure && slices.ContainsFunc(step.Trace.Steps, func(other *simulate.Step) bool {
				return isFailSafeCommand(other) && other.FindParent() == step.FindParent().FindParent()
			})
		})
	},
	"send-delays": func(o outcome) {
		o.expectStep("a datagram that took 4 ms", func(step *simulate.Step) bool {
			return step.Flow != nil && step.Flow.Transport == app.UDP && step.ReceiveTime-step.SendTime > 4e6
		})
	},
	"aborts": func(o outcome) {
		o.expectStep("an aborted observed call",
			func(step *simulate.Step) bool { return step.Aborted && step.IsObserved() && !step.Answered })
		o.expectStep("caused by an aborted hidden call", func(step *simulate.Step) bool {
			return step.Cause != nil && step.Cause.Aborted && step.FindCause().Flow == nil
		})
	},
	"refusals": func(o outcome) {
		o.expectStep("refused by another host", func(step *simulate.Step) bool {
			return step.Aborted && step.NotSent
		})
		o.expectStep("refused within a host", func(step *simulate.Step) bool {
			return step.Aborted && step.Refused && step.ReceiveTime == 0
		})
	},
	"breakers": func(o outcome) { o.expectStep("refused by a breaker", hasLink(truth.BreakerLink)) },
	"pauses": func(o outcome) {
		o.expectStep("a reply that reached its paused caller's tap in time", func(step *simulate.Step) bool {
			return step.Type.Kind == app.KindReply && step.Parent.TimedOut && step.SendTime-step.FindParent().SendTime < 5e6
		})
	},
	"healthy-profile":      expectHealthyProfile,
	"healthy-profile-only": expectHealthyProfile,
	"locks": func(o outcome) {
		o.expectStep("refused for a route that another train holds", func(step *simulate.Step) bool {
			return hasLink(truth.LockLink)(step) && step.Link.Messages[0].DescribeFields()["route"] == step.DescribeFields()["route"]
		})
		o.expectStep("a release", func(step *simulate.Step) bool { return step.Type.Name == "RouteReleased" })
	},
	"decoys": func(o outcome) {
		o.expectStep("a carrier of the time", func(step *simulate.Step) bool {
			return step.Values[app.FirstDecoyVariable] == uint64(step.SendTime/100e6)
		})
	},
	"failover": func(o outcome) {
		o.expectStep("sent to the service address on its standby host", func(step *simulate.Step) bool {
			return step.IsObserved() && step.Flow.Destination.Addr() == serviceAddress && step.Flow.Hosts[simulate.Receiver] > 1
		})
		o.expectStep("a call that was open at the switch", func(step *simulate.Step) bool { return step.Aborted && step.ReceiveTime != 0 })
		o.expectNoStep("sent by a dead process", func(step *simulate.Step) bool {
			failover := o.Production.GetFailover(step.From)
			return failover != nil && (o.Production.GetPrimary(step.From) == step.From) != (step.SendTime <= o.Origin+int64(failover.Delay))
		})
	},
	"real-program": func(o outcome) {
		for _, kind := range []string{truth.LockLink, truth.SharedLink} {
			o.expectStep("linked as "+kind, hasLink(kind))
		}
	},
}

func expectHealthyProfile(o outcome) {
	profiled, err := simulate.Run(o.Context(), o.Profiled, simulate.Config{Span: timeline.Range{End: 5e9}})
	if err != nil || profiled.Properties.FailingTraceCount > 0 || o.Properties.FailingTraceCount == 0 {
		o.Errorf("%d failing traces in the profile and %d in production; error %v",
			profiled.Properties.FailingTraceCount, o.Properties.FailingTraceCount, err)
	}
}

// rareConditionDurations lists the scenarios whose condition needs more than a second to occur.
var rareConditionDurations = map[string]time.Duration{
	"mutexes": 3 * time.Second, "aborts": 3 * time.Second, "refusals": 12 * time.Second, "breakers": 6 * time.Second,
	"pauses": 8 * time.Second, "real-program": 3 * time.Second, "failover": 7 * time.Second,
}

func TestScenarioConditionsOccur(t *testing.T) {
	t.Parallel()
	for _, name := range ListNames() {
		if slices.Contains(ListOutageNames(), name) {
			continue // TestOutagesOccur
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := Options{Scenario: name, HostCount: 12, Seed: 2}
			if strings.HasPrefix(name, "hot") {
				options.HostRate = 500
			}
			duration := cmp.Or(rareConditionDurations[name], time.Second)
			scenarioChecks[name](simulatePlan(t, options, simulate.Config{KeepAll: true, CaptureDirectory: t.TempDir()}, duration))
		})
	}
}

func TestInvalidOptionsAreInputErrors(t *testing.T) {
	for expected, options := range map[string]Options{
		`"calm"`: {Scenario: "calm"}, `"shop"`: {Application: "shop"}, "host count 5": {HostCount: 5},
		"host count 1001": {HostCount: 1001}, "host rate NaN": {HostRate: math.NaN()},
		"duration 6s": {Scenario: "long-activations", Duration: 6 * time.Second},
	} {
		if _, err := Build(options); !input.IsError(err) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected an input error with %s", err, expected)
		}
	}
}

func BenchmarkFullConditions(b *testing.B) {
	for b.Loop() {
		simulatePlan(b, Options{Seed: 1}, simulate.Config{CaptureDirectory: b.TempDir()}, 6*time.Second)
	}
}
