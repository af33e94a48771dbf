package record

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"kilntrace/internal/sim/wiretest/execution"
)

// The PDU types of RaSTA's safety layer.
const (
	connectionRequest      = 6200
	connectionResponse     = 6201
	retransmissionRequest  = 6212
	retransmissionResponse = 6213
	disconnectionRequest   = 6216
	heartbeat              = 6220
	data                   = 6240
	retransmittedData      = 6241
)

const (
	heartbeatInterval = 300 * time.Millisecond
	supervisionTime   = 1800 * time.Millisecond
	safetyCodeSize    = 8
	sciNameSize       = 20
	sciKeyOffset      = 43
)

// rastaHeader is the headers of the redundancy and safety layers, in little-endian order.
type rastaHeader struct {
	DatagramLength, _             uint16
	RedundancySequence            uint32
	Length, Type                  uint16
	Receiver, Sender              uint32
	Sequence, ConfirmedSequence   uint32
	Timestamp, ConfirmedTimestamp uint32
}

type rastaState int

const (
	disconnected rastaState = iota
	connecting
	connected
	awaitingRetransmission
	stopped
)

// rastaConnection is a connection of execution.RaSTA. The caller reconnects by itself. A message that is written while
// there is no connection is discarded, so its call times out.
type rastaConnection struct {
	*recorder
	socket      *datagramSocket
	hop         int
	local, peer execution.Host
	received    chan message

	stateMutex            sync.Mutex
	random                *rand.Rand
	state                 rastaState
	next                  rastaHeader // the counters of the next PDU
	sendTime, receiveTime time.Duration
	peerFirstSequence     uint32
	answeredSequence      uint32 // of the latest retransmission request that was answered
	unconfirmed           []sentTelegram
}

type sentTelegram struct {
	sequence uint32
	entry    *execution.Message
}

func (r *recorder) newRastaConnection(socket *datagramSocket, hop int, local, peer execution.Host) *rastaConnection {
	c := &rastaConnection{recorder: r, socket: socket, hop: hop, local: local, peer: peer, received: make(chan message, 1024),
		random: rand.New(rand.NewPCG(r.plan.Seed, uint64(r.getTime())))}
	c.superviseConnection()
	go func() {
		ticker := time.NewTicker(heartbeatInterval / 3)
		defer ticker.Stop()
		for {
			select {
			case payload := <-socket.inbox:
				c.handleDatagram(payload)
			case <-ticker.C:
				c.superviseConnection()
			case <-socket.ctx.Done():
				return
			}
		}
	}()
	return c
}

func (c *rastaConnection) isEstablished() bool {
	return c.state == connected || c.state == awaitingRetransmission
}

func (c *rastaConnection) sendPDU(pduType uint16, body []byte) {
	const redundancyHeaderSize = 8
	c.sendTime = c.getTime()
	header := c.next
	header.Type, header.Sender, header.Receiver = pduType, uint32(97+c.local), uint32(97+c.peer)
	header.Timestamp = uint32((c.sendTime + time.Hour*time.Duration(1+c.local)).Milliseconds())
	header.Length = uint16(binary.Size(header) - redundancyHeaderSize + len(body) + safetyCodeSize)
	header.DatagramLength = redundancyHeaderSize + header.Length + crc32.Size
	payload, _ := binary.Append(nil, binary.LittleEndian, header)                           // it fails only for a type without a fixed size
	payload = binary.LittleEndian.AppendUint64(append(payload, body...), c.random.Uint64()) // nothing verifies the safety code
	c.socket.sendPayload(binary.LittleEndian.AppendUint32(payload, crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli))))
	c.next.Sequence++
	c.next.RedundancySequence++
}

// startConnection sends the first PDU of a connection.
func (c *rastaConnection) startConnection(pduType uint16, state rastaState, request rastaHeader) {
	c.next = rastaHeader{Sequence: c.random.Uint32(), ConfirmedSequence: request.Sequence, ConfirmedTimestamp: request.Timestamp}
	c.state, c.unconfirmed, c.receiveTime = state, nil, c.getTime()
	c.peerFirstSequence, c.answeredSequence = request.Sequence, request.Sequence
	c.sendPDU(pduType, append([]byte("0303\x14\x00"), make([]byte, 8)...))
}

