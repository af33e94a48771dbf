package mine

import (
	"slices"

	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

type fanoutMode uint8

const (
	// alwaysFanout: nearly all messages of the signature go to all of the sender's peers at once.
	alwaysFanout fanoutMode = iota
	// mixedFanout: one step sends the signature to all peers and another to one, so timing decides.
	mixedFanout
	neverFanout
)

// burstRatio is how much shorter than the delay before it the intervals within a fanout are, at least.
const burstRatio = 8

// fanoutDetector groups the messages that one execution of a step sent.
type fanoutDetector struct {
	environment *align.Environment
	modes       map[signature]fanoutMode
}

// newFanoutDetector tries each mode in turn, and keeps the first under which enough groups are complete.
func newFanoutDetector(environment *align.Environment, triggers []*profile.Message) *fanoutDetector {
	d := &fanoutDetector{environment, map[signature]fanoutMode{}}
	for mode, requiredPercent := range []int{alwaysFanout: 90, mixedFanout: 20} {
		completeCounts, totals := map[signature]int{}, map[signature]int{}
		for _, trigger := range triggers {
			for _, group := range d.groupMessages(trigger) {
				key := computeSignature(group[0])
				peerCount := d.countPeers(group[0])
				totals[key] += min(peerCount/2, 1) // a sender with one peer is no evidence
				if peerCount > 1 && len(group) == peerCount && isConcurrent(group) {
					completeCounts[key]++
				}
			}
		}
		for key, total := range totals {
			if d.modes[key] == fanoutMode(mode) && completeCounts[key]*100 <= total*requiredPercent {
				d.modes[key]++
			}
		}
	}
	return d
}

func (d *fanoutDetector) countPeers(message *profile.Message) int {
	if message.Kind == wire.KindReply {
		return 0
	}
	return d.environment.CountPeers(message.From, message.To.Class)
}

func (d *fanoutDetector) isFanout(group []*profile.Message) bool {
	return len(group) > 1 || d.modes[computeSignature(group[0])] == alwaysFanout
}

// isConcurrent reports whether some message of group did not wait for the previous one.
func isConcurrent(group []*profile.Message) bool {
	for index, message := range group[1:] {
		if isOpenAt(group[index], message.SendTime) {
			return true
		}
	}
	return false
}

func isOpenAt(call *profile.Message, time int64) bool {
	return call.FindEndTime() == 0 || call.FindEndTime() > time
}

// groupMessages partitions the messages of an activation, in order. A group holds one message, or
// messages of one signature to distinct receivers.
func (d *fanoutDetector) groupMessages(trigger *profile.Message) (groups [][]*profile.Message) {
	previousEvents := listPreviousEvents(trigger)
	isGrouped := map[*profile.Message]bool{}
	for index, first := range trigger.Children {
		if isGrouped[first] {
			continue
		}
		group := trigger.Children[index : index+1]
		mode := d.modes[computeSignature(first)]
		if mode != neverFanout {
			candidate := collectDistinctReceivers(trigger.Children[index:])
			spread := candidate[len(candidate)-1].SendTime - first.SendTime
			isBurst := len(candidate) == d.countPeers(first) &&
				spread/int64(max(len(candidate)-1, 1)) <= (first.SendTime-previousEvents[index])/burstRatio
			if mode == alwaysFanout || isBurst {
				group = candidate
			}
		}
		for _, message := range group[1:] {
			isGrouped[message] = true
		}
		groups = append(groups, group)
	}
	return groups
}

// collectDistinctReceivers returns the messages with the signature of the first, up to a repeated receiver.
func collectDistinctReceivers(messages []*profile.Message) (group []*profile.Message) {
	for _, message := range messages {
		if computeSignature(message) != computeSignature(messages[0]) {
			continue
		}
		if slices.ContainsFunc(group, func(other *profile.Message) bool { return other.To == message.To }) {
			break
		}
		group = append(group, message)
	}
	return group
}
