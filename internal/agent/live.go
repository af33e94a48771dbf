package agent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
)

const (
	// draftQueueLength is how many segments wait for a slow disk before the ring starts to fill.
	draftQueueLength = 8
	// maxQueuedSize bounds the packets that wait for the disk or are being encoded. It exceeds segment.MaxDecodedSize.
	maxQueuedSize = 8 << 20
	// maxMirrorBundleSize replaces that and maxUnsealedSize for a mirror port, so that a bundle usually holds a whole tile.
	maxMirrorBundleSize = 40 << 20
	liveBatchSize       = 1 << 20 // of encoded segments
	// A live segment has at most maxLiveSegmentSize of packets, which a link of 150 kbit/s carries within the time that a
	// collector allows a request. A lower rate limit reduces that, down to minLiveSegmentSize.
	maxLiveSegmentSize = 512 << 10
	minLiveSegmentSize = 16 << 10
	// backlogInterval is the pause of the backlog upload after its first failure, or while it has nothing to send.
	backlogInterval = 500 * time.Millisecond
	// maxBacklogPause is its longest pause while the live upload fails too, and so detects the end of the outage for both.
	maxBacklogPause = 10 * time.Second
	// drainTimeout bounds the wait at shutdown for the watermark to pass the time of the signal.
	drainTimeout = int64(time.Second)
)

// CaptureConfig configures Capture.
type CaptureConfig struct {
	Config
	Tap     capture.Tap
	Filter  capture.Filter // the one that Tap was opened with
	Spool   *spool.Spool
	Archive *spool.Archive // nil discards rejected segments
	// FlushTimeout is how long to continue uploading at shutdown. The rest stays in the spool.
	FlushTimeout time.Duration

	readClock func() clockReading // nil: the host's clock
}

type liveAgent struct {
	CaptureConfig
	metrics    *metrics
	sender     *sender
	resumption *resumingUploader
	rejections *rejectionKeeper
	excluder   *uploadExcluder
	queued     *semaphore.Weighted // of maxQueuedSize
	spooled    chan struct{}       // signals a new segment in the spool
	drops      dropCounter
	clockLead  atomic.Int64

	clockWarning, readWarning rate.Sometimes
	isRecentFailing           atomic.Bool // while uploadRecent waits after a failure
}

// Capture captures and uploads until ctx is done or an error that retrying cannot fix occurs.
func Capture(ctx context.Context, config CaptureConfig) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	if origin := time.Now(); config.readClock == nil {
		config.readClock = func() clockReading { return readClock(origin) }
	}
	a := &liveAgent{CaptureConfig: config, metrics: newMetrics(config.Metrics), spooled: make(chan struct{}, 1)}
	a.rejections = newRejectionKeeper(a)
	a.queued = semaphore.NewWeighted(maxQueuedSize)
	if a.Mirror != nil {
		config.Uploader = &bundleUploader{a.Uploader, a.Spool.GetRecoveredHosts(), a.rejections.keepSegment}
		a.queued = semaphore.NewWeighted(maxMirrorBundleSize)
	}
	recovered, _, _ := a.Spool.GetRecovered()
	a.resumption = newResumingUploader(config.Config, recovered)
	config.Uploader = a.resumption
	a.sender = newSender(config.Config, a.metrics)
	a.excluder = &uploadExcluder{tap: a.Tap, filter: a.Filter, logger: a.Logger}
	a.clockWarning.Interval = warningInterval
	a.readWarning.Interval = warningInterval
	writer := newSpoolWriter(a)
	clock := startCaptureClock(a.readClock(), writer.end)
	a.Logger.Info("capturing", "host", a.Host, "pending_segments", a.Spool.GetBacklog().SegmentCount)

	uploadContext, stopUploads := context.WithCancel(a.excluder.traceConnections(context.WithoutCancel(ctx)))
	defer stopUploads()
	group, uploadContext := errgroup.WithContext(uploadContext)
	savedDropCount := a.Spool.ReadDropCount()
	a.drops.total.Store(savedDropCount)
	saveContext, stopSaving := context.WithCancel(context.WithoutCancel(ctx))
	var saving sync.WaitGroup
	defer saving.Wait()
	defer stopSaving()
	saving.Go(func() { a.drops.saveUnreported(saveContext, a.Spool, savedDropCount) })
	if lister, knowsCollectors := a.Uploader.(collectorLister); knowsCollectors {
		saving.Go(func() { a.excluder.excludeCollectors(saveContext, lister) })
	}
	pendingSegments := make(chan pendingSegment, draftQueueLength)
	group.Go(func() error { return a.uploadRecent(uploadContext) })
	group.Go(func() error { return a.uploadBacklog(uploadContext) })
	group.Go(func() error {
		defer stopUploads()
		writer.writeSegments(pendingSegments)
		a.waitForUploads(uploadContext)
		return nil
	})
	isStopping := func() bool { return ctx.Err() != nil || uploadContext.Err() != nil }
	tapError := a.readTap(clock, isStopping, pendingSegments)
	close(pendingSegments)
	return errors.Join(tapError, group.Wait())
}

