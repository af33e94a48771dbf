package decode

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// rastaFaults selects the faults of a rastaLink.
type rastaFaults struct {
	hasSlowChannel bool
	// The rates apply to each PDU. The network loses one copy or both, and the tap misses one of two.
	copyLossRate, pduLossRate, tapLossRate float64
	// reconnects makes each side continue on new connections with a sequence number near its last one.
	reconnects bool
}

// sciTelegram is a command or its status. number is their common field.
type sciTelegram struct{ messageType, number byte }

const commandType, statusType = 1, 3

// rastaPDU holds the header fields of a PDU that the simulated endpoints use.
type rastaPDU struct {
	kind                uint16
	sequence, confirmed uint32
}

func (p *rastaPDU) isData() bool { return p.kind == dataPDU || p.kind == retransmittedDataPDU }

func (p *rastaPDU) isOpening() bool {
	return p.kind == connectionRequestPDU || p.kind == connectionResponsePDU
}

// sentPDU is a PDU with its telegrams.
type sentPDU struct {
	rastaPDU
	telegrams []sciTelegram
}

// rastaEndpoint is the state of one side of a rastaLink.
type rastaEndpoint struct {
	next, confirmed uint32
	unconfirmed     []sentPDU // the data PDUs
	isRequesting    bool      // it awaits a retransmission response
	lastSendTime    time.Duration
	lastArrival     time.Duration // of the PDUs that it has sent, which the redundancy layer of its peer keeps in order
}

// rastaLink simulates both sides of a RaSTA connection on two channels, and the tap of one of them. The client sends commands.
type rastaLink struct {
	rastaFaults
	tap          *serverTap
	random       *rand.Rand
	channelDelay time.Duration
	now          time.Duration
	endpoints    [2]rastaEndpoint // by the direction in which they send
	actions      []scheduledAction
	openCount    int // of commands without a received status
}

type scheduledAction struct {
	at  time.Duration
	run func()
}

func (l *rastaLink) scheduleAction(at time.Duration, run func()) {
	index := len(l.actions)
	for index > 0 && l.actions[index-1].at > at {
		index--
	}
	l.actions = slices.Insert(l.actions, index, scheduledAction{at, run})
}

// advanceTime runs the scheduled actions of the next duration, and sends heartbeats if the link is connected.
func (l *rastaLink) advanceTime(duration time.Duration, isConnected bool) {
	const heartbeatInterval = 300 * millisecond
	for end := l.now + duration; l.now < end; {
		l.now = min(end, l.now+10*millisecond)
		if len(l.actions) > 0 && l.actions[0].at <= l.now {
			action := l.actions[0]
			l.now, l.actions = action.at, l.actions[1:]
			action.run()
		}
		for direction := range flow.DirectionCount {
			if isConnected && l.now-l.endpoints[direction].lastSendTime >= heartbeatInterval {
				l.sendPDU(direction, heartbeatPDU)
			}
		}
	}
}

