package dissect

import (
	"fmt"

	"kilntrace/internal/base/interval"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Roles identifies the two ends of a connection whose codec has Traits.HasRoles.
type Roles struct {
	ToServer, ToClient flow.Direction
	Caller, Callee     deployment.ComponentIndex
	AreRolesAssumed    bool // only the order of the ports has decided
	clientPort         uint16
}

// SenderJudge reports whether payload shows that a client or a server has sent it.
type SenderJudge func(payload []byte) (isClient, isServer bool)

// FindRoles finds the server of session, the component that listens there, and the one that can have called it. ports are
// those of the protocol. judge may be nil.
func (e Environment) FindRoles(session *Session, ports interval.Ranges, judge SenderJudge) Roles {
	r := Roles{ToServer: flow.Inbound, Caller: deployment.UnknownComponent, Callee: deployment.UnknownComponent}
	local, remote := session.Current.Flow.Source.Port(), session.Current.Flow.Destination.Port()
	if ports.Contains(remote) && (!ports.Contains(local) || remote < local) {
		r.ToServer = flow.Outbound
	}
	// The kernel may have given the client a port of the protocol, even one that a component of its host lists.
	if ports.Contains(local) && ports.Contains(remote) {
		if e.Site == nil || e.hasListener(session, flow.Inbound) == e.hasListener(session, flow.Outbound) {
			r.findServerInPackets(session, judge)
		} else if !e.hasListener(session, r.ToServer) {
			r.ToServer = r.ToServer.Reverse()
		}
	}
	if r.ToClient, r.clientPort = r.ToServer.Reverse(), session.Flows[r.ToServer].Source.Port(); e.Site == nil {
		return r
	}
	clientHost, serverHost := session.GetHosts(r.ToServer)
	r.Callee = e.Site.FindListener(serverHost, session.Flows[r.ToServer].Destination.Port())
	if r.Callee != deployment.UnknownComponent {
		r.Caller = e.Site.FindSoleCaller(clientHost, r.Callee)
	}
	return r
}

// findServerInPackets sets r.ToServer by the first SYN, or the first payload that judge decides.
func (r *Roles) findServerInPackets(session *Session, judge SenderJudge) {
	for _, part := range session.Parts {
		if toServer, found := FindServer(part, judge); found {
			r.ToServer = toServer
			return
		}
	}
	r.AreRolesAssumed = true
}

// FindServer returns the direction to the server that the first SYN of part shows, or the first payload that judge decides. judge may be nil.
func FindServer(part *flow.Connection, judge SenderJudge) (toServer flow.Direction, found bool) {
	for direction, segment := range part.IterateSegments() {
		isClient, isServer := segment.IsOpening(), segment.Flags&packet.SYN != 0
		if !isServer && judge != nil {
			isClient, isServer = judge(part.GetPayload(segment))
		}
		if isClient {
			return direction, true
		} else if isServer {
			return direction.Reverse(), true
		}
	}
	return 0, false
}

// hasListener reports whether the deployment has a component that listens at the destination of direction.
func (e Environment) hasListener(session *Session, direction flow.Direction) bool {
	_, host := session.GetHosts(direction)
	return e.Site.MayRunOn(e.Site.FindListener(host, session.Flows[direction].Destination.Port()), host)
}

// GetCallID returns the wire.Message.CallID of the call that number identifies within its connection.
func (r *Roles) GetCallID(number int) uint64 {
	return uint64(r.clientPort)<<32 | uint64(uint32(number))
}

// DescribeCall returns what an OpenCall holds of the call with number, which starts at position and time.
func (r *Roles) DescribeCall(number, position int, time int64) wire.Message {
	return wire.Message{ID: wire.ID{Sequence: uint64(uint32(position))}, Time: time, From: r.Caller, To: r.Callee, CallID: r.GetCallID(number)}
}

// AddMessage adds a message of unknown type between the two ends. It returns nil if the deployment has no component at the server.
func (e Environment) AddMessage(session *Session, roles *Roles, direction flow.Direction, message Extent, when Arrival) *wire.Event {
	if e.Site != nil && roles.Callee == deployment.UnknownComponent {
		session.UnknownComponentCount++
		return nil
	}
	event := session.AddEvent(direction, uint64(uint32(message.Start)), min(message.End-message.Start, 1<<31-1), when)
	if event.From, event.To = roles.Caller, roles.Callee; direction == roles.ToClient {
		event.From, event.To = roles.Callee, roles.Caller
	}
	return event
}

// DescribePort returns the name of destination in a diagnosis.
func (e Environment) DescribePort(destination wire.Endpoint) string {
	return fmt.Sprintf("port %d of %s", destination.Port(), e.DescribeAddress(destination.Addr()))
}
