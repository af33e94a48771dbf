// Package faultnet gives the hosts of an app.System a kernel network that has the system's faults, and writes their captures.
// It needs the privileges of package netem.
package faultnet

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/netem"
	"kilntrace/internal/sim/simulate"
)

// Config describes a Network.
type Config struct {
	simulate.Conditions // the losses, the skew and the drift apply; TCPLoss is that of all packets
	Seed                uint64
	// Span is the captured time, on the machine's clock. The faults count from its start.
	Span             timeline.Range
	CaptureDirectory string // if it is empty, nothing is captured
	// ObserveFrame, if not nil, receives each frame that leaves or reaches a host with power, and whether its capture lacks the frame.
	ObserveFrame func(host int, frame []byte, rawTime int64, isDropped bool)
}

// Network holds a network namespace for each host. It is safe for concurrent use.
type Network struct {
	Config
	system  *app.System
	network *netem.Network

	mutex      sync.Mutex
	random     *rand.Rand
	namespaces []*netem.Host       // by host
	hosts      map[*netem.Host]int // the inverse
	clocks     []simulate.Clock
	taps       []*simulate.Tap
}

// Open creates the namespaces. The caller must call Close.
func Open(system *app.System, config Config) (*Network, error) {
	n := &Network{
		Config: config, system: system, random: rand.New(rand.NewPCG(config.Seed, 1<<32)),
		namespaces: make([]*netem.Host, len(system.Hosts)), hosts: map[*netem.Host]int{},
	}
	n.taps = simulate.NewTaps(system, config.Conditions, config.CaptureDirectory, config.Span.Start, n.random)
	for range system.Hosts {
		n.clocks = append(n.clocks, simulate.SampleClock(config.Conditions, config.Span.Start, n.random))
	}
	n.network = netem.NewNetwork(netem.Options{Route: n.routePacket, Tap: n.tapPacket})
	for host := range system.Hosts {
		if err := n.BootHost(host); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	for _, failover := range system.Failovers {
		if !failover.ServiceAddress.IsValid() {
			continue
		}
		if err := n.MoveAddress(failover.ServiceAddress, n.GetNamespace(failover.Host)); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	return n, nil
}

// MoveAddress moves a service address to namespace, or to no host if that is nil.
func (n *Network) MoveAddress(address netip.Addr, namespace *netem.Host) error {
	return n.network.MoveAddress(address, namespace)
}

// BootHost gives host a new namespace. The sockets of its earlier one reach nobody.
func (n *Network) BootHost(host int) error {
	namespace, err := n.network.AddHost(n.system.Hosts[host].Address)
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.hosts, n.namespaces[host])
	n.namespaces[host], n.hosts[namespace] = namespace, host
	return nil
}

// GetNamespace returns the present namespace of host.
func (n *Network) GetNamespace(host int) *netem.Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.namespaces[host]
}

// WaitUntilCaptured writes background packets until the span has ended, so that each capture covers the time in which its
// host has power.
func (n *Network) WaitUntilCaptured(ctx context.Context) error {
	for deadline := n.Span.Start; deadline <= n.Span.End; deadline += int64(simulate.BackgroundInterval) {
		if !wait.Sleep(ctx, time.Until(time.Unix(0, deadline))) {
			return ctx.Err()
		}
		n.writeBackground()
	}
	return nil
}

func (n *Network) writeBackground() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Now().UnixNano()
	for host, tap := range n.taps {
		switch {
		case tap == nil:
		case n.system.HasPower(host, time.Duration(now-n.Span.Start)):
			tap.WriteBackground(n.clocks[host].ReadAt(now), n.random)
		default:
			tap.CloseFile()
		}
	}
}

// Close removes the namespaces, and completes the captures.
func (n *Network) Close() error { return cmp.Or(n.network.Close(), simulate.CloseTaps(n.taps)) }

func (n *Network) routePacket(packet netem.Packet) []time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	sender, isPresent := n.hosts[packet.From]
	delay, isLost := n.system.SamplePath([2]int{sender, n.hosts[packet.To]}, time.Since(time.Unix(0, n.Span.Start)), n.random)
	if !isPresent || isLost || n.random.Float64() < n.TCPLoss {
		return nil
	}
	return []time.Duration{time.Duration(delay)}
}

func (n *Network) tapPacket(namespace *netem.Host, at time.Time, packet netem.Packet) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	host, isPresent := n.hosts[namespace]
	now := at.UnixNano()
	if !isPresent || !n.system.HasPower(host, time.Duration(now-n.Span.Start)) {
		return
	}
	tap, rawTime := n.taps[host], n.clocks[host].ReadAt(now)
	isDropped := tap == nil || !n.Span.Contains(now) || tap.SampleDrop(now, n.random)
	if !isDropped {
		tap.WriteFrame(packet.Frame, rawTime)
	}
	if n.ObserveFrame != nil {
		n.ObserveFrame(host, packet.Frame, rawTime, isDropped)
	}
}
