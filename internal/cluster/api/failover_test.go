package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
)

// startServers returns a client of one mock collector for each handler.
func startServers(t *testing.T, handlers ...HandlerFunc) *Client {
	var addresses []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		addresses = append(addresses, server.URL)
	}
	client, err := NewFailoverClient(addresses, nil)
	testutil.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// answerWith returns a ready collector that answers every query with status.
func answerWith(status trace.Status) HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set(StatusHeader, string(status))
		WriteJSON(w, status)
		return nil
	}
}

// failQueries returns a collector that is ready until its first query, which it passes to handler.
func failQueries(handler HandlerFunc) HandlerFunc {
	var hasFailed atomic.Bool
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.URL.Path != ReadyPath {
			hasFailed.Store(true)
			return handler(w, r)
		} else if hasFailed.Load() {
			return Errorf(http.StatusServiceUnavailable, "not ready")
		}
		return nil
	}
}

func TestQueryMovesToTheNextCollector(t *testing.T) {
	for name, test := range map[string]struct {
		first    HandlerFunc
		expected trace.Status
	}{
		"healthy":                {answerWith(trace.Partial), trace.Partial},
		"refusal of a ready one": {answerWith(trace.Refused), trace.Refused},
		"not ready":              {refuseWith(http.StatusServiceUnavailable), trace.Complete},
		"shutting down":          {failQueries(answerWith(trace.Refused)), trace.Complete},
		"internal error":         {failQueries(refuseWith(http.StatusInternalServerError)), trace.Complete},
		"bad request":            {failQueries(refuseWith(http.StatusBadRequest)), ""},
		"paused": {func(_ http.ResponseWriter, r *http.Request) error {
			<-r.Context().Done()
			return nil
		}, trace.Complete},
		"dies within the answer": {failQueries(func(w http.ResponseWriter, _ *http.Request) error {
			w.Header().Set(StatusHeader, string(trace.Partial))
			_, _ = w.Write([]byte("{"))
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}), trace.Complete},
	} {
		_, status, err := startServers(t, test.first, answerWith(trace.Complete)).ExplainJSON(t.Context(),
			trace.Query{}, "")
		if status != test.expected || (err != nil) != (test.expected == "") {
			t.Errorf("%s: status %q and error %v, expected %q", name, status, err, test.expected)
		}
	}
}

func TestFailureOfEveryCollectorKeepsTheBestResult(t *testing.T) {
	client := startServers(t, failQueries(answerWith(trace.Refused)), refuseWith(http.StatusBadGateway))
	if _, status, err := client.ExplainJSON(t.Context(), trace.Query{}, ""); status != trace.Refused || err != nil {
		t.Errorf("status %q and error %v, expected the refusal", status, err)
	}
	client = startServers(t, refuseWith(http.StatusBadGateway), refuseWith(http.StatusBadGateway))
	if _, err := client.ListHolds(t.Context()); GetStatusCode(err) != http.StatusBadGateway {
		t.Errorf("error %v, expected status 502", err)
	}
}

func TestCollectorThatPausesDuringAQueryIsNotAwaited(t *testing.T) {
	var isPaused atomic.Bool
	resumed := make(chan struct{})
	defer close(resumed)
	client := startServers(t, func(_ http.ResponseWriter, r *http.Request) error {
		if r.URL.Path != ReadyPath || isPaused.Load() {
			isPaused.Store(true)
			<-resumed
		}
		return nil
	}, answerWith(trace.Complete))
	ctx, cancel := context.WithTimeout(t.Context(), querySilenceTimeout/2)
	defer cancel()
	if _, status, err := client.ExplainJSON(ctx, trace.Query{}, ""); status != trace.Complete {
		t.Errorf("status %q and error %v, expected the second collector's answer", status, err)
	}
}

func TestLongQueryOnAReadyCollectorIsNotDuplicated(t *testing.T) {
	var isQueried atomic.Bool
	checks := make(chan struct{}, 16)
	client := startServers(t, func(w http.ResponseWriter, r *http.Request) error {
		if r.URL.Path == ReadyPath && isQueried.Load() {
			checks <- struct{}{}
		} else if r.URL.Path != ReadyPath {
			isQueried.Store(true)
			<-checks
			<-checks
		}
		return answerWith(trace.Partial)(w, r)
	}, answerWith(trace.Complete))
	client.servers.checkLatency.Observe(time.Minute) // so that a busy test machine fails no check
	if _, status, err := client.ExplainJSON(t.Context(), trace.Query{}, ""); status != trace.Partial {
		t.Errorf("status %q and error %v, expected the first collector's answer", status, err)
	}
}
