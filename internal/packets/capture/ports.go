package capture

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

// chunksPerPortSet is the number of consecutive chunks that share one portSet. A busy host fills them in about a second.
const chunksPerPortSet = 16

// portSet summarizes the TCP connections of consecutive chunks.
type portSet struct {
	hashes      []packet.PortHash // of both directions, sorted
	hasFragment bool              // which may belong to any connection
}

// portCollector builds the portSet of each group of chunks of one file.
type portCollector struct {
	current *portSet
	isAdded [1 << 16 / 64]uint64 // current.hashes as a bit set
}

func (c *portCollector) addFrame(frame *Packet) {
	ports, isKnown := frame.FindPorts()
	if !isKnown {
		c.current.hasFragment = true
	}
	if ports.Protocol != packet.TCP {
		return
	}
	c.addHash(packet.HashPorts(ports.Source, ports.Destination))
	c.addHash(packet.HashPorts(ports.Destination, ports.Source))
}

func (c *portCollector) addHash(hash packet.PortHash) {
	if word, bit := &c.isAdded[hash/64], uint64(1)<<(hash%64); *word&bit == 0 {
		*word |= bit
		c.current.hashes = append(c.current.hashes, hash)
	}
}

// finishSet completes c.current, and replaces it by an empty set.
func (c *portCollector) finishSet() {
	slices.Sort(c.current.hashes)
	*c = portCollector{current: &portSet{}}
}

// ExcludesPorts reports whether span is covered and holds no TCP packet of a connection of which one direction has hash.
// It reads only the index. False proves nothing.
func (r *Recording) ExcludesPorts(span timeline.Range, hash packet.PortHash) bool {
	first, end := findOverlapping(r.coverage, span)
	if first == end || r.coverage[first].Intersect(span) != span {
		return false
	}
	first, end = findOverlapping(r.bounds, span)
	return !slices.ContainsFunc(r.chunks[first:end], func(c chunk) bool {
		_, found := slices.BinarySearch(c.ports.hashes, hash)
		return (found || c.ports.hasFragment) && c.span.Overlaps(span)
	})
}

// ExcludesPorts implements PortIndex.
func (d *Directory) ExcludesPorts(host string, span timeline.Range, hash packet.PortHash) bool {
	recording, err := d.Recording(host)
	return err == nil && recording.ExcludesPorts(span, hash)
}

// PortIndex is a Source that knows the TCP connections of a range without reading its packets.
type PortIndex interface {
	// ExcludesPorts is Recording.ExcludesPorts for the capture of host.
	ExcludesPorts(host string, span timeline.Range, hash packet.PortHash) bool
}
