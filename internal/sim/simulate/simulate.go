// Package simulate runs an app.System as a seeded discrete-event simulation. It models TCP, UDP, taps
// and clocks, writes capture files, and records ground truth.
package simulate

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
)

// Conditions are the imperfections of the network, the taps and the clocks. Losses are shares of packets.
type Conditions struct {
	TapLoss       float64       // in bursts that are independent between taps
	SharedTapLoss float64       // in bursts that affect all taps at once
	TCPLoss       float64       // by the network; the sender retransmits
	UDPLoss       float64       // by the network
	SendDelay     time.Duration // the longest time for which a packet waits to leave; 0 is 500 µs
	ReceiveWindow int           // of each TCP socket, in bytes; 0 is 64,240
	Skew          time.Duration // the width of the range of clock offsets
	Drift         float64       // the largest relative rate error of a clock
	ClockStep     time.Duration // if not 0, a third of the clocks step once by up to this much, either way
	Wrap          bool          // sequence numbers start just before they wrap
	CrashCount    int           // controller processes that die and restart during the capture
}

// Config describes one simulation.
type Config struct {
	Conditions
	Seed uint64
	// Span is the captured time, on the true clock. Sources and timers start Warmup before it and stop at
	// its end; the simulation then runs until every trace has ended.
	Span   timeline.Range
	Warmup time.Duration
	// CaptureDirectory receives one HOST.pcap for each captured host. If it is empty there are no taps.
	CaptureDirectory string
	// Loop writes CaptureDirectory in the format of package loop, and captures until every trace has ended.
	// It needs a Warmup of 0.
	Loop bool
	// ProvokeTime, if not 0, is the time at which the system's provocation starts.
	ProvokeTime int64
	// Result.Traces holds every trace if KeepAll is set or the system has faults. Otherwise it holds those with a failure message,
	// an unanswered call, or a packet whose raw capture time lies in one of KeepWindows.
	KeepAll     bool
	KeepWindows []timeline.Range
}

// Result is the ground truth of a simulation.
type Result struct {
	Traces     []*Trace
	Flows      []*Flow
	Clocks     []Clock // by host
	Properties Properties
	Origin     int64 // the time from which app.Failover.Delay counts
}

const (
	localTransit = 16 * time.Microsecond
	transitSigma = 0.3
	downtime     = 200 * time.Millisecond
	// faultDrainTime ends a run with faults after its span, since TCP retransmits to a dead host for 15 minutes.
	faultDrainTime = int64(30 * time.Second)
	// cancellationInterval is the simulated time between checks of the context.
	cancellationInterval = int64(50 * time.Millisecond)
)

// simulator holds the network and all nodes.
type simulator struct {
	*eventQueue
	Config
	recorder
	system   *app.System
	random   *rand.Rand
	nodes    []*app.Node
	runtimes []*hostRuntime
	clocks   []Clock
	taps     []*Tap // by host; nil where there is none
	network  network
	counters counters
	loop     loopCounters
}

// Run simulates system, which must be compiled. Equal arguments give equal results and files.
func Run(ctx context.Context, system *app.System, config Config) (*Result, error) {
	s := &simulator{
		eventQueue: newEventQueue(config.Span.Start - int64(config.Warmup)), Config: config, system: system,
		random: rand.New(rand.NewPCG(config.Seed, 1<<32)), network: newNetwork(), counters: newCounters(system),
		loop: loopCounters{callCounters: map[[2]int]uint32{}},
	}
	hasFaults := len(system.Faults) > 0
	s.KeepAll = s.KeepAll || hasFaults
	for host := range system.Hosts {
		s.runtimes = append(s.runtimes, &hostRuntime{simulator: s, host: host})
		node := app.NewNode(system, host, s.runtimes[host], config.Seed)
		node.ObserveGap, node.Origin = s.counters.countGap, config.Span.Start
		node.Start()
		s.Schedule(config.Span.End, node.Stop)
		if config.ProvokeTime != 0 {
			s.Schedule(config.ProvokeTime, func() { node.ProvokeRefusal() })
		}
		s.nodes, s.clocks = append(s.nodes, node), append(s.clocks, s.sampleClock())
	}
	for range config.CrashCount {
		host := s.random.IntN(system.CountCapturedHosts())
		s.Schedule(s.sampleMiddleTime(), func() {
			s.nodes[host].Crash(downtime)
			s.resetConnections(host, false)
		})
	}
	s.schedulePowerLosses()
	s.openTaps()
	var err error
	for limit := s.now; err == nil && s.runUntil(limit); limit += cancellationInterval {
		if hasFaults && limit > config.Span.End+faultDrainTime {
			break
		}
		err = ctx.Err()
	}
	if err == nil && config.Loop {
		err = s.saveManifest()
	}
	if err := errors.Join(err, CloseTaps(s.taps)); err != nil {
		return nil, err
	}
	s.keepUnanswered()
	s.addCutMessages()
	result := &Result{
		Traces:     s.keptTraces,
		Flows:      s.network.flows,
		Clocks:     s.clocks,
		Properties: s.measureProperties(),
		Origin:     config.Span.Start,
	}
	if hasFaults {
		AttributeFaults(system, result)
	}
	return result, nil
}

// sampleMiddleTime returns a time in the middle half of the capture, where queries lie.
func (s *simulator) sampleMiddleTime() int64 {
	length := s.Span.End - s.Span.Start
	return s.Span.Start + length/4 + s.random.Int64N(length/2+1)
}

func (s *simulator) sampleEvent(probability float64) bool { return s.random.Float64() < probability }

// Send implements app.Runtime.
func (s *simulator) Send(message *app.Message) {
	local := s.system.IsLocal(message)
	var sender *socket
	if !local && message.Type.Transport == app.TCP {
		sender = s.findSocket(message)
		if sender.isClosed && message.Type.Kind == app.KindReply {
			return // the write of a reply to a closed connection fails
		}
	}
	step := s.recordStep(message, s.now, s.KeepAll)
	s.countStep(step, local)
	if s.Loop && !local && message.Type.Kind == app.KindCall {
		s.loop.countCall(message)
	}
	step.socket = sender
	switch {
	case message.Refused:
	case message.Type.Kind == app.KindTimer:
		s.scheduleDelivery(step, s.now)
	case local:
		s.scheduleDelivery(step, s.now+SampleLocalTransit(s.random))
	case sender != nil:
		sender.writeMessage(step)
	default:
		s.writeDatagram(step)
	}
}

// SampleLocalTransit returns the time from the send of a hidden message to its receipt, in nanoseconds.
func SampleLocalTransit(random *rand.Rand) int64 {
	return app.SampleLogNormal(random, localTransit, transitSigma)
}

func (s *simulator) scheduleDelivery(step *Step, deadline int64) {
	s.scheduleReceipt(step, deadline, func() { s.deliverStep(step) })
}

// scheduleReceipt runs receive at deadline, or once the receiver of step is neither paused nor stalled.
func (s *simulator) scheduleReceipt(step *Step, deadline int64, receive func()) {
	host := s.system.Components[step.To].Host
	s.runtimes[host].scheduleInput(deadline, func() { s.nodes[host].RunOrQueue(step.To, receive) })
}

func (s *simulator) deliverStep(step *Step) {
	if node := s.nodes[s.system.Components[step.To].Host]; !node.IsDown() {
		s.recordDelivery(step, s.now)
		node.Deliver(step.Message)
	}
}
