package profile

import (
	"cmp"
	"regexp"
	"slices"
)

// The opaque codec makes a call of each burst of data. A database client writes spans that send none, and several for one burst.

// hasOperation reports whether the attributes of s name a statement or a request.
func (s *span) hasOperation() bool {
	return s.findAttribute("db.statement", "db.query.text", "db.query.summary", "db.operation", "db.operation.name", "rpc.method", typeKey) != "" ||
		s.findAttribute(httpMethodKeys...) != "" || s.isBatch()
}

// isBatch reports whether s sends several statements at once. Its children, if any, only report their results.
func (s *span) isBatch() bool {
	return s.findAttribute("db.operation.batch.size", "pgx.batch.size") != ""
}

// poolSpanName matches the names of the spans that take a connection from a pool.
var poolSpanName = regexp.MustCompile(`(?i)pool|acquire|check.?out|get.?connection`)

// removeLocalOperations removes the spans that take an idle connection to an opaque receiver from a pool. Such a span succeeds, has no
// operation and no client span within it, and is shorter than any round trip to that receiver. One that logs in remains a call.
func removeLocalOperations(calls []unreceivedCall) []unreceivedCall {
	type route struct{ from, to string }
	leastRoundTrips := map[route]int64{}
	for _, call := range calls {
		if s := call.span; call.isOpaque && s.hasOperation() && !s.failed {
			key := route{call.endpoint.Class, call.receiver.Class}
			leastRoundTrips[key] = min(cmp.Or(leastRoundTrips[key], maxTime), s.getDuration())
		}
	}
	return slices.DeleteFunc(calls, func(call unreceivedCall) bool {
		s := call.span
		return call.isOpaque && !s.failed && !s.hasOperation() && s.getDuration() < leastRoundTrips[route{call.endpoint.Class, call.receiver.Class}] &&
			poolSpanName.MatchString(s.name) && !slices.ContainsFunc(s.children, (*span).isSender)
	})
}

// pipeliningScope matches the Redis clients that send concurrent commands on one connection, with a span for each. Those with a pool
// write one span for a pipeline.
var pipeliningScope = regexp.MustCompile(`(?i)ioredis|iovalkey|@opentelemetry/instrumentation-redis|lettuce|redisson|stackexchange`)

// mayShareConnection reports whether s is a Redis command of a client that pipelines, or of an unknown client.
func (s *span) mayShareConnection() bool {
	system := s.findAttribute("db.system", "db.system.name", "db.type")
	return (system == "redis" || system == "valkey") && (s.scope == "" || pipeliningScope.MatchString(s.scope))
}

// overlap is two successive spans of one activation to one opaque receiver, of which the second starts before the first ends.
type overlap struct {
	first, second *span
	activation    *Message
}

// mergePipelines replaces the spans of each pipeline by the first, which then ends with the last and has any failure. Spans cannot
// tell a pipeline from parallel calls that share the load of their server. So only every second activation is merged, and the rule
// allows both; the captures then show which it is.
func mergePipelines(calls []unreceivedCall) []unreceivedCall {
	type connection struct {
		activation *Message
		receiver   *Endpoint
	}
	type callSite struct{ from, trigger, to, firstName, secondName string }
	var opaqueCalls []unreceivedCall
	for _, call := range calls {
		if call.isOpaque && call.activation != nil && call.span.mayShareConnection() {
			opaqueCalls = append(opaqueCalls, call)
		}
	}
	slices.Reverse(opaqueCalls)
	slices.SortStableFunc(opaqueCalls, func(a, b unreceivedCall) int { return compareStarts(a.span, b.span) })
	latest, overlaps := map[connection]*span{}, map[callSite][]overlap{}
	isMerged, activationCounts := map[*Message]bool{}, map[callSite]int{}
	for _, call := range opaqueCalls {
		key := connection{call.activation, call.receiver}
		if first := latest[key]; first != nil && call.span.reportedStart < first.reportedStart+first.getDuration() {
			site := callSite{call.endpoint.Class, call.activation.Type, call.receiver.Class, first.name, call.span.name}
			overlaps[site] = append(overlaps[site], overlap{first, call.span, call.activation})
			if _, found := isMerged[call.activation]; !found {
				trigger := callSite{from: site.from, trigger: site.trigger}
				isMerged[call.activation] = activationCounts[trigger]%2 == 1
				activationCounts[trigger]++
			}
		}
		latest[key] = call.span
	}
	predecessors := map[*span]*span{}
	for _, ofSite := range overlaps {
		if !mayBePipelined(ofSite) {
			continue
		}
		for _, pair := range ofSite {
			if isMerged[pair.activation] {
				predecessors[pair.second] = pair.first
			}
		}
	}
	for _, call := range slices.Backward(opaqueCalls) {
		if first, second := predecessors[call.span], call.span; first != nil {
			first.end = first.start + max(first.getDuration(), second.getDuration())
			if !second.hasCoarseStart {
				first.end = max(first.end, second.end)
			}
			if second.failed && !first.failed {
				first.failed, first.errorText = true, second.errorText
			}
		}
	}
	return slices.DeleteFunc(calls, func(call unreceivedCall) bool { return predecessors[call.span] != nil })
}

// mayBePipelined reports whether the spans of each of pairs can share one round trip. Their durations then vary together.
func mayBePipelined(pairs []overlap) bool {
	var durations, differences []int64
	for _, pair := range pairs {
		durations = append(durations, min(pair.first.getDuration(), pair.second.getDuration()))
		differences = append(differences, pair.second.getDuration()-pair.first.getDuration())
	}
	duration, durationDeviation := computeMedianAndDeviation(durations)
	difference, differenceDeviation := computeMedianAndDeviation(differences)
	return differenceDeviation < durationDeviation/2 && max(difference, -difference) < duration/2
}

// computeMedianAndDeviation returns the median of values and their median absolute deviation. It overwrites values.
func computeMedianAndDeviation(values []int64) (median, deviation int64) {
	slices.Sort(values)
	median = values[len(values)/2]
	for index, value := range values {
		values[index] = max(value-median, median-value)
	}
	slices.Sort(values)
	return median, values[len(values)/2]
}
