package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// The time after a step's first packet for which its connection is exported. It holds the rest of a split
// message and its acknowledgement, or for a failed call the retransmissions and the reset.
const (
	stepContext    = int64(time.Millisecond)
	failureContext = int64(time.Second)
)

// annotation is one evidence entry of a step.
type annotation struct {
	timeline.Range // from the capture time to the end of the context
	wire           *trace.Wire
	comment        string
}

type exportedPacket struct {
	capture.Packet
	host     string
	header   packet.Packet // zero for an IP fragment that completes no datagram
	comments []string
	selected bool
}

// writePcapng writes the packets of answer's observed steps, with one interface per host and raw times.
func writePcapng(ctx context.Context, output io.Writer, answer *trace.Answer, source capture.Source) error {
	var packets []exportedPacket
	annotationsByHost := listAnnotations(answer)
	for _, host := range slices.Sorted(maps.Keys(annotationsByHost)) {
		selected, err := selectPackets(ctx, source, host, annotationsByHost[host])
		if err != nil {
			return err
		}
		packets = append(packets, selected...)
	}
	slices.SortStableFunc(packets, func(a, b exportedPacket) int { return cmp.Compare(a.Time, b.Time) })
	writer := capture.NewWriter(output)
	for _, current := range packets {
		if err := writer.WritePacket(current.host, current.Packet, strings.Join(current.comments, "\n")); err != nil {
			return err
		}
	}
	return writer.Flush()
}

func listAnnotations(answer *trace.Answer) map[string][]annotation {
	annotationsByHost := map[string][]annotation{}
	for _, current := range answer.Traces {
		for _, step := range current.Steps {
			length := stepContext
			if step.Outcome != "" || step.Delivery != "" {
				length = failureContext
			}
			for _, evidence := range step.Evidence {
				span := timeline.Range{Start: int64(evidence.CaptureTime), End: int64(evidence.CaptureTime) + length}
				annotationsByHost[evidence.Host] = append(annotationsByHost[evidence.Host],
					annotation{span, step.Wire, formatComment(&current, &step)})
			}
		}
	}
	return annotationsByHost
}

func formatComment(current *trace.Trace, step *trace.Step) string {
	comment := fmt.Sprintf("trace %s step %s: %s %s from %s to %s {%s}; rule %s; confidence %v", current.ID, step.ID,
		step.Kind, step.Type, step.From, step.To, render.FormatFields(step.Fields, step.ValueNames), step.Rule, step.Confidence)
	if step.Parent != nil {
		comment += "; parent " + *step.Parent
	}
	if step.Failure {
		comment += "; " + cmp.Or(step.Outcome, "failure") + ", cause " + step.Cause
	}
	return render.Escape(comment)
}

// selectPackets returns the annotated packets of host, and the packets of their connections that follow.
func selectPackets(ctx context.Context, source capture.Source, host string, annotations []annotation) ([]exportedPacket, error) {
	packets, err := readPackets(ctx, source, host, annotations)
	if err != nil {
		return nil, err
	}
	compareTime := func(current exportedPacket, t int64) int { return cmp.Compare(current.Time, t) }
	for _, current := range annotations {
		first, _ := slices.BinarySearchFunc(packets, current.Start, compareTime)
		end, _ := slices.BinarySearchFunc(packets, current.End, compareTime)
		target := findEvidencePacket(packets[first:end], current)
		if target == nil {
			return nil, fmt.Errorf("the capture of %s has no packet at %s", host, trace.Time(current.Start))
		}
		target.comments = append(target.comments, current.comment)
		for index := first; index < end; index++ {
			if flow := packets[index].header.Flow; flow == target.header.Flow || flow == target.header.Flow.Reverse() {
				packets[index].selected = true
			}
		}
	}
	return slices.DeleteFunc(packets, func(current exportedPacket) bool { return !current.selected }), nil
}

// readPackets parses the packets around annotations. It selects every IP fragment, since they name no ports.
func readPackets(ctx context.Context, source capture.Source, host string, annotations []annotation) ([]exportedPacket, error) {
	var spans []timeline.Range
	for _, current := range annotations {
		spans = append(spans, timeline.Range{Start: current.Start - stepContext, End: current.End})
	}
	var packets []exportedPacket
	var parser packet.Parser
	for _, span := range timeline.MergeRanges(spans) {
		frames, err := capture.ReadFrames(ctx, source, host, span)
		if err != nil {
			return nil, err
		}
		for _, frame := range frames {
			var header packet.Packet
			if fragmentCount := parser.Skipped[packet.Fragment]; parser.Parse(&frame, &header) {
				packets = append(packets, exportedPacket{Packet: frame, host: host, header: header})
			} else if parser.Skipped[packet.Fragment] > fragmentCount {
				packets = append(packets, exportedPacket{Packet: frame, host: host, selected: true})
			}
		}
	}
	return packets, nil
}

// findEvidencePacket returns the packet captured at target.Start that matches target.wire best, or nil.
// A coarse clock gives several packets one time.
func findEvidencePacket(packets []exportedPacket, target annotation) *exportedPacket {
	var best *exportedPacket
	bestScore := -1
	for index := 0; index < len(packets) && packets[index].Time == target.Start; index++ {
		header := &packets[index].header
		score := min(len(header.Payload), 1)
		if header.Source.String() == target.wire.Source && header.Destination.String() == target.wire.Destination {
			score++
			if header.Protocol == packet.TCP && uint32(target.wire.Sequence)-header.Sequence < uint32(len(header.Payload)) {
				score++
			}
		}
		if score > bestScore {
			best, bestScore = &packets[index], score
		}
	}
	return best
}
