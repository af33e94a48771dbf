package stitch

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// refusalRuns is a request that alpha refuses because beta refused its call. alpha then notifies gamma.
type refusalRuns struct {
	*fixture
	caller, callee, unrelated *testRun
}

// The indexes of the steps of refusalRuns.caller.
const (
	callIndex = iota + 1
	replyIndex
	refusalIndex
	noticeIndex
)

func newRefusalRuns() *refusalRuns {
	f := newFixture()
	request := f.newMessage(desk, alpha, requestType)
	call := f.newMessage(alpha, beta, requestType)
	reply := f.newMessage(beta, alpha, refusedType)
	refusal, notice := f.newMessage(alpha, desk, refusedType), f.newMessage(alpha, gamma, noticeType)
	runs := &refusalRuns{
		fixture:   f,
		caller:    f.startRun(alpha, request),
		callee:    f.startRun(beta, call),
		unrelated: f.startRun(gamma, notice),
	}
	runs.caller.addStep(0, call)
	runs.caller.addStep(callIndex, reply)
	runs.caller.addStep(0, refusal, replyIndex).Cause = replyIndex
	runs.caller.addStep(0, notice)
	runs.callee.addStep(0, reply)
	return runs
}

// findRefusal returns the failure reply to the request.
func (r *refusalRuns) findRefusal(t *testing.T) trace.Step {
	t.Helper()
	traces := r.stitchProbes(t, NewProbe(alpha, r.caller.Run.Steps[refusalIndex].Event))
	return traces[0].Steps[slices.IndexFunc(traces[0].Steps, func(step trace.Step) bool { return step.To == "desk" })]
}

// newMissing returns the range of host from start to end, in milliseconds after startTime.
func newMissing(host string, start, end int64) []timeline.Missing {
	return []timeline.Missing{{
		Host:   host,
		Range:  timeline.Range{Start: startTime + start*1e6, End: startTime + end*1e6},
		Reason: timeline.NotCaptured,
	}}
}

func TestCauseConfidenceFallsOnlyForWhatCanChangeIt(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*refusalRuns)
		expected float64
	}{
		"nothing": {func(*refusalRuns) {}, 1},
		"unrelated step": {func(r *refusalRuns) {
			r.caller.Run.Steps[noticeIndex].Confidence, r.caller.Run.Confidence = 0.3, 0.3
		}, 1},
		"unrelated host missing":   {func(r *refusalRuns) { r.unrelated.Missing = newMissing("gamma", -100, 100) }, 1},
		"later range missing":      {func(r *refusalRuns) { r.callee.Missing = newMissing("beta", 100, 500) }, 1},
		"peer missing":             {func(r *refusalRuns) { r.callee.Missing = newMissing("gamma", -100, 100) }, 1},
		"own range missing":        {func(r *refusalRuns) { r.callee.Missing = newMissing("beta", -4, -3) }, conflictConfidence},
		"competitor range missing": {func(r *refusalRuns) { r.callee.Missing = newMissing("beta", -500, -100) }, indirectConfidence},
		"peer missing with loss": {func(r *refusalRuns) {
			r.callee.Missing = newMissing("gamma", -100, 100)
			r.callee.PossibleLoss = []timeline.Range{{Start: startTime, End: startTime + 1}}
		}, indirectConfidence},
		"path to the cause": {func(r *refusalRuns) { r.caller.Run.Steps[callIndex].Confidence = 0.75 }, 0.75},
		"two runs": {func(r *refusalRuns) {
			r.caller.Run.Steps[refusalIndex].CauseConfidence, r.callee.Run.Steps[1].CauseConfidence = 0.5, 0.75
		}, 0.375},
		"callee missing": {func(r *refusalRuns) {
			r.runs = []*testRun{r.caller}
			r.missing[beta] = newMissing("beta", -100, 100)
		}, conflictConfidence},
		"callee missing, and its rule calls nothing": {func(r *refusalRuns) {
			r.runs = []*testRun{r.caller}
			r.missing[beta] = newMissing("beta", -100, 100)
			r.model.Rules = []model.Rule{{
				Class:   "beta",
				Trigger: "Request",
				Steps:   []model.Step{{Operation: model.Reply, Message: "Refused"}},
			}}
		}, 1},
	} {
		runs := newRefusalRuns()
		test.change(runs)
		refusal := runs.findRefusal(t)
		if refusal.Cause != "s3" || refusal.CauseConfidence != test.expected ||
			(len(refusal.CauseCandidates) > 0) != (test.expected < trace.Confident) {
			t.Errorf("%s: cause %s with confidence %v and %d candidates, expected s3 with %v",
				name, refusal.Cause, refusal.CauseConfidence, len(refusal.CauseCandidates), test.expected)
		}
	}
}

