package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

const lockConflictAnswer = `{"status": "complete", "traces": [{"steps": [{"send_time": "2027-01-08T03:00:10Z",
	"links": [{"relation": "held_by", "target": {"send_time": "2027-01-08T02:40:00Z"}}]}]}]}`

const longTraceAnswer = `{"status": "complete", "traces": [{"steps": [{"send_time": "2027-01-08T02:55:00Z"}, {"send_time": "2027-01-08T03:06:00Z"}]}]}`

// runHoldCommand holds 03:00 to 03:01 through a proxy that responds to queries with answer.
func runHoldCommand(t *testing.T, cluster *collectortest.Cluster, answer, flags string) string {
	return runHoldCommandThrough(t, cluster, answer, flags, func(*http.Request) {})
}

// runHoldCommandThrough is runHoldCommand with a proxy that passes each other request to editRequest.
func runHoldCommandThrough(t *testing.T, cluster *collectortest.Cluster, answer, flags string, editRequest func(*http.Request)) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Addresses[0]})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.ExplainPath {
			w.Header().Set(api.StatusHeader, "complete")
			fmt.Fprintln(w, answer)
		} else {
			editRequest(r)
			proxy.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	output := runCommand(t, "hold --start 2027-01-08T03:00:00Z --end 2027-01-08T03:01:00Z --server "+server.URL+flags, 3, "not_captured")
	expectsWarning := answer != lockConflictAnswer && answer != longTraceAnswer && !strings.Contains(answer, "unanswered")
	if strings.Contains(output, "warning: the hold may lack the acquisition of a lock") != expectsWarning {
		t.Errorf("output %q, expected the warning about a lock: %t", output, expectsWarning)
	}
	return output
}

func TestExtendedHoldsKeepTheirIDs(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	expected := runHoldCommand(t, cluster, lockConflictAnswer, " --margin 3m")
	for _, flags := range []string{"", " --margin 3m"} {
		if output := runHoldCommand(t, cluster, lockConflictAnswer, flags); output != expected {
			t.Errorf("a repetition with the flags %q prints %q, expected %q", flags, output, expected)
		}
	}
	runHoldCommand(t, cluster, lockConflictAnswer, " --start 2027-01-08T02:55:00Z")
	holds, err := cluster.Client(0).ListHolds(t.Context())
	testutil.NoError(t, err)
	if len(holds) != 2 || !holds[0].Start.Equal(holds[1].Start) || holds[0].Start.Format(time.TimeOnly) != "02:37:00" {
		t.Errorf("holds %v, expected two that start at 02:37:00", holds)
	}
}

func TestDefaultHoldIncludesTheAcquisitionOfALock(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	getHoldStart := func(answer, flags string) string {
		output := runHoldCommand(t, cluster, answer, flags)
		holds, err := cluster.Client(0).ListHolds(t.Context())
		if err != nil || len(holds) != 1 || holds[0].ID != output[:len(holds[0].ID)] {
			t.Fatalf("holds %v and error %v, expected only that of the output %q", holds, err, output)
		}
		testutil.NoError(t, cluster.Client(0).ReleaseHold(t.Context(), holds[0].ID))
		return holds[0].Start.Format(time.TimeOnly)
	}
	for flags, expected := range map[string]string{"": "02:37:00", " --margin 1m": "02:59:00"} {
		if start := getHoldStart(lockConflictAnswer, flags); start != expected {
			t.Errorf("with the flags %q the hold starts at %s, expected %s", flags, start, expected)
		}
	}
	getHoldStart(`{"status": "partial", "missing": [{"host": "a", "start": "2027-01-08T02:50:00Z", "end": "2027-01-08T02:51:00Z",
		"reason": "unavailable"}]}`, "")
	for _, answer := range []string{`{"status": "refused"}`, `{"status": "complete", "traces": [{"steps": [{"send_time": "2027-01-08T03:00:00Z",
		"links": [{"relation": "held_by", "duration_ns": 1380000000000}]}]}]}`} {
		start := getHoldStart(answer, "")
		testutil.ExpectFailure(t, "held-lock", func(t testing.TB) {
			if start > "02:37:00" {
				t.Errorf("after the answer %s the hold starts at %s, expected 02:37:00 or earlier", answer, start)
			}
		})
	}
}

