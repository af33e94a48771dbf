package observe

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// maxSkewTiles is wire.MaxSkew in tiles.
	maxSkewTiles = timeline.Tile(wire.MaxSkew / timeline.TileLength)
	// maxAgreedDistance is the greatest distance between the raw times of one packet at two taps whose clocks count as
	// agreeing. It is below wire.MaxCopyDistance, so every skew that prevents a join is detected.
	maxAgreedDistance = (wire.MaxSkew + wire.MaxCopyDistance) / 2
	// minSeparateLosses is the number of consecutive losses that tap loss does not explain.
	minSeparateLosses = 3
	// minLossSeparation is the distance from which two missed packets count as two losses, not as one burst.
	minLossSeparation = int64(100 * time.Millisecond)
	// maxReferenceCount limits the peers against which the clock of one host is tested.
	maxReferenceCount = 4
)

// skewVerdict is the result of a test of two clocks.
type skewVerdict uint8

const (
	skewUnknown skewVerdict = iota // there is too little traffic
	skewWithinLimit
	skewUnproved // the taps share no packet, but absent coverage may hold the copies
	skewUntested // no tap shares a packet with another, so the clocks may differ by any amount
	skewBeyondLimit
)

// testSkew tests whether the clocks of the host and peer differ by more than wire.MaxSkew at instant, so that a packet
// which only one of their taps holds is no sign of loss. missing lists the absent coverage on which the verdict depends.
//
// A packet that one tap received has passed the other tap. The clocks count as too far apart if the other tap has
// traffic between the two hosts, but lacks every such packet on one side of instant, in at least minSeparateLosses
// bursts. Two hosts with too little traffic for that test are each tested against their other peers. If that does not
// decide either, the nearest packet that both taps hold does, or else one that each shares with a neighbour.
func (r *reader) testSkew(peer deployment.HostIndex, instant int64) (verdict skewVerdict, missing []timeline.Missing) {
	const partCount = 4 // of a tile; the instants of one part share a result
	const partLength = timeline.TileLength / partCount
	tile := timeline.TileAt(instant)
	part := (instant - tile.Range().Start) / partLength
	key := Key{Tile: tile, Host: r.host, Stage: skewStage, Part: int32(peer)*partCount + int32(part)}
	result := readPart(r, key, func(r *reader, tile timeline.Tile) *skewResult {
		return r.computeSkew(peer, tile.Range().Start+part*partLength+partLength/2)
	})
	return result.verdict, result.missing
}

type skewResult struct {
	verdict    skewVerdict
	missing    []timeline.Missing
	hasReceipt bool // see skewTest
}

func (*skewResult) Size() int { return 0 }

func (r *reader) computeSkew(peer deployment.HostIndex, instant int64) *skewResult {
	var verdict skewVerdict
	tile := timeline.TileAt(instant)
	// The past nearly always clears the two hosts, and reading it waits for no flush.
	test := &skewTest{Observer: r.Observer, store: r.store, instant: instant, first: tile - maxSkewTiles, last: tile + 1, err: r.err}
	if verdict = test.testPair(r.host, peer); verdict >= skewUnproved {
		test.first, test.last = tile-2*maxSkewTiles-1, tile+2*maxSkewTiles+1
		verdict = test.testPair(r.host, peer)
	}
	if verdict == skewBeyondLimit {
		verdict = test.excludeOutage(r.host, peer)
	} else if verdict == skewUnknown || verdict == skewUnproved {
		verdict = cmp.Or(test.searchOffset(r.host, peer), verdict)
	}
	if verdict == skewUnknown {
		own, other := test.searchReferences(r.host, peer), test.searchReferences(peer, r.host)
		if verdict = max(own, other); verdict == skewWithinLimit {
			verdict = min(own, other)
		}
	}
	if verdict == skewUnknown {
		verdict = test.searchDistantOffset(r.host, peer)
	}
	r.err = test.err
	var required timeline.Range
	if verdict == skewUnproved {
		required = newRangeAround(instant, 2*wire.MaxSkew)
	}
	missing, _ := splitMissing(test.missing, required)
	return &skewResult{verdict: verdict, missing: missing}
}

// skewTest compares taps in the tiles from first to last. After an error, every read returns nothing.
type skewTest struct {
	*Observer
	store       Store
	instant     int64
	first, last timeline.Tile
	missing     []timeline.Missing
	hasReceipt  bool // in the range of the latest offset search, one of the two taps has received a packet from the other host
	err         error
}

