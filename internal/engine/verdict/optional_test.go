package verdict_test

import (
	"testing"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func TestStreamWithoutAReplyIsACertainFailureOnlyIfARequestAwaitsIt(t *testing.T) {
	timeouts := verdict.NewTimeouts(&model.Model{Deployment: &deployment.Deployment{}, Types: []wire.Type{{Name: "Watch"}}})
	request := &wire.Event{Message: wire.Message{Kind: wire.KindCall}}
	call := &wire.Event{Message: wire.Message{Time: int64(time.Millisecond), Kind: wire.KindCall, Outbound: true, From: deployment.UnknownComponent}}
	waiting := &infer.Run{Steps: []infer.Step{{Event: request}, {Event: call, From: deployment.UnknownComponent}}}
	for _, test := range []struct {
		ending           ledger.Ending
		run              *infer.Run
		outcome          string
		mayHaveSucceeded bool
	}{
		{ledger.Ending{}, nil, trace.Unanswered, false},
		{ledger.Ending{MayStayOpen: true}, nil, "", true},
		{ledger.Ending{MayStayOpen: true, IsAbandoned: true}, nil, trace.Unanswered, true},
		{ledger.Ending{MayStayOpen: true}, waiting, trace.Unanswered, false},
	} {
		test.ending.Status = ledger.Absent
		decided := timeouts.DecideCall(verdict.NewCall(call, ledger.Lookup{Ending: test.ending}, test.run, 1))
		if decided.Outcome != test.outcome || decided.MayHaveSucceeded() != test.mayHaveSucceeded || !decided.MayHaveFailed() {
			t.Errorf("%+v gives the verdict %+v", test, decided)
		}
	}
}
