package verify

import (
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/faults/history"
)

func TestDeletionKeepsExactlyWhatItMust(t *testing.T) {
	expiry := history.Deletion{Reason: timeline.Expired, Held: makeRange(0, 2)}
	removal := history.Deletion{Reason: timeline.NotCaptured, Host: testHost, Epoch: 1}
	otherRemoval := history.Deletion{Reason: timeline.NotCaptured, Host: testHost, Epoch: 2}
	for name, test := range map[string]struct {
		deletion                 history.Deletion
		servedCount, storedCount int
		expected                 Rule
	}{
		"expiry":                   {expiry, 2, 2, ""},
		"held time expires":        {expiry, 1, 2, LostSegment},
		"held time lacks copies":   {expiry, 2, 1, CopiesRestored},
		"nothing expires":          {expiry, 3, 3, DeletedData},
		"removal":                  {removal, 0, 3, ""},
		"removed epoch is served":  {removal, 1, 3, DeletedData},
		"another epoch is removed": {otherRemoval, 0, 3, LostSegment},
	} {
		t.Run(name, func(t *testing.T) {
			events := buildHistory(t)
			for _, audit := range events.Audits {
				audit.Pieces, audit.Copies = audit.Pieces[:test.servedCount], audit.Copies[:test.storedCount]
				test.deletion.Audits = append(test.deletion.Audits, audit)
			}
			events.Deletions = []history.Deletion{test.deletion}
			expectViolation(t, events, test.expected, func(c *checker) { c.checkSegments([]string{testHost}) })
		})
	}
}
