package draft

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"

	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// exchange is the messages of one type between two ends.
type exchange struct {
	source, destination netip.Addr
	messageType         string
	isReply             bool
	isTypeUncertain     bool // no packet names the gRPC method, and its payloads fit several
	// port is the receiver's, if the codec identifies it by that. Otherwise from and to are set.
	port     uint16
	from, to dissect.ComponentKey
}

// traffic is what the captures show on the ports of a description.
type traffic struct {
	taps      []*tap
	exchanges []exchange // sorted
}

func readTraffic(ctx context.Context, captures *capture.Directory, description *protocol.Description) (result traffic, err error) {
	reader := exchangeReader{description, description.Types(), decode.NewDecoder(description, nil).Codecs}
	sets := make([]map[exchange]bool, len(captures.Hosts()))
	for _, name := range captures.Hosts() {
		result.taps = append(result.taps, &tap{name: name, paths: map[path]*pathTraffic{}, messageCounts: map[exchange]int{}})
	}
	err = sampleCaptures(ctx, captures, func(index int) func(int64, *packet.Packet) {
		sets[index] = map[exchange]bool{}
		return func(time int64, parsed *packet.Packet) {
			position := description.FindProtocolByPorts(wire.Transport(parsed.Protocol), parsed.Source.Port(), parsed.Destination.Port())
			if address := parsed.Destination.Addr(); position < 0 || !address.IsGlobalUnicast() && !address.IsLinkLocalUnicast() && !address.IsLoopback() {
				return
			}
			result.taps[index].addPacket(time, path{parsed.Source.Addr(), parsed.Destination.Addr()})
			if found, isRead := reader.readExchange(position, parsed); isRead {
				sets[index][found] = true
				result.taps[index].messageCounts[found]++
			}
		}
	})
	if err == nil {
		err = addGRPCCalls(ctx, captures, description, sets)
	}
	for _, set := range sets {
		result.exchanges = slices.AppendSeq(result.exchanges, maps.Keys(set))
	}
	result.exchanges = removeUncertainCalls(result.exchanges)
	slices.SortFunc(result.exchanges, compareExchanges)
	result.exchanges = slices.Compact(result.exchanges)
	return result, err
}

func compareExchanges(a, b exchange) int {
	return cmp.Or(a.destination.Compare(b.destination), cmp.Compare(a.port, b.port), compareKeys(a.to, b.to),
		a.source.Compare(b.source), compareKeys(a.from, b.from), cmp.Compare(a.messageType, b.messageType))
}

func compareKeys(a, b dissect.ComponentKey) int {
	return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Name, b.Name))
}

type exchangeReader struct {
	description *protocol.Description
	types       []wire.Type
	codecs      []dissect.Codec
}

// readExchange reads the message at the start of a packet of the protocol at index. It omits the replies that name no component.
func (r *exchangeReader) readExchange(index int, parsed *packet.Packet) (found exchange, isRead bool) {
	found.source, found.destination = parsed.Source.Addr(), parsed.Destination.Addr()
	described, messageType := &r.description.Protocols[index], wire.UnknownType
	if identifier, namesComponents := r.codecs[index].(dissect.Identifier); namesComponents {
		messageType, found.from, found.to = identifier.IdentifyMessage(parsed.Payload)
	} else if found.port = parsed.Destination.Port(); len(parsed.Payload) == 0 || !described.PortRanges.Contains(found.port) ||
		described.Codec == protocol.GRPC { // see addGRPCCalls
		return found, false
	} else if described.Codec != protocol.HTTP1 {
		messageType = described.Messages[slices.IndexFunc(described.Messages, func(message protocol.Message) bool { return message.Kind == wire.KindCall })].Type
	} else if line := parseRequest(parsed.Payload); line != (request{}) {
		if message, _ := described.MatchRequest(line.method, line.target); message != nil {
			messageType = message.Type
		}
	}
	if messageType == wire.UnknownType {
		return found, false
	}
	found.messageType, found.isReply = r.types[messageType].Name, r.types[messageType].Kind == wire.KindReply
	return found, true
}
