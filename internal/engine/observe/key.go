package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
)

// IsObservation reports whether k is the key of an observation. With a delta, that reads only the window of its tile.
func (k Key) IsObservation() bool { return k.Stage == observationStage && k.Part != outlinePart }

// GetPacketKey returns the key of the parsed packets from which r selects.
func (r ExchangeRequest) GetPacketKey() Key {
	return Key{Tile: r.Tile, Host: r.Host, Stage: packetStage}
}

// IsSummary reports whether k is the key of a small result that searches read for SummaryLifetime after its tile. Without a stored
// delta, computing it again parses packets.
func (k Key) IsSummary() bool {
	return k.Stage == slotBlockStage || k.Stage == slotCallStage || k.Stage == flowSummaryStage
}

// SummaryLifetime is how far before their tile those searches usually start, in nanoseconds.
const SummaryLifetime = flow.MaxBackoff + 2*timeline.SlotLength
