package export

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
)

var spanKinds = map[string]ptrace.SpanKind{trace.KindCall: ptrace.SpanKindServer, trace.KindEvent: ptrace.SpanKindConsumer}

// otlpBuilder converts an answer to one span per step or lost message, and one resource per component.
type otlpBuilder struct {
	answer *trace.Answer
	traces ptrace.Traces
	spans  map[[2]string]ptrace.SpanSlice // by component and host
}

func buildOTLP(answer *trace.Answer, queries []trace.Query) ptrace.Traces {
	builder := otlpBuilder{answer, ptrace.NewTraces(), map[[2]string]ptrace.SpanSlice{}}
	selected := render.ListSelectedSteps(answer)
	for index := range answer.Traces {
		builder.addTrace(&answer.Traces[index], selected[answer.Traces[index].ID])
	}
	if len(answer.Traces) == 0 {
		builder.addEmptyAnswer(queries)
	}
	return builder.traces
}

// addEmptyAnswer adds one span that carries the status and the missing ranges of an answer without a trace.
func (b *otlpBuilder) addEmptyAnswer(queries []trace.Query) {
	span := b.addSpan("kilntrace", "")
	span.SetName("answer without a trace")
	span.SetTraceID(convertTraceID(string(b.answer.AppendJSON(nil))))
	span.SetSpanID(pcommon.SpanID{7: 1})
	if len(b.answer.Missing) > 0 {
		span.SetStartTimestamp(pcommon.Timestamp(b.answer.Missing[0].Start))
	} else if len(queries) > 0 {
		locator, _ := stitch.ParseLocator(queries[0].Trace) // a query has a window or a trace id
		span.SetStartTimestamp(pcommon.Timestamp(cmp.Or(int64(queries[0].Start), locator.Time)))
	}
	span.SetEndTimestamp(span.StartTimestamp())
	b.describeAnswer(span)
}

func (b *otlpBuilder) addTrace(current *trace.Trace, selectedIDs []string) {
	tree := trace.NewTree(current)
	traceID := convertTraceID(current.ID)
	spanIDs := map[*trace.Node]pcommon.SpanID{}
	for index, node := range tree.Nodes {
		spanIDs[node] = pcommon.SpanID(binary.BigEndian.AppendUint64(nil, uint64(index+1)))
	}
	for _, node := range tree.Nodes {
		var span ptrace.Span
		if node.Step != nil {
			span = b.addStep(node)
			describeCause(span.Attributes(), "kilntrace.", tree, node.Step)
			if slices.Contains(selectedIDs, node.ID()) {
				span.Attributes().PutBool("kilntrace.selected", true)
			}
		} else {
			span = b.addLostMessage(node)
		}
		span.SetTraceID(traceID)
		span.SetSpanID(spanIDs[node])
		span.SetParentSpanID(spanIDs[node.Parent])
		span.SetStartTimestamp(pcommon.Timestamp(node.Time))
		span.Attributes().PutStr("kilntrace.id", node.ID())
		if node.Parent == nil {
			b.describeTrace(span, current)
			if explained := render.ListExplained(current, tree, selectedIDs); len(explained) > 0 {
				span.Attributes().PutStr("kilntrace.trace.failure", explained[0].ID)
				describeCause(span.Attributes(), "kilntrace.trace.", tree, explained[0])
			}
		}
	}
}

// convertTraceID keeps an id of 32 hexadecimal digits, and hashes any other.
func convertTraceID(id string) pcommon.TraceID {
	if decoded, err := hex.DecodeString(id); err == nil && len(decoded) == len(pcommon.TraceID{}) {
		return pcommon.TraceID(decoded)
	}
	hash := sha256.Sum256([]byte(id))
	return pcommon.TraceID(hash[:])
}

func (b *otlpBuilder) addSpan(component, host string) ptrace.Span {
	key := [2]string{component, host}
	if _, found := b.spans[key]; !found {
		resource := b.traces.ResourceSpans().AppendEmpty()
		putStrings(resource.Resource().Attributes(), "", map[string]string{
			"service.name": cmp.Or(component, "unknown_service"),
			"host.name":    host,
		})
		scope := resource.ScopeSpans().AppendEmpty()
		scope.Scope().SetName("kilntrace")
		b.spans[key] = scope.Spans()
	}
	return b.spans[key].AppendEmpty()
}

// addStep adds a span to the component that handles the request. A call's span ends with its reply.
func (b *otlpBuilder) addStep(node *trace.Node) ptrace.Span {
	step := node.Step
	component, host := step.To, step.ToHost
	if step.Kind == trace.KindReply {
		component, host = step.From, step.FromHost
	}
	span := b.addSpan(component, host)
	span.SetName(step.Type)
	span.SetKind(cmp.Or(spanKinds[step.Kind], ptrace.SpanKindInternal))
	end := max(node.Time, step.ReceiveTime)
	for _, child := range node.Children {
		if child.Step != nil && child.Step.Kind == trace.KindReply {
			end = max(end, child.Time, child.Step.ReceiveTime)
		}
	}
	span.SetEndTimestamp(pcommon.Timestamp(end))
	if step.Failure {
		span.Status().SetCode(ptrace.StatusCodeError)
		span.Status().SetMessage(cmp.Or(step.Outcome, step.Type))
	}
	describeStep(span.Attributes(), step)
	for _, gap := range node.TapGaps {
		describeGap(addEvent(span, "gap"), gap)
	}
	for _, tap := range step.Evidence {
		putStrings(addEvent(span, "evidence"), "kilntrace.", map[string]string{
			"host": tap.Host, "direction": tap.Direction, "capture_time": tap.CaptureTime.String(), "filter": tap.Filter,
		})
	}
	for _, alternative := range step.Alternatives {
		attributes := addEvent(span, "alternative")
		putStrings(attributes, "kilntrace.", map[string]string{
			"rule": alternative.Rule,
			"type": alternative.Type,
			"from": alternative.From,
		})
		attributes.PutDouble("kilntrace.confidence", alternative.Confidence)
	}
	return span
}

