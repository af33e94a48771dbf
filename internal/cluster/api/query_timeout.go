package api

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// The routes besides ExplainPath that a collector answers or refuses within 9 s.
const (
	IncidentsPath = "/api/v1/incidents"
	SearchPath    = "/api/v1/search"
	TimelinePath  = "/api/v1/timeline"
)

// querySilenceTimeout is how long a client waits for the next bytes of a query's response. The kernel keeps
// the connections of a paused collector alive, so nothing else would end the wait.
const querySilenceTimeout = 9800 * time.Millisecond

func isQueryPath(path string) bool {
	return path == ExplainPath || path == IncidentsPath || path == SearchPath || path == TimelinePath
}

// probeTimeout is the last part of querySilenceTimeout, in which a collector that is busy with another route than a
// query's must answer a probe.
const probeTimeout = 4 * time.Second

// isInteractive reports whether a user waits for request. Uploads and calls between collectors have their own timeouts.
func (c *Client) isInteractive(request *http.Request) bool {
	path := request.URL.Path
	return c.nodeID == "" && strings.HasPrefix(path, "/api/") && path != SegmentsPath && path != RosterPath
}

// isResponsive reports whether the collector answers a request with any status within probeTimeout.
func (c *Client) isResponsive(ctx context.Context, request *http.Request) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probe, err := http.NewRequestWithContext(ctx, http.MethodGet, c.scheme+"://"+request.URL.Host+RosterPath, nil)
	if err != nil {
		return false
	}
	response, err := c.http.Do(probe)
	if err == nil {
		response.Body.Close()
	}
	return err == nil
}

// sendQuery is sendRequest with querySilenceTimeout. Any other route than a query's may stay silent for longer, while
// the collector answers probes.
func (c *Client) sendQuery(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	watch := &silenceWatch{interval: querySilenceTimeout, cancel: cancel}
	isQuery := isQueryPath(request.URL.Path)
	if !isQuery {
		watch.interval -= probeTimeout
	}
	watch.timer = time.AfterFunc(math.MaxInt64, func() {
		generation := watch.generation.Load()
		isAlive := !isQuery && c.isResponsive(ctx, request)
		switch {
		case generation != watch.generation.Load(): // the silence has ended
		case isAlive:
			watch.timer.Reset(watch.interval)
		default:
			cancel(fmt.Errorf("no response for %s; ask another collector", querySilenceTimeout))
		}
	})
	watch.startWait()
	response, err := c.sendRequest(request.WithContext(ctx))
	watch.endWait()
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = timedBody{response.Body, watch}
	return response, nil
}

// silenceWatch runs a timer while a request waits for bytes.
type silenceWatch struct {
	timer      *time.Timer
	interval   time.Duration
	generation atomic.Uint64 // counts the waits that have ended
	cancel     context.CancelCauseFunc
}

func (w *silenceWatch) startWait() { w.timer.Reset(w.interval) }

func (w *silenceWatch) endWait() {
	w.generation.Add(1)
	w.timer.Stop()
}

// timedBody is watched during each read.
type timedBody struct {
	io.ReadCloser
	watch *silenceWatch
}

func (b timedBody) Read(buffer []byte) (int, error) {
	b.watch.startWait()
	defer b.watch.endWait()
	return b.ReadCloser.Read(buffer)
}

func (b timedBody) Close() error {
	defer b.watch.cancel(nil)
	return b.ReadCloser.Close()
}
