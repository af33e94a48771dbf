// Package render writes answers as text for a terminal.
package render

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

// Options configures the text form. The zero value gives whole traces in UTC without color.
type Options struct {
	ObservedOnly bool           // list observed steps and gaps, and nothing that inference concluded
	Color        bool           // use ANSI colors; see SupportsColor
	Location     *time.Location // nil is UTC
}

// maxListedRanges limits the missing ranges that the text form lists.
const maxListedRanges = 40

var reasonDescriptions = map[timeline.Reason]string{
	timeline.NotCaptured: "no capture exists",
	timeline.NotFlushed:  "the agent has not delivered it",
	timeline.Unavailable: "no reachable collector served it",
	timeline.Expired:     "deleted after the retention period",
	timeline.ClockSkew:   "its clock and a peer's differ by more than 2 s",
}

// printer buffers output. The buffer keeps the first write error and returns it from Flush.
type printer struct {
	Options
	output *bufio.Writer
}

func (p *printer) printLine(format string, args ...any) {
	fmt.Fprintf(p.output, format, args...)
	p.output.WriteByte('\n')
}

// WriteAnswer writes each trace of answer as the causes of its selected failures, the paths to them, and the whole tree.
func WriteAnswer(output io.Writer, answer *trace.Answer, options Options) error {
	p := &printer{options, bufio.NewWriter(output)}
	if answer.Status == trace.Refused {
		p.printLine("%s %s", p.applyStyle(styleFailure, "REFUSED:"), Escape(answer.Reason))
		return p.output.Flush()
	}
	p.printMissing(answer.Missing)
	selected := make(map[string][]string, len(answer.Selected))
	for _, selection := range answer.Selected {
		selected[selection.Trace] = selection.Steps
	}
	err := trace.WriteChunks(p.output, answer.Traces, func(buffer []byte, start, end int) []byte {
		return appendTraces(buffer, answer.Traces[start:end], selected, options)
	})
	if err != nil {
		return err
	}
	if len(answer.Traces) == 0 {
		p.printLine("No captured message matches the query.")
	} else if !options.ObservedOnly {
		p.printLine("%s", p.applyStyle(styleDetail,
			"● captured by a tap   ○ hidden, inferred from the model [rule, confidence]   ? lost by every tap   ~ estimated time"))
	}
	p.printLine("%s, status %s, model %s", FormatCount(len(answer.Traces), "trace"),
		Escape(string(answer.Status)), Escape(answer.ModelVersion))
	return p.output.Flush()
}

// WriteMissing writes the coverage that a result lacks. It writes nothing if missing is empty.
func WriteMissing(output io.Writer, missing []trace.Missing, options Options) error {
	p := &printer{options, bufio.NewWriter(output)}
	p.printMissing(missing)
	return p.output.Flush()
}

func appendTraces(buffer []byte, traces []trace.Trace, selected map[string][]string, options Options) []byte {
	output := bytes.NewBuffer(buffer)
	p := &printer{options, bufio.NewWriter(output)}
	for index := range traces {
		current := newTracePrinter(p, &traces[index], selected[traces[index].ID])
		if options.ObservedOnly {
			current.printObserved()
		} else {
			current.printTrace()
		}
		p.printLine("")
	}
	_ = p.output.Flush() // a bytes.Buffer never fails
	return output.Bytes()
}

func (p *printer) printMissing(missing []trace.Missing) {
	if len(missing) == 0 {
		return
	}
	p.printLine("%s the result depends on %s that it did not have:",
		p.applyStyle(styleWarning, "PARTIAL:"), FormatCount(len(missing), "capture range"))
	for _, entry := range missing[:min(len(missing), maxListedRanges)] {
		reason := Escape(entry.Reason)
		if description := cmp.Or(entry.Detail, reasonDescriptions[timeline.Reason(entry.Reason)]); description != "" {
			reason += " (" + Escape(description) + ")"
		}
		p.printLine("  %s  %s  %s", Escape(entry.Host), p.formatRange(entry.Start, entry.End), reason)
	}
	if len(missing) > maxListedRanges {
		p.printLine("  and %d more; --format json lists all of them", len(missing)-maxListedRanges)
	}
	p.printLine("")
}

func (p *printer) formatRange(start, end trace.Time) string {
	return FormatTime(start, p.Location) + " to " + FormatTime(end, p.Location)
}
