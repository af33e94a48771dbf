// Package capture reads packets from capture files and network interfaces.
package capture

import (
	"cmp"
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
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

func (d Drop) merge(other Drop) Drop { return Drop{d.Hull(other.Range), d.Count + other.Count} }

// Window is what one host's tap captured in a time range. Callers must not modify it.
type Window struct {
	Frames  packet.FrameSequence // may be nil if there are none
	Drops   []Drop               // those that overlap the range, unclipped
	Missing []timeline.Missing   // sorted, disjoint and clipped to the range
}

// ReadFrames returns the frames of w. Callers must not modify them.
func (w Window) ReadFrames() ([]Packet, error) { return w.getFrames().ReadFrames() }

// ParseInto adds the frames of w to table.
func (w Window) ParseInto(table *packet.Table) error { return w.getFrames().ParseInto(table) }

func (w Window) getFrames() packet.FrameSequence {
	if w.Frames == nil {
		return packet.Frames(nil)
	}
	return w.Frames
}

// Source serves captured packets, from files or from a cluster. It is safe for concurrent use.
type Source interface {
	// ReadWindow returns the packets of host in span. Absent coverage is Window.Missing, not an error.
	ReadWindow(ctx context.Context, host string, span timeline.Range) (Window, error)
}

// ReadFrames returns the frames that source holds of host in span. Callers must not modify them.
func ReadFrames(ctx context.Context, source Source, host string, span timeline.Range) ([]Packet, error) {
	window, err := source.ReadWindow(ctx, host, span)
	if err != nil {
		return nil, err
	}
	return window.ReadFrames()
}

// SortPackets sorts packets by time. Equal times keep their order.
func SortPackets(packets []Packet) {
	// The cores of a kernel enqueue packets only slightly out of order, and an insertion sort is then linear.
	const maxMovesPerPacket = 8
	for index, moveCount := 1, 0; index < len(packets); index++ {
		for position := index; position > 0 && packets[position].Time < packets[position-1].Time; position-- {
			packets[position], packets[position-1] = packets[position-1], packets[position]
			moveCount++
		}
		if moveCount > maxMovesPerPacket*len(packets) {
			slices.SortStableFunc(packets, func(a, b Packet) int { return cmp.Compare(a.Time, b.Time) })
			return
		}
	}
}
