package observe

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// isSameEvent compares everything but Call.
func isSameEvent(a, b *wire.Event) bool {
	return a.ID == b.ID && a.Time == b.Time && a.CallID == b.CallID && a.Type == b.Type && a.From == b.From && a.To == b.To &&
		a.Peer == b.Peer && a.Size == b.Size && getEventFlags(a) == getEventFlags(b) && a.BodyDelay == b.BodyDelay &&
		a.EffectiveTime == b.EffectiveTime && a.Uncertainty == b.Uncertainty && a.PeerTime == b.PeerTime && slices.Equal(a.Fields, b.Fields)
}

// hashEvent leaves out Call, and the addresses, since those of IPv6 differ between processes.
func hashEvent(event *wire.Event) uint64 {
	ports := uint64(event.ID.Flow.Source.Port())<<16 | uint64(event.ID.Flow.Destination.Port())
	hash := mixWords(uint64(event.Time)^ports<<32, event.ID.Sequence^uint64(event.ID.Ordinal)<<32) +
		mixWords(uint64(event.EffectiveTime+event.Uncertainty+event.BodyDelay)^uint64(event.Size)<<32,
			event.CallID^uint64(event.Peer)<<48) +
		mixWords(uint64(event.From)<<32^uint64(uint32(event.To))^uint64(event.PeerTime),
			uint64(event.Type)<<32^uint64(getEventFlags(event)))
	for i := range event.Fields {
		hash = hash*hashMultiplier + event.Fields[i].Number
	}
	return hash * hashMultiplier
}

func mixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a^hashMultiplier, b^0xc2b2ae3d27d4eb4f)
	return high ^ low
}

// computeChecksum covers the parts of d that give events, the identities of those events, and the coverage of their
// tile. Everything else in an event comes either from those parts or from the packet with that identity.
func (d *delta) computeChecksum(events []wire.Event, ownMissing []timeline.Missing) uint32 {
	var hash uint64
	for _, part := range [...][]byte{d.outline, d.patch, d.links} {
		hash = mixWords(hash, xxhash.Sum64(part))
	}
	for i := range events {
		event := &events[i]
		route := uint64(event.Type)<<48 ^ uint64(event.From)<<32 ^ uint64(event.To)<<16 ^ uint64(event.Size)<<40
		hash = bits.RotateLeft64(hash, 7) + mixWords(uint64(event.Time)^event.ID.Sequence<<32, event.CallID^route)
	}
	for _, missing := range ownMissing {
		hash = mixWords(hash^uint64(missing.Start), uint64(missing.End)^xxhash.Sum64String(string(missing.Reason)))
	}
	return uint32(hash * hashMultiplier >> 32)
}
