package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/packets/segment"
)

const (
	maxParallelBatches = 8
	maxBatchSize       = 4 << 20
	uploadTimeout      = 30 * time.Second
	rosterTimeout      = 3 * time.Second
	rosterInterval     = time.Second // the minimum between background refreshes
	// A batch also goes to the next collector after minHedgeDelay plus the time that the link takes for the
	// bytes in flight. minHedgeDelay exceeds the first collector's own delay for a slow replica.
	minHedgeDelay = 400 * time.Millisecond
	// maxHedgedRequests bounds the collectors that work on one batch at a time.
	maxHedgedRequests = 3
	// A collector that failed or was slow ranks last for minSuspectDuration, which doubles with each further failure.
	minSuspectDuration, maxSuspectDuration = 2 * time.Second, 30 * time.Second
)

// Uploader sends segments to the collectors that placement selects, and fails over to the others.
// It is safe for concurrent use, also for several hosts.
type Uploader struct {
	client  *Client
	seeds   []Member // the configured addresses, without ids
	latency hedge.Latency
	link    linkSpeed
	backlog backlogWindow
	clusterClock
	bindingFiles  fileutil.FileSystem // may be nil
	adoptionMutex sync.Mutex          // orders the writes to bindingFiles

	mutex         sync.Mutex
	roster        Roster
	binding       clusterBinding
	refreshedAt   time.Time
	suspects      map[string]suspicion // by address
	inFlightBytes int
}

// NewUploader returns an Uploader that learns the roster from the collectors at addresses.
func NewUploader(addresses []string, identity *credentials.Identity) (*Uploader, error) {
	seeds, err := parseMembers(addresses, identity)
	if err != nil {
		return nil, err
	}
	client, err := NewClient(seeds[0].Address, identity)
	if err != nil {
		return nil, err
	}
	client.http.Transport.(*http.Transport).DialContext = client.dialUpload
	return &Uploader{client: client, seeds: seeds, suspects: map[string]suspicion{}}, nil
}

// Close closes idle connections.
func (u *Uploader) Close() { u.client.Close() }

// batch is a run of segments that start in one slot.
type batch struct {
	slot       timeline.Slot
	start, end int // indexes into the segments of an Upload call
	size       int
	startTime  int64
}

// Upload sends the encoded segments of epoch. It returns one outcome per segment even with an
// error, which explains the Pending ones. Without segments it asks whether report.Process may continue epoch, and a refusal
// has the status http.StatusGone.
func (u *Uploader) Upload(ctx context.Context, epoch Epoch, segments [][]byte, report AgentReport) ([]Outcome, error) {
	outcomes := make([]Outcome, len(segments))
	batches, err := splitBatches(segments)
	if err != nil {
		return outcomes, err
	}
	if len(segments) == 0 && report.Process.ID != 0 {
		batches = []batch{{}}
	}
	if len(batches) > 1 && epoch.End == OpenEnd && (report.PendingSegments == 0 || batches[0].startTime < report.PendingStart) {
		report.PendingStart = batches[0].startTime // any batch may be the last that arrives
	}
	if err := u.ensureRoster(ctx); err != nil {
		return outcomes, err
	}
	group, untilError := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelBatches)
	if report.Backlog {
		group.SetLimit(u.backlog.getSize())
	}
	for _, batch := range batches {
		group.Go(func() error {
			if report.Backlog {
				u.backlog.waitUntilOpen(untilError)
			}
			if err := untilError.Err(); err != nil {
				return err
			}
			result, err := u.sendBatch(ctx, Upload{Epoch: epoch, Report: report, ClusterID: u.getBinding().ClusterID},
				batch.slot, segments[batch.start:batch.end])
			copy(outcomes[batch.start:batch.end], result)
			return err
		})
	}
	return outcomes, group.Wait()
}

func splitBatches(segments [][]byte) ([]batch, error) {
	var batches []batch
	for i, data := range segments {
		header, err := segment.ParseHeader(data)
		if err != nil {
			return nil, input.Errorf("segment %d of the upload: %w", i, err)
		}
		slot := timeline.SlotAt(header.Range.Start)
		last := len(batches) - 1
		if last < 0 || batches[last].slot != slot || batches[last].size+len(data) > maxBatchSize ||
			i-batches[last].start == MaxUploadSegments {
			batches = append(batches, batch{slot: slot, start: i, startTime: header.Range.Start})
			last++
		}
		batches[last].end = i + 1
		batches[last].size += len(data)
	}
	return batches, nil
}

