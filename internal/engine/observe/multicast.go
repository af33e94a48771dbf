package observe

import (
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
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
