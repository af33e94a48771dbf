package capture

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/packets/packet"
)

// SplitRevision is part of the id of a tap's import. Raise it whenever a Splitter gives any frame to other hosts than before, since a
// cluster takes equal ids for equal packets.
const SplitRevision = 2

// Mirror is a tap that captures several hosts on one clock, as the mirror port of a switch does.
type Mirror struct {
	Name  string
	Hosts []MirrorHost
}

// MirrorHost is one host of a Mirror.
type MirrorHost struct {
	Name      string
	Addresses []netip.Addr
	// ServiceAddresses are those that other hosts list too. They are not in Addresses.
	ServiceAddresses []netip.Addr
}

// ListHostNames returns the names of m.Hosts.
func (m *Mirror) ListHostNames() (names []string) {
	for _, host := range m.Hosts {
		names = append(names, host.Name)
	}
	return names
}

const (
	// maxTransitTime bounds the time between the two copies of a frame that a switch mirrors at its ingress and at its egress.
	maxTransitTime = int64(10 * time.Millisecond)
	// maxAcknowledgementDelay bounds the time from a TCP segment that arrives to the next packet between its hosts.
	maxAcknowledgementDelay = int64(100 * time.Millisecond)
	// minPairedCount and maxCopyHistory bound the packets by which copyHistory decides.
	minPairedCount, maxCopyHistory = 16, 4096
)

// The values of frameEnds besides indexes into Mirror.Hosts.
const (
	noHost   = -1
	allHosts = -2 // as the receiver of a multicast or broadcast
)

type frameEnds struct{ sender, receiver int32 }

// internalPacket is a packet between two hosts of the mirror, or its first copy.
type internalPacket struct {
	frameEnds
	index int32 // of the frame
	isTCP bool
}

// copyHistory counts the latest packets that one host has received from the others, by their number of copies.
type copyHistory struct{ singleCount, pairedCount int }

func (h *copyHistory) addPacket(isPaired bool) {
	if isPaired {
		h.pairedCount++
	} else {
		h.singleCount++
	}
	if h.singleCount+h.pairedCount > maxCopyHistory {
		h.singleCount, h.pairedCount = h.singleCount/2, h.pairedCount/2
	}
}

func (h *copyHistory) hasEgressCopies() bool {
	return h.pairedCount >= max(minPairedCount, h.singleCount)
}

// Splitter divides the frames of a Mirror among its hosts. It is not safe for concurrent use.
type Splitter struct {
	ipv4Owners map[uint32]int32 // a map with such keys is twice as fast
	ipv6Owners map[netip.Addr]int32
	holders    holderTable

	parser     packet.Parser
	recent     recentTable
	frameCount int // of the earlier calls

	internal    []internalPacket
	histories   []copyHistory       // by host
	pairedTimes map[frameEnds]int64 // by pair of hosts, the lower one first
	withheld    map[int]bool        // by recentFrame.number: the last frames of the previous call that only their sender has

	ends       []frameEnds
	indexes    [][]int32 // of the frames, by host
	hostFrames []Packet
	hostData   []byte // of hostFrames
}

// NewSplitter returns the Splitter of mirror.
func NewSplitter(mirror *Mirror) *Splitter {
	s := &Splitter{
		ipv4Owners: map[uint32]int32{}, ipv6Owners: map[netip.Addr]int32{}, holders: newHolderTable(mirror),
		indexes: make([][]int32, len(mirror.Hosts)), recent: newRecentTable(),
		histories: make([]copyHistory, len(mirror.Hosts)), pairedTimes: map[frameEnds]int64{}, withheld: map[int]bool{},
	}
	for index, host := range mirror.Hosts {
		for _, address := range host.Addresses {
			if address.Is4() {
				s.ipv4Owners[convertIPv4(address)] = int32(index)
			} else {
				s.ipv6Owners[address] = int32(index)
			}
		}
	}
	return s
}

func convertIPv4(address netip.Addr) uint32 {
	octets := address.As4()
	return binary.BigEndian.Uint32(octets[:])
}

