package resource

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// maxBlockerAge is how long before a stalled call the one that blocks it can have arrived.
	maxBlockerAge = int64(2 * time.Second)
	// blockerAgeFactor is the multiple of a wait for which the search continues before the earliest open call.
	blockerAgeFactor = 4
	// The probability that the call which Wait.FindBlocker chooses is the reason for the wait, if a packet shows the end
	// of the wait, and otherwise. journal/request-links.md has the measured rates.
	answeredBlockerProbability   = 0.95
	unansweredBlockerProbability = 0.6
	// A reply is fast if it takes less than a wait divided by fastReplyDivisor.
	fastReplyDivisor = 8
	// notAnswered is the end of a call whose reply is unknown.
	notAnswered = math.MaxInt64
)

// activityFactors holds the probability that the callee's calls did not all wait for a pause or for processor time.
var activityFactors = [...]float64{silentHost: 0.5, interruptedHost: 0.5, silentCallee: 0.5, activeCallee: 0.85, responsiveCallee: 1}

// Wait is the time during which the receiver of a call did nothing visible for it.
type Wait struct {
	catalog *Catalog
	host    deployment.HostIndex
	run     *infer.Run
	call    *infer.Step
	// end is when the receiver continued if isAnswered, and otherwise when the caller stopped waiting.
	start, end int64
	isAnswered bool
}

// NewWait returns the wait of the given duration from the receipt of the call at index of run, which is on host.
func (c *Catalog) NewWait(host deployment.HostIndex, run *infer.Run, index int, duration int64, isAnswered bool) *Wait {
	call := &run.Steps[index]
	return &Wait{
		catalog:    c,
		host:       host,
		run:        run,
		call:       call,
		start:      call.ReceiveTime,
		end:        call.ReceiveTime + duration,
		isAnswered: isAnswered,
	}
}

// competingCall is another call with the type and the receiver of a Wait.
type competingCall struct {
	use
	// start is its receipt. end is its reply, or for a hidden call the latest time at which that can have been sent.
	start, end int64
	hasSameKey bool
}

// FindBlocker returns the call behind which the waiting one was queued, or nothing. It takes the receiver to handle
// the calls of one type, or else those with equal fields, in the order of their arrival.
func (w *Wait) FindBlocker(history History) ([]Reason, error) {
	seen, err := w.findActivity(history)
	if err != nil {
		return nil, err
	}
	competitors, err := w.listCompetingCalls(history)
	if err != nil {
		return nil, err
	}
	blocker := w.chooseBlocker(competitors)
	if blocker == nil {
		blocker = w.chooseBlocker(slices.DeleteFunc(competitors, func(other competingCall) bool { return !other.hasSameKey }))
	}
	if blocker == nil || seen == silentHost && !blocker.hasSameKey {
		return nil, nil
	}
	if seen == silentCallee && w.awaitsReply(blocker) {
		seen = activeCallee
	}
	probability := answeredBlockerProbability
	if !w.isAnswered {
		probability = unansweredBlockerProbability * blocker.run.Steps[blocker.request].Confidence
	}
	return []Reason{{Run: blocker.run, Step: blocker.request, Confidence: probability * activityFactors[seen]}}, nil
}

// activity is what shows that the callee as a whole was not paused or starved during a wait.
type activity uint8

const (
	silentHost       activity = iota // the host sent nothing for three quarters of the wait
	interruptedHost                  // or for a fifth of it
	silentCallee                     // it sent messages throughout, but the callee none for half of the wait
	activeCallee                     // the callee sent messages too, or the blocker awaited a reply
	responsiveCallee                 // the callee answered another call promptly, in the middle half of the wait
)

