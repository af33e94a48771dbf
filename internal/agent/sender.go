package agent

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

const (
	// The delay after a failed upload starts at retryDelay. Its limit bounds how late the first live segment after an outage is.
	retryDelay, maxRetryDelay = 100 * time.Millisecond, 560 * time.Millisecond
	warningInterval           = 10 * time.Second
	// maxBatchSegments bounds an upload of small segments.
	maxBatchSegments = 64
)

// sender uploads segments within the rate limit, and logs and counts the outcomes.
type sender struct {
	uploader Uploader
	limiter  *rate.Limiter // nil if unlimited; its burst is one second's worth
	logger   *slog.Logger
	metrics  *metrics

	isFailing                        atomic.Bool
	failureWarning, rejectionWarning rate.Sometimes
}

func newSender(config Config, metrics *metrics) *sender {
	s := &sender{uploader: config.Uploader, logger: config.Logger, metrics: metrics}
	s.failureWarning.Interval, s.rejectionWarning.Interval = warningInterval, warningInterval
	if config.UploadRate > 0 {
		s.limiter = rate.NewLimiter(rate.Limit(config.UploadRate), config.UploadRate)
	}
	return s
}

// sendSegments makes one attempt. It returns one outcome per segment even with an error.
func (s *sender) sendSegments(ctx context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	if !wait.Sleep(ctx, s.reserveBandwidth(segments)) {
		return make([]api.Outcome, len(segments)), ctx.Err()
	}
	if s.limiter != nil {
		ctx = api.WithRepeatLimit(ctx, s.waitForBandwidth)
	}
	outcomes, err := s.uploader.Upload(ctx, epoch, segments, report)
	for index, outcome := range outcomes {
		s.recordOutcome(outcome, len(segments[index]))
	}
	switch {
	case err == nil && s.isFailing.Swap(false):
		s.logger.Info("uploads resumed")
	case err != nil && ctx.Err() == nil && !isFatal(err):
		s.metrics.uploadErrors.Inc()
		s.failureWarning.Do(func() {
			s.isFailing.Store(true)
			s.logger.Warn("upload failed; retrying", "error", err)
		})
	}
	return outcomes, err
}

func (s *sender) recordOutcome(outcome api.Outcome, size int) {
	switch outcome {
	case api.Pending:
		return
	case api.Stored:
		s.metrics.uploadedBytes.Add(float64(size))
	default:
		s.rejectionWarning.Do(func() {
			s.logger.Warn("the cluster holds another capture of this host for the same time, and rejects segments", "outcome", outcome)
		})
	}
	s.metrics.segments.WithLabelValues(string(outcome)).Inc()
}

// reserveBandwidth returns how long the upload of segments must wait for the rate limit.
func (s *sender) reserveBandwidth(segments [][]byte) (delay time.Duration) {
	if s.limiter == nil {
		return 0
	}
	for _, encoded := range segments {
		for remaining := len(encoded); remaining > 0; remaining -= s.limiter.Burst() {
			delay = s.limiter.ReserveN(time.Now(), min(remaining, s.limiter.Burst())).Delay()
		}
	}
	return delay
}

// waitForBandwidth is an api.WaitForBandwidthFunc. What it has not waited for when ctx ends is not charged.
func (s *sender) waitForBandwidth(ctx context.Context, size int) (err error) {
	for ; size > 0 && err == nil; size -= s.limiter.Burst() {
		err = s.limiter.WaitN(ctx, s.limitToBurst(size))
	}
	return err
}

// limitToBurst returns size, or the bytes of one second if those are fewer.
func (s *sender) limitToBurst(size int) int {
	if s.limiter == nil {
		return size
	}
	return min(size, s.limiter.Burst())
}

// getSpareBandwidth returns how many bytes, up to limit, can be sent while half of the burst stays
// available for live data.
func (s *sender) getSpareBandwidth(limit int) int {
	if s.limiter == nil {
		return limit
	}
	return min(limit, int(s.limiter.Tokens())-s.limiter.Burst()/2)
}
