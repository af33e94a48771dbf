package decode

import (
	"net/netip"
	"testing"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

func TestFloodedSegmentsLeaveAnIdleHostUnderstood(t *testing.T) {
	tap := newServerTap(t, httpPort)
	site := tap.decoder.Site
	idle := deployment.Host{Name: "idle", Addresses: []netip.Addr{netip.AddrFrom4([4]byte{198, 51, 100, 3})}}
	tap.decoder, tap.host = NewDecoder(tap.decoder.Description, &deployment.Deployment{Hosts: append(site.Hosts, idle), Components: site.Components}), 2
	s := tap.newSession(0, 1, 1)
	s.sendSegment(toServer, packet.ACK, s.encodeCall(1))
	if causes := tap.parseFrames(tap.frames).Causes; len(causes) > 0 {
		t.Errorf("one direction has the causes %q, expected none", causes)
	}
	s.sendSegment(toClient, packet.ACK, "")
	if causes := tap.parseFrames(tap.frames).Causes; len(causes) != 1 {
		t.Errorf("both directions have the causes %q, expected one", causes)
	}
}