func (u *Uploader) sendBatch(ctx context.Context, upload Upload, slot timeline.Slot,
	segments [][]byte) ([]Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body := EncodeFrames(segments)
	delay := u.latency.GetDelay(minHedgeDelay) + u.link.estimateTransfer(u.addInFlight(len(body)))
	defer u.addInFlight(-len(body))
	targets := u.rankTargets(upload.Epoch.Host, slot)
	var failure error
	var credit copyCredit
	credit.count.Store(1)
	slots := semaphore.NewWeighted(maxHedgedRequests)
	for result := range hedge.Run(ctx, targets, 1, delay, func(target Member) (UploadResult, error) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return UploadResult{}, err
		}
		defer slots.Release(1)
		if err := credit.acquireCopy(ctx, len(body)); err != nil {
			return UploadResult{}, err
		}
		var isConnected atomic.Bool
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
		result, err := u.postBatch(traced, target, upload, body, min(2*maxHedgedRequests*delay, uploadTimeout))
		if !isConnected.Load() {
			credit.count.Add(1)
		}
		return result, err
	}) {
		switch {
		case result.Err == nil && len(result.Value.Outcomes) != len(segments):
			return nil, fmt.Errorf("collector %s returned %d outcomes for %d segments", result.Target.Address,
				len(result.Value.Outcomes), len(segments))
		case result.Err == nil:
			u.recordResponse(ctx, targets[:slices.Index(targets, result.Target)], result.Target, result.Value.RosterVersion)
			if upload.Report.Backlog {
				u.backlog.recordSuccess(result.Value.BacklogDelay)
			}
			return result.Value.Outcomes, nil
		case IsPermanent(result.Err) &&
			GetStatusCode(result.Err) != 0, GetStatusCode(result.Err) == http.StatusConflict,
			GetStatusCode(result.Err) == http.StatusGone:
			return nil, result.Err
		}
		failure = selectError(failure, result.Err)
	}
	u.recordResponse(ctx, targets, Member{}, 0)
	u.backlog.reset()
	if permanent, found := errors.AsType[*input.Error](failure); found {
		failure = permanent.Err // one collector with wrong credentials must not stop the agent
	}
	return nil, selectError(failure, ctx.Err())
}

// postBatch sends one request. A collector finishes its writes after a timeout too, so even on very
// slow disks a later attempt finds them done.
func (u *Uploader) postBatch(ctx context.Context, target Member, upload Upload, body []byte,
	timeout time.Duration) (UploadResult, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start, initialSize := time.Now(), u.addInFlight(0)
	result, err := u.client.ForMember(target).PostSegments(ctx, SegmentsPath, upload, body)
	if err == nil {
		u.addSample(result.ClusterTime, start)
	}
	if err == nil || errors.Is(err, context.DeadlineExceeded) { // timeouts lengthen the next timeout
		u.latency.Observe(time.Since(start))
		u.link.recordTransfer(max(initialSize, u.addInFlight(0)), time.Since(start))
	}
	return result, err
}

// selectError returns the more informative error: a collector's refusal before a network error.
func selectError(first, second error) error {
	isRefusal := func(err error) bool { return GetStatusCode(err) != 0 || IsPermanent(err) }
	if first == nil || !isRefusal(first) && isRefusal(second) {
		return second
	}
	return first
}

func (u *Uploader) addInFlight(size int) int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.inFlightBytes += size
	return u.inFlightBytes
}

// DescribeHost returns what the model that applies at the given time says about host.
func (u *Uploader) DescribeHost(ctx context.Context, host string, at int64) (HostDescription, error) {
	if err := u.ensureRoster(ctx); err != nil {
		return HostDescription{}, err
	}
	return callAnyCollector(ctx, u, func(client *Client, ctx context.Context) (HostDescription, error) {
		description, err := client.DescribeHost(ctx, host, at)
		return description, cmp.Or(err, u.checkCluster(description.ClusterID))
	})
}

// callAnyCollector returns the first result of ask from a collector that u knows.
func callAnyCollector[Result any](ctx context.Context, u *Uploader,
	call func(*Client, context.Context) (Result, error)) (none Result, failure error) {
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	for result := range hedge.Run(ctx, u.rankTargets("", 0), 1, minHedgeDelay/2, func(target Member) (Result, error) {
		return call(u.client.ForMember(target), ctx)
	}) {
		if result.Err == nil {
			return result.Value, nil
		}
		failure = selectError(failure, result.Err)
	}
	return none, selectError(failure, ctx.Err())
}
