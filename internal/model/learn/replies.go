package learn

import (
	"slices"
	"strings"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// maxGuessedReplies is the number of equally plausible replies above which none is guessed.
const maxGuessedReplies = 4

// replyIndex holds the reply types that the profile, the handlers and the callers' cases show.
type replyIndex struct {
	types       []wire.Type
	isDescribed map[string]bool // the types of the protocol
	byHandler   map[handler][]string
	triggers    map[string]map[string]bool // the calls that each reply type answers
	// isOrdered: protocol.yaml lists nearly every known reply after its call, so that outranks a partly equal name.
	isOrdered bool
}

func (b *builder) collectReplies() *replyIndex {
	index := &replyIndex{
		types:       b.model.Types,
		isDescribed: map[string]bool{},
		byHandler:   map[handler][]string{},
		triggers:    map[string]map[string]bool{},
		isOrdered:   false,
	}
	for _, described := range b.Protocol.Types() {
		index.isDescribed[described.Name] = true
	}
	for _, message := range b.Profile.Messages {
		if message.Reply != nil {
			index.addReply(handler{message.To.Class, message.Type}, message.Reply.Type)
		}
	}
	for _, rule := range b.model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			if step.Operation == model.Reply {
				index.addReply(handler{rule.Class, rule.Trigger}, step.Message)
			}
			for _, branch := range step.Cases {
				if model.IsReplyOutcome(branch.When) {
					index.addReply(handler{step.To, step.Message}, branch.When)
				}
			}
		}
	}
	listedCount := 0
	for key := range index.byHandler {
		if index.isGroupedByCall(key, profile.ListFollowingReplies(index.types, key.trigger)) {
			listedCount++
		}
	}
	index.isOrdered = len(index.byHandler) >= minOrderedHandlers && listedCount*100 >= len(index.byHandler)*orderedPercent
	return index
}

// A protocol lists replies after their calls if it does so for orderedPercent of minOrderedHandlers or more.
const (
	orderedPercent     = 80
	minOrderedHandlers = 4
)

func (r *replyIndex) addReply(key handler, reply string) {
	if slices.Contains(r.byHandler[key], reply) {
		return
	}
	if r.triggers[reply] == nil {
		r.triggers[reply] = map[string]bool{}
	}
	r.byHandler[key] = append(r.byHandler[key], reply)
	r.triggers[reply][key.trigger] = true
}

// listPlausible returns the failure or success replies of a handler from the best source that has any:
// the handler itself; the same call in another class; the replies that are named like the call or follow it
// in protocol.yaml, unless they belong to one other call; the replies that several calls share or none uses.
func (r *replyIndex) listPlausible(key handler, failure bool) []string {
	listed := profile.ListFollowingReplies(r.types, key.trigger)
	for rank, isPlausible := range []func(string) bool{
		func(reply string) bool { return slices.Contains(r.byHandler[key], reply) },
		func(reply string) bool { return r.triggers[reply][key.trigger] },
		func(reply string) bool {
			if prefixMatch := r.findCallByNamePrefix(reply); prefixMatch != "" && (!r.isOrdered || strings.HasPrefix(reply, prefixMatch)) {
				return prefixMatch == key.trigger
			}
			return slices.Contains(listed, reply) && len(r.triggers[reply]) != 1
		},
		func(reply string) bool { return len(r.triggers[reply]) > 1 },
		func(reply string) bool { return len(r.triggers[reply]) == 0 && !r.isGroupedByCall(key, listed) },
	} {
		var replies []string
		isGuess := rank > 1
		for _, candidate := range r.types {
			isCompatible := !isGuess || r.isDescribed[candidate.Name] == r.isDescribed[key.trigger]
			if candidate.Kind == wire.KindReply && candidate.Failure == failure && isCompatible && isPlausible(candidate.Name) {
				replies = append(replies, candidate.Name)
			}
		}
		if len(replies) > 0 && (!isGuess || len(replies) <= maxGuessedReplies) {
			return replies
		}
	}
	return nil
}

// isGroupedByCall reports whether protocol.yaml lists a known reply of the handler after its call. Its
// other replies are then expected there too.
func (r *replyIndex) isGroupedByCall(key handler, listed []string) bool {
	return slices.ContainsFunc(r.byHandler[key], func(reply string) bool { return slices.Contains(listed, reply) })
}

// minSharedPrefix is the length from which a common prefix relates two type names.
const minSharedPrefix = 4

// findCallByNamePrefix returns, for a reply that nothing uses, the one call whose name or whose known replies
// share the longest prefix with it. Otherwise it returns "".
func (r *replyIndex) findCallByNamePrefix(reply string) (call string) {
	if len(r.triggers[reply]) > 0 {
		return ""
	}
	lengths := map[string]int{}
	for known, triggers := range r.triggers {
		for trigger := range triggers {
			lengths[trigger] = max(lengths[trigger], countSharedPrefix(reply, known))
		}
	}
	longest := minSharedPrefix - 1
	for _, candidate := range r.types {
		switch length := max(lengths[candidate.Name], countSharedPrefix(reply, candidate.Name)); {
		case candidate.Kind != wire.KindCall:
		case length > longest:
			call, longest = candidate.Name, length
		case length == longest:
			call = ""
		}
	}
	return call
}

// countSharedPrefix returns the length of the common prefix, plus 1 if that is all of known.
func countSharedPrefix(reply, known string) (length int) {
	for length < min(len(reply), len(known)) && reply[length] == known[length] {
		length++
	}
	if length == len(known) {
		length++
	}
	return length
}
