// Package tcp models one end of a Linux TCP connection with TCP_NODELAY: handshake, congestion and receive windows,
// loss recovery, timers and resets.
//
// It handles stream offsets, not bytes. The first byte of each direction has offset 0, its SYN has offset -1, and
// its FIN follows the last byte. The caller supplies time and transport, so the package is deterministic.
package tcp

import "time"

// MaxSegmentSize is the largest payload of a segment, in bytes.
const MaxSegmentSize = 1448

// Flags is a set of TCP header flags.
type Flags uint8

// The flags.
const (
	SYN Flags = 1 << iota
	ACK
	RST
	FIN
)

// Segment is the header of one packet.
type Segment struct {
	Offset, Acknowledgment int64
	Size, Window           int
	Flags                  Flags
	selective              []span // the ranges beyond Acknowledgment that have arrived
}

// span is the range [start, end) of a stream.
type span struct{ start, end int64 }

// getEnd returns the offset that acknowledges s.
func (s Segment) getEnd() int64 {
	if s.Flags&(SYN|FIN) != 0 {
		return s.Offset + int64(s.Size) + 1
	}
	return s.Offset + int64(s.Size)
}

// Environment connects an Endpoint to its clock, its network and its application. Its methods may call only ReadBytes
// of the endpoint before they return.
type Environment interface {
	// Now returns the time in nanoseconds.
	Now() int64
	// Schedule runs task once Now has reached deadline.
	Schedule(deadline int64, task func())
	// TransmitSegment passes segment to ReceiveSegment of the peer, or loses it.
	TransmitSegment(segment Segment)
	// NotifyReadable says that the peer's bytes before end have arrived. They occupy the buffer until ReadBytes.
	NotifyReadable(end int64)
	// NotifyDisconnected says that the peer has closed, reset or refused the connection, or has timed out.
	NotifyDisconnected()
}

type state uint8

const (
	listening state = iota
	synSent
	synReceived
	established
	closed
)

// Endpoint is one end of one connection. It accepts a SYN until Connect or Discard is called.
type Endpoint struct {
	environment Environment
	state       state
	sender
	receiver
}

// NewEndpoint returns an endpoint whose receive window is at most bufferSize bytes.
func NewEndpoint(environment Environment, bufferSize int) *Endpoint {
	e := &Endpoint{environment: environment}
	e.sender = sender{congestion: newCongestionControl(), sendTimer: timer{environment: environment, expire: e.expireSendTimer}}
	e.receiver = receiver{
		bufferSize: int64(bufferSize), windowEnd: int64(bufferSize),
		acknowledgmentTimer: timer{environment: environment, expire: e.sendAcknowledgment},
	}
	return e
}

// Connect starts the handshake. Bytes written before its end wait in the send buffer.
func (e *Endpoint) Connect() {
	e.state = synSent
	e.sendSYN(SYN)
}

// SkipHandshake makes e an end of a connection that is already open, to a peer with an equal buffer.
func (e *Endpoint) SkipHandshake(roundTrip time.Duration) {
	e.state, e.peerWindowEnd = established, e.bufferSize
	e.roundTrip.addSample(int64(roundTrip))
}

// Close sends a FIN after the written bytes. Data that arrives afterwards resets the connection.
func (e *Endpoint) Close() {
	e.isClosing = true
	e.sendPending()
}

// Reset discards the connection, and sends a reset if the peer knows of it.
func (e *Endpoint) Reset() {
	if e.state == established || e.state == synReceived {
		e.transmitSegment(Segment{Offset: e.sentEnd, Flags: RST | ACK})
	}
	e.Discard()
}

// Discard drops the connection without a packet, as a loss of power does. Later segments are answered with resets.
func (e *Endpoint) Discard() {
	e.state, e.outstanding = closed, nil
	e.sendTimer.stop()
	e.acknowledgmentTimer.stop()
}

func (e *Endpoint) failConnection() {
	e.Discard()
	e.environment.NotifyDisconnected()
}

// ReceiveSegment processes a segment of the peer.
func (e *Endpoint) ReceiveSegment(segment Segment) {
	switch {
	case segment.Flags&RST != 0:
		if e.state != closed {
			e.failConnection()
		}
	case e.state == closed && segment.Flags&ACK != 0:
		e.environment.TransmitSegment(Segment{Offset: segment.Acknowledgment, Flags: RST})
	case e.state == closed:
		e.environment.TransmitSegment(Segment{Acknowledgment: segment.getEnd(), Flags: RST | ACK})
	case e.state == listening:
		e.state = synReceived
		e.sendSYN(SYN | ACK)
	case e.state == synReceived && segment.Flags == SYN:
		e.retransmitSegment(0)
	default:
		e.state = established
		if segment.Flags&ACK != 0 {
			e.processAcknowledgment(segment)
		}
		e.processData(segment)
		e.sendPending()
		e.acknowledgeWhenDue()
	}
}

// transmitSegment adds the receiver's state to segment.
func (e *Endpoint) transmitSegment(segment Segment) {
	e.fillAcknowledgment(&segment)
	e.environment.TransmitSegment(segment)
}
