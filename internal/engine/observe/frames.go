package observe

import (
	"cmp"
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A decode.Segment keeps neither the link header nor the checksum. They are read from the frames only if two taps disagree on a datagram.

type capturedDatagram struct {
	frame  *packet.Frame
	parsed packet.Packet
}

// readDatagrams returns the datagrams with the ports of flow that the tap of host captured at instant.
func readDatagrams(store Store, host deployment.HostIndex, flow wire.Flow, instant int64) (datagrams []capturedDatagram, err error) {
	window, err := store.ReadWindow(host, timeline.TileAt(instant))
	if err != nil {
		return nil, err
	}
	frames, err := window.Clip(newRangeAround(instant, 0)).ReadFrames()
	var parser packet.Parser
	for i := range frames {
		var parsed packet.Packet
		if parser.Parse(&frames[i], &parsed) && parsed.Protocol == packet.UDP && !parsed.Unreachable &&
			parsed.Source.Port() == flow.Source.Port() && parsed.Destination.Port() == flow.Destination.Port() {
			datagrams = append(datagrams, capturedDatagram{&frames[i], parsed})
		}
	}
	return datagrams, err
}

// DiagnoseCorruptSender returns sendTime as not understood if the sender's copy of received, an event of host, is corrupt: its
// checksum is valid only for the payload in the tap of host.
func (o *Observer) DiagnoseCorruptSender(
	store Store, host deployment.HostIndex, received *wire.Event, sendTime int64,
) ([]timeline.Missing, error) {
	sentCopies, senderErr := readDatagrams(store, received.Peer, received.ID.Flow, sendTime)
	receivedCopies, receiverErr := readDatagrams(store, host, received.ID.Flow, received.Time)
	if err := cmp.Or(senderErr, receiverErr); err != nil {
		return nil, err
	}
	for _, sent := range sentCopies {
		matchesChecksum := func(other capturedDatagram) bool {
			return sent.frame.MatchesUDPChecksum(&sent.parsed, other.parsed.Payload)
		}
		if !matchesChecksum(sent) && slices.ContainsFunc(receivedCopies, matchesChecksum) {
			hosts := o.model.Deployment.Hosts
			return []timeline.Missing{{
				Host: hosts[received.Peer].Name, Range: newRangeAround(sendTime, 0), Reason: timeline.NotUnderstood,
				Detail: fmt.Sprintf("a datagram has a corrupt field, and is intact in the tap of %s; check this host's tap for bit errors",
					hosts[host].Name),
			}}, nil
		}
	}
	return nil, nil
}

// diagnoseUnicast returns the cause if sender sent its datagram of flow at instant, which the host's tap lacks, to one station and
// an unlisted address. The decoder has taken that address for a broadcast by its last byte.
func (r *reader) diagnoseUnicast(sender deployment.HostIndex, flow wire.Flow, instant int64) string {
	address := flow.Destination.Addr()
	if flow.Transport != wire.UDP || !address.IsGlobalUnicast() || len(r.model.Deployment.ListAddressHosts(address)) > 0 || r.err != nil {
		return ""
	}
	var sent []capturedDatagram
	sent, r.err = readDatagrams(r.store, sender, flow, instant)
	if !slices.ContainsFunc(sent, func(datagram capturedDatagram) bool { return datagram.frame.IsEthernetUnicast(address) }) {
		return ""
	}
	return fmt.Sprintf("it lacks a datagram that %s sent in a unicast frame to the address %s, which no host lists; "+
		"add it to deployment.yaml, unless it is the broadcast address of another subnet", r.model.Deployment.Hosts[sender].Name, address)
}

// diagnoseRecoveredUnicast returns the first result of diagnoseUnicast for the recovered datagrams of the tile, or "".
func (r *repair) diagnoseRecoveredUnicast() (cause string) {
	for i := 0; i < len(r.recovered) && cause == ""; i++ {
		segment := &r.recovered[i]
		connection := segment.source.connection
		if connection.IsMulticast && segment.source.direction == decode.Inbound && r.tile.Range().Contains(segment.Time) &&
			r.decoder.FindReceiverHost(int(connection.Protocol), segment.Payload) == r.host {
			cause = r.diagnoseUnicast(segment.peer, connection.Flow, segment.PeerTime)
		}
	}
	return cause
}
