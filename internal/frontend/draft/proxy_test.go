package draft

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestListenerThatForwardsItsRequestsIsAProxy(t *testing.T) {
	type requests struct{ source, destination, count int } // by the last byte of the addresses
	for name, test := range map[string]struct {
		traffic []requests
		// expected holds the class of each listener, with its number of peers, and with a question mark if it is a guess.
		expected string
	}{
		"one upstream server":          {[]requests{{9, 1, 100}, {1, 2, 100}}, "Proxy:1? Timetable:0"},
		"load balancer":                {[]requests{{9, 1, 100}, {1, 2, 50}, {1, 3, 52}}, "Proxy:2? Timetable:0 Timetable:0"},
		"two proxies":                  {[]requests{{9, 1, 100}, {1, 2, 100}, {2, 3, 100}}, "FrontProxy:1? Proxy:1? Timetable:0"},
		"replica beside a client":      {[]requests{{9, 1, 100}, {1, 2, 10}}, "Timetable:0? Timetable:0"},
		"replicas with a client each":  {[]requests{{2, 1, 100}, {1, 2, 100}}, "Timetable:0 Timetable:0"},
		"replicas with a third client": {[]requests{{9, 1, 100}, {9, 2, 100}}, "Timetable:0 Timetable:0"},
	} {
		getAddress := func(last int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(last)}) }
		hosts, counts := assignAddresses(nil), map[exchange]int{}
		for _, next := range test.traffic {
			current := exchange{source: getAddress(next.source), destination: getAddress(next.destination), port: 8080, messageType: "GetTrain"}
			counts[current] = next.count
			for _, end := range []*host{hosts.getHost(current.source), hosts.getHost(current.destination)} {
				if end.messageCounts == nil {
					end.messageCounts = map[exchange]int{}
				}
				end.messageCounts[current] = next.count
			}
		}
		types := map[string]bool{"GetTrain": true}
		profiled := &application{classes: map[string]*class{"Desk": {name: "Desk", sent: types}, "Timetable": {name: "Timetable", received: types}}}
		s := placeComponents(hosts, slices.SortedFunc(maps.Keys(counts), compareExchanges), profiled)
		var listeners []string
		for _, current := range s.components {
			if current.port != 0 {
				listeners = append(listeners, fmt.Sprint(current.class, ":", len(current.upstreams), strings.Repeat("?", min(len(current.guess), 1))))
			}
			if current.upstreams != nil && len(s.byHost[current.host]) != 1 {
				t.Errorf("%s: the host of a proxy has a further component in\n%s", name, s.formatDeployment())
			}
		}
		if actual := strings.Join(listeners, " "); actual != test.expected {
			t.Errorf("%s: the listeners are %q, expected %q", name, actual, test.expected)
		}
	}
}
