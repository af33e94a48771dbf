package decode

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// bulkTap is a serverTap whose bulk frames are generated at each read, so that only the decoder can keep them alive.
type bulkTap struct {
	*serverTap
	generators map[timeline.Tile][]func() []capture.Packet
	readSize   int    // of all reads, in bytes
	peakHeap   uint64 // that is live at a read
}

const bulkSegmentSize = 60000

func newBulkTap(t *testing.T, port uint16) *bulkTap {
	return &bulkTap{serverTap: newServerTap(t, port), generators: map[timeline.Tile][]func() []capture.Packet{}}
}

// sendBulk sends count copies of payload within one tile, each with its acknowledgement, and advances s to the next tile.
func (b *bulkTap) sendBulk(s *session, direction flow.Direction, payload string, count int) {
	const sequenceOffset, acknowledgementOffset = 42, 46
	s.sendAgain(direction, packet.ACK, payload)
	s.sendAgain(direction.Reverse(), packet.ACK, "")
	templates, first := slices.Clone(b.frames[len(b.frames)-2:]), s.next[direction]
	b.frames = b.frames[:len(b.frames)-2]
	tile := timeline.TileAt(templates[0].Time)
	step := (tile.Range().End - templates[1].Time) / int64(count)
	b.generators[tile] = append(b.generators[tile], func() (frames []capture.Packet) {
		for i := range count {
			for kind, frame := range templates {
				frame.Data, frame.Time = bytes.Clone(frame.Data), frame.Time+int64(i)*step
				binary.BigEndian.PutUint32(frame.Data[[]int{sequenceOffset, acknowledgementOffset}[kind]:], first+uint32((i+kind)*len(payload)))
				frames = append(frames, frame)
			}
		}
		return frames
	})
	s.next[direction] += uint32(count * len(payload))
	s.now = time.Duration(tile.Range().End - capturetest.StartTime)
}

func measureHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

// decodeAt returns the result of the tile that holds at.
func (b *bulkTap) decodeAt(at time.Duration) *Tap {
	center, parsed := timeline.TileAt(capturetest.StartTime+int64(at)), map[timeline.Tile]*flow.Packets{}
	return b.decoder.DecodeTile(b.host, center, func(tile timeline.Tile) *flow.Packets {
		if parsed[tile] != nil {
			return parsed[tile]
		}
		frames := slices.DeleteFunc(slices.Clone(b.frames), func(frame capture.Packet) bool { return timeline.TileAt(frame.Time) != tile })
		if len(b.generators[tile]) > 0 && tile%4 == 0 {
			b.peakHeap = max(b.peakHeap, measureHeap())
		}
		for _, generate := range b.generators[tile] {
			frames = append(frames, generate()...)
		}
		capture.SortPackets(frames)
		packets := b.parseFrames(frames)
		if len(parsed) > 3 { // stands for a small cache
			clear(parsed)
		}
		parsed[tile], b.readSize = packets, b.readSize+packets.Size()
		return packets
	})
}

// maxReplayHeap allows for the budget of a history and for the tiles around it.
const maxReplayHeap = 512 << 20

func TestReplyToLargeUploadIsPairedInBoundedMemory(t *testing.T) {
	const segmentsPerTile, tileCount = 300, 130 // 2.3 GB, so that a difference of sequence numbers overflows
	for name, port := range map[string]uint16{"http1": httpPort, "opaque": opaquePort} {
		tap := newBulkTap(t, port)
		s := tap.newSession(0, 1<<32-500, 7)
		s.openConnection()
		s.sendCall(1)
		s.sendWrite(toClient, string(encodeResponse(1)))
		s.now = time.Second + 240*millisecond
		start := s.now
		s.sendPayload(toServer, fmt.Sprintf("GET /002 HTTP/1.1\r\nContent-Length: %d\r\n\r\n", (1+tileCount*segmentsPerTile)*bulkSegmentSize))
		tap.sendBulk(s, toServer, strings.Repeat("a", bulkSegmentSize), 1)
		for range tileCount {
			tap.sendBulk(s, toServer, strings.Repeat("a", bulkSegmentSize), segmentsPerTile)
		}
		s.sendWrite(toClient, string(encodeResponse(2)))
		tap.host = 1
		calls, replies := tap.decodeAt(start), tap.decodeAt(s.now)
		if len(calls.Events) != 1 || len(replies.Events) != 1 || calls.Events[0].CallID != replies.Events[0].CallID || len(replies.Causes) > 0 {
			t.Errorf("%s: calls %+v, replies %+v and causes %q, expected one exchange", name, calls.Events, replies.Events, replies.Causes)
		}
		if tap.peakHeap > maxReplayHeap || tap.readSize > 2*tileCount*segmentsPerTile*bulkSegmentSize {
			t.Errorf("%s: the heap reaches %d MiB, and %d MiB are read", name, tap.peakHeap>>20, tap.readSize>>20)
		}
	}
}

