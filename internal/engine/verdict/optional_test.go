package verdict_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

func TestStreamWithoutAReplyIsACertainFailureOnlyIfARequestAwaitsIt(t *testing.T) {
	timeouts := verdict.NewTimeouts(&model.Model{Deployment: &deployment.Deployment{}, Types: []wire.Type{{Name: "Watch"}}})
	request := &wire.Event{Message: wire.Message{Kind: wire.KindCall}}
	call := &wire.Event{Message: wire.Message{Time: int64(time.Millisecond), Kind: wire.KindCall, Outbound: true, From: deployment.UnknownComponent}}
	waiting := &infer.Run{Steps: []infer.Step{{Event: request}, {Event: call, From: deployment.UnknownComponent}}}
	probablyAnswered := []trace.OutcomeCandidate{{Outcome: trace.Answered, Confidence: 0.9}, {Outcome: trace.Unanswered, Confidence: 0.1}}
	for _, test := range []struct {
		ending     ledger.Ending
		run        *infer.Run
		outcome    string
		candidates []trace.OutcomeCandidate
	}{
		{ledger.Ending{}, nil, trace.Unanswered, nil},
		{ledger.Ending{MayStayOpen: true}, nil, "", probablyAnswered},
		{ledger.Ending{MayStayOpen: true, IsAbandoned: true}, nil, "", probablyAnswered},
		{ledger.Ending{MayStayOpen: true, IsAbandoned: true, IsCloseIgnored: true}, nil, trace.Unanswered, nil},
		{ledger.Ending{MayStayOpen: true}, waiting, trace.Unanswered, nil},
		{ledger.Ending{MayStayOpen: true, IsAbandoned: true}, waiting, trace.Unanswered, nil},
	} {
		test.ending.Status = ledger.Absent
		decided := timeouts.DecideCall(verdict.NewCall(call, ledger.Lookup{Ending: test.ending}, test.run, 1))
		if decided.Outcome != test.outcome || !slices.Equal(decided.Candidates, test.candidates) || !decided.MayHaveFailed() {
			t.Errorf("%+v gives the verdict %+v", test, decided)
		}
	}
}

func TestOnlyASuccessOfItsRequestShowsThatAnUnfinishedReplyWasEnough(t *testing.T) {
	timeouts := verdict.NewTimeouts(&model.Model{Deployment: &deployment.Deployment{}})
	newStep := func(at time.Duration, kind wire.Kind, isOutbound bool, parent int, after ...int) infer.Step {
		event := &wire.Event{Message: wire.Message{Time: int64(at), Kind: kind, Outbound: isOutbound}}
		return infer.Step{Event: event, Kind: kind, Parent: parent, After: after, From: deployment.UnknownComponent}
	}
	for _, hasFailed := range []bool{false, true} {
		run := &infer.Run{Steps: []infer.Step{
			newStep(0, wire.KindCall, false, infer.NoStep), newStep(time.Millisecond, wire.KindCall, true, 0, 0),
			newStep(2*time.Millisecond, wire.KindReply, false, 1, 1), newStep(300*time.Millisecond, wire.KindReply, true, 0, 2),
		}}
		run.Steps[2].Event.IsBodyUnfinished, run.Steps[3].Event.Failure = true, hasFailed
		if decided := timeouts.DecideCall(verdict.NewCall(run.Steps[1].Event, ledger.Lookup{Reply: run.Steps[2].Event}, run, 1)); decided.MayHaveFailed() != hasFailed {
			t.Errorf("the request has failed: %t, and its call has the verdict %+v", hasFailed, decided)
		}
	}
}

// The caller has no tap, so only the server's view decides.
func TestOpaqueCallThatItsCallerAbandonsIsACertainFailureUnlessItIsShort(t *testing.T) {
	description, err := protocol.Load("../decode/testdata/clients/opaque.yaml")
	testutil.NoError(t, err)
	timeouts := verdict.NewTimeouts(&model.Model{Deployment: &deployment.Deployment{}, Protocol: description})
	for _, test := range []struct {
		ending                          ledger.Ending
		size                            uint32
		mayHaveFailed, mayHaveSucceeded bool
	}{
		{ledger.Ending{IsAbandoned: true}, 200, true, false},
		{ledger.Ending{IsAbandoned: true}, 9, true, true},
		{ledger.Ending{IsAbandoned: true, IsCloseIgnored: true}, 9, true, false},
		{ledger.Ending{IsAbandoned: true, IsOneWay: true}, 8000, false, true},
		{ledger.Ending{}, 200, true, true},
		{ledger.Ending{IsAbandoned: true, IsOneWay: true}, 9, false, true},
	} {
		call := &wire.Event{Message: wire.Message{Kind: wire.KindCall, Size: test.size, From: deployment.UnknownComponent}}
		call.ID.Flow = wire.Flow{Transport: wire.TCP, Destination: wire.NewEndpoint(netip.MustParseAddrPort("198.51.100.3:9001"))}
		test.ending.Status = ledger.Absent
		decided := timeouts.DecideCall(verdict.NewCall(call, ledger.Lookup{Ending: test.ending}, nil, 0))
		if decided.MayHaveFailed() != test.mayHaveFailed || decided.MayHaveSucceeded() != test.mayHaveSucceeded {
			t.Errorf("%+v gives the verdict %+v", test, decided)
		}
	}
}