// readTap sends sealed segments until everything captured before isStopping became true is sealed.
func (a *liveAgent) readTap(clock *captureClock, isStopping func() bool, pendingSegments chan<- pendingSegment) error {
	sealer, maxSize := newSealer(clock.getTime()), a.getSegmentSize()
	if a.Mirror != nil {
		sealer.maxSize, maxSize = maxMirrorBundleSize, maxMirrorBundleSize
	}
	var stopTime, drainDeadline int64 // in capture and in monotonic time; 0 until the stop
	for {
		batch, tapError := a.Tap.ReadBatch()
		batch.Packets = a.excluder.removeUploads(batch.Packets)
		isFirstStop := stopTime == 0 && isStopping()
		a.metrics.capturedPackets.Add(float64(len(batch.Packets)))
		sealer.addTapBatch(clock, batch, a.readClock(), a.Uploader.GetClusterTime())
		a.reportClockLead(clock.getLead())
		if isFirstStop {
			stopTime = clock.getTime()
			drainDeadline = clock.reading.monotonic + drainTimeout
		}
		isLast := tapError != nil || stopTime != 0 && (sealer.watermark-sealDelay > stopTime || clock.reading.monotonic > drainDeadline)
		if isLast {
			sealer.sealRemainder()
		}
		for _, sealed := range sealer.takePendingSegments() {
			parts, err := splitToSize(sealed, maxSize)
			if err != nil {
				return err
			}
			for _, part := range parts {
				_ = a.queued.Acquire(context.Background(), int64(measurePackets(part.packets))) // fails only if its context ends
				pendingSegments <- part
			}
		}
		if isLast {
			return tapError
		}
	}
}

func (a *liveAgent) getSegmentSize() int {
	return max(a.sender.limitToBurst(maxLiveSegmentSize), minLiveSegmentSize)
}

func (a *liveAgent) reportClockLead(lead int64) {
	a.clockLead.Store(lead)
	a.metrics.clockLead.Set(time.Duration(lead).Seconds())
	if lead != 0 {
		a.clockWarning.Do(func() {
			a.Logger.Warn("packet times differ from the host's clock, which has stepped", "lead", time.Duration(lead))
		})
	}
}

func (a *liveAgent) waitForUploads(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, a.FlushTimeout)
	defer cancel()
	for a.Spool.GetBacklog().SegmentCount > 0 && wait.Sleep(ctx, 10*time.Millisecond) {
	}
	a.Logger.Info("stopped", "pending_segments", a.Spool.GetBacklog().SegmentCount)
}

// isFatal reports whether err ends a live agent. A certificate that does not match does not: while credentials are replaced,
// either side can get its file first.
func isFatal(err error) bool { return api.IsPermanent(err) && !api.IsCertificateError(err) }

