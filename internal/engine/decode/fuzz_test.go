package decode

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// fuzzConnection sends two byte strings in opposite directions. Each three bytes of schedule give one
// packet: its direction and delay, its size, and its distance from the previous one.
func fuzzConnection(f *testing.F, port uint16, inbound, outbound []byte) {
	template := newServerTap(f, port)
	f.Add(inbound, outbound, []byte{0, byte(len(inbound)), 0, 1, byte(len(outbound)), 0})
	f.Add(inbound, outbound, []byte{0, 12, 0, 201, 20, 0, 100, 40, 250, 1, 90, 3})
	f.Fuzz(func(t *testing.T, inbound, outbound, schedule []byte) {
		tap := &serverTap{TB: t, decoder: template.decoder, port: port}
		var now time.Duration
		var positions [2]int
		for schedule = schedule[:min(len(schedule), 90)]; len(schedule) >= 3; schedule = schedule[3:] {
			direction := flow.Direction(schedule[0] & 1)
			data := [2][]byte{inbound, outbound}[direction]
			start := min(max(0, positions[direction]+int(int8(schedule[2]))), len(data))
			now = now + time.Duration(schedule[0])*millisecond
			positions[direction] = min(start+int(schedule[1]), len(data))
			tap.addPacket(now, direction, uint32(start), uint32(positions[direction.Reverse()]), data[start:positions[direction]])
		}
		result := tap.decodeAll()
		for _, event := range result.Events {
			if event.EffectiveTime < event.Time || event.Kind == wire.UnknownKind {
				t.Errorf("invalid event %+v", event)
			}
		}
		for _, hole := range result.Holes {
			if hole.GetLength() == 0 || hole.Span.IsEmpty() {
				t.Errorf("invalid hole %+v", hole)
			}
		}
	})
}

var twoReports = slices.Concat(encodeReport(1, []byte("123456789")), encodeReport(2, nil))

func FuzzBinaryStream(f *testing.F)       { fuzzConnection(f, streamPort, twoReports, twoReports) }
func FuzzStreamWithoutMagic(f *testing.F) { fuzzConnection(f, noMagicPort, twoReports, twoReports) }
func FuzzBinaryDatagrams(f *testing.F)    { fuzzConnection(f, datagramPort, twoReports, twoReports) }

func FuzzHTTP(f *testing.F) {
	requests := "POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\nHEAD /b?c=d HTTP/1.1\r\n\r\n"
	fuzzConnection(f, httpPort, []byte(requests),
		slices.Concat([]byte("HTTP/1.1 100 Continue\r\n\r\n"), encodeResponse(1), encodeResponse(2)))
}

func FuzzRaSTA(f *testing.F) {
	fuzzConnection(f, rastaPort, encodePDU(flow.Inbound, dataPDU, 1, 0, 1, 1), encodePDU(flow.Outbound, dataPDU, 1, 1, 2))
}

func FuzzUnmarshalPackets(f *testing.F) {
	tap := newServerTap(f, streamPort)
	tap.addPacket(0, flow.Inbound, 1, 2, twoReports)
	seed, _ := tap.parseFrames(tap.frames).AppendBinary(nil)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second flow.Packets
		if first.DecodeBinary(data) != nil {
			return
		}
		encoded, _ := first.AppendBinary(nil)
		err := second.DecodeBinary(encoded)
		if again, _ := second.AppendBinary(nil); err != nil || !bytes.Equal(again, encoded) {
			t.Errorf("round trip changed %x to %x; error: %v", encoded, again, err)
		}
	})
}

// FuzzTCPFlags sends arbitrary flags and numbers. Each four bytes of schedule give one segment: its direction,
// VLAN and delay, its flags, a jump of its sequence number, and its payload.
func FuzzTCPFlags(f *testing.F) {
	templates := [2]*serverTap{newServerTap(f, httpPort), newServerTap(f, streamPort)}
	f.Add(uint8(0), []byte{0, 2, 0, 0, 1, 18, 0, 0, 0, 16, 0, 1, 101, 17, 0, 0})
	f.Add(uint8(1), []byte{0, 2, 0, 0, 201, 20, 0, 0, 2, 2, 9, 0, 3, 16, 0, 3, 0, 0, 0, 5})
	payloads := []string{"", string(encodeRequest(1)), string(encodeResponse(1)), "KM\x00\x0a\x14\x02\x01\x00\x02\x00", "K"}
	f.Fuzz(func(t *testing.T, protocolIndex uint8, schedule []byte) {
		template := templates[protocolIndex%2]
		tap := &serverTap{TB: t, decoder: template.decoder, port: template.port}
		s := tap.newSession(0, 1000, 2000)
		for step := range slices.Chunk(schedule[:min(len(schedule), 120)&^3], 4) {
			direction := flow.Direction(step[0] & 1)
			s.vlans[0] = uint16(step[0] & 2)
			s.advanceTime(time.Duration(step[0]>>2) * 10 * millisecond)
			s.next[direction] += uint32(int8(step[2])) << (step[3] / 16 * 2)
			if index := int(step[3] % 16); index < len(payloads) {
				s.sendSegment(direction, packet.Flags(step[1]), payloads[index])
			} else {
				s.sendUnreachable()
			}
		}
		tap.host = deployment.HostIndex(protocolIndex / 2 % 2)
		for _, event := range tap.decodeAll().Events {
			if event.EffectiveTime < event.Time || event.Kind == wire.UnknownKind {
				t.Errorf("invalid event %+v", event)
			}
		}
	})
}
