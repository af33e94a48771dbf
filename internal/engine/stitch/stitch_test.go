package stitch

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func TestUnmodeledFailureIsAnUncertainCause(t *testing.T) {
	f := newFixture()
	f.startRun(alpha, f.newMessage(desk, alpha, requestType)).addStep(0, f.newMessage(alpha, desk, refusedType)).Rule = infer.UnmodeledRule
	if cause := f.expectTraces(t, "Request>alpha(Refused>desk)")[0].Cause; cause == nil || cause.Confidence > conflictConfidence {
		t.Errorf("cause %+v, expected a confidence of at most %v", cause, conflictConfidence)
	}
}

func TestCauseCrossesHostsToHiddenStep(t *testing.T) {
	f := newFixture()
	request := f.newMessage(desk, alpha, requestType)
	call := f.newMessage(alpha, beta, requestType)
	hiddenCall := f.newMessage(beta, beta, requestType)
	hiddenReply := f.newMessage(beta, beta, refusedType)
	reply := f.newMessage(beta, alpha, refusedType)
	refusal := f.newMessage(alpha, desk, refusedType)
	caller, callee := f.startRun(alpha, request), f.startRun(beta, call)
	caller.addStep(0, call).Confidence = 0.9
	caller.addStep(1, reply)
	caller.addStep(0, refusal, 2).Cause = 2
	callee.addStep(0, hiddenCall).Confidence = 0.75
	callee.addStep(1, hiddenReply)
	callee.addStep(0, reply, 2).Cause = 2
	caller.Run.Confidence, callee.Run.Confidence = 0.89999, 0.5

	result := f.expectTraces(t, "Request>alpha(Refused>desk Request>beta(Refused>alpha Request>beta(Refused>beta)))")[0]
	expected := (&trace.Cause{Step: "s4", Path: []string{"s1", "s2", "s3", "s4"}, Confidence: 0.675, Effect: "s6"})
	if !reflect.DeepEqual(result.Cause, expected) {
		t.Errorf("cause %+v, expected %+v", result.Cause, expected)
	}
	if last := result.Steps[5]; last.Cause != "s4" || !slices.Equal(last.After, []string{"s5"}) || result.Confidence != 0.4499 {
		t.Errorf("last step %+v, trace confidence %v", last, result.Confidence)
	}
	if expected := []trace.Clock{
		{Host: "alpha"},
		{Host: "beta", OffsetNS: -skewPerHost, UncertaintyNS: testTransit},
	}; !slices.Equal(result.Clocks, expected) {
		t.Errorf("clocks %v, expected %v", result.Clocks, expected)
	}
	if step := result.Steps[1]; int64(step.ReceiveTime-step.SendTime) != testTransit ||
		step.Evidence[1].Filter != "frame.time_epoch == 1799366399.996050000 and tcp.srcport == 7000" {
		t.Errorf("step %+v", step)
	}
}

// TestViewsOfOneCall varies what the caller and the callee each saw of a call and its reply.
func TestViewsOfOneCall(t *testing.T) {
	// Each view is: c captured, r recovered, l or L lost with one of two IDs, - absent.
	for views, expected := range map[string]string{
		"cc cc": "Request>alpha(Request>beta(Done>alpha))",
		"rc cc": "Request>alpha(Request>beta[missed by alpha](Done>alpha))",
		"cc rr": "Request>alpha(Request>beta[missed by beta](Done>alpha[missed by beta]))",
		"lc Lc": "Request>alpha(gap>beta(Done>alpha))",
		"cl cL": "Request>alpha(Request>beta(gap>alpha))",
		"ll lL": "Request>alpha(gap>beta(gap>alpha))",
		"lc cc": "Request>alpha(Request>beta[missed by alpha](Done>alpha))",
		"cc lc": "Request>alpha(Request>beta[missed by beta](Done>alpha))",
		"cc cl": "Request>alpha(Request>beta(Done>alpha[missed by beta]))",
		"c- cl": "Request>alpha(Request>beta(gap>alpha))",
		"c- cc": "Request>alpha(Request>beta(Done>alpha[unknown missed by alpha]))",
		"cc -c": "Request>alpha(Request>beta[missed by beta](Done>alpha))",
		"cc --": "Request>alpha(Request>beta[missed by beta](Done>alpha[missed by beta]))",
		"c- --": "Request>alpha(Request>beta[unknown missed by beta])",
		"-c cc": "Request>alpha; Request>beta[missed by alpha](Done>alpha)",
		"-c -c": "Done>alpha; Request>alpha",
	} {
		t.Run(views, func(t *testing.T) {
			f := newFixture()
			caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
			messages := []wire.Event{f.newMessage(alpha, beta, requestType), f.newMessage(beta, alpha, doneType)}
			addViews(f, alpha, caller, messages, views[:2])
			addViews(f, beta, nil, messages, views[3:])
			f.expectTraces(t, expected)
		})
	}
}

