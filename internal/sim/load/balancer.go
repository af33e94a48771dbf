package load

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
)

const (
	healthInterval = 100 * time.Millisecond
	healthTimeout  = 500 * time.Millisecond
	maxAttempts    = 3
	// minOutage is the time for which a collector must fail its health checks to count as down.
	minOutage = 5 * time.Second
)

// balancer stands for the load balancer in front of a cluster. It sends queries to the ready collectors in
// turn, and repeats a query elsewhere only if its request fails or its collector stops being ready.
type balancer struct {
	collectors []*api.Client
	unready    []atomic.Bool
	nextIndex  atomic.Int64
	// outageStart is the time of the last passed health check of the first collector that went down.
	outageStart atomic.Pointer[time.Time]
}

type response struct {
	answer                  []byte
	status                  trace.Status
	err                     error
	collector, attemptCount int
}

func newBalancer(collectors []*api.Client) *balancer {
	return &balancer{collectors: collectors, unready: make([]atomic.Bool, len(collectors))}
}

func (b *balancer) startHealthChecks(ctx context.Context, group *sync.WaitGroup) {
	for index, collector := range b.collectors {
		group.Go(func() {
			for readyTime := time.Now(); wait.Sleep(ctx, healthInterval); {
				ctx, cancel := context.WithTimeout(ctx, healthTimeout)
				err := collector.CheckReady(ctx)
				cancel()
				b.unready[index].Store(err != nil)
				if err == nil {
					readyTime = time.Now()
				} else if time.Since(readyTime) >= minOutage {
					b.outageStart.CompareAndSwap(nil, new(readyTime))
				}
			}
		})
	}
}

// getOutageStart returns the zero time if no collector went down.
func (b *balancer) getOutageStart() time.Time { return *cmp.Or(b.outageStart.Load(), &time.Time{}) }

func (b *balancer) pickCollector() (index int) {
	for range b.collectors {
		index = int(b.nextIndex.Add(1)) % len(b.collectors)
		if !b.unready[index].Load() {
			break
		}
	}
	return index
}

func (b *balancer) sendQuery(ctx context.Context, query trace.Query) (result response) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan response, maxAttempts)
	collector := 0
	attemptCount := 0
	failureCount := 0
	for failureCount < maxAttempts {
		if attemptCount == failureCount || attemptCount < maxAttempts && b.unready[collector].Load() {
			collector = b.pickCollector()
			attemptCount++
			go func(collector int) { results <- b.postQuery(ctx, collector, query) }(collector)
		}
		select {
		case result = <-results:
			result.attemptCount = attemptCount
			if result.err == nil {
				return result
			}
			failureCount++
		case <-time.After(healthInterval):
		}
	}
	return result
}

func (b *balancer) postQuery(ctx context.Context, collector int, query trace.Query) response {
	answer, status, err := b.collectors[collector].ExplainJSON(ctx, query, "")
	return response{answer: answer, status: status, err: err, collector: collector}
}
