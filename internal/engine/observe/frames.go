package observe

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A decode.Segment keeps neither the link header nor the checksum. They are read from the frames only if two taps disagree on a datagram,
// or if a TCP segment that its sender's tap lacks stays unacknowledged or differs from its retransmission.

// checksumKey identifies a TCP segment within one tap.
type checksumKey struct {
	time                        int64
	sequence                    uint32
	sourcePort, destinationPort uint16
}

// checksumTable holds the known checksum states of the TCP payloads of one tile.
type checksumTable map[checksumKey]packet.ChecksumState

func (t *checksumTable) Size() int { return 2 * len(*t) * int(unsafe.Sizeof(checksumKey{})) }

// checksumPart is the Key.Part of a checksumTable, whose stage is packetStage.
const checksumPart = 1

// VerifyChecksum implements decode.CorruptionEvidence.
func (r *reader) VerifyChecksum(connection *flow.Connection, received *flow.Segment) packet.ChecksumState {
	table := readPart(r, Key{Tile: timeline.TileAt(received.Time), Host: r.host, Stage: packetStage, Part: checksumPart}, buildChecksumTable)
	return (*table)[checksumKey{received.Time, received.Sequence, connection.Flow.Destination.Port(), connection.Flow.Source.Port()}]
}

func buildChecksumTable(r *reader, tile timeline.Tile) *checksumTable {
	table := checksumTable{}
	r.visitFrames(r.host, tile.Range(), func(frame *packet.Frame, parsed *packet.Packet) {
		if parsed.Protocol != packet.TCP || len(parsed.Payload) == 0 {
			return
		}
		if state := frame.VerifyTCPChecksum(parsed); state != packet.ChecksumUnknown {
			table[checksumKey{frame.Time, parsed.Sequence, parsed.Source.Port(), parsed.Destination.Port()}] = state
		}
	})
	return &table
}

// visitFrames calls visit for each TCP or UDP packet that the tap of host captured in span, which lies in one tile. parsed is valid only
// during that call. It records the unreadable coverage of span, which can have grown since the packets were decoded.
func (r *reader) visitFrames(host deployment.HostIndex, span timeline.Range, visit func(frame *packet.Frame, parsed *packet.Packet)) {
	window, err := r.store.ReadWindow(host, timeline.TileAt(span.Start))
	if r.err = cmp.Or(r.err, err); r.err != nil {
		return
	}
	window = window.Clip(span)
	frames, err := window.ReadFrames()
	r.missing, r.err = append(r.missing, selectUnreadable(window.Missing)...), err
	var parser packet.Parser
	var parsed packet.Packet
	for i := range frames {
		if parser.Parse(&frames[i], &parsed) && !parsed.Unreachable {
			visit(&frames[i], &parsed)
		}
	}
}

type capturedDatagram struct {
	frame  *packet.Frame
	parsed packet.Packet
}

// readDatagrams returns the datagrams with the ports of flow that the tap of host captured at instant.
func (r *reader) readDatagrams(host deployment.HostIndex, flow wire.Flow, instant int64) (datagrams []capturedDatagram) {
	r.visitFrames(host, newRangeAround(instant, 0), func(frame *packet.Frame, parsed *packet.Packet) {
		if parsed.Protocol == packet.UDP && parsed.Source.Port() == flow.Source.Port() && parsed.Destination.Port() == flow.Destination.Port() {
			datagrams = append(datagrams, capturedDatagram{frame, *parsed})
		}
	})
	return datagrams
}

// DiagnoseCorruptSender returns sendTime as not understood if the sender's copy of received, an event of host, is corrupt: its
// checksum is valid only for the payload in the tap of host. If a copy is no longer readable, it returns that range.
func (o *Observer) DiagnoseCorruptSender(
	store Store, host deployment.HostIndex, received *wire.Event, sendTime int64,
) ([]timeline.Missing, error) {
	r := o.newReader(store, host)
	sentCopies := r.readDatagrams(received.Peer, received.ID.Flow, sendTime)
	receivedCopies := r.readDatagrams(host, received.ID.Flow, received.Time)
	if r.err != nil || len(r.missing) > 0 {
		return r.missing, r.err
	}
	for _, sent := range sentCopies {
		matchesChecksum := func(other capturedDatagram) bool {
			return sent.frame.MatchesUDPChecksum(&sent.parsed, other.parsed.Payload)
		}
		if !matchesChecksum(sent) && slices.ContainsFunc(receivedCopies, matchesChecksum) {
			return []timeline.Missing{o.describeCorruptSender(received.Peer, host, sendTime)}, nil
		}
	}
	return nil, nil
}

