package observe

import (
	"cmp"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

type offsetSearch struct{ before, after time.Duration }

// offsetSearches holds the growing ranges around an instant in which a packet of both taps is searched. Only those that
// reach past the instant wait for coverage.
var offsetSearches = []offsetSearch{
	{8 * time.Second, 0}, {32 * time.Second, 0},
	{32 * time.Second, 2 * time.Second}, {32 * time.Second, 5 * time.Second}, {32 * time.Second, 10 * time.Second},
}

// distantSearches is offsetSearches for two hosts whose clocks nothing nearer has tested. An answer names all expired
// time that they read, so the steps are short up to the default margin of a hold.
var distantSearches = []offsetSearch{
	{128 * time.Second, 0}, {160 * time.Second, 0}, {176 * time.Second, 0}, {256 * time.Second, 0}, {512 * time.Second, 0},
}

// searchOffset returns the verdict of the packet nearest to t.instant that the taps of a and b both hold. The search
// is long, so the instants of one slot share it.
func (t *skewTest) searchOffset(a, b deployment.HostIndex) skewVerdict {
	return t.runOffsetSearches(offsetStage, offsetSearches, a, b)
}

// searchDistantOffset is the last resort after searchOffset. Without a packet in both taps, one that a tap has received is no sign
// of loss at the other. If neither has received anything, the network explains the taps without any skew.
func (t *skewTest) searchDistantOffset(a, b deployment.HostIndex) skewVerdict {
	if timeline.HasTransient(t.missing) {
		return skewUntested
	}
	t.searchOffset(a, b)
	hasNearReceipt := t.hasReceipt
	verdict := t.runOffsetSearches(distantOffsetStage, distantSearches, a, b)
	if hasNearReceipt || t.hasReceipt {
		return cmp.Or(verdict, skewUntested)
	}
	return skewWithinLimit
}

func (t *skewTest) runOffsetSearches(stage Stage, searches []offsetSearch, a, b deployment.HostIndex) skewVerdict {
	r, start := t.newReader(t.store, min(a, b)), timeline.SlotAt(max(t.instant, 0)).Range().Start
	r.err = t.err
	key := Key{Tile: timeline.TileAt(start), Host: r.host, Stage: stage, Part: int32(max(a, b))}
	result := readPart(r, key, func(r *reader, _ timeline.Tile) *skewResult {
		search := &skewTest{Observer: r.Observer, store: r.store, instant: start}
		verdict := search.findNearestCopy(searches, min(a, b), max(a, b))
		r.err = search.err
		return &skewResult{verdict, timeline.NormalizeMissing(search.missing), search.hasReceipt}
	})
	t.missing, t.hasReceipt, t.err = append(t.missing, result.missing...), result.hasReceipt, r.err
	return result.verdict
}

// findNearestCopy reads each tile once. It reads no further ahead than the first range with an unflushed tile, since
// every use of the result has to confirm that each such tile is still absent.
func (t *skewTest) findNearestCopy(searches []offsetSearch, a, b deployment.HostIndex) skewVerdict {
	taps, center := newExchangeLogs(), timeline.TileAt(t.instant)
	first, last := center+1, center // of the tiles in taps
	for _, search := range searches {
		nextFirst, nextLast := timeline.TileAt(t.instant-int64(search.before)), timeline.TileAt(t.instant+int64(search.after))+1
		earlierCount := len(t.missing)
		t.addTaps(taps, appendPairRequests(appendPairRequests(nil, a, b, nextFirst, first-1), a, b, last+1, nextLast))
		first, last = nextFirst, nextLast
		verdict := t.judgeNearestCopy(taps)
		t.hasReceipt = taps[0].hasReceipt || taps[1].hasReceipt
		if verdict != skewUnknown || search.after > 0 && timeline.HasTransient(t.missing[earlierCount:]) {
			return verdict
		}
	}
	return skewUnknown
}

func (t *skewTest) judgeNearestCopy(taps [2]*exchangeLog) (verdict skewVerdict) {
	var nearest int64
	for index, receiver := range taps {
		for _, flow := range receiver.received {
			sent := taps[1-index].sent[flow.flow]
			for i := range flow.segments {
				received := &flow.segments[i]
				distance := measureDistance(received.Time, t.instant)
				if !isIdentifiable(*received) || verdict != skewUnknown && distance >= nearest {
					continue
				}
				if hasCopy, isAgreed := sent.findCopies(received); isAgreed {
					verdict, nearest = skewWithinLimit, distance
				} else if hasCopy {
					verdict, nearest = skewBeyondLimit, distance
				}
			}
		}
	}
	return verdict
}

// searchReferences is searchOffset for host and the first of its neighbours, other than peer, that shares a packet with it.
func (t *skewTest) searchReferences(host, peer deployment.HostIndex) skewVerdict {
	neighbours := t.getNeighbours()[host]
	for _, neighbour := range neighbours[:min(len(neighbours), maxReferenceCount)] {
		if neighbour == peer {
			continue
		}
		if verdict := t.searchOffset(host, neighbour); verdict != skewUnknown {
			return verdict
		}
	}
	return skewUnknown
}
