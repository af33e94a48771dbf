package decode

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// ipStart is the offset of the IP header in an untagged Ethernet frame.
const ipStart = 14

func TestLateDatagramCopiesAreOneMessage(t *testing.T) {
	for _, delay := range []time.Duration{3 * millisecond, 260 * millisecond, 700 * millisecond} {
		tap := newServerTap(t, unframedPort)
		const datagramCount = 300
		for number := range datagramCount {
			at := time.Duration(number/100)*200*millisecond + time.Duration(number)*10*time.Microsecond
			tap.addPacket(at, flow.Inbound, 0, 0, encodeReport(100+number, nil))
			tap.addPacket(at+delay, flow.Inbound, 0, 0, encodeReport(100+number, nil))
		}
		if result := tap.decodeAll(); len(result.Events) != datagramCount || len(result.Holes) > 0 {
			t.Errorf("delay %v: %d messages and %d holes, expected %d and 0", delay, len(result.Events), len(result.Holes), datagramCount)
		}
	}
}

func TestLateSYNCopyOpensNoConnection(t *testing.T) {
	for _, delay := range []time.Duration{5 * millisecond, 30 * millisecond} {
		for _, direction := range []flow.Direction{toServer, toClient} {
			// withCopies repeats each frame of direction after delay.
			withCopies := func(script func(*session)) func(*session) {
				return func(s *session) {
					script(s)
					for _, frame := range slices.Clone(s.tap.frames) {
						var parsed packet.Packet
						if new(packet.Parser).Parse(&frame, &parsed); parsed.Source.Port() == s.ports[direction] {
							frame.Time += int64(delay)
							s.tap.frames = append(s.tap.frames, frame)
						}
					}
				}
			}
			for _, port := range []uint16{httpPort, streamPort} {
				checkConnectionCases(t, port, []connectionCase{
					{"open connection", "call:reply", withCopies(newExchange(func(*session) {}))},
					{"closed connection", "call:reply", withCopies(newExchange(func(s *session) { s.closeConnection(toServer) }))},
				})
			}
		}
	}
}

func TestEqualConnectionsOnTwoVLANsAreNotUnderstood(t *testing.T) {
	tap := newServerTap(t, streamPort)
	for index := range 2 {
		s := tap.newSession(time.Duration(index)*millisecond, 1, 2)
		s.vlans = []uint16{uint16(10 + index)}
		s.openConnection()
		s.advanceTime(time.Second)
		s.sendCall(index)
	}
	if result := tap.decodeAll(); len(result.Events) < 2 && len(result.Causes) == 0 {
		t.Errorf("%d of 2 calls, and no cause", len(result.Events))
	}
}

func TestFragmentsInTwoTilesAreOneDatagram(t *testing.T) {
	tap := newServerTap(t, datagramPort)
	tap.addPacket(200*millisecond, flow.Inbound, 0, 0, encodeReport(1, nil))
	tap.addPacket(260*millisecond, flow.Inbound, 0, 0, encodeReport(3, nil))
	tap.addPacket(0, flow.Inbound, 0, 0, encodeReport(2, make([]byte, 2000)))
	datagram := tap.frames[2].Data[ipStart+packet.IPv4HeaderSize:]
	tap.frames = tap.frames[:2]
	const fragmentSize = 1480
	for index, part := range slices.Collect(slices.Chunk(datagram, fragmentSize)) {
		network := capturetest.NewIPv4(2, 1, layers.IPProtocolUDP)
		network.FragOffset, network.Flags = uint16(index*fragmentSize/8), []layers.IPv4Flag{layers.IPv4MoreFragments, 0}[index]
		frame := capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network, gopacket.Payload(part))
		frame.Time = capturetest.StartTime + int64(250*millisecond) + int64(index) - 1
		tap.frames = append(tap.frames, frame)
	}
	if result := tap.decodeAll(); !slices.Equal(listCallIDs(result), []int{1, 2, 3}) || len(result.Holes) > 0 {
		t.Errorf("messages %v and %d holes, expected [1 2 3] and none", listCallIDs(result), len(result.Holes))
	}
}

