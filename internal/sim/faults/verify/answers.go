package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/capture"
	"kilntrace/internal/model"
	"kilntrace/internal/query"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/trace"
)

// oracle answers offline with one model, from the agents' own captures.
type oracle struct {
	model  *model.Model
	source capture.Source
	engine *query.Engine
	scorer score.Scorer
}

func newOracle(modelPath string, source capture.Source) (o *oracle, err error) {
	o = &oracle{source: source}
	if o.model, err = model.Load(modelPath); err == nil {
		o.engine, err = query.NewEngine(o.model, source, query.Options{})
	}
	return o, err
}

// answerChecker checks the content of answers.
type answerChecker struct {
	*checker
	oracles map[string]*oracle // by model version
	truth   *score.Oracle
}

func (c *checker) checkAnswers(ctx context.Context, files *fixture.Fixture) error {
	a := &answerChecker{checker: c, oracles: map[string]*oracle{}}
	truthFile, err := truth.Load(files.GetPath(workload.TruthFile))
	if err != nil {
		return err
	}
	if a.truth, err = score.NewOracle(truthFile); err != nil {
		return err
	}
	source := c.buildSource(files.Captures)
	for _, entry := range []string{fixture.FirstModelFile, fixture.SecondModelFile} {
		next, err := newOracle(files.GetPath(entry), source)
		if err != nil {
			return err
		}
		a.oracles[next.model.Version()] = next
	}
	defer a.collectTraceViolations()
	return a.checkDistinctAnswers(ctx)
}

// checkDistinctAnswers goes backwards, so that the oracle's caches fill in another order than the cluster's.
func (a *answerChecker) checkDistinctAnswers(ctx context.Context) error {
	decompressor, _ := zstd.NewReader(nil) // fails only for invalid options
	defer decompressor.Close()
	byHash := map[uint64][]history.Query{}
	for _, event := range a.Queries {
		byHash[event.AnswerHash] = append(byHash[event.AnswerHash], event)
	}
	for _, first := range slices.Backward(a.Queries) {
		if first.Answer == nil {
			continue
		}
		encoded, err := decompressor.DecodeAll(first.Answer, nil)
		if err == nil {
			err = a.checkAnswer(ctx, bytes.TrimSpace(encoded), byHash[first.AnswerHash])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", describeQuery(first), err)
		}
	}
	return nil
}

// checkAnswer checks one answer as the result of each of events.
func (a *answerChecker) checkAnswer(ctx context.Context, encoded []byte, events []history.Query) error {
	answer, err := score.ParseAnswer(encoded)
	if err != nil {
		return err
	}
	a.report.Counts["answers "+string(answer.Status)] += len(events)
	if answer.Status == trace.Refused {
		a.checkRefusals(events, answer.Reason)
		return nil
	}
	o := a.oracles[answer.ModelVersion]
	if o == nil {
		return fmt.Errorf("the answer has the unknown model version %q", answer.ModelVersion)
	}
	o.scorer.AddAnswer(a.truth, &truth.Query{File: describeQuery(events[0])}, answer)
	for _, event := range events {
		a.checkModelVersion(event, answer.ModelVersion)
		if answer.Status == trace.Partial {
			err = errors.Join(err, a.checkPartial(ctx, o, event, answer.Missing))
		}
		if answer.Status == trace.Complete || event.Final {
			err = errors.Join(err, a.compareWithOracle(ctx, o, event, &answer.Answer, encoded))
		}
	}
	return err
}

func (c *checker) checkRefusals(events []history.Query, reason string) {
	for _, event := range events {
		if event.Final || c.mustAnswer(event.Collector, event.Interval) && getDuration(event.Query.Range()) <= maxOrdinaryWindow {
			c.report.AddViolation(Availability, "%s was refused: %s", describeQuery(event), reason)
		}
	}
}

// checkModelVersion checks that version was the latest published one at some time during the query.
func (c *checker) checkModelVersion(event history.Query, version string) {
	if !slices.ContainsFunc(c.Publications, func(used history.Publication) bool {
		return used.Version == version && used.Interval.Start < event.Interval.End && !slices.ContainsFunc(c.Publications, func(later history.Publication) bool {
			return used.Interval.End < later.Interval.Start && later.Interval.End < event.Interval.Start
		})
	}) {
		c.report.AddViolation(StaleModel, "%s used model %s", describeQuery(event), version)
	}
}

// compareWithOracle requires equal bytes of a complete answer, and of a partial one that lacks the same ranges.
func (a *answerChecker) compareWithOracle(ctx context.Context, o *oracle, event history.Query, answer *trace.Answer, encoded []byte) error {
	expected, err := o.engine.Explain(ctx, event.Query)
	if err != nil || answer.Status == trace.Partial && !slices.Equal(answer.Missing, expected.Missing) {
		return err
	}
	a.report.Counts[ComparedTraces] += len(answer.Traces)
	if expectedBytes := expected.AppendJSON(nil); !bytes.Equal(encoded, expectedBytes) {
		a.report.AddViolation(WrongAnswer, "%s: %s", describeQuery(event), describeDifference(encoded, expectedBytes))
	}
	return nil
}

func describeDifference(actual, expected []byte) string {
	offset := 0
	for offset < min(len(actual), len(expected)) && actual[offset] == expected[offset] {
		offset++
	}
	cutExcerpt := func(text []byte) []byte { return text[max(0, offset-60):min(len(text), offset+160)] }
	return fmt.Sprintf("at byte %d the answer has `%s`, and the oracle `%s`", offset, cutExcerpt(actual), cutExcerpt(expected))
}

func (a *answerChecker) collectTraceViolations() {
	for _, version := range slices.Sorted(maps.Keys(a.oracles)) {
		violations := a.oracles[version].scorer.Report.Violations
		for _, kind := range slices.Sorted(maps.Keys(violations)) {
			a.report.AddViolation(TraceInvariant, "%s, %d times: %s", kind, violations[kind].Count, violations[kind].Examples[0])
		}
	}
}
