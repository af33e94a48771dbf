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

	"kilntrace/internal/capture"
	"kilntrace/internal/input"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/wait"
)

const (
	// copyCount is the number of copies that a cluster of at least this size keeps.
	copyCount = 3
	// indexDelay is the time after an import by which collectors have started to index it.
	indexDelay = 6 * time.Second
	// A cluster has finished its background work once it uses less than idleCPUTime in idleInterval.
	idleInterval = 300 * time.Millisecond
	idleCPUTime  = 20 * time.Millisecond
)

// IngestReport describes the import of a workload's captures.
type IngestReport struct {
	PacketCount int           `json:"packet_count"`
	Elapsed     time.Duration `json:"elapsed_ns"`
	// CollectorCPUTime is summed over the collectors, and includes the work that follows the acknowledgements.
	CollectorCPUTime time.Duration `json:"collector_cpu_ns"`
	StoredBytes      int64         `json:"stored_bytes"`    // of one copy
	CompressedBytes  int64         `json:"pcap_zstd_bytes"` // of the capture files at zstd's default level
}

func measureIngest(ctx context.Context, cluster *testbed.Cluster, captureDirectory string) (report IngestReport, err error) {
	startCPUTime, start := sumCPUTime(cluster), time.Now()
	if err := cluster.ImportCaptures(ctx, captureDirectory); err != nil {
		return report, err
	}
	report.Elapsed = time.Since(start)
	wait.Sleep(ctx, indexDelay)
	err = testbed.WaitUntil(ctx, func(ctx context.Context) error {
		before := sumCPUTime(cluster)
		wait.Sleep(ctx, idleInterval)
		if used := sumCPUTime(cluster) - before; used > idleCPUTime*time.Duration(len(cluster.Collectors)) {
			return fmt.Errorf("after the import the collectors still use %v of CPU time in %v", used, idleInterval)
		}
		return nil
	})
	if err != nil {
		return report, err
	}
	report.CollectorCPUTime = sumCPUTime(cluster) - startCPUTime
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
