package draft

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// class is what the profile shows of one class.
type class struct {
	name            string
	activationCount int
	// received and sent hold the types of its calls and events.
	received, sent map[string]bool
	testHosts      map[string]bool
	calls          map[call]int // how often it sends each
}

// call is a call or an event to a class.
type call struct{ messageType, callee string }

type application struct {
	classes     map[string]*class
	isDescribed map[string]bool // by type
}

func newApplication(recorded *profile.Profile, description *protocol.Description) *application {
	a := &application{map[string]*class{}, map[string]bool{}}
	for _, described := range description.Types() {
		a.isDescribed[described.Name] = true
	}
	getClass := func(end *profile.Endpoint) *class {
		if a.classes[end.Class] == nil {
			a.classes[end.Class] = &class{end.Class, 0, map[string]bool{}, map[string]bool{}, map[string]bool{}, map[call]int{}}
		}
		a.classes[end.Class].testHosts[end.Host] = true
		return a.classes[end.Class]
	}
	for _, message := range recorded.Messages {
		if message.Kind == wire.KindReply {
			continue
		}
		receiver := getClass(message.To)
		if receiver.activationCount++; message.Kind != wire.KindTimer {
			sender := getClass(message.From)
			receiver.received[message.Type], sender.sent[message.Type] = true, true
			sender.calls[call{message.Type, receiver.name}]++
		}
	}
	return a
}

func (c *class) listCalls() []call {
	return slices.SortedFunc(maps.Keys(c.calls), func(a, b call) int {
		return cmp.Or(cmp.Compare(a.callee, b.callee), cmp.Compare(a.messageType, b.messageType))
	})
}

// listMatchingClasses returns the classes that have the most of the received and the sent types, by name. It omits those that have none.
func (a *application) listMatchingClasses(received, sent map[string]bool) (best []*class) {
	bestCount := 1
	for _, name := range slices.Sorted(maps.Keys(a.classes)) {
		candidate := a.classes[name]
		if count := countCommon(received, candidate.received) + countCommon(sent, candidate.sent); count > bestCount {
			best, bestCount = []*class{candidate}, count
		} else if count == bestCount {
			best = append(best, candidate)
		}
	}
	return best
}

func countCommon(a, b map[string]bool) (count int) {
	for name := range a {
		if b[name] {
			count++
		}
	}
	return count
}
