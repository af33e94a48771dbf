package search

import (
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
)

func TestDefaultWindowKeepsTheTimeThatOneShortCaptureLacks(t *testing.T) {
	const millisecond = int64(time.Millisecond)
	extents := map[string]timeline.Range{
		"a": {Start: 1 * millisecond, End: 6000 * millisecond}, "b": {Start: 9 * millisecond, End: 5995 * millisecond},
		"c": {Start: 4 * millisecond, End: 5990 * millisecond}, "cut": {Start: 2 * millisecond, End: 5760 * millisecond},
	}
	actual := chooseDefaultWindow(extents, nil, time.Now())
	expected := (timeline.Range{Start: 9 * millisecond, End: 5990 * millisecond})
	if actual != expected {
		t.Errorf("window is %v, expected %v", actual, expected)
	}
}

func FuzzParseRequest(f *testing.F) {
	f.Add("since=1h&limit=5&field=route%3D1&kind=failure&cursor=1-2-0")
	f.Fuzz(func(t *testing.T, text string) {
		parameters, _ := url.ParseQuery(text)
		request, err := ParseRequest(parameters)
		if err == nil {
			_, err = request.buildScan(timeline.Range{}, time.Unix(1_800_000_000, 0))
		}
		if err != nil {
			if !input.IsError(err) {
				t.Fatalf("%v is not an input error", err)
			}
			return
		}
		parameters, _ = url.ParseQuery(request.Encode())
		if again, err := ParseRequest(parameters); err != nil || !reflect.DeepEqual(again, request) {
			t.Fatalf("%q reads as %+v, and its encoding as %+v: %v", text, request, again, err)
		}
	})
}

func TestDefaultWindowKeepsTheTimeThatASlightlyCutCaptureLacks(t *testing.T) {
	testutil.ExpectFailure(t, "9.4", func(t testing.TB) { // the file is cut between two records
		const millisecond = int64(time.Millisecond)
		extents := map[string]timeline.Range{
			"a": {End: 6000 * millisecond}, "b": {End: 5999 * millisecond}, "c": {End: 5998 * millisecond}, "cut": {End: 5940 * millisecond},
		}
		if window := chooseDefaultWindow(extents, nil, time.Now()); window.End < extents["c"].End {
			t.Errorf("the window ends at %d, expected the end of the whole captures", window.End)
		}
	})
}

func TestDefaultSearchNamesAFileThatIsCutNearItsEnd(t *testing.T) {
	t.Parallel()
	w, _, service := openWorkload(t, scenario.Options{Scenario: "loss", HostCount: 6, HostRate: 400, Seed: 1, ProfileMessages: 20_000})
	whole := searchAllPages(t, service, Request{})
	host := w.Model.Deployment.Hosts[0].Name
	path := filepath.Join(w.Directory, workload.CaptureDirectory, host+".pcap")
	info, err := os.Stat(path)
	testutil.NoError(t, err)
	testutil.NoError(t, os.Truncate(path, info.Size()-3001))
	captures, err := capture.OpenDirectory(filepath.Dir(path))
	testutil.NoError(t, err)
	defer captures.Close()
	node, err := NewFileNode(t.Context(), w.NewEngine(t, captures, query.Options{}), captures)
	testutil.NoError(t, err)
	if lead := getHull(node.Extents).End - node.Extents[host].End; lead >= minOutlierOffset {
		t.Fatalf("the cut removes %d ns, expected less than minOutlierOffset", lead)
	}
	service = NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	if cut := searchAllPages(t, service, Request{}); whole.Status != trace.Complete || len(cut.Missing) == 0 || cut.Missing[0].Host != host {
		t.Errorf("the whole files are %s, and the cut ones lack %v; expected complete, and a range of %s", whole.Status, cut.Missing, host)
	}
}