// addViews appends each message under the last step of run. After an absent message it starts a new run.
func addViews(f *fixture, host deployment.HostIndex, run *testRun, messages []wire.Event, views string) {
	for index, message := range messages {
		view, present := applyView(message, views[index])
		switch {
		case !present:
			run = nil
		case run == nil:
			run = f.startRun(host, view)
		default:
			run.addStep(len(run.Run.Steps)-1, view)
		}
	}
}

func applyView(message wire.Event, view byte) (result wire.Event, present bool) {
	result, present = map[byte]wire.Event{
		'c': message,
		'r': markRecovered(message),
		'l': markLost(message, 1),
		'L': markLost(message, 2),
	}[view]
	return result, present
}

func TestCallWithoutReply(t *testing.T) {
	f := newFixture()
	caller := f.startRun(alpha, f.newMessage(alpha, alpha, timerType))
	caller.addStep(0, f.newMessage(alpha, beta, requestType)).TimedOut = true
	f.missing[beta] = []timeline.Missing{{Host: "beta", Range: timeline.Range{End: 1}, Reason: timeline.NotFlushed}}
	f.expectTraces(t, "timer:tick>alpha(Request>beta[timeout unknown])")

	clear(f.missing)
	caller.Endings = []CallEnding{{1, ledger.Ending{Status: ledger.Absent}}}
	undelivered := f.expectTraces(t, "timer:tick>alpha(Request>beta[unanswered not_delivered missed by beta])")[0]
	if reason := undelivered.Gaps[0].Reason; reason != trace.NetworkLoss {
		t.Errorf("gap reason %q, expected %q", reason, trace.NetworkLoss)
	}
	if cause := undelivered.Cause; cause == nil || cause.Step != "s2" {
		t.Errorf("cause %+v, expected s2", cause)
	}
}

func TestLostEventsJoinByID(t *testing.T) {
	f := newFixture()
	root := markLost(f.newMessage(desk, alpha, noticeType), 1)
	notice := markLost(f.newMessage(alpha, beta, noticeType), 1)
	f.startRun(alpha, root).addStep(0, notice)
	f.startRun(beta, notice).addStep(0, f.newMessage(beta, desk, noticeType))
	f.expectTraces(t, "gap>alpha(gap>beta(Notice>desk))")
}

func TestRepeatedIDJoinsOnlyTheNearest(t *testing.T) {
	f := newFixture()
	delivered := f.newMessage(alpha, beta, noticeType)
	dropped := delivered
	dropped.Time += 300e6
	f.startRun(alpha, delivered)
	f.startRun(alpha, dropped)
	f.startRun(beta, delivered)
	f.expectTraces(t, "Notice>beta; Notice>beta[unknown missed by beta]")
}

func TestCycleIsCutAtTheSameStep(t *testing.T) {
	f := newFixture()
	forward, backward := f.newMessage(alpha, beta, noticeType), f.newMessage(beta, alpha, noticeType)
	f.startRun(alpha, backward).addStep(0, forward)
	f.startRun(beta, forward).addStep(0, backward)
	if confidence := f.expectTraces(t, "Notice>beta(Notice>alpha)")[0].Confidence; confidence > conflictConfidence {
		t.Errorf("confidence %v", confidence)
	}
}

func TestStepLimitEndsTheQuery(t *testing.T) {
	f := newFixture()
	errLimit := errors.New("limit")
	run := f.startRun(alpha, f.newMessage(desk, alpha, noticeType))
	stitcher := New(t.Context(), NewSite(f.model), f, func(int) error { return errLimit })
	stitcher.Select(NewProbe(alpha, run.Run.Steps[0].Event))
	if _, _, err := stitcher.Finish(); err != errLimit {
		t.Errorf("error %v, expected %v", err, errLimit)
	}
}

