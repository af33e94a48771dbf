package decode

import (
	"testing"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func TestClientWithADescribedEphemeralPortIsNoServer(t *testing.T) {
	const describedPort, otherService = 50000, 4318
	for listener, expected := range map[string]string{"server": "", "client": "call:reply"} {
		tap := newServerTap(t, opaquePort)
		description, site := tap.decoder.Description, tap.decoder.Site
		ranges := description.Protocols[description.FindProtocolByPorts(wire.TCP, opaquePort, opaquePort)].PortRanges
		ranges[0].First, ranges[0].Last = describedPort, describedPort
		for i := range site.Components {
			site.Components[i].Ports = map[string][]uint16{listener: {describedPort}}[site.Components[i].Name]
		}
		tap.decoder = NewDecoder(description, &deployment.Deployment{Hosts: site.Hosts, Components: site.Components})
		s := tap.newSession(0, 1, 1)
		s.ports = [2]uint16{describedPort, otherService}
		s.sendWrite(toClient, "request")
		s.sendWrite(toServer, "response")
		if result := tap.decodeAll(); describeExchanges(result) != expected || len(result.Causes) > 0 {
			t.Errorf("with the port at %s, the exchanges are %q with the causes %q, expected %q", listener, describeExchanges(result), result.Causes, expected)
		}
	}
}
