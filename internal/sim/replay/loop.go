package replay

import (
	"cmp"
	"context"
	"time"

	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/loop"
)

// DefaultLoopDuration replaces a Config.Duration of 0 for a looped workload.
const DefaultLoopDuration = 15 * time.Minute

func (c *Config) replayLoop(ctx context.Context, directory string) (Report, error) {
	manifest, err := loop.LoadManifest(directory)
	if err != nil {
		return Report{}, err
	}
	return c.runAgents(ctx, source{
		hosts:       manifest.Hosts,
		getDuration: func(string) time.Duration { return cmp.Or(c.Duration, DefaultLoopDuration) },
		openReader: func(host string) (batchReader, error) {
			reader, err := manifest.OpenReader(directory, host, c.Start)
			return &loopReader{Reader: reader}, err
		},
	})
}

// loopReader is a batchReader of one host of a looped workload.
type loopReader struct {
	*loop.Reader
	buffer  []byte
	packets []capture.Packet
}

func (r *loopReader) readBatch(end int64) (capture.Batch, error) {
	r.buffer, r.packets = r.buffer[:0], r.packets[:0]
	for {
		extended, rawTime, err := r.AppendFrame(r.buffer, end)
		frame := extended[len(r.buffer):]
		if len(frame) == 0 {
			return capture.Batch{Packets: r.packets, Watermark: end}, err
		}
		r.buffer = extended
		r.packets = append(r.packets, capture.Packet{Time: rawTime, Data: frame, Length: uint32(len(frame)), LinkType: packet.LinkEthernet})
	}
}
