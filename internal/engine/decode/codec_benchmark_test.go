package decode

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

// BenchmarkHTTP decodes 2 s of 40 clients, each of which makes 100 requests a second.
func BenchmarkHTTP(b *testing.B) {
	const request = "GET /%d HTTP/1.1\r\nHost: timetable\r\nUser-Agent: Go-http-client/1.1\r\nAccept: */*\r\nAccept-Encoding: gzip\r\n\r\n"
	response := "HTTP/1.1 200 OK\r\nServer: nginx\r\nDate: Fri, 08 Jan 2027 00:00:00 GMT\r\n" +
		"Content-Type: application/json\r\nContent-Length: 300\r\n\r\n" +
		strings.Repeat("x", 300)
	for _, requestsPerConnection := range []int{200, 1} {
		tap := newServerTap(b, httpPort)
		var s *session
		for number := range 40 * 200 {
			if number%requestsPerConnection == 0 {
				s = tap.newSession(time.Duration(number%200)*10*millisecond, uint32(number)<<16, 1)
				s.ports[toServer] += uint16(number)
				s.openConnection()
			}
			s.sendPayload(toServer, fmt.Sprintf(request, number))
			s.advanceTime(5 * millisecond)
			s.sendPayload(toClient, response)
			s.advanceTime(5 * millisecond)
			if (number+1)%requestsPerConnection == 0 {
				s.closeConnection(toClient)
			}
		}
		measureDecoding(b, tap, fmt.Sprint("requests-per-connection=", requestsPerConnection), 40*200*2)
	}
}

// BenchmarkRaSTA decodes 10 s of one connection with 100 commands a second, on two channels.
func BenchmarkRaSTA(b *testing.B) {
	const (
		command      = 1
		status       = 2
		commandCount = 1000
	)
	tap := newServerTap(b, rastaPort)
	for index := range uint32(commandCount) {
		for channel := range time.Duration(2) {
			at := time.Duration(index)*10*millisecond + channel*time.Microsecond
			tap.addPacket(at, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, index, 499+index, command))
			tap.addPacket(at+5*millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, 500+index, index, status))
		}
	}
	measureDecoding(b, tap, "commands", 2*commandCount)
}

// measureDecoding times DecodeTile on the frames of tap, which hold messageCount messages.
func measureDecoding(b *testing.B, tap *serverTap, name string, messageCount int) {
	capture.SortPackets(tap.frames)
	windows, tiles := map[timeline.Tile][]capture.Packet{}, map[timeline.Tile]*flow.Packets{}
	for _, frame := range tap.frames {
		windows[timeline.TileAt(frame.Time)] = append(windows[timeline.TileAt(frame.Time)], frame)
	}
	for tile, frames := range windows {
		tiles[tile] = tap.parseFrames(frames)
	}
	empty := &flow.Packets{}
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			for tile := range tiles {
				tap.decoder.DecodeTile(0, tile, func(tile timeline.Tile) *flow.Packets { return cmp.Or(tiles[tile], empty) })
			}
		}
		capturetest.ReportPacketRate(b, len(tap.frames))
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*messageCount), "ns/message")
	})
}
