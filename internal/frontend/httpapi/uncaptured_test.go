package httpapi

import (
	"context"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/coordinator"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/search"
)

// Two tiles that are 20 days apart, the time between them, and all three together.
var (
	earlierCapture = timeline.TileAt(1_700_000_000e9).Range()
	laterCapture   = timeline.TileAt(earlierCapture.Start + int64(20*24*time.Hour)).Range()
	uncapturedSpan = timeline.Range{Start: earlierCapture.End, End: laterCapture.Start}
	importedSpan   = timeline.Range{Start: earlierCapture.Start, End: laterCapture.End}
)

// startImportedCluster imports each element of epochs as one epoch of a host, from the Range and Uncovered of its
// segments. It returns one of the collectors.
func startImportedCluster(t *testing.T, epochs ...[]segment.Header) (source searchNode) {
	cluster := collectortest.Start(t, 2, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
		queries, err := coordinator.Attach(node, coordinator.Options{CacheSize: 64 << 20})
		source = searchNode{node, queries}
		return err
	}})
	site, err := model.Load("../../model/testdata/site.model")
	testutil.NoError(t, err)
	data, err := site.Marshal()
	testutil.NoError(t, err)
	_, err = cluster.Client(0).PublishModel(t.Context(), data, time.Time{})
	testutil.NoError(t, err)
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	testutil.NoError(t, err)
	defer uploader.Close()
	host := site.Deployment.Hosts[0].Name
	for index, headers := range epochs {
		epoch := api.Epoch{Host: host, ID: uint64(index + 1), Start: headers[0].Range.Start, End: headers[len(headers)-1].Range.End}
		var segments [][]byte
		for sequence, header := range headers {
			header.Host, header.Epoch, header.Sequence = host, epoch.ID, uint64(sequence)
			data, err := segment.Encode(header, nil)
			testutil.NoError(t, err)
			segments = append(segments, data)
		}
		collectortest.WaitUntil(t, "the upload is acknowledged", func() bool {
			_, err := uploader.Upload(t.Context(), epoch, segments, api.AgentReport{})
			return err == nil
		})
	}
	collectortest.WaitUntil(t, "the collector knows every import", func() bool { return source.GetExtents(t.Context())[host] == importedSpan })
	return source
}

// TestUncoveredTimeOfAnImportIsNotScanned has the segments of a capture file with one wrong timestamp.
func TestUncoveredTimeOfAnImportIsNotScanned(t *testing.T) {
	source := startImportedCluster(t, []segment.Header{{Range: earlierCapture}, {Range: uncapturedSpan, Uncovered: true}, {Range: laterCapture}})
	answer, err := source.queries.Explain(t.Context(),
		trace.Query{Start: trace.Time(importedSpan.Start), End: trace.Time(importedSpan.End), Failures: true}, "")
	testutil.NoError(t, err)
	if answer.Status != trace.Partial {
		t.Errorf("a query of two captured tiles is %s, expected %s: %s", answer.Status, trace.Partial, answer.Reason)
	}
}

func TestSearchIndexesNoTimeBetweenTwoImports(t *testing.T) {
	source := startImportedCluster(t, []segment.Header{{Range: earlierCapture}}, []segment.Header{{Range: laterCapture}})
	service := search.NewService(t.Context(), source, search.Options{Directory: t.TempDir()})
	defer service.Close()
	request := search.Request{Wait: 200 * time.Millisecond}
	request.Start, request.End = trace.Time(importedSpan.Start).String(), trace.Time(importedSpan.End).String()
	result, err := service.Search(t.Context(), request, nil)
	testutil.NoError(t, err)
	for _, missing := range result.Missing {
		span := timeline.Range{Start: int64(missing.Start), End: int64(missing.End)}
		if span.Overlaps(uncapturedSpan.Widen(-int64(time.Hour))) && missing.Reason != string(timeline.NotCaptured) {
			t.Errorf("%v without captures is %s, expected %s", time.Duration(span.End-span.Start), missing.Reason, timeline.NotCaptured)
		}
	}
	if count := service.CountQueuedBlocks(); count > 2 {
		t.Errorf("%d blocks are queued, although only 2 have a capture", count)
	}
}
