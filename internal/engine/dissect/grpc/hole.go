package grpc

import (
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
)

// About half of the packets of a connection hold only PING and WINDOW_UPDATE frames, so the size of a hole says little. But
// stream ids have no gaps, and each stream ends once.

const (
	pingSize, windowUpdateSize = frameHeaderSize + 8, frameHeaderSize + 4
	// minMessageSize is that of trailers with one indexed field.
	minMessageSize = frameHeaderSize + 1
	// minOpeningSize is that of a HEADERS frame with the indexed pseudo-headers and content-type.
	minOpeningSize = frameHeaderSize + pseudoHeaderCount + 1
)

// mayBeControlFrames reports whether a few PING and WINDOW_UPDATE frames can have size bytes.
func mayBeControlFrames(size int) bool {
	const maxPingCount, maxUpdateCount = 2, 3
	for count := 0; count <= maxPingCount && count*pingSize <= size; count++ {
		if rest := size - count*pingSize; rest%windowUpdateSize == 0 && rest <= maxUpdateCount*windowUpdateSize {
			return true
		}
	}
	return false
}

// CountHoleMessages implements dissect.HoleCounter.
func (m *machine) CountHoleMessages(direction flow.Direction, hole dissect.Extent) (count int) {
	from, size := client, hole.End-hole.Start
	if direction == m.ToServer {
		count = min(m.countMissedOpenings(hole), size/minOpeningSize)
	} else if from = server; size%pingSize != 0 || !mayBeControlFrames(size) {
		count = min(m.countMissedEnds(hole), size/minMessageSize)
	}
	if count == 0 && !mayBeControlFrames(size) && m.hasStreams && slices.ContainsFunc(m.calls, func(own call) bool {
		found, _ := m.identifyMethod(&own)
		return found != nil && found.formats[from].isStream && (!own.trailers.exists() || from == client || own.trailers.Start > hole.Start)
	}) {
		return 1
	}
	return count
}

// findReplyStart returns the first position of the server at which the trailers of own, which is open, can lie. It passes over the holes
// for which no lost message stands, since nothing else would end own.
func (m *machine) findReplyStart(own *call) int {
	responses := m.frames[server].stream
	start := m.frames[client].stream.GetAcknowledged(own.opening.Start, responses)
	if own.response.exists() {
		start = own.response.End
	}
	for {
		hole := dissect.Extent{Start: responses.FindHole(start), End: m.session.GetSender(m.ToClient).Sent}
		if next := responses.FindRange(hole.Start); next < len(responses.Ranges) {
			hole.End = responses.Ranges[next].Start
		}
		if hole.End <= hole.Start || !mayBeControlFrames(hole.End-hole.Start) || m.CountHoleMessages(m.ToClient, hole) > 0 {
			return start
		}
		start = hole.End
	}
}

// countMissedOpenings returns the number of stream ids that the client has skipped at hole. The holes between the same two openings
// share them, and each earlier one that control frames cannot fill takes one.
func (m *machine) countMissedOpenings(hole dissect.Extent) int {
	var before, after *call
	highestID := uint32(0)
	for i := range m.calls {
		own := &m.calls[i]
		if highestID = max(highestID, own.id); own.opening.exists() && own.opening.Start < hole.Start {
			before = own
		} else if own.opening.exists() && after == nil {
			after = own
		}
	}
	size, count := hole.End-hole.Start, 0
	switch {
	case before != nil && after != nil:
		count = (int(after.id)-int(before.id))/2 - 1
	case before != nil && highestID > before.id:
		count = int(highestID-before.id) / 2
	case mayBeControlFrames(size):
		return 0
	default:
		return 1
	}
	for _, other := range m.frames[client].skipped {
		isRival := other.Start > before.opening.Start && (after == nil || other.Start < after.opening.Start) && !mayBeControlFrames(other.End-other.Start)
		if isRival && (other.End <= hole.Start || other.Start >= hole.End && (mayBeControlFrames(size) || count > 1)) {
			count--
		}
	}
	return max(count, 0)
}

// countMissedEnds returns the number of streams that were open at hole, of the server, and that no captured frame continues after it.
func (m *machine) countMissedEnds(hole dissect.Extent) (count int) {
	requests, responses := m.frames[client].stream, m.frames[server].stream
	received := dissect.MaxPosition
	if next := responses.FindRange(hole.End); next < len(responses.Ranges) {
		received = responses.GetAcknowledged(responses.Ranges[next].Start, requests)
	}
	for i := range m.calls {
		own := &m.calls[i]
		if m.isEnded(own) || own.response.exists() && own.response.Start > hole.Start ||
			own.opening.exists() && (own.opening.Start >= received || requests.GetAcknowledged(own.opening.Start, responses) >= hole.End) {
			continue
		}
		count++
	}
	// A call before the input, or within another hole, can be open too.
	if size := hole.End - hole.Start; count == 0 && !mayBeControlFrames(size) && !m.endsWithinResponse(hole) {
		return 1
	}
	return count
}

// endsWithinResponse reports whether hole must hold the header or a payload of a response whose trailers are captured.
func (m *machine) endsWithinResponse(hole dissect.Extent) bool {
	return slices.ContainsFunc(m.calls, func(own call) bool {
		return own.trailers.exists() && own.trailers.Start >= hole.End && !own.status.isTrailersOnly &&
			(!own.response.exists() || own.response.Start < hole.Start && own.payloads[server].count == 0)
	})
}
