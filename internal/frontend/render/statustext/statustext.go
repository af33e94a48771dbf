// Package statustext prints a cluster's status, models, holds and epochs as tables.
package statustext

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
)

// idleThreshold is the time without packets after which a running agent's host is reported as idle.
const idleThreshold = 5 * time.Second

// WriteStatus prints the collectors and hosts of status, with the times in location.
func WriteStatus(output io.Writer, status api.Status, location *time.Location) error {
	formatTime := func(value time.Time) string { return formatTimeIn(value, location) }
	table := newTable(output)
	catalog, model := "catalog current", "no model published"
	if !status.CatalogCurrent {
		catalog = "CATALOG NOT CURRENT (queries are refused)"
	}
	if len(status.Models) > 0 {
		model = "latest model " + status.Models[len(status.Models)-1].Version
	}
	table.addRow(fmt.Sprintf("cluster %s: %s, %s, %s", status.ClusterID, catalog, model,
		render.FormatCount(len(status.Holds), "hold")))
	table.addRow()
	table.addRow("COLLECTOR", "ID", "ZONE", "STATE", "CATALOG", "SEGMENTS", "STORED", "FREE", "REPAIR BACKLOG",
		"CORRUPT")
	storageCount := 0
	for _, collector := range status.Collectors {
		if table.addRow(formatCollector(collector)...); !collector.IsTiebreaker {
			storageCount++
		}
	}
	table.addRow()
	for _, collector := range status.Collectors {
		if collector.DiskError != "" {
			table.addRow(fmt.Sprintf("the disk of collector %s has failed: %s", collector.Address, collector.DiskError))
		}
		if collector.CatalogError != "" {
			table.addRow(fmt.Sprintf("collector %s cannot write its catalog: %s", collector.Address,
				collector.CatalogError))
		}
	}
	for _, host := range status.Hosts {
		if lost := host.Loss.Range(); !lost.IsEmpty() {
			table.addRow(fmt.Sprintf("DATA LOST: %s of host %s between %s and %s", host.Loss.Duration, host.Host,
				formatTime(time.Unix(0, lost.Start)), formatTime(time.Unix(0, lost.End))))
		}
	}
	if len(status.Hosts) == 0 {
		table.addRow("no agent has registered")
		return table.Flush()
	}
	table.addRow(fmt.Sprintf("coverage from %s to %s", formatTime(status.Start), formatTime(status.End)))
	table.addRow("HOST", "AGENT", "COVERED UNTIL", "LAST PACKET", "DROPS", "SPOOL", "COVERAGE")
	for _, host := range status.Hosts {
		table.addRow(host.Host, describeAgent(host, status.Time), formatTime(host.CoveredUntil),
			formatTime(host.LastPacket),
			host.DropCount, formatSize(host.PendingBytes), describeCoverage(host.Coverage, storageCount))
	}
	return table.Flush()
}

func formatCollector(collector api.CollectorStatus) []any {
	role := "replica"
	if collector.Leader {
		role = "leader"
	} else if collector.Voter {
		role = "voter"
	}
	cells := []any{collector.Address, collector.ID, collector.Zone, collector.State, role}
	if collector.IsTiebreaker {
		cells[2] = "(tiebreaker)"
	}
	if collector.State == api.CollectorDown || collector.IsTiebreaker {
		return append(cells, "", "", "", "", "")
	}
	return append(cells, collector.SegmentCount, formatSize(collector.StoredBytes), formatSize(collector.FreeBytes),
		collector.RepairBacklog, collector.CorruptRecords)
}

func describeAgent(host api.HostStatus, now time.Time) string {
	switch {
	case host.State == api.AgentSilent && !host.LastUpload.IsZero():
		return "silent for " + now.Sub(host.LastUpload).Round(time.Second).String()
	case host.State == api.AgentLive && host.ClockLead != 0:
		return "live, clock stepped by " + (-host.ClockLead).Round(time.Millisecond).String()
	case host.State == api.AgentLive && host.CoveredUntil.Sub(host.LastPacket) > idleThreshold:
		return "live, no traffic"
	}
	return string(host.State)
}