func TestNoStepIsConfidentInTrafficThatIsNotUnderstood(t *testing.T) {
	runs := newRefusalRuns()
	runs.caller.Missing = newMissing("alpha", -100, 100)
	runs.caller.Missing[0].Reason = timeline.NotUnderstood
	for _, step := range runs.stitchProbes(t, NewProbe(alpha, runs.caller.Run.Steps[refusalIndex].Event))[0].Steps {
		if step.Confidence > conflictConfidence {
			t.Errorf("%s %s>%s has the confidence %v, expected at most %v",
				step.Type, step.From, step.To, step.Confidence, conflictConfidence)
		}
	}
}

func describeCandidates(step trace.Step) string {
	var parts []string
	for _, candidate := range step.CauseCandidates {
		parts = append(parts,
			fmt.Sprintf("%s[%s]%s>%s %v", candidate.Type, candidate.Step+candidate.Outcome, candidate.From,
				candidate.To, candidate.Probability))
	}
	return strings.Join(parts, ", ")
}

func TestCandidatesCombineTheAlternativeOriginsOfEachRun(t *testing.T) {
	runs := newRefusalRuns()
	outer, inner := &runs.caller.Run.Steps[refusalIndex], &runs.callee.Run.Steps[1]
	hidden := infer.Origin{
		Step:     infer.NoStep,
		Type:     requestType,
		From:     deployment.ComponentIndex(beta),
		To:       deployment.ComponentIndex(beta),
		TimedOut: true,
	}
	hidden.Probability = 0.375
	outer.CauseConfidence = 0.75
	outer.AlternativeOrigins = []infer.Origin{{Step: refusalIndex, Probability: 0.25}}
	inner.CauseConfidence = 0.5
	inner.AlternativeOrigins = []infer.Origin{hidden, {Step: infer.NoStep, Type: noticeType, Probability: 0.125}}
	expected := "Refused[s3]beta>alpha 0.375, Request[timeout]beta>beta 0.2812, Refused[s4]alpha>desk 0.25"
	if actual := describeCandidates(runs.findRefusal(t)); actual != expected {
		t.Errorf("candidates %s\nexpected   %s", actual, expected)
	}
}

func TestRecoveredFailureIsNotTheCauseOfTheTrace(t *testing.T) {
	runs := newRefusalRuns()
	steps := runs.caller.Run.Steps
	steps[callIndex].Recovered = true
	steps[replyIndex].Recovered = true
	steps[refusalIndex].Cause = infer.NoStep
	if result := runs.stitchAll(t)[0]; result.Cause.Step != "s4" || !result.Steps[2].Recovered || result.Steps[3].Recovered {
		t.Errorf("cause %+v of steps %+v", result.Cause, result.Steps)
	}
	steps[refusalIndex].Failure = false
	if cause := runs.stitchAll(t)[0].Cause; cause != nil {
		t.Errorf("cause %+v, expected none", cause)
	}
}

func TestSelectionNamesTheFailureThatWasAskedAbout(t *testing.T) {
	runs := newRefusalRuns()
	for index, expected := range map[int][]string{
		0:            {"s4"},
		callIndex:    {"s3"},
		replyIndex:   {"s3"},
		refusalIndex: {"s4"},
		noticeIndex:  nil,
	} {
		runs.stitchProbes(t, NewProbe(alpha, runs.caller.Run.Steps[index].Event))
		var actual []string
		for _, selection := range runs.selected {
			actual = append(actual, selection.Steps...)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("step %d selects the failures %v, expected %v", index, actual, expected)
		}
	}
}

