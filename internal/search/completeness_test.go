package search

import (
	"context"
	"reflect"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/scenario"
)

// maskedSource lacks some whole tiles of every host.
type maskedSource struct {
	capture.Source
	masked timeline.Range
	reason timeline.Reason
}

func (s maskedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if span.Overlaps(s.masked) {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: s.reason}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

func newWindow(start, end int64) timespec.Window {
	return timespec.Window{Start: trace.Time(start).String(), End: trace.Time(end).String()}
}

// A complete result must be that of the whole captures, however near its window lies to time that is absent.
func TestCompleteSearchDoesNotDependOnAbsentTime(t *testing.T) {
	t.Parallel()
	w, files, whole := openWorkload(t, scenario.Options{
		Scenario: "storm", HostCount: 6, HostRate: 400, Seed: 4, Duration: 12 * time.Second, ProfileMessages: 20_000,
	})
	start := timeline.TileAt(getHull(files.Extents).Start + int64(time.Second)).Range().Start
	masked := timeline.Range{Start: start, End: start + int64(time.Second)}
	for _, reason := range []timeline.Reason{timeline.NotFlushed, timeline.Expired, timeline.NotCaptured} {
		source := maskedSource{w.Captures, masked, reason}
		service := NewService(t.Context(), &FileNode{source, w.NewEngine(t, source, query.Options{}), files.Extents}, Options{Directory: t.TempDir()})
		t.Cleanup(service.Close)
		completeCount := 0
		for offset := masked.End; offset < masked.End+int64(8*time.Second); offset += int64(100 * time.Millisecond) {
			request := Request{Window: newWindow(offset, offset+int64(100*time.Millisecond)), Limit: MaxLimit}
			actual, expected := searchAllPages(t, service, request), searchAllPages(t, whole, request)
			if actual.Status != trace.Complete {
				continue
			}
			completeCount++
			if !reflect.DeepEqual(actual.Findings, expected.Findings) {
				t.Errorf("%s after a range that is %s, a complete search has other findings", time.Duration(offset-masked.End), reason)
			}
		}
		if completeCount < 20 {
			t.Errorf("only %d of 80 searches after a range that is %s are complete", completeCount, reason)
		}
	}
}

func getMiddle(node *FileNode) int64 {
	hull := getHull(node.Extents)
	return hull.Start + (hull.End-hull.Start)/2
}

// writePreview stores one tile of the captures as its block, as the build of a preview does.
func writePreview(t *testing.T, service *Service, node *FileNode) (builder indexContext, preview blockRequest) {
	start := getMiddle(node)
	builder = indexContext{service, service.getStore(node.Engine.Model()), historySearch}
	preview = blockRequest{index.BlockAt(start), entryLimits{Span: timeline.TileAt(start).Range()}}
	_, err := builder.buildBlock(t.Context(), preview)
	testutil.NoError(t, err)
	return builder, preview
}

func TestPreviewDoesNotReplaceAWholeBlock(t *testing.T) {
	t.Parallel()
	_, node, service := openScenario(t, "full")
	searchAllPages(t, service, Request{})
	other := NewService(t.Context(), node, Options{Directory: service.Directory})
	t.Cleanup(other.Close)
	builder, preview := writePreview(t, other, node)
	if stored, err := builder.store.ReadDependencies(preview.Block); err != nil || timeline.HasReason(stored.Missing, NotIndexed) {
		t.Errorf("the stored block lacks %v, with the error %v", stored.Missing, err)
	}
}

func TestSearchNamesWhatTheScannedFileLacks(t *testing.T) {
	t.Parallel()
	_, node, service := openScenario(t, "full")
	store := service.getStore(node.Engine.Model())
	block := index.BlockAt(getMiddle(node))
	placeholder := timeline.Missing{Host: "ctl-001", Range: block.Range(), Reason: NotIndexed}
	result, err := service.Search(t.Context(), Request{}, func(int, int) { // between the build and the scan
		if err := store.WriteBlock(&index.Content{Block: block, Dependencies: index.Dependencies{Missing: []timeline.Missing{placeholder}}}); err != nil {
			t.Error(err)
		}
	})
	if err != nil || result.Status == trace.Complete && result.Total == 0 {
		t.Errorf("the search of a replaced block gives %+v and the error %v", result, err)
	}
}

func TestSearchRebuildsABlockThatAnOutdatedBuildReplaced(t *testing.T) {
	t.Parallel()
	_, node, service := openScenario(t, "full")
	store := service.getStore(node.Engine.Model())
	outdated := &index.Content{Block: index.BlockAt(getMiddle(node)), Dependencies: index.Dependencies{CoverageVersion: 1}}
	result, err := service.Search(t.Context(), Request{}, func(int, int) {
		if err := store.WriteBlock(outdated); err != nil {
			t.Error(err)
		}
	})
	if err != nil || result.Status == trace.Complete && result.Total == 0 {
		t.Errorf("the search of an outdated block gives %+v and the error %v", result, err)
	}
}
