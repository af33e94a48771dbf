package decode

import (
	"net/netip"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model/deployment"
)

func TestOnlyADescribedGRPCCallFromAnUnlistedAddressIsACause(t *testing.T) {
	const named, serving = "\x0a\x05store", "\x08\x01"
	for _, test := range []struct {
		method, request, response string
		connect                   func(*session) *grpcSession
		expectedCount             int
	}{
		{"Undescribed", named, serving, newGRPCSession, 0},
		{"Get", named, serving, newGRPCSession, 1},
		{"Get", "", serving, newGRPCSession, 1},
		{"Get", named, serving, newOldGRPCSession, 1},
		{"Get", "\x08\x05", serving, newOldGRPCSession, 1},
		{"Get", "", named, newOldGRPCSession, 1},
		{"Undescribed", "", serving, newOldGRPCSession, 0},
		{"Undescribed", "\x0a\x0bstore.Store", serving, newOldGRPCSession, 0},
	} {
		if causes := diagnoseUnlistedGRPCCall(t, test.connect, test.method, test.request, test.response); len(causes) != test.expectedCount {
			t.Errorf("%s with %q and %q has the causes %q, expected %d", test.method, test.request, test.response, causes, test.expectedCount)
		}
	}
}

func TestHealthCheckOfAnUndescribedServiceNameIsNoCause(t *testing.T) {
	causes := diagnoseUnlistedGRPCCall(t, newOldGRPCSession, "Undescribed", "\x0a\x09readiness", "\x08\x01")
	testutil.ExpectFailure(t, "grpc-monitor", func(t testing.TB) {
		if len(causes) > 0 {
			t.Errorf("the causes are %q, expected none", causes)
		}
	})
}

// diagnoseUnlistedGRPCCall returns the causes of a tile with one call from an address that no host lists.
func diagnoseUnlistedGRPCCall(t *testing.T, connect func(*session) *grpcSession, method, request, response string) []string {
	tap := newServerTap(t, grpcPort)
	site := &deployment.Deployment{
		Hosts:      []deployment.Host{{Name: "server", Addresses: []netip.Addr{netip.MustParseAddr("198.51.100.1")}}},
		Components: []deployment.Component{{ID: 1, Name: "server", Host: "server", Ports: []uint16{grpcPort}}},
	}
	tap.decoder = NewDecoder(tap.decoder.Description, site)
	g := connect(tap.newSession(0, 1, 2))
	for range 5 {
		g.sendPing(toServer)
	}
	id := g.nextID
	g.writeHeaders(toServer, id, false, ":method", "POST", ":path", "/store.Store/"+method)
	g.writePayload(toServer, id, request)
	g.flushFrames(toServer)
	g.sendResponse(id, response)
	return tap.parseFrames(tap.frames).Causes
}
