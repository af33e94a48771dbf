// Package wiretest is the generative test of the engine; see docs/wire-testing.md. It queries variants of recorded
// executions through the engine's outer interfaces, and checks each answer against the programs' own logs.
package wiretest

import (
	"context"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/oracle"
	"kilntrace/internal/sim/wiretest/variant"
)

// Subject is an execution and what all its variants share. It is safe for concurrent use.
type Subject struct {
	*oracle.Truth
	baselines map[bool]func() (*trial, error) // the lossless trial, by variant.Variant.IsClientUncaptured
}

// trial is one variant and its answer.
type trial struct {
	*oracle.Review
	model    *model.Model
	captures *variant.Captures
	query    trace.Query
	answer   *trace.Answer
}

// NewSubject returns the Subject of recorded.
func NewSubject(ctx context.Context, recorded *execution.Execution) *Subject {
	s := &Subject{Truth: oracle.NewTruth(recorded), baselines: map[bool]func() (*trial, error){}}
	for _, isUncaptured := range []bool{false, true} {
		s.baselines[isUncaptured] = sync.OnceValues(func() (*trial, error) {
			directory, err := os.MkdirTemp("", "wiretest")
			if err != nil {
				return nil, err
			}
			defer os.RemoveAll(directory)
			built, err := buildModel(directory, &s.Plan, !isUncaptured)
			if err != nil {
				return nil, err
			}
			return s.runTrial(ctx, built, variant.Variant{IsClientUncaptured: isUncaptured})
		})
	}
	return s
}

// ReadSubjects returns the subjects of the corpus file at path.
func ReadSubjects(ctx context.Context, path string) (subjects []*Subject, err error) {
	corpus, err := execution.ReadCorpus(path)
	for _, recorded := range corpus {
		subjects = append(subjects, NewSubject(ctx, recorded))
	}
	return subjects, err
}

func (s *Subject) runTrial(ctx context.Context, built *model.Model, v variant.Variant) (t *trial, err error) {
	t = &trial{model: built, captures: variant.ApplyVariant(s.Execution, v)}
	window := t.captures.GetQueryWindow()
	t.query = trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End)}
	if t.answer, err = t.explainQuery(ctx, t.captures, query.Options{}); err != nil {
		return nil, err
	}
	t.Review = s.ReviewAnswer(t.captures, t.answer)
	return t, nil
}

// explainQuery answers t.query with a new engine.
func (t *trial) explainQuery(ctx context.Context, source capture.Source, options query.Options) (*trace.Answer, error) {
	engine, err := query.NewEngine(t.model, source, options)
	if err != nil {
		return nil, err
	}
	return engine.Explain(ctx, t.query)
}

// Case is a variant of an execution.
type Case struct {
	*Subject
	Seed    uint64
	Variant variant.Variant
	// ComparesInterfaces adds the slower properties: search, capture files, stored records and bundles.
	ComparesInterfaces bool
}

// Result is the outcome of a Case.
type Result struct {
	Violations []oracle.Violation // their classes start with the codec
	Review     *oracle.Review     // nil if the engine returned an error, which is a violation
	IsPartial  bool
}

// CheckProperties runs c.
func (c Case) CheckProperties(ctx context.Context) (result Result) {
	if t, err := c.runTrials(ctx); err != nil {
		result.Violations = []oracle.Violation{{Class: "error: " + summarizeError(err), Detail: err.Error()}}
	} else {
		result = Result{t.Violations, t.Review, t.answer.Status == trace.Partial}
	}
	for index, violation := range result.Violations {
		result.Violations[index].Class = fmt.Sprint(c.Plan.Codec, " ", violation.Class)
	}
	return result
}

// summarizeError returns the first words of err that contain no value.
func summarizeError(err error) string {
	const maxWordCount = 12
	var words []string
	for word := range strings.FieldsSeq(err.Error()) {
		if len(words) < maxWordCount && !strings.ContainsAny(word, "0123456789") {
			words = append(words, word)
		}
	}
	return strings.Join(words, " ")
}

func (c Case) runTrials(ctx context.Context) (*trial, error) {
	lossless, err := c.baselines[c.Variant.IsClientUncaptured]()
	if err != nil {
		return nil, err
	}
	t, err := c.runTrial(ctx, lossless.model, c.Variant)
	if err != nil {
		return nil, err
	}
	t.CheckMonotonicity(lossless.Review)
	if plain := c.Variant.RemoveNeutralChanges(); !reflect.DeepEqual(plain, c.Variant) && len(t.Violations) == 0 {
		reference, err := c.runTrial(ctx, t.model, plain)
		if err != nil {
			return nil, err
		}
		t.CheckInvariance(reference.Review)
	}
	if window, found := c.selectExcerpt(t.captures); found && len(t.Violations) == 0 {
		excerpt := *t
		excerpt.query = trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End)}
		answer, err := excerpt.explainQuery(ctx, t.captures, query.Options{})
		if err != nil {
			return nil, err
		}
		t.CheckExcerpt(answer)
	}
	if c.ComparesInterfaces {
		return t, t.compareInterfaces(ctx)
	}
	return t, nil
}

// selectExcerpt returns the window of the first millisecond of one call. That is a call that is open when a missing range
// starts or, for some seeds, any call.
func (c Case) selectExcerpt(captures *variant.Captures) (window timeline.Range, found bool) {
	const seedPeriod = 5 // shares no factor with the cycle of the codecs
	index := slices.IndexFunc(c.Calls, func(call execution.Call) bool {
		return slices.ContainsFunc(c.Variant.Taps[:], func(tap variant.Tap) bool {
			return tap.Missing != execution.Period{} && call.Contains(tap.Missing.Start)
		})
	})
	if index < 0 && c.Seed%seedPeriod == 0 {
		index = int(c.Seed / seedPeriod % uint64(len(c.Calls)))
	}
	if index < 0 {
		return window, false
	}
	start := captures.GetRawTime(c.Plan.Hops[c.Calls[index].Hop].Caller, c.Calls[index].Start)
	return timeline.Range{Start: start, End: start + int64(time.Millisecond)}, true
}

// WriteDetails runs c, and writes all that is needed to understand a violation.
func (c Case) WriteDetails(ctx context.Context, output io.Writer) {
	result := c.CheckProperties(ctx)
	fmt.Fprintln(output, "VARIANT", c.Variant)
	for _, violation := range result.Violations {
		fmt.Fprintf(output, "VIOLATION %s: %s\n", violation.Class, violation.Detail)
	}
	if result.Review != nil {
		result.Review.WriteDetails(output)
	}
}
