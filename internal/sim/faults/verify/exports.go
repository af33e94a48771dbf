package verify

import (
	"bytes"
	"context"
	"fmt"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/export"
)

// checkExports checks that the packets of each bundle give its answer, and that a complete or final answer is the oracle's.
func (a *answerChecker) checkExports(ctx context.Context) error {
	for _, event := range a.Exports {
		if event.Error != "" {
			continue
		}
		verified, err := export.Verify(ctx, event.Result, "")
		if err == nil && len(verified.Answers) != 1 {
			err = fmt.Errorf("the bundle has %d answers, expected 1", len(verified.Answers))
		}
		if err != nil {
			a.report.AddViolation(WrongExport, "%s: %v", describeSearch(event), err)
			continue
		}
		a.report.Counts[VerifiedBundles]++
		answer, asQuery := verified.Answers[0], convertToQuery(event, trace.Query{Trace: event.Parameters})
		a.checkNamedRanges(asQuery, answer.Missing)
		o := a.findOracle(answer.ModelVersion)
		if o == nil {
			return fmt.Errorf("%s has the unknown model version %q", describeSearch(event), answer.ModelVersion)
		}
		if answer.ModelVersion != o.model.Version() || !event.Final && answer.Status != trace.Complete {
			continue
		}
		answer.Missing = removeAgentStates(answer.Missing)
		actualBytes := agentStateDetail.ReplaceAll(answer.AppendJSON(nil), []byte("$1")) // links have missing ranges too
		expected, err := o.engine.Explain(ctx, asQuery.Query)
		if err != nil {
			return fmt.Errorf("%s: %w", describeSearch(event), err)
		}
		if expectedBytes := expected.AppendJSON(nil); !bytes.Equal(actualBytes, expectedBytes) {
			a.report.AddViolation(WrongExport, "%s: %s", describeSearch(event), describeDifference(actualBytes, expectedBytes))
		}
	}
	return nil
}

// removeAgentStates returns list without what agentStateDetail matches, and merges the ranges that differed only in that. A collector
// gives all unflushed ranges of a host in an answer one detail, but a bundle has the detail of each read.
func removeAgentStates(list []trace.Missing) []trace.Missing {
	var ranges []timeline.Missing
	for _, missing := range list {
		next := timeline.Missing{Host: missing.Host, Range: getMissingRange(missing), Reason: timeline.Reason(missing.Reason)}
		if next.Reason != timeline.NotFlushed {
			next.Detail = missing.Detail
		}
		ranges = append(ranges, next)
	}
	return trace.ConvertMissing(timeline.NormalizeMissing(ranges))
}
