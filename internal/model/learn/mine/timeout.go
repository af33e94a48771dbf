package mine

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

const (
	// timeoutResolution is the unit in which applications are assumed to configure timeouts.
	timeoutResolution = int64(time.Millisecond)
	// timerLead is how long before the send of its call a timer may have started.
	timerLead = int64(250 * time.Microsecond)
	// minUnprovenTimeout is the shortest timeout that calls without any reply can establish.
	minUnprovenTimeout = int64(5 * time.Millisecond)
)

// Timeouts holds the timeout of each call signature of a handler, in nanoseconds.
type Timeouts map[signature]int64

// FindTimeout returns the timeout of a call step, or 0.
func (t Timeouts) FindTimeout(step *model.Step) int64 { return t[computeStepSignature(step)] }

// computeLatestReaction returns the longest time from a send to the first message after its timeout.
func computeLatestReaction(timeout int64) int64 { return timeout + timeout/10 + 2*timeoutResolution }

// isLikelyAborted reports whether the activation of trigger continued after an unanswered call, and not at
// its timeout, which may be 0 for none.
func isLikelyAborted(trigger, call *profile.Message, timeout int64) bool {
	isContinued := false
	for _, message := range trigger.Children {
		offset := message.SendTime - call.GetSentCall().SendTime
		if timeout > 0 && offset >= timeout-timerLead && offset <= computeLatestReaction(timeout) {
			return false
		}
		isContinued = isContinued || offset > 0 && (timeout == 0 || offset < timeout)
	}
	return isContinued && !call.IsAnswered()
}

// continuation is a message that an activation sent after an idle period, while a call was open.
type continuation struct {
	message signature
	offset  int64 // from the send of the call
	// isProven: the reply arrived later, so the caller did not continue because of an abort.
	isProven bool
}

// timeoutEvidence collects the observations of one call signature.
type timeoutEvidence struct {
	roundTrips    []int64
	awaitedTrips  []int64 // of the calls whose reply was the last event before another message
	continuations []continuation
	expiries      []int64             // the durations of the calls that the profile marks as timed out
	abandonments  []int64             // the durations of the calls that were abandoned for an unknown reason
	firstOverlaps map[signature]int64 // the least offset at which a message was sent during a call
}

// InferTimeouts estimates the timeout of each call signature after which activations continued without
// the reply. A message of a parallel branch differs from such a continuation in two ways: it closely
// follows another event of the activation, and it also overlaps calls with ordinary round trips.
// A timeout that staticSteps state is kept unless significantCount activations show another.
func InferTimeouts(triggers []*profile.Message, staticSteps []model.Step) Timeouts {
	evidence := map[signature]*timeoutEvidence{}
	for _, trigger := range triggers {
		previousEvents := listPreviousEvents(trigger)
		for index, call := range trigger.Children {
			if key := computeSignature(call); call.Kind == wire.KindCall && call.Shared == nil {
				if evidence[key] == nil {
					evidence[key] = &timeoutEvidence{firstOverlaps: map[signature]int64{}}
				}
				evidence[key].addCall(call, trigger.Children[index+1:], previousEvents[index+1:])
			}
		}
	}
	timeouts := Timeouts{}
	for step := range model.WalkSteps(staticSteps) {
		key := computeStepSignature(step)
		timeouts[key] = max(timeouts[key], step.Timeout)
	}
	for key, entry := range evidence {
		if timeout, support := entry.estimateTimeout(); timeouts[key] == 0 || support >= significantCount {
			timeouts[key] = timeout
		}
	}
	for key, masked := range inferMaskedTimeouts(triggers) {
		timeouts[key] = cmp.Or(timeouts[key], masked)
	}
	return timeouts
}

// listPreviousEvents returns, for each message of an activation, the time of the last send or receipt
// before it.
func listPreviousEvents(trigger *profile.Message) []int64 {
	var receipts []int64
	for _, message := range trigger.Children {
		if end := message.FindEndTime(); end != 0 {
			receipts = append(receipts, end)
		}
	}
	slices.Sort(receipts)
	times, latest := make([]int64, len(trigger.Children)), trigger.ReceiveTime
	for index, message := range trigger.Children {
		for ; len(receipts) > 0 && receipts[0] <= message.SendTime; receipts = receipts[1:] {
			latest = max(latest, receipts[0])
		}
		times[index], latest = latest, message.SendTime
	}
	return times
}

