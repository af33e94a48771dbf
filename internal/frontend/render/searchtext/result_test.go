package searchtext

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/search"
)

func TestWriteResult(t *testing.T) {
	result := &search.Result{
		Total: 3,
		Findings: []search.Finding{
			{Kind: "failure", Type: "RouteRefused"},
			{Kind: "unanswered", Type: "SetRoute", DurationNS: int64(2 * time.Second)},
			{Kind: "reset"},
		},
		Components: []search.ComponentCount{{Component: "route-01", Count: 3}},
	}
	var text strings.Builder
	testutil.NoError(t, WriteResult(&text, result, render.Options{}))
	for _, expected := range []string{" failure ", " unanswered ", " reset ", "(no reply for at least 2s)", "By component: route-01 3"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the text form lacks %q:\n%s", expected, &text)
		}
	}
}
