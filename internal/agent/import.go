package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

const (
	importWorkerCount = 8
	importBatchSize   = 2 << 20 // of decoded packets
	// minFutureSilence is how far a silence must reach beyond the present to show a step of the capture's clock.
	minFutureSilence = int64(10 * time.Second)
)

var errCatalogReplaced = errors.New("the cluster was restored or recovered during the import")

// ImportConfig configures Import.
type ImportConfig struct {
	Config
	// ConnectTimeout, unless 0, is how long to retry while no collector has ever responded.
	ConnectTimeout time.Duration
	// DescribeHost is api.Uploader.DescribeHost. If it is nil, the import cannot notice the removal of its epoch.
	DescribeHost func(ctx context.Context, host string, at int64) (api.HostDescription, error)
	// SkipsHostCheck uploads the capture although DescribeHost shows that it is of another host.
	SkipsHostCheck bool
	// OnProgress, unless nil, is called concurrently with the packet count of each finished batch.
	OnProgress func(packetCount int)
}

type importer struct {
	ImportConfig
	recording *capture.Recording
	epoch     api.Epoch
	sender    *sender
	workers   *errgroup.Group
	startTime time.Time
	// initial is the description before the first upload. Its CatalogIndex is the api.AgentReport.StartIndex.
	initial api.HostDescription

	nextSequence uint64
	segmentCount int
	batch        []pendingSegment
	batchSize    int
	bundles      *bundleEncoder // nil without a Mirror

	hasResponse   atomic.Bool
	rejectedMutex sync.Mutex
	rejected      []timeline.Range
}

// Import uploads recording as one epoch, and returns nil once every segment is acknowledged.
// The epoch derives from the content, so repeating an import stores nothing twice.
func Import(ctx context.Context, recording *capture.Recording, config ImportConfig) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	for _, truncation := range recording.ListTruncations() {
		config.Logger.Warn("the rest of a file is not uploaded", "cause", truncation)
	}
	// Time that has yet to pass was not captured. Stored as idle, it would make the cluster reject the host's live agent.
	now := time.Now().UnixNano()
	if silence := recording.UncoverSilence(timeline.Range{Start: now, End: now + minFutureSilence}); !silence.IsEmpty() {
		config.Logger.Warn("a packet has a time in the future; the silence before it is not covered",
			"start", formatTime(silence.Start), "end", formatTime(silence.End))
	}
	if len(recording.Coverage()) == 0 {
		config.Logger.Warn("the capture has no packets and covers no time; nothing to upload")
		return nil
	}
	metrics := newMetrics(config.Metrics)
	for {
		if err := uploadRecording(ctx, recording, config, metrics); !errors.Is(err, errCatalogReplaced) {
			return err
		}
		config.Logger.Warn("repeating the import", "cause", errCatalogReplaced)
	}
}

// uploadRecording is one pass of Import over a recording that covers some time.
func uploadRecording(parent context.Context, recording *capture.Recording, config ImportConfig, metrics *metrics) error {
	coverage := recording.Coverage()
	epoch := api.Epoch{Host: config.Host, Start: coverage[0].Start, End: coverage[len(coverage)-1].End}
	workers, ctx := errgroup.WithContext(parent)
	workers.SetLimit(1 + importWorkerCount)
	var bundles *bundleEncoder
	if config.Mirror != nil {
		config.Uploader, bundles = &bundleUploader{Uploader: config.Uploader}, newBundleEncoder(config.Mirror, segment.MaxDecodedSize, false)
	}
	i := &importer{
		ImportConfig: config, recording: recording, workers: workers, startTime: time.Now(),
		epoch: epoch, bundles: bundles, sender: newSender(config.Config, metrics),
	}
	workers.Go(func() error {
		if err := i.identifyEpoch(ctx); err != nil {
			return err
		}
		if recording.HasUncoveredPackets() {
			config.Logger.Warn("packets in time that the files cover only in part are not uploaded; keep the files, " +
				"for which 'kilntrace explain --captures' names the cause")
		}
		return i.readRecording(ctx)
	})
	if err := workers.Wait(); err != nil {
		return err
	}
	if err := i.checkCatalog(parent); err != nil {
		return err
	}
	if rejected := timeline.MergeRanges(i.rejected); len(rejected) > 0 {
		return input.Errorf("%d of %d segments were not stored: another capture of host %q has the time between %s and %s, in the cluster or in its agent's spool; "+
			"if that one is wrong, find it with 'kilntrace epoch list' and remove it with 'kilntrace epoch remove'; "+
			"if 'kilntrace status' shows that time as not_flushed, repeat the import once its agent runs",
			len(i.rejected), i.segmentCount, config.Host, formatTime(rejected[0].Start), formatTime(rejected[len(rejected)-1].End))
	}
	config.Logger.Info("capture stored", "host", config.Host, "packets", recording.PacketCount(), "segments", i.segmentCount,
		"start", formatTime(i.epoch.Start), "end", formatTime(i.epoch.End))
	return nil
}

