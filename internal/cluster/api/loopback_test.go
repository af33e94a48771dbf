package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestMalformedRequestsGetAnErrorInJSON(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /search", func(w http.ResponseWriter, _ *http.Request) { WriteJSON(w, Error{}) })
	for _, test := range []struct {
		method, path string
		expected     int
	}{
		{"GET", "/search?field=train%3D2%3B5", 200}, {"GET", "/search?field=train=2;5", 400}, {"GET", "/search?field=train=2%", 400},
		{"GET", "/absent", 404}, {"PUT", "/search", 405},
	} {
		response := httptest.NewRecorder()
		GuardOrigin(mux).ServeHTTP(response, httptest.NewRequest(test.method, "http://127.0.0.1"+test.path, nil))
		if err := json.Unmarshal(response.Body.Bytes(), new(Error)); err != nil || response.Code != test.expected {
			t.Errorf("%s %s: status %d with %q, expected %d with JSON", test.method, test.path, response.Code, response.Body, test.expected)
		}
	}
}
