package check

import (
	"fmt"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
)

// sighting is one tap's record of one message. Sequence numbers wrap, so Wire alone is not unique.
type sighting struct {
	wire            trace.Wire
	host, direction string
	captureTime     trace.Time
}

// listSightings yields the step id and the sighting of each evidence entry.
func listSightings(current *trace.Trace) iter.Seq2[string, sighting] {
	return func(yield func(string, sighting) bool) {
		for index := range current.Steps {
			step := &current.Steps[index]
			for _, evidence := range step.Evidence {
				if !yield(step.ID, sighting{
					wire:        *step.Wire,
					host:        evidence.Host,
					direction:   evidence.Direction,
					captureTime: evidence.CaptureTime,
				}) {
					return
				}
			}
		}
	}
}

// hasRepeatedHash reports whether two of hashes, which are uniformly distributed, agree in all but their lowest bit.
func hasRepeatedHash(hashes []uint64) bool {
	table := make([]uint64, 2<<bits.Len(uint(len(hashes)))) // open addressing; 0 is a free slot
	mask := uint64(len(table) - 1)
	for _, hash := range hashes {
		hash |= 1
		slot := hash >> 1 & mask
		for ; table[slot] != 0; slot = (slot + 1) & mask {
			if table[slot] == hash {
				return true
			}
		}
		table[slot] = hash
	}
	return false
}

// checkUniqueMessages compares whole sightings only if two of their hashes are equal.
func checkUniqueMessages(traces []trace.Trace, hashes []uint64) *Violation {
	if !hasRepeatedHash(hashes) {
		return nil
	}
	seen := make(map[sighting]bool, len(hashes))
	for index := range traces {
		for stepID, current := range listSightings(&traces[index]) {
			if seen[current] {
				return &Violation{Kind: DuplicateMessage, TraceID: traces[index].ID, NodeID: stepID,
					Detail: fmt.Sprintf("message %+v, captured by %s at %s, occurs twice", current.wire, current.host, current.captureTime)}
			}
			seen[current] = true
		}
	}
	return nil
}

// unpairedSighting is the only evidence of a step between two hosts that both have a tap.
type unpairedSighting struct {
	trace.Evidence
	step   *trace.Step
	hasGap bool // a gap says that the other tap missed the message
}

// mayEqual reports whether s and other, which have one wire id, can be the two ends of one message. They are two messages
// with a wrapped sequence number if they differ, or if the other end of each is absent for a stated reason.
func (s unpairedSighting) mayEqual(other unpairedSighting, missing []trace.Missing) bool {
	distance := max(s.CaptureTime-other.CaptureTime, other.CaptureTime-s.CaptureTime)
	if s.Direction == other.Direction || distance > trace.Time(wire.MaxCopyDistance) || s.step.Type != other.step.Type ||
		!maps.Equal(s.step.Fields, other.step.Fields) {
		return false
	}
	const tolerance = trace.Time(timeline.TileLength) // for the clock skew
	isExplained := func(end unpairedSighting, peer string) bool {
		return end.hasGap || distance > tolerance && slices.ContainsFunc(missing, func(absent trace.Missing) bool {
			return absent.Host == peer && absent.Start-distance <= end.CaptureTime && end.CaptureTime < absent.End+distance
		})
	}
	return !isExplained(s, other.Host) || !isExplained(other, s.Host)
}

// checkJoinedEnds verifies that the sender's and the receiver's sighting of one message are not two steps.
// That needs absent coverage.
func (c *Checker) checkJoinedEnds(answer *trace.Answer) *Violation {
	seen := map[trace.Wire][]unpairedSighting{}
	for _, current := range answer.Traces {
		for index := range current.Steps {
			step := &current.Steps[index]
			if len(step.Evidence) != 1 || !c.capturedHosts[step.FromHost] || !c.capturedHosts[step.ToHost] {
				continue
			}
			unpaired := unpairedSighting{
				step.Evidence[0], step,
				slices.ContainsFunc(current.Gaps, func(gap trace.Gap) bool { return gap.Step != nil && *gap.Step == step.ID }),
			}
			for _, other := range seen[*step.Wire] {
				if unpaired.mayEqual(other, answer.Missing) {
					return &Violation{
						Kind:    DuplicateMessage,
						TraceID: current.ID,
						NodeID:  step.ID,
						Detail: fmt.Sprintf("message %+v occurs twice: once as %s captured it, and once as %s did",
							*step.Wire, unpaired.Host, other.Host),
					}
				}
			}
			seen[*step.Wire] = append(seen[*step.Wire], unpaired)
		}
	}
	return nil
}