// sendLargeResponses fills tileCount tiles with one call each, whose response has 16 MB.
func (b *bulkTap) sendLargeResponses(g *grpcSession, tileCount int) {
	const frameCount, frameSize = 1000, 1 << 14
	for range tileCount {
		id := g.sendRequest("Get", encodedKey)
		g.startResponse(id)
		g.framers[toClient].WriteData(id, false, binary.BigEndian.AppendUint32([]byte{0}, frameCount*frameSize))
		g.flushFrames(toClient)
		g.framers[toClient].WriteData(id, false, bytes.Repeat([]byte{0xff}, frameSize))
		b.sendBulk(g.session, toClient, string(g.pending[toClient].Next(2*frameSize)), frameCount)
		g.writeHeaders(toClient, id, true, "grpc-status", "0", "grpc-message", "")
		g.flushFrames(toClient)
	}
}

func TestUnnamedStatusCostsNoMoreOnLongerGRPCConnection(t *testing.T) {
	var readSizes []int
	for _, tileCount := range []int{20, 40} {
		tap := newBulkTap(t, grpcPort)
		g := newOldGRPCSession(tap.newSession(0, 1, 1))
		g.nextID = 101
		tap.sendLargeResponses(g, tileCount)
		g.sendStatus(g.sendRequest("Get", encodedKey), 5)
		result := tap.decodeAt(g.now)
		if !slices.ContainsFunc(result.Events, func(event wire.Event) bool { return event.Failure }) || tap.peakHeap > maxReplayHeap {
			t.Errorf("%d tiles: the heap reaches %d MiB for the events %+v, expected a failure", tileCount, tap.peakHeap>>20, result.Events)
		}
		readSizes = append(readSizes, tap.readSize)
	}
	if readSizes[1] > readSizes[0]*11/10 {
		t.Errorf("the replays read %v bytes, expected equal sizes", readSizes)
	}
}

func TestCloseBeyondTheReplayBudgetStatesItsDoubt(t *testing.T) {
	for tileCount, expectedCauseCount := range map[int]int{10: 0, 40: 1} {
		tap := newBulkTap(t, grpcPort)
		g := newGRPCSession(tap.newSession(0, 1, 1))
		g.sendRequest("Get", encodedKey)
		tap.sendLargeResponses(g, tileCount)
		g.closeConnection(toClient)
		result := tap.decodeAt(g.now)
		isAborted := slices.ContainsFunc(result.Events, func(event wire.Event) bool { return event.ConnectionError == wire.ConnectionAborted })
		if len(result.Causes) != expectedCauseCount || isAborted != (expectedCauseCount == 0) || tap.peakHeap > maxReplayHeap {
			t.Errorf("%d tiles: aborted is %t with the causes %q, and the heap reaches %d MiB", tileCount, isAborted, result.Causes, tap.peakHeap>>20)
		}
	}
}

func TestSmallConnectionDoesNotKeepTheTilesOfLargeOneAlive(t *testing.T) {
	tap := newBulkTap(t, httpPort)
	small, large := tap.newSession(0, 1, 1), tap.newSession(0, 1, 1)
	large.ports[toServer]++
	small.sendCall(1)
	for range 50 {
		small.now = large.now
		small.sendSegment(toServer, packet.ACK, "")
		tap.sendBulk(large, toServer, strings.Repeat("a", bulkSegmentSize), 300)
	}
	small.advanceTime(time.Second)
	small.sendReply(1)
	if replies := tap.decodeAt(small.now).Events; len(replies) != 1 || replies[0].CallID != clientPort<<32|1 || tap.peakHeap > maxReplayHeap {
		t.Errorf("the heap reaches %d MiB for the replies %+v, expected that of the call", tap.peakHeap>>20, replies)
	}
}

func TestEndOfLargeResponseDecidesItsOutcome(t *testing.T) {
	const segmentsPerTile, tileCount = 300, 20
	chunk := fmt.Sprintf("%x\r\n%s\r\n", bulkSegmentSize-8, strings.Repeat("a", bulkSegmentSize-8))
	for _, test := range []struct {
		header, end string
		isAborted   bool
	}{
		{fmt.Sprint("Content-Length: ", segmentsPerTile*tileCount*bulkSegmentSize), "", false},
		{"Content-Length: 500000000", "", true},
		{"Transfer-Encoding: chunked", "0\r\n\r\n", false},
		{"Transfer-Encoding: chunked", "", true},
	} {
		tap := newBulkTap(t, httpPort)
		s := tap.newSession(0, 1, 1)
		s.openConnection()
		s.sendCall(1)
		s.sendPayload(toClient, "HTTP/1.1 200 OK\r\n"+test.header+"\r\n\r\n")
		for range tileCount {
			tap.sendBulk(s, toClient, chunk, segmentsPerTile)
		}
		s.sendPayload(toClient, test.end)
		s.closeConnection(toClient)
		head := tap.decodeAt(0)
		events := slices.Concat(head.Events, tap.decodeAt(s.now).Events)
		isAborted := slices.ContainsFunc(events, func(event wire.Event) bool { return event.ConnectionError == wire.ConnectionAborted })
		if len(events) != 2 || isAborted != test.isAborted || len(head.Causes) > 0 || tap.peakHeap > maxReplayHeap {
			t.Errorf("%+v: %d events, aborted is %t, the causes are %q, and the heap reaches %d MiB", test, len(events), isAborted, head.Causes, tap.peakHeap>>20)
		}
	}
}
