package decode

import (
	"encoding/binary"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// The ports of testdata/protocol.yaml.
const (
	streamPort   = 7000
	noMagicPort  = 7001
	datagramPort = 7002
	unframedPort = 7003
	httpPort     = 80
	jsonPort     = 81
	opaquePort   = 6379
	grpcPort     = 9000
	rastaPort    = 8888
	clientPort   = 40000
)

// serverTap builds the capture of host 0, which has one connection from host 1.
type serverTap struct {
	testing.TB
	decoder  *Decoder
	host     deployment.HostIndex // whose tap decodes the frames
	port     uint16
	vlan     uint16 // of the frames of addPacket; 0 is untagged
	frames   []capture.Packet
	hasDrops bool // in every tile with a frame
}

func newServerTap(t testing.TB, port uint16) *serverTap {
	var ports []uint16
	if port == httpPort || port == jsonPort || port == opaquePort || port == grpcPort {
		ports = []uint16{port}
	}
	description, err := protocol.Load("testdata/protocol.yaml")
	testutil.NoError(t, err)
	site := &deployment.Deployment{}
	for i, name := range []string{"server", "client"} {
		address, _ := netip.AddrFromSlice(capturetest.NewIPv4(byte(i+1), 0, 0).SrcIP)
		site.Hosts = append(site.Hosts, deployment.Host{Name: name, Addresses: []netip.Addr{address.Unmap()}})
		site.Components = append(site.Components, deployment.Component{ID: uint64(i + 1), Name: name, Host: name, Ports: ports})
	}
	return &serverTap{TB: t, decoder: NewDecoder(description, site), port: port}
}

// addPacket captures a packet. UDP ignores sequence and acknowledgement.
func (s *serverTap) addPacket(at time.Duration, direction flow.Direction, sequence, acknowledgement uint32, payload []byte) {
	hosts, ports := [2]byte{2, 1}, [2]uint16{clientPort, s.port}
	source, destination := ports[direction], ports[direction.Reverse()]
	var transport gopacket.SerializableLayer = &layers.TCP{
		SrcPort: layers.TCPPort(source),
		DstPort: layers.TCPPort(destination),
		Seq:     sequence,
		Ack:     acknowledgement,
		ACK:     true,
	}
	network := capturetest.NewIPv4(hosts[direction], hosts[direction.Reverse()], layers.IPProtocolTCP)
	if s.port == datagramPort || s.port == unframedPort || s.port == rastaPort {
		transport = &layers.UDP{SrcPort: layers.UDPPort(source), DstPort: layers.UDPPort(destination)}
		network.Protocol = layers.IPProtocolUDP
	}
	link := []gopacket.SerializableLayer{capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4)}
	if s.vlan != 0 {
		link = []gopacket.SerializableLayer{
			capturetest.NewEthernet(1, 2, layers.EthernetTypeDot1Q),
			&layers.Dot1Q{VLANIdentifier: s.vlan, Type: layers.EthernetTypeIPv4},
		}
	}
	frame := capturetest.BuildFrame(s, append(link, network, transport, gopacket.Payload(payload))...)
	frame.Time = capturetest.StartTime + int64(at)
	s.frames = append(s.frames, frame)
}

func (s *serverTap) parseFrames(frames packet.Frames) *flow.Packets {
	packets, err := s.decoder.ParseWindow(s.host, capture.Window{Frames: frames})
	testutil.NoError(s, err)
	return packets
}

// decodeAll returns the concatenated results of the tiles that hold packets.
func (s *serverTap) decodeAll() (all Tap) {
	capture.SortPackets(s.frames)
	windows := map[timeline.Tile][]capture.Packet{}
	var tiles []timeline.Tile
	for _, frame := range s.frames {
		tile := timeline.TileAt(frame.Time)
		windows[tile] = append(windows[tile], frame)
		if len(windows[tile]) == 1 {
			tiles = append(tiles, tile)
		}
	}
	parsed := map[timeline.Tile]*flow.Packets{}
	read := func(tile timeline.Tile) *flow.Packets {
		if windows[tile] == nil {
			return &flow.Packets{}
		}
		if parsed[tile] == nil {
			parsed[tile] = s.parseFrames(windows[tile])
			if s.hasDrops {
				parsed[tile].Drops = []timeline.Range{tile.Range()}
			}
		}
		return parsed[tile]
	}
	filter := func(tile timeline.Tile, hash packet.PortHash) bool {
		return flow.SummarizeTile(read(tile)).Excludes(hash)
	}
	for _, tile := range tiles {
		tap := s.decoder.DecodeFilteredTile(s.host, tile, read, filter, nil)
		s.checkDecodeAlone(tile, read(tile), tap)
		all.Events = append(all.Events, tap.Events...)
		all.Holes = append(all.Holes, tap.Holes...)
		all.Signals = append(all.Signals, tap.Signals...)
		all.Causes = append(all.Causes, tap.Causes...)
		all.UndecodedByteCount += tap.UndecodedByteCount
		all.UnknownComponentCount += tap.UnknownComponentCount
		for _, event := range tap.Events {
			if !tile.Range().Contains(event.Time) {
				s.Fatalf("tile %d holds %+v", tile, event)
			}
		}
	}
	return all
}

// checkDecodeAlone checks that DecodeAlone gives the events of tap, unless a connection needs context.
func (s *serverTap) checkDecodeAlone(tile timeline.Tile, packets *flow.Packets, tap *Tap) {
	if alone := s.decoder.DecodeAlone(s.host, tile, packets); len(tap.ContextFlows) == 0 && !reflect.DeepEqual(alone, tap.Events) {
		s.Fatalf("tile %d alone gives %+v, expected %+v", tile, alone, tap.Events)
	}
}

// encodeReport returns a message from the client. number is its call id and its sequence number.
func encodeReport(number int, body []byte) []byte {
	header := binary.BigEndian.AppendUint16([]byte("KM"), uint16(10+len(body)))
	return append(append(header, 1, 2, 1, byte(number>>8), byte(number), byte(number)), body...)
}

func listCallIDs(tap Tap) (ids []int) {
	for _, event := range tap.Events {
		ids = append(ids, int(event.CallID))
	}
	return ids
}
