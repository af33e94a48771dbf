package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// minSampleCount is the number of messages that must agree before the other messages of their flow are
	// assumed to be like them.
	minSampleCount = 8
	// maxUnprovedCount bounds the lost messages that are derived from the length of one hole.
	maxUnprovedCount = 64
	// minMessageSize bounds the size of a message on a flow of which none was decoded.
	minMessageSize = 8
)

// flowTraffic summarizes the captured messages of a flow around one of its holes.
type flowTraffic struct {
	// Calls and replies are counted on both directions: a reply on the opposite one counts as a call.
	callCount, replyCount, eventCount int
	meanSize                          int                       // in bytes; 0 if unknown
	from, to                          deployment.ComponentIndex // of every call and event, or unknown
	repliers                          []componentPair           // of the replies on the flow
	hasOnlyReplies                    bool
	isToGroup                         bool // the host sends the flow to an unlisted group address, so each message has its own peer
	hasOneSize                        bool // at least minSampleCount messages of the flow have meanSize, and none has another size
}

type componentPair struct{ from, to deployment.ComponentIndex }

// readHoleTraffic is summarizeFlows for all holes that tile revealed. Only the reader keeps it.
func (r *reader) readHoleTraffic(tile timeline.Tile) []flowTraffic {
	return keepResult(r, Key{Tile: tile, Host: r.host, Stage: holeTrafficStage}, func() []flowTraffic {
		return r.summarizeFlows(r.readMessages(tile).Holes, tile)
	})
}

// summarizeFlows returns the traffic around each of holes, in tile, which revealed them, and the tile before it.
func (r *reader) summarizeFlows(holes []decode.Hole, tile timeline.Tile) []flowTraffic {
	if len(holes) == 0 {
		return nil
	}
	var hasPorts [1 << portHashBits]bool
	for _, hole := range holes {
		hasPorts[hashPorts(hole.Flow)] = true
	}
	eventsByPorts := map[int][]*wire.Event{}
	for next := tile - 1; next <= tile; next++ {
		events := r.readMessages(next).Events
		for i := range events {
			if ports := hashPorts(events[i].ID.Flow); hasPorts[ports] && events[i].ConnectionError == wire.NoConnectionError {
				eventsByPorts[ports] = append(eventsByPorts[ports], &events[i])
			}
		}
	}
	traffic := make([]flowTraffic, len(holes))
	summaries := map[decode.Hole]flowTraffic{}
	for i, hole := range holes {
		key := decode.Hole{Flow: hole.Flow, Peer: hole.Peer, Outbound: hole.Outbound} // all that a summary depends on
		if _, found := summaries[key]; !found {
			summaries[key] = r.summarizeFlow(key, eventsByPorts[hashPorts(hole.Flow)])
		}
		traffic[i] = summaries[key]
	}
	return traffic
}

// summarizeFlow summarizes those of events that belong to the connection of hole.
func (r *reader) summarizeFlow(hole decode.Hole, events []*wire.Event) (traffic flowTraffic) {
	const usualEventCount = 256
	senders, receivers := make([]deployment.ComponentIndex, 0, usualEventCount), make([]deployment.ComponentIndex, 0, usualEventCount)
	var sizes, oppositeSizes sizeSum
	opposite := hole.Flow.Reverse()
	traffic.isToGroup = hole.Outbound && len(r.model.Deployment.ListAddressHosts(hole.Flow.Destination.Addr())) == 0
	for _, event := range events {
		pair, kind := componentPair{event.From, event.To}, event.Kind
		switch {
		case event.Peer != hole.Peer && !traffic.isToGroup:
			continue
		case event.ID.Flow == hole.Flow:
			sizes.addSize(event.Size)
		case event.ID.Flow == opposite && kind != wire.KindEvent:
			oppositeSizes.addSize(event.Size)
			pair, kind = componentPair{event.To, event.From}, wire.KindCall+wire.KindReply-kind
		default:
			continue
		}
		traffic.countMessage(pair, kind)
		if kind != wire.KindReply {
			senders = append(senders, pair.from)
			receivers = append(receivers, pair.to)
		}
	}
	traffic.hasOneSize = sizes.count >= minSampleCount && sizes.total == sizes.count*sizes.largest
	if sizes.count == 0 {
		sizes = oppositeSizes
	}
	traffic.meanSize = sizes.total / max(sizes.count, 1)
	traffic.hasOnlyReplies = traffic.callCount+traffic.eventCount == 0 && traffic.replyCount >= 2
	if r.decoder.GetTraits(hole.Flow).HasRoles {
		traffic.hasOnlyReplies = r.findProtocol(hole.Flow).PortRanges.Contains(hole.Flow.Source.Port())
	}
	traffic.from = r.findSoleComponent(senders, hole.Flow, hole.Flow.Source)
	traffic.to = r.findSoleComponent(receivers, hole.Flow, hole.Flow.Destination)
	return traffic
}

