// Package render writes answers as text for a terminal.
package render

import (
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

// printer appends text to a buffer. The lines of steps, which are nearly all of a large answer, allocate nothing.
type printer struct {
	Options
	buffer []byte
}

func (p *printer) printLine(format string, args ...any) {
	p.buffer = append(fmt.Appendf(p.buffer, format, args...), '\n')
}

func (p *printer) printStrings(texts ...string) { p.buffer = appendStrings(p.buffer, texts...) }

// printWord prints a space and word in a style, unless word is empty.
func (p *printer) printWord(s style, word string) {
	if word != "" {
		p.printStrings(" ", p.applyStyle(s, word))
	}
}

// WriteAnswer writes each trace of answer as the causes of its selected failures, the paths to them, and the whole tree.
func WriteAnswer(output io.Writer, answer *trace.Answer, options Options) error {
	selected := make(map[string][]string, len(answer.Selected))
	for _, selection := range answer.Selected {
		selected[selection.Trace] = selection.Steps
	}
	return trace.WriteChunks(output, answer.Traces, func(buffer []byte, start, end int) []byte {
		p := &printer{options, buffer}
		if start == 0 {
			p.printMissing(answer.Missing)
		}
		for index := start; index < end; index++ {
			newTracePrinter(p, &answer.Traces[index], selected[answer.Traces[index].ID]).printAll()
		}
		if end == len(answer.Traces) {
			p.printStatus(answer)
		}
		return p.buffer
	})
}

func (p *printer) printStatus(answer *trace.Answer) {
	if answer.Status == trace.Refused {
		p.printLine("%s %s", p.applyStyle(styleFailure, "REFUSED:"), Escape(answer.Reason))
		return
	}
	if len(answer.Traces) == 0 {
		p.printLine("No captured message matches the query.")
	} else if !p.ObservedOnly {
		p.printLine("%s", p.applyStyle(styleDetail,
			"● captured by a tap   ○ hidden, inferred from the model [rule, confidence]   ? lost by every tap   ~ estimated time"))
	}
	p.printLine("%s, status %s, model %s", FormatCount(len(answer.Traces), "trace"),
		Escape(string(answer.Status)), Escape(answer.ModelVersion))
}

// WriteMissing writes the coverage that a result lacks. It writes nothing if missing is empty.
func WriteMissing(output io.Writer, missing []trace.Missing, options Options) error {
	p := &printer{Options: options}
	p.printMissing(missing)
	_, err := output.Write(p.buffer)
	return err
}

func (p *printer) printMissing(missing []trace.Missing) {
	if len(missing) == 0 {
		return
	}
	p.printLine("%s the result depends on %s that it did not have or could not read:",
		p.applyStyle(styleWarning, "PARTIAL:"), FormatCount(len(missing), "capture range"))
	groups := groupMissing(missing)
	for _, group := range groups[:min(len(groups), maxListedRanges)] {
		reason := Escape(group.Reason)
		if description := cmp.Or(group.Detail, reasonDescriptions[timeline.Reason(group.Reason)]); description != "" {
			reason += " (" + Escape(description) + ")"
		}
		if group.rangeCount > 1 {
			reason += ", in " + FormatCount(group.rangeCount, "range")
		}
		p.printLine("  %s  %s  %s", Escape(group.Host), p.formatRange(group.Start, group.End), reason)
	}
	if len(groups) > maxListedRanges {
		p.printLine("  and more; --format json lists all of them")
	}
	p.printLine("")
}

// missingGroup extends from the first to the last of the ranges that share a host, a reason and a detail.
type missingGroup struct {
	trace.Missing
	rangeCount int
}

// groupMissing returns the groups in the order of their first ranges.
func groupMissing(missing []trace.Missing) (groups []missingGroup) {
	indexes := map[trace.Missing]int{}
	for _, entry := range missing {
		key := trace.Missing{Host: entry.Host, Reason: entry.Reason, Detail: entry.Detail}
		if _, found := indexes[key]; !found {
			indexes[key] = len(groups)
			groups = append(groups, missingGroup{Missing: entry})
		}
		group := &groups[indexes[key]]
		group.Start, group.End = min(group.Start, entry.Start), max(group.End, entry.End)
		group.rangeCount++
	}
	return groups
}

func (p *printer) formatRange(start, end trace.Time) string {
	return FormatTime(start, p.Location) + " to " + FormatTime(end, p.Location)
}
