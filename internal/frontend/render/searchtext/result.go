// Package searchtext prints the results of package search.
package searchtext

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/search"
	"kilntrace/internal/search/index"
)

// maxSummaryCounts limits the counts in each summary line of the text form.
const maxSummaryCounts = 6

// maxListedCauses limits the table of causes.
const maxListedCauses = 10

var durationLabels = map[string]string{
	index.Timeout.String():    "reply after",
	index.Unanswered.String(): "no reply for at least",
	index.Slow.String():       "reply after",
	index.Stopped.String():    "period",
}

// WriteResult writes one line per finding, then the counts of the whole window.
func WriteResult(output io.Writer, result *search.Result, options render.Options) error {
	if err := render.WriteMissing(output, result.Missing, options); err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeFindings(table, result.Findings, options.Location)
	fmt.Fprintf(table, "%d of %s from %s to %s\n", len(result.Findings), render.FormatCount(int(result.Total), "finding"),
		render.FormatTime(result.Start, options.Location), render.FormatTime(result.End, options.Location))
	for _, part := range result.Models {
		fmt.Fprintf(table, "Model %s from %s\n", render.Escape(part.Version), render.FormatTime(part.Start, options.Location))
	}
	writeCounts(table, "By type", result.Types, func(entry search.TypeCount) string {
		return strings.TrimSpace(fmt.Sprint(entry.Type, " ", entry.Kind, " ", entry.Count))
	})
	writeCounts(table, "By component", result.Components, func(entry search.ComponentCount) string {
		return fmt.Sprint(entry.Component, " ", entry.Count)
	})
	writeCauses(table, result.Causes, options.Location)
	return table.Flush()
}

// WritePreview writes the findings of a result whose index is still being built, if it has any.
func WritePreview(output io.Writer, result *search.Result, location *time.Location) error {
	if len(result.Findings) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeFindings(table, result.Findings, location)
	fmt.Fprint(table, "These first findings are provisional. The whole result follows once the captures are indexed.\n\n")
	return table.Flush()
}

func writeFindings(table io.Writer, findings []search.Finding, location *time.Location) {
	if len(findings) == 0 {
		return
	}
	fmt.Fprintln(table, "TIME\tKIND\tTYPE\tFROM\tTO\tTRACE\tDETAILS")
	for _, finding := range findings {
		fmt.Fprintln(table, formatFinding(finding, location))
	}
	fmt.Fprintln(table)
}

func writeCauses(table io.Writer, causes []search.CauseCount, location *time.Location) {
	if len(causes) > 0 {
		fmt.Fprintln(table, "\nFINDINGS\tCAUSE\tCOMPONENT\tFIRST\tLAST\tEXAMPLE")
	}
	for _, entry := range causes[:min(len(causes), maxListedCauses)] {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\n", entry.Count, formatCause(entry.Cause), render.Escape(cmp.Or(entry.Component, "-")),
			render.FormatTime(entry.First, location), render.FormatTime(entry.Last, location), render.Escape(entry.Example))
	}
	if len(causes) > maxListedCauses {
		fmt.Fprintln(table, "More causes: --format json")
	}
}

func formatCause(cause search.Cause) string {
	name := render.Escape(cmp.Or(cause.Type, trace.UnknownType))
	if cause.Outcome != index.OutcomeNames[index.FailureMessage] {
		name += " " + render.Escape(cause.Outcome)
	}
	if cause.Unresolved {
		return "unresolved, at or before " + name
	}
	return name
}

func formatFinding(finding search.Finding, location *time.Location) string {
	details := render.FormatFields(finding.Fields, finding.ValueNames)
	if finding.ConnectionError != "" {
		details = strings.TrimSpace(fmt.Sprintf("%s (%s)", details, finding.ConnectionError))
	} else if finding.DurationNS > 0 {
		details = strings.TrimSpace(fmt.Sprintf("%s (%s %s)", details, durationLabels[finding.Kind],
			time.Duration(finding.DurationNS).Round(100*time.Microsecond)))
	}
	if finding.Possible {
		details = strings.TrimSpace(details + " (possible: the captures do not decide it)")
	}
	cause := finding.Cause
	if cause != nil && (cause.Unresolved ||
		(cause.Type != finding.Type || cause.Outcome == "failure" && cause.Component != finding.From) && cause.Type != "") {
		details = strings.TrimSpace(fmt.Sprintf("%s (cause: %s of %s, %s)",
			details, formatCause(cause.Cause), render.Escape(cause.Component), render.Escape(cause.Label)))
	}
	cells := []string{render.FormatTime(finding.Time, location)}
	for _, text := range []string{finding.Kind, finding.Type, finding.From, finding.To, finding.Trace} {
		cells = append(cells, render.Escape(cmp.Or(text, "-")))
	}
	return strings.Join(append(cells, details), "\t")
}

func writeCounts[Entry any](output io.Writer, title string, entries []Entry, formatEntry func(Entry) string) {
	var texts []string
	for _, entry := range entries[:min(len(entries), maxSummaryCounts)] {
		texts = append(texts, render.Escape(formatEntry(entry)))
	}
	if len(entries) > maxSummaryCounts {
		texts = append(texts, "...")
	}
	if len(texts) > 0 {
		fmt.Fprintf(output, "%s: %s\n", title, strings.Join(texts, ", "))
	}
}
