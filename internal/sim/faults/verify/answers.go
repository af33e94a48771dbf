package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

// oracle answers offline with one model, from the agents' own captures.
type oracle struct {
	model    *model.Model
	versions []string // of model, in each solver revision
	source   *agentSource
	engine   *query.Engine
}

func newOracle(modelPath string, source *agentSource) (o *oracle, err error) {
	o = &oracle{source: source}
	if o.model, err = model.Load(modelPath); err != nil {
		return nil, err
	}
	for revision := range model.SolverRevision {
		o.versions = append(o.versions, o.model.ComputeVersion(revision+1))
	}
	o.engine, err = query.NewEngine(o.model, source.getFinalSource(), query.Options{})
	return o, err
}

// answerChecker checks the content of answers.
type answerChecker struct {
	*checker
	oracles  []*oracle
	scorers  map[string]*score.Scorer // by model version
	truth    *score.Oracle
	selector *trueSelector
}

func (c *checker) checkAnswers(ctx context.Context, files *fixture.Fixture) error {
	a := &answerChecker{checker: c, scorers: map[string]*score.Scorer{}}
	truthFile, err := truth.Load(files.GetPath(workload.TruthFile))
	if err != nil {
		return err
	}
	if a.truth, err = score.NewOracle(truthFile); err != nil {
		return err
	}
	source := c.buildSource(files.Captures)
	if a.selector, err = newTrueSelector(ctx, files, source, truthFile.Traces); err != nil {
		return err
	}
	for _, entry := range []string{fixture.FirstModelFile, fixture.SecondModelFile} {
		next, err := newOracle(files.GetPath(entry), source)
		if err != nil {
			return err
		}
		a.oracles = append(a.oracles, next)
	}
	for index, publication := range c.Publications { // an earlier release gives the same model another version
		if o := a.findOracle(publication.Version); o != nil {
			c.Publications[index].Version = o.model.Version()
		}
	}
	for _, o := range a.oracles {
		if err := c.checkSearchResults(ctx, o); err != nil {
			return err
		}
	}
	defer a.collectTraceViolations()
	defer a.checkInference()
	return errors.Join(a.checkDistinctAnswers(ctx), a.checkExports(ctx))
}

// findOracle returns the oracle whose model has the given version in any release, or nil.
func (a *answerChecker) findOracle(version string) *oracle {
	if index := slices.IndexFunc(a.oracles,
		func(o *oracle) bool { return slices.Contains(o.versions, version) }); index >= 0 {
		return a.oracles[index]
	}
	return nil
}

// agentStateDetail matches the text that says whether an agent is late or silent. It depends on the time of the query,
// and the oracle has no agents.
var agentStateDetail = regexp.MustCompile(`("reason":"not_flushed"),"detail":"[^"]*"`)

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
			err = a.checkAnswer(ctx, agentStateDetail.ReplaceAll(bytes.TrimSpace(encoded), []byte("$1")),
				byHash[first.AnswerHash])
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
	o := a.findOracle(answer.ModelVersion)
	if o == nil {
		return fmt.Errorf("the answer has the unknown model version %q", answer.ModelVersion)
	}
	a.scorers[answer.ModelVersion] = cmp.Or(a.scorers[answer.ModelVersion], &score.Scorer{})
	selection := a.selector.selectMessages(events[0])
	if answer.Status == trace.Complete {
		a.report.Counts[TrueSelections] += len(selection.Selected)
	}
	a.scorers[answer.ModelVersion].AddAnswer(a.truth, selection, answer)
	if !events[0].Query.CauseOnly && slices.ContainsFunc(answer.Answer.Traces, hasUnexpandedStep) {
		if encoded, events, err = a.convertReduced(o, &answer.Answer, encoded, events); err != nil {
			return err
		}
	}
	for _, event := range events {
		a.checkModelVersion(event, o.model.Version())
		followsDeletion := len(a.Deletions) > 0 && event.Interval.Start > a.Deletions[0].Start
		if followsDeletion {
			a.checkAfterDeletion(a.Deletions[0], event, &answer.Answer)
		} else {
			a.checkNamedRanges(event, answer.Missing)
		}
		if followsDeletion && answer.Status == trace.Partial { // the oracle still has the deleted time
			continue
		}
		if answer.ModelVersion != o.model.Version() { // the oracle has only the present solver
			a.report.Counts["answers of an earlier release"]++
			continue
		}
		if answer.Status == trace.Partial {
			err = errors.Join(err, a.checkPartial(ctx, o, event, answer.Missing, encoded))
		}
		if answer.Status == trace.Complete || event.Final {
			err = errors.Join(err, a.compareWithOracle(ctx, o, event, encoded))
		}
	}
	return err
}

func (c *checker) checkRefusals(events []history.Query, reason string) {
	for _, event := range events {
		if event.Final || c.mustAnswer(event.Collector, event.Interval) &&
			getDuration(event.Query.Range()) <= maxOrdinaryWindow {
			c.report.AddViolation(Availability, "%s was refused: %s", describeQuery(event), reason)
		}
	}
}

// checkModelVersion checks that version was, at some time during the query, the latest published one that applies to its start.
func (c *checker) checkModelVersion(event history.Query, version string) {
	if !slices.ContainsFunc(c.Publications, func(used history.Publication) bool {
		return used.Version == version && used.From <= int64(event.Query.Start) && used.Interval.Start < event.Interval.End &&
			!slices.ContainsFunc(c.Publications, func(later history.Publication) bool {
				return later.From <= int64(event.Query.Start) &&
					used.Interval.End < later.Interval.Start && later.Interval.End < event.Interval.Start
			})
	}) {
		c.report.AddViolation(StaleModel, "%s used model %s", describeQuery(event), version)
	}
}

// compareWithOracle requires the bytes of the oracle's answer.
func (a *answerChecker) compareWithOracle(ctx context.Context, o *oracle, event history.Query, encoded []byte) error {
	expected, err := o.engine.Explain(ctx, event.Query)
	if err != nil {
		return err
	}
	a.compareAnswers(event, encoded, expected)
	return nil
}

func (c *checker) compareAnswers(event history.Query, encoded []byte, expected *trace.Answer) {
	c.report.Counts[ComparedTraces] += len(expected.Traces)
	c.report.Counts["answers "+string(expected.Status)+" and compared"]++
	if expectedBytes := expected.AppendJSON(nil); !bytes.Equal(encoded, expectedBytes) {
		c.report.AddViolation(WrongAnswer, "%s: %s", describeQuery(event), describeDifference(encoded, expectedBytes))
	}
}

func describeDifference(actual, expected []byte) string {
	offset := 0
	for offset < min(len(actual), len(expected)) && actual[offset] == expected[offset] {
		offset++
	}
	cutExcerpt := func(text []byte) []byte { return text[max(0, offset-60):min(len(text), offset+320)] }
	return fmt.Sprintf("at byte %d the answer has `%s`, and the oracle `%s`", offset, cutExcerpt(actual),
		cutExcerpt(expected))
}

func (a *answerChecker) collectTraceViolations() {
	for _, version := range slices.Sorted(maps.Keys(a.scorers)) {
		violations := a.scorers[version].Report.Violations
		for _, kind := range slices.Sorted(maps.Keys(violations)) {
			a.report.AddViolation(TraceInvariant, "%s, %d times: %s", kind, violations[kind].Count,
				violations[kind].Examples[0])
		}
	}
}
