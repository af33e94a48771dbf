package simulate

import (
	"net/netip"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
)

const (
	splitProbability = 0.01
	// duplicateProbability is the share of delivered segments that the sender retransmits spuriously.
	duplicateProbability  = 0.0005
	retransmissionTimeout = 5 * time.Millisecond
	acknowledgmentDelay   = 40 * time.Millisecond
	// handshakeTime is the delay of the first segment of a connection. It exceeds a round trip.
	handshakeTime      = 400 * time.Microsecond
	typicalMessageSize = 32
	firstEphemeralPort = 32768
	ephemeralPortCount = 28232
)

type tcpFlags uint8

const (
	flagSYN tcpFlags = 1 << iota
	flagACK
	flagRST
	flagFIN
)

// stream is one direction of a TCP connection.
type stream struct {
	*Flow
	reverse        *stream
	closed         bool // no further message is written
	receiverClosed bool // no further message is delivered
	// The sender's state.
	sentSequence uint32 // follows the last byte that has left
	// The receiver's state.
	expectedSequence    uint32
	reordered           []*packet
	unacknowledgedCount int
	acknowledgmentTime  int64 // when a delayed acknowledgment is due
	timerRunning        bool
}

// findStream returns the stream that carries message, and connects if necessary. The components of a
// host share one connection to each server, and a reply uses the connection of its call.
func (s *simulator) findStream(message *app.Message) *stream {
	if message.Type.Kind == app.KindReply {
		return message.Parent.Tag.(*Step).stream.reverse
	}
	key := [2]int{s.system.Components[message.From].Host, message.To}
	client := s.network.connections[key]
	if client == nil || client.closed {
		client = s.openConnection(key[0], message)
		s.network.connections[key] = client
		s.network.clientStreams = append(s.network.clientStreams, client)
	}
	return client
}

func (s *simulator) openConnection(clientHost int, message *app.Message) *stream {
	s.network.portCounts[clientHost] += 1 + s.random.IntN(4)
	port := firstEphemeralPort + (clientHost*997+s.network.portCounts[clientHost])%ephemeralPortCount
	source := netip.AddrPortFrom(s.system.Hosts[clientHost].Address, uint16(port))
	destination := s.system.Endpoint(message.To, message.Type.Protocol)
	serverHost := s.system.Components[message.To].Host
	client := &stream{Flow: s.addFlow(app.TCP, source, destination, [2]int{clientHost, serverHost})}
	server := &stream{Flow: s.addFlow(app.TCP, destination, source, [2]int{serverHost, clientHost}), reverse: client}
	client.reverse, client.lastDeparture = server, s.now+int64(handshakeTime)
	for _, direction := range []*stream{client, server} {
		first := s.sampleInitialSequence(typicalMessageSize)
		direction.nextSequence = first
		direction.sentSequence = first
		direction.expectedSequence = first
		direction.firstSequence, direction.reverseCounter = first, direction.reverse.counter
	}
	if s.Loop {
		return client // it stays open from one iteration to the next
	}
	if !s.nodes[serverHost].IsListening(message.To) {
		client.closed, server.closed = true, true
		s.sendControl(client, flagSYN, func() { s.sendControl(server, flagRST|flagACK, func() { s.abortCalls(server) }) })
		return client
	}
	s.sendControl(client, flagSYN, func() {
		s.sendControl(server, flagSYN|flagACK, func() { s.sendControl(client, flagACK, nil) })
	})
	return client
}

// sendControl sends a segment without payload. The network never loses one.
func (s *simulator) sendControl(direction *stream, flags tcpFlags, arrive func()) {
	control := &packet{flow: direction.Flow, sequence: direction.sentSequence, flags: flags}
	if flags&flagSYN != 0 {
		control.sequence--
	}
	if flags == flagSYN {
		direction.SYNSequences = append(direction.SYNSequences, uint64(control.sequence))
	}
	if flags&flagACK != 0 {
		control.acknowledgment = direction.reverse.takeAcknowledgment()
	}
	s.transmitPacket(control, 0, arrive)
}

func (d *stream) takeAcknowledgment() uint32 {
	d.unacknowledgedCount = 0
	return d.expectedSequence
}

func (s *simulator) writeStream(direction *stream, step *Step) {
	segment, departure := s.appendMessage(direction.Flow, step)
	direction.nextSequence = segment.sequence + uint32(len(segment.payload))
	if departure == 0 {
		return
	}
	s.Schedule(departure, func() {
		direction.sentSequence = segment.sequence + uint32(len(segment.payload))
		if !s.sampleEvent(splitProbability) {
			s.sendSegment(direction, segment)
			return
		}
		remainder := segment.splitAt(1 + s.random.IntN(len(segment.payload)-1))
		s.sendSegment(direction, segment)
		s.sendSegment(direction, remainder)
	})
}