func (w *Wait) findActivity(history History) (activity, error) {
	duration, start := w.end-w.start, w.start
	nextTime, longestGap := w.end, int64(0)
	nextCalleeTime, longestCalleeGap := w.end, int64(0)
	isSent := func(event *wire.Event) bool { return event.Outbound && event.Origin == wire.Captured }
	for event, err := range history.ScanBackward(&start, w.end, Filter{Accept: isSent}) {
		if err != nil {
			return silentHost, err
		}
		isFast := event.From == w.call.To && event.Call != nil && event.Time-event.Call.Time < duration/fastReplyDivisor
		if isFast && event.Time >= w.start+duration/4 && event.Time < w.end-duration/4 {
			return responsiveCallee, nil
		}
		nextTime, longestGap = event.Time, max(longestGap, nextTime-event.Time)
		if event.From == w.call.To {
			nextCalleeTime, longestCalleeGap = event.Time, max(longestCalleeGap, nextCalleeTime-event.Time)
		}
	}
	longestGap = max(longestGap, nextTime-w.start)
	switch {
	case longestGap > duration*3/4:
		return silentHost, nil
	case longestGap > duration/5:
		return interruptedHost, nil
	case max(longestCalleeGap, nextCalleeTime-w.start) > duration/2:
		return silentCallee, nil
	}
	return activeCallee, nil
}

// awaitsReply reports whether a captured call that the handler of blocker made was open for half of the wait.
// That explains a silent callee without a stop of all its handlers.
func (w *Wait) awaitsReply(blocker *competingCall) bool {
	steps := blocker.run.Steps
	isWithinBlocker := make([]bool, len(steps))
	isWithinBlocker[blocker.request] = true
	for index := blocker.request + 1; index < len(steps); index++ {
		step := &steps[index]
		isWithinBlocker[index] = step.Parent != infer.NoStep && isWithinBlocker[step.Parent] && steps[step.Parent].Kind == wire.KindCall
		if isWithinBlocker[index] && step.Kind == wire.KindCall && step.Event != nil {
			end := w.end
			if reply := newUse(blocker.run, index).reply; reply != infer.NoStep {
				end = min(end, steps[reply].ReceiveTime)
			}
			if end-max(step.SendTime, w.start) > (w.end-w.start)/2 {
				return true
			}
		}
	}
	return false
}

// listCompetingCalls returns the competing calls that arrived until the middle of the wait, in the order of their arrival.
func (w *Wait) listCompetingCalls(history History) ([]competingCall, error) {
	var competitors []competingCall
	duration, lead := w.end-w.start, 2*(w.start-w.run.Steps[0].ReceiveTime)
	earliestStart := w.start - maxBlockerAge
	start := max(w.start-blockerAgeFactor*duration, earliestStart)
	isQueueEmpty, hasHiddenReply := false, false // the evidence is as in listServiceEnds
	err := scanRuns(history, &start, w.start+duration/2, Filter{Accept: w.newCompetingCallFilter()}, func(run *infer.Run) {
		for index := range run.Steps {
			if !w.isCompetingCall(run, index) {
				continue
			}
			found := w.newCompetingCall(newUse(run, index))
			competitors = append(competitors, found)
			switch {
			case w.refutesEveryQueue(&found):
				start, isQueueEmpty = math.MaxInt64, true
			case isQueueEmpty:
			case found.end > w.start:
				start = max(min(start, found.start-blockerAgeFactor*duration), earliestStart)
			case found.isReplyCaptured() && (found.hasSameKey || w.call.Event == nil):
				start, isQueueEmpty = max(start, found.start-lead), true
			case w.call.Event == nil && hasHiddenReply:
				start, isQueueEmpty = max(start, found.start-lead), true
			default:
				hasHiddenReply = hasHiddenReply || !found.isReplyCaptured()
			}
		}
	})
	// Calls that share a packet arrive at one time, and are answered in their order.
	slices.SortStableFunc(competitors, func(a, b competingCall) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end))
	})
	return competitors, err
}

// refutesEveryQueue reports whether other has overtaken the waiting call both in the queue of its type and in that of its
// key, if it has one. No further competitor can then yield a blocker.
func (w *Wait) refutesEveryQueue(other *competingCall) bool {
	return w.endsFirst(other) && other.isReplyCaptured() && (other.hasSameKey || !w.hasKey())
}

// endsFirst reports whether other arrived after the waiting call, and ended well before it.
func (w *Wait) endsFirst(other *competingCall) bool {
	return other.start > w.start && other.end < w.end-(w.end-w.start)/4
}