// checkCatalog returns errCatalogReplaced if the cluster may lack segments that were acknowledged to this pass.
func (i *importer) checkCatalog(ctx context.Context) error {
	if i.initial.ClusterID == "" {
		return nil
	}
	i.ConnectTimeout = 0 // a collector has responded
	final, err := i.fetchDescription(ctx)
	if err == nil && (final.ClusterID != i.initial.ClusterID || final.RecoveredAt != i.initial.RecoveredAt) {
		return errCatalogReplaced
	}
	return err
}

// identifyEpoch sets the id and the range of the epoch and the start index, unless the capture is of another host.
func (i *importer) identifyEpoch(ctx context.Context) (err error) {
	var description api.HostDescription
	if i.DescribeHost != nil {
		description, err = i.fetchDescription(ctx)
	}
	if err == nil && !i.SkipsHostCheck {
		err = i.checkHost(ctx, description)
	}
	if err != nil {
		return err
	}
	i.initial = description
	// The id depends on the coverage. The repetition of an import keeps both.
	if err := i.setEpochID(description); err != nil || slices.Contains(description.Epochs, api.FormatEpoch(i.epoch.ID)) {
		return err
	}
	if description.ModelVersion == "" && description.CatalogIndex != 0 && !i.SkipsHostCheck && i.recording.DependsOnDescribedPorts() {
		return input.Errorf("the captures of the interfaces of host %q start or end at different times, and only a model tells "+
			"whether the shorter one has its protocols; publish the model first, or %s", i.Host, forceAdvice)
	}
	if !i.recording.UncoverDescribedPorts(description.Ports) {
		return nil
	}
	coverage := i.recording.Coverage()
	if len(coverage) == 0 {
		return input.Errorf("the captures of the interfaces of host %q have no time in common; if they were only idle, "+
			"join the files with mergecap", i.Host)
	}
	i.epoch.Start, i.epoch.End = coverage[0].Start, coverage[len(coverage)-1].End
	return i.setEpochID(description)
}

func (i *importer) setEpochID(description api.HostDescription) (err error) {
	digest := xxh3.New()
	if i.Mirror != nil { // it decides which host gets a packet
		fmt.Fprint(digest, i.Mirror.Hosts)
	}
	if err := i.recording.WriteContent(digest); err != nil {
		return err
	}
	// Earlier releases hashed no metadata, or no revision. A repetition of their import has the same id, unless that was removed.
	earlierIDs := []uint64{digest.Sum64()}
	err = i.recording.WriteMetadata(digest)
	if i.Mirror != nil {
		earlierIDs = append(earlierIDs, digest.Sum64())
		fmt.Fprint(digest, capture.SplitRevision)
	}
	isListed := func(id uint64) bool { return slices.Contains(description.Epochs, api.FormatEpoch(id)) }
	i.epoch.ID = digest.Sum64()
	if index := slices.IndexFunc(earlierIDs, isListed); index >= 0 && !isListed(i.epoch.ID) {
		i.epoch.ID = earlierIDs[index]
	}
	return err
}

func (i *importer) readRecording(ctx context.Context) error {
	remaining := i.epoch.Range()
	for busy := range i.recording.SplitBusyRanges(remaining) {
		i.addIdleRange(ctx, timeline.Range{Start: remaining.Start, End: busy.Start})
		window, err := i.recording.ReadWindow(ctx, i.Host, busy)
		if err != nil {
			return err
		}
		frames, err := window.ReadFrames()
		if err != nil {
			return err
		}
		parts := []pendingSegment{{segment.Header{Range: busy}, frames}}
		if i.bundles == nil {
			if parts, err = splitSegment(parts[0]); err != nil {
				return &input.Error{Err: err}
			}
		}
		for _, part := range parts {
			for _, drop := range window.Drops {
				part.DropCount += drop.Count
			}
			i.addDraft(ctx, part)
		}
		remaining.Start = busy.End
	}
	i.addIdleRange(ctx, remaining)
	return nil
}

