package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

// offsetSearches holds the growing ranges around an instant in which a packet of both taps is searched. Only the
// last one waits for coverage.
var offsetSearches = [...]struct{ before, after time.Duration }{{8 * time.Second, 0}, {32 * time.Second, 0}, {32 * time.Second, 10 * time.Second}}

// searchOffset returns the verdict of the packet nearest to t.instant that the taps of a and b both hold. The search
// is long, so the instants of one slot share it.
func (t *skewTest) searchOffset(a, b deployment.HostIndex) skewVerdict {
	r, start := t.newReader(t.store, min(a, b)), timeline.SlotAt(max(t.instant, 0)).Range().Start
	r.err = t.err
	key := Key{Tile: timeline.TileAt(start), Host: r.host, Stage: offsetStage, Part: int32(max(a, b))}
	result := readPart(r, key, func(r *reader, _ timeline.Tile) *skewResult {
		search := &skewTest{Observer: r.Observer, store: r.store, instant: start}
		verdict := search.findNearestCopy(min(a, b), max(a, b))
		r.err = search.err
		return &skewResult{verdict, timeline.NormalizeMissing(search.missing)}
	})
	t.missing, t.err = append(t.missing, result.missing...), r.err
	return result.verdict
}

func (t *skewTest) findNearestCopy(a, b deployment.HostIndex) skewVerdict {
	for _, search := range offsetSearches {
		taps := t.readTaps(a, b, timeline.TileAt(t.instant-int64(search.before)), timeline.TileAt(t.instant+int64(search.after))+1)
		verdict, nearest := skewUnknown, int64(0)
		for index, receiver := range taps {
			for _, received := range receiver.received {
				sendTimes, distance := taps[1-index].sendTimes[received.packetKey], measureDistance(received.time, t.instant)
				if len(sendTimes) == 0 || verdict != skewUnknown && distance >= nearest {
					continue
				}
				verdict, nearest = skewBeyondLimit, distance
				if slices.ContainsFunc(sendTimes, newRangeAround(received.time, maxAgreedDistance).Contains) {
					verdict = skewWithinLimit
				}
			}
		}
		if verdict != skewUnknown {
			return verdict
		}
	}
	return skewUnknown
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
