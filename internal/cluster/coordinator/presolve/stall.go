package presolve

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// A slow disk or link can stall the uploads of many agents for seconds. Passes that took those for silent would lose a slot of deltas of
// them and of their peers, and each query of that time would have hundreds of tiles parsed.

const (
	// maxStall is how long the passes wait for a live agent that has stopped uploading.
	maxStall = 6 * time.Second
	// resentLength is the latest time, which an agent sends before its backlog. That then arrives at least as fast as live data.
	resentLength = int64(2 * time.Second)
)

// maskStalls returns pending, in which a stalled agent is running, and keeps the watermark from before its stall until its backlog has
// probably arrived. sincePoll is the time since the previous call.
func (f *follower) maskStalls(pending []api.PendingRange, sincePoll time.Duration) []api.PendingRange {
	masked := slices.Clone(pending)
	for index := range masked {
		next := &masked[index]
		host := f.hosts[next.Host]
		if host == nil || next.End != api.OpenEnd || next.Reason == timeline.Unavailable || next.Silence > maxStall {
			continue
		}
		next.Silence = 0
		step := next.Start - host.polledWatermark
		switch {
		case time.Now().Before(host.heldUntil):
			next.Start = host.polledWatermark
		case !host.heldUntil.IsZero():
			host.heldUntil, host.polledWatermark = time.Time{}, next.Start
			for _, running := range host.passes {
				running.peerDelay.Store(min(step, int64(maxPeerLag)))
			}
		case step > maxWatermarkStep+int64(sincePoll) && step <= int64(maxStall)+timeline.SlotLength:
			host.heldUntil, next.Start = time.Now().Add(time.Duration(step-resentLength)), host.polledWatermark
		}
	}
	return masked
}