// addIdleRange adds one segment for each covered and each uncovered part of span, which has no packets.
func (i *importer) addIdleRange(ctx context.Context, span timeline.Range) {
	for _, uncovered := range timeline.SubtractRanges([]timeline.Range{span}, i.recording.Coverage()) {
		i.addDraft(ctx, pendingSegment{Header: segment.Header{Range: timeline.Range{Start: span.Start, End: uncovered.Start}}})
		i.addDraft(ctx, pendingSegment{Header: segment.Header{Range: uncovered, Uncovered: true}})
		span.Start = uncovered.End
	}
	i.addDraft(ctx, pendingSegment{Header: segment.Header{Range: span}})
}

// addDraft numbers next, unless its range is empty, and passes a full batch to a worker. Each batch claims only the covered
// range in which it lies, so that another capture can fill the time between those ranges.
func (i *importer) addDraft(ctx context.Context, next pendingSegment) {
	if next.Range.IsEmpty() {
		return
	}
	epoch := i.epoch
	next.Host = epoch.Host
	next.Epoch = epoch.ID
	next.Sequence = i.nextSequence
	next.Final = next.Range.End == epoch.End
	i.nextSequence++
	if next.Uncovered {
		return
	}
	coverage := i.recording.Coverage()
	covered := coverage[sort.Search(len(coverage), func(index int) bool { return coverage[index].End >= next.Range.End })]
	epoch.Start, epoch.End = covered.Start, covered.End
	i.segmentCount++
	i.batch = append(i.batch, next)
	i.batchSize += measurePackets(next.packets)
	if batch := i.batch; next.Range.End == epoch.End || len(batch) == maxBatchSegments || i.batchSize >= importBatchSize {
		i.batch, i.batchSize = nil, 0
		packetCount := 0
		for _, next := range batch {
			packetCount += len(next.packets)
		}
		encode := sync.OnceValues(func() ([][]byte, error) { return i.encodeBatch(batch) })
		if i.bundles != nil { // a splitter needs its frames in order; the worker gets the result
			_, _ = encode()
		}
		i.workers.Go(func() error {
			segments, err := encode()
			if err != nil {
				return err
			}
			return i.storeSegments(ctx, epoch, segments, packetCount)
		})
	}
}

func (i *importer) encodeBatch(batch []pendingSegment) (segments [][]byte, err error) {
	defer clear(batch) // frees the packets during the upload
	segments = make([][]byte, len(batch))
	for index := 0; index < len(batch) && err == nil; index++ {
		segments[index], err = i.bundles.encodeRecord(batch[index])
	}
	return segments, err
}

func (i *importer) storeSegments(ctx context.Context, epoch api.Epoch, segments [][]byte, packetCount int) (err error) {
	for backoff := (wait.Backoff{}); ; {
		if segments, err = i.attemptUpload(ctx, epoch, segments); err != nil {
			return err
		} else if len(segments) == 0 {
			break
		}
		if !wait.Sleep(ctx, backoff.DrawDelay(retryDelay, maxRetryDelay)) {
			return ctx.Err()
		}
	}
	i.sender.metrics.capturedPackets.Add(float64(packetCount))
	if i.OnProgress != nil {
		i.OnProgress(packetCount)
	}
	return nil
}

// attemptUpload returns the segments to resend, or an error that ends the import.
func (i *importer) attemptUpload(ctx context.Context, epoch api.Epoch, segments [][]byte) (pending [][]byte, err error) {
	outcomes, err := i.sender.sendSegments(ctx, epoch, segments, api.AgentReport{Backlog: true, StartIndex: i.initial.CatalogIndex})
	if api.IsPermanent(err) {
		return nil, err
	}
	for index, outcome := range outcomes {
		if outcome == api.Pending {
			pending = append(pending, segments[index])
		} else if outcome != api.Stored {
			header, _, _ := spool.ParseRecord(segments[index]) // the output of encodeRecord
			i.rejectedMutex.Lock()
			i.rejected = append(i.rejected, header.Range)
			i.rejectedMutex.Unlock()
		}
	}
	if len(pending) < len(segments) || api.GetStatusCode(err) != 0 {
		i.hasResponse.Store(true)
	}
	if !i.hasResponse.Load() && i.ConnectTimeout > 0 && time.Since(i.startTime) > i.ConnectTimeout {
		return nil, fmt.Errorf("no collector responded within %s: %w", i.ConnectTimeout, err)
	}
	return pending, nil
}
