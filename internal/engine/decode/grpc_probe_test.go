package decode

import (
	"net/netip"
	"testing"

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
		tap := newServerTap(t, grpcPort)
		site := &deployment.Deployment{
			Hosts:      []deployment.Host{{Name: "server", Addresses: []netip.Addr{netip.MustParseAddr("198.51.100.1")}}},
			Components: []deployment.Component{{ID: 1, Name: "server", Host: "server", Ports: []uint16{grpcPort}}},
		}
		tap.decoder = NewDecoder(tap.decoder.Description, site)
		g := test.connect(tap.newSession(0, 1, 2))
		for range 5 {
			g.sendPing(toServer)
		}
		id := g.nextID
		g.writeHeaders(toServer, id, false, ":method", "POST", ":path", "/store.Store/"+test.method)
		g.writePayload(toServer, id, test.request)
		g.flushFrames(toServer)
		g.sendResponse(id, test.response)
		if causes := tap.parseFrames(tap.frames).Causes; len(causes) != test.expectedCount {
			t.Errorf("%s with %q and %q has the causes %q, expected %d", test.method, test.request, test.response, causes, test.expectedCount)
		}
	}
}
