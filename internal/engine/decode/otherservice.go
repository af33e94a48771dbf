package decode

import (
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// minEphemeralPort is the lowest port that a kernel gives to a client by default.
	minEphemeralPort = 32768
	// minUnprivilegedPort is the lowest one that it gives under any setting.
	minUnprivilegedPort = 1024
)

// isOtherService reports whether the current incarnation has a described port only because a kernel has given that to a client of an
// undescribed service. If the packets within the horizon leave that open, it also holds, and the tile gets a cause.
func (c *connectionDecoder) isOtherService() bool {
	ports, toDescribed := c.getProtocol().PortRanges, flow.Outbound
	described, other := c.current.Flow.Destination, c.current.Flow.Source
	if ports.Contains(other.Port()) {
		described, other, toDescribed = other, described, flow.Inbound
	}
	if described.Port() < minEphemeralPort || c.Site == nil || ports.Contains(other.Port()) {
		return false
	}
	traits := c.Codecs[c.current.Protocol].GetTraits()
	isPrimary, isDeclared := c.findDeclaredListener(described)
	hasClientPort := other.Port() >= minEphemeralPort
	if !traits.HasRoles || isPrimary || isDeclared && hasClientPort {
		return false
	}
	if toServer, found := dissect.FindServer(c.current, traits.JudgeSender); found {
		return toServer != toDescribed
	}
	c.addContextFlow()
	if c.countConnections(described) > 1 {
		return false
	} else if toServer, found := c.findEarlierServer(traits.JudgeSender); found {
		return toServer != toDescribed
	} else if other.Port() < minUnprivilegedPort {
		return true
	} else if isDeclared || hasClientPort {
		return false
	}
	if c.current.HasPayload() || c.flags&(packet.FIN|packet.RST) != 0 {
		c.session.Causes = append(c.session.Causes, fmt.Sprintf("it has a connection without a handshake between %s, which no component "+
			"lists there, and %s; if the former is the server, add its host to standby_hosts", c.DescribePort(described), c.DescribePort(other)))
	}
	return true
}

// findDeclaredListener reports whether endpoint is on the primary host of a component with its port, and whether on any of its hosts.
func (c *connectionDecoder) findDeclaredListener(endpoint wire.Endpoint) (isPrimary, isDeclared bool) {
	hosts := c.Site.ListAddressHosts(endpoint.Addr())
	for _, host := range hosts {
		if listener := c.Site.FindListener(host, endpoint.Port()); listener != deployment.UnknownComponent {
			isPrimary = isPrimary || slices.Contains(hosts, c.Site.GetComponentHost(listener))
			isDeclared = isDeclared || c.Site.MayRunOn(listener, host)
		}
	}
	return isPrimary, isDeclared
}

// countConnections returns the number of connections of the current tile with endpoint. Only a server has several.
func (c *connectionDecoder) countConnections(endpoint wire.Endpoint) int {
	if c.endpointCounts == nil {
		c.endpointCounts = map[wire.Endpoint]int{}
		connections := c.readTile(0).Connections
		for i := range connections {
			if tuple := connections[i].Flow; tuple.Transport == wire.TCP {
				c.endpointCounts[tuple.Source]++
				c.endpointCounts[tuple.Destination]++
			}
		}
	}
	return c.endpointCounts[endpoint]
}

// findEarlierServer is dissect.FindServer for the earlier tiles of the current incarnation, from the latest one to the horizon.
func (c *connectionDecoder) findEarlierServer(judge dissect.SenderJudge) (toServer flow.Direction, found bool) {
	limit := -timeline.CountTiles(c.session.GetHorizon())
	for offset, hasPackets := 0, !c.isAlone; hasPackets && !found && c.mayReplayBeyond(offset, false); {
		if offset, hasPackets = c.findPreviousPart(offset, limit, false); hasPackets {
			toServer, found = dissect.FindServer(c.getConnection(offset), judge)
		}
	}
	return toServer, found
}