// describeCoverage returns the total time in each state other than fully replicated.
func describeCoverage(coverage []api.Coverage, collectorCount int) string {
	durations := map[string]time.Duration{}
	for _, part := range coverage {
		if part.State != api.Covered {
			durations[part.State] += part.End.Sub(part.Start)
		} else if part.Copies < min(placement.CopyCount, collectorCount) {
			durations["under-replicated"] += part.End.Sub(part.Start)
		}
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(durations)) {
		parts = append(parts, fmt.Sprintf("%s %s", max(time.Millisecond, durations[state].Round(time.Millisecond)),
			state))
	}
	return cmp.Or(strings.Join(parts, ", "), "complete")
}

// WriteModels prints one line per published model.
func WriteModels(output io.Writer, models []api.ModelInfo) error {
	table := newTable(output)
	table.addRow("VERSION", "APPLIES FROM", "PUBLISHED", "SIZE")
	for _, model := range models {
		table.addRow(model.Version, formatTime(model.From), formatTime(model.PublishedAt),
			formatSize(int64(model.Size)))
	}
	return table.Flush()
}

// WriteHolds prints one line per hold.
func WriteHolds(output io.Writer, holds []api.Hold) error {
	table := newTable(output)
	table.addRow("ID", "START", "END", "HOSTS", "AUTHOR", "NOTE")
	for _, hold := range holds {
		table.addRow(hold.ID, formatTime(hold.Start), formatTime(hold.End),
			cmp.Or(strings.Join(hold.Hosts, ","), "all"), hold.Author, hold.Note)
	}
	return table.Flush()
}

// maxGapRows is the number of missing ranges that WriteHoldGaps lists.
const maxGapRows = 20

// WriteHoldGaps prints the ranges of a new hold of which the cluster has no packets.
func WriteHoldGaps(output io.Writer, gaps []trace.Missing) error {
	table := newTable(output)
	table.addRow("the hold was created, but the cluster has no packets to keep, or only one copy, in " +
		render.FormatCount(len(gaps), "range") + ":")
	table.addRow("HOST", "START", "END", "REASON")
	for _, gap := range gaps[:min(len(gaps), maxGapRows)] {
		table.addRow(cmp.Or(gap.Host, "all"), formatTime(time.Unix(0, int64(gap.Start))),
			formatTime(time.Unix(0, int64(gap.End))), gap.Reason)
	}
	if len(gaps) > maxGapRows {
		table.addRow(fmt.Sprintf("and %d more; see `kilntrace status` with the same time flags", len(gaps)-maxGapRows))
	}
	return table.Flush()
}

// WriteEpochs prints one line per range of an epoch.
func WriteEpochs(output io.Writer, epochs []api.EpochInfo) error {
	table := newTable(output)
	table.addRow("HOST", "EPOCH", "START", "END")
	for _, epoch := range epochs {
		table.addRow(epoch.Host, epoch.Epoch, formatTime(epoch.Start), cmp.Or(formatTime(epoch.End), "live"))
	}
	return table.Flush()
}

type table struct{ *tabwriter.Writer }

func newTable(output io.Writer) table { return table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

// addRow escapes control characters in cells, and prints an empty cell as a dash.
func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = cmp.Or(render.Escape(fmt.Sprint(cell)), "-")
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

func formatTime(value time.Time) string { return formatTimeIn(value, time.UTC) }

func formatTimeIn(value time.Time, location *time.Location) string {
	if value.IsZero() {
		return ""
	}
	return value.In(location).Format("2006-01-02T15:04:05.000Z07:00")
}

func formatSize(size int64) string { return humanize.Bytes(uint64(max(size, 0))) }
