package decode

import (
	"testing"
	"time"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const describedPort, otherService = 50000, 4318

// newEphemeralPortTap moves the protocol of port to describedPort, which only the component listener lists.
func newEphemeralPortTap(t *testing.T, port uint16, listener string, hasStandby bool) *serverTap {
	tap := newServerTap(t, port)
	description, site := tap.decoder.Description, tap.decoder.Site
	ranges := description.Protocols[description.FindProtocolByPorts(wire.TCP, port, port)].PortRanges
	ranges[0].First, ranges[0].Last = describedPort, describedPort
	for i := range site.Components {
		component := &site.Components[i]
		component.Ports = map[string][]uint16{listener: {describedPort}}[component.Name]
		for _, host := range site.Hosts[:2] {
			if hasStandby && component.Name == listener && host.Name != component.Host {
				component.StandbyHosts = []string{host.Name}
			}
		}
	}
	tap.decoder = NewDecoder(description, &deployment.Deployment{Hosts: site.Hosts, Components: site.Components})
	return tap
}

func TestClientWithADescribedEphemeralPortIsNoServer(t *testing.T) {
	for listener, expected := range map[string]string{"server": "", "client": "call:reply"} {
		tap := newEphemeralPortTap(t, opaquePort, listener, false)
		s := tap.newSession(0, 1, 1)
		s.ports = [2]uint16{describedPort, otherService}
		if listener == "server" {
			s.openConnection()
		}
		s.sendWrite(toClient, "request")
		s.sendWrite(toServer, "response")
		if result := tap.decodeAll(); describeExchanges(result) != expected || len(result.Causes) > 0 {
			t.Errorf("with the port at %s, the exchanges are %q with the causes %q, expected %q", listener, describeExchanges(result), result.Causes, expected)
		}
	}
}

func TestPacketsDecideWhetherADescribedEphemeralPortListens(t *testing.T) {
	for name, test := range map[string]struct {
		port                              uint16
		ports                             [2]uint16 // of the client and the server
		hasStandby, hasSYN, hasSecondCall bool
		exchanges                         string
		causeCount                        int
	}{
		"moved server":                  {port: opaquePort, ports: [2]uint16{20000, describedPort}, hasSYN: true, exchanges: "call:reply"},
		"moved HTTP server without SYN": {port: httpPort, ports: [2]uint16{20000, describedPort}, exchanges: "call:reply"},
		"moved server with two clients": {port: opaquePort, ports: [2]uint16{20000, describedPort}, hasSecondCall: true, exchanges: "call:reply call:reply"},
		"standby server without SYN":    {port: opaquePort, ports: [2]uint16{20000, describedPort}, hasStandby: true, exchanges: "call:reply"},
		"client on a standby":           {port: opaquePort, ports: [2]uint16{describedPort, otherService}, hasStandby: true, hasSYN: true},
		"HTTP client on a standby":      {port: httpPort, ports: [2]uint16{describedPort, otherService}, hasStandby: true},
		"client of an ephemeral port":   {port: opaquePort, ports: [2]uint16{describedPort, 40000}, hasSYN: true},
		"client of a privileged port":   {port: opaquePort, ports: [2]uint16{describedPort, 443}},
		"client or server, without SYN": {port: opaquePort, ports: [2]uint16{describedPort, otherService}, causeCount: 1},
	} {
		listener := map[bool]string{true: "server", false: "client"}[test.ports[0] == describedPort] // at the other end
		tap := newEphemeralPortTap(t, test.port, listener, test.hasStandby)
		for index := range map[bool]uint16{false: 1, true: 2}[test.hasSecondCall] {
			s := tap.newSession(0, 1, 1)
			if s.ports = [2]uint16{test.ports[0] + index, test.ports[1]}; test.hasSYN {
				s.openConnection()
			}
			s.advanceTime(time.Minute)
			s.sendWrite(toServer, "GET /001 HTTP/1.1\r\n\r\n")
			s.sendWrite(toClient, string(encodeResponse(1)))
		}
		if result := tap.decodeAll(); describeExchanges(result) != test.exchanges || len(result.Causes) != test.causeCount {
			t.Errorf("%s: the exchanges are %q with the causes %q, expected %+v", name, describeExchanges(result), result.Causes, test)
		}
	}
}
