package repair

import (
	"context"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/store"
)

const (
	// scrubBytesPerSecond verifies 8 TB within the default retention period.
	scrubBytesPerSecond = 32 << 20
	// minScrubCharge is the least that a record counts as. It bounds the processor time for those of idle hosts.
	minScrubCharge = 8 << 10
	// The pause between passes is scrubPauseFactor times the length of a pass, within these bounds.
	minScrubPause    = 3 * time.Second
	maxScrubPause    = time.Hour
	scrubPauseFactor = 20
)

// RunScrubber reads every record periodically. The store drops those that fail their checksum, and
// the count in this collector's heartbeat makes the other collectors replace them.
func (s *Service) RunScrubber(ctx context.Context) {
	for pause := minScrubPause; wait.Sleep(ctx, pause); {
		start := time.Now()
		for _, id := range s.replica.ListPartitions() {
			err := s.scrubPartition(ctx, id)
			if ctx.Err() != nil {
				return
			} else if err != nil {
				s.cluster.Logger.Error("cannot scrub partition", "partition", id, "error", err)
			}
		}
		pause = min(max(minScrubPause, scrubPauseFactor*time.Since(start)), maxScrubPause)
	}
}

func (s *Service) scrubPartition(ctx context.Context, id store.PartitionID) error {
	entries, err := s.listEntries(ctx, id)
	if err != nil {
		return err
	}
	return s.replica.ReadBatches(entries, func(records []store.Record) error {
		size := 0
		for _, record := range records {
			size += len(record.Data)
		}
		s.scrubbedBytes.Add(float64(size))
		wait.Sleep(ctx, time.Duration(max(size, len(records)*minScrubCharge))*time.Second/scrubBytesPerSecond)
		return ctx.Err()
	})
}
