package decode

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// decodeLastTile decodes the last tile of s. The filters lack hiddenTile, as they lack a tile whose segments were all
// recovered. It returns the number of tiles that it reads.
func (s *serverTap) decodeLastTile(hiddenTile timeline.Tile) (tap *Tap, readCount int) {
	windows, isRead := map[timeline.Tile][]capture.Packet{}, map[timeline.Tile]bool{}
	for _, frame := range s.frames {
		windows[timeline.TileAt(frame.Time)] = append(windows[timeline.TileAt(frame.Time)], frame)
	}
	read := func(tile timeline.Tile) *flow.Packets {
		isRead[tile] = true
		return s.parseFrames(windows[tile])
	}
	filter := func(tile timeline.Tile, hash packet.PortHash) bool {
		if tile == hiddenTile {
			return flow.SummarizeTile(&flow.Packets{}).Excludes(hash)
		}
		return flow.SummarizeTile(s.parseFrames(windows[tile])).Excludes(hash)
	}
	return s.decoder.DecodeFilteredTile(s.host, timeline.TileAt(s.frames[len(s.frames)-1].Time), read, filter, nil), len(isRead)
}

func TestIdleConnectionReadsOnlyTheTileOfItsPreviousActivity(t *testing.T) {
	for _, port := range []uint16{streamPort, httpPort} {
		for _, idleTime := range []time.Duration{10 * time.Second, time.Minute} {
			tap := newServerTap(t, port)
			newExchange(func(s *session) {
				s.advanceTime(idleTime)
				s.sendCall(2)
				s.sendReply(2)
			})(tap.newSession(0, 100, 200))
			result, readCount := tap.decodeLastTile(0)
			if actual := describeExchanges(*result); actual != "call:reply" || readCount > unfilteredTileCount+3 {
				t.Errorf("port %d, idle for %v: result is %q after %d tiles, expected one exchange after at most %d",
					port, idleTime, actual, readCount, unfilteredTileCount+3)
			}
		}
	}
}

func TestLateResponsePairsWithARequestThatTheFilterLacks(t *testing.T) {
	for _, idleTime := range []time.Duration{5 * time.Second, time.Minute} {
		tap := newServerTap(t, httpPort)
		var requestTile timeline.Tile
		newExchange(func(s *session) {
			s.advanceTime(idleTime)
			s.sendSegment(toServer, packet.ACK, string(encodeRequest(2)))
			requestTile = timeline.TileAt(tap.frames[len(tap.frames)-1].Time)
			s.advanceTime(5 * time.Second)
			s.sendReply(2)
		})(tap.newSession(0, 100, 200))
		if result, _ := tap.decodeLastTile(requestTile); len(result.Events) != 1 || result.Events[0].CallID == dissect.UnpairedCallID {
			t.Errorf("idle for %v: events are %+v, expected one paired response", idleTime, result.Events)
		}
	}
}
