package journeytest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
)

// GatewayDelay is the usual time between a message that gateway receives and the next that it sends.
const GatewayDelay = 500 * time.Microsecond

// Side is an end of a Connection.
type Side int

// The sides.
const (
	Client Side = iota
	Server
)

// Connection is a TCP connection or a pair of UDP flows. Its methods must be called in time order.
type Connection struct {
	site      *Site
	hosts     [2]Host
	ports     [2]uint16
	sequences [2]uint32
}

func (s *Site) newConnection(server Host) *Connection {
	s.connectionCount++
	seed := uint32(s.connectionCount) * 0x9e3779b9
	return &Connection{s, [2]Host{server - 1, server}, [2]uint16{uint16(40000 + s.connectionCount), uint16(8080 + server)}, [2]uint32{seed, ^seed}}
}

// RefuseConnection adds a SYN to server, which answers with an RST.
func (s *Site) RefuseConnection(at time.Duration, server Host) {
	c := s.newConnection(server)
	c.SendControl(at, Client, packet.SYN)
	c.SendControl(at+2*Transit, Server, packet.RST|packet.ACK)
}

// IgnoreConnection adds a SYN to server at each of times, which server never answers.
func (s *Site) IgnoreConnection(server Host, times ...time.Duration) {
	c := s.newConnection(server)
	for _, at := range times {
		c.TransmitControl(at, Client, packet.SYN, BothTaps)
	}
}

// Connect opens a connection to server from the host of its caller.
func (s *Site) Connect(at time.Duration, server Host) *Connection {
	return s.newConnection(server).addHandshake(at)
}

// ConnectToMovedTimetable opens a connection from the gateway to a timetable that runs on Office.
func (s *Site) ConnectToMovedTimetable(at time.Duration) *Connection {
	c := s.newConnection(Timetable)
	c.hosts[Server] = Office
	return c.addHandshake(at)
}

func (c *Connection) addHandshake(at time.Duration) *Connection {
	if c.site.codec != BinaryUDP {
		c.SendControl(at, Client, packet.SYN)
		c.SendControl(at+2*Transit, Server, packet.SYN|packet.ACK)
		c.SendControl(at+4*Transit, Client, packet.ACK)
	}
	return c
}

// ConnectLate is Connect with a SYN at each of times. Only lostTaps hold those before the last. If the server's tap is
// among them, the network has lost its answers.
func (s *Site) ConnectLate(server Host, lostTaps Taps, times ...time.Duration) *Connection {
	for _, at := range times[:len(times)-1] {
		c := s.newConnection(server)
		s.connectionCount--
		c.transmitSegment(at, Client, packet.SYN, nil, lostTaps)
		if c.sequences[Client]++; lostTaps == BothTaps {
			c.transmitSegment(at+2*Transit, Server, packet.SYN|packet.ACK, nil, SenderTap)
		}
	}
	return s.Connect(times[len(times)-1], server)
}

// Message is a call, a reply or an event.
type Message struct {
	Type          string
	CallID, Train int
}

func (c *Connection) encodeMessage(side Side, message Message) []byte {
	typeIndex := slices.Index([]string{"PlanJourney", "GetTrain", "Ok", "ServerError", "Alarm", "Undescribed"}, message.Type)
	if c.site.codec == HTTP && side == Client {
		return fmt.Appendf(nil, "GET /%s/%d HTTP/1.1\r\nHost: site\r\n\r\n", [...]string{"journeys", "trains"}[typeIndex], message.Train)
	} else if c.site.codec == HTTP {
		return fmt.Appendf(nil, "HTTP/1.1 %d Status\r\nContent-Length: 2\r\n\r\n{}", [...]int{2: 200, 3: 500}[typeIndex])
	}
	callerID := byte(c.hosts[Client] + 1)
	data := []byte{0xa5, 0x5a, 20, byte(typeIndex + 1), 0, callerID + byte(side), 0, callerID + byte(1-side)}
	data = append(binary.BigEndian.AppendUint32(data, uint32(message.CallID)), 0, 0, 0, byte(c.sequences[side]))
	return binary.BigEndian.AppendUint32(data, uint32(message.Train))
}

