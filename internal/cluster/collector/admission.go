package collector

import (
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/store"
)

const (
	// maxUploadBytes bounds the memory of uploads in progress, and separately that of replicas, so
	// that uploads which wait for their replicas cannot starve them.
	maxUploadBytes = 192 << 20
	// maxTargetBytes bounds the outstanding writes to one collector. Beyond it they go to the next in rank.
	maxTargetBytes = 64 << 20
	// requestOverhead is charged for each request, for its connection and goroutines.
	requestOverhead = 64 << 10
	// maxLiveUploadSize is the size above which an upload has the priority of backlog.
	maxLiveUploadSize = 1 << 20

	// After an append that took slowAppendDuration, a collector sheds writes for shedDuration.
	slowAppendDuration = 400 * time.Millisecond
	shedDuration       = 2 * time.Second
)

// byteBudget counts the bytes of requests in progress.
type byteBudget struct{ used atomic.Int64 }

// reserve adds a request of the given size unless the total would exceed limit.
func (b *byteBudget) reserve(size, limit int64) (release func(), err error) {
	size += requestOverhead
	release = func() { b.used.Add(-size) }
	if b.used.Add(size) > limit {
		release()
		return nil, api.Errorf(http.StatusServiceUnavailable, "overloaded: writes in progress exceed %d MiB", limit>>20)
	}
	return release, nil
}

// admitRequest reserves size within maxUploadBytes. Backlog may use only half, which keeps the rest for live data.
func (b *byteBudget) admitRequest(size int64, isBacklog bool) (release func(), err error) {
	if isBacklog || size > maxLiveUploadSize {
		return b.reserve(size, maxUploadBytes/2)
	}
	return b.reserve(size, maxUploadBytes)
}

// ingestState is the bookkeeping of the write path.
type ingestState struct {
	uploads, replicas  byteBudget
	decodeSlots        chan struct{}
	claims             singleflight.Group
	freeBytesAtRefusal atomic.Int64  // the free space when an append last found no room
	latency            hedge.Latency // of the remote writes that acknowledgements waited for
	// hostLocks are held shared from the ownership check of a write to its fsync. A takeover
	// acquires the host's lock exclusively before it reads a watermark.
	hostLocks [256]sync.RWMutex

	mutex     sync.Mutex
	targets   map[string]*byteBudget // by member id
	reports   map[store.EpochKey]receivedReport
	slowUntil time.Time
}

type receivedReport struct {
	api.AgentReport
	receivedAt time.Time
}

func (s *ingestState) initialize() {
	s.decodeSlots = make(chan struct{}, runtime.GOMAXPROCS(0))
	s.targets, s.reports = map[string]*byteBudget{}, map[store.EpochKey]receivedReport{}
}

func (s *ingestState) getHostLock(host store.HostKey) *sync.RWMutex {
	return &s.hostLocks[uint64(host)%uint64(len(s.hostLocks))]
}

func (s *ingestState) getTargetBudget(id string) *byteBudget {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.targets[id] == nil {
		s.targets[id] = &byteBudget{}
	}
	return s.targets[id]
}

func (s *ingestState) setReport(key store.EpochKey, report api.AgentReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reports[key] = receivedReport{report, time.Now()}
}

func (s *ingestState) getReport(key store.EpochKey) (report receivedReport, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report, found = s.reports[key]
	return report, found
}

func (s *ingestState) markSlow() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.slowUntil = time.Now().Add(shedDuration)
}

func (s *ingestState) isSlow() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.slowUntil)
}

// admitFrames charges the request to budget and calls handle with its frames.
func admitFrames(w http.ResponseWriter, r *http.Request, budget *byteBudget, isBacklog bool, handle func(frames [][]byte) error) error {
	size := r.ContentLength
	if size < 0 || size > api.MaxUploadSize {
		size = api.MaxUploadSize
	}
	release, err := budget.admitRequest(size, isBacklog)
	if err != nil {
		return err
	}
	defer release()
	body, err := api.ReadBody(w, r, api.MaxUploadSize)
	if err != nil {
		return err
	}
	frames, err := api.DecodeFrames(body, api.MaxUploadSegments)
	if err != nil {
		return err
	}
	return handle(frames)
}

// measureRange returns the length of span, saturating instead of overflowing.
func measureRange(span timeline.Range) time.Duration {
	return time.Unix(0, span.End).Sub(time.Unix(0, span.Start))
}
