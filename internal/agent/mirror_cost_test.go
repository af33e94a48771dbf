package agent

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

// Splitting and encoding take half of the agent's processor time, so half of a core leaves them a quarter of a segment's duration.
func TestMirrorEncodesItsPeakRateOnHalfOfACore(t *testing.T) {
	const packetsPerSecond, packetCount, hostCount = 500_000, 125_000, 21
	frames := capturetest.GenerateTraffic(t, packetCount, packetsPerSecond)
	mirror := &capture.Mirror{Name: "switch"}
	for index := range byte(hostCount) {
		address := netip.AddrFrom4([4]byte{198, 51, 100, index + 1})
		mirror.Hosts = append(mirror.Hosts, capture.MirrorHost{Name: fmt.Sprint("host-", index), Addresses: []netip.Addr{address}})
	}
	span := timeline.Range{Start: frames[0].Time, End: frames[packetCount-1].Time + 1}
	encoder := newBundleEncoder(mirror, segment.MaxDecodedSize, false)
	start := time.Now()
	_, err := encoder.encodeRecord(pendingSegment{segment.Header{Host: mirror.Name, Range: span}, frames})
	elapsed := time.Since(start)
	requireNoError(t, err)
	testutil.AllowFailure(t, "mirror-agent", func(t testing.TB) {
		if limit := time.Duration(span.End-span.Start) / 4; elapsed > limit {
			t.Errorf("encoding %d packets took %v, expected at most %v", packetCount, elapsed, limit)
		}
	})
}
