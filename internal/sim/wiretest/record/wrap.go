package record

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/sim/wiretest/execution"
)

// wrapSequences renumbers one TCP stream of packets, so that its sequence numbers wrap at a random byte. The kernel's initial
// numbers practically never do.
func wrapSequences(packets []execution.Packet, random *rand.Rand) error {
	type ports [2]layers.TCPPort // each connection of an execution has its own
	parsed := make([]gopacket.Packet, len(packets))
	firsts, lengths, shifts := map[ports]uint32{}, map[ports]uint32{}, map[ports]uint32{}
	var streams []ports // that of each segment with a payload
	for index := range packets {
		parsed[index] = gopacket.NewPacket(packets[index].Frame, layers.LayerTypeEthernet, gopacket.Default)
		tcp, isTCP := parsed[index].TransportLayer().(*layers.TCP)
		if !isTCP {
			continue
		}
		stream := ports{tcp.SrcPort, tcp.DstPort}
		if tcp.SYN {
			firsts[stream] = tcp.Seq
		} else if len(tcp.Payload) > 0 {
			streams = append(streams, stream)
			lengths[stream] = max(lengths[stream], tcp.Seq-firsts[stream]+uint32(len(tcp.Payload)))
		}
	}
	if len(streams) > 0 {
		stream := streams[random.IntN(len(streams))]
		shifts[stream] = -firsts[stream] - 1 - random.Uint32N(lengths[stream])
	}
	for index, packet := range parsed {
		tcp, isTCP := packet.TransportLayer().(*layers.TCP)
		if !isTCP {
			continue
		}
		reverseShift := shifts[ports{tcp.DstPort, tcp.SrcPort}]
		if tcp.Seq != 0 { // the refusal of a SYN has no number
			tcp.Seq += shifts[ports{tcp.SrcPort, tcp.DstPort}]
		}
		if tcp.ACK {
			tcp.Ack += reverseShift
		}
		for _, option := range tcp.Options {
			for edges := option.OptionData; option.OptionType == layers.TCPOptionKindSACK && len(edges) > 0; edges = edges[4:] {
				binary.BigEndian.PutUint32(edges, binary.BigEndian.Uint32(edges)+reverseShift)
			}
		}
		buffer := gopacket.NewSerializeBuffer()
		if err := tcp.SetNetworkLayerForChecksum(packet.NetworkLayer()); err != nil {
			return err
		}
		if err := gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{ComputeChecksums: true}, tcp, gopacket.Payload(tcp.Payload)); err != nil {
			return err
		}
		copy(packets[index].Frame[len(packet.LinkLayer().LayerContents())+len(packet.NetworkLayer().LayerContents()):], buffer.Bytes())
	}
	return nil
}
