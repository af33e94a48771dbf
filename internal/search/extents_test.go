package search

import (
	"context"
	"net/http"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// unresponsiveNode learns no extent, as if no collector responded. With isSlow, it waits for them until the deadline.
type unresponsiveNode struct {
	*FileNode
	isSlow bool
}

func (n unresponsiveNode) GetExtents(ctx context.Context) map[string]timeline.Range {
	if n.isSlow {
		<-ctx.Done()
	}
	return nil
}

func TestUnknownExtentsDenyNoCapture(t *testing.T) {
	t.Parallel()
	_, node, _ := openScenario(t, "full")
	span := getHull(node.Extents).Widen(-int64(time.Second))
	request := Request{Window: newWindow(span.Start, span.End)}
	service := NewService(t.Context(), unresponsiveNode{node, false}, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	result, err := service.Search(t.Context(), request, nil)
	testutil.NoError(t, err)
	if len(result.Missing) != 1 || timeline.Reason(result.Missing[0].Reason).IsFinal() {
		t.Errorf("missing is %v, expected one range that a repetition can fill", result.Missing)
	}
	slow := NewService(t.Context(), unresponsiveNode{node, true}, Options{Directory: t.TempDir()})
	t.Cleanup(slow.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if result, err := slow.Search(ctx, request, nil); api.GetStatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("a search whose deadline precedes the extents gives %+v and the error %v, expected status 503", result, err)
	}
}
