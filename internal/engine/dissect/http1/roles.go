package http1

import (
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

// roles identifies the two ends of a connection.
type roles struct {
	toServer, toClient flow.Direction
	caller, callee     deployment.ComponentIndex
	areRolesAssumed    bool // only the order of the ports has decided
}

// findRoles finds the server, the component that listens there, and the one that can have called it.
func (m *machine) findRoles() {
	m.roles = roles{toServer: flow.Inbound, caller: deployment.UnknownComponent, callee: deployment.UnknownComponent}
	local, remote := m.session.Current.Flow.Source.Port(), m.session.Current.Flow.Destination.Port()
	ports := m.described.PortRanges
	if ports.Contains(remote) && (!ports.Contains(local) || remote < local) {
		m.toServer = flow.Outbound
	}
	// The kernel may have given the client a port of the protocol, even one that a component of its host lists.
	if ports.Contains(local) && ports.Contains(remote) {
		if m.Site == nil || m.hasListener(flow.Inbound) == m.hasListener(flow.Outbound) {
			m.findRolesInPackets()
		} else if !m.hasListener(m.toServer) {
			m.toServer = m.toServer.Reverse()
		}
	}
	if m.toClient = m.toServer.Reverse(); m.Site == nil {
		return
	}
	clientHost, serverHost := m.session.GetHosts(m.toServer)
	m.callee = m.Site.FindListener(serverHost, m.session.Flows[m.toServer].Destination.Port())
	if m.callee != deployment.UnknownComponent {
		m.caller = m.Site.FindSoleCaller(clientHost, m.callee)
	}
}

// findRolesInPackets sets m.toServer by the first SYN or start line.
func (m *machine) findRolesInPackets() {
	for _, part := range m.session.Parts {
		for direction, segment := range part.IterateSegments() {
			if payload := part.GetPayload(segment); segment.IsOpening() || startsMessage(payload, true) {
				m.toServer = direction
				return
			} else if segment.Flags&packet.SYN != 0 || startsMessage(payload, false) {
				m.toServer = direction.Reverse()
				return
			}
		}
	}
	m.areRolesAssumed = true
}

// hasListener reports whether the deployment has a component that listens at the destination of direction.
func (m *machine) hasListener(direction flow.Direction) bool {
	_, host := m.session.GetHosts(direction)
	return m.Site.MayRunOn(m.Site.FindListener(host, m.session.Flows[direction].Destination.Port()), host)
}
