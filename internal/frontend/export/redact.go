package export

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// removeUnrelatedFrames removes from captures the frames that are not on a port of description. A host keeps all frames
// if an answer says that its traffic was not understood, because they are the evidence of that.
func removeUnrelatedFrames(captures snapshot, description *protocol.Description, answers []*trace.Answer) {
	isEvidence := map[string]bool{}
	for _, answer := range answers {
		for _, missing := range answer.Missing {
			captured := captures[missing.Host]
			if missing.Reason != string(timeline.NotUnderstood) || captured == nil {
				continue
			}
			// The manifest holds what the source itself reported.
			if !slices.ContainsFunc(captured.Missing, func(reported timeline.Missing) bool { return reported.Detail == missing.Detail }) {
				isEvidence[missing.Host] = true
			}
		}
	}
	for host, captured := range captures {
		if !isEvidence[host] {
			captured.frames = selectRelatedFrames(captured.frames, description)
		}
	}
}

func selectRelatedFrames(frames packet.Frames, description *protocol.Description) packet.Frames {
	var parser packet.Parser
	var parsed packet.Packet
	isRelated := make([]bool, len(frames))
	fragments := map[uint64][]int{} // indexes into frames, by datagram
	for index := range frames {
		isParsed := parser.Parse(&frames[index], &parsed)
		members := []int{index}
		if number := parser.DatagramNumber; number != 0 {
			fragments[number] = append(fragments[number], index)
			members = fragments[number]
		}
		if isParsed &&
			description.FindProtocolByPorts(wire.Transport(parsed.Protocol), parsed.Source.Port(), parsed.Destination.Port()) >= 0 {
			for _, member := range members {
				isRelated[member] = true
			}
		}
	}
	var related packet.Frames
	for index, frame := range frames {
		if isRelated[index] {
			related = append(related, frame)
		}
	}
	return related
}