func (l *rastaLink) sendPDU(direction flow.Direction, kind uint16, telegrams ...sciTelegram) {
	const transit, timestampOffset = 100 * time.Microsecond, redundancyHeaderSize + 20
	sender := &l.endpoints[direction]
	pdu := sentPDU{rastaPDU{kind: kind, sequence: sender.next, confirmed: sender.confirmed}, telegrams}
	sender.next, sender.lastSendTime = sender.next+1, max(l.now, sender.lastSendTime+time.Microsecond)
	var types []byte
	for _, telegram := range telegrams {
		types = append(types, telegram.messageType)
	}
	datagram := encodePDU(direction, kind, pdu.sequence, pdu.confirmed, types...)
	binary.LittleEndian.PutUint32(datagram[timestampOffset:], uint32(l.now/millisecond))
	for index, telegram := range telegrams {
		datagram[redundancyHeaderSize+safetyHeaderSize+(index+1)*(sciHeaderSize+3)-1] = telegram.number
	}
	if pdu.isData() {
		sender.unconfirmed = append(sender.unconfirmed, pdu)
	}
	delays := []time.Duration{transit, transit + l.channelDelay}
	captureDelays := []time.Duration{0, 0}
	switch lost := l.random.IntN(2); {
	case (kind == dataPDU || kind == heartbeatPDU) && l.random.Float64() < l.pduLossRate:
		delays = nil
	case l.random.Float64() < l.copyLossRate:
		delays = slices.Delete(delays, lost, lost+1)
	}
	if isReceiverTap := (direction == toServer) == (l.tap.host == 0); isReceiverTap {
		captureDelays = slices.Clone(delays)
	}
	if missed, isMissed := l.random.IntN(2), l.random.Float64() < l.tapLossRate; isMissed && len(captureDelays) == 2 {
		captureDelays = slices.Delete(captureDelays, missed, missed+1)
	}
	for _, delay := range captureDelays {
		l.tap.addPacket(sender.lastSendTime+delay, direction, 0, 0, datagram)
	}
	if len(delays) > 0 {
		sender.lastArrival = max(sender.lastArrival, sender.lastSendTime+delays[0]+transit)
		l.scheduleAction(sender.lastArrival, func() { l.receivePDU(direction.Reverse(), pdu) })
	}
}

// receivePDU handles pdu at the side that sends in direction.
func (l *rastaLink) receivePDU(direction flow.Direction, pdu sentPDU) {
	receiver := &l.endpoints[direction]
	isInOrder := pdu.sequence == receiver.confirmed+1 && !receiver.isRequesting
	if isInOrder || pdu.kind == retransmissionResponsePDU || pdu.isOpening() {
		receiver.confirmed, receiver.isRequesting, isInOrder = pdu.sequence, false, true
	}
	receiver.unconfirmed = slices.DeleteFunc(receiver.unconfirmed, func(own sentPDU) bool { return flow.Subtract(own.sequence, pdu.confirmed) <= 0 })
	if pdu.kind == retransmissionRequestPDU {
		repeated := receiver.unconfirmed
		receiver.unconfirmed = nil
		l.sendPDU(direction, retransmissionResponsePDU)
		for _, original := range repeated {
			l.sendPDU(direction, retransmittedDataPDU, original.telegrams...)
		}
	}
	if !isInOrder {
		if !receiver.isRequesting {
			receiver.isRequesting = true
			l.sendPDU(direction, retransmissionRequestPDU)
		}
		return
	}
	for _, telegram := range pdu.telegrams {
		if telegram.messageType == statusType {
			l.openCount--
			continue
		}
		l.scheduleAction(l.now+chooseDuration(l.random, 1, 1, 30, 400, 900), func() {
			l.sendPDU(direction, dataPDU, sciTelegram{statusType, telegram.number})
		})
	}
}

// finishCommands runs until every command has its status, and every data PDU is confirmed.
func (l *rastaLink) finishCommands() {
	for l.openCount > 0 || len(l.endpoints[toServer].unconfirmed)+len(l.endpoints[toClient].unconfirmed) > 0 {
		l.advanceTime(50*millisecond, true)
	}
}

// closeConnection stops the losses until both sides are in sequence, and then disconnects.
func (l *rastaLink) closeConnection() {
	l.finishCommands()
	faults := l.rastaFaults
	l.pduLossRate, l.copyLossRate = 0, 0
	l.advanceTime(3*l.channelDelay+700*millisecond, true)
	l.sendPDU(toServer, disconnectionPDU)
	l.advanceTime(chooseDuration(l.random, 5, 100, 400, 1500), false)
	l.rastaFaults = faults
}

func (l *rastaLink) openConnection() {
	for direction, kind := range [...]uint16{toServer: connectionRequestPDU, toClient: connectionResponsePDU} {
		l.endpoints[direction].next += uint32(l.random.IntN(80) - 40)
		l.endpoints[direction].unconfirmed = nil
		l.sendPDU(flow.Direction(direction), kind)
		l.advanceTime(l.endpoints[direction].lastArrival-l.now+millisecond, false)
	}
}

