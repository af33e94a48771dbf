package draft

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
)

type path struct{ source, destination netip.Addr }

// pathTraffic is what one tap has of one path.
type pathTraffic struct {
	packetCount int
	lastTime    int64
	// turnaround is the least time from a packet of the reverse path to one of this. That of the tap's own host holds no round trip.
	turnaround int64
}

// tap is one capture. paths holds those of which neither end is known to be its host.
type tap struct {
	name  string
	paths map[path]*pathTraffic
	// messageCounts lacks the calls of gRPC.
	messageCounts map[exchange]int
}

func (t *tap) addPacket(time int64, forward path) {
	if t.paths[forward] == nil {
		t.paths[forward] = &pathTraffic{turnaround: math.MaxInt64}
	}
	current := t.paths[forward]
	if reverse := t.paths[path{forward.destination, forward.source}]; reverse != nil && reverse.lastTime > current.lastTime {
		current.turnaround = min(current.turnaround, time-reverse.lastTime)
	}
	current.packetCount, current.lastTime = current.packetCount+1, time
}

// findOwnAddress returns the address that is an end of the most packets of t.paths, apart from those of owners.
func (t *tap) findOwnAddress(owners map[netip.Addr]*host) (address netip.Addr, isTied bool) {
	counts, turnarounds := map[netip.Addr]int{}, map[netip.Addr]int64{}
	for ends, traffic := range t.paths {
		counts[ends.source] += traffic.packetCount
		counts[ends.destination] += traffic.packetCount
		turnarounds[ends.source] = min(cmp.Or(turnarounds[ends.source], math.MaxInt64), traffic.turnaround)
	}
	maps.DeleteFunc(counts, func(candidate netip.Addr, _ int) bool { return owners[candidate] != nil })
	ranked := slices.SortedFunc(maps.Keys(counts), func(a, b netip.Addr) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(turnarounds[a], turnarounds[b]), a.Compare(b))
	})
	if len(ranked) == 0 {
		return address, false
	}
	return ranked[0], len(ranked) > 1 && counts[ranked[0]] == counts[ranked[1]]
}

type host struct {
	name          string
	addresses     []netip.Addr
	isCaptured    bool
	guess         string
	messageCounts map[exchange]int // of its tap
}

// hostSet holds the captured hosts, and the others as they are looked up.
type hostSet struct {
	list      []*host
	byAddress map[netip.Addr]*host
}

// assignAddresses gives each tap the addresses that cover its packets. A tap with a single peer cannot tell the two apart, so those
// that can go first.
func assignAddresses(taps []*tap) *hostSet {
	s := &hostSet{byAddress: map[netip.Addr]*host{}}
	for _, current := range taps {
		s.list = append(s.list, &host{name: current.name, isCaptured: true, messageCounts: current.messageCounts})
	}
	for s.assignRound(taps, false) || s.assignRound(taps, true) {
	}
	return s
}

// assignRound gives each of taps at most one further address, and reports whether any got one. With acceptsTie it stops at the first.
func (s *hostSet) assignRound(taps []*tap, acceptsTie bool) (hasAssigned bool) {
	for index, current := range taps {
		address, isTied := current.findOwnAddress(s.byAddress)
		if !address.IsValid() || isTied && !acceptsTie {
			continue
		}
		owner := s.list[index]
		owner.addresses, s.byAddress[address], hasAssigned = append(owner.addresses, address), owner, true
		maps.DeleteFunc(current.paths, func(ends path, _ *pathTraffic) bool { return ends.source == address || ends.destination == address })
		if isTied {
			owner.guess = "which end of its packets is this host"
			break
		}
	}
	return hasAssigned
}

func (s *hostSet) getHost(address netip.Addr) *host {
	if s.byAddress[address] == nil {
		s.byAddress[address] = &host{name: "host-" + strings.NewReplacer(".", "-", ":", "-").Replace(address.String()), addresses: []netip.Addr{address}}
		s.list = append(s.list, s.byAddress[address])
	}
	return s.byAddress[address]
}
