package httpapi

import (
	"context"
	"sync/atomic"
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
	"kilntrace/internal/packets/capture"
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

// TestDowntimeCostsNoRoundTripForEachHost repeats one host's request, as a search of hostCount hosts would.
func TestDowntimeCostsNoRoundTripForEachHost(t *testing.T) {
	const hostCount = 600
	source := startImportedCluster(t, []segment.Header{{Range: earlierCapture}, {Range: uncapturedSpan, Uncovered: true}, {Range: laterCapture}})
	earlierCount := source.Endpoint().CallCount.Load()
	for host := range source.GetExtents(t.Context()) {
		for range hostCount {
			_, err := source.ListUncovered(t.Context(), host, importedSpan)
			testutil.NoError(t, err)
		}
	}
	if count := source.Endpoint().CallCount.Load() - earlierCount; count >= hostCount/2 {
		t.Errorf("%d listings made %d calls to the other collector", hostCount, count)
	}
}

// downtimeReadCounter counts the reads of instants that are over a second within uncapturedSpan.
type downtimeReadCounter struct {
	searchNode
	readCount atomic.Int64
}

func (n *downtimeReadCounter) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if span.End-span.Start == 1 && uncapturedSpan.Widen(-int64(time.Second)).Contains(span.Start) {
		n.readCount.Add(1)
	}
	return n.searchNode.ReadWindow(ctx, host, span)
}

func TestSearchReadsNoListedDowntime(t *testing.T) {
	source := &downtimeReadCounter{
		searchNode: startImportedCluster(t, []segment.Header{{Range: earlierCapture}, {Range: uncapturedSpan, Uncovered: true}, {Range: laterCapture}}),
	}
	service := search.NewService(t.Context(), source, search.Options{Directory: t.TempDir()})
	defer service.Close()
	span := uncapturedSpan.Widen(-int64(time.Hour))
	var request search.Request
	request.Start, request.End = trace.Time(span.Start).String(), trace.Time(span.End).String()
	result, err := service.Search(t.Context(), request, nil)
	testutil.NoError(t, err)
	if len(result.Missing) != 1 || result.Missing[0].Reason != string(timeline.NotCaptured) || source.readCount.Load() > 0 {
		t.Errorf("missing %v after %d reads, expected one range of %s without a read", result.Missing, source.readCount.Load(), timeline.NotCaptured)
	}
}
