package httpapi

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/search"
)

// newExportServer returns a server of capture files that can only build exports.
func newExportServer() *server {
	return &server{search: &search.Service{}, exports: semaphore.NewWeighted(1)}
}

// newSlowFormat returns a format whose files take duration.
func newSlowFormat(duration time.Duration) export.Format {
	return export.Format{Write: func(ctx context.Context, _ io.Writer, _ *export.Subject) error {
		wait.Sleep(ctx, duration)
		return ctx.Err()
	}}
}

func TestExportQueueHasALimitAndATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExportServer()
		checkRefusal := func(expected time.Duration) {
			start := time.Now()
			_, err := s.buildExport(t.Context(), newSlowFormat(0), nil)
			if api.GetStatusCode(err) != http.StatusServiceUnavailable || time.Since(start) != expected {
				t.Errorf("error %v after %v, expected status 503 after %v", err, time.Since(start), expected)
			}
		}
		var clients sync.WaitGroup
		clients.Go(func() {
			if _, err := s.buildExport(t.Context(), newSlowFormat(2*exportTimeout), nil); err != nil {
				t.Errorf("an export of capture files has no timeout, but failed: %v", err)
			}
		})
		synctest.Wait()
		for range maxExportCount - 1 {
			clients.Go(func() { checkRefusal(searchTimeout) })
		}
		synctest.Wait()
		checkRefusal(0)
		clients.Wait()
		_, err := s.buildExport(t.Context(), newSlowFormat(0), nil)
		testutil.NoError(t, err)
	})
}

func TestExportOnACollectorHasATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newExportServer(), time.Now()
		s.search.Cluster = struct{ search.Cluster }{}
		_, err := s.buildExport(t.Context(), newSlowFormat(time.Hour), nil)
		if api.GetStatusCode(err) != http.StatusServiceUnavailable || !strings.Contains(err.Error(), errExportTimeout.Error()) ||
			time.Since(start) != exportTimeout {
			t.Errorf("error %v after %v, expected status 503 with %q after %v", err, time.Since(start), errExportTimeout, exportTimeout)
		}
	})
}
