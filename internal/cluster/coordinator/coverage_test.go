package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
)

// findEvidenceInMissingRange returns a packet that answer cites within a range that it names as missing.
func findEvidenceInMissingRange(answer *trace.Answer) (evidence trace.Evidence, missing trace.Missing, found bool) {
	for _, current := range answer.Traces {
		for _, step := range current.Steps {
			for _, evidence := range step.Evidence {
				for _, missing := range answer.Missing {
					if evidence.Host == missing.Host && missing.Start <= evidence.CaptureTime && evidence.CaptureTime < missing.End {
						return evidence, missing, true
					}
				}
			}
		}
	}
	return evidence, missing, false
}

// TestPartialAnswerCitesNoMissingRange makes the captures unavailable after each number of reads in turn, when less
// than half of queryTimeout is left.
func TestPartialAnswerCitesNoMissingRange(t *testing.T) {
	t.Parallel()
	const queryCount, queryInterval = 40, 10 * time.Second
	site := newJourneySite(t, queryCount*100, queryInterval/100)
	var remainingReads atomic.Int64
	c, client := startCoordinator(t, stubbedNode{readWindow: func(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
		if remainingReads.Add(-1) < 0 {
			return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.Unavailable}}}, nil
		}
		return site.ReadWindow(ctx, host, span)
	}})
	publishModel(t, client, site.Model)
	for readCount := range queryCount {
		remainingReads.Store(int64(readCount))
		ctx, cancel := context.WithTimeout(t.Context(), queryTimeout/2)
		answer, err := c.Explain(ctx, newJourneyQuery(time.Duration(readCount)*queryInterval, time.Second), "")
		cancel()
		testutil.NoError(t, err)
		if evidence, missing, found := findEvidenceInMissingRange(answer); found {
			t.Fatalf("with an outage after %d reads, the %s answer cites %+v within its missing range %+v",
				readCount, answer.Status, evidence, missing)
		}
	}
}
