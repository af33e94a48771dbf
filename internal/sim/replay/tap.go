package replay

import (
	"io"
	"time"

	"kilntrace/internal/packets/capture"
)

// batchInterval equals the block timeout of the kernel's packet ring.
const batchInterval = 100 * time.Millisecond

// batchReader returns the stored packets of one host in order.
type batchReader interface {
	// readBatch returns the unread packets before the time end. They are valid until the next call.
	readBatch(end int64) (capture.Batch, error)
	io.Closer
}

// pacedTap is a capture.Tap that returns each packet of a batchReader once its time has passed.
type pacedTap struct {
	batchReader
	packetCount int
	watermark   time.Time
	maxDelay    time.Duration // by which a batch followed its predecessor later than batchInterval
}

// ReadBatch implements capture.Tap.
func (t *pacedTap) ReadBatch() (capture.Batch, error) {
	time.Sleep(batchInterval)
	now := time.Now()
	if !t.watermark.IsZero() {
		t.maxDelay = max(t.maxDelay, now.Sub(t.watermark)-batchInterval)
	}
	t.watermark = now
	batch, err := t.readBatch(now.UnixNano())
	t.packetCount += len(batch.Packets)
	return batch, err
}

// SetFilter implements capture.Tap. Stored packets hold none of the agent's own traffic.
func (t *pacedTap) SetFilter(capture.Filter) error { return nil }
