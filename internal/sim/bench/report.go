package bench

import (
	"fmt"
	"strings"
	"time"

	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/workload"
)

// Report is the result of a benchmark.
type Report struct {
	ModelBuildTime  time.Duration `json:"model_build_ns"`
	Ingest          IngestReport  `json:"ingest"`
	Files           []FileReport  `json:"files"`
	CollectorMemory int64         `json:"collector_peak_memory_bytes"` // of the largest collector
}

// QueryReport describes a cluster's answers to one query file.
type QueryReport struct {
	File     string       `json:"file"`
	Waits    load.Waits   `json:"waits"`
	Accuracy score.Report `json:"accuracy"`

	queries, answers [][]byte
}

// FileReport compares a QueryReport with the same queries on restarted collectors and on capture files.
type FileReport struct {
	QueryReport
	ColdCount int        `json:"cold_count"`
	ColdWaits load.Waits `json:"cold_waits"`
	Offline   Cost       `json:"offline"`
	Identical bool       `json:"identical"` // in every byte
}

// QueryReports are the reports of a workload's query files.
type QueryReports []QueryReport

// CountViolations returns the number of violations in the answers.
func (r QueryReports) CountViolations() (count int) {
	for _, report := range r {
		count += report.Accuracy.ViolationCount
	}
	return count
}

func (r QueryReports) String() string {
	var text strings.Builder
	for _, report := range r {
		report.writeSummary(&text)
	}
	return text.String()
}

// CountViolations counts a file whose answers are not identical everywhere as one more violation.
func (r *Report) CountViolations() (count int) {
	for _, file := range r.Files {
		if count += file.Accuracy.ViolationCount; !file.Identical {
			count++
		}
	}
	return count
}

func writeRow(text *strings.Builder, name, format string, args ...any) {
	fmt.Fprintf(text, "%-22s %s\n", name, fmt.Sprintf(format, args...))
}

func (r *QueryReport) getKind() string {
	if r.File == workload.WindowQueriesFile {
		return load.Window
	}
	return load.Failure
}

func (r *QueryReport) writeSummary(text *strings.Builder) {
	metrics := r.Accuracy.Metrics
	writeRow(text, r.getKind()+" accuracy", "root-cause %v, exact %v, complete %v, violations %d",
		metrics[score.RootCause], metrics[score.Exact], metrics[score.Complete], r.Accuracy.ViolationCount)
	writeRow(text, r.getKind()+" wait", "%v", r.Waits)
}

// String returns the accuracy for each file, and then the summary.
func (r *Report) String() string {
	text, ingest, packetCount := &strings.Builder{}, r.Ingest, float64(r.Ingest.PacketCount)
	for _, file := range r.Files {
		fmt.Fprintf(text, "%s\n%v\n", file.File, &file.Accuracy)
	}
	writeRow(text, "model build", "%.2f s", r.ModelBuildTime.Seconds())
	writeRow(text, "import", "%d packets in %.2f s", ingest.PacketCount, ingest.Elapsed.Seconds())
	writeRow(text, "ingest", "%.0f packets/s per collector core", packetCount/ingest.CollectorCPUTime.Seconds())
	writeRow(text, "storage", "%.1f bytes/packet; pcap + zstd %.1f", float64(ingest.StoredBytes)/packetCount, float64(ingest.CompressedBytes)/packetCount)
	writeRow(text, "collector peak memory", "%d MiB", r.CollectorMemory>>20)
	for _, file := range r.Files {
		file.writeSummary(text)
		writeRow(text, file.getKind()+" wait, cold", "%v (%d queries)", file.ColdWaits, file.ColdCount)
		writeRow(text, file.getKind()+" offline", "%.2f s, CPU %.2f s, %d MiB; identical to the cluster's answers: %t",
			file.Offline.Elapsed.Seconds(), file.Offline.CPUTime.Seconds(), file.Offline.PeakMemory>>20, file.Identical)
	}
	return text.String()
}
