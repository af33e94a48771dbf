package packet

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
)

const (
	maxDatagramSize     = 65535
	maxPendingDatagrams = 256
	maxFragmentCount    = 1024 // per datagram, duplicates included
	// MaxUnorderedFragmentSpan is the time from the first fragment of a datagram within which the others may have any order. A later one
	// must continue the received bytes, precede the completion of any later datagram between its addresses, and match the UDP checksum,
	// so that a datagram that lost a fragment absorbs no later one with the same id.
	MaxUnorderedFragmentSpan = int64(2 * time.Second)
	// MaxFragmentSpan is the longest time from the first fragment of a datagram to its last: the reassembly timeout of Linux.
	MaxFragmentSpan = int64(30 * time.Second)
)

type fragmentHeader struct {
	protocol Protocol
	id       uint32
	offset   int
	isLast   bool
}

// DatagramKey is what the IP fragments of one datagram share.
type DatagramKey struct {
	addresses string
	protocol  Protocol
	id        uint32
}

// GetAddresses returns the source and the destination of the datagram.
func (k DatagramKey) GetAddresses() (source, destination netip.Addr) {
	source, _ = netip.AddrFromSlice([]byte(k.addresses[:len(k.addresses)/2]))
	destination, _ = netip.AddrFromSlice([]byte(k.addresses[len(k.addresses)/2:]))
	return source, destination
}

// FragmentIdentity describes one IP fragment.
type FragmentIdentity struct {
	DatagramKey
	IsFirst, IsLast bool
	Offset          int
}

// IdentifyFragment describes frame, for which Parser.DatagramNumber is not 0.
func IdentifyFragment(frame *Frame) (identity FragmentIdentity) {
	parser := Parser{identity: &identity}
	parser.parseFrame(frame, new(Packet))
	return identity
}

// datagram is a fragmented IP payload under reassembly. Ranges are byte offsets.
type datagram struct {
	DatagramKey
	number        uint64 // see Parser.DatagramNumber
	firstTime     int64
	fragmentCount int
	isOvertaken   bool             // a later datagram between the same addresses is complete
	length        int              // 0 until the last fragment has arrived
	received      []timeline.Range // on the wire
	captured      []timeline.Range // valid in data
	data          []byte
}

func (p *Parser) parseFragment(header fragmentHeader, addresses []byte, rest layer, result *Packet) SkipReason {
	if header.offset == 0 && (header.isLast || result.Unreachable) {
		return p.parseIPPayload(header.protocol, addresses, rest, result)
	}
	if result.Unreachable || header.offset+rest.length > maxDatagramSize {
		return Malformed
	}
	key := DatagramKey{string(addresses), header.protocol, header.id}
	if p.identity != nil {
		*p.identity = FragmentIdentity{key, header.offset == 0, header.isLast, header.offset}
		return Fragment
	}
	index := p.findDatagram(key, header.offset)
	pending := p.datagrams[index]
	p.DatagramNumber = cmp.Or(p.DatagramNumber, pending.number)
	pending.fragmentCount++
	if pending.fragmentCount > maxFragmentCount {
		return Malformed
	}
	pending.addFragment(header, rest)
	if pending.length == 0 || getPrefixLength(pending.received) < pending.length {
		return Fragment
	}
	p.datagrams = slices.Delete(p.datagrams, index, index+1)
	for _, earlier := range p.datagrams[:index] {
		earlier.isOvertaken = earlier.isOvertaken || earlier.addresses == key.addresses
	}
	whole := layer{data: pending.data[:getPrefixLength(pending.captured)]}.limitLength(pending.length)
	if p.frameTime-pending.firstTime > MaxUnorderedFragmentSpan && header.protocol == UDP && hasInvalidUDPChecksum(addresses, whole) {
		return Fragment
	}
	return p.parseIPPayload(header.protocol, addresses, whole, result)
}

// hasInvalidUDPChecksum reports whether whole, a reassembled UDP datagram, is uncut and has a checksum that does not match it.
func hasInvalidUDPChecksum(addresses []byte, whole layer) bool {
	return len(whole.data) == whole.length && whole.length >= UDPHeaderSize && sumWords(whole.data[UDPHeaderSize-2:UDPHeaderSize]) != 0 &&
		(sumWords(addresses)+int64(UDP)+int64(whole.length)+sumWords(whole.data))%0xffff != 0
}

// findDatagram returns the index of the datagram of the fragment at offset, which it adds if necessary.
func (p *Parser) findDatagram(key DatagramKey, offset int) int {
	p.datagrams = slices.DeleteFunc(p.datagrams, func(d *datagram) bool {
		age := p.frameTime - d.firstTime
		return age > MaxFragmentSpan || age > MaxUnorderedFragmentSpan && d.DatagramKey == key && (d.isOvertaken || !d.isContinuedAt(offset))
	})
	if index := slices.IndexFunc(p.datagrams, func(d *datagram) bool { return d.DatagramKey == key }); index >= 0 {
		return index
	}
	if len(p.datagrams) == maxPendingDatagrams {
		p.datagrams = slices.Delete(p.datagrams, 0, 1)
	}
	p.datagramCount++
	p.datagrams = append(p.datagrams, &datagram{DatagramKey: key, number: p.datagramCount, firstTime: p.frameTime})
	return len(p.datagrams) - 1
}

// isContinuedAt reports whether a fragment at offset, other than the first, follows or repeats the bytes that d has from its start on.
func (d *datagram) isContinuedAt(offset int) bool {
	return offset > 0 && offset <= getPrefixLength(d.received)
}

func (d *datagram) addFragment(header fragmentHeader, rest layer) {
	if header.isLast {
		d.length = header.offset + rest.length
	}
	if growth := header.offset + len(rest.data) - len(d.data); growth > 0 {
		d.data = append(d.data, make([]byte, growth)...)
	}
	copy(d.data[header.offset:], rest.data)
	d.received = addByteRange(d.received, header.offset, rest.length)
	d.captured = addByteRange(d.captured, header.offset, len(rest.data))
}

func addByteRange(ranges []timeline.Range, offset, length int) []timeline.Range {
	return timeline.MergeRanges(append(ranges, timeline.Range{Start: int64(offset), End: int64(offset + length)}))
}

// getPrefixLength returns the number of contiguous bytes from offset 0.
func getPrefixLength(ranges []timeline.Range) int {
	if len(ranges) == 0 || ranges[0].Start != 0 {
		return 0
	}
	return int(ranges[0].End)
}
