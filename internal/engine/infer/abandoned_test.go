package infer

import (
	"net/netip"
	"testing"

	"kilntrace/internal/base/interval"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

func TestFailureAfterAnOpenGRPCCallHasThatCause(t *testing.T) {
	description := &protocol.Description{Protocols: []protocol.Protocol{
		{Codec: protocol.GRPC, Transport: wire.TCP, PortRanges: interval.Ranges{{First: 9000, Last: 9000}}},
	}}
	flow := wire.Flow{Destination: wire.NewEndpoint(netip.MustParseAddrPort("192.0.2.1:9000")), Transport: wire.TCP}
	sent := &wire.Event{Message: wire.Message{ID: wire.ID{Flow: flow}, Outbound: true}}
	for replyTime, expected := range map[int64]int{minStall: NoStep, 3 * minStall: 1} {
		run := Run{Steps: []Step{
			{Parent: NoStep, Kind: wire.KindCall, Cause: NoStep},
			{Event: sent, Kind: wire.KindCall, Cause: NoStep, Confidence: 1},
			{Event: &wire.Event{}, Parent: 1, Kind: wire.KindReply, Cause: NoStep, ReceiveTime: replyTime},
			{Event: sent, Kind: wire.KindReply, Failure: true, Cause: NoStep, SendTime: 2 * minStall},
		}}
		if run.linkAbandonedCalls(description); run.Steps[3].Cause != expected {
			t.Errorf("with a reply at %d the cause is %d, expected %d", replyTime, run.Steps[3].Cause, expected)
		}
	}
}
