package inspect

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"kilntrace/internal/frontend/render"
)

// WriteReport writes report as text for a terminal.
func WriteReport(output io.Writer, report *Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "capture\t%s\n", render.Escape(report.Path))
	if report.Start != 0 {
		fmt.Fprintf(table, "time\t%s to %s (%v)\n", report.Start, report.End, time.Duration(report.End-report.Start))
	}
	fmt.Fprintf(table, "link types\t%v\n", report.LinkTypes)
	fmt.Fprintf(table, "packets\t%d\n", report.PacketCount)
	if report.CutPacketCount > 0 {
		fmt.Fprintf(table, "  truncated\t%d (cut by the snapshot length; capture with tcpdump -s 0)\n", report.CutPacketCount)
	}
	writeCounts(table, "  skipped: ", report.SkippedCounts)
	if report.UnreachableCount > 0 {
		fmt.Fprintf(table, "  ICMP unreachable\t%d\n", report.UnreachableCount)
	}
	for _, port := range report.Ports {
		fmt.Fprintf(table, "  %s port %d\t%d\n", port.Transport, port.Port, port.PacketCount)
	}
	fmt.Fprintf(table, "TCP payload\t%d bytes, %d unique, %d never captured\n", report.TCPByteCount,
		report.TCPUniqueByteCount, report.TCPHoleByteCount)
	fmt.Fprintf(table, "UDP payload\t%d bytes in %s\n", report.UDPByteCount, render.FormatCount(report.DatagramCount, "datagram"))
	if report.Decoding != nil {
		writeDecoding(table, report.Decoding)
	}
	return table.Flush()
}

func writeDecoding(table io.Writer, report *DecodingReport) {
	fmt.Fprintf(table, "\npackets on described ports\t%d\n", report.PacketCount)
	fmt.Fprintf(table, "  duplicate datagrams\t%d\n", report.DuplicateCount)
	fmt.Fprintf(table, "  undecoded bytes\t%d\n", report.UndecodedByteCount)
	fmt.Fprintf(table, "  holes\t%d\n", report.HoleCount)
	writeCounts(table, "  ", report.UnitCounts)
	writeCounts(table, "  ", report.SignalCounts)
	messageCount := 0
	for _, count := range report.TypeCounts {
		messageCount += count
	}
	fmt.Fprintf(table, "messages\t%d\n", messageCount)
	writeCounts(table, "  ", report.TypeCounts)
	if len(report.Messages) > 0 {
		fmt.Fprintln(table)
	}
	for _, message := range report.Messages {
		fmt.Fprintf(table, "%s\t%s > %s\t%s\t%s\t%s\n", message.Time, message.Source, message.Destination, message.Kind,
			render.Escape(message.Type), render.FormatFields(message.Fields, nil))
	}
}

func writeCounts(table io.Writer, prefix string, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(table, "%s%s\t%d\n", prefix, render.Escape(name), counts[name])
	}
}
