package observe

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// maxCopyDistance is the greatest distance between the raw times of one packet at two taps whose clocks
	// agree within wire.MaxSkew. It is below wire.MaxCopyDistance, so every skew that prevents a join is detected.
	maxCopyDistance = wire.MaxSkew + int64(50*time.Millisecond)
	// minSkewEvidence is the number of consecutive losses that tap loss does not explain.
	minSkewEvidence = 3
	// minLossSeparation is the distance from which two missed packets count as two losses, not as one burst.
	minLossSeparation = int64(100 * time.Millisecond)
	// maxReferenceCount limits the peers against which the clock of one host is tested.
	maxReferenceCount = 4
)

// ExplainAbsence returns the coverage that keeps the absence of a message of flow from the tap of host, at about
// instant, from proving loss. outbound is its direction at host. store must not belong to a call of Store.Memoize.
func (o *Observer) ExplainAbsence(store Store, host deployment.HostIndex, flow wire.Flow, outbound bool, instant int64) (missing []timeline.Missing, err error) {
	site, remote := o.model.Deployment, flow.Source
	if outbound {
		remote = flow.Destination
	}
	for _, peer := range site.ListAddressHosts(remote.Addr()) {
		if peer == host || !o.isCaptured(peer) {
			continue
		}
		exceeds, absent, err := o.ExceedsMaxSkew(store, host, peer, instant)
		if err != nil {
			return nil, err
		}
		missing = append(missing, absent...)
		if exceeds {
			missing = append(missing, timeline.Missing{Host: site.Hosts[host].Name, Range: timeline.TileAt(instant).Range(), Reason: timeline.ClockSkew})
		}
	}
	return missing, nil
}

// ExceedsMaxSkew reports whether the clocks of host and peer differ by more than wire.MaxSkew at instant, so that a
// packet which only one of their taps holds is no sign of loss. missing lists the absent coverage on which the
// result depends. It reads the stages of both hosts, so store must not belong to a call of Store.Memoize.
//
// A packet that one tap received has passed the other tap. The clocks count as too far apart if the other tap
// lacks every such packet on one side of instant, in at least minSkewEvidence separate bursts. Two hosts with
// too little traffic for that test are each tested against their other peers.
func (o *Observer) ExceedsMaxSkew(store Store, host, peer deployment.HostIndex, instant int64) (exceeds bool, missing []timeline.Missing, err error) {
	tile, skewTiles := timeline.TileAt(instant), timeline.Tile(timeline.CountTiles(wire.MaxSkew))
	// The past nearly always clears the two hosts, and reading it waits for no flush.
	test := &skewTest{Observer: o, store: store, instant: instant, first: tile - skewTiles, last: tile + 1}
	if test.isPairSkewed(host, peer) {
		test.first, test.last = tile-2*skewTiles-1, tile+2*skewTiles+1
		exceeds = test.isPairSkewed(host, peer)
	}
	missing, _ = splitMissing(test.missing, timeline.Range{})
	return exceeds, missing, test.err
}

// skewTest compares taps in the tiles from first to last. After an error, every read returns nothing.
type skewTest struct {
	*Observer
	store       Store
	instant     int64
	first, last timeline.Tile
	missing     []timeline.Missing
	err         error
}

func (t *skewTest) isPairSkewed(host, peer deployment.HostIndex) bool {
	lossCount, hasCopy := t.compareHosts(host, peer)
	return lossCount >= minSkewEvidence || !hasCopy && (t.isHostSkewed(host) || t.isHostSkewed(peer))
}

// isHostSkewed reports whether the tap of host shares no packet with those of its most recent peers.
func (t *skewTest) isHostSkewed(host deployment.HostIndex) bool {
	var compared []deployment.HostIndex
	totalLossCount := 0
	for tile := timeline.TileAt(t.instant); tile >= timeline.TileAt(t.instant-wire.MaxSkew) && len(compared) < maxReferenceCount; tile-- {
		for _, peer := range t.listPeers(host, tile) {
			if len(compared) == maxReferenceCount || slices.Contains(compared, peer) {
				continue
			}
			lossCount, hasCopy := t.compareHosts(host, peer)
			if hasCopy {
				return false
			}
			compared, totalLossCount = append(compared, peer), totalLossCount+lossCount
		}
	}
	return totalLossCount > max(len(compared), minSkewEvidence-1) // one burst at host can hit all its peers
}

// listPeers returns the captured hosts from which host received packets in tile, the busiest first.
func (t *skewTest) listPeers(host deployment.HostIndex, tile timeline.Tile) []deployment.HostIndex {
	packetCounts := map[deployment.HostIndex]int{}
	for _, connection := range t.readConnections(host, tile) {
		if count := len(connection.Segments[decode.Inbound]); count > 0 && t.isCaptured(connection.Peer) {
			packetCounts[connection.Peer] += count
		}
	}
	return slices.SortedFunc(maps.Keys(packetCounts), func(a, b deployment.HostIndex) int {
		return cmp.Or(cmp.Compare(packetCounts[b], packetCounts[a]), cmp.Compare(a, b))
	})
}

