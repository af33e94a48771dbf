package export

import (
	"bytes"
	"context"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// liveSource has idle captures of every host up to watermark.
type liveSource struct{ watermark int64 }

func (s *liveSource) ListUncovered(_ context.Context, host string, span timeline.Range) ([]timeline.Missing, error) {
	if span.Start = max(span.Start, s.watermark); span.IsEmpty() {
		return nil, nil
	}
	return []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}, nil
}

func (s *liveSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	missing, err := s.ListUncovered(ctx, host, span)
	return capture.Window{Frames: packet.Frames{}, Missing: missing}, err
}

func TestRecorderSkipsUnflushedTimeAndKeepsItsWatermarks(t *testing.T) {
	const start = trace.Time(1_700_000_000e9)
	site, err := model.Load("../../model/testdata/site.model")
	testutil.NoError(t, err)
	queries := []trace.Query{{Start: start, End: start + trace.Time(72*time.Hour), Failures: true}}
	upstream := &liveSource{int64(start) + 1100e6}
	source := newRecorder(t.Context(), upstream)
	expected, err := explainQueries(t.Context(), site, source, queries)
	testutil.NoError(t, err)
	upstream.watermark += int64(time.Minute)
	repeated, err := explainQueries(t.Context(), site, source, queries)
	testutil.NoError(t, err)
	captures, err := source.takeSnapshot()
	testutil.NoError(t, err)
	replayed, err := explainQueries(t.Context(), site, captures, queries)
	testutil.NoError(t, err)
	for _, actual := range []*trace.Answer{repeated[0], replayed[0]} {
		if actual.Status != trace.Partial || !bytes.Equal(actual.AppendJSON(nil), expected[0].AppendJSON(nil)) {
			t.Errorf("answer %.500s\nexpected %.500s", actual.AppendJSON(nil), expected[0].AppendJSON(nil))
		}
	}
}
