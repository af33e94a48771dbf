package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/search"
)

// stalledWriter is a response whose client reads nothing until resumed is closed.
type stalledWriter struct {
	http.ResponseWriter
	resumed <-chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	<-w.resumed
	return len(data), nil
}

func TestUnreadSearchResultsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageSize, clientCount = 16 << 20, 16 // 256 MiB together
		s, page := &server{}, strings.Repeat("x", pageSize)
		servePage := func(w http.ResponseWriter) error {
			return s.serveRequest(w, httptest.NewRequest(http.MethodGet, api.SearchPath, nil), func(search.Request) (any, error) { return page, nil })
		}
		resumed := make(chan struct{})
		for range clientCount {
			go func() { _ = servePage(stalledWriter{httptest.NewRecorder(), resumed}) }()
			synctest.Wait()
		}
		if err := servePage(httptest.NewRecorder()); api.GetStatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("a page beside %d unread ones gives the error %v, expected status 503", clientCount, err)
		}
		close(resumed)
		synctest.Wait()
		if err := servePage(httptest.NewRecorder()); err != nil {
			t.Errorf("a page after the others were read gives the error %v", err)
		}
	})
}