func (t *skewTest) testPair(host, peer deployment.HostIndex) skewVerdict {
	evidence := t.compareHosts(host, peer)
	switch {
	case evidence.lossCount >= minSeparateLosses:
		return skewBeyondLimit
	case evidence.lossCount+evidence.uncoveredCount >= minSeparateLosses:
		return skewUnproved
	case evidence.hasCopy:
		return skewWithinLimit
	}
	first := t.testHost(host)
	if first == skewBeyondLimit {
		return first
	}
	second := t.testHost(peer)
	if second == skewBeyondLimit || !evidence.canHaveCopy {
		return cmp.Or(second, skewWithinLimit)
	}
	return min(first, second)
}

// excludeOutage reviews the verdict skewBeyondLimit for a and b. An interrupted tap lacks the other's packets as one does
// whose clock has stepped forward, so near an interruption the nearest packet in both taps decides.
func (t *skewTest) excludeOutage(a, b deployment.HostIndex) skewVerdict {
	earlierCount := len(t.missing)
	if t.hasOutage(a, b) || t.hasOutage(b, a) {
		return cmp.Or(t.searchOffset(a, b), skewUnproved)
	}
	if hasUnreadable(t.missing[earlierCount:]) {
		return max(t.searchOffset(a, b), skewUnproved)
	}
	return skewBeyondLimit
}

// hasOutage reports whether the capture of host was interrupted between t.first and t.last. It tests only the tiles
// without traffic with peer, since the others need not be read.
func (t *skewTest) hasOutage(host, peer deployment.HostIndex) bool {
	r := t.newReader(t.store, host)
	r.err = t.err
	defer func() { t.missing, t.err = append(t.missing, selectUnreadable(r.missing)...), r.err }()
	var requests []ExchangeRequest
	for tile := t.first; tile <= t.last; tile++ {
		requests = append(requests, ExchangeRequest{Host: host, Peer: peer, Tile: tile})
	}
	wasSilent := false
	for i, exchange := range r.readExchanges(requests) {
		tile := requests[i].Tile
		isSilent := len(exchange.Connections)+len(exchange.Missing) == 0 && r.isSilent(tile)
		isFirst := isSilent && !wasSilent
		wasSilent = isSilent
		if !isFirst {
			continue
		}
		if start := findSilenceStart(r, tile); start.isOpen {
			span, pending := r.searchOutage(start.before, tile, tile+maxOutageTiles, false)
			r.missing = append(r.missing, pending...)
			if !span.IsEmpty() {
				return true
			}
		}
	}
	return false
}

// testHost tests whether the tap of host shares a packet with those of its most recent peers.
func (t *skewTest) testHost(host deployment.HostIndex) skewVerdict {
	var compared []deployment.HostIndex
	lossCount := 0
	for tile := timeline.TileAt(t.instant); tile >= timeline.TileAt(t.instant-wire.MaxSkew) && len(compared) < maxReferenceCount; tile-- {
		for _, peer := range t.listPeers(host, tile) {
			if len(compared) == maxReferenceCount || slices.Contains(compared, peer) {
				continue
			}
			evidence := t.compareHosts(host, peer)
			if evidence.hasCopy {
				return skewWithinLimit
			}
			compared, lossCount = append(compared, peer), lossCount+evidence.lossCount
		}
	}
	if lossCount > max(len(compared), minSeparateLosses-1) { // one burst at host can hit all its peers
		return skewBeyondLimit
	}
	return skewUnknown
}

// listPeers returns the captured hosts from which host received packets in tile, the busiest first.
func (t *skewTest) listPeers(host deployment.HostIndex, tile timeline.Tile) []deployment.HostIndex {
	r := t.newReader(t.store, host)
	r.err = t.err
	packetCounts := map[deployment.HostIndex]int{}
	for _, connection := range r.readPackets(tile).Connections {
		if count := len(connection.Segments[flow.Inbound]); count > 0 && t.isCaptured(connection.Peer) {
			packetCounts[connection.Peer] += count
		}
	}
	t.missing, t.err = append(t.missing, r.missing...), r.err
	return slices.SortedFunc(maps.Keys(packetCounts), func(a, b deployment.HostIndex) int {
		return cmp.Or(cmp.Compare(packetCounts[b], packetCounts[a]), cmp.Compare(a, b))
	})
}

