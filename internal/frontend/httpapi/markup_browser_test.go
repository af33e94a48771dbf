package httpapi

import (
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

const markup = `"></td></script><img src=x><!--`

// textKeys are the JSON keys whose strings come from the wire or from the model.
var textKeys = []string{
	"type", "from", "to", "host", "hosts", "affected_hosts", "component", "components", "class", "evidence", "detail", "connection_error",
}

// appendMarkup appends markup to the strings of textKeys in the JSON value, and adds it as the name and the value of a field.
func appendMarkup(key string, value any) any {
	switch value := value.(type) {
	case string:
		if slices.Contains(textKeys, key) {
			return value + markup
		}
	case []any:
		for index := range value {
			value[index] = appendMarkup(key, value[index])
		}
	case map[string]any:
		for name := range value {
			value[name] = appendMarkup(name, value[name])
		}
		if key == "findings" {
			value["fields"] = map[string]any{"name" + markup: "value" + markup}
		}
	}
	return value
}

func TestBrowserShowsMarkupInSearchesAndIncidentsAsText(t *testing.T) {
	browser := browsertest.Start(t)
	origin := serveFiles(t, workloadtest.Simulate(t, scenario.Options{
		Scenario: "host-death", HostCount: 6, HostRate: 200, Seed: 1, QueryCount: 1, ProfileMessages: 5000,
	}))
	target, err := url.Parse(origin)
	testutil.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	const window = "start=2027-01-08T00:00:01Z&end=2027-01-08T00:00:10Z"
	for _, page := range []string{"search", "incidents"} {
		var result any
		_, body := fetchURL(t, origin+"/api/v1/"+page+"?"+window)
		testutil.NoError(t, json.Unmarshal(body, &result))
		result = appendMarkup("", result)
		mux.HandleFunc("/api/v1/"+page, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Content-Type", "application/json")
			json.NewEncoder(response).Encode(result)
		})
	}
	proxy := startServer(t, mux)
	for page, selectors := range map[string][]string{"search": {".findings code", ".causes td", ".facet a"}, "incidents": {".incident-axis b", ".card:not(.incident-axis)"}} {
		browser.Open(proxy + "/#/" + page + "?" + window)
		for _, selector := range selectors {
			browser.WaitForText(selector, markup)
		}
		if count := browser.Evaluate(`document.querySelectorAll("img[src=x]").length`); count != "0" {
			t.Errorf("the markup created %s elements on the page %s, expected none", count, page)
		}
	}
}
