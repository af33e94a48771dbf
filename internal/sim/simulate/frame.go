package simulate

import (
	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/tcp"
)

// frameEncoder builds padded Ethernet frames with valid checksums.
type frameEncoder struct {
	ethernet layers.Ethernet
	ip       layers.IPv4
	tcp      layers.TCP
	udp      layers.UDP
	payload  gopacket.Payload
	buffer   gopacket.SerializeBuffer
}

type transportLayer interface {
	gopacket.SerializableLayer
	SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
}

func newFrameEncoder() *frameEncoder {
	// Each hardware address is locally administered, and shares its last four bytes with the IP address.
	source, destination := []byte{2, 0, 0, 0, 0, 0}, []byte{2, 0, 0, 0, 0, 0}
	return &frameEncoder{
		ethernet: layers.Ethernet{SrcMAC: source, DstMAC: destination, EthernetType: layers.EthernetTypeIPv4},
		ip:       layers.IPv4{Version: 4, TTL: 64, Flags: layers.IPv4DontFragment, SrcIP: source[2:], DstIP: destination[2:]},
		buffer:   gopacket.NewSerializeBuffer(),
	}
}

// encodeFrame returns a frame that is valid until the next call.
func (e *frameEncoder) encodeFrame(p *packet) ([]byte, error) {
	source, destination := p.flow.Source.Addr().As4(), p.flow.Destination.Addr().As4()
	copy(e.ip.SrcIP, source[:])
	copy(e.ip.DstIP, destination[:])
	e.ip.Id, e.payload = p.id, p.payload
	transport := e.fillTransport(p)
	if err := transport.SetNetworkLayerForChecksum(&e.ip); err != nil {
		return nil, err
	}
	options := gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}
	err := gopacket.SerializeLayers(e.buffer, options, &e.ethernet, &e.ip, transport, &e.payload)
	return e.buffer.Bytes(), err
}

func (e *frameEncoder) fillTransport(p *packet) transportLayer {
	source, destination := p.flow.Source.Port(), p.flow.Destination.Port()
	if p.flow.Transport == app.UDP {
		e.ip.Protocol = layers.IPProtocolUDP
		e.udp.SrcPort, e.udp.DstPort = layers.UDPPort(source), layers.UDPPort(destination)
		return &e.udp
	}
	e.ip.Protocol = layers.IPProtocolTCP
	e.tcp.SrcPort, e.tcp.DstPort = layers.TCPPort(source), layers.TCPPort(destination)
	e.tcp.Seq, e.tcp.Ack, e.tcp.Window = p.sequence, p.acknowledgment, p.window
	e.tcp.SYN = p.flags&tcp.SYN != 0
	e.tcp.ACK = p.flags&tcp.ACK != 0
	e.tcp.RST = p.flags&tcp.RST != 0
	e.tcp.FIN, e.tcp.PSH = p.flags&tcp.FIN != 0, len(p.payload) > 0
	return &e.tcp
}
