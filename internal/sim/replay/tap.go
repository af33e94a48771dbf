package replay

import (
	"context"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
)

// batchInterval equals the block timeout of the kernel's packet ring.
const batchInterval = 100 * time.Millisecond

// fileTap is a capture.Tap that returns each packet of a recording once its shifted time has passed.
type fileTap struct {
	host      string
	recording *capture.Recording
	timeShift int64
	endTime   time.Time // of the shifted recording

	readEnd int64            // the unshifted time up to which the recording has been read
	pending []capture.Packet // read and shifted, but not yet returned
}

func openTap(captures *capture.Directory, host string, timeShift time.Duration) (*fileTap, error) {
	recording, err := captures.Recording(host)
	if err != nil {
		return nil, err
	}
	tap := &fileTap{host: host, recording: recording, timeShift: int64(timeShift)}
	if coverage := recording.Coverage(); len(coverage) > 0 {
		tap.readEnd, tap.endTime = coverage[0].Start, time.Unix(0, coverage[len(coverage)-1].End).Add(timeShift)
	}
	return tap, nil
}

// ReadBatch implements capture.Tap.
func (t *fileTap) ReadBatch() (capture.Batch, error) {
	time.Sleep(batchInterval)
	now := time.Now().UnixNano()
	// A recording is indexed by tile, so reading whole tiles parses each packet once.
	if end := timeline.TileAt(now - t.timeShift).Range().End; end > t.readEnd {
		frames, err := capture.ReadFrames(context.Background(), t.recording, t.host, timeline.Range{Start: t.readEnd, End: end})
		if err != nil {
			return capture.Batch{}, err
		}
		t.readEnd, t.pending = end, append(t.pending, frames...)
		for index := len(t.pending) - len(frames); index < len(t.pending); index++ {
			t.pending[index].Time += t.timeShift
		}
	}
	count := 0
	for count < len(t.pending) && t.pending[count].Time < now {
		count++
	}
	batch := capture.Batch{Packets: t.pending[:count], Watermark: now}
	t.pending = t.pending[count:]
	return batch, nil
}

// SetFilter implements capture.Tap. A recording holds none of the agent's own traffic.
func (t *fileTap) SetFilter(capture.Filter) error { return nil }

// Close implements capture.Tap.
func (t *fileTap) Close() error { return nil }
