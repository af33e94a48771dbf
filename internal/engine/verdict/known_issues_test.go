package verdict_test

import (
	"net/netip"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// The caller has no tap, and resets its connection after the server has not replied. An incident counts no such doubted failure.
func TestShortOpaqueCallToAHungServerIsACertainFailure(t *testing.T) {
	description, err := protocol.Load("../decode/testdata/clients/opaque.yaml")
	testutil.NoError(t, err)
	timeouts := verdict.NewTimeouts(&model.Model{Deployment: &deployment.Deployment{}, Protocol: description})
	checkCall := func(t testing.TB, size uint32) {
		call := &wire.Event{Message: wire.Message{Kind: wire.KindCall, Size: size, From: deployment.UnknownComponent}}
		call.ID.Flow = wire.Flow{Transport: wire.TCP, Destination: wire.NewEndpoint(netip.MustParseAddrPort("198.51.100.3:9001"))}
		lookup := ledger.Lookup{Ending: ledger.Ending{Status: ledger.Absent, IsAbandoned: true}}
		if decided := timeouts.DecideCall(verdict.NewCall(call, lookup, nil, 0)); decided.MayHaveSucceeded() {
			t.Errorf("a call of %d bytes has the candidates %v, expected a certain failure", size, decided.Candidates)
		}
	}
	checkCall(t, 200)
	testutil.ExpectFailure(t, "hung-without-close", func(t testing.TB) { checkCall(t, 40) })
}
