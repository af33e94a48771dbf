package search

import (
	"net/url"
	"reflect"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
)

func TestDefaultWindowKeepsTheTimeThatOneShortCaptureLacks(t *testing.T) {
	const millisecond = int64(time.Millisecond)
	extents := map[string]timeline.Range{
		"a": {Start: 1 * millisecond, End: 6000 * millisecond}, "b": {Start: 9 * millisecond, End: 5995 * millisecond},
		"c": {Start: 4 * millisecond, End: 5990 * millisecond}, "cut": {Start: 2 * millisecond, End: 5760 * millisecond},
	}
	actual := chooseDefaultWindow(extents, time.Now())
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
			_, err = request.buildScan(nil, time.Unix(1_800_000_000, 0))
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
	testutil.ExpectFailure(t, "9.4", func(t testing.TB) {
		const millisecond = int64(time.Millisecond)
		extents := map[string]timeline.Range{
			"a": {End: 6000 * millisecond}, "b": {End: 5999 * millisecond}, "c": {End: 5998 * millisecond}, "cut": {End: 5940 * millisecond},
		}
		if window := chooseDefaultWindow(extents, time.Now()); window.End < extents["c"].End {
			t.Errorf("the window ends at %d, expected the end of the whole captures", window.End)
		}
	})
}
