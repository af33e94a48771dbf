package simulate

import (
	"math/rand/v2"
	"path/filepath"
)

// mirror is a tap of several hosts, with one file, one clock and one process of loss. It outlives a host that dies. It has random
// numbers of its own, so the application behaves exactly as it does with a tap at each host.
type mirror struct {
	Tap
	firstHost int // whose clock it has
	random    *rand.Rand
	// mirrorsOnce says that it holds a packet between two of its hosts only as that enters the switch. Every second mirror does.
	mirrorsOnce bool
}

// addMirrors gives the taps of the hosts with one app.Host.Tap one mirror.
func (s *simulator) addMirrors() {
	mirrors := map[string]*mirror{}
	for index, hostTap := range s.taps {
		if hostTap == nil || hostTap.host.Tap == "" {
			continue
		}
		name := hostTap.host.Tap
		if mirrors[name] == nil {
			random := rand.New(rand.NewPCG(s.Seed, 2<<32+uint64(index)))
			mirrors[name] = &mirror{firstHost: index, random: random, mirrorsOnce: len(mirrors)%2 == 0, Tap: Tap{
				paths: []string{filepath.Join(s.CaptureDirectory, name+".pcap")}, ownBursts: NewBurstProcess(s.TapLoss, s.now, random),
			}}
		}
		hostTap.mirror = mirrors[name]
	}
}

// mirrorPacket returns whether m misses offered at side, and else the sides for which that frame stands.
func (s *simulator) mirrorPacket(m *mirror, offered *packet, side Side) (isDropped bool, sides []Side) {
	sender, receiver := s.taps[offered.flow.Hosts[Sender]], s.taps[offered.flow.Hosts[Receiver]]
	isInternal := sender != nil && receiver != nil && sender.mirror == receiver.mirror
	if !isInternal || side == Sender { // a burst takes both copies
		offered.isMissed = m.ownBursts.SampleDrop(s.now, m.random) || s.taps[m.firstHost].sharedBursts.SampleDrop(s.now, m.random)
	}
	switch {
	case !isInternal || !m.mirrorsOnce:
		return offered.isMissed, []Side{side}
	case side == Sender:
		return offered.isMissed, []Side{Sender, Receiver}
	}
	return offered.isMissed, nil
}
