package load

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/api"
	"kilntrace/internal/trace"
	"kilntrace/internal/wait"
)

const (
	healthInterval = 100 * time.Millisecond
	healthTimeout  = 500 * time.Millisecond
	maxAttempts    = 3
)

// balancer stands for the load balancer in front of a cluster. It sends queries to the ready collectors in
// turn, and repeats a query elsewhere only if its request fails or its collector stops being ready.
type balancer struct {
	collectors []*api.Client
	unready    []atomic.Bool
	turn       atomic.Int64
}

type response struct {
	answer []byte
	status trace.Status
	err    error
}

func newBalancer(collectors []*api.Client) *balancer {
	return &balancer{collectors: collectors, unready: make([]atomic.Bool, len(collectors))}
}

func (b *balancer) startHealthChecks(ctx context.Context, group *sync.WaitGroup) {
	for index, collector := range b.collectors {
		group.Go(func() {
			for wait.Sleep(ctx, healthInterval) {
				ctx, cancel := context.WithTimeout(ctx, healthTimeout)
				b.unready[index].Store(collector.CheckReady(ctx) != nil)
				cancel()
			}
		})
	}
}

func (b *balancer) pickCollector() (index int) {
	for range b.collectors {
		if index = int(b.turn.Add(1)) % len(b.collectors); !b.unready[index].Load() {
			break
		}
	}
	return index
}

func (b *balancer) sendQuery(ctx context.Context, query []byte) (result response) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, collector, attemptCount, failureCount := make(chan response, maxAttempts), 0, 0, 0
	for failureCount < maxAttempts {
		if attemptCount == failureCount || attemptCount < maxAttempts && b.unready[collector].Load() {
			collector, attemptCount = b.pickCollector(), attemptCount+1
			go func(client *api.Client) { results <- postQuery(ctx, client, query) }(b.collectors[collector])
		}
		select {
		case result = <-results:
			if result.err == nil {
				return result
			}
			failureCount++
		case <-time.After(healthInterval):
		}
	}
	return result
}

func postQuery(ctx context.Context, client *api.Client, query []byte) response {
	received, err := client.Send(ctx, http.MethodPost, api.ExplainPath, query)
	if err != nil {
		return response{err: err}
	}
	defer received.Body.Close()
	answer, err := io.ReadAll(received.Body)
	return response{answer, trace.Status(received.Header.Get(api.StatusHeader)), err}
}
