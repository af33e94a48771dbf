package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/model"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// The time after a step's first packet for which its connection is exported. It holds the rest of a split
// message and its acknowledgement, or for a failed call the retransmissions and the reset.
const (
	stepContext    = int64(time.Millisecond)
	failureContext = int64(time.Second)
)

// fragmentReach is how far from a step's time the other IP fragments of its datagram are sought.
const fragmentReach = int64(2 * time.Second)

// annotation is one evidence entry of a step.
type annotation struct {
	timeline.Range // from the capture time to the end of the context
	wire           *trace.Wire
	comment        string
}

type exportedPacket struct {
	capture.Packet
	host     string
	header   packet.Packet // for an IP fragment, that of its datagram; zero if that is incomplete
	datagram uint64        // see packet.Parser.DatagramNumber
	comments []string
	selected bool
}

// writePcapng writes the packets of answer's observed steps, with one interface per host and raw times.
func writePcapng(ctx context.Context, output io.Writer, answer *trace.Answer, source capture.Source, m *model.Model) error {
	var packets []exportedPacket
	annotationsByHost := listAnnotations(answer)
	for _, host := range slices.Sorted(maps.Keys(annotationsByHost)) {
		selected, err := selectPackets(ctx, source, m.Protocol, host, annotationsByHost[host])
		if err != nil {
			return err
		}
		packets = append(packets, selected...)
	}
	slices.SortStableFunc(packets, func(a, b exportedPacket) int { return cmp.Compare(a.Time, b.Time) })
	writer := capture.NewWriter(output, limitComments(describeAnswer(answer))...)
	for _, current := range packets {
		if err := writer.WritePacket(current.host, current.Packet, current.comments...); err != nil {
			return err
		}
	}
	return writer.Flush()
}

func listAnnotations(answer *trace.Answer) map[string][]annotation {
	annotationsByHost := map[string][]annotation{}
	for _, current := range answer.Traces {
		tree := trace.NewTree(&current)
		for _, step := range current.Steps {
			length := stepContext
			if step.Outcome != "" || step.Delivery != "" {
				length = failureContext
			}
			for _, evidence := range step.Evidence {
				span := timeline.Range{Start: int64(evidence.CaptureTime), End: int64(evidence.CaptureTime) + length}
				annotationsByHost[evidence.Host] = append(annotationsByHost[evidence.Host],
					annotation{span, step.Wire, formatComment(answer.Status, &current, tree, &step)})
			}
		}
	}
	return annotationsByHost
}

// describeAnswer returns the comments of the file: the status, the missing ranges and the causes that explain states.
func describeAnswer(answer *trace.Answer) []string {
	comments := []string{fmt.Sprintf("kilntrace answer: status %s; model %s", answer.Status, answer.ModelVersion)}
	for _, missing := range answer.Missing {
		comment := fmt.Sprintf("missing: host %s from %s to %s: %s", missing.Host, missing.Start, missing.End, missing.Reason)
		if missing.Detail != "" {
			comment += ": " + missing.Detail
		}
		comments = append(comments, render.Escape(comment))
	}
	selected := render.ListSelectedSteps(answer)
	for _, current := range answer.Traces {
		tree := trace.NewTree(&current)
		for _, failure := range render.ListExplained(&current, tree, selected[current.ID]) {
			comments = append(comments, render.Escape(fmt.Sprintf("trace %s explains %s %s: %s",
				current.ID, failure.ID, failure.Type, formatFailure(tree, failure))))
		}
	}
	return comments
}

// maxSectionCommentSize leaves room for the rest of a section header, which libpcap limits to 1 MiB.
const maxSectionCommentSize = 1<<20 - 4096

// limitComments returns as many comments as fit in a section header, and the number of the others.
func limitComments(comments []string) []string {
	const optionOverhead = 7 // code, length and padding
	size := 0
	for index, comment := range comments {
		if size += len(comment) + optionOverhead; size > maxSectionCommentSize {
			return append(comments[:index:index], fmt.Sprintf("%d more comments do not fit here; the JSON export has all missing ranges and causes", len(comments)-index))
		}
	}
	return comments
}

func formatFailure(tree *trace.Tree, failure *trace.Step) string {
	cause := render.FindStatedCause(tree, failure)
	if cause == nil {
		return "outcome unknown"
	}
	text := fmt.Sprintf("%s, cause %s (%s %s from %s to %s), cause confidence %v", cmp.Or(failure.Outcome, "failure"),
		cmp.Or(cause.Step, "in trace "+cause.Trace), cause.Label, cmp.Or(cause.Type, "message"), cause.From, cause.To, cause.Probability)
	if origin := tree.ByID[cause.Step]; origin != nil && origin.Step != nil {
		text += formatBlocked(origin.Step.Blocked)
	} else if origin != nil && origin.Gap.Reason == trace.NotSent {
		text += ", " + origin.Gap.Type + " was not sent" + formatBlocked(origin.Gap.Blocked)
	}
	if failure.Recovered {
		text += ", recovered by a retry"
	}
	return text
}

func formatBlocked(blocked *trace.Blocked) string {
	if blocked == nil {
		return ""
	}
	return fmt.Sprintf(", blocked by %s (%s) since %s", blocked.Host, blocked.Reason, blocked.Start)
}

