package draft

import (
	"context"
	"net/netip"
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

// isHostLocal reports whether a packet stays on its host. Two distinct loopback addresses other than localhost stand for two hosts,
// as in a site that runs on one machine.
func isHostLocal(source, destination netip.Addr) bool {
	localhost := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	return destination.IsLoopback() && (source == destination || source == localhost || destination == localhost || !source.IsLoopback())
}

// sampleCaptures calls the result of newVisitor(index) for the first TCP and UDP packets of each of captures.Hosts(), apart from those
// that stay on their host. It reads several hosts at once.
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
						if parser.Parse(&frames[position], &parsed) && !parsed.Unreachable && !isHostLocal(parsed.Source.Addr(), parsed.Destination.Addr()) {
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
