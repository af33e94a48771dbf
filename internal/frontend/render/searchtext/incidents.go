package searchtext

import (
	"fmt"
	"io"
	"strings"
	"time"

	"kilntrace/internal/frontend/render"
	"kilntrace/internal/search"
	"kilntrace/internal/search/incident"
)

// maxListedNames limits the hosts or components on one line.
const maxListedNames = 8

// WriteIncidents writes one paragraph for each incident.
func WriteIncidents(output io.Writer, result *search.Incidents, options render.Options) error {
	if err := render.WriteMissing(output, result.Missing, options); err != nil {
		return err
	}
	var text strings.Builder
	for _, current := range result.Incidents {
		writeIncident(&text, &current, options.Location)
	}
	text.WriteString(formatIncidentCount(result, options.Location) + "\n")
	if len(result.Incidents) > 0 {
		text.WriteString("To see a trace, run kilntrace explain with the same source and --trace TRACE.\n")
	}
	_, err := io.WriteString(output, text.String())
	return err
}

// FormatIncidentTitle returns the hosts and the kind of current.
func FormatIncidentTitle(current *incident.Incident) string {
	return render.Escape(formatNames(current.ListHosts()) + ": " + strings.ReplaceAll(string(current.Kind), "_", " "))
}

// WriteIncident writes the paragraph of current, which is one of result.
func WriteIncident(output io.Writer, result *search.Incidents, current *incident.Incident, options render.Options) error {
	if err := render.WriteMissing(output, result.Missing, options); err != nil {
		return err
	}
	var text strings.Builder
	writeIncident(&text, current, options.Location)
	_, err := fmt.Fprintf(output, "%s1 of %s\n", text.String(), formatIncidentCount(result, options.Location))
	return err
}

func formatIncidentCount(result *search.Incidents, location *time.Location) string {
	return fmt.Sprintf("%s from %s to %s", render.FormatCount(len(result.Incidents), "incident"),
		render.FormatTime(result.Start, location), render.FormatTime(result.End, location))
}

func writeIncident(text *strings.Builder, current *incident.Incident, location *time.Location) {
	writeLine := func(label, value string) {
		if value != "" {
			fmt.Fprintf(text, "  %-11s %s\n", label, render.Escape(value))
		}
	}
	fmt.Fprintf(text, "%s, %s (confidence %.3f, id %s)\n", FormatIncidentTitle(current), render.FormatCount(int(current.FailedRequests), "failed request"),
		current.Confidence, render.Escape(current.ID))
	end := "still open"
	if current.End != nil {
		end = "for " + time.Duration(*current.End-current.Start).Round(100*time.Millisecond).String()
	}
	start := render.FormatTime(current.Start, location)
	if current.MayStartEarlier {
		start += " or earlier"
	}
	writeLine("Since", start+", "+end)
	writeLine("Components", formatNames(current.Components))
	writeLine("Evidence", strings.Join(current.Evidence, "; "))
	for _, shared := range current.Shared {
		value := shared.Value
		if shared.ValueName != "" {
			value = shared.ValueName + "(" + value + ")"
		}
		writeLine("Shared", fmt.Sprintf("at least %d of %d have %s=%s", shared.Count, current.FailedRequests, shared.Field, value))
	}
	writeLine("May follow", formatNames(current.MayFollow))
	if waiting := current.WaitingComponents; len(waiting) > 0 {
		writeLine("Waiting", formatNames(waiting)+" (a simultaneous fault of their own would look the same)")
	}
	writeLine("Affects", formatNames(current.AffectedHosts))
	writeLine("Traces", strings.Join(current.Examples, " "))
	text.WriteString("\n")
}

func formatNames(names []string) string {
	if len(names) <= maxListedNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
}
