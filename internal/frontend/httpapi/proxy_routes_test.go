package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kilntrace/internal/cluster/api"
)

// The client is nil, so a forwarded request would panic.
func TestProxyForwardsOnlyReadingRoutes(t *testing.T) {
	mux := http.NewServeMux()
	RegisterProxyRoutes(func(pattern string, handler http.Handler) {
		if !strings.HasPrefix(pattern, "GET ") {
			t.Errorf("the proxy has the route %q, expected only the method GET", pattern)
		}
		mux.Handle(pattern, handler)
	}, nil)
	for _, path := range []string{api.SegmentsPath, "/api/v1/status"} {
		response := httptest.NewRecorder()
		if mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil)); response.Code != http.StatusNotFound {
			t.Errorf("%s has the status %d, expected 404", path, response.Code)
		}
	}
}
