package packet

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	etherTypeERSPAN  = 0x88be
	etherTypeERSPAN3 = 0x22eb

	greHeaderSize      = 4
	greChecksumFlag    = 0x80
	greKeyFlag         = 0x20
	greSequenceFlag    = 0x10
	erspan2HeaderSize  = 8
	erspan3HeaderSize  = 12
	erspan3TrailerSize = 8 // the optional platform subheader
	erspan3IPFrameType = 2

	gtpPort        = 2152
	greInUDPPort   = 4754
	vxlanPort      = 4789
	vxlanGPEPort   = 4790
	genevePort     = 6081
	mplsInUDPPort  = 6635
	vxlanLinuxPort = 8472
	tzspPort       = 37008
)

// TunnelPorts lists the UDP destination ports on which Parser looks for a tunnel.
var TunnelPorts = []uint16{gtpPort, greInUDPPort, vxlanPort, vxlanGPEPort, genevePort, mplsInUDPPort, vxlanLinuxPort, tzspPort}

// MayBeTunnel reports whether it depends on the payload of a packet of f that Parser yields f itself.
func (f Flow) MayBeTunnel() bool {
	return f.Protocol == UDP && isTunnelPort(f.Destination.Port())
}

func isTunnelPort(port uint16) bool { return slices.Contains(TunnelPorts, port) }

// tunnelHeader describes the header of a tunnel. The zero value stands for bytes that are no such header.
type tunnelHeader struct {
	size      int    // may exceed the captured bytes
	etherType uint16 // of what follows; EtherTypeIPv4 stands for both IP versions
	network   uint32 // the identifier of the virtual network, or 0
}

func (p *Parser) parseTunnel(header tunnelHeader, rest layer, result *Packet) SkipReason {
	if len(rest.data) < header.size {
		return rest.explainShortHeader(header.size)
	}
	result.Network = result.Network.addIdentifier(header.network)
	return p.parseEtherType(header.etherType, rest.skipHeader(header.size), result)
}

func (p *Parser) parseGRE(rest layer, result *Packet) SkipReason {
	if len(rest.data) < greHeaderSize {
		return rest.explainShortHeader(greHeaderSize)
	}
	header := readGREHeader(rest.data)
	if header.etherType == 0 {
		return OtherProtocol
	}
	return p.parseTunnel(header, rest, result)
}

// readGREHeader returns the GRE header of data, together with that of ERSPAN.
func readGREHeader(data []byte) tunnelHeader {
	flags := data[0]
	size := greHeaderSize + 4*bits.OnesCount8(flags&(greChecksumFlag|greKeyFlag|greSequenceFlag))
	switch etherType := binary.BigEndian.Uint16(data[2:]); etherType {
	case etherTypeEthernet, EtherTypeIPv4, EtherTypeIPv6, etherTypeMPLS, etherTypeMPLSMulticast:
		return tunnelHeader{size: size, etherType: etherType}
	case etherTypeERSPAN:
		// Type I has no header, and is distinguished from type II by the absent sequence number.
		if flags&greSequenceFlag != 0 {
			size += erspan2HeaderSize
		}
		return tunnelHeader{size: size, etherType: etherTypeEthernet}
	case etherTypeERSPAN3:
		header := tunnelHeader{size: size + erspan3HeaderSize, etherType: etherTypeEthernet}
		if len(data) < header.size {
			return header
		}
		lastWord := binary.BigEndian.Uint16(data[header.size-2:])
		if frameType := lastWord >> 10 & 0x1f; frameType == erspan3IPFrameType {
			header.etherType = EtherTypeIPv4
		}
		if lastWord&1 != 0 {
			header.size += erspan3TrailerSize
		}
		return header
	}
	return tunnelHeader{}
}

// minUDPTunnelSize is the number of payload bytes that the readers of UDP tunnel headers require.
const minUDPTunnelSize = 8

