package dispatch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/api"
)

// testCluster ranks its owners in a fixed order. It is not an owner itself.
type testCluster struct {
	owners []api.Member
	client *api.Client
}

func (c *testCluster) Self() api.Member                         { return api.Member{ID: "self"} }
func (c *testCluster) PeerClient(member api.Member) *api.Client { return c.client.ForMember(member) }

func newTestRouter(t *testing.T, owners ...http.Handler) *Router {
	cluster := &testCluster{}
	for index, handler := range owners {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		cluster.owners = append(cluster.owners, api.Member{ID: strconv.Itoa(index), Address: server.Listener.Addr().String()})
	}
	var err error
	if cluster.client, err = api.NewClient(cluster.owners[0].Address, nil); err != nil {
		t.Fatal(err)
	}
	return NewDispatcher(cluster, "/tasks").NewRouter(t.Context(), func() []byte { return []byte("header") })
}

// newOwner returns a handler that calls before, and then answers "NAME HEADER REQUEST".
func newOwner(name string, before func(request string) error) http.Handler {
	return NewHandler(func(_ context.Context, header []byte) (Worker, error) {
		return func(request []byte) ([]byte, error) {
			return []byte(name + " " + string(header) + " " + string(request)), before(string(request))
		}, nil
	})
}

func succeed(string) error { return nil }

func expectResult(t *testing.T, router *Router, request, expected string) {
	t.Helper()
	actual, err := Run(t.Context(), router, Task[string]{
		Owners:       slices.Clone(router.cluster.(*testCluster).owners),
		Request:      []byte(request),
		DecodeResult: func(data []byte) (string, error) { return string(data), nil },
		RunLocally:   func() (string, error) { return "local", nil },
	})
	if actual != expected || err != nil {
		t.Errorf("result %q and error %v, expected %q", actual, err, expected)
	}
}

func TestEachTaskGetsItsOwnResult(t *testing.T) {
	router := newTestRouter(t, newOwner("first", succeed))
	var tasks sync.WaitGroup
	for index := range 3 * maxBatchTasks {
		tasks.Go(func() { expectResult(t, router, strconv.Itoa(index), "first header "+strconv.Itoa(index)) })
	}
	if tasks.Wait(); router.BatchCount.Load() >= 3*maxBatchTasks {
		t.Errorf("no two tasks shared a batch")
	}
}

func TestSlowTaskNeitherBlocksOthersNorFailsOver(t *testing.T) {
	release := make(chan struct{})
	router := newTestRouter(t, newOwner("first", func(request string) error {
		if request == "slow" {
			<-release
		}
		return nil
	}))
	owner := router.listTargets(slices.Clone(router.cluster.(*testCluster).owners))[0]
	slow, fast := router.enqueue(owner, []byte("slow")), router.enqueue(owner, []byte("fast"))
	<-fast
	time.AfterFunc(2*silenceTimeout, func() { close(release) })
	if response := <-slow; string(response.data) != "first header slow" {
		t.Errorf("response %q, error %v", response.data, response.err)
	}
}

func TestFailover(t *testing.T) {
	for name, faulty := range map[string]http.Handler{
		"task error":    newOwner("first", func(string) error { return errors.New("failed") }),
		"unknown route": http.NotFoundHandler(),
		"empty stream":  http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		"wrong index": http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Write(appendRecord(nil, record{resultRecord, 7, nil}))
		}),
		"silence": http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectResult(t, newTestRouter(t, faulty, newOwner("second", succeed)), "task", "second header task")
			expectResult(t, newTestRouter(t, faulty), "task", "local")
		})
	}
}

func TestFailedCollectorIsRankedLast(t *testing.T) {
	router := newTestRouter(t, http.NotFoundHandler(), newOwner("second", succeed))
	<-router.enqueue(router.listTargets(slices.Clone(router.cluster.(*testCluster).owners))[0], nil)
	if targets := router.listTargets(slices.Clone(router.cluster.(*testCluster).owners)); targets[0].ID != "1" {
		t.Errorf("targets %v start with the failed collector", targets)
	}
}

func FuzzReadRecord(f *testing.F) {
	f.Add(appendRecord(nil, record{resultRecord, 3, []byte("data")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := readRecord(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, appendRecord(nil, parsed)) {
			t.Errorf("record %+v does not encode to its input", parsed)
		}
	})
}
