package draft

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kilntrace/internal/engine/dissect"
)

// minFrequentPercent is the least share of a class's activations with a call that a short capture must show, unless it is hidden.
const minFrequentPercent = 5

type component struct {
	componentKey
	host         *host
	standbyHosts []string
	class        string
	// received and sent hold the types of its captured calls and events. Only one with a dissect.ComponentKey has sent ones.
	received, sent map[string]bool
	guess          string
	upstreams      []*component // of a proxy
}

// componentKey identifies a component that the packets show: by its header key, or else by its host and port.
type componentKey struct {
	dissect.ComponentKey
	hasHeaderKey bool
	listener     *host
	port         uint16
}

// hostSend identifies the messages of one type that one host sends.
type hostSend struct {
	source      *host
	messageType string
}

// site is a deployment under construction.
type site struct {
	*application
	hosts      *hostSet
	components []*component
	byKey      map[componentKey]*component
	byHost     map[*host][]*component
	// anonymousSends holds the types that each host sends without naming the component.
	anonymousSends map[*host]map[string]bool
	receivers      map[hostSend][]*component // the listeners of those
	isCaptured     map[string]bool           // by type
	instanceCounts map[string]int            // by class
}

func placeComponents(hosts *hostSet, exchanges []exchange, profiled *application) *site {
	s := &site{
		application: profiled, hosts: hosts, byKey: map[componentKey]*component{}, byHost: map[*host][]*component{},
		anonymousSends: map[*host]map[string]bool{}, isCaptured: map[string]bool{}, instanceCounts: map[string]int{},
		receivers: map[hostSend][]*component{},
	}
	for _, current := range exchanges {
		s.addExchange(current)
	}
	for _, current := range s.components {
		s.chooseClass(current)
	}
	s.markProxies()
	for _, current := range exchanges {
		if current.isTypeUncertain {
			s.addUncertainSend(current)
		}
	}
	for _, current := range hosts.list {
		s.addHiddenCallees(current)
		for _, messageType := range s.sortProfiledFirst(s.anonymousSends[current]) {
			s.addSender(current, messageType)
			s.addHiddenCallees(current)
		}
	}
	return s
}

func (s *site) addComponent(owner *host, key componentKey) *component {
	added := &component{componentKey: key, host: owner, received: map[string]bool{}, sent: map[string]bool{}}
	s.components, s.byHost[owner] = append(s.components, added), append(s.byHost[owner], added)
	return added
}

func (s *site) getComponent(owner *host, key componentKey) *component {
	if s.byKey[key] == nil {
		s.byKey[key] = s.addComponent(owner, key)
	}
	found := s.byKey[key]
	if found.host != owner && !slices.Contains(found.standbyHosts, owner.name) {
		found.standbyHosts, found.guess = append(found.standbyHosts, owner.name), "which of its hosts is the primary one"
	}
	return found
}

func (s *site) addExchange(current exchange) {
	source, destination := s.hosts.getHost(current.source), s.hosts.getHost(current.destination)
	s.isCaptured[current.messageType] = true
	if current.port != 0 {
		listener := s.getComponent(destination, componentKey{listener: destination, port: current.port})
		if listener.received[current.messageType] = true; current.isTypeUncertain {
			listener.guess = "the class; its connections are older than the captures, so no packet names its methods"
		} else {
			s.addAnonymousSend(source, current.messageType)
			key := hostSend{source, current.messageType}
			s.receivers[key] = append(s.receivers[key], listener)
		}
		return
	}
	sender := s.getComponent(source, componentKey{ComponentKey: current.from, hasHeaderKey: true})
	receiver := s.getComponent(destination, componentKey{ComponentKey: current.to, hasHeaderKey: true})
	if !current.isReply {
		sender.sent[current.messageType], receiver.received[current.messageType] = true, true
	}
}

func (s *site) addAnonymousSend(source *host, messageType string) {
	if s.anonymousSends[source] == nil {
		s.anonymousSends[source] = map[string]bool{}
	}
	s.anonymousSends[source][messageType] = true
}

// addUncertainSend records a call of an uncertain type as every call that its source's classes make to the class of its listener.
// Only without any does it trust the type, for which addSender may place a class.
func (s *site) addUncertainSend(current exchange) {
	source, destination := s.hosts.getHost(current.source), s.hosts.getHost(current.destination)
	callee := s.byKey[componentKey{listener: destination, port: current.port}].class
	isExplained := false
	for _, caller := range s.byHost[source] {
		if profiled := s.classes[caller.class]; profiled != nil {
			for _, made := range profiled.listCalls() {
				if made.callee == callee {
					s.addAnonymousSend(source, made.messageType)
					isExplained, s.isCaptured[made.messageType] = true, true
				}
			}
		}
	}
	if !isExplained {
		s.addAnonymousSend(source, current.messageType)
	}
}