// skewEvidence describes the packets that two hosts received from each other within wire.MaxSkew of an instant.
type skewEvidence struct {
	hasCopy bool // the sender's tap holds one of them too
	// The counts are of bursts, on those sides of the instant on which the taps share no packet. The copies of the
	// uncovered ones may lie in absent coverage.
	lossCount, uncoveredCount int
	// canHaveCopy is set if one of the hosts may have received anything from the other.
	canHaveCopy bool
}

func (t *skewTest) compareHosts(a, b deployment.HostIndex) skewEvidence {
	tile := timeline.TileAt(t.instant)
	taps := t.readTaps(a, b, tile, tile)
	sides := t.compareLogs(taps)
	if !sides[0].hasCopy || !sides[1].hasCopy {
		taps = t.readTaps(a, b, t.first, t.last)
		sides = t.compareLogs(taps)
	}
	evidence := skewEvidence{hasCopy: sides[0].hasCopy || sides[1].hasCopy}
	evidence.canHaveCopy = taps[0].hasDelivery || taps[1].hasDelivery
	for _, side := range sides {
		if !side.hasCopy && taps[0].hasPayload && taps[1].hasPayload {
			evidence.lossCount += countSeparateLosses(side.missedTimes)
			evidence.uncoveredCount += countSeparateLosses(side.uncoveredTimes)
		}
	}
	return evidence
}

// skewSide is the part of a skewEvidence before, or after, the instant.
type skewSide struct {
	hasCopy                     bool
	missedTimes, uncoveredTimes []int64
}

// countSeparateLosses sorts times, and returns the number of bursts that they form.
func countSeparateLosses(times []int64) (count int) {
	slices.Sort(times)
	var burstStart int64
	for _, missed := range times {
		if count == 0 || missed-burstStart >= minLossSeparation {
			count, burstStart = count+1, missed
		}
	}
	return count
}

// compareLogs leaves the times of a side incomplete once that has a copy.
func (t *skewTest) compareLogs(taps [2]*exchangeLog) (sides [2]skewSide) {
	for index, receiver := range taps {
		for _, flow := range receiver.received {
			t.compareReceived(&sides, flow, taps[1-index])
		}
	}
	return sides
}

// compareReceived adds the payloads of flow that lie within wire.MaxSkew of t.instant to sides.
func (t *skewTest) compareReceived(sides *[2]skewSide, flow flowSegments, sender *exchangeLog) {
	sent, span := sender.sent[flow.flow], newRangeAround(t.instant, wire.MaxSkew)
	for i := range flow.segments {
		received := &flow.segments[i]
		side, reach := &sides[0], newRangeAround(received.Time, maxAgreedDistance)
		if received.Time >= t.instant {
			side = &sides[1]
		}
		if side.hasCopy || received.Length == 0 || !span.Contains(received.Time) {
			continue
		}
		switch _, isAgreed := sent.findCopies(received); {
		case isAgreed:
			side.hasCopy = true
		case !slices.ContainsFunc(sender.missing, func(m timeline.Missing) bool { return m.Overlaps(reach) }):
			side.missedTimes = append(side.missedTimes, received.Time)
		case !slices.ContainsFunc(sender.missing, func(m timeline.Missing) bool { return m.Contains(received.Time) }):
			side.uncoveredTimes = append(side.uncoveredTimes, received.Time)
		}
	}
}

// readTaps returns the logs of a and of b, from one batch of reads.
func (t *skewTest) readTaps(a, b deployment.HostIndex, first, last timeline.Tile) [2]*exchangeLog {
	logs := newExchangeLogs()
	t.addTaps(logs, appendPairRequests(nil, a, b, first, last))
	return logs
}

// addTaps adds the exchanges of requests, a result of appendPairRequests, to the logs of their taps.
func (t *skewTest) addTaps(logs [2]*exchangeLog, requests []ExchangeRequest) {
	if t.err != nil {
		return
	}
	exchanges, err := t.store.ReadExchanges(requests)
	if t.err = err; err != nil {
		return
	}
	for index, exchange := range exchanges {
		logs[index%2].addPackets(exchange)
		t.missing = append(t.missing, exchange.Missing...)
	}
}

// appendPairRequests appends, for each tile from first to last, the request for the tap of a and then that for b.
func appendPairRequests(requests []ExchangeRequest, a, b deployment.HostIndex, first, last timeline.Tile) []ExchangeRequest {
	for tile := first; tile <= last; tile++ {
		requests = append(requests, ExchangeRequest{Host: a, Peer: b, Tile: tile}, ExchangeRequest{Host: b, Peer: a, Tile: tile})
	}
	return requests
}
