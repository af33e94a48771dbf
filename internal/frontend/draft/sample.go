package draft

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// Each capture is read in steps of sampleStep, until it ends or has given maxSampledPackets.
const (
	sampleStep        = int64(5 * time.Second)
	maxSampledPackets = 200_000
)

// sampleCaptures calls the result of newVisitor(index) for the first TCP and UDP packets of each of captures.Hosts(), apart from those
// of loopback addresses. It reads several hosts at once.
func sampleCaptures(ctx context.Context, captures *capture.Directory, newVisitor func(index int) func(time int64, parsed *packet.Packet)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, host := range captures.Hosts() {
		visit := newVisitor(index)
		group.Go(func() error {
			recording, err := captures.Recording(host)
			if err != nil {
				return err
			}
			var parser packet.Parser
			packetCount := 0
			for _, covered := range recording.Coverage() {
				for start := covered.Start; start < covered.End && packetCount < maxSampledPackets; start += sampleStep {
					frames, err := capture.ReadFrames(ctx, captures, host, timeline.Range{Start: start, End: min(start+sampleStep, covered.End)})
					if err != nil {
						return err
					}
					packetCount += len(frames)
					for position := range frames {
						var parsed packet.Packet
						if parser.Parse(&frames[position], &parsed) && !parsed.Unreachable && !parsed.Destination.Addr().IsLoopback() {
							visit(frames[position].Time, &parsed)
						}
					}
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
