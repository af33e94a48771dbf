package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
)

func TestLaterModelGetsATimeFromTheClientOfAnEarlierCollector(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc(RosterPath, func(w http.ResponseWriter, _ *http.Request) { WriteJSON(w, Roster{Version: 1}) })
	mux.HandleFunc("GET "+ModelsPath, func(w http.ResponseWriter, _ *http.Request) { WriteJSON(w, []ModelInfo{{Version: "1"}}) })
	mux.HandleFunc("POST "+ModelsPath, func(w http.ResponseWriter, r *http.Request) {
		from, _ := ParseTime(r.URL.Query(), "from")
		WriteJSON(w, ModelInfo{From: from})
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	client, err := NewClient(server.URL, nil)
	testutil.NoError(t, err)
	if info, err := client.PublishModel(t.Context(), nil, time.Time{}); err != nil || info.From.IsZero() {
		t.Errorf("the model applies from %v with the error %v, expected a time", info.From, err)
	}
}
