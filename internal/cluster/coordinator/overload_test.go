package coordinator

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/journeytest"
)

// In these tests a delay of the reads stands for the CPU time of a tile, so that they load no core.

// TestOverloadRefusesNoQueryAtItsTimeout sends 4 queries a second to a collector that can answer one in 2 s.
func TestOverloadRefusesNoQueryAtItsTimeout(t *testing.T) {
	t.Parallel()
	const queryCount, windowInterval = 12, 10 * time.Second
	const queryCost, arrivalInterval = 2 * time.Second, 250 * time.Millisecond
	site := newJourneySite(t, (queryCount+2)*100, windowInterval/100)
	var readCount, readCost atomic.Int64
	core := semaphore.NewWeighted(1)
	c, client := startCoordinator(t, stubbedNode{readWindow: func(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
		if err := core.Acquire(ctx, 1); err != nil {
			return capture.Window{}, err
		}
		defer core.Release(1)
		readCount.Add(1)
		time.Sleep(time.Duration(readCost.Load()))
		return site.ReadWindow(ctx, host, span)
	}})
	publishModel(t, client, site.Model)
	engine, err := c.FindEngine("", journeytest.StartTime)
	testutil.NoError(t, err)
	for index := range 2 { // the second has the read count of the later queries
		readCount.Store(0)
		_, err = engine.Explain(t.Context(), newJourneyQuery(time.Duration(index)*windowInterval, time.Millisecond))
		testutil.NoError(t, err)
	}
	readCost.Store(int64(queryCost) / readCount.Load())

	var timeoutCount atomic.Int64
	var clients sync.WaitGroup
	for index := range queryCount {
		clients.Go(func() {
			answer, err := c.Explain(t.Context(), newJourneyQuery(time.Duration(index+2)*windowInterval, time.Millisecond), "")
			if err != nil {
				t.Error(err)
			} else if answer.Reason == errQueryTimeout.Error() {
				timeoutCount.Add(1)
			}
		})
		time.Sleep(arrivalInterval)
	}
	clients.Wait()
	testutil.AllowFailure(t, "10.5", func(t testing.TB) {
		if count := timeoutCount.Load(); count > 0 {
			t.Errorf("%d of %d queries were refused only after %v, expected an answer or an early refusal", count, queryCount, queryTimeout)
		}
	})
}

// TestFreshQueryThatFitsItsTimeoutIsAnswered has a watermark near the window, as under clock skew. An attempt takes
// longer than minFinalTime, and well below queryTimeout.
func TestFreshQueryThatFitsItsTimeoutIsAnswered(t *testing.T) {
	t.Parallel()
	const attemptCost = minFinalTime + time.Second
	site := newJourneySite(t, 10, 100*time.Millisecond)
	request := newJourneyQuery(0, time.Millisecond)
	var isDerived atomic.Bool
	c, client := startCoordinator(t, stubbedNode{
		pending: []api.PendingRange{newPendingRange(journeytest.Timetable.String(), time.Duration(request.End)+maxFlushWait, 0)},
		readWindow: func(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
			if !isDerived.Load() && !wait.Sleep(ctx, attemptCost) {
				return capture.Window{}, context.Cause(ctx)
			}
			isDerived.Store(true)
			return site.ReadWindow(ctx, host, span)
		},
	})
	publishModel(t, client, site.Model)
	answer, err := c.Explain(t.Context(), request, "")
	testutil.NoError(t, err)
	if answer.Status == trace.Refused {
		t.Errorf("a query that needs %v is refused: %s", attemptCost, answer.Reason)
	}
}

func TestPeerDeclinesAQueryThatItWouldAnswerAfterTheSenderHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := &Coordinator{admission: newAdmission(schedule.New(1))}
		for range latencySampleCount {
			peer.admission.smallLatency.addSample(2 * forwardTimeout)
		}
		request, err := json.Marshal(forwardRequest{Latency: queryTimeout})
		testutil.NoError(t, err)
		if _, err := peer.serveForwarded(t.Context(), request); !isDeclined(err) {
			t.Errorf("error %v, expected %v", err, errDeclined)
		}
	})
}
