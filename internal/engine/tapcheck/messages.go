// Package tapcheck explains why application traffic in a capture yields no messages, and says what to correct.
package tapcheck

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/route"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// minUndecodableCount is the number of payloads without a message that one corrupt frame does not explain.
const minUndecodableCount = 2

// Checker diagnoses the taps of one deployment. It implements flow.Classifier.
type Checker struct{ *route.Router }

// DiagnoseMessages returns why connections of packets have yielded none of events. counters are those of their decoding.
func (c Checker) DiagnoseMessages(packets *flow.Packets, events []wire.Event, counters flow.Counters) (causes []string) {
	if c.Site == nil || counters.UndecodedByteCount+counters.UnknownComponentCount+counters.UnknownTypeCount == 0 {
		return nil
	}
	hasMessages := map[wire.Flow]bool{}
	for i := range events {
		if event := &events[i]; event.ConnectionError == wire.NoConnectionError {
			hasMessages[event.ID.Flow] = true
		}
	}
	for i := range packets.Connections {
		connection := &packets.Connections[i]
		codec, payloads := c.Codecs[connection.Protocol], listPayloads(connection)
		isDecoded := hasMessages[connection.Flow] || hasMessages[connection.Flow.Reverse()]
		if counters.UnknownComponentCount > 0 && (!isDecoded || !codec.GetTraits().HasRoles) {
			causes = append(causes, c.describeUnknownComponent(connection, payloads))
		}
		if all := slices.Concat(payloads[:]...); !isDecoded && connection.Flow.Transport == wire.TCP && counters.UndecodedByteCount > 0 {
			causes = append(causes, c.describeUndecoded(int(connection.Protocol), connection.Peer, payloads))
		} else if len(all) > 0 {
			causes = append(causes, codec.DescribeWrongOption(all[0]))
		}
	}
	return causes
}

// DiagnoseChannels returns the cause if two connections of packets are channels of one redundant connection, or else "". One of them
// then has a service address and the other a host's own, so that no address stands for both.
func (c Checker) DiagnoseChannels(packets *flow.Packets) string {
	var first map[[2]uint16]*flow.Connection // by the ports, which stand for the ids
	for i := 0; i < len(packets.Connections) && c.Site != nil; i++ {
		connection := &packets.Connections[i]
		if connection.Flow.Transport != wire.RedundantUDP {
			continue
		}
		if first == nil {
			first = map[[2]uint16]*flow.Connection{}
		}
		ids := [2]uint16{connection.Flow.Source.Port(), connection.Flow.Destination.Port()}
		if other := first[ids]; other == nil {
			first[ids] = connection
		} else if c.shareHost(other.Flow.Destination, connection.Flow.Destination) && sharesDatagram(other, connection) {
			return fmt.Sprintf("the channels of a connection of protocol %q have addresses that different hosts list, so its messages "+
				"appear twice; list the addresses of all channels under the same hosts in deployment.yaml", c.Description.Protocols[connection.Protocol].Name)
		}
	}
	return ""
}

func (c Checker) shareHost(a, b wire.Endpoint) bool {
	return slices.ContainsFunc(c.Site.ListAddressHosts(a.Addr()), func(host deployment.HostIndex) bool {
		return slices.Contains(c.Site.ListAddressHosts(b.Addr()), host)
	})
}

// sharesDatagram reports whether b repeats a datagram of a.
func sharesDatagram(a, b *flow.Connection) bool {
	held := map[string]bool{}
	for _, datagram := range a.IterateSegments() {
		held[string(a.GetPayload(datagram))] = true
	}
	for _, datagram := range b.IterateSegments() {
		if held[string(b.GetPayload(datagram))] {
			return true
		}
	}
	return false
}

// DescribeUndecodable returns the cause for a connection whose codec has found that it carries another protocol.
func (c Checker) DescribeUndecodable(connection *flow.Connection) string {
	return cmp.Or(c.describeUndecoded(int(connection.Protocol), connection.Peer, listPayloads(connection)), c.describeMismatch(int(connection.Protocol)))
}

