package packet

import (
	"cmp"
	"slices"
)

// Table holds the TCP and UDP packets of consecutive frames in a compact form, in buffers that can be
// reused. The zero value is empty and ready for use. It is not safe for concurrent use.
type Table struct {
	Rows       []Row
	Flows      []Flow // a flow may occur more than once
	Payloads   []byte // may hold bytes of no Row
	FrameCount int    // includes the frames that gave no Row
	// SkippedFrames holds the first maxSkippedFrames frames of each SkipReason that gave no Row, other than
	// ARP, ICMP and IP fragments.
	SkippedFrames []SkippedFrame

	parser       Parser
	fragments    []numberedFragment
	sampleCounts [SkipReasonCount]uint8 // of SkippedFrames
	// recentFlows is a direct-mapped cache of indexes into Flows. An entry may be stale.
	recentFlows [1 << flowHashBits]int32
}

// numberedFragment is a copy of the frame of an IP fragment, with its Parser.DatagramNumber.
type numberedFragment struct {
	Frame
	number uint64
}

// ListIncompleteFragments returns the frames of the IP packets that still lack a fragment. They stay valid after Reset.
func (t *Table) ListIncompleteFragments() (frames Frames) {
	t.forgetCompleteFragments()
	for _, fragment := range t.fragments {
		frames = append(frames, fragment.Frame)
	}
	return frames
}

func (t *Table) forgetCompleteFragments() {
	t.fragments = slices.DeleteFunc(t.fragments, func(fragment numberedFragment) bool {
		_, isPending := slices.BinarySearchFunc(t.parser.datagrams, fragment.number,
			func(pending *datagram, number uint64) int { return cmp.Compare(pending.number, number) })
		return !isPending
	})
}

func (t *Table) addFragment(frame *Frame) {
	if len(t.fragments) == cap(t.fragments) {
		t.forgetCompleteFragments()
		t.fragments = slices.Grow(t.fragments, len(t.fragments))
	}
	fragment := numberedFragment{*frame, t.parser.DatagramNumber}
	fragment.Data = slices.Clone(frame.Data)
	t.fragments = append(t.fragments, fragment)
}

// SkippedFrame is a frame that gave no Row, with a copy of at most its first maxSkippedFrameSize bytes.
type SkippedFrame struct {
	Frame
	Reason SkipReason
}

const (
	maxSkippedFrames    = 8
	maxSkippedFrameSize = 256
)

// Row is a Packet of a Table.
type Row struct {
	Time                      int64
	PayloadOffset             int // in Table.Payloads
	PayloadLength, CutLength  uint32
	Sequence, Acknowledgement uint32
	Flow                      int32 // index into Table.Flows
	Window                    uint16
	Flags                     Flags
	HasOptions                bool
	Network                   Network
	Unreachable               bool
}

// Reset empties t and keeps its buffers.
func (t *Table) Reset() {
	t.Rows = t.Rows[:0]
	t.Flows = t.Flows[:0]
	t.Payloads = t.Payloads[:0]
	t.FrameCount = 0
	t.SkippedFrames, t.sampleCounts = nil, [SkipReasonCount]uint8{}
	t.fragments = nil
	t.parser.Reset()
}

// GetPayload returns the captured payload of row. It is valid until Reset.
func (t *Table) GetPayload(row *Row) []byte {
	return t.Payloads[row.PayloadOffset:][:row.PayloadLength]
}

// AddFrame parses frame, and adds a row if it holds or completes a packet.
func (t *Table) AddFrame(frame *Frame) {
	var parsed Packet
	if reason := t.parser.parseFrame(frame, &parsed); reason != notSkipped {
		t.skipFrame(frame, reason)
		return
	}
	t.AddRow(Row{
		Time: frame.Time, Flow: t.findParsedFlow(&parsed.Flow),
		PayloadOffset: len(t.Payloads), PayloadLength: uint32(len(parsed.Payload)), CutLength: uint32(parsed.CutLength + parsed.SlicedLength),
		Sequence: parsed.Sequence, Acknowledgement: parsed.Acknowledgement, Window: parsed.Window, Flags: parsed.Flags,
		HasOptions: parsed.HasOptions, Network: parsed.Network, Unreachable: parsed.Unreachable,
	})
	t.Payloads = append(t.Payloads, parsed.Payload...)
}

func (t *Table) skipFrame(frame *Frame, reason SkipReason) {
	t.FrameCount++
	if reason == Fragment {
		t.addFragment(frame)
	}
	if reason == Fragment || t.parser.isControlFrame || t.sampleCounts[reason] == maxSkippedFrames {
		return
	}
	t.sampleCounts[reason]++
	sample := SkippedFrame{Frame: *frame, Reason: reason}
	sample.Data = slices.Clone(frame.Data[:min(len(frame.Data), maxSkippedFrameSize)])
	t.SkippedFrames = append(t.SkippedFrames, sample)
}

// AddRow adds a frame that the caller has parsed, and whose payload it stores in t.Payloads.
func (t *Table) AddRow(row Row) {
	t.Rows = append(t.Rows, row)
	t.FrameCount++
}

// AddFlow appends flow to t.Flows, and returns its index.
func (t *Table) AddFlow(flow *Flow) int32 {
	t.Flows = append(t.Flows, *flow)
	return int32(len(t.Flows) - 1)
}

const flowHashBits = 12

// findParsedFlow returns an index of flow, which t.parser has just parsed. It adds flow if necessary.
func (t *Table) findParsedFlow(flow *Flow) int32 {
	const multiplier = 0x9e3779b97f4a7c15
	ports := uint64(flow.Source.Port())<<16 | uint64(flow.Destination.Port())
	index := &t.recentFlows[(ports*multiplier+t.parser.addressSuffixes)*multiplier>>(64-flowHashBits)]
	if int(*index) >= len(t.Flows) || t.Flows[*index] != *flow {
		*index = t.AddFlow(flow)
	}
	return *index
}
