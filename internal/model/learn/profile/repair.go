package profile

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// coarseResolution is that of the start times of some SDKs, whose durations are exact.
	coarseResolution = int64(time.Millisecond)
	// minCoarseCount is the number of such times that does not occur by chance.
	minCoarseCount = 4
)

func compareStarts(a, b *span) int {
	return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end))
}

// refineStarts estimates the start times that a service has truncated.
func refineStarts(spans, roots []*span, warnings *warningSet) {
	type resolution struct {
		count                       int
		hasFineStart, hasFineLength bool
	}
	services := map[string]resolution{}
	for _, s := range spans {
		name := s.process[serviceNameKey]
		seen := services[name]
		services[name] = resolution{
			seen.count + 1, seen.hasFineStart || s.start%coarseResolution != 0, seen.hasFineLength || s.end%coarseResolution != 0,
		}
	}
	hasCoarseStarts := false
	for _, s := range spans {
		seen := services[s.process[serviceNameKey]]
		s.reportedStart, s.hasCoarseStart = s.start, seen.count >= minCoarseCount && !seen.hasFineStart && seen.hasFineLength
		hasCoarseStarts = hasCoarseStarts || s.hasCoarseStart
	}
	if !hasCoarseStarts {
		return
	}
	layouts := listLayouts(roots)
	estimateGaps(layouts)
	for _, current := range layouts {
		if current.moveChildren() {
			warnings.addName("services whose spans start at whole milliseconds, so that calls which overlap by less are "+
				"taken to be in sequence", current.parent.process[serviceNameKey])
		}
	}
}

// orderCalls delays each client span under s that overlaps the previous one by less than coarseResolution, if s is long
// enough to hold them in sequence. It reports whether it delayed one.
func (s *span) orderCalls() (hasDelayed bool) {
	var calls []*span
	var totalLength int64
	for _, child := range s.children {
		if child.kind == clientSpan && child.isInSameProcess(s) {
			calls, totalLength = append(calls, child), min(totalLength+child.end-child.start, maxTime)
		}
	}
	if totalLength > s.end-s.start {
		return false
	}
	slices.SortStableFunc(calls, compareStarts)
	for index := 1; index < len(calls); index++ {
		call := calls[index]
		if overlap := calls[index-1].end - call.start; overlap >= 0 && overlap < coarseResolution {
			call.start, call.end, hasDelayed = call.start+overlap+1, call.end+overlap+1, true
		}
	}
	for _, call := range calls {
		if call.end >= s.end && call.end-s.end < coarseResolution {
			s.end = call.end + 1
		}
	}
	return hasDelayed
}

// splitAttempts gives each server span under the client span s a client span of its own, if s holds several attempts.
func (s *span) splitAttempts(samples offsetSamples, warnings *warningSet) {
	servers := s.listAttempts()
	if len(servers) < 2 {
		return
	}
	attempts, isAligned := samples.alignAttempts(s, servers)
	if !isAligned {
		warnings.addName("client spans with server spans on several hosts whose clock offsets are unknown, so that the order of "+
			"the attempts may be wrong", s.name)
	}
	last := len(attempts) - 1
	// The first attempt starts and the last one ends one transit within s.
	transit := (s.end - s.start - (attempts[last].end - attempts[0].start)) / 2
	margin := transit
	for index := range last {
		margin = min(margin, (attempts[index+1].start-attempts[index].end-1)/3)
	}
	if margin < 0 {
		warnings.addName("client spans with several server spans that are not in sequence, and are taken for parallel calls", s.name)
		return
	}
	offset := s.start + transit - attempts[0].start
	for index, attempt := range attempts {
		client, server := *s, attempt.server
		client.parent, client.children = s, []*span{server}
		if index > 0 {
			client.start = attempt.start + offset - margin
		}
		if index < last { // the outcome that s states is that of the last attempt
			client.end, client.failed, client.errorText = attempt.end+offset+margin, false, ""
			client.attributes = maps.Clone(s.attributes)
			for _, key := range slices.Concat([]string{replyKey}, httpStatusKeys, grpcStatusKeys) {
				delete(client.attributes, key)
			}
		}
		s.children[slices.Index(s.children, server)], server.parent = &client, &client
	}
}
