package decode

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// sentMessage is the ground truth of one message of a TCP stream.
type sentMessage struct {
	number    int
	direction flow.Direction
	sequence  uint32
	text      string
	headSize  int // the number of bytes that a tap needs to observe it
}

// lossyTransport segments, coalesces and retransmits the messages of a session, whose tap misses some segments.
type lossyTransport struct {
	*session
	random   *rand.Rand
	lossRate float64
	messages []sentMessage
	captured [2]map[uint32]bool // by Direction and sequence number
}

// sendBatch writes messages, which have one direction, at once.
func (l *lossyTransport) sendBatch(messages []sentMessage) {
	direction, payload := messages[0].direction, ""
	for _, message := range messages {
		message.sequence = l.next[direction] + uint32(len(payload))
		l.messages, payload = append(l.messages, message), payload+message.text
	}
	for payload != "" {
		size := []int{len(payload), len(payload), 1, 1 + l.random.IntN(len(payload))}[l.random.IntN(4)]
		for remaining := 1 + l.random.IntN(8)/7; remaining > 0; remaining-- {
			l.isHidden = l.random.Float64() < l.lossRate
			for offset := 0; offset < size && !l.isHidden; offset++ {
				l.captured[direction][l.next[direction]+uint32(offset)] = true
			}
			l.sendAgain(direction, packet.ACK, payload[:size])
			if remaining > 1 {
				l.advanceTime(210 * millisecond)
			}
		}
		l.next[direction] += uint32(size)
		l.isHidden = false
		l.sendSegment(direction.Reverse(), packet.ACK, "")
		if payload = payload[size:]; payload != "" {
			l.advanceTime(chooseDuration(l.random, 0, 0, 0, 90))
		}
	}
}

// isObservable reports whether the tap holds the head of message.
func (l *lossyTransport) isObservable(message sentMessage) bool {
	for offset := range uint32(message.headSize) {
		if !l.captured[message.direction][message.sequence+offset] {
			return false
		}
	}
	return true
}

// findDifference returns the first difference between the events of tap and the messages that were sent.
func (l *lossyTransport) findDifference(tap Tap) error {
	counts, callNumbers := map[int]int{}, map[uint64]int{}
	for _, event := range tap.Events {
		index := slices.IndexFunc(l.messages, func(message sentMessage) bool {
			return uint64(message.sequence) == event.ID.Sequence && (message.direction == toClient) == (event.Kind == wire.KindReply)
		})
		if counts[index]++; index < 0 || counts[index] > 1 || event.ConnectionError != wire.NoConnectionError {
			return fmt.Errorf("event %+v was not sent", event)
		}
		message := l.messages[index]
		if l.isObservable(message) && (event.Origin != wire.Captured || event.Type == wire.UnknownType) {
			return fmt.Errorf("message %#v is decoded as %+v", message, event)
		}
		if event.Kind == wire.KindCall {
			callNumbers[event.CallID] = message.number
			continue
		}
		call := l.messages[slices.IndexFunc(l.messages, func(other sentMessage) bool { return other.number == message.number })]
		if number, isPaired := callNumbers[event.CallID]; number != message.number && (isPaired || l.isObservable(call)) {
			return fmt.Errorf("reply %d is paired with call %d", message.number, number)
		}
	}
	for index, message := range l.messages {
		if l.isObservable(message) && counts[index] == 0 {
			return fmt.Errorf("message %#v is absent", message)
		}
	}
	if l.lossRate == 0 && len(tap.Holes)+len(tap.Causes) > 0 {
		return fmt.Errorf("an intact capture has the holes %+v and the causes %q", tap.Holes, tap.Causes)
	}
	return nil
}

// encodeMessage returns a call or a reply with a body that holds no message.
func (l *lossyTransport) encodeMessage(direction flow.Direction, number int) sentMessage {
	body := []string{"", "", `{"name": "OUTPUT 4"}`, "ROUTE 7 LOCKED", "ABC", "text\r\n", strings.Repeat("x", 300)}[l.random.IntN(7)]
	head := fmt.Sprintf("HTTP/1.1 200 OK\r\nItem: %d\r\nContent-Length: %d\r\n\r\n", number, len(body))
	switch {
	case l.tap.port != httpPort:
		data := encodeReport(number, []byte(body))
		copy(data[4:], [2][]byte{{20, 2, 1}, {21, 1, 2}}[direction])
		head, body = string(data), ""
	case direction == toServer && body == "":
		head = string(encodeRequest(number))
	case direction == toServer:
		head = fmt.Sprintf("POST /%d HTTP/1.1\r\nContent-Length: %d\r\n\r\n", number, len(body))
	}
	return sentMessage{number: number, direction: direction, text: head + body, headSize: len(head)}
}

func (l *lossyTransport) sendExchanges(maxBatchSize int) {
	l.openConnection()
	for first, count := 1, 0; first <= 12; first += count {
		count = 1 + l.random.IntN(maxBatchSize)
		for _, direction := range []flow.Direction{toServer, toClient} {
			l.advanceTime(chooseDuration(l.random, 0, 2, 30, 400, 3000))
			var batch []sentMessage
			for index := range count {
				batch = append(batch, l.encodeMessage(direction, first+index))
			}
			l.sendBatch(batch)
		}
	}
	l.closeConnection(flow.Direction(l.random.IntN(2)))
}

func TestSegmentationRetransmissionAndTapLossChangeNoCapturedMessage(t *testing.T) {
	for _, c := range []struct {
		port         uint16
		maxBatchSize int
		lossRate     float64
	}{{httpPort, 3, 0}, {httpPort, 1, 0.1}, {streamPort, 3, 0}, {streamPort, 3, 0.1}, {noMagicPort, 3, 0}, {noMagicPort, 3, 0.1}} {
		checkSeeds := func(t testing.TB) {
			decoder := newServerTap(t, c.port).decoder
			for seed := range uint64(150) {
				for shift := range 4 {
					tap := &serverTap{TB: t, decoder: decoder, port: c.port, host: deployment.HostIndex(shift % 2)}
					l := lossyTransport{
						session:  tap.newSession(time.Duration(shift*67+int(seed))*millisecond, 1<<32-500, 77777),
						random:   rand.New(rand.NewPCG(seed, 7)),
						lossRate: c.lossRate,
						captured: [2]map[uint32]bool{{}, {}},
					}
					l.sendExchanges(c.maxBatchSize)
					if err := l.findDifference(tap.decodeAll()); err != nil {
						t.Errorf("seed %d, shift %d: %v", seed, shift, err)
						break
					}
				}
			}
		}
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			checkSeeds(t)
		})
	}
}
