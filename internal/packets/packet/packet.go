// Package packet parses captured frames down to their innermost TCP or UDP header.
//
// It reads Ethernet, Linux cooked, loopback and raw IP frames; the tags of EncapsulationEtherTypes; IPv4 and
// IPv6 with fragments; and GRE, ERSPAN, IP-in-IP and the UDP tunnels of TunnelPorts. It does not verify
// checksums, because checksum offload leaves those of outgoing packets unfinished.
package packet

import "net/netip"

// Frame is one captured link-layer frame.
type Frame struct {
	Time     int64  // Unix nanoseconds on the capturing host's clock
	Data     []byte // captured bytes, from the link-layer header
	Length   uint32 // length on the wire; above len(Data) if the snapshot length cut the frame
	LinkType LinkType
}

// Protocol is an IP protocol number.
type Protocol uint8

// The transport protocols.
const (
	TCP Protocol = 6
	UDP Protocol = 17
)

// Flow is one direction of a 5-tuple.
type Flow struct {
	Source, Destination netip.AddrPort
	Protocol            Protocol
	// IsLinkBroadcast says that the frame of a UDP datagram went to the broadcast address of its link.
	IsLinkBroadcast bool
}

// Reverse returns the opposite direction of f.
func (f Flow) Reverse() Flow {
	return Flow{Source: f.Destination, Destination: f.Source, Protocol: f.Protocol}
}

// Flags is a set of TCP flags.
type Flags uint8

// The TCP flags.
const (
	FIN Flags = 1 << iota
	SYN
	RST
	PSH
	ACK
)

// Network is a hash of the VLAN and tunnel identifiers around a packet. It distinguishes the flows of one tap
// that have equal addresses and ports. Two taps may give one flow different values. It is 0 without
// an identifier.
type Network uint8

func (n Network) addIdentifier(identifier uint32) Network {
	const hashCount = 251
	if identifier == 0 { // a tag that carries only a priority
		return n
	}
	return 1 + Network((uint32(n)*31+identifier)%hashCount)
}

// Packet is a TCP segment or a UDP datagram.
type Packet struct {
	Flow
	Sequence        uint32 // TCP only
	Acknowledgement uint32 // TCP only
	Window          uint16 // TCP only; without its scale
	Flags           Flags  // TCP only
	HasOptions      bool   // TCP only
	Network         Network
	// Unreachable marks an ICMP destination unreachable error. The other fields then describe the
	// packet that the error quotes, which was not delivered.
	Unreachable bool
	// Payload aliases Frame.Data, or a buffer of its own if the packet was fragmented.
	Payload []byte
	// CutLength is the number of payload bytes after Payload that were on the wire but not captured.
	CutLength int
	// SlicedLength is the number of further bytes of a TCP segment that only its IP header shows, since a mirror has cut
	// the frame before the capture.
	SlicedLength int
}

// SkipReason says why a frame yields no Packet.
type SkipReason uint8

// The reasons for skipping a frame.
const (
	UnsupportedLink SkipReason = iota
	NotIP
	OtherProtocol
	Fragment
	CutHeader
	Malformed

	// SkipReasonCount is the number of reasons.
	SkipReasonCount

	// notSkipped is the result of a layer that filled in the Packet.
	notSkipped = SkipReasonCount
)

var skipDescriptions = [SkipReasonCount]string{
	UnsupportedLink: "unsupported link type",
	NotIP:           "not IP",
	OtherProtocol:   "neither TCP nor UDP",
	Fragment:        "IP fragment that does not complete a datagram",
	CutHeader:       "header cut by the snapshot length",
	Malformed:       "malformed header",
}

func (r SkipReason) String() string { return skipDescriptions[r] }

// maxIPHeaderCount limits the nesting of tunnels.
const maxIPHeaderCount = 8

// Parser parses the frames of one tap in capture order. It allocates only for IP fragments.
// The zero value is ready for use. It is not safe for concurrent use.
type Parser struct {
	// Skipped counts the frames that yielded no Packet, by SkipReason.
	Skipped [SkipReasonCount]uint64
	// DatagramNumber is 0 unless the latest frame is an IP fragment. It is then equal for all fragments of
	// one datagram.
	DatagramNumber uint64
	// Identification is that of the latest IPv4 header.
	Identification uint16

	datagramCount  uint64
	tagCount       int         // in the current frame
	isControlFrame bool        // the current frame is ARP or ICMP
	isSliced       bool        // an IP header of the current frame shows more bytes than its length on the wire
	datagrams      []*datagram // incomplete, oldest first
	ipHeaderCount  int         // in the current frame
	frameTime      int64       // of the current frame
	// identity, unless nil, receives the description of a fragment, which is then not reassembled.
	identity *FragmentIdentity
	// addressSuffixes holds the last 4 bytes of both addresses of the latest packet, for hashing.
	addressSuffixes uint64
}

// Parse fills in result from frame, and reports whether frame holds or completes a TCP or UDP packet.
// After false, result is undefined.
func (p *Parser) Parse(frame *Frame, result *Packet) bool {
	return p.parseFrame(frame, result) == notSkipped
}

func (p *Parser) parseFrame(frame *Frame, result *Packet) SkipReason {
	p.ipHeaderCount, p.tagCount = 0, 0
	p.frameTime, p.DatagramNumber = frame.Time, 0
	p.isControlFrame, p.isSliced = false, false
	result.Unreachable, result.Network = false, 0
	reason := p.parseLink(frame.LinkType, layer{frame.Data, max(int(frame.Length), len(frame.Data))}, result)
	if reason == Malformed && p.isSliced {
		reason = CutHeader
	}
	if reason != notSkipped {
		p.Skipped[reason]++
	}
	if result.Protocol != TCP || result.Unreachable || p.DatagramNumber != 0 {
		result.SlicedLength = 0
	}
	result.IsLinkBroadcast = reason == notSkipped && result.Protocol == UDP && p.ipHeaderCount == 1 && frame.isBroadcast()
	return reason
}

// Reset discards incomplete datagrams and the counts.
func (p *Parser) Reset() { *p = Parser{} }

// layer is the rest of a frame from some header on. len(data) <= length.
type layer struct {
	data   []byte // captured bytes
	length int    // bytes on the wire
}

// skipHeader removes the first size bytes, which must have been captured.
func (l layer) skipHeader(size int) layer { return layer{l.data[size:], l.length - size} }

// limitLength removes what follows the first length bytes, such as Ethernet padding.
func (l layer) limitLength(length int) layer { return layer{l.data[:min(length, len(l.data))], length} }

// explainShortHeader returns the reason why l holds fewer than size captured bytes.
func (l layer) explainShortHeader(size int) SkipReason {
	if size <= l.length {
		return CutHeader
	}
	return Malformed
}
