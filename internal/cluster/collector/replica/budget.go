package replica

import (
	"net/http"
	"sync/atomic"

	"kilntrace/internal/cluster/api"
)

const (
	// MaxBudgetBytes bounds the memory of uploads in progress, and separately that of copies, so
	// that uploads which wait for their copies cannot starve them.
	MaxBudgetBytes = 192 << 20
	// requestOverhead is charged for each request, for its connection and goroutines.
	requestOverhead = 64 << 10
	// maxLiveUploadSize is the size above which an upload has the priority of backlog.
	maxLiveUploadSize = 1 << 20
)

// Budget counts the bytes of writes in progress. Its zero value is ready for concurrent use.
type Budget struct{ used atomic.Int64 }

// GetUsedBytes returns the reserved total.
func (b *Budget) GetUsedBytes() int64 { return b.used.Load() }

// Reserve adds a request of the given size unless the total would exceed limit.
func (b *Budget) Reserve(size, limit int64) (release func(), err error) {
	size += requestOverhead
	release = func() { b.used.Add(-size) }
	if b.used.Add(size) > limit {
		release()
		return nil, api.Errorf(http.StatusServiceUnavailable, "overloaded: writes in progress exceed %d MiB", limit>>20)
	}
	return release, nil
}

// AdmitRequest reserves size within MaxBudgetBytes. Backlog may use only half, which keeps the rest for live data.
func (b *Budget) AdmitRequest(size int64, isBacklog bool) (release func(), err error) {
	if isBacklog || size > maxLiveUploadSize {
		return b.Reserve(size, MaxBudgetBytes/2)
	}
	return b.Reserve(size, MaxBudgetBytes)
}

// AdmitFrames charges the request and calls handle with its frames.
func (b *Budget) AdmitFrames(w http.ResponseWriter, r *http.Request, isBacklog bool,
	handle func(frames [][]byte) error) error {
	size := r.ContentLength
	if size < 0 || size > api.MaxUploadSize {
		size = api.MaxUploadSize
	}
	release, err := b.AdmitRequest(size, isBacklog)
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