func formatComment(status trace.Status, current *trace.Trace, tree *trace.Tree, step *trace.Step) string {
	comment := fmt.Sprintf("trace %s step %s: %s %s from %s to %s {%s}; rule %s; confidence %v", current.ID, step.ID,
		step.Kind, step.Type, step.From, step.To, render.FormatFields(step.Fields, step.ValueNames), step.Rule, step.Confidence)
	if step.Parent != nil {
		comment += "; parent " + *step.Parent
	}
	if step.Failure {
		comment += "; " + formatFailure(tree, step)
	}
	for _, candidate := range step.OutcomeCandidates {
		comment += fmt.Sprintf("; possible outcome %s (%v)", candidate.Outcome, candidate.Confidence)
	}
	if step.Delivery != "" {
		comment += "; delivery " + step.Delivery
	}
	if step.Unexpanded {
		comment += "; unexpanded"
	}
	if status != trace.Complete {
		comment += "; the answer is " + string(status) + ", see the comment of the file"
	}
	return render.Escape(comment)
}

// selectPackets returns the annotated packets of host, and the packets of their connections that follow.
func selectPackets(
	ctx context.Context, source capture.Source, protocols *protocol.Description, host string, annotations []annotation,
) ([]exportedPacket, error) {
	packets, err := readPackets(ctx, source, host, annotations, stepContext)
	if slices.ContainsFunc(packets, func(current exportedPacket) bool { return current.datagram != 0 && current.header.Protocol == 0 }) {
		packets, err = readPackets(ctx, source, host, annotations, fragmentReach)
	}
	if err != nil {
		return nil, err
	}
	isSelected := map[uint64]bool{} // by datagram
	compareTime := func(current exportedPacket, t int64) int { return cmp.Compare(current.Time, t) }
	for _, current := range annotations {
		first, _ := slices.BinarySearchFunc(packets, current.Start, compareTime)
		end, _ := slices.BinarySearchFunc(packets, current.End, compareTime)
		target := findEvidencePacket(packets[first:end], current, protocols)
		if target == nil {
			return nil, fmt.Errorf("the capture of %s has no packet at %s", host, trace.Time(current.Start))
		}
		target.comments, target.selected = append(target.comments, current.comment), true
		for index := first; index < end; index++ {
			if flow := packets[index].header.Flow; flow.Protocol != 0 && (flow == target.header.Flow || flow == target.header.Flow.Reverse()) {
				packets[index].selected = true
				isSelected[packets[index].datagram] = packets[index].datagram != 0
			}
		}
	}
	return slices.DeleteFunc(packets, func(current exportedPacket) bool { return !current.selected && !isSelected[current.datagram] }), nil
}

// readPackets parses the packets within margin of annotations.
func readPackets(ctx context.Context, source capture.Source, host string, annotations []annotation, margin int64) ([]exportedPacket, error) {
	var spans []timeline.Range
	for _, current := range annotations {
		spans = append(spans, current.Widen(margin))
	}
	var packets []exportedPacket
	var parser packet.Parser
	fragments := map[uint64][]int{} // indexes into packets, by datagram
	for _, span := range timeline.MergeRanges(spans) {
		frames, err := capture.ReadFrames(ctx, source, host, span)
		if err != nil {
			return nil, err
		}
		for _, frame := range frames {
			var header packet.Packet
			if parser.Parse(&frame, &header) {
				for _, earlier := range fragments[parser.DatagramNumber] {
					packets[earlier].header = header
				}
				packets = append(packets, exportedPacket{Packet: frame, host: host, header: header, datagram: parser.DatagramNumber})
			} else if parser.DatagramNumber != 0 {
				fragments[parser.DatagramNumber] = append(fragments[parser.DatagramNumber], len(packets))
				packets = append(packets, exportedPacket{Packet: frame, host: host, datagram: parser.DatagramNumber})
			}
		}
	}
	return packets, nil
}

// findEvidencePacket returns the packet captured at target.Start that matches target.wire best, or nil.
// A coarse clock gives several packets one time.
func findEvidencePacket(packets []exportedPacket, target annotation, protocols *protocol.Description) *exportedPacket {
	var best *exportedPacket
	bestScore := -1
	for index := 0; index < len(packets) && packets[index].Time == target.Start; index++ {
		header := &packets[index].header
		score := min(len(header.Payload), 1)
		if header.Source.String() == target.wire.Source && header.Destination.String() == target.wire.Destination {
			score += 2
		}
		if containsSequence(header, target.wire.Sequence, protocols) { // also on a translated flow or a RaSTA channel
			score++
		}
		if score > bestScore {
			best, bestScore = &packets[index], score
		}
	}
	return best
}

// containsSequence reports whether a message with the given trace.Wire.Sequence starts in the payload of header.
func containsSequence(header *packet.Packet, sequence uint64, protocols *protocol.Description) bool {
	if header.Protocol == packet.TCP {
		return uint32(sequence)-header.Sequence < uint32(len(header.Payload))
	}
	index := protocols.FindProtocolByPorts(wire.UDP, header.Source.Port(), header.Destination.Port())
	return index >= 0 && decode.ContainsSequence(&protocols.Protocols[index], header.Payload, sequence)
}
