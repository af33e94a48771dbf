package httpapi

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var captureStart = time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)

func simulateStorm(t *testing.T) *workloadtest.Workload {
	return workloadtest.Simulate(t, scenario.Options{
		Scenario: "storm", HostCount: 6, HostRate: 300, Seed: 1, QueryCount: 1, ProfileMessages: 10_000,
	})
}

// editModel returns a copy of original after edit.
func editModel(t *testing.T, original *model.Model, edit func(*model.Model)) (edited *model.Model, data []byte) {
	t.Helper()
	data, err := original.Marshal()
	testutil.NoError(t, err)
	edited, err = model.Parse(data)
	testutil.NoError(t, err)
	edit(edited)
	data, err = edited.Marshal()
	testutil.NoError(t, err)
	edited, err = model.Parse(data)
	testutil.NoError(t, err)
	return edited, data
}

func publishEditedModel(t *testing.T, cluster *collectortest.Cluster, original *model.Model, from time.Time,
	edit func(*model.Model)) *model.Model {
	t.Helper()
	edited, data := editModel(t, original, edit)
	_, err := cluster.Client(0).PublishModel(t.Context(), data, from)
	testutil.NoError(t, err)
	return edited
}

// prependHost shifts the index of every host.
func prependHost(m *model.Model) {
	m.Deployment.Hosts = slices.Insert(m.Deployment.Hosts, 0, deployment.Host{
		Name: "bench", Addresses: []netip.Addr{netip.MustParseAddr("10.99.9.9")}, Captured: new(false),
	})
}

// fetchIndexedResult repeats a search while its index is being built.
func fetchIndexedResult(t *testing.T, url string) (result search.Result) {
	t.Helper()
	collectortest.WaitUntil(t, "the search is indexed", func() bool {
		result = fetchResult(t, url)
		return !result.IsIndexing()
	})
	return result
}

func TestSearchUsesTheModelOfEachInstant(t *testing.T) {
	w := simulateStorm(t)
	cluster := collectortest.Start(t, 3, collectortest.Options{Attach: attachRoutes})
	publishModel(t, cluster, w)
	w.ImportHosts(t, cluster.Addresses, w.Captures.Hosts())
	searchWindow := func(start, end, parameters string) search.Result {
		t.Helper()
		return fetchIndexedResult(t, "http://"+cluster.Addresses[1]+api.SearchPath+
			"?limit=10000&start=2027-01-08T00:00:"+start+"Z&end=2027-01-08T00:00:"+end+"Z"+parameters)
	}
	earlier, whole := searchWindow("01", "03.3", ""), searchWindow("01", "05", "")
	later := publishEditedModel(t, cluster, w.Model, captureStart.Add(3300*time.Millisecond), prependHost)

	if actual := searchWindow("01", "03.3", ""); earlier.Total == 0 || !reflect.DeepEqual(actual, earlier) {
		t.Errorf("a later model changes the search of earlier time, which had %d findings", earlier.Total)
	}
	across, after := searchWindow("01", "05", ""), searchWindow("03.3", "05", "&model_version="+later.Version())
	if expected := slices.Concat(earlier.Findings, after.Findings); after.Total == 0 || !reflect.DeepEqual(across.Findings, expected) {
		t.Errorf("the search across the publication has %d findings, expected the %d of its parts", across.Total, len(expected))
	}
	expectedModels := []search.ModelRange{
		{Version: w.Model.Version(), Start: earlier.Start, End: earlier.End}, {Version: later.Version(), Start: after.Start, End: after.End},
	}
	if !slices.Equal(across.Models, expectedModels) {
		t.Errorf("the search states the models %v, expected %v", across.Models, expectedModels)
	}
	if across.Status != trace.Complete || !reflect.DeepEqual(across.Histogram, whole.Histogram) || !slices.Equal(across.Hosts, whole.Hosts) {
		t.Errorf("the search is %s with the traffic %v, expected the histogram and the traffic %v", across.Status, across.Hosts, whole.Hosts)
	}
	if result := searchWindow("01", "05", "&host=bench"); result.Status != trace.Complete || result.Total != 0 {
		t.Errorf("a host of only the later model gives a %s search with %d findings", result.Status, result.Total)
	}
}

