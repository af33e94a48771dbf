package observe

import (
	"slices"
	"testing"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// Each UDP candidate is decoded, so their number is bounded. The other half of a TCP round trip can lie behind those of many flows.
func TestRoundTripSearchIsBoundedOnlyForDatagrams(t *testing.T) {
	const count, middle = 10_000, 5000
	for _, transport := range []wire.Transport{wire.TCP, wire.UDP} {
		connection, segments := &flow.Connection{Flow: wire.Flow{Transport: transport}}, make([]absentSegment, count)
		for index := range segments {
			segments[index] = absentSegment{Segment: &flow.Segment{Time: int64(index)}, connection: connection}
		}
		for direction, sign := range map[flow.Direction]int{flow.Inbound: 1, flow.Outbound: -1} {
			selected := selectAdjacent(segments, absentSegment{segments[middle].Segment, connection, direction})
			distance, maxCount := 200, 500
			if transport == wire.TCP {
				distance, maxCount = middle-1, count
			}
			if len(selected) > maxCount || !slices.Contains(selected, segments[middle+sign]) || !slices.Contains(selected, segments[middle+sign*distance]) {
				t.Errorf("%s, direction %d: %d candidates, expected the next %d and at most %d", transport, direction, len(selected), distance, maxCount)
			}
		}
	}
}