// sendCommands returns the messages in the form of describeTelegrams.
func (l *rastaLink) sendCommands() (expected []string) {
	l.openConnection()
	for number := byte(1); number <= 30; {
		var batch []sciTelegram
		for range 1 + l.random.IntN(8)/6 {
			batch, expected = append(batch, sciTelegram{commandType, number}), append(expected, fmt.Sprint(number), fmt.Sprint(number, " answered by ", number))
			number++
		}
		l.openCount += len(batch)
		l.sendPDU(toServer, dataPDU, batch...)
		l.advanceTime(chooseDuration(l.random, 1, 30, 400, 400, 3000), true)
		if l.reconnects && l.random.IntN(5) == 0 {
			l.closeConnection()
			l.openConnection()
		}
	}
	l.closeConnection()
	slices.Sort(expected)
	return expected
}

// describeTelegrams is describeMessages for sciTelegrams.
func describeTelegrams(tap Tap) (descriptions []string) {
	for _, event := range tap.Events {
		description := fmt.Sprint(event.Fields[0].Number)
		if event.Kind == wire.KindReply {
			// A new connection can repeat a call id, so any call with it counts.
			prefix := ""
			for _, call := range tap.Events {
				if call.Kind == wire.KindCall && call.CallID == event.CallID && prefix != description {
					prefix = fmt.Sprint(call.Fields[0].Number)
				}
			}
			description = prefix + " answered by " + description
		}
		descriptions = append(descriptions, description)
	}
	slices.Sort(descriptions)
	return descriptions
}

func listAbsentElements(list, others []string) (absent []string) {
	others = slices.Clone(others)
	for _, element := range list {
		if index := slices.Index(others, element); index >= 0 {
			others = slices.Delete(others, index, index+1)
		} else {
			absent = append(absent, element)
		}
	}
	return absent
}

func TestRaSTAMessagesDoNotDependOnTheTileGrid(t *testing.T) {
	// These seeds reach rare states, such as equal initial sequence numbers, or a slow copy from the connection before.
	seeds := []uint64{121, 156, 166, 190, 237, 248, 301, 324, 327}
	for seed := range uint64(40) {
		seeds = append(seeds, seed)
	}
	for _, faults := range []rastaFaults{
		{},
		{hasSlowChannel: true},
		{hasSlowChannel: true, copyLossRate: 0.1},
		{hasSlowChannel: true, tapLossRate: 0.1},
		{pduLossRate: 0.04},
		{reconnects: true},
		{reconnects: true, hasSlowChannel: true},
		{reconnects: true, pduLossRate: 0.04},
		{hasSlowChannel: true, pduLossRate: 0.04},
		{hasSlowChannel: true, reconnects: true, copyLossRate: 0.05, pduLossRate: 0.03, tapLossRate: 0.05},
	} {
		t.Run(fmt.Sprintf("%+v", faults), func(t *testing.T) {
			t.Parallel()
			decoder := newServerTap(t, rastaPort).decoder
			for _, seed := range seeds {
				for shift := range 4 {
					l := rastaLink{
						rastaFaults: faults, random: rand.New(rand.NewPCG(seed, 8)), now: time.Duration(shift*67+int(seed)) * millisecond,
						tap:       &serverTap{TB: t, decoder: decoder, port: rastaPort, host: deployment.HostIndex(shift % 2)},
						endpoints: [2]rastaEndpoint{{next: 1<<32 - 60}, {next: 77777}},
					}
					if faults.hasSlowChannel {
						l.channelDelay = chooseDuration(l.random, 3, 100, 450, 1200, 1900)
					}
					expected, result := l.sendCommands(), l.tap.decodeAll()
					actual := describeTelegrams(result)
					if !slices.Equal(actual, expected) || len(result.Holes)+len(result.Causes) > 0 {
						t.Errorf("seed %d, shift %d, delay %v: messages %q instead of %q, %d holes, causes %q", seed, shift, l.channelDelay,
							listAbsentElements(actual, expected), listAbsentElements(expected, actual), len(result.Holes), result.Causes)
						break
					}
				}
			}
		})
	}
}
