package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestServeFollowsChangedCaptureFiles(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 200, Seed: 2, QueryCount: 1, ProfileMessages: 10_000})
	source := &sourceFlags{files: fileFlags{modelPath: filepath.Join(w.Directory, "model"), capturesPath: filepath.Join(w.Directory, "captures")}}
	modelData, err := w.Model.Marshal()
	testutil.NoError(t, err)
	testutil.NoError(t, os.WriteFile(source.files.modelPath, modelData, 0o600))
	for _, unused := range []string{"other.pcap", "other.pcap.gz"} {
		testutil.NoError(t, os.WriteFile(filepath.Join(source.files.capturesPath, unused), nil, 0o600))
	}
	mux := http.NewServeMux()
	closeSource, err := registerSource(t.Context(), mux, source)
	testutil.NoError(t, err)
	defer closeSource()
	requireStatus := func(expected trace.Status) {
		t.Helper()
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/api/v1/search?around=2027-01-08T00:00:01.5Z&radius=100ms", nil))
		var result search.Result
		if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil || result.Status != expected {
			t.Fatalf("response is %.500s, expected the status %s", response.Body, expected)
		}
	}
	requireStatus(trace.Complete)
	paths, err := filepath.Glob(filepath.Join(source.files.capturesPath, w.Captures.Hosts()[0]+".*"))
	testutil.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	testutil.NoError(t, err)
	testutil.NoError(t, os.WriteFile(paths[0], content[:len(content)/10], 0o600))
	requireStatus(trace.Partial)
	testutil.NoError(t, os.WriteFile(paths[0], content, 0o600))
	requireStatus(trace.Complete)
	testutil.NoError(t, os.WriteFile(paths[0], make([]byte, 2*len(content)), 0o600)) // larger, but no growth
	requireStatus(trace.Partial)
}