func TestSubnetBroadcastBelongsToItsReceiver(t *testing.T) {
	tap := newServerTap(t, datagramPort)
	tap.addPacket(0, flow.Inbound, 0, 0, encodeReport(1, nil))
	const lastOctetOffset = ipStart + 19
	copy(tap.frames[0].Data, bytes.Repeat([]byte{0xff}, 6))
	tap.frames[0].Data[lastOctetOffset] = 127
	if actual := listCallIDs(tap.decodeAll()); len(actual) != 1 {
		t.Errorf("messages %v, expected one", actual)
	}
}

func TestSlicedFrameIsACutPacket(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		tap := newServerTap(t, streamPort)
		tap.addPacket(0, flow.Inbound, 0, 1, encodeReport(1, make([]byte, 300)))
		frame := &tap.frames[0]
		frame.Data, frame.Length = frame.Data[:128], 128
		if isCorrupt {
			binary.BigEndian.PutUint16(frame.Data[ipStart+10:], 1) // the checksum
		}
		if cutCount := tap.parseFrames(tap.frames).CutPacketCount; (cutCount == 0) != isCorrupt {
			t.Errorf("corrupt: %t: %d cut packets", isCorrupt, cutCount)
		}
	}
}

func TestTextsThatAreNotUTF8StayDifferent(t *testing.T) {
	tap := newServerTap(t, streamPort)
	for number, label := range []string{"M\xfc1\x00\x00\x00", "M\xf61\x00\x00\x00"} {
		tap.addPacket(0, flow.Inbound, uint32(19*number), 1, encodeReport(number, []byte("abc"+label)))
	}
	events := tap.decodeAll().Events
	expected := wire.NewTextValue(`M\xfc1`)
	if !slices.Contains(events[0].Fields, expected) || slices.Contains(events[1].Fields, expected) || wire.NewTextValue("M\xfc1") != expected {
		t.Errorf("fields %v and %v, expected %v only in the first", events[0].Fields, events[1].Fields, expected)
	}
}

func TestQueryValueMayHoldASemicolon(t *testing.T) {
	described := protocol.Protocol{
		Codec:    protocol.HTTP1,
		Messages: []protocol.Message{{Kind: wire.KindCall, Fields: []protocol.Field{{Name: "route", Query: "route"}}}},
	}
	for target, expected := range map[string]string{"/?a=1&route=2;5": "2;5", "/?route=2%": "2%", "/?route=2%3B5+6&route=1": "2;5 6"} {
		var matcher protocol.RequestMatcher
		if matcher.MatchRequest(&described, []byte("GET"), target); len(matcher.Fields) != 1 || matcher.Fields[0].Text != expected {
			t.Errorf("%s: fields %v, expected %q", target, matcher.Fields, expected)
		}
	}
}

func TestRetransmissionAfterAnyPauseIsOneMessage(t *testing.T) {
	tap := newServerTap(t, streamPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	s.sendAgain(toServer, packet.ACK, s.encodeCall(1))
	s.advanceTime(130 * time.Second)
	s.sendCall(1)
	actual := describeExchanges(tap.decodeAll())
	testutil.ExpectFailure(t, "6.6", func(t testing.TB) {
		if actual != "call" {
			t.Errorf("result is %q, expected one call", actual)
		}
	})
}

func TestResponseAfterTheLongestActivationHasItsCall(t *testing.T) {
	tap := newServerTap(t, httpPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	s.sendCall(1)
	s.advanceTime(45 * time.Second)
	s.sendReply(1)
	actual := describeExchanges(tap.decodeAll())
	if actual != "call:reply" {
		t.Errorf("result is %q, expected an answered call", actual)
	}
	tap.decoder.MaxReplyDelay = int64(time.Minute)
	if actual := describeExchanges(tap.decodeAll()); actual != "call:reply" {
		t.Errorf("result is %q with a MaxReplyDelay of 1m, expected an answered call", actual)
	}
}