func (c *Connection) encodePacket(side Side, flags packet.Flags, payload []byte) (protocol byte, body []byte) {
	body = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, c.ports[side]), c.ports[1-side])
	if c.site.codec == BinaryUDP {
		return udpProtocol, append(append(binary.BigEndian.AppendUint16(body, uint16(8+len(payload))), 0, 0), payload...)
	}
	body = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(body, c.sequences[side]), c.sequences[1-side])
	body = append(body, 0x80, byte(flags), 0xff, 0xff, 0, 0, 0, 0, 1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, 1) // with a timestamp option
	return tcpProtocol, append(body, payload...)
}

func (c *Connection) transmitSegment(at time.Duration, side Side, flags packet.Flags, payload []byte, taps Taps) {
	protocol, body := c.encodePacket(side, flags, payload)
	c.site.addPacket(at, c.hosts[side], c.hosts[1-side], protocol, body, taps)
}

// SendControl sends a TCP segment without a payload.
func (c *Connection) SendControl(at time.Duration, side Side, flags packet.Flags) {
	c.transmitSegment(at, side, flags, nil, BothTaps)
	if flags&(packet.SYN|packet.FIN) != 0 {
		c.sequences[side]++
	}
}

// TransmitControl sends a TCP segment without a payload, which only taps hold, and does not advance the sequence number.
func (c *Connection) TransmitControl(at time.Duration, side Side, flags packet.Flags, taps Taps) {
	c.transmitSegment(at, side, flags, nil, taps)
}

// LoseReplyBeforeReset makes the network lose reply. taps hold the RST that follows it.
func (c *Connection) LoseReplyBeforeReset(at time.Duration, reply Message, taps Taps) {
	c.Transmit(at, Server, reply, SenderTap)
	size := uint32(len(c.encodeMessage(Server, reply)))
	c.sequences[Server] += size
	c.TransmitControl(at+Transit, Server, packet.RST|packet.ACK, taps)
	c.sequences[Server] -= size
}

// ResetAfterLostReply makes the network lose reply, but not the RST that follows it. The client repeats its acknowledgement,
// and accepts the second RST.
func (c *Connection) ResetAfterLostReply(at time.Duration, reply Message) {
	c.LoseReplyBeforeReset(at, reply, BothTaps)
	c.SendControl(at+3*Transit, Client, packet.ACK)
	c.SendControl(at+5*Transit, Server, packet.RST)
}

// LoseSYNACK adds a SYN to server, whose answer the network loses.
func (s *Site) LoseSYNACK(at time.Duration, server Host) {
	c := s.newConnection(server)
	c.SendControl(at, Client, packet.SYN)
	c.TransmitControl(at+2*Transit, Server, packet.SYN|packet.ACK, SenderTap)
}

// Transmit sends message without advancing the sequence number, so that the next message repeats it.
func (c *Connection) Transmit(at time.Duration, side Side, message Message, taps Taps) {
	c.transmitSegment(at, side, packet.PSH|packet.ACK, c.encodeMessage(side, message), taps)
}

// SendPart is Send on TCP for the bytes of message from start to end.
func (c *Connection) SendPart(at time.Duration, side Side, message Message, start, end int, taps Taps) {
	c.SendBytes(at, side, c.encodeMessage(side, message)[start:end], taps)
}

// SendBytes is Send on TCP for any payload.
func (c *Connection) SendBytes(at time.Duration, side Side, payload []byte, taps Taps) {
	c.transmitSegment(at, side, packet.PSH|packet.ACK, payload, taps)
	c.sequences[side] += uint32(len(payload))
	c.SendControl(at+Transit+10*time.Microsecond, 1-side, packet.ACK)
}

// Send sends message, and on TCP its acknowledgement, which both taps hold.
func (c *Connection) Send(at time.Duration, side Side, message Message, taps Taps) {
	c.SendUnacknowledged(at, side, message, taps)
	if c.site.codec != BinaryUDP {
		c.SendControl(at+Transit+10*time.Microsecond, 1-side, packet.ACK)
	}
}

// SendUnacknowledged is Send without the acknowledgement.
func (c *Connection) SendUnacknowledged(at time.Duration, side Side, message Message, taps Taps) {
	c.Transmit(at, side, message, taps)
	if c.site.codec == BinaryUDP {
		c.sequences[side]++
		return
	}
	c.sequences[side] += uint32(len(c.encodeMessage(side, message)))
}