func (a *liveAgent) uploadRecent(ctx context.Context) error {
	var backoff wait.Backoff
	for ctx.Err() == nil {
		var lease *spool.Lease
		if backoff != (wait.Backoff{}) { // the newest segment detects the end of an outage, and need not wait for those before it
			lease = a.Spool.LeaseNewest()
		}
		if lease == nil {
			lease = a.Spool.LeaseRecent(maxBatchSegments, a.sender.limitToBurst(liveBatchSize))
		}
		if lease == nil {
			select {
			case <-a.spooled:
			case <-ctx.Done():
			}
		} else if err := a.uploadLease(ctx, lease, false); isFatal(err) {
			return err
		} else if err != nil {
			a.isRecentFailing.Store(true)
			wait.Sleep(ctx, backoff.DrawDelay(retryDelay, maxRetryDelay))
			a.isRecentFailing.Store(false)
		} else {
			backoff = wait.Backoff{}
		}
	}
	return nil
}

func (a *liveAgent) uploadBacklog(ctx context.Context) error {
	segmentCount, backoff := maxBatchSegments, wait.Backoff{}
	for ctx.Err() == nil {
		a.Spool.RetryPostponed()
		if a.Spool.GetBacklog().SegmentCount == 0 {
			wait.Sleep(ctx, spool.RecentDuration)
		} else if size := a.sender.getSpareBandwidth(liveBatchSize); size <= 0 {
			wait.Sleep(ctx, retryDelay)
		} else if lease := a.Spool.LeaseOldest(segmentCount, size); lease == nil {
			wait.Sleep(ctx, backlogInterval)
		} else if err := a.uploadLease(ctx, lease, true); isFatal(err) {
			return err
		} else if err != nil {
			segmentCount = 1 // enough to detect the end of an outage
			end := time.Now().Add(maxBacklogPause)
			wait.Sleep(ctx, backoff.DrawDelay(backlogInterval, spool.RecentDuration))
			for a.isRecentFailing.Load() && time.Now().Before(end) && wait.Sleep(ctx, backlogInterval) {
			}
		} else {
			segmentCount, backoff = maxBatchSegments, wait.Backoff{}
		}
	}
	return nil
}

func (a *liveAgent) uploadLease(ctx context.Context, lease *spool.Lease, isBacklog bool) error {
	defer a.updateBacklogMetrics()
	segments, err := lease.ReadSegments()
	defer lease.Release()
	if err != nil {
		a.readWarning.Do(func() { a.Logger.Error("cannot read spooled segments; uploading the others first", "error", err) })
	}
	if len(segments) == 0 {
		return nil
	}
	others, dropCount := lease.GetOtherBacklog(), a.drops.total.Load()
	outcomes, err := a.sender.sendSegments(ctx, lease.GetEpoch(), segments, api.AgentReport{
		PendingSegments: others.SegmentCount, PendingBytes: others.ByteCount, PendingStart: others.Start,
		DropCount: dropCount, ClockLead: a.clockLead.Load(), Backlog: isBacklog, Delivered: lease.ListDelivered(),
		NeedsSpace: isBacklog && a.Spool.IsMostlyFull(),
	})
	if slices.Contains(outcomes, api.Stored) {
		a.drops.reported.Store(dropCount)
	}
	for index, outcome := range outcomes {
		switch {
		case outcome == api.Pending:
			err = cmp.Or(err, errors.New("a segment was not acknowledged"))
		case outcome == api.Stored || a.rejections.keepSegment(segments[index]):
			lease.Acknowledge(index)
		default:
			lease.Postpone(index)
		}
	}
	return err
}

func (a *liveAgent) updateBacklogMetrics() {
	backlog := a.Spool.GetBacklog()
	a.metrics.pendingSegments.Set(float64(backlog.SegmentCount))
	a.metrics.pendingBytes.Set(float64(backlog.ByteCount))
}
