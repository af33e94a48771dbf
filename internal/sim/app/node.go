package app

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

// Runtime is the environment of a Node. The node calls it only from its own methods and tasks, and the
// runtime runs those one at a time. Neither Schedule nor Send may call back before it returns.
type Runtime interface {
	// Now returns the time in nanoseconds.
	Now() int64
	// Schedule runs task once Now has reached deadline.
	Schedule(deadline int64, task func())
	// Send records message and passes it, or its decoded copy, to Deliver of the receiver's node. It is
	// also called for hidden messages and timers.
	Send(message *Message)
	// CloseConnection closes the TCP connection on which call arrived from another host. The runtime calls
	// AbortCalls on a node that finds a connection closed or refused.
	CloseConnection(call *Message)
	// UpdateListener makes the TCP port of component accept or refuse connections, as IsListening says.
	UpdateListener(component int)
	// Pause suspends the process for duration. Its host's network stack continues.
	Pause(duration time.Duration)
	// EndProcess resets every connection and closes every port, permanently.
	EndProcess()
	// TakeAddress moves a service address to this host.
	TakeAddress(address netip.Addr)
}

// timerJitter is the largest deviation of a timer's interval, as a share of its period.
const timerJitter = 0.01

// Node runs the components of one host. It is not safe for concurrent use.
type Node struct {
	// ObserveGap, if not nil, receives the queueing and processing time of each step, in nanoseconds.
	ObserveGap func(queueing, processing int64)
	// Origin is the time from which Failover.Delay counts. It must be set before Start.
	Origin int64

	system          *System
	host            int
	runtime         Runtime
	random          *rand.Rand
	instances       []*instance // by Component.slot
	zipfs           map[uint64]*rand.Zipf
	stopped         bool
	pausesAfterCall bool // a pause waits for the next call with a timeout
	// generation counts crashes. Activations of an earlier generation do not continue.
	generation int
	downUntil  int64
}

// instance is the state of one component.
type instance struct {
	index      int
	peers      map[string][]int // by class
	workers    []int64          // the time at which each worker becomes free
	lastCallID map[int]uint64   // by callee
	listenTime int64            // it refuses connections before this time
	// The effects of a Fault: tasks wait in backlog while isStalled is set, and each reply waits about replyDelay.
	isStalled  bool
	backlog    []func()
	replyDelay time.Duration
	resources
}

// resources is the state of a component that a crash discards.
type resources struct {
	openCalls   map[callKey]openCall
	locks       map[uint64]lockHolder
	breakers    map[string]breaker
	sharedSteps map[sharingKey]*sharedStep
	pool        *pool
}

func newResources() resources {
	return resources{
		openCalls:   map[callKey]openCall{},
		locks:       map[uint64]lockHolder{},
		breakers:    map[string]breaker{},
		sharedSteps: map[sharingKey]*sharedStep{},
		pool:        &pool{},
	}
}

// NewNode returns the node of system.Hosts[host]. The system must be compiled.
func NewNode(system *System, host int, runtime Runtime, seed uint64) *Node {
	node := &Node{
		system: system, host: host, runtime: runtime,
		random: rand.New(rand.NewPCG(seed, uint64(host))), zipfs: map[uint64]*rand.Zipf{},
	}
	for index, component := range system.Components {
		if component.Host != host {
			continue
		}
		peers := map[string][]int{}
		for _, peer := range component.Peers {
			class := system.Components[peer].Class
			peers[class] = append(peers[class], peer)
		}
		node.instances = append(node.instances, &instance{
			index: index, peers: peers, workers: make([]int64, component.WorkerCount),
			lastCallID: map[int]uint64{}, resources: newResources(),
		})
	}
	return node
}

// Start starts the timers, sources, pauses and failovers of the host.
func (n *Node) Start() {
	for _, instance := range n.instances {
		for _, handler := range n.system.Handlers {
			if handler.timerType != nil && handler.Class == n.system.Components[instance.index].Class {
				n.startTimer(instance.index, handler)
			}
		}
	}
	for _, source := range n.system.Sources {
		if n.hasComponent(source.Component) && source.Rate > 0 {
			n.startPoissonProcess(source.Rate, func() { n.StartRequest(source.Request) })
		}
	}
	if n.system.PauseRate > 0 && n.system.Hosts[n.host].Captured {
		n.startPoissonProcess(n.system.PauseRate, n.startPause)
	}
	n.scheduleFailovers()
	n.scheduleFaults()
}

