package replay

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
)

// PlayCaptures replays capture files once, so that their time origin happens at config.Start. The agent of each host stops
// at the end of its capture. Of config it uses only the start, the collectors, the credentials and the logger.
func PlayCaptures(ctx context.Context, config Config, captures *capture.Directory, origin int64) error {
	extents, err := captures.ReadExtents(ctx, captures.Hosts())
	if err != nil {
		return err
	}
	spoolRoot, err := os.MkdirTemp("", "kilnsim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(spoolRoot)
	group, groupContext := errgroup.WithContext(ctx)
	for host, extent := range extents {
		tap := &fileTap{ctx: ctx, captures: captures, host: host, shift: config.Start.UnixNano() - origin, position: extent.Start}
		group.Go(func() error {
			return config.runAgent(groupContext, host, tap, time.Duration(extent.End-origin), filepath.Join(spoolRoot, host))
		})
	}
	return group.Wait()
}

// fileTap is a capture.Tap that returns each packet of a host's capture once its shifted time has passed.
type fileTap struct {
	ctx             context.Context
	captures        *capture.Directory
	host            string
	shift, position int64
}

// ReadBatch implements capture.Tap.
func (t *fileTap) ReadBatch() (capture.Batch, error) {
	time.Sleep(batchInterval)
	batch := capture.Batch{Watermark: time.Now().UnixNano()}
	span := timeline.Range{Start: t.position, End: batch.Watermark - t.shift}
	if span.IsEmpty() {
		return batch, nil
	}
	window, err := t.captures.ReadWindow(t.ctx, t.host, span)
	if err != nil {
		return batch, err
	}
	frames, err := window.ReadFrames()
	batch.Packets = slices.Clone(frames)
	for index := range batch.Packets {
		batch.Packets[index].Time += t.shift
	}
	t.position = span.End
	return batch, err
}

// SetFilter implements capture.Tap. A capture holds none of the agent's own traffic.
func (t *fileTap) SetFilter(capture.Filter) error { return nil }

// Close implements capture.Tap.
func (t *fileTap) Close() error { return nil }
