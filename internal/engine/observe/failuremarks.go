package observe

import (
	"math/bits"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// FailureMarks condenses the summary of one tile for the screens of failures, so that the marks of all hosts fit in one
// record. A mark has markSize bytes: its tile part, and the hashes of its type, its sender and its receiver.
type FailureMarks []byte

const (
	markSize = 4
	// anyPart, in place of a tile part, makes a mark match every screen.
	anyPart = tilePartCount
	// missingCoveragePart is the tile part of the first mark if the tile has a TapMissing or an Awaited. It matches no screen.
	missingCoveragePart = tilePartCount + 1
	// anyHash stands for an unknown component, and as a type for any call that may lack a reply.
	anyHash = 0
)

// hashIndex maps a type or a component to a byte. Only an unknown one yields anyHash.
func hashIndex[Index ~int32](index Index) byte {
	if index < 0 {
		return anyHash
	}
	return byte(index%255) + 1
}

// ListFailureMarks returns the marks of host in tile. It calls only Store.ReadDelta. Those of a tile without a delta,
// or with a range that ConcernsAllHosts, match every screen.
func (o *Observer) ListFailureMarks(store Store, host deployment.HostIndex,
	tile timeline.Tile) (marks FailureMarks, hasDelta bool, err error) {
	r := o.newReader(store, host)
	matchAll := FailureMarks{anyPart, anyHash, anyHash, anyHash}
	stored := r.readDelta(tile)
	if stored == nil {
		return matchAll, false, r.err
	}
	decoded, isValid := decodePart(o, stored.summary, tile, (*deltaCoder).codeSummary)
	if !isValid {
		return matchAll, false, nil
	}
	if slices.ContainsFunc(decoded.tapMissing, ConcernsAllHosts) {
		return matchAll, true, nil
	}
	if len(decoded.tapMissing) > 0 || decoded.isAwaiting {
		marks = marks.addMark(missingCoveragePart, anyHash, anyHash, anyHash)
	}
	for _, failure := range decoded.failures {
		marks = marks.addMark(failure.part, hashIndex(failure.messageType), hashIndex(failure.from), hashIndex(failure.to))
	}
	if decoded.openCallParts != 0 && !r.areAnswered(decoded.openCalls, tile) {
		for parts := decoded.openCallParts; parts != 0; parts &= parts - 1 {
			marks = marks.addMark(byte(bits.TrailingZeros64(parts)), anyHash, anyHash, anyHash)
		}
	}
	return marks, true, r.err
}

// addMark appends a mark, unless m ends with an equal one.
func (m FailureMarks) addMark(part, messageType, from, to byte) FailureMarks {
	mark := [markSize]byte{part, messageType, from, to}
	if len(m) > 0 && [markSize]byte(m[len(m)-markSize:]) == mark {
		return m
	}
	return append(m, mark[:]...)
}

// LacksCoverage reports whether a selection in the tile of m depends on absent coverage.
func (m FailureMarks) LacksCoverage() bool { return len(m) > 0 && m[0] == missingCoveragePart }

// MatchFailureMarks reports whether span can hold a match of screen, which must select failures. marks are those of the
// tile of span.
func (o *Observer) MatchFailureMarks(marks FailureMarks, span timeline.Range, screen Screen) bool {
	first, last := getTilePart(span.Start), getTilePart(span.End-1)
	typeHash, componentHash := hashIndex(screen.Type), hashIndex(screen.Component)
	matchesCalls := o.matchesType(screen, wire.UnknownType)
	for ; len(marks) >= markSize; marks = marks[markSize:] {
		part := marks[0]
		messageType := marks[1]
		from := marks[2]
		to := marks[3]
		if part == anyPart {
			return true
		}
		if part < first || part > last {
			continue
		}
		matchesType := typeHash == anyHash || messageType == typeHash || messageType == anyHash && matchesCalls
		if matchesType && (componentHash == anyHash || min(from, to) == anyHash || from == componentHash || to == componentHash) {
			return true
		}
	}
	return false
}
