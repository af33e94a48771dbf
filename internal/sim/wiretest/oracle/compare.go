package oracle

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"kilntrace/internal/engine/trace"
)

// CheckInvariance requires that r states the wire facts of reference, whose captures differ only by a grid shift and by
// unrelated traffic.
func (r *Review) CheckInvariance(reference *Review) {
	if !r.isComplete() || !reference.isComplete() {
		return
	}
	for _, m := range r.truth.messages {
		step, other := r.findStep(m), reference.findStep(m)
		if step == nil || other == nil {
			if step != other {
				r.AddViolation("invariance: presence", "%v", m)
			}
			continue
		}
		for _, fact := range wireFacts {
			if value, expected := fact.describe(step), fact.describe(other); value != expected {
				r.AddViolation("invariance: "+fact.name, "%v has %q, but %q without the grid shift and unrelated traffic", m, value, expected)
			}
		}
	}
}

var wireFacts = []struct {
	name     string
	describe func(*matchedStep) string
}{
	{"outcome", func(step *matchedStep) string { return strings.Join(listStatedOutcomes(step.Step), " or ") }},
	{"delivery", func(step *matchedStep) string { return step.Step.Delivery }},
	{"pair", func(step *matchedStep) string {
		if step.Step.Kind != trace.KindReply || step.Parent == nil || step.Parent.Step == nil {
			return ""
		}
		return fmt.Sprint(step.Parent.Step.Fields)
	}},
}

// CheckExcerpt checks answer, that of a shorter window. It can be complete although r is partial. Otherwise each of its traces must
// equal one of r.
func (r *Review) CheckExcerpt(answer *trace.Answer) {
	for _, violation := range r.truth.reviewSteps(r.captures, answer).Violations {
		r.AddViolation("excerpt: "+violation.Class, "%s", violation.Detail)
	}
	for _, stated := range answer.Traces {
		isEqual := func(other trace.Trace) bool { return reflect.DeepEqual(stated, other) }
		if r.isComplete() && answer.Status == trace.Complete && !slices.ContainsFunc(r.answer.Traces, isEqual) {
			r.AddViolation("excerpt: a trace depends on the window", "trace %s", stated.ID)
		}
	}
}

// CheckMonotonicity requires that a call which is ambiguous in lossless, the review of all the packets, stays so in r.
func (r *Review) CheckMonotonicity(lossless *Review) {
	for _, step := range r.steps {
		other := lossless.findStep(step.message)
		if other == nil || !r.isComplete() || mayBeDelivered(step.Step) {
			continue
		}
		if stated, possible := listStatedOutcomes(step.Step), listStatedOutcomes(other.Step); len(stated) == 1 && len(possible) > 1 && slices.Contains(possible, stated[0]) {
			r.AddViolation("monotonicity: less evidence gives one outcome", "%v has %v instead of %v", step, stated, possible)
		}
	}
}
