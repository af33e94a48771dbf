package presolve

import (
	"errors"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/wire"
)

// A slow disk or link can stall the uploads of many agents for seconds. Passes that took those for silent would lose a slot of deltas of
// them and of their peers, and each query of that time would have hundreds of tiles parsed.

const (
	// maxStall is how long the passes wait for a live agent that has stopped uploading.
	maxStall = 6 * time.Second
	// resentLength is the latest time, which an agent sends before its backlog. That then arrives at least as fast as live data.
	resentLength = int64(2 * time.Second)
)

// Nearly every host has a peer among a few dozen late agents. Passes that each followed their own latest peer would be at different tiles, and
// share none of the parsed ones. So all follow the late agents together, unless those are only stragglers.
const (
	// minStragglerCount hosts and one more in stragglerDivisor can be late without delaying the passes of others than their peers. A host whose
	// clock is behind seems late for good.
	minStragglerCount, stragglerDivisor = 2, 64
	// maxLateOffset is maxLiveOffset for a host that has been live, and has fallen behind.
	maxLateOffset = 10 * time.Minute
)

// holdPasses sets heldEnd, and limits the watermarks of the passes to it.
func (f *follower) holdPasses() {
	watermarks := make([]int64, 0, len(f.hosts))
	for _, host := range f.hosts {
		if host.pollCount == f.pollCount {
			watermarks = append(watermarks, host.polledWatermark)
		}
	}
	slices.Sort(watermarks)
	heldEnd := int64(math.MaxInt64)
	if index := minStragglerCount + len(watermarks)/stragglerDivisor; index < len(watermarks) && watermarks[len(watermarks)-1] > watermarks[index]+wire.MaxSkew {
		heldEnd = watermarks[index] + wire.MaxSkew
	}
	f.heldEnd.Store(heldEnd)
	for _, host := range f.hosts {
		host.watermark = min(host.polledWatermark, heldEnd) - f.postponement
	}
}

// maxRepeatDelay bounds the time between two attempts at a tile that await the same data.
const maxRepeatDelay = time.Second

// awaitedData is what the latest attempt at a tile has lacked. Its zero value lacks nothing.
type awaitedData struct {
	needed *query.PendingError
	// No watermark shows when a hole below it closes, and each read of a hole asks every collector. So such attempts back off.
	delay   time.Duration
	retryAt time.Time
}

func (a *awaitedData) recordAttempt(err error) {
	needed, _ := errors.AsType[*query.PendingError](err)
	if needed == nil || a.needed == nil || *needed != *a.needed {
		*a = awaitedData{needed: needed}
		return
	}
	a.delay = min(max(2*a.delay, activePollInterval), maxRepeatDelay)
	a.retryAt = time.Now().Add(a.delay)
}

// isWaiting reports whether another attempt under session would probably fail too.
func (a *awaitedData) isWaiting(session *query.Session) bool {
	return a.needed != nil && (time.Now().Before(a.retryAt) || session.IsAwaited(a.needed))
}

// maskStalls returns pending, in which a stalled agent is running, and keeps the watermark from before its stall until its backlog has
// probably arrived. An agent is also running until held passes reach its watermark. sincePoll is the time since the previous call.
func (f *follower) maskStalls(pending []api.PendingRange, sincePoll time.Duration) []api.PendingRange {
	masked := slices.Clone(pending)
	for index := range masked {
		next := &masked[index]
		host := f.hosts[next.Host]
		if host == nil || next.End != api.OpenEnd || next.Reason == timeline.Unavailable ||
			next.Silence > maxStall && next.Start <= f.heldEnd.Load()-wire.MaxSkew {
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
