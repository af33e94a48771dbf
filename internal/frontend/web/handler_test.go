package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestRoutesServeFilesUnderThePolicy(t *testing.T) {
	mux := http.NewServeMux()
	RegisterRoutes(mux.Handle)
	for path, expectedType := range map[string]string{
		"/":                "text/html",
		"/static/app.js":   "text/javascript",
		"/static/base.css": "text/css",
	} {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		header := response.Header()
		if !strings.HasPrefix(header.Get("Content-Type"), expectedType) || header.Get("Content-Security-Policy") != contentSecurityPolicy {
			t.Errorf("%s: status %d with headers %v, expected %s and the content security policy",
				path, response.Code, header, expectedType)
		}
	}
}
