package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
)

func TestFailingQueryKeepsTheOtherAnswers(t *testing.T) {
	const answer = `{"status":"complete","missing":[],"traces":[]}`
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), "Defective") {
			http.Error(w, `{"error": "the answer fails a check"}`, http.StatusInternalServerError)
			return
		}
		w.Header().Set("Kilntrace-Status", "complete")
		fmt.Fprintln(w, answer)
	}))
	defer server.Close()
	t.Chdir(t.TempDir())
	var queries strings.Builder
	const queryCount = 3 * clusterConcurrency
	for index := range queryCount {
		typeName := "Request"
		if index == 1 {
			typeName = "Defective"
		}
		fmt.Fprintf(&queries, `{"start": "2027-01-08T00:00:%02dZ", "end": "2027-01-08T00:01:00Z", "type": %q}`+"\n", index, typeName)
	}
	testutil.NoError(t, os.WriteFile("queries.jsonl", []byte(queries.String()), 0o600))

	lines := strings.Split(runCommand(t, "explain --queries queries.jsonl --format json --server "+server.URL, 1, ""), "\n")
	if len(lines) != queryCount+1 || !strings.HasPrefix(lines[queryCount], "kilntrace: queries.jsonl:2: ") {
		t.Fatalf("output %q, expected %d lines and the error", lines, queryCount)
	}
	for index, line := range lines[:queryCount] {
		var failure struct{ Error string }
		testutil.NoError(t, json.Unmarshal([]byte(line), &failure))
		if index == 1 && !strings.Contains(failure.Error, "fails a check") || index != 1 && line != answer {
			t.Errorf("line %d is %q", index+1, line)
		}
	}

	server.Close()
	output := runCommand(t, "explain --queries queries.jsonl --format json --server "+server.URL, 1, "")
	if strings.Contains(output, "\n") {
		t.Errorf("without a collector the output is %q, expected one error", output)
	}
}
