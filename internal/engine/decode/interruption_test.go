package decode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// decodeBesideHole returns the messages of tile in a capture that lacks hole, which may be empty.
func (s *serverTap) decodeBesideHole(tile timeline.Tile, hole timeline.Range) *Tap {
	return s.decoder.DecodeTile(s.host, tile, func(other timeline.Tile) *flow.Packets {
		window := capture.Window{Frames: packet.Frames(slices.DeleteFunc(slices.Clone(s.frames), func(frame capture.Packet) bool {
			return !other.Range().Contains(frame.Time) || hole.Contains(frame.Time)
		}))}
		if absent := hole.Intersect(other.Range()); !absent.IsEmpty() {
			window.Missing = []timeline.Missing{{Range: absent, Reason: timeline.NotCaptured, Detail: timeline.HoleDetail}}
		}
		packets, err := s.decoder.ParseWindow(s.host, window)
		if err != nil {
			s.Fatal(err)
		}
		return packets
	})
}

func describeEvents(tap *Tap) (text string) {
	for _, event := range tap.Events {
		text += fmt.Sprintln(event.Time, event.Kind, event.Type, event.CallID, event.Fields, event.ConnectionError, event.IsBodyUnfinished, event.BodyDelay)
	}
	return text
}

func TestTileBesideAHoleInALongCallIsUnchangedOrNamesIt(t *testing.T) {
	t.Parallel()
	const callDuration = 6 * time.Second
	reset := func(s *session) { s.sendSegment(toClient, packet.RST|packet.ACK, "") }
	scriptGRPC := func(method, request string, start, end func(*grpcSession, uint32)) func(*session) {
		return func(s *session) {
			g := newGRPCSession(s)
			id := g.sendRequest(method, request)
			start(g, id)
			s.advanceTime(callDuration)
			end(g, id)
		}
	}
	scriptOpaque := func(end func(*session)) func(*session) {
		return func(s *session) {
			s.openConnection()
			s.sendWrite(toServer, encodeRecord(23, 90))
			s.advanceTime(callDuration)
			end(s)
		}
	}
	sendNothing := func(*grpcSession, uint32) {}
	for name, test := range map[string]struct {
		port     uint16
		converse func(*session)
	}{
		"gRPC reply":            {grpcPort, scriptGRPC("Get", encodedKey, sendNothing, func(g *grpcSession, id uint32) { g.sendResponse(id, encodedItem) })},
		"gRPC connection reset": {grpcPort, scriptGRPC("Get", encodedKey, sendNothing, func(g *grpcSession, _ uint32) { reset(g.session) })},
		"gRPC stream reset": {grpcPort, scriptGRPC("Get", encodedKey, sendNothing, func(g *grpcSession, id uint32) {
			g.sendReset(toClient, id, http2.ErrCodeInternal)
		})},
		"gRPC failed stream": {grpcPort, scriptGRPC("Watch", encodedRange, func(g *grpcSession, id uint32) { g.startResponse(id, encodedItem) },
			func(g *grpcSession, id uint32) {
				g.writeHeaders(toClient, id, true, "grpc-status", "13")
				g.flushFrames(toClient)
			})},
		"opaque reply": {opaquePort, scriptOpaque(func(s *session) { s.sendWrite(toClient, encodeRecord(23, 70)) })},
		"opaque reset": {opaquePort, scriptOpaque(reset)},
		"opaque close": {opaquePort, scriptOpaque(func(s *session) { s.closeConnection(toClient) })},
	} {
		t.Run(name, func(t *testing.T) {
			tap := newServerTap(t, test.port)
			test.converse(tap.newSession(20*millisecond, 1, 2))
			capture.SortPackets(tap.frames)
			start, end := tap.frames[0].Time, tap.frames[len(tap.frames)-1].Time
			for _, tile := range []timeline.Tile{timeline.TileAt(start), timeline.TileAt(end)} {
				expected := describeEvents(tap.decodeBesideHole(tile, timeline.Range{}))
				for holeStart := start - int64(3*time.Second); holeStart < end+int64(3*time.Second); holeStart += int64(500 * millisecond) {
					for _, length := range []time.Duration{30 * millisecond, time.Second} {
						hole := timeline.Range{Start: holeStart, End: holeStart + int64(length)}
						if hole.Overlaps(tile.Range()) {
							continue
						}
						actual := tap.decodeBesideHole(tile, hole)
						if len(actual.Interruptions) == 0 && describeEvents(actual) != expected {
							t.Errorf("without %v, tile %d names no hole and has the events\n%sexpected\n%s", hole, tile, describeEvents(actual), expected)
						}
						if len(actual.Interruptions) > 0 && !hole.Overlaps(timeline.Range{Start: start, End: end}.Widen(int64(time.Second))) {
							t.Errorf("tile %d names %v, which is far from its connection", tile, actual.Interruptions)
						}
					}
				}
			}
		})
	}
}

func TestOpaqueCallAfterAHoleNamesItOnlyIfItsConnectionSentBytesInIt(t *testing.T) {
	t.Parallel()
	sendNothing := func(*session) {}
	sendCall := func(s *session) { s.sendWrite(toServer, encodeRecord(23, 90)) }
	sendReply := func(s *session) { s.sendWrite(toClient, encodeRecord(23, 70)) }
	sendExchange := func(s *session) { s.sendRecords(90, 70) }
	for name, test := range map[string]struct {
		beforeHole, inHole func(*session)
		isInterrupted      bool
	}{
		"idle connection":           {sendExchange, sendNothing, false},
		"unused connection":         {sendNothing, sendNothing, false},
		"call open across the hole": {sendCall, sendNothing, false},
		"call in the hole":          {sendExchange, sendCall, true},
		"reply in the hole":         {sendCall, sendReply, true},
		"exchange in the hole":      {sendExchange, sendExchange, true},
	} {
		t.Run(name, func(t *testing.T) {
			tap := newServerTap(t, opaquePort)
			s := tap.newSession(20*millisecond, 1, 2)
			s.openConnection()
			for _, send := range []func(*session){test.beforeHole, test.inHole, sendExchange} {
				s.advanceTime(3 * time.Second)
				send(s)
			}
			start := tap.frames[0].Time
			hole := timeline.Range{Start: start + int64(5500*millisecond), End: start + int64(6500*millisecond)}
			tile := timeline.TileAt(tap.frames[len(tap.frames)-1].Time)
			actual, expected := tap.decodeBesideHole(tile, hole), describeEvents(tap.decodeBesideHole(tile, timeline.Range{}))
			if isInterrupted := len(actual.Interruptions) > 0; isInterrupted != test.isInterrupted {
				t.Errorf("Interruptions is %v, expected a hole: %t", actual.Interruptions, test.isInterrupted)
			} else if !isInterrupted && describeEvents(actual) != expected {
				t.Errorf("the events are\n%sexpected\n%s", describeEvents(actual), expected)
			}
		})
	}
}
