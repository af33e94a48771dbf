// Package searchtext prints the results of package search.
package searchtext

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"kilntrace/internal/frontend/render"
	"kilntrace/internal/search"
	"kilntrace/internal/search/index"
)

// maxSummaryCounts limits the counts in each summary line of the text form.
const maxSummaryCounts = 6

var durationLabels = map[string]string{
	index.Timeout.String():    "reply after",
	index.Unanswered.String(): "no reply in",
	index.Stopped.String():    "period",
}

// WriteResult writes one line per finding, then the counts of the whole window.
func WriteResult(output io.Writer, result *search.Result, options render.Options) error {
	if err := render.WriteMissing(output, result.Missing, options); err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(result.Findings) > 0 {
		fmt.Fprintln(table, "TIME\tKIND\tTYPE\tFROM\tTO\tTRACE\tDETAILS")
		for _, finding := range result.Findings {
			fmt.Fprintln(table, formatFinding(finding, options.Location))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(table, "%d of %s from %s to %s\n", len(result.Findings), render.FormatCount(int(result.Total), "finding"),
		render.FormatTime(result.Start, options.Location), render.FormatTime(result.End, options.Location))
	writeCounts(table, "By type", result.Types, func(entry search.TypeCount) string {
		return strings.TrimSpace(fmt.Sprint(entry.Type, " ", entry.Kind, " ", entry.Count))
	})
	writeCounts(table, "By component", result.Components, func(entry search.ComponentCount) string { return fmt.Sprint(entry.Component, " ", entry.Count) })
	return table.Flush()
}

func formatFinding(finding search.Finding, location *time.Location) string {
	details := render.FormatFields(finding.Fields, finding.ValueNames)
	if finding.ConnectionError != "" {
		details = strings.TrimSpace(fmt.Sprintf("%s (%s)", details, finding.ConnectionError))
	} else if finding.DurationNS > 0 {
		details = strings.TrimSpace(fmt.Sprintf("%s (%s %s)", details, durationLabels[finding.Kind], time.Duration(finding.DurationNS).Round(100*time.Microsecond)))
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
