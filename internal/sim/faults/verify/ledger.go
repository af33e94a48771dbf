package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/faults/history"
)

// noTime is the time of something that did not happen.
const noTime = math.MaxInt64

// entry is the history of one segment.
type entry struct {
	segment.Header
	id          history.SegmentID
	packets     []capture.Packet
	seenAt      int64
	storedAt    int64 // the first acknowledgement, or noTime
	outcomes    []api.Outcome
	isFinished  bool // its agent got a final outcome, or a fault destroyed its spool
	holderCount int  // collectors that store it at the end
	size        int
}

func (e *entry) String() string {
	return fmt.Sprintf("segment %d %s of host %s and epoch %016x", e.Sequence, formatRange(e.Range), e.Host, e.Epoch)
}

// ledger indexes the segments of a history.
type ledger struct {
	byID   map[history.SegmentID]*entry
	byHost map[string][]*entry // by epoch, then by time
}

func buildLedger(events *history.History) (*ledger, error) {
	l := &ledger{map[history.SegmentID]*entry{}, map[string][]*entry{}}
	copies := history.CountCopies(events.Audits)
	for _, recorded := range events.Segments {
		header, packets, err := segment.Decode(recorded.Data)
		if err != nil {
			return nil, err
		}
		id := history.GetSegmentID(header)
		if known := l.byID[id]; known != nil {
			known.seenAt = min(known.seenAt, recorded.Time)
			continue
		}
		l.byID[id] = &entry{
			Header: header, id: id, packets: packets, seenAt: recorded.Time, storedAt: noTime,
			isFinished: slices.Contains(events.Discarded, id), holderCount: len(copies[id]), size: len(recorded.Data),
		}
		l.byHost[header.Host] = append(l.byHost[header.Host], l.byID[id])
	}
	for _, entries := range l.byHost {
		slices.SortStableFunc(entries, func(a, b *entry) int {
			return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Range.Start, b.Range.Start))
		})
	}
	for _, upload := range events.Uploads {
		if err := l.addUpload(upload); err != nil {
			return nil, err
		}
	}
	return l, nil
}

func (l *ledger) addUpload(upload history.Upload) error {
	for index, id := range upload.Segments {
		e := l.byID[id]
		if e == nil || index >= len(upload.Outcomes) {
			return fmt.Errorf("the upload during %s lacks the content or the outcome of segment %s",
				formatRange(upload.Interval), id)
		}
		outcome := upload.Outcomes[index]
		e.outcomes = append(e.outcomes, outcome)
		e.isFinished = e.isFinished ||
			outcome != api.Pending && !upload.Dropped
		if outcome.IsDurable() {
			e.storedAt = min(e.storedAt, upload.Interval.End)
		}
	}
	return nil
}

// listRanges returns the merged ranges of those segments of host that match.
func (l *ledger) listRanges(host string, matches func(*entry) bool) (ranges []timeline.Range) {
	for _, e := range l.byHost[host] {
		if matches(e) {
			ranges = append(ranges, e.Range)
		}
	}
	return timeline.MergeRanges(ranges)
}

// listSharedRanges returns the time of the segments of other epochs that overlap e.
func (l *ledger) listSharedRanges(e *entry) []timeline.Range {
	return l.listRanges(e.Host, func(other *entry) bool { return other.Epoch != e.Epoch && other.Range.Overlaps(e.Range) })
}

// listPromisedRanges returns the time that the cluster promised to serve when it acknowledged e: all of it, unless it
// told the agent that another epoch owns a part.
func (l *ledger) listPromisedRanges(e *entry) []timeline.Range {
	switch {
	case e.storedAt == noTime || e.Uncovered:
		return nil
	case slices.Contains(e.outcomes, api.Stored):
		return []timeline.Range{e.Range}
	}
	return subtractFrom(e.Range, l.listSharedRanges(e))
}

// subtractFrom returns the parts of span outside removed.
func subtractFrom(span timeline.Range, removed []timeline.Range) []timeline.Range {
	return timeline.SubtractRanges([]timeline.Range{span}, timeline.MergeRanges(slices.Clone(removed)))
}

// intersectRanges returns the parts of span inside ranges.
func intersectRanges(span timeline.Range, ranges []timeline.Range) []timeline.Range {
	return subtractFrom(span, subtractFrom(span, ranges))
}