func markConnectionError(message wire.Event, connectionError wire.ConnectionError) wire.Event {
	message.Type, message.ConnectionError = wire.UnknownType, connectionError
	return message
}

// The call first goes to beta, which has given up the service address. gamma then resets its retransmission.
func TestCallThatIsRetransmittedToAnotherHolderIsOneStep(t *testing.T) {
	f := newFixture()
	caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
	call := f.newMessage(alpha, beta, requestType)
	abort := markConnectionError(f.newMessage(gamma, alpha, refusedType), wire.ConnectionAborted)
	caller.addStep(0, call, 0).Aborted = true
	caller.addStep(1, abort, 1)
	caller.addStep(0, f.newMessage(alpha, desk, refusedType), 2).Cause = 1
	f.startRun(beta, call)
	retransmission := call
	retransmission.To = deployment.ComponentIndex(gamma)
	f.startRun(gamma, retransmission).addStep(0, abort)
	all := f.stitchProbes(t, f.listProbes()...)
	if actual, expected := describeTraces(all), "Request>alpha(Refused>desk Request>beta[aborted])"; actual != expected {
		t.Fatalf("traces %s, expected %s", actual, expected)
	}
	for _, probe := range f.listProbes() {
		if alone := f.stitchProbes(t, probe); !reflect.DeepEqual(alone, all) {
			t.Errorf("message %v at host %d alone selects %s", probe.ID, probe.Host, describeTraces(alone))
		}
	}
}

func TestFailedConnectionIsTheCause(t *testing.T) {
	for connectionError, expected := range map[wire.ConnectionError]string{
		wire.ConnectionRefused:     "connection>beta[connection_refused]",
		wire.ConnectionAborted:     "Request>beta[aborted]",
		wire.ConnectionTimeout:     "connection>beta[connection_timeout not_delivered missed by beta]",
		wire.ConnectionUnreachable: "connection>beta[host_unreachable not_delivered missed by beta]",
	} {
		f := newFixture()
		caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
		call := f.newMessage(alpha, beta, requestType)
		abort := markConnectionError(f.newMessage(beta, alpha, refusedType), connectionError)
		if connectionError != wire.ConnectionAborted {
			call = markConnectionError(call, connectionError)
		}
		caller.addStep(0, call, 0).Aborted = true
		after := 0
		if connectionError != wire.ConnectionTimeout {
			caller.addStep(1, abort, 1)
			after = 2
		}
		caller.addStep(0, f.newMessage(alpha, desk, refusedType), after).Cause = 1
		if connectionError == wire.ConnectionRefused || connectionError == wire.ConnectionAborted {
			f.startRun(beta, call).addStep(0, abort)
		}
		traces := f.stitchProbes(t, f.listProbes()...)
		if actual := describeTraces(traces); actual != "Request>alpha(Refused>desk "+expected+")" {
			t.Fatalf("%v: traces %s, expected the call %s", connectionError, actual, expected)
		}
		result := traces[0]
		if result.Cause.Step != "s2" || result.Cause.Confidence != 1 ||
			!slices.Equal(result.Steps[2].After, []string{"s1"}) || (result.Steps[1].Abort != nil) != (after > 0) {
			t.Errorf("%v: cause %+v of steps %+v", connectionError, result.Cause, result.Steps)
		}
	}
}

func TestFollowerLeadsToTheSharedFailure(t *testing.T) {
	runs := newRefusalRuns()
	follower := runs.startRun(alpha, runs.newMessage(desk, alpha, requestType))
	refusal := follower.addStep(0, runs.newMessage(alpha, desk, refusedType))
	refusal.SharedCause, refusal.CauseConfidence = runs.caller.Run.Steps[callIndex].Event, 0.875
	traces := runs.stitchAll(t)
	step := traces[1].Steps[1]
	if actual := describeCandidates(step); actual != "Refused[]beta>alpha 0.875" || step.CauseConfidence != 0.125 {
		t.Errorf("candidates %s, and confidence %v in its own reply", actual, step.CauseConfidence)
	}
	if len(step.Links) != 1 || step.Links[0].Request.Trace != traces[0].ID ||
		!reflect.DeepEqual(step.Links[0].Target.Wire, traces[0].Steps[2].Wire) {
		t.Errorf("links %+v, expected one to s3 of trace %s", step.Links, traces[0].ID)
	}
}

