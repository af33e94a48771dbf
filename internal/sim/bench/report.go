package bench

import (
	"fmt"
	"strings"
	"time"

	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/score"
)

// Report is the result of a benchmark.
type Report struct {
	ModelBuildTime  time.Duration `json:"model_build_ns"`
	Ingest          IngestReport  `json:"ingest"`
	PresolvedImport ImportCost    `json:"presolved_import,omitzero"` // into collectors with the default settings
	Files           []FileReport  `json:"files"`
	TimelyCause     score.Ratio   `json:"timely_stated_cause"`         // see load.Report
	CollectorMemory int64         `json:"collector_peak_memory_bytes"` // of the largest collector
}

// FileReport compares a cluster's answers to one query file with those of restarted collectors and of capture files.
type FileReport struct {
	File string `json:"file"`
	load.KindReport
	ColdCount          int        `json:"cold_count"`
	ColdWaits          load.Waits `json:"cold_waits"`                    // with nothing solved
	PresolvedColdWaits load.Waits `json:"presolved_cold_waits,omitzero"` // with what was solved at ingest on disk
	Offline            Cost       `json:"offline"`
	Identical          bool       `json:"identical"` // in every byte

	answers [][]byte
}

// CountViolations counts a file whose answers are not identical everywhere as one more violation.
func (r *Report) CountViolations() (count int) {
	for _, file := range r.Files {
		count += file.Accuracy.ViolationCount
		if !file.Identical {
			count++
		}
	}
	return count
}

func writeRow(text *strings.Builder, name, format string, args ...any) {
	fmt.Fprintf(text, "%-22s %s\n", name, fmt.Sprintf(format, args...))
}

func (r *FileReport) writeSummary(text *strings.Builder) {
	metrics := r.Accuracy.Metrics
	writeRow(text, r.Kind+" accuracy", "stated-cause %v, exact %v, complete %v, violations %d",
		metrics[score.StatedCause], metrics[score.Exact], metrics[score.Complete], r.Accuracy.ViolationCount)
	writeRow(text, r.Kind+" wait", "%v", r.Waits)
	if r.PresolvedColdWaits != (load.Waits{}) {
		writeRow(text, r.Kind+" wait, restart", "%v (%d queries)", r.PresolvedColdWaits, r.ColdCount)
	}
	writeRow(text, r.Kind+" wait, cold", "%v (%d queries)", r.ColdWaits, r.ColdCount)
	writeRow(text, r.Kind+" offline", "%.2f s, CPU %.2f s, %d MiB; identical to the cluster's answers: %t",
		r.Offline.Elapsed.Seconds(), r.Offline.CPUTime.Seconds(), r.Offline.PeakMemory>>20, r.Identical)
}

// String returns the accuracy for each file, and then the summary.
func (r *Report) String() string {
	text := &strings.Builder{}
	ingest := r.Ingest
	packetCount := float64(r.Ingest.PacketCount)
	for _, file := range r.Files {
		fmt.Fprintf(text, "%s\n%v\n", file.File, &file.Accuracy)
	}
	writeRow(text, "model build", "%.2f s", r.ModelBuildTime.Seconds())
	writeRow(text, "import", "%d packets in %.2f s", ingest.PacketCount, ingest.Elapsed.Seconds())
	writeRow(text, "ingest", "%.0f packets/s per collector core", packetCount/ingest.CollectorCPUTime.Seconds())
	if cost := r.PresolvedImport; cost != (ImportCost{}) {
		writeRow(text, "presolve", "CPU %.2f s beside %.2f s of ingest; import in %.2f s",
			(cost.CollectorCPUTime - ingest.CollectorCPUTime).Seconds(), ingest.CollectorCPUTime.Seconds(), cost.Elapsed.Seconds())
	}
	writeRow(text, "storage", "%.1f bytes/packet; pcap + zstd %.1f", float64(ingest.StoredBytes)/packetCount,
		float64(ingest.CompressedBytes)/packetCount)
	writeRow(text, "collector peak memory", "%d MiB", r.CollectorMemory>>20)
	for _, file := range r.Files {
		file.writeSummary(text)
	}
	writeRow(text, "timely stated cause", "%v within %v", r.TimelyCause, load.TargetWait)
	return text.String()
}
