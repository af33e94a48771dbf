package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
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

func TestUnreadListingsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = maxUnsentSize / 16
		values := map[string]string{"/large": strings.Repeat("x", size), "/small": "x"}
		handler := NewResultHandler(func(r *http.Request) (string, error) { return values[r.URL.Path], nil })
		checkStatus := func(method, path string, expected int) {
			t.Helper()
			response := httptest.NewRecorder()
			if handler.ServeHTTP(response, httptest.NewRequest(method, path, nil)); response.Code != expected {
				t.Errorf("%s %s has status %d, expected %d", method, path, response.Code, expected)
			}
		}
		resumed := make(chan struct{})
		for range maxUnsentSize / size {
			go handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), resumed}, httptest.NewRequest(http.MethodGet, "/large", nil))
			synctest.Wait()
		}
		checkStatus(http.MethodGet, "/large", http.StatusServiceUnavailable)
		checkStatus(http.MethodGet, "/small", http.StatusOK)
		checkStatus(http.MethodDelete, "/large", http.StatusOK)
		close(resumed)
		synctest.Wait()
		checkStatus(http.MethodGet, "/large", http.StatusOK)
	})
}
