package dispatch

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/rpc/rpctest"
)

// testCluster is a collector that is not an owner itself.
type testCluster struct{ endpoint *rpc.Endpoint }

func (c testCluster) Self() api.Member        { return api.Member{ID: "self"} }
func (c testCluster) Endpoint() *rpc.Endpoint { return c.endpoint }

func newTestRouter(t testing.TB, handlers ...http.Handler) (router *Router, owners []api.Member) {
	for _, handler := range handlers {
		owners = append(owners, rpctest.StartPeer(t, handler))
	}
	dispatcher := NewDispatcher(testCluster{rpctest.NewEndpoint(t, nil)}, rpctest.ServiceName)
	return dispatcher.NewRouter(t.Context(), func() []byte { return []byte("header") }), owners
}

// newOwner returns a handler that answers "NAME HEADER REQUEST", unless run fails.
func newOwner(t testing.TB, name string, run func(context.Context) error) http.Handler {
	return rpctest.NewEndpoint(t, func(ctx context.Context, header []byte) (rpc.Handler, error) {
		return func(request []byte) ([]byte, error) {
			return []byte(name + " " + string(header) + " " + string(request)), run(ctx)
		}, nil
	})
}

func returnSuccess(context.Context) error { return nil }

func expectResult(t testing.TB, router *Router, owners []api.Member, expected string) {
	expectResultWithLocalError(t, router, owners, nil, expected)
}

// expectResultWithLocalError is expectResult for a task that returns localErr when it runs in this process.
func expectResultWithLocalError(t testing.TB, router *Router, owners []api.Member, localErr error, expected string) {
	actual, err := Run(context.Background(), router, Task[string]{
		Owners:       owners,
		Request:      []byte("task"),
		DecodeResult: func(data []byte) (string, error) { return string(data), nil },
		RunLocally:   func() (string, error) { return "local", localErr },
	})
	if actual != expected || err != nil {
		t.Errorf("result %q and error %v, expected %q", actual, err, expected)
	}
}

func TestFirstOwnerRunsTheTask(t *testing.T) {
	router, owners := newTestRouter(t, newOwner(t, "first", returnSuccess), newOwner(t, "second", returnSuccess))
	router.ReadyAt = time.Now().Add(time.Hour)
	expectResult(t, router, owners, "first header task")
}

func TestFailover(t *testing.T) {
	for name, faulty := range map[string]http.Handler{
		"task error":    newOwner(t, "first", func(context.Context) error { return errors.New("failed") }),
		"unknown route": http.NotFoundHandler(),
		"no upgrade":    http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		"silence":       rpctest.SilentHandler,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			router, owners := newTestRouter(t, faulty, newOwner(t, "second", returnSuccess))
			router.ReadyAt = time.Now().Add(time.Hour) // disables hedging
			expectResult(t, router, owners, "second header task")
			router, owners = newTestRouter(t, faulty)
			expectResult(t, router, owners, "local")
		})
	}
}

func TestSlowTaskIsHedged(t *testing.T) {
	slow := newOwner(t, "first", func(ctx context.Context) error { <-ctx.Done(); return nil })
	router, owners := newTestRouter(t, slow, newOwner(t, "second", returnSuccess))
	if actual, expected := router.listTargets(owners), append(owners, testCluster{}.Self()); !slices.Equal(actual, expected) {
		t.Errorf("targets %v, expected %v", actual, expected)
	}
	// On a busy machine the call to the second owner is hedged too, so the local run must not win.
	expectResultWithLocalError(t, router, owners, errors.New("failed locally"), "second header task")
	router, owners = newTestRouter(t, slow)
	expectResult(t, router, owners, "local")
}

func TestFailedCollectorIsSkipped(t *testing.T) {
	for _, faulty := range []http.Handler{http.NotFoundHandler(), rpctest.SilentHandler} {
		router, owners := newTestRouter(t, faulty, newOwner(t, "second", returnSuccess))
		router.ReadyAt = time.Now().Add(time.Hour)
		expectResult(t, router, owners, "second header task")
		if targets := router.listTargets(owners); targets[0] != owners[1] {
			t.Errorf("targets %v start with the failed collector", targets)
		}
	}
}

// BenchmarkFanOut runs waves of concurrent tasks with results of 400 bytes on 11 owners.
func BenchmarkFanOut(b *testing.B) {
	name := strings.Repeat("x", 400)
	for _, taskCount := range []int{1, 50, 50_000} {
		b.Run(strconv.Itoa(taskCount), func(b *testing.B) {
			var handlers []http.Handler
			for range 11 {
				handlers = append(handlers, newOwner(b, name, returnSuccess))
			}
			router, owners := newTestRouter(b, handlers...)
			router.ReadyAt = time.Now().Add(time.Hour)
			for expected := name + " header task"; b.Loop(); {
				var tasks sync.WaitGroup
				for index := range taskCount {
					tasks.Go(func() { expectResult(b, router, owners[index%len(owners):], expected) })
				}
				tasks.Wait()
			}
		})
	}
}
