package profile

import (
	"cmp"
	"maps"
	"slices"
)

// The attempts of one client span can reach replicas whose clocks differ, so their order needs the offset of each clock.

// offsetSampleRadius is the number of calls before and after a client span from which a clock offset is estimated.
const offsetSampleRadius = 8

// clockPair names the clocks of a client span and of its server span.
type clockPair struct{ client, server string }

// offsetSample is a call with one server span.
type offsetSample struct {
	start       int64 // of the client span
	startDelay  int64 // the offset of the server's clock, plus one transit and any queue wait
	networkTime int64 // two transits; 0 if the server span outlasts its reply
}

// offsetSamples holds the samples of each pair, sorted by start.
type offsetSamples map[clockPair][]offsetSample

func (s *span) getClockName() string { return cmp.Or(findHost(s.process), s.process[serviceNameKey]) }

// listAttempts returns the server spans under s, if s is a client span.
func (s *span) listAttempts() []*span {
	if s.kind != clientSpan {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.children), func(child *span) bool { return child.kind != serverSpan })
}

func collectOffsetSamples(spans []*span) offsetSamples {
	samples := offsetSamples{}
	for _, client := range spans {
		if attempts := client.listAttempts(); len(attempts) == 1 {
			server := attempts[0]
			pair := clockPair{client.getClockName(), server.getClockName()}
			networkTime := max((client.end-client.start)-(server.end-server.start), 0)
			samples[pair] = append(samples[pair], offsetSample{client.start, server.start - client.start, networkTime})
		}
	}
	for _, ofPair := range samples {
		slices.SortStableFunc(ofPair, func(a, b offsetSample) int { return cmp.Compare(a.start, b.start) })
	}
	return samples
}

// findFastestSample returns the sample with the least startDelay among those next to client. found is false if there is
// none, or if it puts server outside client, as after a step of a clock.
func (samples offsetSamples) findFastestSample(client, server *span) (fastest offsetSample, found bool) {
	ofPair := samples[clockPair{client.getClockName(), server.getClockName()}]
	if len(ofPair) == 0 {
		return fastest, false
	}
	index, _ := slices.BinarySearchFunc(ofPair, client.start, func(sample offsetSample, start int64) int { return cmp.Compare(sample.start, start) })
	fastest = slices.MinFunc(ofPair[max(index-offsetSampleRadius, 0):min(index+offsetSampleRadius, len(ofPair))],
		func(a, b offsetSample) int { return cmp.Compare(a.startDelay, b.startDelay) })
	sendDelay := server.start - client.start - fastest.startDelay
	return fastest, -maxJitter-(server.end-server.start) <= sendDelay && sendDelay <= client.end-client.start
}

// alignedAttempt is a server span, with times on a clock that all attempts of its client span share. If that is the client's
// clock, start is when the client sent it.
type alignedAttempt struct {
	server     *span
	start, end int64
}

func shiftAttempts(servers []*span, shift int64) (attempts []alignedAttempt) {
	for _, server := range servers {
		attempts = append(attempts, alignedAttempt{server, server.start + shift, server.end + shift})
	}
	return attempts
}

func sortAttempts(attempts []alignedAttempt) []alignedAttempt {
	slices.SortStableFunc(attempts, func(a, b alignedAttempt) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end)) })
	return attempts
}

// alignAttempts returns servers, the attempts of client, in time order. If isAligned is false, the offsets of their clocks
// are unknown, and the times are their own.
func (samples offsetSamples) alignAttempts(client *span, servers []*span) (attempts []alignedAttempt, isAligned bool) {
	slices.SortStableFunc(servers, compareStarts)
	unaligned := map[string][]*span{} // by clock
	for _, server := range servers {
		unaligned[server.getClockName()] = append(unaligned[server.getClockName()], server)
	}
	if len(unaligned) == 1 {
		return shiftAttempts(servers, 0), true
	}
	idleTime := client.end - client.start
	for _, server := range servers {
		idleTime = max(idleTime-(server.end-server.start), 0)
	}
	networkTime := min(maxJitter, idleTime/int64(len(servers)))
	for _, clock := range slices.Sorted(maps.Keys(unaligned)) {
		if sample, found := samples.findFastestSample(client, unaligned[clock][0]); found {
			attempts, networkTime = append(attempts, shiftAttempts(unaligned[clock], -sample.startDelay)...), sample.networkTime
			delete(unaligned, clock)
		}
	}
	if len(unaligned) > 1 {
		// The only attempt that succeeded is the last one of a call that succeeded.
		successes := slices.DeleteFunc(slices.Clone(servers), func(server *span) bool { return server.failed })
		if len(successes) == 1 && !client.failed && unaligned[successes[0].getClockName()] != nil {
			clock := successes[0].getClockName()
			attempts = append(attempts, shiftAttempts(unaligned[clock], client.end-networkTime-successes[0].end)...)
			delete(unaligned, clock)
		}
	}
	if len(unaligned) > 1 {
		// Clocks that put every attempt within the client span agree.
		return shiftAttempts(servers, 0), !slices.ContainsFunc(servers, func(s *span) bool { return s.start < client.start || s.end > client.end })
	}
	for _, ofClock := range unaligned {
		attempts = append(attempts, shiftAttempts(ofClock, computeIdleShift(client, sortAttempts(attempts), ofClock, networkTime))...)
	}
	return sortAttempts(attempts), true
}

// computeIdleShift returns the shift that moves servers, which are sorted and share a clock, into the longest part of client
// without one of attempts. A client span starts with its first attempt and ends networkTime after its last one.
func computeIdleShift(client *span, attempts []alignedAttempt, servers []*span, networkTime int64) int64 {
	start, end := servers[0].start, servers[len(servers)-1].end
	longest, shift, busyUntil := attempts[0].start-client.start, client.start-start, attempts[0].end
	for _, attempt := range attempts[1:] {
		if idle := attempt.start - busyUntil; idle > longest {
			longest, shift = idle, busyUntil+(idle-(end-start))/2-start
		}
		busyUntil = max(busyUntil, attempt.end)
	}
	if idle := client.end - busyUntil; idle > longest {
		return client.end - min(networkTime, max(idle-(end-start), 0)/2) - end
	}
	return shift
}
