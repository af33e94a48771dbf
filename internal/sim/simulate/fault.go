package simulate

import (
	"maps"
	"time"
)

// schedulePowerLosses makes each host that dies forget its connections and its datagram counters.
func (s *simulator) schedulePowerLosses() {
	for host := range s.system.Hosts {
		for _, fault := range s.system.ListPowerLosses(host) {
			s.Schedule(fault.GetInterval(s.Span.Start).Start, func() {
				for _, open := range s.listSockets(host) {
					open.discardConnection()
				}
				maps.DeleteFunc(s.network.datagramFlows, func(_ [2]int, flow *Flow) bool { return flow.Hosts[Sender] == host })
				if s.taps[host] != nil {
					s.taps[host].CloseFile()
				}
			})
		}
	}
}

func (s *simulator) getElapsed() time.Duration { return time.Duration(s.now - s.Span.Start) }

func (s *simulator) hasPower(host int) bool { return s.system.HasPower(host, s.getElapsed()) }
