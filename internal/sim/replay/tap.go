package replay

import (
	"time"

	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/loop"
)

// batchInterval equals the block timeout of the kernel's packet ring.
const batchInterval = 100 * time.Millisecond

// loopTap is a capture.Tap that returns each packet of a loop once its time has passed. As in the kernel's
// ring, a batch is valid until the next one is read.
type loopTap struct {
	reader  *loop.Reader
	buffer  []byte
	packets []capture.Packet

	packetCount int
	watermark   time.Time
	maxDelay    time.Duration // by which a batch followed its predecessor later than batchInterval
}

// ReadBatch implements capture.Tap.
func (t *loopTap) ReadBatch() (capture.Batch, error) {
	time.Sleep(batchInterval)
	now := time.Now()
	if !t.watermark.IsZero() {
		t.maxDelay = max(t.maxDelay, now.Sub(t.watermark)-batchInterval)
	}
	t.watermark = now
	t.buffer = t.buffer[:0]
	t.packets = t.packets[:0]
	for {
		extended, rawTime, err := t.reader.AppendFrame(t.buffer, now.UnixNano())
		frame := extended[len(t.buffer):]
		if len(frame) == 0 {
			t.packetCount += len(t.packets)
			return capture.Batch{Packets: t.packets, Watermark: now.UnixNano()}, err
		}
		t.buffer = extended
		t.packets = append(t.packets, capture.Packet{Time: rawTime, Data: frame, Length: uint32(len(frame)), LinkType: packet.LinkEthernet})
	}
}

// SetFilter implements capture.Tap. A loop holds none of the agent's own traffic.
func (t *loopTap) SetFilter(capture.Filter) error { return nil }

// Close implements capture.Tap.
func (t *loopTap) Close() error { return t.reader.Close() }