func TestTimeBeforeEveryModelIsNotUnderstood(t *testing.T) {
	w := simulateStorm(t)
	cluster := collectortest.Start(t, 3, collectortest.Options{Attach: attachRoutes})
	from := captureStart.Add(3 * time.Second)
	publishEditedModel(t, cluster, w.Model, from, func(*model.Model) {})
	w.ImportHosts(t, cluster.Addresses, w.Captures.Hosts())
	result := fetchIndexedResult(t, "http://"+cluster.Addresses[0]+api.SearchPath+"?start=2027-01-08T00:00:01Z&end=2027-01-08T00:00:05Z")
	if len(result.Missing) != 1 || result.Missing[0].Reason != string(timeline.NotUnderstood) || int64(result.Missing[0].End) != from.UnixNano() {
		t.Errorf("the search lacks %v, expected the time up to %s", result.Missing, from)
	}
}

func TestTraceIDOpensUnderEveryLaterModel(t *testing.T) {
	w := simulateStorm(t)
	cluster := collectortest.Start(t, 3, collectortest.Options{Attach: attachRoutes})
	publishModel(t, cluster, w)
	w.ImportHosts(t, cluster.Addresses, w.Captures.Hosts())
	start := trace.Time(captureStart.Add(3 * time.Second).UnixNano())
	printed, err := cluster.Client(0).Explain(t.Context(), trace.Query{Start: start, End: start + trace.Time(50*time.Millisecond)}, "")
	if err != nil || len(printed.Traces) < 3 {
		t.Fatalf("the answer is %+v with the error %v, expected at least 3 traces", printed, err)
	}
	checkIDs := func(description string, explain func(trace.Query) (*trace.Answer, error), expectedVersion string) {
		t.Helper()
		for _, expected := range printed.Traces {
			answer, err := explain(trace.Query{Trace: expected.ID})
			if err != nil || answer.Status != trace.Complete || answer.ModelVersion != expectedVersion ||
				len(answer.Traces[0].Steps) != len(expected.Steps) {
				t.Fatalf("%s: trace %s gives %.300v and the error %v", description, expected.ID, answer, err)
			}
		}
	}
	explainOnCluster := func(request trace.Query) (*trace.Answer, error) {
		return cluster.Client(1).Explain(t.Context(), request, "")
	}

	shifted := publishEditedModel(t, cluster, w.Model, api.AllTime, prependHost)
	checkIDs("shifted hosts", explainOnCluster, shifted.Version())
	engine, err := query.NewEngine(shifted, w.Captures, query.Options{})
	testutil.NoError(t, err)
	checkIDs("shifted hosts in files", func(request trace.Query) (*trace.Answer, error) {
		return engine.Explain(t.Context(), request)
	}, shifted.Version())

	publishEditedModel(t, cluster, w.Model, api.AllTime, func(m *model.Model) {
		for position := range m.Protocol.Protocols {
			m.Protocol.Protocols[position].Magic.Hex = "ffff"
		}
	})
	checkIDs("another protocol", explainOnCluster, shifted.Version())
}

func TestLinkOfAnEarlierReleaseOpensOnFiles(t *testing.T) {
	w := simulateStorm(t)
	baseURL := serveFiles(t, w)
	id := fetchResult(t, baseURL+api.SearchPath).Findings[0].Trace
	status, body := fetchURL(t, baseURL+"/api/v1/traces/"+id+"?model_version="+w.Model.ComputeVersion(model.SolverRevision-1))
	var answer trace.Answer
	if status != http.StatusOK || json.Unmarshal(body, &answer) != nil || len(answer.Traces) != 1 {
		t.Errorf("status %d with %.300s, expected the trace", status, body)
	}
}

func TestNoRouteAnswersFromAnUnconfirmedCatalog(t *testing.T) {
	w := simulateStorm(t)
	cluster := collectortest.Start(t, 3, collectortest.Options{Attach: attachRoutes})
	publishModel(t, cluster, w)
	cluster.Stop(1, 2)
	// A stale catalog may lack the component, so its absence is no error of the request.
	for _, path := range []string{SitePath, RulesPath, api.TimelinePath + "?component=added-later"} {
		if status, body := fetchURL(t, "http://"+cluster.Addresses[0]+path); status != http.StatusServiceUnavailable {
			t.Errorf("%s: status %d with %.200s, expected 503", path, status, body)
		}
	}
}