// TestRandomDisagreements lets each host attribute each message to a random run or call, independently of
// the other host. Whatever they conclude, the properties that stitchAll verifies must hold.
func TestRandomDisagreements(t *testing.T) {
	for seed := range uint64(1500) {
		f := newFixture()
		random := rand.New(rand.NewPCG(seed, 0))
		for range 14 {
			hosts := random.Perm(int(hostCount) - 1)
			from, to := deployment.HostIndex(hosts[0]+int(seed%2)), deployment.HostIndex(hosts[1]+int(seed%2))
			message := f.newMessage(from, to, []wire.TypeIndex{requestType, requestType, doneType, refusedType, noticeType}[random.IntN(5)])
			for _, host := range []deployment.HostIndex{from, to} {
				if view, present := applyView(message, "cccccllL-"[random.IntN(9)]); present && host != desk {
					addRandomStep(f, random, host, view)
				}
			}
		}
		f.stitchAll(t)
	}
}

func addRandomStep(f *fixture, random *rand.Rand, host deployment.HostIndex, message wire.Event) {
	for _, runIndex := range random.Perm(len(f.runs)) {
		run := f.runs[runIndex]
		for index, step := range run.Run.Steps {
			isParent := index == 0 && step.Kind != wire.KindReply && step.To == message.From && deployment.HostIndex(message.From) == host
			if message.Kind == wire.KindReply {
				isParent = step.Kind == wire.KindCall && step.From == message.To && step.To == message.From
			}
			if run.host == host && isParent && random.IntN(4) > 0 {
				run.addStep(index, message, random.IntN(len(run.Run.Steps))).TimedOut = message.Kind == wire.KindCall && random.IntN(4) == 0
				return
			}
		}
	}
	f.startRun(host, message)
}

func FuzzParseLocator(f *testing.F) {
	message := newFixture().newMessage(alpha, beta, requestType).Message
	original := NewLocator(999, &message)
	if parsed, err := ParseLocator(original.String()); parsed != original {
		f.Fatalf("locator %+v parses as %+v, error %v", original, parsed, err)
	}
	f.Add(original.String())
	f.Add("ffffffffffffffffffffffffffffffff")
	f.Fuzz(func(t *testing.T, text string) {
		if locator, err := ParseLocator(text); err == nil {
			if again, _ := ParseLocator(locator.String()); again != locator || locator.Time < 0 || locator.Host < 0 {
				t.Errorf("%q parses as %+v, and its text as %+v", text, locator, again)
			}
		}
	})
}

func TestLookupCountOfOneCall(t *testing.T) {
	for skew, expected := range map[int64]int64{0: 1, 140e6: 1, -240e6: 1, 1900e6: 4} {
		f := newFixture()
		caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
		messages := []wire.Event{f.newMessage(alpha, beta, requestType), f.newMessage(beta, alpha, doneType)}
		addViews(f, alpha, caller, messages, "cc")
		messages[0].Time, messages[1].Time = messages[0].Time+skew, messages[1].Time+skew
		addViews(f, beta, nil, messages, "cc")
		f.expectTraces(t, "Request>alpha(Request>beta(Done>alpha))")

		var lookupCount atomic.Int64
		f.stitchFrom(t, sourceFunc(func(ctx context.Context, probe Probe) (Match, error) {
			lookupCount.Add(1)
			return f.FindRun(ctx, probe)
		}), f.listProbes()[0])
		if actual := lookupCount.Load() - 1; actual != expected {
			t.Errorf("with a skew of %d ns, %d lookups follow the selection; expected %d", skew, actual, expected)
		}
	}
}

func TestLooksUpEveryEndSkipsNoLookup(t *testing.T) {
	f := newFixture()
	caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
	messages := []wire.Event{f.newMessage(alpha, beta, requestType), f.newMessage(beta, alpha, doneType)}
	addViews(f, alpha, caller, messages, "cc")
	addViews(f, beta, nil, messages, "cc")

	var lookupCount atomic.Int64
	stitcher := New(t.Context(), NewSite(f.model), sourceFunc(func(ctx context.Context, probe Probe) (Match, error) {
		lookupCount.Add(1)
		return f.FindRun(ctx, probe)
	}), func(int) error { return nil })
	stitcher.LooksUpEveryEnd = true
	stitcher.Select(f.listProbes()[0])
	_, _, err := stitcher.Finish()
	if actual := lookupCount.Load() - 1; err != nil || actual != 4 {
		t.Errorf("%d lookups follow the selection, with error %v; expected 4", actual, err)
	}
}