func (e *timeoutEvidence) addCall(call *profile.Message, later []*profile.Message, previousEvents []int64) {
	switch duration := call.AbandonTime - call.SendTime + timerLead; {
	case call.IsAnswered():
		e.roundTrips = append(e.roundTrips, call.RoundTrip())
	case call.AbandonReason == profile.TimedOut:
		e.expiries = append(e.expiries, duration)
	case call.AbandonTime != 0 && call.AbandonReason != profile.Aborted:
		e.abandonments = append(e.abandonments, duration)
	}
	if call.AbandonTime != 0 {
		return
	}
	isContinued := false
	for index, message := range later {
		if !isOpenAt(call, message.SendTime) {
			if previousEvents[index] == call.Reply.ReceiveTime {
				e.awaitedTrips = append(e.awaitedTrips, call.RoundTrip())
			}
			return
		}
		key := computeSignature(message)
		offset := message.SendTime - call.SendTime
		if first, found := e.firstOverlaps[key]; call.IsAnswered() && (!found || offset < first) {
			e.firstOverlaps[key] = offset
		}
		if idle := message.SendTime - previousEvents[index]; idle >= max(timeoutResolution, offset/8) {
			if !isContinued || call.IsAnswered() {
				e.continuations = append(e.continuations, continuation{key, offset, call.IsAnswered()})
			}
			isContinued = true
		}
	}
}

// listOffsets returns, in ascending order, the times from a send at which callers stopped waiting.
func (e *timeoutEvidence) listOffsets() []int64 {
	offsets, unproven := slices.Clone(e.expiries), slices.Clone(e.abandonments)
	var ordinaryTrip, slowTrip int64
	slices.Sort(e.roundTrips)
	if count := len(e.roundTrips); count > 0 {
		ordinaryTrip, slowTrip = e.roundTrips[count/2], e.roundTrips[count*9/10]
	}
	for _, c := range e.continuations {
		if c.isProven && e.firstOverlaps[c.message] > ordinaryTrip { // no parallel branch explains it
			offsets = append(offsets, c.offset)
		} else if !c.isProven {
			unproven = append(unproven, c.offset)
		}
	}
	offsets = append(offsets, selectTimerOffsets(unproven, max(minUnprovenTimeout, slowTrip*3/2))...)
	slices.Sort(offsets)
	return offsets
}

// selectTimerOffsets separates timeouts from aborts among calls that got no reply. A timer fires at one
// offset, of at least minOffset, whereas aborts are spread like replies. It returns the largest cluster, if
// that holds most of the offsets from minOffset on.
func selectTimerOffsets(offsets []int64, minOffset int64) (cluster []int64) {
	offsets = slices.DeleteFunc(offsets, func(offset int64) bool { return offset < minOffset })
	slices.Sort(offsets)
	for start, offset := range offsets {
		if end, _ := slices.BinarySearch(offsets, offset+offset/20+timeoutResolution); end-start >= len(cluster) {
			cluster = offsets[start:end]
		}
	}
	if 2*len(cluster) <= len(offsets) {
		return nil
	}
	return cluster
}

// estimateTimeout returns the earliest offset, rounded down, that is not contradicted by a larger number of
// activations that waited longer, and the number of offsets near it. It returns 0 if there is none.
func (e *timeoutEvidence) estimateTimeout() (timeout int64, support int) {
	offsets := e.listOffsets()
	slices.Sort(e.awaitedTrips)
	for index, offset := range offsets {
		shorterCount, _ := slices.BinarySearch(e.awaitedTrips, offset)
		if len(e.awaitedTrips)-shorterCount < len(offsets)-index {
			end, _ := slices.BinarySearch(offsets, computeLatestReaction(offset))
			return max(offset/timeoutResolution, 1) * timeoutResolution, end - index
		}
	}
	if len(e.expiries) > 0 { // a deadline that the callers inherit; the longest wait bounds it
		longest := slices.Max(slices.Concat(e.expiries, e.awaitedTrips))
		return (longest/timeoutResolution + 1) * timeoutResolution, 0
	}
	return 0, 0
}
