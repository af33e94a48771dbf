// Package agent turns the packets of one host, or of a mirror port, into segments and delivers them to the collectors.
//
// Capture runs four goroutines: one reads the tap and seals segments, one encodes them and syncs them
// to the spool, and two upload from the spool, one the recent segments and one the backlog. A segment is
// uploaded only after it is durable in the spool, so a restarted agent never contradicts an upload.
// Import needs no spool, since it derives the same segments from the same files every time.
package agent

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// Uploader is the part of api.Uploader that an agent uses.
type Uploader interface {
	Upload(ctx context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error)
	GetClusterTime() timeline.Range
}

// Config is what Capture and Import have in common.
type Config struct {
	Host string // or the name of Mirror
	// Mirror, unless nil, divides the packets among several hosts.
	Mirror     *capture.Mirror
	Uploader   Uploader
	UploadRate int                   // the limit in bytes per second; 0 is unlimited
	Logger     *slog.Logger          // may be nil
	Metrics    prometheus.Registerer // may be nil
}

func (c *Config) applyDefaults() error {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	names := []string{c.Host}
	if c.Mirror != nil {
		names = append(names, c.Mirror.ListHostNames()...)
	}
	for _, name := range names {
		if name == "" || len(name) > segment.MaxHostLength {
			return input.Errorf("host name %q has %d bytes, expected 1 to %d", name, len(name), segment.MaxHostLength)
		}
	}
	return nil
}

func formatTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339Nano)
}
