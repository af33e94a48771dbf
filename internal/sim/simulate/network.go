package simulate

import (
	"cmp"
	"net/netip"
	"time"

	"kilntrace/internal/sim/app"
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
	openPacket                  *packet // has not left yet, and accepts further messages
	// A flow keeps its order at each stage.
	lastDeparture, lastArrival, lastDelivery int64
}

type packet struct {
	flow                     *Flow
	payload                  []byte
	contents                 []content
	sequence, acknowledgment uint32
	id                       uint16
	flags                    tcpFlags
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
	connections   map[[2]int]*stream // the client's stream, by client host and server component
	clientStreams []*stream          // the same, in order of creation
	portCounts    map[int]int        // ephemeral ports used, by host
}

func newNetwork() network {
	return network{datagramFlows: map[[2]int]*Flow{}, connections: map[[2]int]*stream{}, portCounts: map[int]int{}}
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

// appendMessage encodes step into the flow's open packet. It returns that packet, and the time at which
// it leaves if it is new, or else 0.
func (s *simulator) appendMessage(flow *Flow, step *Step) (current *packet, departure int64) {
	current = flow.openPacket
	if current == nil || len(current.payload) >= coalesceLimit || s.now >= flow.lastDeparture {
		current = &packet{flow: flow, sequence: flow.nextSequence, payload: make([]byte, 0, 64)}
		flow.openPacket = current
		s.advanceStage(&flow.lastDeparture, stackDelay, stackSigma)
		if s.sampleEvent(CorkProbability) {
			flow.lastDeparture = max(flow.lastDeparture, s.now+s.random.Int64N(int64(cmp.Or(s.SendDelay, defaultSendDelay))))
		}
		departure = flow.lastDeparture
	}
	step.Flow, step.Sequence = flow, flow.nextSequence
	current.contents = append(current.contents, content{step, allParts, len(current.payload)})
	current.payload = s.system.AppendMessage(current.payload, step.Message, uint64(step.Sequence), s.random)
	return current, departure
}

// transmitPacket passes a copy of sent through both taps, and then calls arrive if that is not nil.
// It reports false if the network lost the packet.
func (s *simulator) transmitPacket(sent *packet, loss float64, arrive func()) bool {
	flow := sent.flow
	if flow.openPacket == sent {
		flow.openPacket = nil
	}
	flow.packetID++
	inFlight := *sent
	inFlight.id = flow.packetID
	s.tapPacket(&inFlight, Sender)
	if s.sampleEvent(loss) {
		return false
	}
	s.Schedule(s.advanceStage(&flow.lastArrival, wireDelay, wireSigma), func() {
		s.tapPacket(&inFlight, Receiver)
		if arrive != nil {
			arrive()
		}
	})
	return true
}

// deliverPacket passes the messages that end in received to the application.
func (s *simulator) deliverPacket(received *packet) {
	for _, held := range received.contents {
		if held.parts&tailPart != 0 {
			s.scheduleDelivery(held.step, s.advanceStage(&received.flow.lastDelivery, stackDelay, stackSigma))
		}
	}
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
	datagram, departure := s.appendMessage(flow, step)
	flow.nextSequence++
	if departure != 0 {
		s.Schedule(departure, func() { s.transmitPacket(datagram, s.UDPLoss, func() { s.deliverPacket(datagram) }) })
	}
}

// sampleInitialSequence starts a flow in which a message takes about messageSize sequence numbers.
func (s *simulator) sampleInitialSequence(messageSize uint32) uint32 {
	if s.Wrap {
		return -s.random.Uint32N(wrapDistance * messageSize)
	}
	return s.random.Uint32()
}