func TestExtensionRestoresNoReleasedHold(t *testing.T) {
	client := collectortest.Start(t, 2, collectortest.Options{}).Client(0)
	hold := api.Hold{Start: time.Unix(1_800_000_000, 0), End: time.Unix(1_800_000_060, 0)}
	created, err := client.AddHold(t.Context(), hold)
	testutil.NoError(t, err)
	testutil.NoError(t, client.ReleaseHold(t.Context(), created.ID))
	_, extensionErr := client.ExtendHold(t.Context(), hold, hold.Start.Add(-time.Hour))
	if holds, err := client.ListHolds(t.Context()); extensionErr == nil || err != nil || len(holds) > 0 {
		t.Errorf("holds %v and errors %v, %v, expected a refused extension and no hold", holds, extensionErr, err)
	}
}

func TestHoldKeepsAnAcquisitionIfItsCollectorIgnoresTheExtension(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	runHoldCommandThrough(t, cluster, lockConflictAnswer, "", func(r *http.Request) { r.URL.RawQuery = "" })
	holds, err := cluster.Client(0).ListHolds(t.Context())
	testutil.NoError(t, err)
	if !slices.ContainsFunc(holds, func(hold api.Hold) bool { return hold.Start.Format(time.TimeOnly) == "02:37:00" }) {
		t.Errorf("holds %v, expected one that starts at 02:37:00", holds)
	}
}

func TestReleaseIncludesTheHoldThatReplacesAnExtension(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	id := strings.Fields(runHoldCommandThrough(t, cluster, lockConflictAnswer, "", func(r *http.Request) { r.URL.RawQuery = "" }))[0]
	manual, err := cluster.Client(0).AddHold(t.Context(),
		api.Hold{Start: time.Unix(1_800_000_000, 0), End: time.Unix(1_800_000_060, 0), Note: "extends " + id})
	testutil.NoError(t, err)
	runCommand(t, "hold release "+id+" --server "+cluster.Addresses[0], 0, "")
	if holds, err := cluster.Client(0).ListHolds(t.Context()); err != nil || len(holds) != 1 || holds[0].ID != manual.ID {
		t.Errorf("holds %v and error %v, expected only the operator's own hold %s", holds, err, manual.ID)
	}
}

func TestDefaultHoldIncludesTheWholeTraceOfAFailure(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	runHoldCommand(t, cluster, longTraceAnswer, "")
	holds, err := cluster.Client(0).ListHolds(t.Context())
	testutil.NoError(t, err)
	var ranges []string
	for _, hold := range holds {
		ranges = append(ranges, hold.Start.Format(time.TimeOnly)+" "+hold.End.Format(time.TimeOnly))
	}
	if expected := []string{"02:52:00 03:04:00", "03:04:00 03:09:00"}; !slices.Equal(ranges, expected) {
		t.Errorf("the holds cover %q, expected %q", ranges, expected)
	}
}

func TestDefaultHoldIncludesTheActivationOfAnUnansweredCall(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 200, Seed: 3, QueryCount: 3, ProfileMessages: 10_000})
	w.Model.Parameters.MaxActivation = int64(5 * time.Minute)
	encodedModel, err := w.Model.Marshal()
	testutil.NoError(t, err)
	published, err := cluster.Client(0).PublishModel(t.Context(), encodedModel, time.Time{})
	testutil.NoError(t, err)
	runHoldCommand(t, cluster, fmt.Sprintf(`{"status": "complete", "model_version": %q,
		"traces": [{"steps": [{"send_time": "2027-01-08T03:00:10Z", "outcome": "unanswered"}]}]}`, published.Version), "")
	holds, err := cluster.Client(0).ListHolds(t.Context())
	if err != nil || !slices.ContainsFunc(holds, func(hold api.Hold) bool { return hold.End.Format(time.TimeOnly) > "03:05:10" }) {
		t.Errorf("holds %v and error %v, expected one that ends after 03:05:10", holds, err)
	}
}
