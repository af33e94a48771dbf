package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/rpc/rpctest"
)

var echoService = rpc.NewService(func(_ context.Context, request []byte) ([]byte, error) { return request, nil })

func newSession(ctx context.Context, t *testing.T) (*rpc.Endpoint, *rpc.Session) {
	endpoint := rpctest.NewEndpoint(t, nil)
	return endpoint, endpoint.NewSession(ctx, rpctest.ServiceName, nil)
}

func expectEcho(t *testing.T, session *rpc.Session, target api.Member, request []byte) {
	t.Helper()
	if result, err := session.Call(t.Context(), target, request); err != nil || !bytes.Equal(result, request) {
		t.Errorf("result %.20q and error %v, expected %.20q", result, err, request)
	}
}

// runConcurrently calls run with each index below count, and waits for all.
func runConcurrently(count int, run func(index int)) {
	var calls sync.WaitGroup
	for index := range count {
		calls.Go(func() { run(index) })
	}
	calls.Wait()
}

func TestCallsShareWritesAndGetTheirOwnResults(t *testing.T) {
	const callCount = rpc.MaxCallsInProgress
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with idle processors, the number of writes depends on timing
	ctx := t.Context()
	endpoint, session := newSession(ctx, t)
	target := rpctest.StartPeer(t, rpctest.NewEndpoint(t, echoService))
	runConcurrently(callCount, func(index int) {
		result, err := session.Call(ctx, target,
			[]byte(strconv.Itoa(index)))
		if string(result) != strconv.Itoa(index) {
			t.Errorf("call %d has result %q and error %v", index, result, err)
		}
	})
	if writeCount := endpoint.WriteCount.Load(); writeCount > callCount/10 {
		t.Errorf("%d calls took %d writes", callCount, writeCount)
	}
}

func TestLargeResponsesWaitForQueueCapacity(t *testing.T) {
	expected := make([]byte, 12<<20)
	target := rpctest.StartPeer(t, rpctest.NewEndpoint(t, rpc.NewService(func(context.Context, []byte) ([]byte, error) {
		return expected, nil
	})))
	_, session := newSession(t.Context(), t)
	runConcurrently(8, func(int) {
		if result, err := session.Call(t.Context(), target, nil); len(result) != len(expected) {
			t.Errorf("result of %d bytes and error %v", len(result), err)
		}
	})
}

func TestFailedCallKeepsItsStatusAndTheConnection(t *testing.T) {
	target := rpctest.StartPeer(t,
		rpctest.NewEndpoint(t, rpc.NewService(func(_ context.Context, request []byte) ([]byte, error) {
			switch string(request) {
			case "refuse":
				return nil, api.Errorf(http.StatusRequestEntityTooLarge, "refused")
			case "panic":
				panic("defect")
			}
			return request, nil
		})))
	endpoint, session := newSession(t.Context(), t)
	for request, expected := range map[string]int{"refuse": http.StatusRequestEntityTooLarge,
		"panic": http.StatusInternalServerError} {
		if _, err := session.Call(t.Context(), target, []byte(request)); api.GetStatusCode(err) != expected {
			t.Errorf("%s: error %v, expected status %d", request, err, expected)
		}
	}
	_, err := endpoint.NewSession(t.Context(), "absent", nil).Call(t.Context(), target,
		nil)
	if api.GetStatusCode(err) != http.StatusNotFound {
		t.Errorf("unknown service: error %v, expected status 404", err)
	}
	if _, err := session.Call(t.Context(), target, make([]byte, 17<<20)); err == nil {
		t.Error("an oversized request succeeded")
	}
	expectEcho(t, session, target, []byte("echo"))
}

func TestEndOfSessionCancelsItsCallsOnThePeer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := make(chan struct{})
	target := rpctest.StartPeer(t,
		rpctest.NewEndpoint(t, rpc.NewService(func(ctx context.Context, _ []byte) ([]byte, error) {
			cancel()
			<-ctx.Done()
			close(cancelled)
			return nil, nil
		})))
	_, session := newSession(ctx, t)
	if _, err := session.Call(t.Context(), target, nil); err == nil {
		t.Error("the cancelled call succeeded")
	}
	<-cancelled
}

func TestCallIsResentAfterItsConnectionBreaks(t *testing.T) {
	var hasRestarted atomic.Bool
	restarted := rpctest.NewEndpoint(t, echoService)
	target := rpctest.StartPeer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hasRestarted.Swap(true) {
			restarted.ServeHTTP(w, r)
		} else if stream, err := api.AcceptStream(w, r); err == nil {
			stream.Read(make([]byte, 1))
			stream.Close()
		}
	}))
	_, session := newSession(t.Context(), t)
	expectEcho(t, session, target, []byte("echo"))
}

func TestCallToASilentPeerEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, session := newSession(t.Context(), t)
	_, err := session.Call(ctx, rpctest.StartPeer(t, rpctest.SilentHandler), nil)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error %v, expected the deadline", err)
	}
}

func TestExcessCallsAreRefusedAndOtherServicesContinue(t *testing.T) {
	const excessCount = 100
	release := make(chan struct{})
	server := rpctest.NewEndpoint(t, rpc.NewService(func(context.Context, []byte) ([]byte, error) {
		<-release
		return nil, nil
	}))
	server.RegisterService("echo", echoService)
	target := rpctest.StartPeer(t, server)
	endpoint, session := newSession(t.Context(), t)
	var refusedCount atomic.Int32
	runConcurrently(rpc.MaxCallsInProgress+excessCount, func(int) {
		_, err := session.Call(t.Context(), target, nil)
		if api.GetStatusCode(err) == http.StatusServiceUnavailable && refusedCount.Add(1) == excessCount {
			expectEcho(t, endpoint.NewSession(t.Context(), "echo", nil), target, []byte("echo"))
			close(release)
		}
	})
	if refusedCount.Load() != excessCount {
		t.Errorf("%d calls were refused, expected %d", refusedCount.Load(), excessCount)
	}
}

func TestMethodRunsLocallyOrOnItsPeer(t *testing.T) {
	newGreeter := func(name string) (*rpc.Endpoint, *rpc.Method[[]string, string]) {
		endpoint := rpctest.NewEndpoint(t, nil)
		endpoint.SelfID = name
		return endpoint, rpc.NewJSONMethod(endpoint, "join", func(_ context.Context, words []string) (string, error) {
			return strings.Join(append(words, name), " "), nil
		})
	}
	client, method := newGreeter("local")
	server, _ := newGreeter("remote")
	remote := rpctest.StartPeer(t, server)
	for target, expected := range map[api.Member]string{{ID: "local"}: "a b local", remote: "a b remote"} {
		if actual, err := method.Call(t.Context(), target, []string{"a", "b"}); actual != expected {
			t.Errorf("response %q and error %v, expected %q", actual, err, expected)
		}
	}
	if _, err := client.NewSession(t.Context(), "join", nil).Call(t.Context(), remote,
		[]byte("{")); api.GetStatusCode(err) != http.StatusBadRequest {
		t.Errorf("a malformed request returned %v, expected status 400", err)
	}
}
