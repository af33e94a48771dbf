package binary

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// GetSequenceBits implements flow.DatagramCodec.
func (c *Codec) GetSequenceBits() int { return min(32, 8*c.described.Header.Sequence.Size) }

// MeasureDatagram finds the next datagram by its header, if the protocol has no length field. With one, a
// datagram may hold several messages anyway.
func (c *Codec) MeasureDatagram(payload []byte) int {
	p := c.described
	if p.Header.Length.Size > 0 || c.readSize(payload) == 0 {
		return len(payload)
	}
	mask := uint64(1)<<c.GetSequenceBits() - 1
	sequence, source := c.format.Sequence.ReadValue(payload), c.sourceField.ReadValue(payload)
	for size := p.HeaderSize; size+p.HeaderSize <= len(payload); size++ {
		next := payload[size:]
		if (c.format.Sequence.ReadValue(next)-sequence)&mask != 1 || c.readSize(next) == 0 {
			continue
		}
		// Offload joins only datagrams of one size, and a last one that is shorter.
		hasSameEnds := c.sourceField.ReadValue(next) == source && c.destinationField.ReadValue(next) == c.destinationField.ReadValue(payload)
		if c.readHeader(next).Layout != dissect.NoLayout && (p.Magic != nil || hasSameEnds) && (len(next) <= size || c.readSize(next[size:]) > 0) {
			return size
		}
	}
	return len(payload)
}

// NumberDatagram implements flow.DatagramCodec.
func (c *Codec) NumberDatagram(payload []byte) (first, count uint32) {
	for size := c.readSize(payload); size > 0; size = c.readSize(payload) {
		if count++; count == 1 {
			first = uint32(c.format.Sequence.ReadValue(payload))
		}
		payload = payload[min(size, len(payload)):]
	}
	return first, count
}

// ListMessages implements dissect.GroupCodec.
func (c *Codec) ListMessages(payload []byte) (messages []wire.Message) {
	for header := c.readHeader(payload); header.Size > 0 && int(header.Size) <= len(payload); header = c.readHeader(payload) {
		if c.isDescribed(header) {
			layout := &c.format.Layouts[header.Layout]
			event := wire.Event{Message: wire.Message{Type: layout.Type, From: header.From, To: header.To}}
			layout.ReadFields(&event, make([]wire.Value, layout.ValueCount), payload[:header.Size])
			messages = append(messages, event.Message)
		}
		payload = payload[header.Size:]
	}
	return messages
}

// FindReceiver implements dissect.GroupCodec.
func (c *Codec) FindReceiver(payload []byte) deployment.ComponentIndex {
	if header := c.readHeader(payload); header.Size > 0 {
		return header.To
	}
	return deployment.UnknownComponent
}

// datagramMachine decodes a pair of UDP flows. Each datagram holds whole messages, so only an ICMP error needs other tiles.
type datagramMachine struct {
	*Codec
	session       *dissect.Session
	rejectedCalls []rejectedCall
}

func (m *datagramMachine) Reset(session *dissect.Session) { m.session, m.rejectedCalls = session, nil }

func (m *datagramMachine) Advance() dissect.Demand {
	if len(m.session.Current.Rejections) == 0 {
		return dissect.Demand{}
	}
	return m.matchRejections()
}

func (m *datagramMachine) Finish() {
	m.session.IsSelfContained = len(m.session.Current.Rejections) == 0
	for direction := range flow.DirectionCount {
		datagrams := m.session.Current.Segments[direction]
		if len(datagrams) > 0 {
			m.session.SelectSource(&m.format, direction)
		}
		for i := range datagrams {
			m.addDatagram(direction, &datagrams[i])
		}
	}
	for _, call := range m.rejectedCalls {
		m.session.AddConnectionFailure(call.Message, call.direction, wire.ConnectionUnreachable, dissect.Arrival{First: call.time})
	}
}

func (m *datagramMachine) addDatagram(direction flow.Direction, datagram *flow.Segment) {
	connection := m.session.Current
	payload := connection.GetPayload(datagram)
	for offset := 0; offset < len(payload); {
		data := payload[offset:]
		header := m.readHeader(data)
		if header.Size == 0 {
			m.session.UndecodedByteCount += len(data)
			return
		}
		if m.isDescribed(header) && int(header.Size) <= len(data) && !datagram.Recovered && !connection.IsMulticast {
			m.session.LocateMessage(datagram, uint32(offset), header)
		} else {
			m.addRoutedMessage(&capturedMessage{header, direction, m.format.Sequence.ReadValue(data), data, dissect.DescribeSegment(connection, datagram)})
		}
		offset += int(header.Size)
	}
}

// addRoutedMessage adds message, unless it goes to a group and is not between the host and another one.
func (m *datagramMachine) addRoutedMessage(message *capturedMessage) {
	session := m.session
	if !session.Current.IsMulticast || !m.hasComponents(message.FixedHeader) {
		m.addMessage(session, message)
		return
	}
	switch receiverHost := m.Site.GetComponentHost(message.To); {
	case message.direction == flow.Inbound && receiverHost == session.Host:
		m.addMessage(session, message)
	case message.direction == flow.Inbound:
	case receiverHost != session.Host:
		m.addMessage(session, message).Peer = receiverHost
	case message.Layout != dissect.NoLayout:
		m.diagnoseLocalFailure(message)
	}
}

// diagnoseLocalFailure adds a cause if message, a group message between two components of the host, is a failure. Such a
// message is inferred like any other within a host, and so no query would select it.
func (m *datagramMachine) diagnoseLocalFailure(message *capturedMessage) {
	var event wire.Event
	if m.readContent(m.session, &event, message); event.Failure {
		m.session.Causes = append(m.session.Causes, "it has the failure "+m.Types[event.Type].Name+" in a multicast datagram to "+
			m.Site.Components[message.To].Name+" on the same host, which a trace can only infer; read that datagram in the capture")
	}
}

// ContainsSequence implements dissect.NumberedCodec.
func (c *Codec) ContainsSequence(datagram []byte, sequence uint64) bool {
	for ; c.readSize(datagram) > 0; datagram = datagram[min(c.readSize(datagram), c.MeasureDatagram(datagram)):] {
		if c.format.Sequence.ReadValue(datagram) == sequence {
			return true
		}
	}
	return false
}
