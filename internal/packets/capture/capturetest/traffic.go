package capturetest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/packets/packet"
)

// StartTime is a whole second, just before the first packet of GenerateTraffic.
const StartTime = int64(1_800_000_000e9)

// BuildFrame serializes an Ethernet frame, and computes its lengths and checksums.
func BuildFrame(t testing.TB, stack ...gopacket.SerializableLayer) packet.Frame {
	var network gopacket.NetworkLayer
	for _, layer := range stack {
		switch layer := layer.(type) {
		case gopacket.NetworkLayer:
			network = layer
		case interface {
			SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
		}:
			_ = layer.SetNetworkLayerForChecksum(network) // SerializeLayers reports a missing network layer
		}
	}
	buffer := gopacket.NewSerializeBuffer()
	if err := gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, stack...); err != nil {
		t.Fatal(err)
	}
	return packet.Frame{
		Time:     StartTime,
		Data:     bytes.Clone(buffer.Bytes()),
		Length:   uint32(len(buffer.Bytes())),
		LinkType: packet.LinkEthernet,
	}
}

// NewEthernet returns the header of a frame between two hosts that are identified by a number.
func NewEthernet(source, destination byte, etherType layers.EthernetType) *layers.Ethernet {
	return &layers.Ethernet{
		SrcMAC:       net.HardwareAddr{2, 0, 0, 0, 0, source},
		DstMAC:       net.HardwareAddr{2, 0, 0, 0, 0, destination},
		EthernetType: etherType,
	}
}

// NewIPv4 returns the header of a packet between two hosts that are identified by a number.
func NewIPv4(source, destination byte, protocol layers.IPProtocol) *layers.IPv4 {
	return &layers.IPv4{
		Version:  4,
		TTL:      64,
		Protocol: protocol,
		SrcIP:    net.IP{198, 51, 100, source},
		DstIP:    net.IP{198, 51, 100, destination},
	}
}

type endpoint struct {
	host                                               byte
	port, ipID                                         uint16
	sequence, timestampOffset, messageCount, timestamp uint32
}

// GenerateTraffic returns what host 1 captures of 40 TCP connections with Poisson arrivals: small binary
// messages, and 15% pure acknowledgements.
func GenerateTraffic(t testing.TB, packetCount int, packetsPerSecond float64) []packet.Frame {
	random := rand.New(rand.NewPCG(1, 1))
	var endpoints [2 * 40]endpoint
	for index := range endpoints {
		endpoints[index] = endpoint{
			host:            1,
			port:            7000,
			ipID:            uint16(random.Uint32()),
			sequence:        random.Uint32(),
			timestampOffset: random.Uint32(),
			messageCount:    random.Uint32(),
			timestamp:       0,
		}
		if index%2 == 1 {
			endpoints[index].host = byte(2 + index/4)
			endpoints[index].port = uint16(32768 + random.IntN(28000))
		}
	}
	frames, time := make([]packet.Frame, packetCount), StartTime
	for index := range frames {
		time += 1 + int64(random.ExpFloat64()*1e9/packetsPerSecond)
		senderIndex := random.IntN(len(endpoints))
		sender, receiver := &endpoints[senderIndex], &endpoints[senderIndex^1]
		var payload []byte
		if random.IntN(100) >= 15 {
			payload = sender.buildMessage(receiver, random)
		}
		frames[index] = sender.buildSegment(t, receiver, time, payload)
	}
	return frames
}

// buildMessage returns a 20-byte header and a body of 12 to 60 bytes, a quarter of them random.
func (e *endpoint) buildMessage(receiver *endpoint, random *rand.Rand) []byte {
	messageType := (int(e.port) + random.IntN(3)*4) % 13
	bodySize := 12 + 4*(messageType*7%13)
	message := make([]byte, 20+bodySize)
	copy(message, []byte{'K', 'M', 0, byte(len(message)), 0, byte(messageType), 0, e.host, 0, receiver.host})
	e.messageCount++
	for index, value := range []uint32{e.messageCount + e.timestampOffset, e.messageCount, random.Uint32N(400), random.Uint32N(200)} {
		binary.BigEndian.PutUint32(message[12+4*index:], value)
	}
	for index := len(message) - bodySize/4; index < len(message); index++ {
		message[index] = byte(random.Uint32())
	}
	return message
}

func (e *endpoint) buildSegment(t testing.TB, receiver *endpoint, time int64, payload []byte) packet.Frame {
	milliseconds := uint32(time / 1e6)
	timestamps := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, milliseconds+e.timestampOffset), receiver.timestamp)
	ip := NewIPv4(e.host, receiver.host, layers.IPProtocolTCP)
	ip.Id = e.ipID
	frame := BuildFrame(t, NewEthernet(e.host, receiver.host, layers.EthernetTypeIPv4), ip, &layers.TCP{
		SrcPort: layers.TCPPort(e.port), DstPort: layers.TCPPort(receiver.port), Seq: e.sequence, Ack: receiver.sequence,
		ACK: true, PSH: len(payload) > 0, Window: 502,
		Options: []layers.TCPOption{
			{OptionType: layers.TCPOptionKindNop}, {OptionType: layers.TCPOptionKindNop},
			{OptionType: layers.TCPOptionKindTimestamps, OptionData: timestamps},
		},
	}, gopacket.Payload(payload))
	e.ipID++
	e.sequence += uint32(len(payload))
	e.timestamp = milliseconds + e.timestampOffset
	frame.Time = time
	return frame
}
