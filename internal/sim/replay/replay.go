// Package replay feeds the captures of a simulated workload to a cluster at real-time pace, with present
// timestamps. Each host has the product's live agent, whose tap reads the capture file. No packet is sent
// on a network.
package replay

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/agent"
	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload"
)

const (
	spoolSize    = 1 << 30
	flushTimeout = time.Minute
)

// Config describes a replay.
type Config struct {
	CaptureDirectory string
	// Start is the time to which the start of the captures is moved. Machines that each replay some of the
	// hosts need the same value.
	Start      time.Time
	Collectors []string
	// CredentialsDirectory holds HOST.pem for each host. It may be empty on loopback.
	CredentialsDirectory string
	Logger               *slog.Logger
}

// Run replays every capture, and returns nil once all segments are acknowledged.
func Run(ctx context.Context, config Config) error {
	captures, err := capture.OpenDirectory(config.CaptureDirectory)
	if err != nil {
		return err
	}
	defer captures.Close()
	spoolRoot, err := os.MkdirTemp("", "kilnsim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(spoolRoot)
	group, groupContext := errgroup.WithContext(ctx)
	for _, host := range captures.Hosts() {
		group.Go(func() error {
			tap, err := openTap(captures, host, workload.ComputeTimeShift(config.Start))
			if err == nil {
				err = config.runAgent(groupContext, tap, filepath.Join(spoolRoot, host))
			}
			if err != nil {
				return fmt.Errorf("host %s: %w", host, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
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

func (c *Config) runAgent(ctx context.Context, tap *fileTap, spoolDirectory string) error {
	uploader, err := c.newUploader(tap.host)
	if err != nil {
		return err
	}
	defer uploader.Close()
	directory, err := spool.LockDirectory(spoolDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	logger := c.Logger.With("host", tap.host)
	segments, err := spool.Open(directory, spool.Options{Host: tap.host, MaxSize: spoolSize, Logger: logger})
	if err != nil {
		return err
	}
	defer segments.Close()
	if delay := time.Since(c.Start); delay > 0 {
		return input.Errorf("the capture was ready %v after the start time %s; choose a later one", delay.Round(time.Millisecond), c.Start.Format(time.RFC3339))
	}
	ctx, cancel := context.WithDeadline(ctx, tap.endTime)
	defer cancel()
	err = agent.Capture(ctx, agent.CaptureConfig{
		Config: agent.Config{Host: tap.host, Uploader: uploader, Logger: logger}, Tap: tap, Spool: segments, FlushTimeout: flushTimeout,
	})
	if pendingCount := segments.GetBacklog().SegmentCount; err == nil && pendingCount > 0 {
		return fmt.Errorf("%d segments were not acknowledged within %v of the end", pendingCount, flushTimeout)
	}
	return err
}
