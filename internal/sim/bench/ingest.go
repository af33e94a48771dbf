package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/testbed"
)

const (
	// copyCount is the number of copies that a cluster of at least this size keeps.
	copyCount = 3
	// indexDelay is the time after an import by which collectors have started to index it.
	indexDelay = 6 * time.Second
	// A cluster has finished its background work once it uses less than idleCPUTime in idleInterval.
	idleInterval = 300 * time.Millisecond
	idleCPUTime  = 20 * time.Millisecond
	idleTimeout  = 10 * time.Minute
)

// ImportCost is what the import of a workload's captures took.
type ImportCost struct {
	Elapsed time.Duration `json:"elapsed_ns"` // until the last acknowledgement
	// CollectorCPUTime is summed over the collectors, and includes the work that follows the acknowledgements.
	CollectorCPUTime time.Duration `json:"collector_cpu_ns"`
}

// IngestReport describes an import into collectors that do not solve at ingest.
type IngestReport struct {
	ImportCost
	PacketCount     int   `json:"packet_count"`
	StoredBytes     int64 `json:"stored_bytes"`    // of one copy
	CompressedBytes int64 `json:"pcap_zstd_bytes"` // of the capture files at zstd's default level
}

// measureImport imports the captures, and waits until the collectors are idle.
func measureImport(ctx context.Context, cluster *testbed.Cluster, captureDirectory string) (ImportCost, error) {
	startCPUTime := sumCPUTime(cluster)
	start := time.Now()
	if err := cluster.ImportCaptures(ctx, captureDirectory); err != nil {
		return ImportCost{}, err
	}
	elapsed := time.Since(start)
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	for wait.Sleep(ctx, indexDelay); ; {
		before := sumCPUTime(cluster)
		if !wait.Sleep(ctx, idleInterval) {
			return ImportCost{}, fmt.Errorf("wait for the collectors to become idle after the import: %w", ctx.Err())
		}
		if after := sumCPUTime(cluster); after-before <= idleCPUTime*time.Duration(len(cluster.Collectors)) {
			return ImportCost{elapsed, after - startCPUTime}, nil
		}
	}
}

func measureIngest(ctx context.Context, cluster *testbed.Cluster, captureDirectory string) (report IngestReport, err error) {
	if report.ImportCost, err = measureImport(ctx, cluster, captureDirectory); err != nil {
		return report, err
	}
	status, err := cluster.Collectors[0].Client.GetStatus(ctx, time.Time{}, time.Time{})
	if err != nil {
		return report, err
	}
	for _, collector := range status.Collectors {
		report.StoredBytes += collector.StoredBytes / int64(min(copyCount, len(status.Collectors)))
	}
	err = filepath.WalkDir(captureDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return report.addCaptureFile(path)
	})
	return report, err
}

func sumCPUTime(cluster *testbed.Cluster) (total time.Duration) {
	for _, collector := range cluster.Collectors {
		total += collector.ReadUsage().CPUTime
	}
	return total
}

type byteCounter struct{ count *int64 }

func (c byteCounter) Write(data []byte) (int, error) {
	*c.count += int64(len(data))
	return len(data), nil
}

func (r *IngestReport) addCaptureFile(path string) error {
	recording, err := capture.OpenRecording(path)
	if err != nil {
		return err
	}
	defer recording.Close()
	r.PacketCount += recording.PacketCount()
	file, err := input.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	compressor, err := zstd.NewWriter(byteCounter{&r.CompressedBytes})
	if err != nil {
		return err
	}
	_, err = io.Copy(compressor, file)
	return errors.Join(err, compressor.Close())
}
