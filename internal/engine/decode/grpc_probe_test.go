package decode

import (
	"net/netip"
	"testing"

	"kilntrace/internal/model/deployment"
)

func TestOnlyADescribedGRPCCallFromAnUnlistedAddressIsACause(t *testing.T) {
	for _, test := range []struct {
		method        string
		connect       func(*session) *grpcSession
		expectedCount int
	}{{"Undescribed", newGRPCSession, 0}, {"Get", newGRPCSession, 1}, {"Get", newOldGRPCSession, 1}} {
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
		g.writePayload(toServer, id, "\x0a\x05store")
		g.flushFrames(toServer)
		g.sendResponse(id, "\x08\x01")
		if causes := tap.parseFrames(tap.frames).Causes; len(causes) != test.expectedCount {
			t.Errorf("%s has the causes %q, expected %d", test.method, causes, test.expectedCount)
		}
	}
}
