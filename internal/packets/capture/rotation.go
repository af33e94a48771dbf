package capture

import (
	"cmp"
	"time"

	"kilntrace/internal/packets/packet"
)

const (
	// boundaryChunkCount is how many chunks on each side of a rotation are compared.
	boundaryChunkCount = 16
	// MaxCoveredInterruption is the longest time without capture that counts as tap loss, which the peers' taps repair,
	// rather than as missing coverage.
	MaxCoveredInterruption = int64(50 * time.Millisecond)
	// silenceFactor times the longest silence within two files is the longest ordinary silence between them. With n packets
	// of Poisson traffic, a silence exceeds it with a probability of about 2/n².
	silenceFactor = 2
)

// flowExtent is the sequence numbers and times that one TCP flow spans in some packets.
type flowExtent struct {
	firstSequence, nextSequence uint32
	firstTime, lastTime         int64
	packetCount                 int
	hasSYN                      bool
}

// areContiguous reports whether the interval between two consecutive files was captured.
//
// It was not if both files declare their ranges, or if counterStep, the rise of the counter in their names, exceeds 1.
// It was not if a TCP flow skips sequence numbers across it, and it makes up at least half of the time in which that
// flow was unseen; the second condition distinguishes an absent file from tap loss near the rotation. Short connections
// and UDP leave no such sign, so an unusually long interval counts only if the flows that continue across it without a
// skip carry at least half of the packets before it. So does one in which a whole file would fit and that exceeds
// every silence by a quarter, unless counterStep is 1. With isIdle, an empty file has each counter between the two, and
// only skipped sequence numbers count.
func areContiguous(earlier, later *fileIndex, counterStep int, isIdle bool) (bool, error) {
	interval := later.covered.Start - earlier.covered.End
	if interval <= MaxCoveredInterruption {
		return true, nil
	}
	if !isIdle && (counterStep > 1 || earlier.isDeclared && later.isDeclared && counterStep != 1) {
		return false, nil
	}
	tail, tailError := new(chunkReader).readChunks(earlier.chunks[max(0, len(earlier.chunks)-boundaryChunkCount):], earlier.covered)
	head, headError := new(chunkReader).readChunks(later.chunks[:min(len(later.chunks), boundaryChunkCount)], later.covered)
	if err := cmp.Or(tailError, headError); err != nil {
		return false, err
	}
	extentsBefore := measureFlows(tail)
	continuedCount := 0
	for flow, after := range measureFlows(head) {
		before, found := extentsBefore[flow]
		if !found || after.hasSYN {
			continue
		}
		// A keep-alive probe carries the sequence number before the next one.
		if int32(after.firstSequence-before.nextSequence) <= 1 {
			continuedCount += before.packetCount
		} else if interval >= (after.firstTime-before.lastTime)/2 {
			return false, nil
		}
	}
	fileLength := max(earlier.covered.End-earlier.covered.Start, later.covered.End-later.covered.Start)
	silence := max(earlier.longestSilence, later.longestSilence)
	mayHoldFile := counterStep != 1 && interval >= fileLength/2 && interval > silence+silence/4
	isOrdinary := interval <= silenceFactor*silence && !mayHoldFile
	return isIdle || isOrdinary || continuedCount > 0 && 2*continuedCount >= len(tail), nil
}

func measureFlows(frames []Packet) map[packet.Flow]*flowExtent {
	extents := map[packet.Flow]*flowExtent{}
	var parser packet.Parser
	var parsed packet.Packet
	for index := range frames {
		if !parser.Parse(&frames[index], &parsed) || parsed.Protocol != packet.TCP || parsed.Unreachable || parsed.Flags&packet.RST != 0 {
			continue
		}
		nextSequence := parsed.Sequence + uint32(len(parsed.Payload)+parsed.CutLength)
		extent := extents[parsed.Flow]
		if extent == nil {
			extent = &flowExtent{firstSequence: parsed.Sequence, nextSequence: nextSequence, firstTime: frames[index].Time}
			extents[parsed.Flow] = extent
		}
		isSYN := parsed.Flags&packet.SYN != 0
		if int32(parsed.Sequence-extent.firstSequence) < 0 {
			extent.firstSequence = parsed.Sequence
		}
		if isSYN || int32(nextSequence-extent.nextSequence) > 0 {
			extent.nextSequence = nextSequence
		}
		extent.lastTime, extent.hasSYN = frames[index].Time, extent.hasSYN || isSYN
		extent.packetCount++
	}
	return extents
}