func (c *rastaConnection) superviseConnection() {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	const timeoutReason = 4
	switch isSilent := c.getTime()-c.receiveTime > supervisionTime; {
	case c.state == disconnected && c.local < c.peer, c.state == connecting && isSilent:
		c.startConnection(connectionRequest, connecting, rastaHeader{})
	case c.isEstablished() && isSilent:
		c.sendPDU(disconnectionRequest, []byte{0, 0, timeoutReason, 0})
		c.state = disconnected
	case c.isEstablished() && c.getTime()-c.sendTime >= heartbeatInterval:
		c.sendPDU(heartbeat, nil)
	}
}

func (c *rastaConnection) handleDatagram(payload []byte) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	var header rastaHeader
	headerSize, err := binary.Decode(payload, binary.LittleEndian, &header)
	c.reportError(err)
	switch distance := int32(header.Sequence - c.next.ConfirmedSequence); {
	case header.Type == connectionRequest && header.Sequence != c.peerFirstSequence:
		c.startConnection(connectionResponse, connected, header)
	case header.Type == connectionResponse && c.state == connecting && header.ConfirmedSequence == c.next.Sequence-1:
		c.answeredSequence = header.Sequence
		c.acceptPDU(header, nil)
		c.sendPDU(heartbeat, nil)
	case !c.isEstablished() || distance <= 0: // a copy from the other channel
	case header.Type == disconnectionRequest:
		c.state = disconnected
	default:
		if distance == 1 && c.state == connected || header.Type == retransmissionResponse && c.state == awaitingRetransmission {
			c.acceptPDU(header, payload[headerSize:])
		} else if c.state == connected {
			c.state = awaitingRetransmission
			defer c.sendPDU(retransmissionRequest, nil)
		}
		if header.Type == retransmissionRequest && int32(header.Sequence-c.answeredSequence) > 0 {
			c.retransmitTelegrams(header)
		}
	}
}

func (c *rastaConnection) acceptPDU(header rastaHeader, body []byte) {
	c.state, c.receiveTime = connected, c.getTime()
	c.next.ConfirmedSequence, c.next.ConfirmedTimestamp = header.Sequence, header.Timestamp
	if header.Type == data || header.Type == retransmittedData {
		telegram := body[2:]
		c.received <- newReceivedMessage(c.hop, telegram[1], binary.LittleEndian.Uint32(telegram[sciKeyOffset:]))
	}
}

func (c *rastaConnection) retransmitTelegrams(request rastaHeader) {
	telegrams := c.unconfirmed
	c.answeredSequence, c.unconfirmed = request.Sequence, nil
	c.sendPDU(retransmissionResponse, nil)
	for _, telegram := range telegrams {
		if int32(telegram.sequence-request.ConfirmedSequence) > 0 {
			c.sendTelegram(retransmittedData, telegram.entry)
		}
	}
	c.sendPDU(heartbeat, nil)
}

func (c *rastaConnection) sendTelegram(pduType uint16, entry *execution.Message) {
	c.unconfirmed = append(c.unconfirmed, sentTelegram{c.next.Sequence, entry})
	c.updateLog(func() { entry.Sequences = append(entry.Sequences, c.next.Sequence) })
	c.sendPDU(pduType, append(binary.LittleEndian.AppendUint16(nil, uint16(len(entry.Payload))), entry.Payload...))
}

func encodeSCIName(host execution.Host) []byte {
	return []byte(host.Component() + strings.Repeat("_", sciNameSize))[:sciNameSize]
}

func (c *rastaConnection) writeMessage(outgoing message) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if !c.isEstablished() {
		return
	}
	entry := c.newLogEntry(outgoing)
	entry.Payload = slices.Concat([]byte{0x40, getTypeID(entry), 0}, encodeSCIName(c.local), encodeSCIName(c.peer),
		binary.LittleEndian.AppendUint32(nil, uint32(execution.FirstKey+outgoing.Request)), outgoing.generateBody())
	c.logWrite(entry)
	c.sendTelegram(data, entry)
}

func (c *rastaConnection) readMessage() (message, error) {
	select {
	case received := <-c.received:
		return received, nil
	case <-c.socket.ctx.Done():
		return message{}, net.ErrClosed
	}
}

func (c *rastaConnection) applyClosure(closure execution.Closure) {
	if closure == execution.KeepOpen {
		return
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if c.isEstablished() {
		c.sendPDU(disconnectionRequest, make([]byte, 4))
	}
	c.state = stopped
}
