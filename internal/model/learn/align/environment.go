package align

import (
	"slices"
	"time"

	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

const (
	// endMargin is the time before the end of a host's profile in which an activation can be cut off.
	endMargin = int64(20 * time.Millisecond)
	// replyMargin is the idle time after which a handler whose caller is not profiled will never reply.
	replyMargin = int64(2 * time.Second)
)

// Environment holds what a whole profile shows about the test environment.
type Environment struct {
	peers    map[peerGroup]map[*profile.Endpoint]bool
	hostEnds map[string]int64 // the last time on each host's clock
}

type peerGroup struct {
	sender *profile.Endpoint
	class  string
}

// NewEnvironment indexes the messages of a profile.
func NewEnvironment(messages []*profile.Message) *Environment {
	e := &Environment{map[peerGroup]map[*profile.Endpoint]bool{}, map[string]int64{}}
	for _, message := range messages {
		e.hostEnds[message.From.Host] = max(e.hostEnds[message.From.Host], message.SendTime)
		e.hostEnds[message.To.Host] = max(e.hostEnds[message.To.Host], message.ReceiveTime)
		if message.Kind == wire.KindCall || message.Kind == wire.KindEvent {
			group := peerGroup{message.From, message.To.Class}
			if e.peers[group] == nil {
				e.peers[group] = map[*profile.Endpoint]bool{}
			}
			e.peers[group][message.To] = true
		}
	}
	return e
}

// CountPeers returns the number of instances of class to which sender sent a call or an event.
func (e *Environment) CountPeers(sender *profile.Endpoint, class string) int {
	return len(e.peers[peerGroup{sender, class}])
}

// MayBeTruncated reports whether an activation can have stopped before the end of its handler: it was active
// when the profile ended, or it lacks its reply and nothing shows that the handler ended.
func (e *Environment) MayBeTruncated(trigger *profile.Message) bool {
	idleTime := e.hostEnds[trigger.To.Host] - trigger.FindLastEventTime()
	switch {
	case idleTime < endMargin:
		return true
	case trigger.Kind != wire.KindCall || trigger.Reply != nil:
		return false
	case len(trigger.Children) > 0 && isWaiting(trigger.Children[len(trigger.Children)-1]):
		return true
	case trigger.AbandonTime != 0:
		return false
	case trigger.Parent == nil:
		return idleTime < replyMargin
	}
	return !hasCallerContinued(trigger)
}

func isWaiting(message *profile.Message) bool {
	return message.Kind == wire.KindCall && !message.IsAnswered() && message.AbandonTime == 0
}

// hasCallerContinued reports whether the activation that sent call replied after it, or has no caller of
// its own and sent anything after it.
func hasCallerContinued(call *profile.Message) bool {
	return slices.ContainsFunc(call.Parent.Children, func(sibling *profile.Message) bool {
		return sibling.SendTime > call.SendTime && (sibling.Kind == wire.KindReply || call.Parent.Kind != wire.KindCall)
	})
}

// EndsWithoutReply reports whether an activation is that of a call, and ended without answering it.
func (e *Environment) EndsWithoutReply(trigger *profile.Message) bool {
	return trigger.Kind == wire.KindCall && trigger.Reply == nil && !e.MayBeTruncated(trigger)
}
