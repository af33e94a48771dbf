package simulate

import (
	"cmp"
	"net/netip"
	"sort"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/tcp"
)

const (
	// splitProbability is the share of writes that the application makes in two parts.
	splitProbability = 0.01
	// duplicateProbability is the share of segments with a payload that are transmitted again without need, after duplicateDelay.
	duplicateProbability = 0.0005
	duplicateDelay       = 5 * time.Millisecond
	defaultReceiveWindow = 64240
	typicalMessageSize   = 32
	firstEphemeralPort   = 32768
	ephemeralPortCount   = 28232
)

// socket is one end of a TCP connection, with the flow that it sends. It is the tcp.Environment of its endpoint.
type socket struct {
	*simulator
	flow     *Flow
	endpoint *tcp.Endpoint
	peer     *socket
	// listener is the component that has yet to accept or refuse the connection, or noListener.
	listener int
	isClosed bool // its application neither writes nor reads
	// ignoresReset: the application lets its open calls run into their timeouts when the connection is lost.
	ignoresReset bool

	// buffer holds the stream from bufferStart on, and messages those that end in it. The first deliveredCount have arrived.
	buffer         []byte
	bufferStart    int64
	messages       []streamMessage
	deliveredCount int
	openWrite      *int // the size of the write that has not reached the endpoint, and accepts further messages
}

const noListener = -1

// streamMessage is a message with its range of stream offsets.
type streamMessage struct {
	step       *Step
	start, end int64
}

// findSocket returns the socket to which message is written, and connects if necessary. The components of a
// host share one connection to each server, and a reply uses the connection of its call.
func (s *simulator) findSocket(message *app.Message) *socket {
	if message.Type.Kind == app.KindReply {
		return message.Parent.Tag.(*Step).socket.peer
	}
	key := [2]int{s.system.Components[message.From].Host, message.To}
	client := s.network.connections[key]
	if client == nil || client.isClosed {
		client = s.openConnection(key[0], message)
		s.network.connections[key] = client
	}
	return client
}

func (s *simulator) openConnection(clientHost int, message *app.Message) *socket {
	s.network.portCounts[clientHost] += 1 + s.random.IntN(4)
	port := firstEphemeralPort + (clientHost*997+s.network.portCounts[clientHost])%ephemeralPortCount
	source := netip.AddrPortFrom(s.system.Hosts[clientHost].Address, uint16(port))
	destination := s.system.Endpoint(message.To, message.Type.Protocol)
	serverHost := s.system.Components[message.To].Host
	client := s.addSocket(s.addFlow(app.TCP, source, destination, [2]int{clientHost, serverHost}))
	server := s.addSocket(s.addFlow(app.TCP, destination, source, [2]int{serverHost, clientHost}))
	client.peer, server.peer = server, client
	client.flow.reverseCounter, server.flow.reverseCounter = server.flow.counter, client.flow.counter
	if s.Loop { // it stays open from one iteration to the next
		client.endpoint.SkipHandshake(2 * wireDelay)
		server.endpoint.SkipHandshake(2 * wireDelay)
	} else {
		server.listener = message.To
		client.endpoint.Connect()
	}
	return client
}

func (s *simulator) addSocket(flow *Flow) *socket {
	flow.firstSequence = s.sampleInitialSequence(typicalMessageSize)
	flow.nextSequence = flow.firstSequence
	added := &socket{simulator: s, flow: flow, listener: noListener}
	added.endpoint = tcp.NewEndpoint(added, cmp.Or(s.ReceiveWindow, defaultReceiveWindow))
	s.network.sockets = append(s.network.sockets, added)
	return added
}

// listSockets returns the sockets that exist on host.
func (s *simulator) listSockets(host int) (sockets []*socket) {
	for _, listed := range s.network.sockets {
		if listed.getHost() == host && listed.listener == noListener {
			sockets = append(sockets, listed)
		}
	}
	return sockets
}

// resetConnections resets every connection of a host whose process died. Without abortsCalls, its callers
// wait for their timeouts.
func (s *simulator) resetConnections(host int, abortsCalls bool) {
	for _, open := range s.listSockets(host) {
		if !open.isClosed {
			open.peer.ignoresReset = !abortsCalls
			open.closeWith(open.endpoint.Reset)
		}
	}
}

func (s *socket) getHost() int { return s.flow.Hosts[Sender] }

// closeWith calls closeEndpoint after the writes that the application has made.
func (s *socket) closeWith(closeEndpoint func()) {
	if !s.isClosed {
		s.isClosed = true
		s.Schedule(s.advanceStage(&s.flow.lastDeparture, stackDelay, stackSigma), closeEndpoint)
	}
}

