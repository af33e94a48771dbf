package draft

import (
	"fmt"
	"maps"
	"slices"
)

// proxyClass is the class of a drafted proxy, unless the profile has one of that name.
const proxyClass = "Proxy"

// minForwardedPercent is the least ratio between the requests that a proxy receives and sends. It allows for retries and for the ends of a capture.
const minForwardedPercent = 80

// markProxies gives a class of their own to the listeners that forward their requests. Such a listener receives the same types as its upstream servers,
// so the profile suggests their class for it.
func (s *site) markProxies() {
	name := proxyClass
	for s.classes[name] != nil {
		name = "Untraced" + name
	}
	upstreams := map[*component][]*component{}
	for _, current := range s.components {
		if found := s.listUpstreams(current); len(found) > 0 && s.forwardsEachRequest(current) {
			upstreams[current] = found
		} else if len(found) > 0 {
			current.guess = "the class; its host also sends the requests that it receives, as that of a proxy does"
		}
	}
	// Requests end at a server, so replicas whose hosts call each other are no proxies.
	reachesServer := func(upstream *component) bool { return upstreams[upstream] == nil || upstream.upstreams != nil }
	for range len(upstreams) {
		for _, current := range s.components {
			if current.upstreams == nil && slices.ContainsFunc(upstreams[current], reachesServer) {
				s.instanceCounts[current.class]--
				current.upstreams = upstreams[current]
				s.setClass(current, name, fmt.Sprintf("a proxy; its host passes on the requests that it receives, which %s never does", current.class))
				maps.Copy(current.sent, current.received)
			}
		}
	}
	// A proxy in front of another needs another class, since a class has one rule for each message.
	for range len(upstreams) {
		for _, current := range s.components {
			if slices.ContainsFunc(current.upstreams, func(other *component) bool { return other.class == current.class }) {
				s.instanceCounts[current.class]--
				s.setClass(current, "Front"+current.class, "")
			}
		}
	}
}

// listUpstreams returns the listeners on other hosts to which current forwards its requests. It returns none unless its host sends each profiled type that it
// receives, and no class there sends those.
func (s *site) listUpstreams(current *component) (upstreams []*component) {
	profiled := s.classes[current.class]
	if current.port == 0 || profiled == nil {
		return nil
	}
	for _, messageType := range slices.Sorted(maps.Keys(current.received)) {
		if len(s.listMatchingClasses(map[string]bool{messageType: true}, nil)) == 0 {
			continue // such as a health check, which a proxy can answer
		}
		receivers := s.receivers[hostSend{current.host, messageType}]
		if len(receivers) == 0 || s.hasSender(current.host, messageType) {
			return nil
		}
		for _, receiver := range receivers {
			if !slices.Contains(upstreams, receiver) {
				upstreams = append(upstreams, receiver)
			}
		}
	}
	return upstreams
}

// hasSender reports whether a component of owner has a profiled class that sends messageType.
func (s *site) hasSender(owner *host, messageType string) bool {
	return slices.ContainsFunc(s.byHost[owner], func(other *component) bool {
		return s.classes[other.class] != nil && s.classes[other.class].sent[messageType]
	})
}

// forwardsEachRequest reports whether the host of listener sends about as many requests as listener receives, of the types that it does both with.
func (s *site) forwardsEachRequest(listener *component) bool {
	receivedCount, sentCount := 0, 0
	for current, count := range listener.host.messageCounts {
		switch {
		case current.port == 0 || !listener.received[current.messageType] || len(s.receivers[hostSend{listener.host, current.messageType}]) == 0:
		case s.hosts.byAddress[current.source] == listener.host:
			sentCount += count
		case current.port == listener.port:
			receivedCount += count
		}
	}
	return 100*min(sentCount, receivedCount) >= minForwardedPercent*max(sentCount, receivedCount)
}
