package load

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/simulate"
)

func startCollector(t *testing.T, handler http.HandlerFunc) *api.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := api.NewClient(server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestBalancerLeavesAnUnresponsiveCollector(t *testing.T) {
	healthy := startCollector(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(api.StatusHeader, string(trace.Complete))
		io.WriteString(writer, "{}\n")
	})
	unresponsive := startCollector(t, func(_ http.ResponseWriter, request *http.Request) {
		io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	})
	var checks sync.WaitGroup
	defer checks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), queryTimeout)
	defer cancel()
	queries := newBalancer([]*api.Client{healthy, unresponsive})
	queries.startHealthChecks(ctx, &checks)
	for range 2 {
		if result := queries.sendQuery(ctx, trace.Query{}); result.status != trace.Complete {
			t.Fatalf("expected a complete answer, got %+v", result)
		}
	}
}

func TestPoolYieldsEachEligibleObservedFailureOnce(t *testing.T) {
	pool := newFailurePool(2)
	random := rand.New(rand.NewPCG(1, 1))
	for sendTime := range int64(10) {
		failure := &simulate.Step{SendTime: sendTime}
		failure.Sightings[simulate.Sender] = simulate.NewSighting(sendTime, sendTime, sendTime != 4)
		pool.addFailures([]*simulate.Step{failure})
	}
	var taken []int64
	for failure := pool.takeFailure(8, random); failure != nil; failure = pool.takeFailure(8, random) {
		taken = append(taken, failure.SendTime)
	}
	slices.Sort(taken)
	if !slices.Equal(taken, []int64{2, 3, 5, 6, 7}) {
		t.Errorf("took the failures sent at %v", taken)
	}
}