func (o *Observer) describeCorruptSender(sender, receiver deployment.HostIndex, sendTime int64) timeline.Missing {
	hosts := o.model.Deployment.Hosts
	return timeline.Missing{
		Host: hosts[sender].Name, Range: newRangeAround(sendTime, 0), Reason: timeline.NotUnderstood,
		Detail: fmt.Sprintf("a datagram has a corrupt field, and is intact in the tap of %s; check this host's tap for bit errors",
			hosts[receiver].Name),
	}
}

// recordCorruptFailures is DiagnoseCorruptSender for the UDP failures that the host sends among events, which lie in one tile. A search
// lists those without reading the receiver's copy.
func (r *reader) recordCorruptFailures(events []wire.Event) {
	var failures []*wire.Event
	for i := range events {
		if event := &events[i]; event.Failure && event.Outbound && event.ID.Flow.Transport == wire.UDP && event.Origin == wire.Captured &&
			len(event.Fields) > 0 && r.isCaptured(event.Peer) {
			failures = append(failures, event)
		}
	}
	if len(failures) == 0 {
		return
	}
	span := timeline.Range{Start: failures[0].Time, End: failures[len(failures)-1].Time + 1}
	r.visitFrames(r.host, span, func(frame *packet.Frame, parsed *packet.Packet) {
		index, found := slices.BinarySearchFunc(failures, frame.Time, func(event *wire.Event, time int64) int { return cmp.Compare(event.Time, time) })
		if !found || parsed.Protocol != packet.UDP || frame.VerifyUDPChecksum(parsed, parsed.Payload) != packet.ChecksumInvalid {
			return
		}
		failure := failures[index]
		atPeer := r.ReadSenderConnections(&flow.Connection{Flow: failure.ID.Flow, Peer: failure.Peer}, frame.Time)
		if containsPayload(atPeer, flow.Inbound, func(received []byte) bool { return bytes.Equal(received, parsed.Payload) }) {
			return
		}
		if containsPayload(atPeer, flow.Inbound, func(received []byte) bool {
			if !frame.MatchesUDPChecksum(parsed, received) {
				return false
			}
			// Another datagram of the host can match the 16 bits by chance.
			local := r.readLocalConnections(failure.ID.Flow, timeline.TileAt(frame.Time))
			return !containsPayload(local[:], flow.Outbound, func(sent []byte) bool { return bytes.Equal(sent, received) })
		}) {
			r.missing = append(r.missing, r.describeCorruptSender(r.host, failure.Peer, frame.Time))
		}
	})
}

// containsPayload reports whether isMatch accepts the payload of a segment of direction in connections.
func containsPayload(connections []*flow.Connection, direction flow.Direction, isMatch func([]byte) bool) bool {
	return slices.ContainsFunc(connections, func(c *flow.Connection) bool {
		return slices.ContainsFunc(c.Segments[direction], func(segment flow.Segment) bool { return isMatch(c.GetPayload(&segment)) })
	})
}

// diagnoseUnicast returns the cause if sender sent its datagram of flow at instant, which the host's tap lacks, to one station and
// an unlisted address. The decoder has taken that address for a broadcast by its last byte.
func (r *reader) diagnoseUnicast(sender deployment.HostIndex, flow wire.Flow, instant int64) string {
	address := flow.Destination.Addr()
	if flow.Transport != wire.UDP || !address.IsGlobalUnicast() || len(r.model.Deployment.ListAddressHosts(address)) > 0 || r.err != nil {
		return ""
	}
	sent := r.readDatagrams(sender, flow, instant)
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
		connection := segment.Source
		if connection.IsMulticast && segment.Direction == flow.Inbound && r.tile.Range().Contains(segment.Time) &&
			r.decoder.FindReceiverHost(int(connection.Protocol), segment.Payload) == r.host {
			cause = r.diagnoseUnicast(segment.peer, connection.Flow, segment.PeerTime)
		}
	}
	return cause
}
