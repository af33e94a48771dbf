package simulate

import (
	"cmp"
	"net/netip"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/tcp"
)

const (
	stackDelay = 22 * time.Microsecond // between an application and its tap, either way
	stackSigma = 0.35
	wireDelay  = 55 * time.Microsecond
	wireSigma  = 0.25
	// With CorkProbability a packet waits up to Conditions.SendDelay more, and collects further messages.
	CorkProbability  = 0.02
	defaultSendDelay = 500 * time.Microsecond
	// coalesceLimit is the payload size from which a packet accepts no further message.
	coalesceLimit = 1300
	// wrapDistance is the largest number of messages that a flow carries before it wraps, with Wrap.
	wrapDistance = 600
)

// Flow is one direction of a 5-tuple.
type Flow struct {
	Transport           app.Transport
	Source, Destination netip.AddrPort
	Hosts               [2]int   // by Side
	ObservedSequences   []uint64 // of every observed message
	SYNSequences        []uint64 // of every SYN without an ACK
	Stride              uint32   // with Config.Loop: how far the sequence advances in one period

	firstSequence, nextSequence uint32
	counter, reverseCounter     uint32 // indexes into loopCounters.strides
	packetID                    uint16
	openPacket                  *packet // a datagram that has not left yet, and accepts further messages
	// A flow keeps its order at each stage.
	lastDeparture, lastArrival, lastDelivery int64
}

type packet struct {
	flow                     *Flow
	payload                  []byte
	contents                 []content
	sequence, acknowledgment uint32
	id, window               uint16
	flags                    tcp.Flags
	isMissed                 bool // by the mirror of both its hosts
}

// content names the parts of one message that a packet holds.
type content struct {
	step   *Step
	parts  parts
	offset int // of the message in the payload; negative if it starts in the previous segment
}

type network struct {
	flows         []*Flow
	datagramFlows map[[2]int]*Flow   // by sending and receiving component
	connections   map[[2]int]*socket // the client's socket, by client host and server component
	sockets       []*socket          // in order of creation
	portCounts    map[int]int        // ephemeral ports used, by host
}

func newNetwork() network {
	return network{datagramFlows: map[[2]int]*Flow{}, connections: map[[2]int]*socket{}, portCounts: map[int]int{}}
}

func (s *simulator) addFlow(transport app.Transport, source, destination netip.AddrPort, hosts [2]int) *Flow {
	flow := &Flow{Transport: transport, Source: source, Destination: destination, Hosts: hosts, counter: s.loop.addCounter()}
	s.network.flows = append(s.network.flows, flow)
	return flow
}

// advanceStage returns the end of a sampled delay, later than *last, and stores it there.
func (s *simulator) advanceStage(last *int64, median time.Duration, sigma float64) int64 {
	*last = max(*last+int64(time.Microsecond), s.now+app.SampleLogNormal(s.random, median, sigma))
	return *last
}

// sampleDeparture returns the time at which a write of the application reaches the network stack.
func (s *simulator) sampleDeparture(flow *Flow) int64 {
	s.advanceStage(&flow.lastDeparture, stackDelay, stackSigma)
	if s.sampleEvent(CorkProbability) {
		flow.lastDeparture = max(flow.lastDeparture, s.now+s.random.Int64N(int64(cmp.Or(s.SendDelay, defaultSendDelay))))
	}
	return flow.lastDeparture
}

// transmitPacket passes a copy of sent through both taps and then calls arrive, unless the network loses it.
func (s *simulator) transmitPacket(sent *packet, loss float64, arrive func()) {
	flow := sent.flow
	if !s.hasPower(flow.Hosts[Sender]) {
		return
	}
	flow.packetID++
	inFlight := *sent
	inFlight.id = flow.packetID
	s.tapPacket(&inFlight, Sender)
	pathDelay, isLost := s.system.SamplePath(flow.Hosts, s.getElapsed(), s.random)
	if isLost || s.sampleEvent(loss) {
		return
	}
	flow.lastArrival = max(flow.lastArrival, s.now+pathDelay)
	s.Schedule(s.advanceStage(&flow.lastArrival, wireDelay, wireSigma), func() {
		if s.hasPower(flow.Hosts[Receiver]) {
			s.tapPacket(&inFlight, Receiver)
			arrive()
		}
	})
}

// openDatagram returns the datagram of flow that takes the next message.
func (s *simulator) openDatagram(flow *Flow) *packet {
	if flow.openPacket != nil && len(flow.openPacket.payload) < coalesceLimit && s.now < flow.lastDeparture {
		return flow.openPacket
	}
	datagram := &packet{flow: flow, payload: make([]byte, 0, 64)}
	flow.openPacket = datagram
	s.Schedule(s.sampleDeparture(flow), func() {
		if flow.openPacket == datagram {
			flow.openPacket = nil
		}
		s.transmitPacket(datagram, s.UDPLoss, func() {
			for _, held := range datagram.contents {
				s.scheduleDelivery(held.step, s.advanceStage(&flow.lastDelivery, stackDelay, stackSigma))
			}
		})
	})
	return datagram
}

func (s *simulator) writeDatagram(step *Step) {
	protocol, key := step.Type.Protocol, [2]int{step.From, step.To}
	flow := s.network.datagramFlows[key]
	if flow == nil {
		hosts := [2]int{s.system.Components[step.From].Host, s.system.Components[step.To].Host}
		flow = s.addFlow(app.UDP, s.system.Endpoint(step.From, protocol), s.system.Endpoint(step.To, protocol), hosts)
		flow.firstSequence = s.sampleInitialSequence(1)
		// A sender does not notice that the address of its receiver has moved.
		earlier := s.network.datagramFlows[[2]int{step.From, s.system.GetPrimary(step.To)}]
		if earlier != nil && earlier.Destination == flow.Destination {
			flow.firstSequence = earlier.nextSequence
		}
		flow.nextSequence = flow.firstSequence
		s.network.datagramFlows[key] = flow
	}
	flow.nextSequence = uint32(protocol.WrapSequence(uint64(flow.nextSequence)))
	step.Flow, step.Sequence = flow, flow.nextSequence
	flow.nextSequence++
	datagram := s.openDatagram(flow)
	datagram.contents = append(datagram.contents, content{step, allParts, len(datagram.payload)})
	datagram.payload = s.system.AppendMessage(datagram.payload, step.Message, uint64(step.Sequence), s.random)
}

// sampleInitialSequence starts a flow in which a message takes about messageSize sequence numbers.
func (s *simulator) sampleInitialSequence(messageSize uint32) uint32 {
	if s.Wrap {
		return -s.random.Uint32N(wrapDistance * messageSize)
	}
	return s.random.Uint32()
}