func TestTimeoutLinksToWhereTheTimeWent(t *testing.T) {
	// Each name is the message before which 100 ms pass.
	for pause, expected := range map[string]string{
		"inner call":  "stall beta after s2 for 100 ms",
		"inner reply": "stall gamma after s3 for 100 ms",
		"reply":       "stall beta after s4 for 100 ms",
		"refusal":     "stall alpha after s5 for 100 ms",
	} {
		f := newFixture()
		f.model.Rules = []model.Rule{{Steps: []model.Step{{Operation: model.Call, Name: "outer", Timeout: 50e6}}}}
		newMessage := func(name string, from, to deployment.HostIndex, messageType wire.TypeIndex) wire.Event {
			if name == pause {
				f.count += 100
			}
			return f.newMessage(from, to, messageType)
		}
		caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
		call := f.newMessage(alpha, beta, requestType)
		innerCall := newMessage("inner call", beta, gamma, requestType)
		innerReply := newMessage("inner reply", gamma, beta, doneType)
		reply := newMessage("reply", beta, alpha, doneType)
		step := caller.addStep(0, call)
		step.TimedOut, step.Rule = true, "outer"
		caller.addStep(1, reply)
		caller.addStep(0, newMessage("refusal", alpha, desk, refusedType)).Cause = 1
		callee := f.startRun(beta, call)
		callee.addStep(0, innerCall)
		callee.addStep(1, innerReply)
		callee.addStep(0, reply, 2)
		f.startRun(gamma, innerCall).addStep(0, innerReply)
		links := f.stitchAll(t)[0].Steps[1].Links
		if len(links) != 1 ||
			fmt.Sprintf("%s %s after %s for %d ms",
				links[0].Relation, links[0].Host, links[0].Target.Step, (links[0].DurationNS+1)/1e6) != expected {
			t.Errorf("pause before the %s: links %+v, expected %s", pause, links, expected)
		}
	}
}

func TestTimeOfOneTapIsMarkedAsEstimated(t *testing.T) {
	runs := newRefusalRuns()
	runs.callee.Run.Steps[0].Event.Origin = wire.Recovered
	var actual []string
	for _, step := range runs.stitchAll(t)[0].Steps {
		actual = append(actual, step.EstimatedTime)
	}
	if expected := []string{"send", "receive", "", "receive", ""}; !slices.Equal(actual, expected) {
		t.Errorf("estimated times %q, expected %q", actual, expected)
	}
}

func TestUndescribedReplyIsThePresumedCause(t *testing.T) {
	runs := newRefusalRuns()
	for _, reply := range []*infer.Step{&runs.caller.Run.Steps[replyIndex], &runs.callee.Run.Steps[1]} {
		reply.Type = wire.UnknownType
		reply.Failure = false
		reply.Event.Type = wire.UnknownType
	}
	runs.caller.Run.Steps[refusalIndex].Cause = infer.NoStep
	refusal := runs.findRefusal(t)
	actual := describeCandidates(refusal)
	expected := "unknown[s3]beta>alpha 0.8, Refused[s4]alpha>desk 0.2"
	if refusal.Cause != "s3" || actual != expected {
		t.Errorf("cause %s with candidates %s, expected s3 with %s", refusal.Cause, actual, expected)
	}
}

