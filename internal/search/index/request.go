package index

import (
	"math"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// A request fails in several runs: in each retry, in each branch, and on each host that passes the failure on. This file links the runs
// that have findings to the runs that triggered them, so that the request counts once.

// messageRef is the Record.Key and the time of a message at one tap.
type messageRef struct {
	Key  uint64
	Time int64
}

// RunLinks is what joins a run to the others of its request. The zero value stands for an unknown run.
type RunLinks struct {
	Trigger messageRef   // for a timer, its time is the key too
	Sent    []messageRef // its calls and events to other hosts
	// FirstFailure is the time of the first failure or failed call that it sent, or math.MaxInt64.
	FirstFailure int64
}

func describeRun(run *infer.Run) RunLinks {
	first := &run.Steps[0]
	links := RunLinks{Trigger: messageRef{uint64(first.SendTime), first.SendTime}, FirstFailure: math.MaxInt64}
	if first.Event != nil {
		links.Trigger = messageRef{computeKey(first.Event), first.Event.Time}
	}
	for index := range run.Steps {
		step := &run.Steps[index]
		if step.Event == nil || !step.Event.Outbound {
			continue
		}
		if step.HasFailed() {
			links.FirstFailure = min(links.FirstFailure, step.Event.Time)
		}
		if step.Kind != wire.KindReply && index > 0 {
			links.Sent = append(links.Sent, messageRef{computeKey(step.Event), step.Event.Time})
		}
	}
	return links
}

// sentMessage is a message at its sender's tap, and the trigger of the run that sent it.
type sentMessage struct {
	time    int64
	trigger messageRef
}

// requestIndex holds the messages of the known runs by their keys.
type requestIndex map[uint64][]sentMessage

func (r *rollup) indexRequests() requestIndex {
	requests, isAdded := requestIndex{}, map[messageRef]bool{}
	addRun := func(run *RunLinks) {
		if len(run.Sent) == 0 || isAdded[run.Sent[0]] {
			return
		}
		isAdded[run.Sent[0]] = true
		for _, sent := range run.Sent {
			requests[sent.Key] = append(requests[sent.Key], sentMessage{sent.Time, run.Trigger})
		}
	}
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for _, findings := range [...][]Finding{entry.TapFindings, entry.Recovered} {
				for index := range findings {
					addRun(&findings[index].Origin.Run)
				}
			}
			for index := range entry.RecoveredCalls {
				addRun(&entry.RecoveredCalls[index].Origin.Run)
			}
			for index := range entry.Waits {
				addRun(&entry.Waits[index].Run)
			}
		}
	}
	return requests
}

// findRequest returns the trigger of the outermost known run that has led to the run of trigger.
func (x requestIndex) findRequest(trigger messageRef) messageRef {
	for range maxChainLength {
		var nearest *sentMessage
		for index, sent := range x[trigger.Key] {
			// A TCP message can arrive long after its first transmission. The key of a datagram can repeat.
			if (!isDatagramKey(trigger.Key) || isNear(sent.time, trigger.Time)) &&
				(nearest == nil || measureDistance(sent.time, trigger.Time) < measureDistance(nearest.time, trigger.Time)) {
				nearest = &x[trigger.Key][index]
			}
		}
		if nearest == nil {
			break
		}
		trigger = nearest.trigger
	}
	return trigger
}

func appendRunLinks(buffer []byte, run *RunLinks, start int64) []byte {
	if run.Trigger == (messageRef{}) {
		return appendIntegers(buffer, 0)
	}
	buffer = appendIntegers(buffer, int64(1+len(run.Sent)), run.FirstFailure-start, int64(run.Trigger.Key), run.Trigger.Time-start)
	for _, sent := range run.Sent {
		buffer = appendIntegers(buffer, int64(sent.Key), sent.Time-start)
	}
	return buffer
}

func (d *decoder) readRunLinks(start int64) (run RunLinks) {
	count := d.readLength()
	if count == 0 {
		return run
	}
	run.FirstFailure, run.Trigger = start+d.ReadSigned(), messageRef{uint64(d.ReadSigned()), start + d.ReadSigned()}
	for range count - 1 {
		run.Sent = append(run.Sent, messageRef{uint64(d.ReadSigned()), start + d.ReadSigned()})
	}
	return run
}
