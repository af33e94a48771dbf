package app

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/truth"
)

// Forever is the End of a fault that does not end.
const Forever = time.Duration(math.MaxInt64 / 4)

// StartupTime is the last part of a reboot, in which the host's network is up and its ports refuse connections.
const StartupTime = 300 * time.Millisecond

// fieldLinkSigma is the jitter of a field link's delay.
const fieldLinkSigma = 0.05

// Fault is one outage. A node applies its effect on components, and the runtime its effect on packets.
type Fault struct {
	Kind  truth.FaultKind
	Hosts []int
	// Components lists those that are truth.Stalled or truth.Slow.
	Components []int `json:",omitempty"`
	// Start and End count from Node.Origin.
	Start, End time.Duration
	// Delay is the median that truth.Slow adds to each reply, or the one-way delay of a truth.FieldLink.
	Delay time.Duration `json:",omitempty"`
	Loss  float64       `json:",omitempty"` // the share of packets that a truth.FieldLink loses, each way
}

// GetInterval returns the time of f in a run that began at origin.
func (f *Fault) GetInterval(origin int64) timeline.Range {
	return timeline.Range{Start: origin + int64(f.Start), End: origin + int64(f.End)}
}

// LiesBetween reports whether exactly one of two hosts is faulty. Hosts behind one interrupted uplink still reach each other.
func (f *Fault) LiesBetween(hosts [2]int) bool {
	return slices.Contains(f.Hosts, hosts[0]) != slices.Contains(f.Hosts, hosts[1])
}

// blocksPackets reports whether f lets no packet pass at the time elapsed since the origin.
func (f *Fault) blocksPackets(elapsed time.Duration) bool {
	return elapsed >= f.Start &&
		(f.Kind == truth.LinkInterrupted && elapsed < f.End || f.Kind == truth.HostUnreachable && elapsed < f.End-StartupTime)
}

// ListPowerLosses returns the faults in which host dies.
func (s *System) ListPowerLosses(host int) (losses []Fault) {
	for _, fault := range s.Faults {
		if fault.Kind == truth.HostUnreachable && slices.Contains(fault.Hosts, host) {
			losses = append(losses, fault)
		}
	}
	return losses
}

// HasPower reports whether the network stack and the tap of host run at the time elapsed since the origin.
func (s *System) HasPower(host int, elapsed time.Duration) bool {
	return !slices.ContainsFunc(s.ListPowerLosses(host), func(fault Fault) bool { return fault.blocksPackets(elapsed) })
}

// SamplePath returns the nanoseconds by which faults delay a packet between hosts, and whether they lose it.
func (s *System) SamplePath(hosts [2]int, elapsed time.Duration, random *rand.Rand) (delay int64, isLost bool) {
	for index := range s.Faults {
		switch fault := &s.Faults[index]; {
		case !fault.LiesBetween(hosts):
		case fault.blocksPackets(elapsed):
			return 0, true
		case fault.Kind == truth.FieldLink:
			delay += SampleLogNormal(random, fault.Delay, fieldLinkSigma)
			isLost = isLost || random.Float64() < fault.Loss
		}
	}
	return delay, isLost
}

func (n *Node) scheduleFaults() {
	for _, fault := range n.system.Faults {
		if !slices.Contains(fault.Hosts, n.host) {
			continue
		}
		interval := fault.GetInterval(n.Origin)
		if fault.Kind == truth.HostUnreachable {
			n.runtime.Schedule(interval.Start, func() { n.losePower(interval.End) })
		}
		for _, component := range fault.Components {
			faulty := n.findInstance(component)
			n.runtime.Schedule(interval.Start, func() { faulty.isStalled, faulty.replyDelay = fault.Kind == truth.Stalled, fault.Delay })
			n.runtime.Schedule(interval.End, faulty.endFault)
		}
	}
}

// losePower discards all state of the process, which starts again at restartTime.
func (n *Node) losePower(restartTime int64) {
	n.Crash(time.Duration(restartTime - n.runtime.Now()))
	for _, instance := range n.instances {
		instance.listenTime, instance.backlog = restartTime, nil
		clear(instance.lastCallID)
	}
}

// endFault starts the backlog in order. Its steps then queue for the component's workers.
func (i *instance) endFault() {
	backlog := i.backlog
	i.isStalled, i.replyDelay, i.backlog = false, 0, nil
	for _, task := range backlog {
		task()
	}
}

// RunOrQueue runs task now or, if component is stalled, when it continues.
func (n *Node) RunOrQueue(component int, task func()) { n.findInstance(component).runOrQueue(task) }

func (i *instance) runOrQueue(task func()) {
	if i.isStalled {
		i.backlog = append(i.backlog, task)
	} else {
		task()
	}
}

// scheduleTask runs task at deadline, or as soon afterwards as the activation's component is not stalled.
func (a *activation) scheduleTask(deadline int64, task func()) {
	if len(a.node.system.Faults) == 0 {
		a.node.runtime.Schedule(deadline, task)
		return
	}
	owner := a.instance // a pending timeout must not keep the activation in memory
	a.node.runtime.Schedule(deadline, func() { owner.runOrQueue(task) })
}