// readUDPTunnelHeader returns the tunnel header with which the payload of a datagram to port starts.
// It checks the reserved bits too, so that an application that uses one of the ports stays readable.
func readUDPTunnelHeader(port uint16, payload []byte) tunnelHeader {
	if len(payload) < minUDPTunnelSize {
		return tunnelHeader{}
	}
	switch port {
	case vxlanPort, vxlanGPEPort, vxlanLinuxPort:
		return readVXLANHeader(payload)
	case genevePort:
		return readGeneveHeader(payload)
	case gtpPort:
		return readGTPHeader(payload)
	case tzspPort:
		return readTZSPHeader(payload)
	case greInUDPPort:
		if payload[0]&^(greChecksumFlag|greKeyFlag|greSequenceFlag) == 0 && payload[1] == 0 {
			return readGREHeader(payload)
		}
	case mplsInUDPPort:
		return readMPLSHeader(payload)
	}
	return tunnelHeader{}
}

func readVXLANHeader(data []byte) tunnelHeader {
	const (
		groupPolicyFlag  = 0x80
		identifierFlag   = 0x08
		nextProtocolFlag = 0x04
	)
	if data[0]&^(groupPolicyFlag|nextProtocolFlag) != identifierFlag || data[7] != 0 {
		return tunnelHeader{}
	}
	header := tunnelHeader{size: 8, etherType: etherTypeEthernet, network: binary.BigEndian.Uint32(data[4:]) >> 8}
	const nextIPv4, nextIPv6 = 1, 2
	if data[0]&nextProtocolFlag != 0 && (data[3] == nextIPv4 || data[3] == nextIPv6) {
		header.etherType = EtherTypeIPv4
	}
	return header
}

func readGeneveHeader(data []byte) tunnelHeader {
	version := data[0] >> 6
	optionWordCount := int(data[0] & 0x3f)
	etherType := binary.BigEndian.Uint16(data[2:])
	isKnownType := etherType == etherTypeEthernet || etherType == EtherTypeIPv4 || etherType == EtherTypeIPv6
	if version != 0 || data[1]&0x3f != 0 || data[7] != 0 || !isKnownType {
		return tunnelHeader{}
	}
	return tunnelHeader{size: 8 + 4*optionWordCount, etherType: etherType, network: binary.BigEndian.Uint32(data[4:]) >> 8}
}

// readGTPHeader reads the header of a GTP-U version 1 user data packet.
func readGTPHeader(data []byte) tunnelHeader {
	const (
		version1      = 0x30
		extensionFlag = 0x04
		optionFlags   = 0x07
		userDataType  = 0xff
	)
	if data[0]&^optionFlags != version1 || data[1] != userDataType {
		return tunnelHeader{}
	}
	size := 8
	if data[0]&optionFlags != 0 {
		size += 4
	}
	// Each header ends with the type of the next one, which starts with its size in words.
	for data[0]&extensionFlag != 0 && size < len(data) && data[size-1] != 0 && data[size] != 0 {
		size += 4 * int(data[size])
	}
	return tunnelHeader{size: size, etherType: EtherTypeIPv4}
}

// readTZSPHeader reads the header of an Ethernet frame that a router mirrors with TZSP version 1.
func readTZSPHeader(data []byte) tunnelHeader {
	const (
		ethernetEncapsulation = 1
		paddingTag            = 0
		endTag                = 1
	)
	if data[0] != 1 || data[1] > 1 || binary.BigEndian.Uint16(data[2:]) != ethernetEncapsulation {
		return tunnelHeader{}
	}
	offset := 4
	for offset+1 < len(data) && data[offset] != endTag {
		if data[offset] == paddingTag {
			offset++
		} else {
			offset += 2 + int(data[offset+1])
		}
	}
	return tunnelHeader{size: offset + 1, etherType: etherTypeEthernet}
}

// readMPLSHeader accepts a label stack only if an IP header follows, since it has no reserved bits.
func readMPLSHeader(data []byte) tunnelHeader {
	const labelSize, maxLabelCount = 4, 4
	for size := labelSize; size < len(data) && size <= maxLabelCount*labelSize; size += labelSize {
		if data[size-2]&1 != 0 && (data[size] == 0x45 || data[size]>>4 == 6) {
			return tunnelHeader{size: size, etherType: EtherTypeIPv4}
		}
	}
	return tunnelHeader{}
}