func (w *Wait) hasKey() bool {
	return slices.ContainsFunc(getValues(w.call), func(value wire.Value) bool { return value.Present })
}

func (w *Wait) newCompetingCallFilter() func(*wire.Event) bool {
	leadsToHiddenCall := w.catalog.newTriggerFilter(w.host, w.run, w.catalog.getTypeName(w.call))
	return func(event *wire.Event) bool {
		return !event.Outbound && event.Type == w.call.Type && event.To == w.call.To || leadsToHiddenCall(event)
	}
}

func (w *Wait) isCompetingCall(run *infer.Run, index int) bool {
	step := &run.Steps[index]
	isWaitingCall := step.ReceiveTime == w.start && step.From == w.call.From && slices.Equal(getValues(step), getValues(w.call))
	return step.Kind == wire.KindCall && step.Type == w.call.Type && step.To == w.call.To && !step.Aborted && !isWaitingCall
}

func (w *Wait) newCompetingCall(call use) competingCall {
	step := &call.run.Steps[call.request]
	result := competingCall{use: call, start: step.ReceiveTime, end: notAnswered}
	result.hasSameKey = w.hasKey() && slices.Equal(getValues(step), getValues(w.call))
	switch {
	case call.reply == infer.NoStep:
	case step.Event != nil:
		result.end = call.run.Steps[call.reply].SendTime
	case !step.TimedOut:
		result.end = call.findInstant().latest
	}
	return result
}

// chooseBlocker returns the one of competitors that was the oldest open call, and so was being served, during most of the
// wait. It returns nil if they and the waiting call do not form one queue, or if that was not busy for most of the wait.
func (w *Wait) chooseBlocker(competitors []competingCall) *competingCall {
	duration := w.end - w.start
	if w.isOvertaken(competitors) {
		return nil
	}
	var blocker *competingCall
	busyTime := w.start
	longestOverlap := duration / 4
	hasHandover := false
	for index, end := range listServiceEnds(competitors) {
		if competitors[index].start > w.start {
			break
		}
		hasHandover = hasHandover || end > w.end-duration/2 && end <= w.end+duration/32
		if overlap := min(end, w.end) - busyTime; overlap > longestOverlap {
			blocker, longestOverlap = &competitors[index], overlap
		}
		busyTime = max(busyTime, end)
	}
	// A late reply follows the end of a call ahead, and a caller that timed out was still queued then.
	if w.isAnswered && hasHandover || !w.isAnswered && busyTime >= w.end-duration/8 {
		return blocker
	}
	return nil
}

// isOvertaken reports whether the receiver answered later calls well before the waiting one. A captured reply proves
// that, whereas the solver can take a few hidden calls of a queue for fast ones.
func (w *Wait) isOvertaken(competitors []competingCall) bool {
	balance := 0
	for _, other := range competitors {
		switch {
		case other.start <= w.start:
		case !w.endsFirst(&other):
			balance--
		case other.isReplyCaptured():
			return true
		default:
			balance++
		}
	}
	return balance > 0
}

func (r *competingCall) isReplyCaptured() bool {
	return r.reply != infer.NoStep && r.run.Steps[r.reply].Event != nil
}

// listServiceEnds returns the end of each of competitors. One whose reply was not captured has ended once a later one has.
// The solver may have given a hidden reply to the wrong call, so it takes two of those, and no captured one, to show that.
func listServiceEnds(competitors []competingCall) []int64 {
	ends := make([]int64, len(competitors))
	var (
		capturedEnd     int64 = notAnswered
		firstHiddenEnd  int64 = notAnswered
		secondHiddenEnd int64 = notAnswered
	) // among the later competitors
	for index, current := range slices.Backward(competitors) {
		switch {
		case current.isReplyCaptured():
			ends[index], capturedEnd = current.end, min(capturedEnd, current.end)
			continue
		case capturedEnd != notAnswered:
			ends[index] = min(current.end, capturedEnd)
		default:
			ends[index] = min(current.end, secondHiddenEnd)
		}
		secondHiddenEnd = min(secondHiddenEnd, max(firstHiddenEnd, current.end))
		firstHiddenEnd = min(firstHiddenEnd, current.end)
	}
	return ends
}
