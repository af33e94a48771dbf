package profile

import (
	"regexp"
	"slices"
)

// The opaque codec makes a call of each burst of data. A database client writes spans that send none, and several for one burst.

// hasOperation reports whether the attributes of s name a statement or a request.
func (s *span) hasOperation() bool {
	return s.findAttribute("db.statement", "db.query.text", "db.query.summary", "db.operation", "db.operation.name", "rpc.method", typeKey) != "" ||
		s.findAttribute(httpMethodKeys...) != ""
}

// commandName matches the names of spans that have a round trip, although drivers record no statement for them.
var commandName = regexp.MustCompile(`(?i)begin|commit|rollback|savepoint|prepare|ping|exec|query|batch|pipeline|flush`)

// removeLocalOperations removes the successful spans to an opaque receiver that name no operation, although others of their
// instrumentation scope do. They stand for local work, such as taking a connection from a pool.
func removeLocalOperations(calls []unreceivedCall) []unreceivedCall {
	type route struct{ from, to, scope string }
	makeRoute := func(call unreceivedCall) route {
		return route{call.endpoint.Class, call.receiver.Class, call.span.scope}
	}
	namesOperations := map[route]bool{}
	for _, call := range calls {
		if call.isOpaque && call.span.hasOperation() {
			namesOperations[makeRoute(call)] = true
		}
	}
	return slices.DeleteFunc(calls, func(call unreceivedCall) bool {
		s := call.span
		return call.isOpaque && !s.failed && !s.hasOperation() && namesOperations[makeRoute(call)] && !commandName.MatchString(s.name)
	})
}

// overlap is two successive spans of one activation to one opaque receiver, of which the second starts before the first ends.
type overlap struct{ first, second *span }

// mergePipelines replaces the spans of each pipeline by the first, which then ends with the last and has any failure.
func mergePipelines(calls []unreceivedCall) []unreceivedCall {
	type connection struct {
		activation *Message
		receiver   *Endpoint
	}
	type callSite struct{ from, trigger, to, firstName, secondName string }
	var opaqueCalls []unreceivedCall
	for _, call := range calls {
		if call.isOpaque && call.activation != nil {
			opaqueCalls = append(opaqueCalls, call)
		}
	}
	slices.Reverse(opaqueCalls)
	slices.SortStableFunc(opaqueCalls, func(a, b unreceivedCall) int { return compareStarts(a.span, b.span) })
	latest, overlaps := map[connection]*span{}, map[callSite][]overlap{}
	for _, call := range opaqueCalls {
		key := connection{call.activation, call.receiver}
		if first := latest[key]; first != nil && call.span.reportedStart < first.reportedStart+first.getDuration() {
			site := callSite{call.endpoint.Class, call.activation.Type, call.receiver.Class, first.name, call.span.name}
			overlaps[site] = append(overlaps[site], overlap{first, call.span})
		}
		latest[key] = call.span
	}
	predecessors := map[*span]*span{}
	for _, ofSite := range overlaps {
		if isPipelined(ofSite) {
			for _, pair := range ofSite {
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

// isPipelined reports whether the spans of each of pairs share one round trip. Their durations then vary together. Those of calls on
// separate connections differ from each other as much as from the calls of another activation.
func isPipelined(pairs []overlap) bool {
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
