package export

import (
	"bytes"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
)

// TestTsharkFindsEachStepByItsFilter also checks the Wireshark filters of the answer against the real tool.
func TestTsharkFindsEachStepByItsFilter(t *testing.T) {
	if _, err := exec.LookPath("tshark"); err != nil {
		t.Skip("tshark is not on PATH")
	}
	subject := simulateSubject(t)
	var filters, expectedLines []string
	for _, current := range MergeAnswers(subject.Answers).Traces {
		for _, step := range current.Steps {
			for _, tap := range step.Evidence {
				filters = append(filters, "("+tap.Filter+")")
				expectedLines = append(expectedLines, fmt.Sprintf(`(?m)^%s\t%d\.%09d\t.*trace %s step %s: %s %s from`,
					tap.Host, tap.CaptureTime/1e9, tap.CaptureTime%1e9, current.ID, step.ID, step.Kind, step.Type))
			}
		}
	}
	const maxFilterCount = 300 // keeps the argument below the kernel's limit
	count := min(len(filters), maxFilterCount)
	tshark := exec.CommandContext(t.Context(), "tshark", "-n", "-r", "-", "-Y", strings.Join(filters[:count], "||"),
		"-T", "fields", "-e", "frame.interface_name", "-e", "frame.time_epoch", "-e", "frame.comment")
	tshark.Stdin = bytes.NewReader(exportBytes(t, "pcapng", subject))
	output, err := tshark.Output()
	if err != nil || count < 20 {
		t.Fatalf("tshark with %d filters: %v", count, err)
	}
	for _, expected := range expectedLines[:count] {
		if !regexp.MustCompile(expected).Match(output) {
			t.Fatalf("no line matches %s in:\n%.2000s", expected, output)
		}
	}
}

func TestOTLPKeepsLabelsRulesConfidenceAndGaps(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	for name, decoder := range map[string]ptrace.Unmarshaler{
		"otlp":          &ptrace.JSONUnmarshaler{},
		"otlp-protobuf": &ptrace.ProtoUnmarshaler{},
	} {
		decoded, err := decoder.UnmarshalTraces(exportBytes(t, name, &Subject{Answers: []*trace.Answer{answer, answer}}))
		if err != nil || decoded.SpanCount() != 8 {
			t.Fatalf("%s: error %v, expected 8 spans", name, err)
		}
		spans := map[any]ptrace.Span{}
		for _, resource := range decoded.ResourceSpans().All() {
			for _, span := range resource.ScopeSpans().At(0).Spans().All() {
				spans[span.Attributes().AsRaw()["kilntrace.id"]] = span
			}
		}
		for _, step := range answer.Traces[0].Steps {
			span := spans[step.ID]
			attributes := span.Attributes().AsRaw()
			if attributes["kilntrace.label"] != step.Label || attributes["kilntrace.rule"] != step.Rule ||
				attributes["kilntrace.confidence"] != step.Confidence ||
				span.TraceID().String() != answer.Traces[0].ID || (span.Status().Code() == ptrace.StatusCodeError) != step.Failure ||
				step.Parent != nil && span.ParentSpanID() != spans[*step.Parent].SpanID() {
				t.Errorf("%s: the span with attributes %v differs from step %+v", name, attributes, step)
			}
		}
		if spans["g1"].Attributes().AsRaw()["kilntrace.label"] != "gap" || spans["s4"].Events().At(0).Name() != "kilntrace.gap" {
			t.Errorf("%s: a gap is absent", name)
		}
		if end := trace.Time(spans["s1"].EndTimestamp()); end != answer.Traces[0].Steps[6].ReceiveTime {
			t.Errorf("%s: the root span ends at %s, expected the receipt of its reply", name, end)
		}
	}
}
