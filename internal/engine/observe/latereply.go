package observe

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// replyLimitBits is the precision of a reply limit. It is low, so that a model with slightly other timeouts has the same Fingerprint.
const replyLimitBits = 3

// findReplyLimits returns, by type plus one, the delay up to which no caller has timed out. The first, for an unknown type, is the least.
func findReplyLimits(m *model.Model) []int64 {
	limits := slices.Repeat([]int64{math.MaxInt64}, len(m.Types)+1)
	for i := range m.Rules {
		for step := range model.WalkSteps(m.Rules[i].Steps) {
			if callType, found := m.FindType(step.Message); found && step.Operation == model.Call && step.Timeout > 0 {
				limit := step.Timeout - step.Timeout/ledger.EarlyTimerDivisor
				shift := max(bits.Len64(uint64(limit))-replyLimitBits, 0)
				limits[callType+1] = min(limits[callType+1], limit>>shift<<shift)
			}
		}
	}
	limits[0] = slices.Min(limits)
	return limits
}

// MayBeLate reports whether reply, which has a Call of callType, may follow the timeout of that.
func (o *Observer) MayBeLate(callType wire.TypeIndex, reply *wire.Event) bool {
	return reply.GetLatestReadTime()+reply.BodyDelay-reply.Call.Time > o.replyLimits[callType+1]
}

// mayBeLateIn is MayBeLate for a reply whose call is among the events that listEvents returns, or else of an unknown type.
func (o *Observer) mayBeLateIn(reply *wire.Event, listEvents func(timeline.Tile) []wire.Event) bool {
	if !o.MayBeLate(wire.UnknownType, reply) {
		return false
	}
	call := findCall(listEvents(timeline.TileAt(reply.Call.Time)), reply)
	return call == nil || o.MayBeLate(call.Type, reply)
}

// findCall returns the one of events, which are sorted, that is reply.Call, or nil.
func findCall(events []wire.Event, reply *wire.Event) *wire.Event {
	for i := sort.Search(len(events), func(i int) bool { return events[i].Time >= reply.Call.Time }); i < len(events) && events[i].Time == reply.Call.Time; i++ {
		if events[i].ID == reply.Call.ID {
			return &events[i]
		}
	}
	return nil
}
