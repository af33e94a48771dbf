package drift

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"kilntrace/internal/frontend/drift/payload"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/frontend/render/describe"
)

// WriteReport writes r as tables. It marks each finding with "!".
func WriteReport(output io.Writer, r *Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	marks := map[bool]string{true: "!"}
	writeHeader := func(rowCount int, title, columns string) {
		if rowCount == 0 {
			fmt.Fprintf(table, "\n%s: none\n", title)
		} else {
			fmt.Fprintf(table, "\n%s\n\t%s\n", title, columns)
		}
	}
	fmt.Fprintf(table, "model %s: %s; %d of %s unexplained\n", r.ModelVersion,
		render.FormatCount(r.FindingCount, "finding"), r.UnexplainedCount, render.FormatCount(r.CheckedCount, "message"))
	writeHeader(len(r.Faults), "Faults of captures or deployment", "HOSTS\tCAUSE")
	for _, row := range r.Faults {
		fmt.Fprintf(table, "!\t%s\t%s\n", render.Escape(formatHosts(row.Hosts)), render.Escape(row.Description))
	}
	writeHeader(len(r.Flows), "Unexplained traffic", "FROM\tTYPE\tTO\tUNEXPLAINED\tEXAMPLE (explain --trace)")
	for _, row := range r.Flows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d of %d\t%s\n", marks[row.IsFinding],
			render.Escape(row.From), render.Escape(row.Type), render.Escape(row.To), row.UnexplainedCount, row.CheckedCount, row.Example)
	}
	writeHeader(len(r.Hosts), "Undescribed traffic", "HOST\tPACKETS\tUNKNOWN COMPONENT\tUNKNOWN ADDRESS\tUNKNOWN TYPE\tUNDECODED BYTES")
	for _, row := range r.Hosts {
		fmt.Fprintf(table, "!\t%s\t%d\t%d\t%d\t%d\t%d\n", render.Escape(row.Host),
			row.PacketCount, row.UnknownComponentCount, row.UnknownPeerCount, row.UnknownTypeCount, row.UndecodedByteCount)
	}
	writeHeader(len(r.Copies), "Fields that are no longer copies", "RULE\tFIELD\tCOPY OF\tMISMATCHES")
	for _, row := range r.Copies {
		fmt.Fprintf(table, "!\t%s\t%s\t%s\t%d of %d\n", render.Escape(row.Rule), render.Escape(row.Field),
			render.Escape(row.Source), row.MismatchCount, row.SampleCount)
	}
	writeHeader(len(r.Delays), "Measured delays", "RULE\tTYPE\tSAMPLES\tPROFILED MEDIAN\tCAPTURED MEDIAN\tRATIO")
	for _, row := range r.Delays {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\t%.2f\n", marks[row.IsFinding], render.Escape(row.Rule),
			render.Escape(row.Type), row.SampleCount,
			describe.FormatDuration(row.ProfiledMedian), describe.FormatDuration(row.CapturedMedian),
			float64(row.CapturedMedian)/float64(row.ProfiledMedian))
	}
	writeProposals(table, "Proposed fields: handlers copy these bytes, so describing them in protocol.yaml improves the answers", r.Proposals)
	if len(r.HostsWithoutPackets) > 0 {
		fmt.Fprintf(table, "\nHosts without packets in the sample: %s\n", render.Escape(strings.Join(r.HostsWithoutPackets, ", ")))
	}
	return table.Flush()
}

// maxListedHosts limits the hosts in one row of a table.
const maxListedHosts = 3

func formatHosts(hosts []string) string {
	if len(hosts) <= maxListedHosts {
		return strings.Join(hosts, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(hosts[:maxListedHosts-1], ", "), len(hosts)-maxListedHosts+1)
}

func writeProposals(table io.Writer, title string, proposals []payload.Proposal) {
	if len(proposals) == 0 {
		return
	}
	fmt.Fprintf(table, "\n%s\n\tMESSAGE\tFIELD\n", title)
	var traceFields []string
	for _, proposal := range proposals {
		for _, location := range proposal.Locations {
			fmt.Fprintf(table, "\t%s\t{name: %s, offset: %d, size: %d}\n", render.Escape(location.Type),
				render.Escape(proposal.Name), location.Offset, location.Size)
		}
		if proposal.IsTraceWide && !proposal.IsDescribed {
			traceFields = append(traceFields, proposal.Name)
		}
	}
	if len(traceFields) > 0 {
		fmt.Fprintf(table, "  and in structure.yaml: trace_fields: [%s]\n", strings.Join(traceFields, ", "))
	}
}
