package capture

import (
	"cmp"
	"math/bits"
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
	// A file that ends at a size ends after an arbitrary packet, so a silence that follows under one packet in rareSilenceDivisor
	// is improbable there.
	rareSilenceDivisor = 100
)

// flowExtent is the sequence numbers and times that one flow spans in some packets. Those of a UDP flow are its IPv4
// identifications, in the upper 16 bits.
type flowExtent struct {
	firstSequence, nextSequence uint32
	firstTime, lastTime         int64
	packetCount                 int
	hasSYN                      bool
	isUnnumbered                bool // a UDP flow whose identifications do not count its datagrams
}

// areContiguous reports whether the interval between two consecutive files was captured.
//
// It was not if both files declare their ranges, or if counterStep, the rise of the counter in their names, exceeds 1.
// It was not if a flow skips sequence numbers across it, and it makes up at least half of the time in which that flow was
// unseen; the second condition distinguishes an absent file from tap loss near the rotation. Short connections and most UDP flows
// leave no such sign, so an interval that is no ordinary silence counts only if the flows that continue across it without a
// skip carry at least half of the packets before it. With isIdle, an empty file has each counter between the two, and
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
		if !found || after.hasSYN || before.isUnnumbered || after.isUnnumbered ||
			flow.Protocol == packet.UDP && before.lastTime-before.firstTime <= MaxCoveredInterruption { // any sender counts within a burst
			continue
		}
		// A keep-alive probe carries the sequence number before the next one.
		if int32(after.firstSequence-before.nextSequence) <= 1 {
			continuedCount += before.packetCount
		} else if interval >= (after.firstTime-before.lastTime)/2 {
			return false, nil
		}
	}
	return isIdle || isOrdinarySilence(earlier, later, counterStep) || continuedCount > 0 && 2*continuedCount >= len(tail), nil
}

// isOrdinarySilence reports whether the traffic of two consecutive files explains the interval between them.
func isOrdinarySilence(earlier, later *fileIndex, counterStep int) bool {
	interval := later.covered.Start - earlier.covered.End
	fileLength := max(earlier.covered.End-earlier.covered.Start, later.covered.End-later.covered.Start)
	silence := max(earlier.longestSilence, later.longestSilence)
	switch {
	case interval > silenceFactor*silence:
		return false
	case counterStep == 1:
		return true
	case interval >= fileLength/2 && interval > silence+silence/4: // a whole file fits
		return false
	case isRotatedByTime(earlier, later): // a rotation falls into a silence in proportion to its length
		return true
	}
	similarCount, totalCount := 0, 0
	for bitLength := range earlier.silenceCounts {
		count := earlier.silenceCounts[bitLength] + later.silenceCounts[bitLength]
		if totalCount += count; bitLength >= bits.Len64(uint64(interval/silenceFactor)) {
			similarCount += count
		}
	}
	return similarCount*rareSilenceDivisor >= totalCount
}

// isRotatedByTime reports whether two files have times in their names, and do not show a rotation by size: equal sizes, and
// unequal lengths.
func isRotatedByTime(earlier, later *fileIndex) bool {
	isNear := func(a, b, divisor int64) bool { return max(a-b, b-a)*divisor <= a }
	return timeInName.MatchString(earlier.name) && (!isNear(int64(earlier.size), int64(later.size), 100) ||
		isNear(earlier.covered.End-earlier.covered.Start, later.covered.End-later.covered.Start, 10))
}

func measureFlows(frames []Packet) map[packet.Flow]*flowExtent {
	extents := map[packet.Flow]*flowExtent{}
	var parser packet.Parser
	var parsed packet.Packet
	for index := range frames {
		if !parser.Parse(&frames[index], &parsed) || parsed.Unreachable || parsed.Protocol == packet.TCP && parsed.Flags&packet.RST != 0 {
			continue
		}
		nextSequence := parsed.Sequence + uint32(len(parsed.Payload)+parsed.CutLength)
		if parsed.Protocol == packet.UDP {
			parsed.Sequence, parsed.Flags = uint32(parser.Identification)<<16, 0
			nextSequence = parsed.Sequence + 1<<16
		}
		extent := extents[parsed.Flow]
		if extent == nil {
			extent = &flowExtent{firstSequence: parsed.Sequence, nextSequence: nextSequence, firstTime: frames[index].Time}
			extents[parsed.Flow] = extent
		} else if parsed.Protocol == packet.UDP && (parsed.Sequence != extent.nextSequence || !parsed.Source.Addr().Is4()) {
			extent.isUnnumbered = true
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
