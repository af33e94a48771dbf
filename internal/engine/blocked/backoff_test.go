package blocked

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

func TestBackoffLastsUntilAnAcceptanceOrAnOverdueAttempt(t *testing.T) {
	const second = int64(time.Second)
	newAttempt := func(port uint16, time int64, isRefusal bool) wire.Block {
		server := wire.NewEndpoint(netip.AddrPortFrom(netip.IPv6Loopback(), port))
		return wire.Block{Flow: wire.Flow{Destination: server}, Reason: wire.Backoff, Start: time * second, End: time * second, IsAborted: isRefusal}
	}
	attempts := []wire.Block{
		newAttempt(1, 5, false), newAttempt(1, 10, true), newAttempt(2, 10, true), newAttempt(1, 11, true), newAttempt(1, 13, false),
		newAttempt(2, 50, true), newAttempt(2, 52, true), newAttempt(2, 56, true),
	}
	actual := ""
	for _, block := range JoinAttempts(attempts, timeline.TileAt(60*second)) {
		actual += fmt.Sprintf("%d:%d-%d ", block.Flow.Destination.Port(), block.Start/second, min(block.End/second, 99))
	}
	if expected := "1:10-13 2:10-13 2:50-99 "; actual != expected {
		t.Errorf("the blocks are %q, expected %q", actual, expected)
	}
}
