package read

import (
	"context"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/placement"
)

// WaitForFlush returns once the collectors that should store the end of span have received it, after timeout,
// or at once if no running agent owns that instant. It is only a hint for when to call ReadWindow: a segment
// can go to other collectors, and earlier ones can still be in flight.
func (r *Reader) WaitForFlush(ctx context.Context, host string, span timeline.Range, timeout time.Duration) {
	state := r.cluster.GetState()
	if request, isNeeded := r.newEndConfirmation(host, state.Hosts[host].ClipSpans(span)); isNeeded {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		request.Timeout = timeout
		r.confirmEnd(ctx, state, request, placement.ListHolders(r.cluster.RankHolders(state, host, request.End-1)))
	}
}

// waitForWatermark returns once the local watermark has reached request.End, or after request.Timeout.
func (r *Reader) waitForWatermark(ctx context.Context, request confirmRequest) {
	ctx, cancel := context.WithTimeout(ctx, min(request.Timeout, readTimeout))
	defer cancel()
	for ctx.Err() == nil {
		arrival := r.arrivals.getSignal(request.Host)
		if r.replica.GetWatermark(request.getKey()).End >= request.End {
			return
		}
		select {
		case <-arrival:
		case <-ctx.Done():
		}
	}
}

// arrivalSignals wakes the requests that wait for a host's next segment. Its zero value is ready for use.
type arrivalSignals struct {
	byHost sync.Map // from host name to chan struct{}
}

// getSignal returns a channel that is closed when this collector next stores a segment of host.
func (s *arrivalSignals) getSignal(host string) <-chan struct{} {
	signal, _ := s.byHost.LoadOrStore(host, make(chan struct{}))
	return signal.(chan struct{})
}

func (s *arrivalSignals) signalArrival(stored replica.Stored) {
	if signal, found := s.byHost.LoadAndDelete(stored.Segments[0].Header.Host); found {
		close(signal.(chan struct{}))
	}
}