// chooseClass prefers, among equal matches, a class that ran on a host of the same name, one whose messages its host sends, one with few
// further messages, and then one with few instances.
func (s *site) chooseClass(current *component) {
	candidates := s.listMatchingClasses(current.received, current.sent)
	if len(candidates) == 0 {
		name := "Client"
		if len(current.received) > 0 {
			name = strings.TrimSuffix(slices.Min(slices.Collect(maps.Keys(current.received))), "Request")
		}
		s.setClass(current, name, "the class; the profile has none of its messages")
		return
	}
	rank := func(candidate *class) []int {
		hostMismatch := 1
		if candidate.testHosts[current.host.name] {
			hostMismatch = 0
		}
		return []int{
			hostMismatch, -countCommon(s.anonymousSends[current.host], candidate.sent),
			len(candidate.received) + len(candidate.sent), s.instanceCounts[candidate.name],
		}
	}
	best := slices.MinFunc(candidates, func(a, b *class) int { return slices.Compare(rank(a), rank(b)) })
	var guess string
	if other := slices.IndexFunc(candidates, func(candidate *class) bool { return candidate != best }); other >= 0 {
		guess = fmt.Sprintf("the class; %s has the same messages", candidates[other].name)
	}
	s.setClass(current, best.name, guess)
}

func (s *site) setClass(current *component, name, guess string) {
	current.class, current.guess = name, cmp.Or(guess, current.guess)
	s.instanceCounts[name]++
}

func (s *site) hasClass(owner *host, name string) bool {
	return slices.ContainsFunc(s.byHost[owner], func(other *component) bool { return other.class == name })
}

// addHiddenCallees places on owner the classes that its components call without a packet.
func (s *site) addHiddenCallees(owner *host) {
	for index := 0; index < len(s.byHost[owner]) && owner.isCaptured; index++ { // the list grows
		caller := s.byHost[owner][index]
		profiled := s.classes[caller.class]
		if profiled == nil {
			continue
		}
		for _, current := range profiled.listCalls() {
			if s.isUnexplained(caller, profiled, current) && (!s.isDescribed[current.messageType] || s.mayRunUnseen(owner, current.callee)) {
				s.setClass(s.addComponent(owner, componentKey{}), current.callee,
					fmt.Sprintf("hidden; %s sends it %s, which no packet shows", caller.class, current.messageType))
			}
		}
	}
}

// isUnexplained reports whether caller must make current, although no packet shows that and its host lacks the callee.
func (s *site) isUnexplained(caller *component, profiled *class, current call) bool {
	isFrequent := 100*profiled.calls[current] >= minFrequentPercent*profiled.activationCount
	isSent := caller.sent[current.messageType] || s.anonymousSends[caller.host][current.messageType]
	return !isSent && !s.hasClass(caller.host, current.callee) && (isFrequent || !s.isCaptured[current.messageType])
}

// mayRunUnseen reports whether a component of the class name can run on owner without a packet. It cannot if it would need further
// hidden components for messages that others send over the network.
func (s *site) mayRunUnseen(owner *host, name string) bool {
	return !slices.ContainsFunc(s.classes[name].listCalls(), func(current call) bool {
		return s.isCaptured[current.messageType] && s.isUnexplained(&component{host: owner}, s.classes[name], current)
	})
}

// sortProfiledFirst returns the types that a profiled class sends, and then the others, which any component can have sent.
func (s *site) sortProfiledFirst(types map[string]bool) []string {
	var profiled, others []string
	for _, messageType := range slices.Sorted(maps.Keys(types)) {
		if len(s.listMatchingClasses(nil, map[string]bool{messageType: true})) > 0 {
			profiled = append(profiled, messageType)
		} else {
			others = append(others, messageType)
		}
	}
	return append(profiled, others...)
}

// addSender places a class that sends messageType on owner, unless that has one.
func (s *site) addSender(owner *host, messageType string) {
	candidates := s.listMatchingClasses(nil, map[string]bool{messageType: true})
	if slices.ContainsFunc(candidates, func(candidate *class) bool { return s.hasClass(owner, candidate.name) }) ||
		len(candidates) == 0 && len(s.byHost[owner]) > 0 ||
		slices.ContainsFunc(s.byHost[owner], func(other *component) bool { return other.upstreams != nil && other.sent[messageType] }) {
		return
	}
	sender := s.addComponent(owner, componentKey{})
	sender.sent[messageType] = true
	s.chooseClass(sender)
	sender.guess = cmp.Or(sender.guess, fmt.Sprintf("it listens on no port, but this host sends %s", messageType))
}