func TestOriginWithoutSupportingPacketIsNotConfident(t *testing.T) {
	for name, test := range map[string]struct {
		addOrigin func(*fixture, *testRun) (cause int, stall int64)
		expected  float64
	}{
		"hidden timeout": {func(f *fixture, run *testRun) (int, int64) {
			run.addStep(0, f.newMessage(alpha, alpha, requestType)).TimedOut = true
			return 1, 0
		}, unsupportedConfidence},
		"observed timeout": {func(f *fixture, run *testRun) (int, int64) {
			run.addStep(0, f.newMessage(alpha, desk, requestType)).TimedOut = true
			return 1, 0
		}, 1},
		"observed timeout beside a hidden failure": {func(f *fixture, run *testRun) (int, int64) {
			run.addStep(0, f.newMessage(alpha, desk, requestType)).TimedOut = true
			run.addStep(0, f.newMessage(alpha, alpha, requestType))
			run.addStep(2, f.newMessage(alpha, alpha, refusedType))
			return 1, 0
		}, unsupportedConfidence},
		"hidden call that requests share": {func(f *fixture, run *testRun) (int, int64) {
			f.model.Rules = []model.Rule{{Steps: []model.Step{{
				Operation: model.Call,
				Name:      "shared",
				Count:     100,
				Sharing:   &model.Sharing{Count: 25},
			}}}}
			run.addStep(0, f.newMessage(alpha, alpha, requestType)).Rule = "shared"
			run.addStep(1, f.newMessage(alpha, alpha, refusedType))
			return 2, 0
		}, 0.75},
		"unexplained wait after a call": {func(f *fixture, run *testRun) (int, int64) {
			run.addStep(0, f.newMessage(alpha, desk, requestType))
			return infer.NoStep, 1e8
		}, stalledConfidence},
	} {
		f := newFixture()
		run := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
		cause, stall := test.addOrigin(f, run)
		refusal := run.addStep(0, f.newMessage(alpha, desk, refusedType))
		refusal.Cause, refusal.Stall = cause, stall
		steps := f.stitchAll(t)[0].Steps
		if actual := steps[len(steps)-1].CauseConfidence; actual != test.expected {
			t.Errorf("%s: confidence %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestReplyThatTheNetworkLostIsNoPause(t *testing.T) {
	f := newFixture()
	f.model.Rules = []model.Rule{{Steps: []model.Step{{Operation: model.Call, Name: "rule", Timeout: 50e6}}}}
	caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
	call, reply := f.newMessage(alpha, beta, requestType), f.newMessage(beta, alpha, doneType)
	reply.ID.Flow.Transport = wire.UDP
	caller.addStep(0, call).TimedOut = true
	caller.addStep(1, markRecovered(reply))
	f.startRun(beta, call).addStep(0, reply)
	result := f.expectTraces(t, "Request>alpha(Request>beta[timeout](Done>alpha[not_delivered missed by alpha]))")[0]
	if links := result.Steps[1].Links; len(links) > 0 || result.Gaps[0].Reason != trace.NetworkLoss {
		t.Errorf("links %+v and gaps %+v, expected only a loss in the network", links, result.Gaps)
	}
}

func TestStaleModelLowersOnlyTheConfidenceOfTheTrace(t *testing.T) {
	runs := newRefusalRuns()
	runs.callee.Run.IsModelStale, runs.unrelated.Run.IsModelStale = true, true
	stitched := runs.stitchProbes(t, NewProbe(alpha, runs.caller.Run.Steps[refusalIndex].Event))[0]
	if stitched.Confidence != conflictConfidence || stitched.Cause.Confidence != 1 {
		t.Errorf("the trace has the confidence %v and its cause %v, expected %v and 1",
			stitched.Confidence, stitched.Cause.Confidence, conflictConfidence)
	}
}

func TestTimeoutAfterAnUncertainEqualCallIsAnUncertainOrigin(t *testing.T) {
	for _, confidence := range []float64{0.5, 1} {
		f := newFixture()
		caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
		caller.addStep(0, f.newMessage(alpha, desk, requestType)).Confidence = confidence
		caller.addStep(1, f.newMessage(desk, alpha, doneType))
		caller.addStep(0, f.newMessage(alpha, desk, requestType), 2).TimedOut = true
		caller.addStep(0, f.newMessage(alpha, desk, refusedType)).Cause = 3
		if cause := f.stitchAll(t)[0].Cause; cause.Confidence != confidence {
			t.Errorf("the cause is %+v, expected the confidence %v", cause, confidence)
		}
	}
}