// listPayloads returns, by Direction, the payloads of connection that are neither empty nor cut.
func listPayloads(connection *flow.Connection) (payloads [2][][]byte) {
	for direction, segments := range connection.Segments {
		for i := range segments {
			payload := connection.GetPayload(&segments[i])
			if isCut := connection.Flow.Transport == wire.TCP && len(payload) < int(segments[i].Length); len(payload) > 0 && !isCut {
				payloads[direction] = append(payloads[direction], payload)
			}
		}
	}
	return payloads
}

// describeUnknownComponent returns the cause if one of the payloads of connection starts with a described message
// whose sender or receiver the deployment lacks, or else "".
func (c Checker) describeUnknownComponent(connection *flow.Connection, payloads [2][][]byte) string {
	for direction := range flow.DirectionCount {
		for _, payload := range payloads[direction] {
			if missing := c.Codecs[connection.Protocol].NameUnknownComponent(payload, connection.GetFlow(direction).Destination); missing != "" {
				return fmt.Sprintf("it has application messages of %s, which no component has; add it to deployment.yaml", missing)
			}
		}
	}
	return ""
}

// describeUndecoded returns the cause for which payloads, by Direction, that the host exchanged with peer on the ports of
// the protocol at protocolIndex hold no message. It returns "" if they may be a scan, a corrupt frame or part of a long message.
func (c Checker) describeUndecoded(protocolIndex int, peer deployment.HostIndex, payloads [2][][]byte) string {
	described, codec, all := &c.Description.Protocols[protocolIndex], c.Codecs[protocolIndex], slices.Concat(payloads[:]...)
	if len(all) == 0 {
		return ""
	}
	if cause := cmp.Or(c.describeWrongPorts(protocolIndex, all[0]), codec.DescribeWrongOption(all[0])); cause != "" || !c.HasComponents(peer) {
		return cause
	}
	isTwoWay := len(payloads[flow.Inbound]) > 0 && len(payloads[flow.Outbound]) > 0
	if name := identifyOtherEncoding(all[0]); name != "" && isTwoWay && !codec.RecognizePayload(all[0], true) {
		return fmt.Sprintf("the traffic on the ports of protocol %q is %s, which cannot be decoded as %s; choose another codec, such as opaque",
			described.Name, name, described.Codec)
	}
	// Only the state of a connection distinguishes a long body from another protocol.
	if codec.GetTraits().HasBodies || len(all) < minUndecodableCount ||
		slices.ContainsFunc(all, func(payload []byte) bool { return codec.RecognizePayload(payload, true) }) {
		return ""
	}
	hasMagic := described.Magic != nil && len(all[0]) >= described.HeaderSize && bytes.HasPrefix(all[0][described.Magic.Offset:], described.Magic.Bytes)
	if isTwoWay || hasMagic || c.Site.Hosts[peer].IsCaptured() && len(all) > maxInspectedPayloads {
		return c.describeMismatch(protocolIndex)
	}
	return ""
}

func (c Checker) describeMismatch(protocolIndex int) string {
	return fmt.Sprintf("the traffic on the ports of protocol %q does not match its description; "+
		"compare protocol.yaml with the output of kilntrace capture inspect", c.Description.Protocols[protocolIndex].Name)
}

// describeWrongPorts returns the cause if payload, on a port of the protocol at protocolIndex, is a message of another one, or else "".
func (c Checker) describeWrongPorts(protocolIndex int, payload []byte) string {
	for index, other := range c.Codecs {
		if index != protocolIndex && other.RecognizePayload(payload, false) && !c.Codecs[protocolIndex].RecognizePayload(payload, true) {
			return fmt.Sprintf("the ports of protocol %q carry messages of protocol %q; correct ports in protocol.yaml",
				c.Description.Protocols[protocolIndex].Name, c.Description.Protocols[index].Name)
		}
	}
	return ""
}