type sizeSum struct{ count, total, largest int }

func (s *sizeSum) addSize(size uint32) {
	s.count++
	s.total += int(size)
	s.largest = max(s.largest, int(size))
}

func (t *flowTraffic) countMessage(pair componentPair, kind wire.Kind) {
	switch kind {
	case wire.KindCall:
		t.callCount++
	case wire.KindReply:
		t.replyCount++
		if !slices.Contains(t.repliers, pair) {
			t.repliers = append(t.repliers, pair)
		}
	default:
		t.eventCount++
	}
}

// findSoleComponent returns the only component that uses one endpoint of flow, given those seen there.
// Components share outgoing connections more often than a listening port.
func (r *reader) findSoleComponent(seen []deployment.ComponentIndex, flow wire.Flow, endpoint wire.Endpoint) deployment.ComponentIndex {
	site := r.model.Deployment
	if hosts := site.ListAddressHosts(endpoint.Addr()); len(hosts) == 1 && len(site.ListStandbyComponents(hosts[0])) == 0 {
		components := site.ListHostComponents(hosts[0])
		if len(components) == 1 &&
			!slices.ContainsFunc(seen, func(other deployment.ComponentIndex) bool { return other != components[0] }) {
			return components[0]
		}
	}
	requiredCount := minSampleCount
	if r.findProtocol(flow).PortRanges.Contains(endpoint.Port()) {
		requiredCount = 2
	}
	if len(seen) >= requiredCount && len(slices.Compact(seen)) == 1 {
		return seen[0]
	}
	return deployment.UnknownComponent
}

// canCarryReply reports whether the reply to call can be on the flow of hole.
func (t *flowTraffic) canCarryReply(hole decode.Hole, call *wire.Event) bool {
	return (call.Peer == hole.Peer || t.isToGroup) && call.Outbound != hole.Outbound &&
		(call.ID.Flow == hole.Flow.Reverse() || slices.Contains(t.repliers, componentPair{call.To, call.From}))
}

// getCapacity returns the largest number of messages that hole can hold.
func (t *flowTraffic) getCapacity(hole decode.Hole) int {
	if hole.Flow.Transport != wire.TCP {
		return hole.GetLength()
	} else if hole.MessageCount > 0 {
		return int(hole.MessageCount)
	}
	return max(1, hole.GetLength()/max(minMessageSize, t.meanSize/2))
}

// isCountExact reports whether the length of hole gives the number of its messages.
func (t *flowTraffic) isCountExact(hole decode.Hole) bool {
	return hole.Flow.Transport != wire.TCP || t.hasOneSize && t.meanSize > 0 && hole.GetLength()%t.meanSize == 0
}

// estimateRemainder returns the most probable number of messages in hole besides provedCount.
func (t *flowTraffic) estimateRemainder(hole decode.Hole, provedCount int) int {
	count := 1
	if hole.Flow.Transport != wire.TCP {
		count = hole.GetLength()
	} else if hole.MessageCount > 0 {
		count = int(hole.MessageCount)
	} else if t.meanSize > 0 {
		count = max(1, (hole.GetLength()+t.meanSize/2)/t.meanSize)
	}
	return min(count-provedCount, maxUnprovedCount)
}
