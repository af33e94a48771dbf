package export

import (
	"bytes"
	"context"
	"encoding/binary"
	"regexp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Solver revisions differ in what they conclude from the packets around a message: that it is a copy, lies within a body, or
// was cut by a close. The packets of an unchanged step state it in every revision, once that context is removed.

// escapedByte matches what wire.Value prints for a byte that is not UTF-8. Up to solver revision 3 that was U+FFFD.
var escapedByte = regexp.MustCompile(`\\x[89a-f][0-9a-f]`)

// isStatedByPackets reports whether the packets at evidence give step without their context.
func (c stepChecker) isStatedByPackets(ctx context.Context, step *trace.Step, evidence trace.Evidence) (bool, error) {
	captured, start := c.captures[evidence.Host], int64(evidence.CaptureTime)
	if captured == nil {
		return false, nil
	}
	span := timeline.Range{Start: start, End: start + 1}.Widen(c.model.Parameters.MaxActivation)
	frames := sliceByTime(captured.frames, span, func(frame packet.Frame) int64 { return frame.Time })
	var withoutHistory, withoutClose, withoutPrefix packet.Frames
	var parser packet.Parser
	var parsed packet.Packet
	for _, frame := range frames {
		isForward, isReverse, isClose := true, true, false // a fragment, and a RaSTA channel, can belong to any flow
		if parser.Parse(&frame, &parsed) && step.Wire.Transport != wire.RedundantUDP.String() {
			source, destination := parsed.Source.String(), parsed.Destination.String()
			isForward = source == step.Wire.Source && destination == step.Wire.Destination
			isReverse = source == step.Wire.Destination && destination == step.Wire.Source
			isClose = parsed.Flags&(packet.FIN|packet.RST) != 0 && len(parsed.Payload) == 0
			if isForward && frame.Time == start && matchesAttempt(&parsed, step) {
				return true, nil
			}
			if offset := uint32(step.Wire.Sequence) - parsed.Sequence; isForward && frame.Time == start && parsed.Protocol == packet.TCP &&
				offset > 0 && offset < uint32(len(parsed.Payload)) {
				withoutPrefix = append(withoutPrefix, advanceSegment(frame, &parsed, offset))
			}
		}
		if isForward && !isClose && frame.Time >= start {
			withoutHistory = append(withoutHistory, frame)
		}
		if (isForward || isReverse) && !isClose {
			withoutClose = append(withoutClose, frame)
		}
	}
	// A later RaSTA retransmission gives its sequence number to the first transmission.
	withoutLater := sliceByTime(withoutHistory, timeline.Range{Start: start, End: start + 1}, func(frame packet.Frame) int64 { return frame.Time })
	for _, selected := range []packet.Frames{withoutHistory, withoutClose, withoutLater, withoutPrefix} {
		checker, err := newStepChecker(ctx, c.model, snapshot{evidence.Host: {ranges: captured.ranges, frames: selected}})
		if err != nil {
			return false, err
		}
		if isCaptured, err := checker.isCaptured(step, evidence); isCaptured || err != nil {
			return isCaptured, err
		}
	}
	return false, nil
}

// matchesAttempt reports whether step is a failed connection attempt, and parsed is its SYN.
func matchesAttempt(parsed *packet.Packet, step *trace.Step) bool {
	return parsed.Flags&(packet.SYN|packet.ACK) == packet.SYN && uint64(parsed.Sequence) == step.Wire.Sequence && len(step.Fields) == 0 &&
		slices.Contains([]string{trace.ConnectionRefused, trace.ConnectionTimeout, trace.HostUnreachable, trace.Timeout}, step.Outcome)
}

// advanceSegment returns a copy of frame whose TCP segment, parsed, starts offset bytes later. Zeros follow its payload.
func advanceSegment(frame packet.Frame, parsed *packet.Packet, offset uint32) packet.Frame {
	frame.Data = bytes.Clone(frame.Data)
	portAndSequence := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(nil, parsed.Destination.Port()), parsed.Sequence)
	if header, payload := bytes.Index(frame.Data, portAndSequence), bytes.LastIndex(frame.Data, parsed.Payload); header >= 0 && payload >= 0 {
		binary.BigEndian.PutUint32(frame.Data[header+2:], parsed.Sequence+offset)
		clear(frame.Data[payload : payload+len(parsed.Payload)])
		copy(frame.Data[payload:], parsed.Payload[offset:])
	}
	return frame
}
