// Package capture reads packets from capture files and network interfaces.
package capture

import (
	"cmp"
	"context"
	"slices"

	"kilntrace/internal/packet"
	"kilntrace/internal/timeline"
)

// LinkType is a pcap link-layer header type.
type LinkType = packet.LinkType

// Packet is one captured frame.
type Packet = packet.Frame

// Drop is a count of packets that the tap reported as dropped within a range.
type Drop struct {
	timeline.Range
	Count uint64
}

// Window is what one host's tap captured in a time range. Callers must not modify it.
type Window struct {
	Packets []Packet           // sorted by Time; equal times keep capture order
	Drops   []Drop             // those that overlap the range, unclipped
	Missing []timeline.Missing // sorted, disjoint and clipped to the range
}

// Source serves captured packets, from files or from a cluster. It is safe for concurrent use.
type Source interface {
	// ReadWindow returns the packets of host in span. Absent coverage is Window.Missing, not an error.
	ReadWindow(ctx context.Context, host string, span timeline.Range) (Window, error)
}

// SortPackets sorts packets by time. Equal times keep their order.
func SortPackets(packets []Packet) {
	for index := 1; index < len(packets); index++ {
		if packets[index].Time < packets[index-1].Time {
			slices.SortStableFunc(packets, func(a, b Packet) int { return cmp.Compare(a.Time, b.Time) })
			return
		}
	}
}