// splitAt shortens p to size bytes and returns a segment with the rest.
func (p *packet) splitAt(size int) *packet {
	remainder := &packet{flow: p.flow, sequence: p.sequence + uint32(size), payload: p.payload[size:]}
	count := slices.IndexFunc(p.contents, func(held content) bool { return held.offset >= size })
	if count < 0 {
		count = len(p.contents)
	}
	if count == len(p.contents) || p.contents[count].offset != size {
		p.contents[count-1].parts = headPart
		remainder.contents = []content{{p.contents[count-1].step, tailPart, p.contents[count-1].offset}}
	}
	remainder.contents = append(remainder.contents, p.contents[count:]...)
	for index := range remainder.contents {
		remainder.contents[index].offset -= size
	}
	p.payload, p.contents = p.payload[:size], p.contents[:count]
	return remainder
}

func (s *simulator) sendSegment(direction *stream, segment *packet) {
	segment.flags = flagACK
	segment.acknowledgment = direction.reverse.takeAcknowledgment()
	delivered := s.transmitPacket(segment, s.TCPLoss, func() { s.receiveSegment(direction, segment) })
	if !delivered || s.sampleEvent(duplicateProbability) {
		s.Schedule(s.now+app.SampleLogNormal(s.random, retransmissionTimeout, stackSigma), func() {
			if !direction.closed {
				s.sendSegment(direction, segment)
			}
		})
	}
}

func (s *simulator) receiveSegment(direction *stream, segment *packet) {
	distance := int32(segment.sequence - direction.expectedSequence)
	if distance >= 0 && !slices.Contains(direction.reordered, segment) {
		direction.reordered = append(direction.reordered, segment)
	}
	for {
		index := slices.IndexFunc(direction.reordered, func(p *packet) bool { return p.sequence == direction.expectedSequence })
		if index < 0 {
			break
		}
		direction.expectedSequence += uint32(len(direction.reordered[index].payload))
		s.deliverPacket(direction.reordered[index])
		direction.reordered = slices.Delete(direction.reordered, index, index+1)
	}
	direction.acknowledgmentTime = s.now
	direction.unacknowledgedCount++
	if direction.unacknowledgedCount == 1 && distance == 0 {
		direction.acknowledgmentTime += int64(acknowledgmentDelay)
	}
	s.acknowledgeWhenDue(direction)
}

func (s *simulator) acknowledgeWhenDue(direction *stream) {
	switch {
	case direction.closed || direction.unacknowledgedCount == 0:
	case direction.acknowledgmentTime <= s.now:
		s.sendControl(direction.reverse, flagACK, nil)
	case !direction.timerRunning:
		direction.timerRunning = true
		s.Schedule(direction.acknowledgmentTime, func() {
			direction.timerRunning = false
			s.acknowledgeWhenDue(direction)
		})
	}
}

// resetConnections resets every connection of a host whose process died. Without abortsCalls, its callers
// wait for their timeouts.
func (s *simulator) resetConnections(host int, abortsCalls bool) {
	for _, client := range s.network.clientStreams {
		for _, direction := range []*stream{client, client.reverse} {
			if direction.Hosts[Sender] == host {
				s.closeStream(direction, flagRST, abortsCalls)
			}
		}
	}
}

// closeStream sends flagFIN or flagRST after the data already written.
func (s *simulator) closeStream(direction *stream, flag tcpFlags, abortsCalls bool) {
	if direction.closed {
		return
	}
	direction.closed = true
	direction.reverse.closed = true
	direction.reverse.receiverClosed = abortsCalls
	s.Schedule(s.advanceStage(&direction.lastDeparture, stackDelay, stackSigma), func() {
		s.sendControl(direction, flag|flagACK, func() {
			if abortsCalls {
				s.abortCalls(direction)
			}
			if flag == flagFIN {
				s.answerClose(direction)
			}
		})
	})
}

// answerClose lets the receiver of a FIN close its own direction.
func (s *simulator) answerClose(direction *stream) {
	direction.sentSequence++
	direction.expectedSequence = direction.sentSequence
	reverse := direction.reverse
	s.Schedule(s.advanceStage(&reverse.lastDeparture, wireDelay, stackSigma), func() {
		s.sendControl(reverse, flagFIN|flagACK, func() {
			reverse.expectedSequence = reverse.sentSequence + 1
			s.sendControl(direction, flagACK, nil)
		})
	})
}

// abortCalls tells the application at the receiving end of direction that the connection is lost.
func (s *simulator) abortCalls(direction *stream) {
	host := direction.Hosts[Receiver]
	s.runtimes[host].scheduleReceipt(s.advanceStage(&direction.lastDelivery, stackDelay, stackSigma), func() {
		s.nodes[host].AbortCalls(func(call *app.Message) bool { return call.Tag.(*Step).stream == direction.reverse })
	})
}
