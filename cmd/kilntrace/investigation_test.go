package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/coordinator"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// runCommand runs a command line in this process, and returns its output.
func runCommand(t testing.TB, line string, expectedStatus int, expectedText string) string {
	t.Helper()
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(strings.Fields(line))
	if status := cli.Execute(root); status != expectedStatus || !strings.Contains(output.String(), expectedText) {
		t.Fatalf("%s: status %d and output %.2000q, expected %d and %q", line, status, output.String(), expectedStatus, expectedText)
	}
	return strings.TrimSpace(output.String())
}

func TestSearchKeepsEveryDigitOfAField(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Write([]byte(`{"findings": [{"fields": {"train": 18446744073709551615}}]}`))
	}))
	defer server.Close()
	runCommand(t, "search --server "+server.URL, 0, "train=18446744073709551615")
}

// TestInvestigation goes from a local time to a verified bundle, from capture files and from a cluster.
func TestInvestigation(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{
		HostCount:       6,
		HostRate:        400,
		Seed:            2,
		QueryCount:      1,
		ProfileMessages: 20_000,
		Provoke:         true,
	})
	t.Chdir(w.Directory)
	modelData, err := w.Model.Marshal()
	if err == nil {
		err = os.WriteFile(filepath.Join(w.Directory, "model"), modelData, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	cluster := collectortest.Start(t, 2, collectortest.Options{Attach: func(ctx context.Context, node *collector.Node) error {
		return attachServices(ctx, node, coordinator.Options{CacheSize: 64 << 20})
	}})
	server := " --server " + cluster.Addresses[0]
	runCommand(t, "search"+server, 2, "kilntrace model publish")
	runCommand(t, "model publish model"+server, 0, "")
	w.ImportHosts(t, cluster.Addresses, w.Captures.Hosts())

	const window = " --around 2027-01-08T01:00:01.6 --radius 300ms --timezone Europe/Berlin"
	for _, source := range []string{" --model model --captures captures", server} {
		found := runCommand(t, "search --type RouteRefused --field route=501"+window+source, 0,
			"1 of 1 finding from 2027-01-08T01:00:01.300000+01:00")
		selection := " --trace " + regexp.MustCompile(`[0-9a-f]{32}`).FindString(found) + source
		runCommand(t, "explain"+selection, 0, "Path to the cause")
		runCommand(t, "timeline --component lock-table-01"+window+source, 0, "ReserveRoute route=401")
		runCommand(t, "export --output report.html"+selection, 0, "(html): 1 trace") // the second has the same bytes
		exported := strings.Fields(runCommand(t, "export --force --output incident"+selection, 0, "(bundle): 1 trace, status complete"))
		runCommand(t, "verify incident --sha256 "+exported[len(exported)-1], 0, "Recomputed byte for byte")

		runCommand(t, "export --force --output day --type RouteRefused --around 2027-01-08T00:00Z --radius 12h"+source, 3, "status partial")
		runCommand(t, "search --around 2027-01-08T00:00Z"+source, 3, "not_captured")
		runCommand(t, "search --around 2026-10-25T02:30 --timezone Europe/Berlin"+source, 2, "occurred twice")
		runCommand(t, "search --field reason=Misspelt"+source, 2, "OpposingRouteLocked")
		runCommand(t, "__complete search"+source+" --component l", 0, "lock-table-01")
	}
	runCommand(t, "verify incident --sha256 00", 1, "verification failed")
	runCommand(t, "verify incident --sha256=", 2, "the value is empty")
	runCommand(t, "explain --host="+window+server, 2, "the value is empty")
	runCommand(t, "epoch remov ctl-001 1f", 2, `unknown command "remov"`)
	runCommand(t, "verify report.html", 2, "not a bundle")
	runCommand(t, "verify absent", 2, "no such file")
	runCommand(t, "serve --listen 0.0.0.0:0"+server, 2, "not a loopback address")

	w.Model.Parameters.MaxActivation++
	laterData, err := w.Model.Marshal()
	testutil.NoError(t, err)
	testutil.NoError(t, os.WriteFile("later", laterData, 0o600))
	runCommand(t, "model publish later --from 2027-01-08T00:00:03Z"+server, 0, "")
	testutil.NoError(t, os.WriteFile("queries", []byte(`{"start": "2027-01-08T00:00:02Z", "end": "2027-01-08T00:00:02.01Z"}
{"start": "2027-01-08T00:00:04Z", "end": "2027-01-08T00:00:04.01Z"}`), 0o600))
	runCommand(t, "export --queries queries --output both.zip"+server, 2, "queries:2: model ")
}

func TestTimesOfAQueriesFileMeanWhatTheFlagsDo(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 200, Seed: 2, QueryCount: 1, ProfileMessages: 10_000})
	t.Chdir(w.Directory)
	modelData, err := w.Model.Marshal()
	testutil.NoError(t, err)
	testutil.NoError(t, os.WriteFile("model", modelData, 0o600))
	const explain = "explain --model model --captures captures --format json --timezone UTC"
	for start, end := range map[string]string{"2027-01-08T00:00:02": "00:00:02.1", "00:00:02": "00:00:02.1", "00:00:05.9": "now"} {
		testutil.NoError(t, os.WriteFile("queries", []byte(`{"start": "`+start+`", "end": "`+end+`"}`), 0o600))
		status := map[bool]int{true: 3}[end == "now"]
		runCommand(t, explain+" --queries queries", status, runCommand(t, explain+" --start "+start+" --end "+end, status, "traces"))
	}
	for line, expected := range map[string]string{
		`{"end": "2027-01-08T00:00:02Z"}`:                                    "needs start and end",
		`{"start": "00:00:02", "end": "00:00:03", "fields": {"route": 1.0}}`: "several spellings",
	} {
		testutil.NoError(t, os.WriteFile("queries", []byte(line), 0o600))
		runCommand(t, explain+" --queries queries", 2, expected)
	}
}
