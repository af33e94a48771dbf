package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
)

// A collector of the second release would apply a later model to all time.
func TestModelIsNotSentToACollectorWithoutACatalogIndex(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc(RosterPath, func(w http.ResponseWriter, _ *http.Request) { WriteJSON(w, Roster{Version: 1}) })
	mux.HandleFunc("POST "+ModelsPath, func(http.ResponseWriter, *http.Request) { t.Error("the model was sent") })
	server := httptest.NewServer(mux)
	defer server.Close()
	client, err := NewClient(server.URL, nil)
	testutil.NoError(t, err)
	if _, err := client.PublishModel(t.Context(), nil, time.Time{}); err == nil || IsPermanent(err) || !strings.Contains(err.Error(), "upgrade it") {
		t.Errorf("the error is %v, expected a transient one that asks for an upgrade", err)
	}
}