func (t *skewTest) readConnections(host deployment.HostIndex, tile timeline.Tile) []decode.Connection {
	r := t.newReader(t.store, host)
	r.err = t.err
	connections := r.readPackets(tile).Connections
	t.missing, t.err = append(t.missing, r.missing...), r.err
	return connections
}

// compareHosts returns the number of losses on those sides of t.instant on which the taps of a and b share
// no packet, and whether they share one on either side.
func (t *skewTest) compareHosts(a, b deployment.HostIndex) (lossCount int, hasCopy bool) {
	tile := timeline.TileAt(t.instant)
	sides := t.compareTiles(a, b, tile, tile)
	if !sides[0].hasCopy || !sides[1].hasCopy {
		sides = t.compareTiles(a, b, t.first, t.last)
	}
	return sides[0].countLosses() + sides[1].countLosses(), sides[0].hasCopy || sides[1].hasCopy
}

// skewSide describes the packets that two hosts received from each other within wire.MaxSkew before, or after, an instant.
type skewSide struct {
	hasCopy     bool    // the sender's tap holds one of them too
	missedTimes []int64 // of those that the sender's tap lacks
}

func (s *skewSide) countLosses() (count int) {
	if s.hasCopy {
		return 0
	}
	slices.Sort(s.missedTimes)
	var burstStart int64
	for _, missed := range s.missedTimes {
		if count == 0 || missed-burstStart >= minLossSeparation {
			count, burstStart = count+1, missed
		}
	}
	return count
}

// compareTiles returns the sides before and after t.instant, from the tiles first to last of both taps.
func (t *skewTest) compareTiles(a, b deployment.HostIndex, first, last timeline.Tile) (sides [2]skewSide) {
	taps := t.readTaps(a, b, first, last)
	for index, receiver := range taps {
		sender := taps[1-index]
		for _, received := range receiver.received {
			if !newRangeAround(t.instant, wire.MaxSkew).Contains(received.time) {
				continue
			}
			side := &sides[0]
			if received.time >= t.instant {
				side = &sides[1]
			}
			if slices.ContainsFunc(sender.sendTimes[received.packetKey], newRangeAround(received.time, maxCopyDistance).Contains) {
				side.hasCopy = true
			} else if !slices.ContainsFunc(sender.missing, func(m timeline.Missing) bool { return m.Contains(received.time) }) {
				side.missedTimes = append(side.missedTimes, received.time)
			}
		}
	}
	return sides
}

// packetKey identifies a packet with a payload at both taps.
type packetKey struct {
	flow     wire.Flow
	sequence uint32
}

type receivedPacket struct {
	packetKey
	time int64
}

// exchangeLog is what one tap holds of the payloads between two hosts.
type exchangeLog struct {
	sendTimes map[packetKey][]int64
	received  []receivedPacket
	missing   []timeline.Missing
}

// readTaps returns the logs of a and of b, from one batch of reads.
func (t *skewTest) readTaps(a, b deployment.HostIndex, first, last timeline.Tile) [2]*exchangeLog {
	logs := [2]*exchangeLog{{sendTimes: map[packetKey][]int64{}}, {sendTimes: map[packetKey][]int64{}}}
	if t.err != nil {
		return logs
	}
	var requests []ExchangeRequest
	for tile := first; tile <= last; tile++ {
		requests = append(requests, ExchangeRequest{Host: a, Peer: b, Tile: tile}, ExchangeRequest{Host: b, Peer: a, Tile: tile})
	}
	exchanges, err := t.store.ReadExchanges(requests)
	if t.err = err; err != nil {
		return logs
	}
	for index, exchange := range exchanges {
		logs[index%2].addPackets(exchange)
		t.missing = append(t.missing, exchange.Missing...)
	}
	return logs
}

func (l *exchangeLog) addPackets(packets *decode.Packets) {
	l.missing = append(l.missing, packets.Missing...)
	for _, connection := range packets.Connections {
		for _, segment := range connection.Segments[decode.Outbound] {
			if key := (packetKey{connection.Flow, segment.Sequence}); segment.Length > 0 && len(l.sendTimes[key]) < maxCopyCandidates {
				l.sendTimes[key] = append(l.sendTimes[key], segment.Time)
			}
		}
		for _, segment := range connection.Segments[decode.Inbound] {
			if segment.Length > 0 {
				l.received = append(l.received, receivedPacket{packetKey{connection.Flow.Reverse(), segment.Sequence}, segment.Time})
			}
		}
	}
}
