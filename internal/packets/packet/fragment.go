package packet

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
)

const (
	maxDatagramSize     = 65535
	maxPendingDatagrams = 256
	maxFragmentCount    = 1024 // per datagram, duplicates included
	// fragmentTimeout keeps a datagram that lost a fragment from absorbing a later one with the same id.
	fragmentTimeout = MaxFragmentSpan
	// MaxFragmentSpan is the longest time from the first fragment of a datagram to its last.
	MaxFragmentSpan = int64(2 * time.Second)
)

type fragmentHeader struct {
	protocol Protocol
	id       uint32
	offset   int
	isLast   bool
}

// datagram is a fragmented IP payload under reassembly. Ranges are byte offsets.
type datagram struct {
	number        uint64 // see Parser.DatagramNumber
	addresses     string
	protocol      Protocol
	id            uint32
	firstTime     int64
	fragmentCount int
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
	index := p.findDatagram(header, addresses)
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
	whole := layer{data: pending.data[:getPrefixLength(pending.captured)]}.limitLength(pending.length)
	return p.parseIPPayload(header.protocol, addresses, whole, result)
}

// findDatagram returns the index of the fragment's datagram, which it adds if necessary.
func (p *Parser) findDatagram(header fragmentHeader, addresses []byte) int {
	p.datagrams = slices.DeleteFunc(p.datagrams, func(d *datagram) bool { return p.frameTime-d.firstTime > fragmentTimeout })
	for index, d := range p.datagrams {
		if d.id == header.id && d.protocol == header.protocol && d.addresses == string(addresses) {
			return index
		}
	}
	if len(p.datagrams) == maxPendingDatagrams {
		p.datagrams = slices.Delete(p.datagrams, 0, 1)
	}
	p.datagramCount++
	p.datagrams = append(p.datagrams, &datagram{
		number: p.datagramCount, addresses: string(addresses), protocol: header.protocol, id: header.id, firstTime: p.frameTime,
	})
	return len(p.datagrams) - 1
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
