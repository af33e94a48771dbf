package verdict_test

import (
	"net/netip"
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
	for _, test := range []struct {
		ending           ledger.Ending
		run              *infer.Run
		outcome          string
		mayHaveSucceeded bool
	}{
		{ledger.Ending{}, nil, trace.Unanswered, false},
		{ledger.Ending{MayStayOpen: true}, nil, "", true},
		{ledger.Ending{MayStayOpen: true, IsAbandoned: true}, nil, "", true},
		{ledger.Ending{MayStayOpen: true}, waiting, trace.Unanswered, false},
	} {
		test.ending.Status = ledger.Absent
		decided := timeouts.DecideCall(verdict.NewCall(call, ledger.Lookup{Ending: test.ending}, test.run, 1))
		if decided.Outcome != test.outcome || decided.MayHaveSucceeded() != test.mayHaveSucceeded || !decided.MayHaveFailed() {
			t.Errorf("%+v gives the verdict %+v", test, decided)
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
