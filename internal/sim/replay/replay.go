// Package replay feeds capture files or a looped workload to a cluster at real-time pace, with present timestamps.
// Each host has the product's live agent, whose tap reads the host's files. No packet is sent on a network.
package replay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/agent"
	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/loop"
	"kilntrace/internal/sim/workload"
)

const (
	spoolSize    = 1 << 30
	flushTimeout = time.Minute
)

// Config describes a replay.
type Config struct {
	// Directory is a capture directory, or a workload that kilnsim simulate wrote.
	Directory string
	// ModelPath, unless empty, names the model that assigns capture files to hosts. Otherwise their names do.
	ModelPath string
	// Start is the time of the earliest capture's start, or of iteration 0 of a loop. All shards need the same value.
	Start time.Time
	// Duration limits the replay. With 0, captures run to their end, and a loop for DefaultLoopDuration.
	Duration time.Duration
	// The replay runs the hosts whose index modulo ShardCount is ShardIndex.
	ShardIndex, ShardCount int
	// StoppedCount agents of all shards stop StopAfter after Start. With a StopAfter of 0 they never start.
	StoppedCount int
	StopAfter    time.Duration
	Collectors   []string
	// CredentialsDirectory holds HOST.pem for each host. It may be empty on loopback.
	CredentialsDirectory string
	Logger               *slog.Logger
}

// Report shows whether the machine kept up with its shard.
type Report struct {
	HostCount, PacketCount int
	Duration               time.Duration
	// MaxDelay is the longest time by which an agent was late in reading its tap.
	MaxDelay time.Duration
	// TimeShift was added to the times of capture files. It is 0 for a loop.
	TimeShift time.Duration
}

func (r Report) String() string {
	text := fmt.Sprintf("%d hosts, %.0f packets/s; a tap was read at most %v late",
		r.HostCount, float64(r.PacketCount)/max(r.Duration, 1).Seconds(), r.MaxDelay.Round(time.Millisecond))
	if r.TimeShift != 0 {
		text += fmt.Sprintf("; packet times were shifted by %v", r.TimeShift)
	}
	return text
}

// source is the stored traffic of a site.
type source struct {
	hosts       []string
	getDuration func(host string) time.Duration // from Config.Start to the end of the host's replay
	openReader  func(host string) (batchReader, error)
}

// Run replays the hosts of a shard, and returns once all their segments are acknowledged.
func Run(ctx context.Context, config Config) (Report, error) {
	if directory := filepath.Join(config.Directory, workload.LoopDirectory); isDirectory(directory) {
		return config.replayLoop(ctx, directory)
	}
	if directory := filepath.Join(config.Directory, workload.CaptureDirectory); isDirectory(directory) {
		return config.replayCaptureDirectory(ctx, directory)
	}
	return config.replayCaptureDirectory(ctx, config.Directory)
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func (c *Config) runAgents(ctx context.Context, traffic source) (report Report, err error) {
	durations, err := c.listDurations(traffic)
	if err != nil {
		return report, err
	}
	spoolRoot, err := os.MkdirTemp("", "kilnsim-")
	if err != nil {
		return report, err
	}
	defer os.RemoveAll(spoolRoot)
	group, groupContext := errgroup.WithContext(ctx)
	var taps []*pacedTap
	for host, duration := range durations {
		tap := &pacedTap{}
		report.Duration = max(report.Duration, duration)
		taps = append(taps, tap)
		group.Go(func() (err error) {
			if tap.batchReader, err = traffic.openReader(host); err != nil {
				return err
			}
			defer tap.Close()
			if err := c.runAgent(groupContext, host, tap, duration, filepath.Join(spoolRoot, host)); err != nil {
				return fmt.Errorf("host %s: %w", host, err)
			}
			return nil
		})
	}
	err = cmp.Or(group.Wait(), ctx.Err())
	for _, tap := range taps {
		report.HostCount++
		report.PacketCount += tap.packetCount
		report.MaxDelay = max(report.MaxDelay, tap.maxDelay)
	}
	return report, err
}

// listDurations returns the time for which each agent of the shard runs.
func (c *Config) listDurations(traffic source) (map[string]time.Duration, error) {
	hosts := traffic.hosts
	switch {
	case c.ShardIndex < 0 || c.ShardIndex >= c.ShardCount:
		return nil, input.Errorf("shard index %d is outside the range 0 to %d", c.ShardIndex, c.ShardCount-1)
	case c.StoppedCount < 0 || c.StoppedCount > len(hosts):
		return nil, input.Errorf("cannot stop %d agents of %d", c.StoppedCount, len(hosts))
	case c.Duration < 0 || c.StopAfter < 0:
		return nil, input.Errorf("duration %v and stop time %v must not be negative", c.Duration, c.StopAfter)
	}
	stopped := loop.SelectHosts(hosts, c.StoppedCount)
	durations := map[string]time.Duration{}
	for index := c.ShardIndex; index < len(hosts); index += c.ShardCount {
		if !slices.Contains(stopped, hosts[index]) {
			durations[hosts[index]] = traffic.getDuration(hosts[index])
		} else if c.StopAfter > 0 {
			durations[hosts[index]] = min(c.StopAfter, traffic.getDuration(hosts[index]))
		}
	}
	return durations, nil
}

func (c *Config) newUploader(host string) (*api.Uploader, error) {
	var path string
	if c.CredentialsDirectory != "" {
		path = filepath.Join(c.CredentialsDirectory, host+".pem")
	}
	identity, err := credentials.Load(path)
	if err != nil {
		return nil, err
	}
	return api.NewUploader(c.Collectors, identity)
}

func (c *Config) runAgent(ctx context.Context, host string, tap capture.Tap, duration time.Duration, spoolDirectory string) error {
	uploader, err := c.newUploader(host)
	if err != nil {
		return err
	}
	defer uploader.Close()
	directory, err := spool.LockDirectory(spoolDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	logger := c.Logger.With("host", host)
	segments, err := spool.Open(directory, spool.Options{Host: host, MaxSize: spoolSize, Logger: logger})
	if err != nil {
		return err
	}
	defer segments.Close()
	if delay := time.Since(c.Start); delay > 0 {
		return input.Errorf("the agent was ready %v after the start time %s; choose a later one",
			delay.Round(time.Millisecond), c.Start.Format(time.RFC3339))
	}
	ctx, cancel := context.WithDeadline(ctx, c.Start.Add(duration))
	defer cancel()
	err = agent.Capture(ctx, agent.CaptureConfig{
		Config: agent.Config{Host: host, Uploader: uploader, Logger: logger}, Tap: tap, Spool: segments, FlushTimeout: flushTimeout,
	})
	if pendingCount := segments.GetBacklog().SegmentCount; err == nil && pendingCount > 0 {
		return fmt.Errorf("%d segments were not acknowledged within %v of the end", pendingCount, flushTimeout)
	}
	return err
}
