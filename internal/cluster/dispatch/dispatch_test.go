package dispatch

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/health"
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
	dispatcher.policy = dispatcher.cluster.Endpoint().NewHedgePolicy(rpctest.ServiceName, time.Hour) // only a failure moves a task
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

// expectResult runs a task. "" is the result of one that is left to the caller.
func expectResult(t testing.TB, router *Router, owners []api.Member, expected string) {
	if actual := router.RunTask(context.Background(), router.ListTargets(owners),
		[]byte("task"), 0); string(actual) != expected {
		t.Errorf("result %q, expected %q", actual, expected)
	}
}

func TestFirstOwnerRunsTheTask(t *testing.T) {
	router, owners := newTestRouter(t, newOwner(t, "first", returnSuccess), newOwner(t, "second", returnSuccess))
	expectResult(t, router, owners, "first header task")
}

func TestFailover(t *testing.T) {
	for name, faulty := range map[string]http.Handler{
		"task error":    newOwner(t, "first", func(context.Context) error { return errors.New("failed") }),
		"unknown route": http.NotFoundHandler(),
		"no upgrade":    http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			router, owners := newTestRouter(t, faulty, newOwner(t, "second", returnSuccess))
			expectResult(t, router, owners, "second header task")
			router, owners = newTestRouter(t, faulty)
			expectResult(t, router, owners, "")
		})
	}
}

func TestSlowTaskIsLeftToTheCaller(t *testing.T) {
	router, owners := newTestRouter(t,
		newOwner(t, "first", func(ctx context.Context) error {
			<-ctx.Done()
			return nil
		}))
	router.policy = router.cluster.Endpoint().NewHedgePolicy(rpctest.ServiceName, minHedgeDelay)
	expectResult(t, router, owners, "")
}

func TestOwnersAfterThisCollectorAreNotAsked(t *testing.T) {
	router, owners := newTestRouter(t, newOwner(t, "first", returnSuccess))
	expectResult(t, router, append([]api.Member{testCluster{}.Self()}, owners...), "")
}

func TestSuspectCollectorIsSkipped(t *testing.T) {
	router, owners := newTestRouter(t, rpctest.SilentHandler, newOwner(t, "second", returnSuccess))
	router.cluster.Endpoint().IsSuspect = func(member api.Member) bool { return member == owners[0] }
	expectResult(t, router, owners, "second header task")
}

func TestOwnerThatFinishesNoTaskIsSkipped(t *testing.T) {
	router, owners := newTestRouter(t, newOwner(t, "first", func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	}))
	router.policy = router.cluster.Endpoint().NewHedgePolicy(rpctest.ServiceName, minHedgeDelay)
	for range health.MaxFailureCount {
		expectResult(t, router, owners, "")
	}
	if targets := router.ListTargets(owners); len(targets) > 0 {
		t.Errorf("targets %v, expected none", targets)
	}
}
