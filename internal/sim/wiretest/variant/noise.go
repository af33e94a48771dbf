package variant

import (
	"net"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/wiretest/execution"
)

// NoiseAddress is the source of all unrelated packets.
const NoiseAddress = "198.51.100.9"

const (
	// Unrelated traffic above maxSteadyNoiseRate lasts only for busyMargin around the execution, which bounds its cost.
	maxSteadyNoiseRate = 100
	busyMargin         = 3 * time.Second
)

// noiseFrames has the unrelated packet of each host, by Tap.IsNoiseDescribed.
var noiseFrames = func() (frames [execution.HostCount]map[bool][]byte) {
	for host := range execution.HostCount {
		frames[host] = map[bool][]byte{
			false: encodeNoise(host, layers.IPProtocolUDP, &layers.UDP{SrcPort: 514, DstPort: 514}),
			true: encodeNoise(host, layers.IPProtocolTCP,
				&layers.TCP{SrcPort: 50000, DstPort: layers.TCPPort(host.ListenAddress(0).Port()), Seq: 1, Ack: 1, ACK: true, Window: 500}),
		}
	}
	return frames
}()

type transportLayer interface {
	gopacket.SerializableLayer
	SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
}

func encodeNoise(host execution.Host, protocol layers.IPProtocol, transport transportLayer) []byte {
	link := &layers.Ethernet{SrcMAC: net.HardwareAddr{2, 0, 0, 0, 0, 9}, DstMAC: net.HardwareAddr{2, 0, 0, 0, 0, byte(host + 1)}, EthernetType: layers.EthernetTypeIPv4}
	network := &layers.IPv4{Version: 4, TTL: 64, Protocol: protocol, SrcIP: net.ParseIP(NoiseAddress), DstIP: host.Address(0).AsSlice()}
	if err := transport.SetNetworkLayerForChecksum(network); err != nil {
		panic(err)
	}
	buffer := gopacket.NewSerializeBuffer()
	if err := gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, link, network, transport); err != nil {
		panic(err)
	}
	return buffer.Bytes()
}

// appendNoise appends the unrelated packets that the tap of host holds in span.
func (c *Captures) appendNoise(frames []packet.Frame, host execution.Host, span timeline.Range) []packet.Frame {
	tap := &c.Taps[host]
	if tap.NoiseRate == 0 {
		return frames
	}
	if span = span.Intersect(c.GetExtent()); tap.NoiseRate > maxSteadyNoiseRate {
		span = span.Intersect(c.extendActivity(busyMargin))
	}
	interval, data := int64(time.Second)/int64(tap.NoiseRate), noiseFrames[host][tap.IsNoiseDescribed]
	burst, missing := c.convertPeriod(host, tap.Burst), c.getMissingRange(host)
	for rawTime := (span.Start + interval - 1) / interval * interval; rawTime < span.End; rawTime += interval {
		if !missing.Contains(rawTime) && !(tap.BurstLosesNoise && burst.Contains(rawTime)) {
			frames = append(frames, newFrame(rawTime, data))
		}
	}
	return frames
}