// Reject gives the client's tap an ICMP error for a packet of the connection.
func (c *Connection) Reject(at time.Duration) { c.addRejection(at, nil) }

// RejectNext is Reject with an error that quotes message, which the client sends next.
func (c *Connection) RejectNext(at time.Duration, message Message) {
	c.addRejection(at, c.encodeMessage(Client, message))
}

func (c *Connection) addRejection(at time.Duration, payload []byte) {
	protocol, rejected := c.encodePacket(Client, packet.ACK, payload)
	body := append([]byte{3, 1, 0, 0, 0, 0, 0, 0}, encodeIP(c.hosts[Client], c.hosts[Server], protocol, rejected)...)
	c.site.addPacket(at, c.hosts[Server], c.hosts[Client], icmpProtocol, body, ReceiverTap)
}

// Journey is one request of desk, with the call that it causes. Train is also the call id of both.
type Journey struct {
	Time, ServiceTime time.Duration
	Train             int
	IsRefused         bool
	Taps              [4]Taps // of its messages, in time order
}

// AddJourneys sends journeys, which may overlap, on a connection to Gateway and one to Timetable.
func AddJourneys(outer, inner *Connection, journeys ...Journey) {
	type transmission struct {
		at         time.Duration
		connection *Connection
		side       Side
		message    Message
		taps       Taps
	}
	var all []transmission
	for _, j := range journeys {
		reply := Message{"Ok", j.Train, 0}
		if j.IsRefused {
			reply.Type = "ServerError"
		}
		all = append(all,
			transmission{j.Time, outer, Client, Message{"PlanJourney", j.Train, j.Train}, j.Taps[0]},
			transmission{j.Time + GatewayDelay, inner, Client, Message{"GetTrain", j.Train, j.Train}, j.Taps[1]},
			transmission{j.Time + GatewayDelay + j.ServiceTime, inner, Server, reply, j.Taps[2]},
			transmission{j.Time + 2*GatewayDelay + j.ServiceTime, outer, Server, reply, j.Taps[3]})
	}
	slices.SortStableFunc(all, func(a, b transmission) int { return int(a.at - b.at) })
	for _, next := range all {
		next.connection.Send(next.at, next.side, next.message, next.taps)
	}
}

// DescribeAnswer returns the status of answer, the reasons of its missing ranges, and its traces. A step is its type, its
// train, its outcome and its delivery, then its gaps, and then its children. "?" is a message that every tap missed.
func DescribeAnswer(answer *trace.Answer) string {
	words := []string{string(answer.Status)}
	for _, missing := range answer.Missing {
		words = append(words, missing.Reason)
	}
	slices.Sort(words[1:])
	text := strings.Join(slices.Compact(words), " ")
	for index := range answer.Traces {
		text += "; " + DescribeTrace(&answer.Traces[index])
	}
	return text
}

// DescribeTrace is DescribeAnswer for one trace.
func DescribeTrace(described *trace.Trace) string { return describeChildren(described, "") }

func describeChildren(described *trace.Trace, parent string) string {
	var children []string
	addChild := func(id string, own *string, words ...string) {
		if own == nil && parent != "" || own != nil && *own != parent {
			return
		}
		text := strings.Join(strings.Fields(strings.Join(words, " ")), " ")
		if nested := describeChildren(described, id); nested != "" {
			text += " (" + nested + ")"
		}
		children = append(children, text)
	}
	for _, step := range described.Steps {
		words := []string{step.Type, "", step.Outcome, step.Delivery}
		if train, found := step.Fields["train"]; found {
			words[1] = fmt.Sprint(train)
		}
		for _, gap := range described.Gaps {
			if gap.Step != nil && *gap.Step == step.ID {
				words = append(words, gap.Reason+"@"+gap.Host)
			}
		}
		addChild(step.ID, step.Parent, words...)
	}
	for _, gap := range described.Gaps {
		if gap.Step == nil {
			addChild(gap.ID, gap.Parent, "?")
		}
	}
	return strings.Join(children, ", ")
}

// WithSequence returns a copy of the UDP flows of c whose client continues with the given sequence number.
func (c *Connection) WithSequence(sequence uint32) *Connection {
	copied := *c
	copied.sequences[Client] = sequence
	return &copied
}
