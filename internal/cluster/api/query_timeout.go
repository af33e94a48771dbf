package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// The routes besides ExplainPath that a collector answers or refuses within 9 s.
const (
	SearchPath   = "/api/v1/search"
	TimelinePath = "/api/v1/timeline"
)

// querySilenceTimeout is how long a client waits for the next bytes of a query's response. The kernel keeps
// the connections of a paused collector alive, so nothing else would end the wait.
const querySilenceTimeout = 9800 * time.Millisecond

func isQueryPath(path string) bool {
	return path == ExplainPath || path == SearchPath || path == TimelinePath
}

// sendQuery is sendRequest with querySilenceTimeout.
func (c *Client) sendQuery(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(querySilenceTimeout, func() {
		cancel(fmt.Errorf("no response for %s; ask another collector", querySilenceTimeout))
	})
	response, err := c.sendRequest(request.WithContext(ctx))
	timer.Stop()
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = timedBody{response.Body, timer, cancel}
	return response, nil
}

// timedBody runs timer during each read.
type timedBody struct {
	io.ReadCloser
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (b timedBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(querySilenceTimeout)
	defer b.timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func (b timedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
