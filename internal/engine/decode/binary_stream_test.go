package decode

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
)

// generateStream returns messages whose bodies hold the magic and fragments of headers, and their offsets.
func generateStream(random *rand.Rand, count int) (data []byte, offsets []int) {
	for number := range count {
		body := bytes.Repeat([]byte{'K', 'M', 0, byte(random.IntN(40)), 1, 9}, 20)
		offsets = append(offsets, len(data))
		data = append(data, encodeReport(number, body[:random.IntN(len(body))])...)
	}
	return data, append(offsets, len(data))
}

func subtractOffsets(offsets, removed []int) []int {
	return slices.DeleteFunc(slices.Clone(offsets), func(offset int) bool { return slices.Contains(removed, offset) })
}

// TestStreamYieldsExactlyTheWholeMessages cuts a stream at random, then drops, delays and repeats segments.
func TestStreamYieldsExactlyTheWholeMessages(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		tap := newServerTap(t, []uint16{streamPort, noMagicPort}[seed%2])
		data, offsets := generateStream(random, 300)
		base := -uint32(len(data) / 2)
		isCaptured := make([]bool, len(data))
		meanGap := []time.Duration{1, 20, 150}[seed%3] * millisecond
		var now time.Duration
		for start, end := random.IntN(50), 0; start < len(data); start = end {
			end = min(len(data), start+1+random.IntN(200))
			now += time.Duration(random.Int64N(int64(2 * meanGap)))
			delays := [][]time.Duration{
				{},
				{3 * millisecond},
				{0, 0},
				{0, 204 * millisecond},
				{0, 204 * millisecond, 612 * millisecond},
				{0},
			}[min(random.IntN(30), 5)]
			for _, delay := range delays {
				tap.addPacket(now+delay, flow.Inbound, base+uint32(start), 1, data[start:end])
				copy(isCaptured[start:end], slices.Repeat([]bool{true}, end-start))
			}
		}
		var expected, actual []int
		for number := range len(offsets) - 1 {
			if !slices.Contains(isCaptured[offsets[number]:offsets[number+1]], false) {
				expected = append(expected, offsets[number])
			}
		}
		for _, event := range tap.decodeAll().Events {
			if event.Origin == wire.Captured {
				actual = append(actual, int(uint32(event.ID.Sequence)-base))
			}
		}
		slices.Sort(actual)
		if !slices.Equal(actual, expected) {
			t.Errorf("seed %d: %d messages, expected %d; absent offsets %v, unexpected offsets %v",
				seed, len(actual), len(expected), subtractOffsets(expected, actual), subtractOffsets(actual, expected))
		}
	}
}

func TestRetransmissionBurstAcrossTilesRepeatsNoMessage(t *testing.T) {
	tap := newServerTap(t, streamPort)
	boundary := time.Duration((timeline.TileAt(capturetest.StartTime) + 3).Range().Start - capturetest.StartTime)
	for _, at := range []time.Duration{0, boundary - millisecond} {
		for number := range 20 {
			tap.addPacket(at+time.Duration(number)*millisecond/10, flow.Inbound, uint32(10*number), 1, encodeReport(number, nil))
		}
	}
	tap.addPacket(boundary, flow.Outbound, 1, 100, nil)
	tap.addPacket(boundary+2*millisecond, flow.Outbound, 1, 200, nil)
	if actual := listCallIDs(tap.decodeAll()); len(actual) != 20 {
		t.Errorf("messages are %v, expected each of 20 once", actual)
	}
}
