package decode

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

func encodeRequest(item int) []byte { return fmt.Appendf(nil, "GET /%03d HTTP/1.1\r\n\r\n", item) }

func encodeResponse(item int) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nItem: %03d\r\nContent-Length: 2\r\n\r\nok", item)
}

// TestResponsesPairWithTheirRequests sends batches of pipelined requests, of which some are answered many
// tiles later. The tap misses some of the exchanges that are not pipelined, or half of one.
func TestResponsesPairWithTheirRequests(t *testing.T) {
	requestSize := len(encodeRequest(0))
	responseSize := len(encodeResponse(0))
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		tap := newServerTap(t, httpPort)
		var now time.Duration
		expectedPairCount := 0
		for first, count := 0, 0; first < 60; first += count {
			count = 1 + random.IntN(3)
			hasRequest, hasResponse := count > 1 || random.IntN(4) > 0, count > 1 || random.IntN(4) > 0
			for item := first; item < first+count && hasRequest; item++ {
				now += millisecond
				tap.addPacket(now, flow.Inbound, uint32(item*requestSize), uint32(first*responseSize), encodeRequest(item))
			}
			for item := first; item < first+count && hasResponse; item++ {
				now += []time.Duration{1, 20, 300, 5000}[random.IntN(4)] * millisecond
				tap.addPacket(now, flow.Outbound, uint32(item*responseSize), uint32((first+count)*requestSize), encodeResponse(item))
			}
			if hasRequest && hasResponse {
				expectedPairCount += count
			}
		}
		itemByID, pairCount := map[uint64]string{}, 0
		for _, event := range tap.decodeAll().Events {
			if item := event.Fields[0].Text; event.Kind == wire.KindCall {
				itemByID[event.CallID] = item
			} else if itemByID[event.CallID] == item {
				pairCount++
			} else if event.CallID != dissect.UnpairedCallID {
				t.Errorf("seed %d: response %s is paired with request %s", seed, item, itemByID[event.CallID])
			}
		}
		if pairCount != expectedPairCount {
			t.Errorf("seed %d: %d pairs, expected %d", seed, pairCount, expectedPairCount)
		}
	}
}
