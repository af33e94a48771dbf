package web

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestGuardLoopback(t *testing.T) {
	mux := http.NewServeMux()
	RegisterRoutes(mux.Handle)
	for _, testCase := range []struct {
		url, origin, fetchSite string
		expectedStatus         int
	}{
		{"http://127.0.0.1:7400/", "", "", 200},
		{"http://localhost/static/app.js", "http://localhost", "same-origin", 200},
		{"http://[::1]:7400/", "", "cross-site", 200},
		{"http://127.0.0.1:7400/static/absent.js", "", "", 404},
		{"http://rebound.example:7400/", "", "same-origin", 403},
		{"http://127.0.0.1.example/", "", "", 403},
		{"http://127.0.0.1:7400/", "http://127.0.0.1:8080", "", 403},
		{"http://127.0.0.1:7400/", "null", "", 403},
		{"http://127.0.0.1:7400/api/v1/search", "", "same-site", 403},
	} {
		request := httptest.NewRequest(http.MethodGet, testCase.url, nil)
		request.Header.Set("Origin", testCase.origin)
		request.Header.Set("Sec-Fetch-Site", testCase.fetchSite)
		response := httptest.NewRecorder()
		GuardLoopback(mux).ServeHTTP(response, request)
		if response.Code != testCase.expectedStatus {
			t.Errorf("%+v: status is %d", testCase, response.Code)
		}
		if response.Code == http.StatusOK && response.Header().Get("Content-Security-Policy") != contentSecurityPolicy {
			t.Errorf("%+v: the response lacks the content security policy", testCase)
		}
	}
}
