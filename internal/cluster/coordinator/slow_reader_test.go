package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/unsent"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// socketBufferSize is far below the size of an answer.
const socketBufferSize = 64 << 10

// slowReaderServer serves the queries of a Coordinator over connections with small buffers.
type slowReaderServer struct {
	*httptest.Server
	finished chan struct{} // receives a value when a handler has returned
}

// startSlowReaderServer serves journeyCount traces, each of which reserves six steps.
func startSlowReaderServer(t *testing.T, journeyCount int, stepLimit int64) *slowReaderServer {
	site := newJourneySite(t, journeyCount, 4*time.Millisecond)
	c, client := startCoordinator(t, stubbedNode{readWindow: site.ReadWindow})
	c.resources = query.NewResources(c.options.CacheSize, stepLimit)
	publishModel(t, client, site.Model)
	server := &slowReaderServer{finished: make(chan struct{}, 8)}
	server.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		api.NewResponseHandler(c.routeQuery).ServeHTTP(w, r)
		server.finished <- struct{}{}
	}))
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		if err := connection.(*net.TCPConn).SetWriteBuffer(socketBufferSize); err != nil {
			t.Error(err)
		}
		return ctx
	}
	server.Start()
	server.Client().Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return connection, connection.(*net.TCPConn).SetReadBuffer(socketBufferSize)
	}
	t.Cleanup(server.Close)
	return server
}

// sendQuery returns the unread body of the answer about all traces, which must have the status expected.
func (s *slowReaderServer) sendQuery(t *testing.T, expected trace.Status) io.Reader {
	t.Helper()
	body, err := json.Marshal(newJourneyQuery(0, 7*time.Second))
	testutil.NoError(t, err)
	response, err := s.Client().Post(s.URL+api.ExplainPath, "application/json", bytes.NewReader(body))
	testutil.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	if status := response.Header.Get(api.StatusHeader); status != string(expected) {
		start, _ := io.ReadAll(io.LimitReader(response.Body, 300))
		t.Fatalf("status %q, expected %q: %s", status, expected, start)
	}
	return response.Body
}

func TestLargeQueryAbortsOnlyTheSlowAnswersThatItNeeds(t *testing.T) {
	t.Parallel()
	const journeyCount = 1000 // 6,000 reserved steps, above the size that is exempt from the limit
	server := startSlowReaderServer(t, journeyCount, 15*journeyCount)
	oldest, later := server.sendQuery(t, trace.Complete), server.sendQuery(t, trace.Complete)
	time.Sleep(unsent.MinSendTime)
	server.sendQuery(t, trace.Complete)
	if _, err := io.Copy(io.Discard, oldest); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the oldest answer ends with the error %v, expected %v", err, io.ErrUnexpectedEOF)
	}
	_, err := io.Copy(io.Discard, later)
	testutil.NoError(t, err)
}

func TestSmallAnswerAboveTheStepLimitHasAShortSendTimeout(t *testing.T) {
	t.Parallel()
	const journeyCount = 800 // 4,800 reserved steps, which are never refused for those of others
	server := startSlowReaderServer(t, journeyCount, 9*journeyCount)
	withinLimit, aboveLimit := server.sendQuery(t, trace.Complete), server.sendQuery(t, trace.Complete)
	select {
	case <-server.finished:
	case <-time.After(time.Minute):
		t.Fatal("the answer above the step limit is still being sent after 1 minute")
	}
	if _, err := io.Copy(io.Discard, aboveLimit); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the answer above the step limit ends with the error %v, expected %v", err, io.ErrUnexpectedEOF)
	}
	_, err := io.Copy(io.Discard, withinLimit)
	testutil.NoError(t, err)
}
