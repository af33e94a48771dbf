package app

import (
	"math"
	"net/netip"
	"time"
)

// FailoverGap is the time from the death of a process until its standby has taken over.
const FailoverGap = 100 * time.Millisecond

// Failover moves the components of a host to another. Each has a second entry in System.Components, its
// standby instance, with the same name and the same id on the wire.
type Failover struct {
	Host, StandbyHost int
	// The process dies at Node.Origin plus Delay. Its connections are reset, and new ones are refused.
	Delay time.Duration
	// ServiceAddress, if valid, is the address of the components on both hosts. It moves with them.
	ServiceAddress netip.Addr
}

// AddFailover adds failover, and a standby instance of each component of its host.
func (s *System) AddFailover(failover Failover) {
	s.Failovers = append(s.Failovers, failover)
	for index, component := range s.Components {
		if component.Host == failover.Host && component.StandbyOf == nil {
			component.Host, component.StandbyOf = failover.StandbyHost, new(index)
			s.Components = append(s.Components, component)
		}
	}
}

// GetPrimary returns the component of which component is the standby instance, or else component.
func (s *System) GetPrimary(component int) int {
	if primary := s.Components[component].StandbyOf; primary != nil {
		return *primary
	}
	return component
}

// FindInstance returns the primary instance of component if that is on host, and otherwise its standby instance, if it has one.
func (s *System) FindInstance(component, host int) int {
	primary := s.GetPrimary(component)
	if s.Components[primary].Host == host || s.Components[primary].failover == nil {
		return primary
	}
	return s.Components[primary].standby
}

// GetFailover returns the failover that moves component or starts it, or nil. The system must be compiled.
func (s *System) GetFailover(component int) *Failover { return s.Components[component].failover }

// ListAddresses returns the addresses that a host has at some time, its own first.
func (s *System) ListAddresses(host int) []netip.Addr {
	addresses := []netip.Addr{s.Hosts[host].Address}
	for _, failover := range s.Failovers {
		if failover.ServiceAddress.IsValid() && (failover.Host == host || failover.StandbyHost == host) {
			addresses = append(addresses, failover.ServiceAddress)
		}
	}
	return addresses
}

func (s *System) linkStandbys() {
	for index := range s.Components {
		primary := &s.Components[s.GetPrimary(index)]
		for i := range s.Failovers {
			if s.Failovers[i].Host == primary.Host {
				s.Components[index].failover, primary.standby = &s.Failovers[i], max(primary.standby, index)
			}
		}
	}
}

// findInstanceAfter returns the standby instance of primary once its process has been dead for downtime.
func (n *Node) findInstanceAfter(primary int, downtime time.Duration) int {
	component := &n.system.Components[primary]
	if component.failover != nil && n.runtime.Now() >= n.Origin+int64(component.failover.Delay+downtime) {
		return component.standby
	}
	return primary
}

func (n *Node) findActiveInstance(primary int) int { return n.findInstanceAfter(primary, FailoverGap) }

// ResolveInstances replaces the ids of a decoded message with the instances that sent and receive it.
func (n *Node) ResolveInstances(message *Message) {
	message.From = n.findInstanceAfter(message.From, FailoverGap/2)
	if !n.hasComponent(message.To) && n.system.GetFailover(message.To) != nil {
		message.To = n.system.Components[message.To].standby
	}
}

// scheduleFailovers lets the process of this host die, or its standby instances start.
func (n *Node) scheduleFailovers() {
	for _, failover := range n.system.Failovers {
		deathTime := n.Origin + int64(failover.Delay)
		switch n.host {
		case failover.Host:
			n.runtime.Schedule(deathTime, func() {
				n.Crash(math.MaxInt64 / 2)
				for _, instance := range n.instances {
					instance.listenTime = math.MaxInt64
				}
				n.runtime.EndProcess()
			})
		case failover.StandbyHost:
			if failover.ServiceAddress.IsValid() {
				n.runtime.Schedule(deathTime+int64(FailoverGap*3/4), func() { n.runtime.TakeAddress(failover.ServiceAddress) })
			}
		}
	}
}
