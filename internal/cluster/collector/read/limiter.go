package read

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// maxReadSeconds limits the total length of the ranges that a limiter admits.
const maxReadSeconds = 256

// limiter bounds the memory of the reads in progress.
type limiter struct{ seconds *semaphore.Weighted }

func newLimiter() limiter { return limiter{semaphore.NewWeighted(maxReadSeconds)} }

// admitRead waits for capacity for a read of span. A range counts as at most a quarter of maxReadSeconds, since
// its size is limited too.
func (l limiter) admitRead(ctx context.Context, span timeline.Range) (release func(), err error) {
	weight := min(maxReadSeconds/4, 1+max(0, int64(api.MeasureRange(span)/time.Second)))
	return func() { l.seconds.Release(weight) }, l.seconds.Acquire(ctx, weight)
}

// LimitReads makes the requests to next share a limit on the total length of their ranges.
func LimitReads(next api.HandlerFunc) api.HandlerFunc {
	reads := newLimiter()
	return func(w http.ResponseWriter, r *http.Request) error {
		span, err := api.ParseRange(r.URL.Query())
		if err != nil { // next reports a bad range, or has a default
			span = timeline.Range{End: int64(maxReadLength)}
		}
		release, err := reads.admitRead(r.Context(), span)
		if err != nil {
			return err
		}
		defer release()
		if err := http.NewResponseController(w).SetWriteDeadline(time.Now().Add(30 * time.Second)); err != nil {
			return err
		}
		return next(w, r)
	}
}
