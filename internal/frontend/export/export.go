// Package export writes answers for use outside Kilntrace: as an evidence bundle that Verify recomputes,
// as annotated packets, as OpenTelemetry spans, and as an HTML report.
package export

import (
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render/describe"
	"kilntrace/internal/frontend/web"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// Subject is some answers and what they were computed from.
type Subject struct {
	Model   *model.Model
	Source  capture.Source
	Queries []trace.Query
	Answers []*trace.Answer // parallel to Queries; none is refused
	// Location, Title and Preface are those of a web.Report. A bundle holds Preface too.
	Location       *time.Location
	Title, Preface string
}

// Format is an export format.
type Format struct {
	Name        string
	Extensions  []string // the first is preferred
	ContentType string
	Write       func(ctx context.Context, output io.Writer, subject *Subject) error
}

// Formats lists the formats. The first is the default.
var Formats = []Format{
	{"bundle", []string{".zip"}, "application/zip", writeBundle},
	{"html", []string{".html", ".htm"}, "text/html; charset=utf-8", newMergingWriter(
		func(_ context.Context, output io.Writer, merged *trace.Answer, subject *Subject) error {
			return web.Report{
				Answer: merged, Rules: describe.FormatRules(subject.Model), Location: subject.Location, Title: subject.Title, Preface: subject.Preface,
			}.Write(output)
		})},
	{"pcapng", []string{".pcapng"}, "application/x-pcapng", newMergingWriter(
		func(ctx context.Context, output io.Writer, merged *trace.Answer, subject *Subject) error {
			return writePcapng(ctx, output, merged, newRecorder(ctx, subject.Source), subject.Model)
		})},
	{"otlp", []string{".otlp.json"}, "application/json", newOTLPWriter(&ptrace.JSONMarshaler{}, "\n")},
	{"otlp-protobuf", []string{".otlp.pb"}, "application/x-protobuf", newOTLPWriter(&ptrace.ProtoMarshaler{}, "")},
}

// ListFormatNames returns the name of each of Formats.
func ListFormatNames() []string {
	var names []string
	for _, format := range Formats {
		names = append(names, format.Name)
	}
	return names
}

// FindFormat returns the format called name. If name is empty, the extension of path selects it.
func FindFormat(name, path string) (Format, error) {
	hasExtension := func(extension string) bool { return strings.HasSuffix(strings.ToLower(path), extension) }
	index := slices.IndexFunc(Formats, func(format Format) bool {
		return strings.EqualFold(format.Name, name) || name == "" && slices.ContainsFunc(format.Extensions, hasExtension)
	})
	if index < 0 && name != "" {
		return Format{}, input.Errorf("format %q is not one of %s", name, strings.Join(ListFormatNames(), ", "))
	}
	return Formats[max(index, 0)], nil
}

// newMergingWriter returns the Format.Write that passes the merged answers of its subject to write.
func newMergingWriter(write func(context.Context, io.Writer, *trace.Answer, *Subject) error) func(context.Context, io.Writer, *Subject) error {
	return func(ctx context.Context, output io.Writer, subject *Subject) error {
		merged, err := subject.mergeAnswers(ctx)
		if err != nil {
			return err
		}
		return write(ctx, output, merged, subject)
	}
}

func newOTLPWriter(marshaler ptrace.Marshaler, terminator string) func(context.Context, io.Writer, *Subject) error {
	return newMergingWriter(func(_ context.Context, output io.Writer, merged *trace.Answer, subject *Subject) error {
		data, err := marshaler.MarshalTraces(buildOTLP(merged, subject.Queries))
		if err == nil {
			_, err = output.Write(append(data, terminator...))
		}
		return err
	})
}

// MergeAnswers returns one answer that holds each trace and each missing range once.
func MergeAnswers(answers []*trace.Answer) *trace.Answer {
	merged := &trace.Answer{Status: trace.Complete, Missing: []trace.Missing{}, Traces: []trace.Trace{}}
	seenTraces, seenRanges := map[string]bool{}, map[trace.Missing]bool{}
	selectedSteps := map[string][]string{} // by trace
	for _, answer := range answers {
		merged.ModelVersion = answer.ModelVersion
		for _, selection := range answer.Selected {
			for _, step := range selection.Steps {
				if !slices.Contains(selectedSteps[selection.Trace], step) {
					selectedSteps[selection.Trace] = append(selectedSteps[selection.Trace], step)
				}
			}
		}
		for _, missing := range answer.Missing {
			if !seenRanges[missing] {
				merged.Status = trace.Partial
				merged.Missing = append(merged.Missing, missing)
				seenRanges[missing] = true
			}
		}
		for _, current := range answer.Traces {
			if !seenTraces[current.ID] {
				merged.Traces = append(merged.Traces, current)
				seenTraces[current.ID] = true
			}
		}
	}
	for _, current := range merged.Traces {
		if steps := selectedSteps[current.ID]; len(steps) > 0 {
			merged.Selected = append(merged.Selected, trace.Selection{Trace: current.ID, Steps: steps})
		}
	}
	return merged
}
