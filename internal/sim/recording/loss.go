package recording

import (
	"fmt"
	"net/netip"

	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/simulate"
)

// stream is what one capture shows of one direction of a connection. Offsets count from firstSequence.
type stream struct {
	firstSequence uint32
	captured      []timeline.Range
	sentEnd       int64 // the payload before it was sent, by a later segment or an acknowledgement
}

func (s *stream) getOffset(sequence uint32) int64 { return int64(int32(sequence - s.firstSequence)) }

func (m *matcher) addToStreams(flow *simulate.Flow, tcp *layers.TCP) {
	if reverse := m.streams[m.flowsByID[[2]netip.AddrPort{flow.Destination, flow.Source}]]; reverse != nil && tcp.ACK {
		reverse.sentEnd = max(reverse.sentEnd, reverse.getOffset(tcp.Ack)-1) // a FIN takes one sequence number
	}
	s := m.streams[flow]
	if tcp.SYN && (s == nil || len(s.captured) == 0) {
		m.streams[flow] = &stream{firstSequence: tcp.Seq + 1}
	}
	if len(tcp.Payload) == 0 {
		return
	}
	if s == nil {
		s = &stream{firstSequence: tcp.Seq}
		m.streams[flow] = s
	}
	start := s.getOffset(tcp.Seq)
	s.captured = append(s.captured, timeline.Range{Start: start, End: start + int64(len(tcp.Payload))})
	s.sentEnd = max(s.sentEnd, start)
}

// checkStreams returns an error if the current file lacks payload that was sent.
func (m *matcher) checkStreams() error {
	for _, flow := range m.flows {
		if s := m.streams[flow]; s != nil && s.sentEnd > 0 {
			if holes := timeline.SubtractRanges([]timeline.Range{{End: s.sentEnd}}, timeline.MergeRanges(s.captured)); len(holes) > 0 {
				return fmt.Errorf("the capture lacks %d bytes from %v to %v at sequence number %d; ground truth needs captures without loss",
					holes[0].End-holes[0].Start, flow.Source, flow.Destination, s.firstSequence+uint32(holes[0].Start))
			}
		}
	}
	return nil
}
