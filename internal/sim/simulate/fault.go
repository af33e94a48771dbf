package simulate

import (
	"maps"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/truth"
)

// fieldLinkSigma is the jitter of a field link's delay.
const fieldLinkSigma = 0.05

// schedulePowerLosses makes each host that dies forget its connections and its datagram counters.
func (s *simulator) schedulePowerLosses() {
	for _, fault := range s.system.Faults {
		if fault.Kind != truth.HostUnreachable {
			continue
		}
		for _, host := range fault.Hosts {
			s.Schedule(fault.GetInterval(s.Span.Start).Start, func() {
				for _, open := range s.listSockets(host) {
					open.discardConnection()
				}
				maps.DeleteFunc(s.network.datagramFlows, func(_ [2]int, flow *Flow) bool { return flow.Hosts[Sender] == host })
				if s.taps[host] != nil {
					s.taps[host].closeFile()
				}
			})
		}
	}
}

// hasPower reports whether the network stack and the tap of host run.
func (s *simulator) hasPower(host int) bool {
	return !slices.ContainsFunc(s.system.Faults, func(fault app.Fault) bool {
		return fault.Kind == truth.HostUnreachable && slices.Contains(fault.Hosts, host) && fault.BlocksPackets(time.Duration(s.now-s.Span.Start))
	})
}

// samplePath returns the delay that faults add to a packet between hosts, and whether they lose it.
func (s *simulator) samplePath(hosts [2]int) (delay int64, isLost bool) {
	for index := range s.system.Faults {
		switch fault := &s.system.Faults[index]; {
		case !fault.LiesBetween(hosts):
		case fault.BlocksPackets(time.Duration(s.now - s.Span.Start)):
			return 0, true
		case fault.Kind == truth.FieldLink:
			delay += app.SampleLogNormal(s.random, fault.Delay, fieldLinkSigma)
			isLost = isLost || s.sampleEvent(fault.Loss)
		}
	}
	return delay, isLost
}