func (s *socket) writeMessage(step *Step) {
	start := s.bufferStart + int64(len(s.buffer))
	step.Flow, step.Sequence, step.NotSent = s.flow, s.flow.nextSequence, true
	s.buffer = s.system.AppendMessage(s.buffer, step.Message, uint64(step.Sequence), s.random)
	end := s.bufferStart + int64(len(s.buffer))
	s.messages = append(s.messages, streamMessage{step, start, end})
	s.flow.nextSequence += uint32(end - start)
	if s.openWrite == nil || *s.openWrite >= coalesceLimit || s.now >= s.flow.lastDeparture {
		size := new(0)
		s.openWrite = size
		s.Schedule(s.sampleDeparture(s.flow), func() {
			firstSize := 0
			if s.sampleEvent(splitProbability) {
				firstSize = 1 + s.random.IntN(*size-1)
				s.endpoint.WriteBytes(firstSize)
			}
			s.endpoint.WriteBytes(*size - firstSize)
		})
	}
	*s.openWrite += int(end - start)
}

// TransmitSegment implements tcp.Environment.
func (s *socket) TransmitSegment(segment tcp.Segment) {
	sent := &packet{flow: s.flow, sequence: s.flow.firstSequence + uint32(segment.Offset), flags: segment.Flags, window: uint16(segment.Window)}
	if segment.Flags&tcp.ACK != 0 {
		sent.acknowledgment = s.peer.flow.firstSequence + uint32(segment.Acknowledgment)
	}
	if segment.Flags == tcp.SYN {
		s.flow.SYNSequences = []uint64{uint64(sent.sequence)}
	}
	arrive := func() { s.peer.receiveSegment(segment) }
	if segment.Size > 0 {
		s.fillPayload(sent, segment.Offset, segment.Offset+int64(segment.Size))
		if s.sampleEvent(duplicateProbability) {
			s.Schedule(s.now+app.SampleLogNormal(s.random, duplicateDelay, stackSigma), func() {
				if !s.isClosed {
					s.transmitPacket(sent, s.TCPLoss, arrive)
				}
			})
		}
	}
	s.transmitPacket(sent, s.TCPLoss, arrive)
}

// fillPayload gives sent the bytes [start, end) of the stream.
func (s *socket) fillPayload(sent *packet, start, end int64) {
	sent.payload = s.buffer[start-s.bufferStart : end-s.bufferStart]
	for _, message := range s.messages[sort.Search(len(s.messages), func(i int) bool { return s.messages[i].end > start }):] {
		if message.start >= end {
			break
		}
		message.step.NotSent = false
		held := selectParts(start-message.start, end-message.start, message.end-message.start)
		message.step.sentParts |= held
		sent.contents = append(sent.contents, content{message.step, held, int(message.start - start)})
	}
}

func (s *socket) receiveSegment(segment tcp.Segment) {
	if s.listener != noListener && !s.nodes[s.getHost()].IsListening(s.listener) {
		s.discardConnection()
	}
	s.listener = noListener
	s.endpoint.ReceiveSegment(segment)
	acknowledgedEnd := s.endpoint.GetAcknowledgedEnd()
	s.buffer, s.bufferStart = s.buffer[acknowledgedEnd-s.bufferStart:], acknowledgedEnd
	for len(s.messages) > 0 && s.messages[0].end <= acknowledgedEnd {
		s.messages[0].step = nil // its trace may become garbage
		s.messages = s.messages[1:]
		s.deliveredCount--
	}
}

func (s *socket) discardConnection() {
	s.isClosed = true
	s.endpoint.Discard()
}

// NotifyReadable implements tcp.Environment. A component that hangs does not read its requests. Replies are read in any
// case, since its host's components share their connection.
func (s *socket) NotifyReadable(end int64) {
	for sender := s.peer; sender.deliveredCount < len(sender.messages) && sender.messages[sender.deliveredCount].end <= end; sender.deliveredCount++ {
		message := sender.messages[sender.deliveredCount]
		if message.step.Type.Kind == app.KindReply {
			s.endpoint.ReadBytes(message.end)
		}
		s.scheduleReceipt(message.step, s.advanceStage(&sender.flow.lastDelivery, stackDelay, stackSigma), func() {
			if !s.isClosed {
				s.endpoint.ReadBytes(message.end)
				s.deliverStep(message.step)
			}
		})
	}
}

// NotifyDisconnected implements tcp.Environment. The application closes the socket, and connects again for its next message.
func (s *socket) NotifyDisconnected() {
	s.runtimes[s.getHost()].scheduleInput(s.advanceStage(&s.peer.flow.lastDelivery, stackDelay, stackSigma), func() {
		s.closeWith(s.endpoint.Close)
		if !s.ignoresReset {
			s.nodes[s.getHost()].AbortCalls(func(call *app.Message) bool { return call.Tag.(*Step).socket == s })
		}
	})
}
