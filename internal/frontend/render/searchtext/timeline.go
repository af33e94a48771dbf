package searchtext

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/search"
)

// WriteTimeline writes one line for each call or event that the component received, with its reply.
func WriteTimeline(output io.Writer, result *search.Timeline, options render.Options) error {
	if err := render.WriteMissing(output, result.Missing, options); err != nil {
		return err
	}
	type line struct {
		time trace.Time
		text string
	}
	var lines []line
	for _, request := range result.Requests {
		for index, step := range request.Steps {
			if index == 0 || step.To == result.Component && step.Kind != trace.KindReply {
				lines = append(lines,
					line{step.SendTime, fmt.Sprintf("%s\t%s\t%s\t%s\t%s", render.FormatTime(step.SendTime, options.Location),
						render.Escape(request.Trace), render.Escape(step.From), formatStep(step), formatReply(step, request.Steps))})
			}
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.time, b.time) })
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tTRACE\tFROM\tREQUEST\tRESULT")
	for _, current := range lines {
		fmt.Fprintln(table, current.text)
	}
	fmt.Fprintf(table, "\n%s through %s (● observed, ○ inferred).\nRelated, not causal: no message links one to another.\n",
		render.FormatCount(len(result.Requests), "request"), render.Escape(result.Component))
	if moves := result.PossibleMoves; len(moves) > 0 {
		fmt.Fprintf(table, "Requests on a host that the deployment does not list for it may be absent from %s to %s; a shorter window shows them.\n",
			render.FormatTime(moves[0].Start, options.Location), render.FormatTime(moves[len(moves)-1].End, options.Location))
	}
	return table.Flush()
}

func formatStep(step trace.Step) string {
	marker := "● "
	if step.Label == trace.Inferred {
		marker = "○ "
	}
	return strings.TrimSpace(marker + render.Escape(step.Type) + " " + render.FormatFields(step.Fields, step.ValueNames))
}

func formatReply(call trace.Step, steps []trace.Step) string {
	for _, reply := range steps {
		if reply.Kind == trace.KindReply && reply.Parent != nil && *reply.Parent == call.ID {
			text := fmt.Sprint(formatStep(reply), " after ", time.Duration(reply.SendTime-call.SendTime).Round(10*time.Microsecond))
			if reply.Failure || call.Failure {
				text += " ✗ " + render.Escape(cmp.Or(call.Outcome, "failure"))
			}
			return text
		}
	}
	return render.Escape(cmp.Or(call.Outcome, "-"))
}
