package observe

import (
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Every member of a group captures a multicast datagram, so its message is given to the primary host of its receiver. That is
// wrong while the receiver runs on a standby host, which only other messages show.

// standbyLookback is how far before a tile such a message counts.
const standbyLookback = maxSkewTiles + 1

// diagnoseMovedReceiver returns the cause if the host sends or may receive, in tile, a multicast datagram for a component that
// runs on a standby host, or else "".
func (r *reader) diagnoseMovedReceiver(tile timeline.Tile) string {
	site := r.model.Deployment
	for _, receiver := range r.listGroupReceivers(tile) {
		for _, host := range site.ListComponentHosts(receiver) {
			if host != r.primaryHosts[receiver] && r.isCaptured(host) && r.runsOnStandby(receiver, host, tile) {
				return fmt.Sprintf("it has multicast datagrams for %s, which runs on its standby host %s; "+
					"for this time, use a model in which that is its host", site.Components[receiver].Name, site.Hosts[host].Name)
			}
		}
	}
	return ""
}

// listGroupReceivers returns the receivers of the multicast datagrams of tile that the host sends, or that may run on it.
func (r *reader) listGroupReceivers(tile timeline.Tile) (receivers []deployment.ComponentIndex) {
	for _, connection := range r.readPackets(tile).Connections {
		for _, direction := range directions {
			for i := 0; connection.IsMulticast && i < len(connection.Segments[direction]); i++ {
				receiver := r.decoder.FindReceiver(int(connection.Protocol), connection.GetPayload(&connection.Segments[direction][i]))
				if receiver != deployment.UnknownComponent && !slices.Contains(receivers, receiver) &&
					(direction == flow.Outbound || r.model.Deployment.MayRunOn(receiver, r.host)) {
					receivers = append(receivers, receiver)
				}
			}
		}
	}
	return receivers
}

func sendsMulticast(packets *flow.Packets) bool {
	for i := range packets.Connections {
		if connection := &packets.Connections[i]; connection.IsMulticast && len(connection.Segments[flow.Outbound]) > 0 {
			return true
		}
	}
	return false
}

// ListLocalMulticasts returns the messages that host sends in tile to a group, for a component of its own. They are no events,
// since the solver infers each message within a host.
func (o *Observer) ListLocalMulticasts(store Store, host deployment.HostIndex, tile timeline.Tile) (messages []wire.Message, err error) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	connections := r.readPackets(tile).Connections
	for i := range connections {
		connection := &connections[i]
		for j := 0; connection.IsMulticast && j < len(connection.Segments[flow.Outbound]); j++ {
			codec, isGroupCodec := o.decoder.Codecs[connection.Protocol].(dissect.GroupCodec)
			if !isGroupCodec {
				break
			}
			datagram := &connection.Segments[flow.Outbound][j]
			for _, message := range codec.ListMessages(connection.GetPayload(datagram)) {
				if message.Time = datagram.Time; o.primaryHosts[message.To] == host {
					messages = append(messages, message)
				}
			}
		}
	}
	return messages, r.err
}

// runsOnStandby reports whether component sends from standby near tile, or only the tap of standby, and not that of
// its primary host, has a unicast message to it.
func (r *reader) runsOnStandby(component deployment.ComponentIndex, standby deployment.HostIndex, tile timeline.Tile) bool {
	primary := r.primaryHosts[component]
	showsActiveHost := func(event wire.Event) bool {
		return !event.Outbound && event.To == component && len(r.model.Deployment.ListAddressHosts(event.ID.Flow.Destination.Addr())) > 0
	}
	return r.hasMessageNear(standby, tile, func(event wire.Event) bool { return event.Outbound && event.From == component }) ||
		r.isCaptured(primary) && r.hasMessageNear(standby, tile, showsActiveHost) && !r.hasMessageNear(primary, tile, showsActiveHost)
}

// hasMessageNear reports whether the tap of host has a message for which isMatch holds, from standbyLookback before tile to the next tile.
func (r *reader) hasMessageNear(host deployment.HostIndex, tile timeline.Tile, isMatch func(wire.Event) bool) bool {
	atHost := r.newReader(r.store, host)
	atHost.err = r.err
	isMessage := func(event wire.Event) bool { return event.ConnectionError == wire.NoConnectionError && isMatch(event) }
	for next := tile + 1; next >= tile-standbyLookback; next-- {
		if slices.ContainsFunc(atHost.readTap(next).Events, isMessage) {
			return true
		}
	}
	r.awaitCoverage(selectUnreadable(atHost.missing), tile.Range())
	r.err = atHost.err
	return false
}
