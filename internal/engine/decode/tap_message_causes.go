package decode

import (
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// minUndecodableCount is the number of payloads without a message that one corrupt frame does not explain.
const minUndecodableCount = 2

// diagnoseTap adds to tap.Causes why connections of packets, from which tap was decoded, yielded no messages.
func (d *Decoder) diagnoseTap(tap *Tap, packets *flow.Packets) {
	if d.site == nil || tap.UndecodedByteCount+tap.UnknownComponentCount+tap.UnknownTypeCount == 0 {
		return
	}
	hasMessages := map[wire.Flow]bool{}
	for i := range tap.Events {
		if event := &tap.Events[i]; event.ConnectionError == wire.NoConnectionError {
			hasMessages[event.ID.Flow] = true
		}
	}
	causes := slices.Clone(tap.Causes)
	for i := range packets.Connections {
		connection := &packets.Connections[i]
		described := &d.description.Protocols[connection.Protocol]
		payloads := listPayloads(connection)
		isDecoded := hasMessages[connection.Flow] || hasMessages[connection.Flow.Reverse()]
		if tap.UnknownComponentCount > 0 && (!isDecoded || described.Codec != protocol.HTTP1) {
			causes = append(causes, d.describeUnknownComponent(connection, payloads))
		}
		if !isDecoded && connection.Flow.Transport == wire.TCP && tap.UndecodedByteCount > 0 {
			causes = append(causes, d.describeUndecodable(described, connection.Peer, payloads))
		} else if described.Codec == protocol.Binary {
			causes = append(causes, d.describeWrongByteOrder(described, slices.Concat(payloads[:]...)))
		}
	}
	tap.Causes = normalizeCauses(causes)
}

// listPayloads returns, by Direction, the payloads of connection that are neither empty nor cut.
func listPayloads(connection *flow.Connection) (payloads [2][][]byte) {
	for direction := range flow.DirectionCount {
		for i := range connection.Segments[direction] {
			segment := &connection.Segments[direction][i]
			payload := connection.GetPayload(segment)
			if isCut := connection.Flow.Transport == wire.TCP && len(payload) < int(segment.Length); len(payload) > 0 && !isCut {
				payloads[direction] = append(payloads[direction], payload)
			}
		}
	}
	return payloads
}

// describeUnknownComponent returns the cause if one of the payloads of connection starts with a described message
// whose sender or receiver the deployment lacks, or else "".
func (d *Decoder) describeUnknownComponent(connection *flow.Connection, payloads [2][][]byte) string {
	described := &d.description.Protocols[connection.Protocol]
	for direction := range flow.DirectionCount {
		for _, payload := range payloads[direction] {
			if missing := d.nameUnknownComponent(described, payload, connection.GetFlow(direction).Destination); missing != "" {
				return fmt.Sprintf("it has application messages of %s, which no component has; add it to deployment.yaml", missing)
			}
		}
	}
	return ""
}

func (d *Decoder) nameUnknownComponent(described *protocol.Protocol, payload []byte, destination wire.Endpoint) string {
	switch described.Codec {
	case protocol.HTTP1:
		if matchRequestLine(described, payload) != nil {
			return fmt.Sprintf("port %d of %s", destination.Port(), d.describeAddress(destination.Addr()))
		}
	case protocol.RaSTA:
		if pdu, valid := parseRaSTAHeader(payload); valid && pdu.isData() {
			pdu.body = payload[redundancyHeaderSize+safetyHeaderSize:]
			telegrams, _ := pdu.splitTelegrams()
			for _, telegram := range telegrams {
				for _, name := range [...]string{telegram.getSender(), telegram.getReceiver()} {
					if _, found := d.site.FindComponent(name); !found {
						return fmt.Sprintf("the SCI name %q", name)
					}
				}
			}
		}
	default:
		header := d.inspectHeader(described, payload, described.ByteOrder == protocol.LittleEndian)
		if header.isValid && header.from == deployment.UnknownComponent {
			return fmt.Sprintf("the id %d", header.sourceID)
		} else if header.isValid && header.to == deployment.UnknownComponent {
			return fmt.Sprintf("the id %d", header.destinationID)
		}
	}
	return ""
}

// describeWrongByteOrder returns the cause if the first of payloads is a message only in the other byte order, or else "".
func (d *Decoder) describeWrongByteOrder(described *protocol.Protocol, payloads [][]byte) string {
	if len(payloads) == 0 {
		return ""
	}
	isMessage := func(isLittleEndian bool) bool {
		header := d.inspectHeader(described, payloads[0], isLittleEndian)
		return header.isValid && header.countKnownComponents() == 2 && header.size <= len(payloads[0])
	}
	if isLittleEndian := described.ByteOrder == protocol.LittleEndian; isMessage(isLittleEndian) || !isMessage(!isLittleEndian) {
		return ""
	}
	return fmt.Sprintf("the messages of protocol %q are not %s-endian; correct byte_order in protocol.yaml",
		described.Name, described.ByteOrder)
}

// describeUndecodable returns the cause for which payloads, by Direction, that the host exchanged with peer on the
// ports of described hold no message. It returns "" if they may be a scan, a corrupt frame or part of a long message.
func (d *Decoder) describeUndecodable(described *protocol.Protocol, peer deployment.HostIndex, payloads [2][][]byte) string {
	all := slices.Concat(payloads[:]...)
	if len(all) == 0 {
		return ""
	}
	if cause := d.describeWrongOption(described, all); cause != "" {
		return cause
	}
	if len(d.site.ListHostComponents(peer))+len(d.site.ListStandbyComponents(peer)) == 0 {
		return ""
	}
	isTwoWay := len(payloads[flow.Inbound]) > 0 && len(payloads[flow.Outbound]) > 0
	if name := identifyOtherEncoding(all[0]); name != "" && isTwoWay {
		return fmt.Sprintf("the traffic on the ports of protocol %q is %s, which cannot be decoded; capture it where it is %s",
			described.Name, name, described.Codec)
	}
	// An HTTP connection may carry a long body, or another protocol after an upgrade.
	if described.Codec == protocol.HTTP1 || len(all) < minUndecodableCount ||
		slices.ContainsFunc(all, func(payload []byte) bool { return d.recognizePayload(described, payload, true) }) {
		return ""
	}
	hasMagic := described.Codec == protocol.Binary && d.inspectHeader(described, all[0], false).hasMagic
	if isTwoWay || hasMagic || d.site.Hosts[peer].IsCaptured() && len(all) > maxInspectedPayloads {
		return fmt.Sprintf("the traffic on the ports of protocol %q does not match its description; "+
			"compare protocol.yaml with the output of kilntrace capture inspect",
			described.Name)
	}
	return ""
}

// describeWrongOption returns the cause if one changed key of protocol.yaml would make the first of payloads a message.
func (d *Decoder) describeWrongOption(described *protocol.Protocol, payloads [][]byte) string {
	for i := range d.description.Protocols {
		other := &d.description.Protocols[i]
		if other != described && !d.recognizePayload(described, payloads[0], true) && d.recognizePayload(other, payloads[0], false) {
			return fmt.Sprintf("the ports of protocol %q carry messages of protocol %q; correct ports in protocol.yaml",
				described.Name, other.Name)
		}
	}
	switch described.Codec {
	case protocol.Binary:
		return d.describeWrongByteOrder(described, payloads)
	case protocol.RaSTA:
		for _, name := range slices.Sorted(maps.Keys(checkCodes)) {
			if name != described.CheckCode && checkCodes[name].isIntact(payloads[0]) {
				return fmt.Sprintf("the PDUs of protocol %q have check code %s; correct check_code in protocol.yaml", described.Name, name)
			}
		}
	}
	return ""
}
