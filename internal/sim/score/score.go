// Package score compares answers with ground truth. It shares only the answer's JSON types with the
// product, so that it is a check independent of the product's own.
package score

import (
	"bufio"
	"bytes"
	"io"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/truth"
)

// ConfidenceThreshold is the confidence from which a step or a trace counts as confident.
const ConfidenceThreshold = 0.99

// Scorer accumulates a Report over answers. The zero value is ready. It is not safe for concurrent use.
type Scorer struct {
	Report Report
	// Details, if not nil, receives the differing links of each expected trace that is not exact.
	Details io.Writer
	// WrongCauses, if not nil, receives the true and the stated path of each failure whose stated cause is wrong.
	WrongCauses io.Writer
	// CauseOnly permits unexpanded steps. The metrics of whole traces then count what those leave out as absent.
	CauseOnly bool

	// Over complete answers: the trace id of each observed message, and the JSON bytes of each trace id.
	messageTraces  map[digest]string
	traceEncodings map[string]digest
}

// comparison is one answer beside the truth of its query.
type comparison struct {
	*Scorer
	oracle   *Oracle
	query    *truth.Query
	answer   *Answer
	selected []trueStep
	expected []*trueTrace
	answered []*answeredTrace
	observed map[string]answeredStep // by node key
}

// Outcome summarizes the score of one answer.
type Outcome struct {
	StatedCause Ratio // over the selected failure messages
	Exact       bool
}

// AddAnswer scores the answer to query, which must belong to the file of oracle.
func (s *Scorer) AddAnswer(oracle *Oracle, query *truth.Query, answer *Answer) Outcome {
	if s.messageTraces == nil {
		s.messageTraces, s.traceEncodings = map[digest]string{}, map[string]digest{}
	}
	c := &comparison{Scorer: s, oracle: oracle, query: query, answer: answer, selected: oracle.resolveSteps(query.Selected)}
	isExpected := map[*trueTrace]bool{}
	for _, step := range c.selected {
		if !isExpected[step.trace] {
			isExpected[step.trace] = true
			c.expected = append(c.expected, step.trace)
		}
	}
	c.checkAnswer()
	c.removeOptionalTraces()
	return c.countMetrics()
}

// removeOptionalTraces removes the answered traces that have an optional message and no selected one.
func (c *comparison) removeOptionalTraces() {
	isOptional := map[*answeredTrace]bool{}
	for _, step := range c.oracle.resolveSteps(c.query.Optional) {
		isOptional[c.observed[step.node.key].trace] = true
	}
	for _, step := range c.selected {
		delete(isOptional, c.observed[step.node.key].trace)
	}
	c.answered = slices.DeleteFunc(c.answered, func(t *answeredTrace) bool { return isOptional[t] })
}

// AddAnswers scores one answer a line against the queries that file lists for queryFile, in order.
// Errors begin with name.
func (s *Scorer) AddAnswers(file *truth.File, queryFile string, answers io.Reader, name string) error {
	oracle, err := NewOracle(file)
	if err != nil {
		return err
	}
	queries := slices.DeleteFunc(slices.Clone(file.Queries), func(q truth.Query) bool { return q.File != queryFile })
	slices.SortFunc(queries, func(a, b truth.Query) int { return a.Index - b.Index })
	scanner := bufio.NewScanner(answers)
	scanner.Buffer(nil, truth.MaxLineSize)
	answerCount := 0
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		answer, err := ParseAnswer(scanner.Bytes())
		if err != nil {
			return input.Errorf("%s:%d: %w", name, lineNumber, err)
		}
		if answerCount < len(queries) {
			s.AddAnswer(oracle, &queries[answerCount], answer)
		}
		answerCount++
	}
	if err := scanner.Err(); err != nil {
		return input.Errorf("%s: %w", name, err)
	}
	if answerCount != len(queries) {
		return input.Errorf("%s has %d answers, but the truth has %d queries for %s", name, answerCount, len(queries), queryFile)
	}
	return nil
}