func describeStep(attributes pcommon.Map, step *trace.Step) {
	values := map[string]string{
		"label": step.Label, "rule": step.Rule, "kind": step.Kind, "from": step.From, "to": step.To,
		"outcome": step.Outcome, "delivery": step.Delivery,
	}
	for name, value := range step.Fields {
		values["field."+name] = fmt.Sprint(value)
		values["value_name."+name] = step.ValueNames[name]
	}
	putStrings(attributes, "kilntrace.", values)
	attributes.PutDouble("kilntrace.confidence", step.Confidence)
	if step.Unexpanded {
		attributes.PutBool("kilntrace.unexpanded", true)
	}
	for _, candidate := range step.OutcomeCandidates {
		attributes.PutDouble("kilntrace.outcome_candidate."+candidate.Outcome, candidate.Confidence)
	}
	describeBlocked(attributes, step.Blocked)
}

func describeBlocked(attributes pcommon.Map, blocked *trace.Blocked) {
	if blocked == nil {
		return
	}
	values := map[string]string{"reason": string(blocked.Reason), "host": blocked.Host, "component": blocked.Component, "start": blocked.Start.String()}
	if blocked.End != 0 {
		values["end"] = blocked.End.String()
	}
	putStrings(attributes, "kilntrace.blocked.", values)
}

// describeCause records the stated cause of step, if it has one.
func describeCause(attributes pcommon.Map, prefix string, tree *trace.Tree, step *trace.Step) {
	cause := render.FindStatedCause(tree, step)
	if cause == nil {
		return
	}
	putStrings(attributes, prefix, map[string]string{
		"cause": cause.Step, "cause_trace": cause.Trace, "cause_type": cause.Type, "cause_from": cause.From, "cause_to": cause.To,
	})
	attributes.PutDouble(prefix+"cause_confidence", cause.Probability)
	if step.Recovered {
		attributes.PutBool(prefix+"recovered", true)
	}
}

func (b *otlpBuilder) addLostMessage(node *trace.Node) ptrace.Span {
	span := b.addSpan(node.Gap.To, "")
	span.SetName("lost message")
	span.SetEndTimestamp(pcommon.Timestamp(node.Time + node.Gap.End - node.Gap.Start))
	span.Attributes().PutStr("kilntrace.label", "gap")
	describeGap(span.Attributes(), node.Gap)
	if gap := node.Gap; gap.Reason == trace.NotSent {
		span.SetName(gap.Type)
		span.Status().SetCode(ptrace.StatusCodeError)
		span.Status().SetMessage(gap.Reason)
		putStrings(span.Attributes(), "kilntrace.", map[string]string{"rule": gap.Rule, "to_host": gap.ToHost})
		span.Attributes().PutDouble("kilntrace.confidence", gap.Confidence)
		describeBlocked(span.Attributes(), gap.Blocked)
	}
	return span
}

func describeGap(attributes pcommon.Map, gap *trace.Gap) {
	putStrings(attributes, "kilntrace.", map[string]string{"from": gap.From, "to": gap.To})
	describeRange(attributes, trace.Missing{Host: gap.Host, Start: gap.Start, End: gap.End, Reason: gap.Reason})
}

func describeRange(attributes pcommon.Map, span trace.Missing) {
	putStrings(attributes, "kilntrace.", map[string]string{
		"host": span.Host, "start": span.Start.String(), "end": span.End.String(), "reason": span.Reason, "detail": span.Detail,
	})
}

// describeAnswer records on a root span what applies to the whole answer.
func (b *otlpBuilder) describeAnswer(root ptrace.Span) {
	putStrings(root.Attributes(), "kilntrace.trace.", map[string]string{
		"status": string(b.answer.Status), "model_version": b.answer.ModelVersion,
	})
	for _, missing := range b.answer.Missing {
		describeRange(addEvent(root, "missing"), missing)
	}
}

// describeTrace records on the root span what applies to the whole trace.
func (b *otlpBuilder) describeTrace(root ptrace.Span, current *trace.Trace) {
	root.Attributes().PutStr("kilntrace.trace.id", current.ID)
	root.Attributes().PutDouble("kilntrace.trace.confidence", current.Confidence)
	b.describeAnswer(root)
	for _, loss := range current.PossibleLoss {
		describeRange(addEvent(root, "possible_loss"), trace.Missing{Host: loss.Host, Start: loss.Start, End: loss.End})
	}
	for _, found := range current.Mismatches {
		putStrings(addEvent(root, "model_mismatch"), "kilntrace.",
			map[string]string{"reason": found.Reason, "host": found.Host, "component": found.Component, "detail": found.Detail})
	}
}

// addEvent appends an event at the end of span, and returns its attributes.
func addEvent(span ptrace.Span, name string) pcommon.Map {
	event := span.Events().AppendEmpty()
	event.SetName("kilntrace." + name)
	event.SetTimestamp(span.EndTimestamp())
	return event.Attributes()
}

// putStrings adds the non-empty values in key order. OTLP requires valid UTF-8.
func putStrings(attributes pcommon.Map, prefix string, values map[string]string) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if values[key] != "" {
			attributes.PutStr(prefix+key, strings.ToValidUTF8(values[key], "\ufffd"))
		}
	}
}