// startPause pauses the process now or, as often, just after a call whose timeout expires in the pause.
func (n *Node) startPause() {
	n.pausesAfterCall = n.random.IntN(2) == 0
	if !n.pausesAfterCall {
		n.runtime.Pause(n.system.PauseLength)
	}
}

func (n *Node) pauseIfPending(timeout time.Duration) {
	if n.pausesAfterCall && timeout < n.system.PauseLength {
		n.pausesAfterCall = false
		n.runtime.Schedule(n.runtime.Now(), func() { n.runtime.Pause(n.system.PauseLength) })
	}
}

func (n *Node) startPoissonProcess(rate float64, task func()) {
	sampleInterval := func() int64 { return int64(n.random.ExpFloat64() / rate * float64(time.Second)) }
	n.repeatTask(sampleInterval(), sampleInterval, task)
}

// Stop ends the timers and sources. Open activations continue.
func (n *Node) Stop() { n.stopped = true }

// Crash discards every open activation and lock. The node ignores messages for downtime.
func (n *Node) Crash(downtime time.Duration) {
	n.generation++
	n.downUntil = n.runtime.Now() + int64(downtime)
	for _, instance := range n.instances {
		instance.resources = newResources()
	}
}

// IsDown reports whether the node has crashed and not yet restarted.
func (n *Node) IsDown() bool { return n.generation > 0 && n.runtime.Now() < n.downUntil }

// IsListening reports whether component, which must be on this host, accepts connections.
func (n *Node) IsListening(component int) bool {
	return n.runtime.Now() >= n.findInstance(component).listenTime
}

// Deliver hands message to its receiver, which must be on this host.
func (n *Node) Deliver(message *Message) {
	if n.IsDown() {
		return
	}
	if message.Type.Kind == KindReply {
		n.acceptReply(message)
	} else if handler := n.system.FindHandler(n.system.Components[message.To].Class, message.Type.Name); handler != nil {
		current := n.newActivation(message.To, message)
		current.storeFields(message, nil)
		current.assignVariables(handler.Assign)
		if handler.Pooled {
			current.acquireWorker(func() { current.runSteps(handler.Steps, func() {}) })
		} else {
			current.runSteps(handler.Steps, func() {})
		}
	}
}

// StartRequest runs a client handler of a component on this host.
func (n *Node) StartRequest(request Request) {
	handler := n.system.FindHandler(n.system.Components[request.Component].Class, request.Trigger)
	current := n.newActivation(request.Component, nil)
	current.assignVariables(handler.Assign)
	if request.Key != 0 {
		current.values[KeyVariable] = request.Key
	}
	current.runSteps(handler.Steps, func() {})
}

// ProvokeRefusal starts System.Provocation if its client is on this host, and reports whether it is.
func (n *Node) ProvokeRefusal() bool {
	provocation := n.system.Provocation
	if provocation == nil || !n.hasComponent(provocation.First.Component) {
		return false
	}
	n.StartRequest(provocation.First)
	n.runtime.Schedule(n.runtime.Now()+int64(provocation.Interval), func() { n.StartRequest(provocation.Second) })
	return true
}

func (n *Node) hasComponent(component int) bool { return n.system.Components[component].Host == n.host }

func (n *Node) findInstance(component int) *instance {
	return n.instances[n.system.Components[component].slot]
}

func (n *Node) startTimer(component int, handler *Handler) {
	period := int64(handler.Period)
	jitter := int64(float64(period) * timerJitter)
	sampleInterval := func() int64 { return period - jitter + n.random.Int64N(2*jitter+1) }
	n.repeatTask(n.random.Int64N(period), sampleInterval, func() {
		if n.findActiveInstance(n.system.GetPrimary(component)) == component && !n.findInstance(component).isStalled {
			n.runtime.Send(&Message{Type: handler.timerType, From: component, To: component})
		}
	})
}

// repeatTask runs task until Stop. Deadlines do not depend on Now, so a late task keeps the rate.
func (n *Node) repeatTask(firstDelay int64, sampleInterval func() int64, task func()) {
	deadline := n.runtime.Now() + firstDelay
	var runTask func()
	runTask = func() {
		if n.stopped {
			return
		}
		if !n.IsDown() {
			task()
		}
		deadline += sampleInterval()
		n.runtime.Schedule(deadline, runTask)
	}
	n.runtime.Schedule(deadline, runTask)
}
