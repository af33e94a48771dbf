package observe

import (
	"cmp"
	"fmt"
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

// diagnoseUnicast returns the cause if sender sent its datagram of flow at instant, which the host's tap lacks, to an unlisted
// address that may be one station's. The decoder has taken that address for a broadcast by its last byte.
func (r *reader) diagnoseUnicast(sender deployment.HostIndex, flow wire.Flow, instant int64) string {
	address := flow.Destination.Addr()
	if flow.Transport != wire.UDP || !address.IsGlobalUnicast() || len(r.model.Deployment.ListAddressHosts(address)) > 0 || r.err != nil {
		return ""
	}
	sent := r.readDatagrams(sender, flow, instant)
	const advice = "add it to deployment.yaml, unless it is the broadcast address of "
	switch name := r.model.Deployment.Hosts[sender].Name; {
	case len(sent) == 0:
	case sent[0].frame.IsEthernetUnicast(address):
		return fmt.Sprintf("it lacks a datagram that %s sent in a unicast frame to the address %s, which no host lists; "+advice+"another subnet", name, address)
	case !sent[0].frame.HasEthernetDestination(address) && !r.hasReceivedFlow(flow, timeline.TileAt(instant)):
		return fmt.Sprintf("it lacks the datagrams that %s sent to the address %s, which no host lists; "+advice+"a subnet that lost them", name, address)
	}
	return ""
}

// hasReceivedFlow reports whether the host's tap holds a packet of the inbound tuple next to tile, or within absenceLookback before it.
func (r *reader) hasReceivedFlow(tuple wire.Flow, tile timeline.Tile) bool {
	for range flow.IterateHistory(&hostTap{reader: r, center: tile}, tuple.Reverse(), tile+1, timeline.TileAt(tile.Range().Start-absenceLookback)) {
		return true
	}
	return false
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