// SplitFrames calls visit for each host, in order, with the frames that it has sent or received. Those are valid only during that
// call. frames must be sorted, and follow those of the previous call. It stops at the first error of visit.
func (s *Splitter) SplitFrames(frames []Packet, visit func(host int, frames []Packet) error) error {
	s.assignEnds(frames)
	for host := range s.indexes {
		s.indexes[host] = s.indexes[host][:0]
	}
	for index, ends := range s.ends {
		if ends.receiver == allHosts {
			for host := range s.indexes {
				s.indexes[host] = append(s.indexes[host], int32(index))
			}
			continue
		}
		if ends.sender != noHost {
			s.indexes[ends.sender] = append(s.indexes[ends.sender], int32(index))
		}
		if ends.receiver != noHost && ends.receiver != ends.sender {
			s.indexes[ends.receiver] = append(s.indexes[ends.receiver], int32(index))
		}
	}
	for host, indexes := range s.indexes {
		s.gatherFrames(frames, indexes)
		if err := visit(host, s.hostFrames); err != nil {
			return err
		}
	}
	return nil
}

// gatherFrames copies the frames at indexes to s.hostFrames. Its short loops overlap their cache misses, which a reader would take one by one.
func (s *Splitter) gatherFrames(frames []Packet, indexes []int32) {
	s.hostFrames, s.hostData = slices.Grow(s.hostFrames[:0], len(indexes))[:len(indexes)], s.hostData[:0]
	size := 0
	for position, index := range indexes {
		s.hostFrames[position] = frames[index]
		size += len(frames[index].Data)
	}
	s.hostData = slices.Grow(s.hostData, size)
	for position := range s.hostFrames {
		frame, start := &s.hostFrames[position], len(s.hostData)
		s.hostData = append(s.hostData, frame.Data...)
		frame.Data = s.hostData[start:len(s.hostData):len(s.hostData)]
	}
}

// assignEnds sets s.ends.
func (s *Splitter) assignEnds(frames []Packet) {
	s.ends, s.internal = slices.Grow(s.ends[:0], len(frames))[:len(frames)], s.internal[:0]
	fragments := map[uint64][]int{} // by packet.Parser.DatagramNumber
	firstUnparsed, hasOwner := -1, false
	var parsed packet.Packet
	for index := range frames {
		frame := &frames[index]
		isParsed := s.parser.Parse(frame, &parsed)
		ends := frameEnds{noHost, noHost}
		if isParsed {
			ends = s.findPacketEnds(frame, &parsed)
		} else if source, destination, found := readOuterAddresses(frame); found {
			ends = s.findEnds(frame, source, destination)
		}
		switch s.ends[index] = ends; {
		case !isParsed && s.parser.DatagramNumber != 0:
			fragments[s.parser.DatagramNumber] = append(fragments[s.parser.DatagramNumber], index)
		case s.parser.DatagramNumber != 0: // only the whole datagram shows the addresses within a tunnel
			for _, earlier := range fragments[s.parser.DatagramNumber] {
				s.ends[earlier] = ends
			}
		case isParsed && (ends.receiver == allHosts || ends.sender != noHost && ends.receiver != noHost):
			s.pairCopies(index, frame.Time, &parsed)
		case !isParsed && firstUnparsed < 0:
			firstUnparsed = index
		}
		hasOwner = hasOwner || isParsed && ends != frameEnds{noHost, noHost}
	}
	if !hasOwner && firstUnparsed >= 0 { // it shows each host's readers an unsupported link type or encapsulation
		s.ends[firstUnparsed].receiver = allHosts
	}
	s.withholdUndelivered(frames)
	s.frameCount += len(frames)
}

// withholdUndelivered gives a packet only to its sender if the copy at its egress is missing. The mirror has more probably dropped that
// of a TCP segment if a packet between its hosts crosses the switch soon after it, and otherwise a retransmission corrects the guess.
// Nothing would correct it for a datagram.
func (s *Splitter) withholdUndelivered(frames []Packet) {
	clear(s.withheld)
	clear(s.pairedTimes)
	for _, first := range s.internal {
		s.histories[first.receiver].addPacket(s.ends[first.index].receiver == noHost)
	}
	for _, first := range slices.Backward(s.internal) {
		ends, time := &s.ends[first.index], frames[first.index].Time
		pair := frameEnds{min(first.sender, first.receiver), max(first.sender, first.receiver)}
		if ends.receiver == noHost {
			s.pairedTimes[pair] = time
		} else if !s.histories[first.receiver].hasEgressCopies() {
			continue
		} else if next, found := s.pairedTimes[pair]; !first.isTCP || !found || next-time > maxAcknowledgementDelay {
			if ends.receiver = noHost; frames[len(frames)-1].Time-time <= maxTransitTime {
				s.withheld[s.frameCount+int(first.index)] = true
			}
		}
	}
}

