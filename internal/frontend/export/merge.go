package export

import (
	"context"
	"reflect"
	"slices"

	"kilntrace/internal/engine/trace"
)

// mergeAnswers is MergeAnswers for s. Cause-only answers can hold different parts of one trace, whose step ids do not agree.
// It answers their queries again with whole traces.
func (s *Subject) mergeAnswers(ctx context.Context) (*trace.Answer, error) {
	answers := slices.Clone(s.Answers)
	for isWhole := make([]bool, len(answers)); ; {
		var indexes []int
		var queries []trace.Query
		for _, index := range listConflictingAnswers(answers) {
			if whole := s.Queries[index]; whole.CauseOnly && !isWhole[index] {
				whole.CauseOnly, isWhole[index] = false, true
				indexes, queries = append(indexes, index), append(queries, whole)
			}
		}
		if len(queries) == 0 {
			return MergeAnswers(answers), nil
		}
		wholes, err := explainQueries(ctx, s.Model, s.Source, queries)
		if err != nil {
			return nil, err
		}
		for position, index := range indexes {
			answers[index] = wholes[position]
		}
	}
}

// listConflictingAnswers returns the indexes of the answers with a trace for whose id another answer has other steps.
func listConflictingAnswers(answers []*trace.Answer) (indexes []int) {
	firstSteps, isConflicting := map[string][]trace.Step{}, map[string]bool{}
	for _, answer := range answers {
		for _, current := range answer.Traces {
			if steps, found := firstSteps[current.ID]; !found {
				firstSteps[current.ID] = current.Steps
			} else if !reflect.DeepEqual(steps, current.Steps) {
				isConflicting[current.ID] = true
			}
		}
	}
	for index, answer := range answers {
		if slices.ContainsFunc(answer.Traces, func(current trace.Trace) bool { return isConflicting[current.ID] }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
