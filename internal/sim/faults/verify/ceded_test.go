package verify

import (
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/faults/history"
)

// TestSecondEpochExcusesNoLoss serves only the first quarter of the last segment, and adds a segment of another epoch.
func TestSecondEpochExcusesNoLoss(t *testing.T) {
	makeQuarters := func(start, end int64) timeline.Range {
		return timeline.Range{Start: 2*second + start*second/4, End: 2*second + end*second/4}
	}
	for name, test := range map[string]struct {
		outcome, otherOutcome  api.Outcome
		otherRange, otherPiece timeline.Range
	}{
		"piece exceeds its segment":   {api.PartlyOwned, api.Stored, makeQuarters(2, 4), makeQuarters(1, 4)},
		"stored segment is not whole": {api.Stored, api.Pending, makeQuarters(1, 4), timeline.Range{}},
		"both segments are stored":    {api.Stored, api.Stored, makeQuarters(0, 4), makeQuarters(1, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			data, err := segment.Encode(segment.Header{Host: testHost, Epoch: 2, Range: test.otherRange}, nil)
			testutil.NoError(t, err)
			header, err := segment.ParseHeader(data)
			testutil.NoError(t, err)
			id, events := history.GetSegmentID(header), buildHistory(t)
			events.Uploads[2].Outcomes[0] = test.outcome
			changeAudits(func(audit *history.Audit) { audit.Pieces[2].Range = makeQuarters(0, 1) })(events)
			expectViolation(t, events, LostSegment, func(c *checker) { c.checkDurability(testHost) })

			events.Add(history.History{
				Segments: []history.Segment{{Time: test.otherRange.End, Data: data}},
				Uploads: []history.Upload{{
					Interval: test.otherRange, Segments: []history.SegmentID{id}, Outcomes: []api.Outcome{test.otherOutcome},
				}},
			})
			if !test.otherPiece.IsEmpty() {
				changeAudits(func(audit *history.Audit) {
					audit.Copies = append(audit.Copies, id)
					audit.Pieces = append(audit.Pieces, history.Piece{Range: test.otherPiece, Segment: id})
				})(events)
			}
			c, err := newChecker(events)
			testutil.NoError(t, err)
			c.checkDurability(testHost)
			if _, found := c.report.Violations[LostSegment]; !found {
				t.Errorf("violations are %q, expected %q", c.report.Examples, LostSegment)
			}
		})
	}
}