func (s *Splitter) findPacketEnds(frame *Packet, parsed *packet.Packet) frameEnds {
	source, destination := parsed.Source.Addr(), parsed.Destination.Addr()
	if parsed.Unreachable { // it goes to the sender of the packet that it quotes, from its receiver or from a router
		if reporter, _, found := readOuterAddresses(frame); found && reporter != destination {
			destination = netip.Addr{}
		}
		return s.findEnds(frame, destination, source)
	}
	ends := s.findEnds(frame, source, destination)
	if ends.receiver == noHost && parsed.Protocol == packet.UDP && (parsed.IsLinkBroadcast || destination.IsMulticast()) {
		ends.receiver = allHosts
	}
	return ends
}

// readOuterAddresses returns those of the IP header that follows the link-layer header of frame.
func readOuterAddresses(frame *Packet) (source, destination netip.Addr, found bool) {
	offset, found := frame.FindIPHeader()
	switch header := frame.Data[offset:]; {
	case found && len(header) >= packet.IPv4HeaderSize && header[0]>>4 == 4:
		return netip.AddrFrom4([4]byte(header[12:])), netip.AddrFrom4([4]byte(header[16:])), true
	case found && len(header) >= packet.IPv6HeaderSize && header[0]>>4 == 6:
		return netip.AddrFrom16([16]byte(header[8:])), netip.AddrFrom16([16]byte(header[24:])), true
	}
	return source, destination, false
}

func (s *Splitter) findOwner(address netip.Addr) (host int32) {
	var found bool
	if address.Is4() {
		host, found = s.ipv4Owners[convertIPv4(address)]
	} else {
		host, found = s.ipv6Owners[address]
	}
	if !found {
		return noHost
	}
	return host
}

func (s *Splitter) findEnds(frame *Packet, source, destination netip.Addr) frameEnds {
	ends := frameEnds{s.findOwner(source), s.findOwner(destination)}
	if len(s.holders.services) == 0 {
		return ends
	}
	return s.holders.completeEnds(ends, frame, source, destination)
}

// pairCopies gives the first of two copies of a packet to its sender, and the second, which is the frame at index, to its receiver. A
// switch can change the link header, and a router the hop limit, so it compares the rest.
func (s *Splitter) pairCopies(index int, time int64, parsed *packet.Packet) {
	const multiplier, maxHashedSize = 0x9e3779b97f4a7c15, 256
	ends, source := &s.ends[index], parsed.Source.Addr().As16()
	var identification uint16
	var numbers uint64
	if parsed.Source.Addr().Is4() {
		identification = s.parser.Identification
	}
	if parsed.Protocol == packet.TCP {
		numbers = uint64(parsed.Sequence)<<32 | uint64(parsed.Acknowledgement^uint32(parsed.Flags)<<24^uint32(parsed.Window)<<8)
	}
	hash := uint64(ends.sender)<<32 | uint64(uint32(ends.receiver))
	for _, word := range [...]uint64{
		uint64(parsed.Source.Port())<<48 | uint64(parsed.Destination.Port())<<32 | uint64(len(parsed.Payload)),
		uint64(binary.BigEndian.Uint32(source[12:]))<<32 | uint64(identification),
		numbers,
		xxh3.Hash(parsed.Payload[:min(len(parsed.Payload), maxHashedSize)]),
	} {
		hash = (hash ^ hash>>32 ^ word) * multiplier
	}
	hash |= 1
	switch first, found := s.recent.findSlot(hash, time); {
	case !found:
		*first = recentFrame{hash, time, s.frameCount + index}
		if ends.receiver != allHosts && ends.sender != ends.receiver {
			s.internal = append(s.internal, internalPacket{*ends, int32(index), parsed.Protocol == packet.TCP})
		}
	case ends.receiver == allHosts: // each port mirrors it
		*ends = frameEnds{noHost, noHost}
	case first.number < s.frameCount && s.withheld[first.number]:
		ends.sender, *first = noHost, recentFrame{}
	case first.number < s.frameCount: // both ends have the first copy already
		*ends, *first = frameEnds{noHost, noHost}, recentFrame{}
	default:
		s.ends[first.number-s.frameCount].receiver, ends.sender, *first = noHost, noHost, recentFrame{}
	}
}
