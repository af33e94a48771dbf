package export

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// omittedFrames counts the frames of one tile that a bundle omits. Whether a tap captured anything tells an idle
// application from an interrupted capture, so an answer depends on that count.
type omittedFrames struct {
	Time  trace.Time `json:"time"` // of the first
	Count uint32     `json:"count"`
}

// placeholderData is an Ethernet frame of the type for local experiments, which stands for an omitted one.
var placeholderData = append(make([]byte, 12), 0x88, 0xb5)

// checkOmitted validates what a manifest says about omitted frames, and charges their placeholders to budget.
func checkOmitted(omitted []omittedFrames, budget *sizeBudget) error {
	for index, current := range omitted {
		if index > 0 && current.Time <= omitted[index-1].Time {
			return fmt.Errorf("the omitted frames at %s are not in time order", current.Time)
		} else if err := budget.consumeBytes(int(current.Count) * packetOverhead); err != nil {
			return err
		}
	}
	return nil
}

// listFrames returns at least the frames of h in span, with a placeholder for each omitted one.
func (h *hostCapture) listFrames(span timeline.Range) packet.Frames {
	omitted := sliceByTime(h.omitted, span, func(current omittedFrames) int64 { return int64(current.Time) })
	if len(omitted) == 0 {
		return h.frames
	}
	frames := slices.Clone(sliceByTime(h.frames, span, func(frame packet.Frame) int64 { return frame.Time }))
	for _, current := range omitted {
		placeholder := packet.Frame{Time: int64(current.Time), LinkType: packet.LinkEthernet, Data: placeholderData}
		frames = append(frames, slices.Repeat([]packet.Frame{placeholder}, int(current.Count))...)
	}
	slices.SortStableFunc(frames, func(a, b packet.Frame) int { return cmp.Compare(a.Time, b.Time) })
	return frames
}

// sliceByTime returns the part of sorted that lies in span.
func sliceByTime[Element any](sorted []Element, span timeline.Range, getTime func(Element) int64) []Element {
	findIndex := func(time int64) int {
		return sort.Search(len(sorted), func(index int) bool { return getTime(sorted[index]) >= time })
	}
	return sorted[findIndex(span.Start):max(findIndex(span.Start), findIndex(span.End))]
}

// redactCaptures returns captures without the frames that are not on a port of the model, if they still give exactly
// answers. A host keeps all frames if an answer says that its traffic was not understood, because they are the evidence
// of that. The other hosts then keep the connections that are described in a peer's tap, whose ports may be translated.
func redactCaptures(ctx context.Context, subject *Subject, captures snapshot, answers []*trace.Answer) (snapshot, error) {
	redacted := removeUndescribedFrames(captures, subject.Model.Protocol, listEvidenceHosts(captures, answers))
	recomputed, err := explainQueries(ctx, subject.Model, redacted, subject.Queries)
	if err != nil {
		return nil, err
	}
	for index, original := range answers {
		if !bytes.Equal(original.AppendJSON(nil), recomputed[index].AppendJSON(nil)) {
			return nil, fmt.Errorf("query %d: the %s answer differs without the packets of other ports", index+1, original.Status)
		}
	}
	return redacted, nil
}

func removeUndescribedFrames(captures snapshot, description *protocol.Description, isEvidence map[string]bool) snapshot {
	isDescribed := func(parsed *packet.Packet) bool {
		return description.FindProtocolByPorts(wire.Transport(parsed.Protocol), parsed.Source.Port(), parsed.Destination.Port()) >= 0
	}
	endsByHost, allEnds := map[string]map[connectionEnd]bool{}, map[connectionEnd]bool{}
	if len(isEvidence) > 0 {
		for host, captured := range captures {
			endsByHost[host] = listConnectionEnds(captured, isDescribed)
			maps.Copy(allEnds, endsByHost[host])
		}
	}
	redacted := maps.Clone(captures)
	for host, captured := range captures {
		isTranslated := func(end connectionEnd) bool { return allEnds[end] && !endsByHost[host][end] }
		if !isEvidence[host] {
			redacted[host] = removeUnrelatedFrames(*captured, func(parsed *packet.Packet) bool {
				return isDescribed(parsed) || wire.Transport(parsed.Protocol) == wire.TCP &&
					(isTranslated(connectionEnd{parsed.Source, parsed.Destination.Addr()}) ||
						isTranslated(connectionEnd{parsed.Destination, parsed.Source.Addr()}))
			})
		}
	}
	return redacted
}

// connectionEnd identifies a TCP connection whatever the port of its other end.
type connectionEnd struct {
	local  netip.AddrPort
	remote netip.Addr
}

func listConnectionEnds(captured *hostCapture, isSelected func(*packet.Packet) bool) map[connectionEnd]bool {
	ends := map[connectionEnd]bool{}
	var parser packet.Parser
	var parsed packet.Packet
	for index := range captured.frames {
		if parser.Parse(&captured.frames[index], &parsed) && wire.Transport(parsed.Protocol) == wire.TCP && isSelected(&parsed) {
			ends[connectionEnd{parsed.Source, parsed.Destination.Addr()}] = true
			ends[connectionEnd{parsed.Destination, parsed.Source.Addr()}] = true
		}
	}
	return ends
}

// listEvidenceHosts returns the hosts whose packets an answer finds not to be understood.
func listEvidenceHosts(captures snapshot, answers []*trace.Answer) map[string]bool {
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
	return isEvidence
}

func removeUnrelatedFrames(captured hostCapture, isKept func(*packet.Packet) bool) *hostCapture {
	frames := captured.frames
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
		if isParsed && isKept(&parsed) {
			for _, member := range members {
				isRelated[member] = true
			}
		}
	}
	captured.frames = nil
	for index, frame := range frames {
		switch last := len(captured.omitted) - 1; {
		case isRelated[index]:
			captured.frames = append(captured.frames, frame)
		case last >= 0 && timeline.TileAt(int64(captured.omitted[last].Time)) == timeline.TileAt(frame.Time):
			captured.omitted[last].Count++
		default:
			captured.omitted = append(captured.omitted, omittedFrames{trace.Time(frame.Time), 1})
		}
	}
	return &captured
}
