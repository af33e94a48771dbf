package rpc_test

import (
	"bytes"
	"context"
	"net/http"
	"runtime"
	"strconv"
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

func TestCallsShareWritesAndGetTheirOwnResults(t *testing.T) {
	const callCount = rpc.MaxCallsInProgress
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with idle processors, the number of writes depends on timing
	for _, ctx := range []context.Context{t.Context(), rpc.WithBatching(t.Context())} {
		endpoint, session := newSession(ctx, t)
		target, responses := rpctest.StartPeer(t, rpctest.NewEndpoint(t, echoService)), make(chan rpc.Response, callCount)
		for index := range callCount {
			session.StartCall(ctx, target, []byte(strconv.Itoa(index)), index, responses)
		}
		for range callCount {
			if response := <-responses; string(response.Data) != strconv.Itoa(response.Index) {
				t.Fatalf("call %d has result %q and error %v", response.Index, response.Data, response.Err)
			}
		}
		if writeCount := endpoint.WriteCount.Load(); writeCount > callCount/10 {
			t.Errorf("%d calls took %d writes", callCount, writeCount)
		}
	}
}

func TestLargeResponsesWaitForQueueCapacity(t *testing.T) {
	const callCount = 8
	result := make([]byte, 12<<20)
	target := rpctest.StartPeer(t, rpctest.NewEndpoint(t, rpc.NewService(func(context.Context, []byte) ([]byte, error) { return result, nil })))
	_, session := newSession(t.Context(), t)
	responses := make(chan rpc.Response, callCount)
	for index := range callCount {
		session.StartCall(t.Context(), target, nil, index, responses)
	}
	for range callCount {
		if response := <-responses; len(response.Data) != len(result) {
			t.Errorf("result of %d bytes and error %v", len(response.Data), response.Err)
		}
	}
}

func TestFailedCallKeepsItsStatusAndTheConnection(t *testing.T) {
	target := rpctest.StartPeer(t, rpctest.NewEndpoint(t, rpc.NewService(func(_ context.Context, request []byte) ([]byte, error) {
		switch string(request) {
		case "refuse":
			return nil, api.Errorf(http.StatusRequestEntityTooLarge, "refused")
		case "panic":
			panic("defect")
		}
		return request, nil
	})))
	endpoint, session := newSession(t.Context(), t)
	for request, expected := range map[string]int{"refuse": http.StatusRequestEntityTooLarge, "panic": http.StatusInternalServerError} {
		if _, err := session.Call(t.Context(), target, []byte(request)); api.GetStatusCode(err) != expected {
			t.Errorf("%s: error %v, expected status %d", request, err, expected)
		}
	}
	if _, err := endpoint.NewSession(t.Context(), "absent", nil).Call(t.Context(), target, nil); api.GetStatusCode(err) != http.StatusNotFound {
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
	target := rpctest.StartPeer(t, rpctest.NewEndpoint(t, rpc.NewService(func(ctx context.Context, _ []byte) ([]byte, error) {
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

func TestSilentPeerIsSuspectButABusyOneIsNot(t *testing.T) {
	silent := rpctest.StartPeer(t, rpctest.SilentHandler)
	busy := rpctest.StartPeer(t, rpctest.NewEndpoint(t, rpc.NewService(func(context.Context, []byte) ([]byte, error) {
		time.Sleep(1200 * time.Millisecond)
		return nil, nil
	})))
	endpoint, session := newSession(t.Context(), t)
	session.StartCall(t.Context(), silent, nil, 0, make(chan rpc.Response, 1))
	if _, err := session.Call(t.Context(), busy, nil); err != nil || endpoint.IsSuspect(busy) || !endpoint.IsSuspect(silent) {
		t.Errorf("error %v; the busy peer is suspect: %t; the silent one: %t", err, endpoint.IsSuspect(busy), endpoint.IsSuspect(silent))
	}
}

func TestExcessCallsAreRefusedAndOtherServicesContinue(t *testing.T) {
	const callCount, excessCount = rpc.MaxCallsInProgress + 100, 100
	release := make(chan struct{})
	server := rpctest.NewEndpoint(t, rpc.NewService(func(context.Context, []byte) ([]byte, error) {
		<-release
		return nil, nil
	}))
	server.RegisterService("echo", echoService)
	target, responses := rpctest.StartPeer(t, server), make(chan rpc.Response, callCount)
	endpoint, session := newSession(t.Context(), t)
	for index := range callCount {
		session.StartCall(t.Context(), target, nil, index, responses)
	}
	for range excessCount {
		if response := <-responses; api.GetStatusCode(response.Err) != http.StatusServiceUnavailable {
			t.Fatalf("error %v, expected status 503", response.Err)
		}
	}
	expectEcho(t, endpoint.NewSession(t.Context(), "echo", nil), target, []byte("echo"))
	close(release)
	for range callCount - excessCount {
		if response := <-responses; response.Err != nil {
			t.Fatal(response.Err)
		}
	}
}
