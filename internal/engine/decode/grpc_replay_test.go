package decode

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

// Empty messages leave the method of the stream in doubt, but its id shows that it was opened millions of calls ago.
func TestOldGRPCStreamIsNotReplayedForItsOpening(t *testing.T) {
	tap := newServerTap(t, grpcPort)
	g := newOldGRPCSession(tap.newSession(0, 1, 2))
	for range 400 {
		g.writePayload(toClient, 7, "")
		g.sendResponse(g.sendRequest("Put", encodedItem+"\x21\x00\x00\x00\x00\x00\x00\xf8\x3f"), encodedCount)
		g.advanceTime(50 * millisecond)
	}
	windows := map[timeline.Tile][]capture.Packet{}
	for _, frame := range tap.frames {
		windows[timeline.TileAt(frame.Time)] = append(windows[timeline.TileAt(frame.Time)], frame)
	}
	current := timeline.TileAt(capturetest.StartTime + int64(15*time.Second))
	earliest := current
	tap.decoder.DecodeTile(0, current, func(tile timeline.Tile) *flow.Packets {
		earliest = min(earliest, tile)
		return tap.parseFrames(windows[tile])
	})
	if current-earliest > 8 {
		t.Errorf("the decoder has read %d earlier tiles, expected at most 8", current-earliest)
	}
}
