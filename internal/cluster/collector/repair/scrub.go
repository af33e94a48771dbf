package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/store"
)

const (
	// The scrubber reads the store once in scrubPeriod, but at least minScrubRate bytes a second.
	scrubPeriod  = 72 * time.Hour
	minScrubRate = 4 << 20
	// minScrubCharge is the least that a record counts as. It bounds the processor time for those of idle hosts.
	minScrubCharge  = 1 << 10
	recordsPerScrub = 128
	// cachedPartitionCount is how many of the newest partitions stay in the page cache, since queries are reading them.
	cachedPartitionCount = 16
	// The pause between passes is scrubPauseFactor times the length of a pass, within these bounds.
	minScrubPause    = 3 * time.Second
	maxScrubPause    = time.Hour
	scrubPauseFactor = 20

	diskCheckInterval = time.Second
)

// RunDiskChecks probes the disk until ctx ends. The heartbeat carries the result.
func (s *Service) RunDiskChecks(ctx context.Context) {
	for wait.Sleep(ctx, diskCheckInterval) {
		s.replica.CheckDisk()
	}
}

// RunScrubber reads every record periodically. The store drops those that fail their checksum, and
// the count in this collector's heartbeat makes the other collectors replace them.
func (s *Service) RunScrubber(ctx context.Context) {
	for pause := minScrubPause; wait.Sleep(ctx, pause); {
		start := time.Now()
		ids := s.replica.ListPartitions()
		first := rand.IntN(max(1, len(ids))) // so that restarts leave no partition out
		for step := range ids {
			index := (first + step) % len(ids)
			err := s.scrubPartition(ctx, ids[index], len(ids)-index <= cachedPartitionCount)
			if ctx.Err() != nil {
				return
			} else if err != nil && s.replica.GetDiskError() == nil {
				s.cluster.Logger.Error("cannot scrub partition", "partition", ids[index], "error", err)
			}
		}
		pause = min(max(minScrubPause, scrubPauseFactor*time.Since(start)), maxScrubPause)
	}
}

func (s *Service) scrubPartition(ctx context.Context, id store.PartitionID, keepsCache bool) error {
	entries, err := s.listEntries(ctx, id)
	if err != nil {
		return err
	}
	bytesPerSecond := max(minScrubRate, float64(s.replica.GetUsage().StoredBytes)/scrubPeriod.Seconds())
	for batch := range slices.Chunk(entries, recordsPerScrub) {
		if err := s.replica.Verify(batch, keepsCache); err != nil {
			return err
		}
		size := 0
		for _, entry := range batch {
			size += int(entry.Size)
		}
		s.scrubbedBytes.Add(float64(size))
		charge := float64(max(size, len(batch)*minScrubCharge))
		if !wait.Sleep(ctx, time.Duration(charge/bytesPerSecond*float64(time.Second))) {
			break
		}
	}
	return nil
}
