package search

import (
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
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

// cutCapture removes the packets of the last length from the file at path, and extraByteCount more bytes.
func cutCapture(t *testing.T, path string, length time.Duration, extraByteCount int) {
	const fileHeaderSize, recordHeaderSize = 24, 16
	recording, err := capture.OpenRecording(path)
	testutil.NoError(t, err)
	defer recording.Close()
	frames, err := capture.ReadFrames(t.Context(), recording, "", timeline.Range{End: recording.Coverage()[0].End - int64(length)})
	testutil.NoError(t, err)
	size := fileHeaderSize - extraByteCount
	for _, frame := range frames {
		size += recordHeaderSize + len(frame.Data)
	}
	testutil.NoError(t, os.Truncate(path, int64(size)))
}

func TestDefaultSearchNamesTheFilesThatAreCutNearTheirEnds(t *testing.T) {
	t.Parallel()
	w, _, service := openWorkload(t, scenario.Options{Scenario: "loss", HostCount: 6, HostRate: 400, Seed: 1, ProfileMessages: 20_000})
	whole := searchAllPages(t, service, Request{})
	if whole.Status != trace.Complete {
		t.Errorf("the whole files lack %v, expected nothing", whole.Missing)
	}
	for name, test := range map[string]struct {
		fileCount, extraByteCount int
		length                    time.Duration
	}{
		"one within a record":     {1, 1, 10 * time.Millisecond},
		"most within a record":    {4, 1, 80 * time.Millisecond},
		"all within a record":     {6, 1, 0},
		"one between two records": {1, 0, 80 * time.Millisecond},
	} {
		directory := t.TempDir()
		testutil.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(w.Directory, workload.CaptureDirectory))))
		hosts := w.Model.Deployment.Hosts[:test.fileCount]
		for _, host := range hosts {
			cutCapture(t, filepath.Join(directory, host.Name+".pcap"), test.length, test.extraByteCount)
		}
		captures, err := capture.OpenDirectory(directory)
		testutil.NoError(t, err)
		node, err := NewFileNode(t.Context(), w.NewEngine(t, captures, query.Options{}), captures)
		testutil.NoError(t, err)
		service = NewService(t.Context(), node, Options{Directory: t.TempDir()})
		cut := searchAllPages(t, service, Request{})
		for _, host := range hosts {
			isNamed := slices.ContainsFunc(cut.Missing, func(missing trace.Missing) bool { return missing.Host == host.Name })
			if end := node.Extents[host.Name].End; !isNamed && end < getHull(node.Extents).End {
				t.Errorf("%s: the search lacks %v, expected a range of %s", name, cut.Missing, host.Name)
			}
		}
		service.Close()
		captures.Close()
	}
}

func TestDefaultWindowTakesNoQuietOrSkewedHostForAShortFile(t *testing.T) {
	const millisecond = int64(time.Millisecond)
	for name, test := range map[string]struct{ start, silence, expectedEnd int64 }{
		"busy": {100, 5, 5998}, "quiet": {100, 50, 5940}, "skewed": {40, 5, 5940},
	} {
		extents := map[string]timeline.Range{"early": {Start: test.start * millisecond, End: 5940 * millisecond}}
		for lead, host := range []string{"a", "b", "c"} {
			extents[host] = timeline.Range{Start: 100 * millisecond, End: int64(6000-lead) * millisecond}
		}
		isShort := findShortCaptures(extents, func(string) int64 { return test.silence * millisecond })
		if end := chooseDefaultWindow(extents, isShort, time.Now()).End; end != test.expectedEnd*millisecond {
			t.Errorf("%s: the window ends at %d ms, expected %d", name, end/millisecond, test.expectedEnd)
		}
	}
}
