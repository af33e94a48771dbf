package decode

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
)

// The PDU types and header sizes of RaSTA and SCI, stated independently of the codec.
const (
	connectionRequestPDU, connectionResponsePDU         = 6200, 6201
	retransmissionRequestPDU, retransmissionResponsePDU = 6212, 6213
	disconnectionPDU, heartbeatPDU                      = 6216, 6220
	dataPDU, retransmittedDataPDU                       = 6240, 6241

	redundancyHeaderSize, safetyHeaderSize, sciNameSize, sciHeaderSize = 8, 28, 20, 43
)

// encodePDU returns a datagram with one telegram for each of types.
func encodePDU(direction flow.Direction, kind uint16, sequence, confirmed uint32, types ...byte) []byte {
	names, order := [2]string{"client", "server"}, binary.LittleEndian
	data := order.AppendUint16(make([]byte, redundancyHeaderSize+2), kind)
	for _, value := range []uint32{uint32(direction.Reverse()), uint32(direction), sequence, confirmed, 0, 0} {
		data = order.AppendUint32(data, value)
	}
	padding := strings.Repeat("_", sciNameSize-len("client"))
	for _, messageType := range types {
		data = append(append(data, sciHeaderSize+1, 0, 0x40, messageType, 0),
			names[direction]+padding+names[direction.Reverse()]+padding+"\x01"...)
	}
	order.PutUint16(data, uint16(len(data)))
	order.PutUint16(data[redundancyHeaderSize:], uint16(len(data)-redundancyHeaderSize))
	return data
}

func TestStatusAnswersOnlyAConfirmedCommand(t *testing.T) {
	const command, status = 1, 2
	tap := newServerTap(t, rastaPort)
	tap.addPacket(0, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, 10, 49, command))
	tap.addPacket(millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, 50, 9, status))
	tap.addPacket(400*millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, 51, 10, status, status))
	tap.addPacket(450*millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, heartbeatPDU, 53, 10))
	result := tap.decodeAll()
	if actual, expected := describeStatuses(result), "50:none 51:10 51:none"; actual != expected || len(result.Events) != 4 {
		t.Fatalf("%d events have the statuses %q, expected 4 with %q", len(result.Events), actual, expected)
	}
	if result.Events[2].CallID != result.Events[0].CallID || result.Events[3].ID.Ordinal != 1 || len(result.Holes) != 1 {
		t.Errorf("result is %+v", result)
	}
}

func TestSlowChannelAndSlowStatusChangeNoMessage(t *testing.T) {
	const command, status = 1, 2
	for _, channelDelay := range []time.Duration{0, 450 * millisecond, 1900 * millisecond} {
		tap := newServerTap(t, rastaPort)
		for index := range uint32(200) {
			commands := map[uint32][]byte{5: {command}, 150: {command}}[index]
			statuses := map[uint32][]byte{90: {status}, 151: {status}}[index]
			for _, delay := range []time.Duration{0, channelDelay} {
				at := time.Duration(index)*100*millisecond + delay
				tap.addPacket(at, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, index, 499+index, commands...))
				if delay > 0 || index != 90 || channelDelay == 0 { // the tap misses one copy
					tap.addPacket(at+millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, 500+index, index, statuses...))
				}
			}
		}
		result := tap.decodeAll()
		replyCount := 0
		for _, event := range result.Events {
			if event.Kind == wire.KindReply && event.CallID == map[uint64]uint64{590: 5, 651: 150}[event.ID.Sequence]<<16 {
				replyCount++
			}
		}
		if len(result.Events) != 4 || replyCount != 2 || len(result.Holes) > 0 {
			t.Errorf("channel delay %v: %d events with %d replies and the holes %+v",
				channelDelay, len(result.Events), replyCount, result.Holes)
		}
	}
}

func TestRejectedPDUsAreNeitherMessagesNorHoles(t *testing.T) {
	tap := newServerTap(t, rastaPort)
	tap.addPacket(0, flow.Inbound, 0, 0, encodePDU(flow.Inbound, heartbeatPDU, 1, 9))
	tap.addPacket(200*millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, 3, 9, 1))
	tap.addPacket(260*millisecond, flow.Outbound, 0, 0, encodePDU(flow.Outbound, retransmissionRequestPDU, 10, 1))
	tap.addPacket(261*millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, retransmissionResponsePDU, 4, 10))
	tap.addPacket(262*millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, retransmittedDataPDU, 5, 10, 1))
	if result := tap.decodeAll(); len(result.Events) != 1 || result.Events[0].ID.Sequence != 5 || len(result.Holes) > 0 {
		t.Errorf("result is %+v, expected only the retransmission", result)
	}
}

// describeStatuses returns the sequence number of each reply and that of its command, with "?" if that is ambiguous.
func describeStatuses(tap Tap) string {
	var words []string
	for _, event := range tap.Events {
		word := fmt.Sprintf("%d:%d", event.ID.Sequence, event.CallID>>16)
		if event.CallID == dissect.UnpairedCallID {
			word = fmt.Sprintf("%d:none", event.ID.Sequence)
		} else if event.IsCallAmbiguous {
			word += "?"
		}
		if event.Kind == wire.KindReply && event.Type != wire.UnknownType {
			words = append(words, word)
		}
	}
	return strings.Join(words, " ")
}

func TestStatusesOfOpenCommands(t *testing.T) {
	const command, status, positionStatus, failure = 1, 2, 3, 4
	const routeCommand, routeStatus, routeFailure, missedCommand = 5, 6, 7, 0
	type sent struct {
		at                    time.Duration // in milliseconds
		messageType, position byte
	}
	for name, test := range map[string]struct {
		telegrams []sent // the commands are numbered from 10, and the statuses from 50
		expected  string
	}{
		"in order":                   {[]sent{{0, command, 1}, {1, command, 2}, {2, command, 3}, {5, status, 0}, {6, status, 0}, {7, status, 0}}, "50:10? 51:11? 52:12?"},
		"in order, slow":             {[]sent{{0, command, 1}, {900, command, 2}, {3000, status, 0}, {3900, status, 0}}, "50:10? 51:11?"},
		"one unanswered":             {[]sent{{0, command, 1}, {500, command, 2}, {505, status, 0}, {9000, command, 3}, {9005, status, 0}}, "50:11? 51:12"},
		"equal fields":               {[]sent{{0, command, 1}, {1, command, 2}, {5, positionStatus, 1}, {6, positionStatus, 2}}, "50:10 51:11"},
		"equal fields, reversed":     {[]sent{{0, command, 1}, {1, command, 2}, {5, positionStatus, 2}, {6, positionStatus, 1}}, "50:11 51:10"},
		"equal fields, slow":         {[]sent{{0, command, 1}, {2500, command, 2}, {3000, positionStatus, 1}, {5500, positionStatus, 2}}, "50:10? 51:11"},
		"failure, old value":         {[]sent{{0, command, 1}, {7000, command, 2}, {7005, failure, 1}}, "50:11?"},
		"failure, overlap":           {[]sent{{0, command, 1}, {500, command, 2}, {505, failure, 1}}, "50:10?"},
		"failure, slow":              {[]sent{{0, command, 1}, {7000, command, 2}, {7005, failure, 1}, {8500, positionStatus, 2}}, "50:10? 51:11"},
		"superseded":                 {[]sent{{0, command, 1}, {5000, command, 1}, {5005, positionStatus, 1}, {5500, positionStatus, 1}}, "50:11 51:none"},
		"identifier, failure":        {[]sent{{0, routeCommand, 1}, {3000, routeCommand, 2}, {3005, routeFailure, 1}}, "50:10"},
		"identifier, slow":           {[]sent{{0, routeCommand, 1}, {3000, routeCommand, 2}, {3005, routeStatus, 2}, {9000, routeStatus, 1}}, "50:11 51:10"},
		"identifier, missed command": {[]sent{{0, routeCommand, 1}, {10, missedCommand, 2}, {15, routeStatus, 2}, {20, routeStatus, 1}}, "50:none 51:10"},
		"identifier, unknown":        {[]sent{{0, routeCommand, 1}, {5, routeStatus, 2}}, "50:10?"},
	} {
		for _, start := range []time.Duration{0, 244} { // the second puts the end of a tile between two statuses
			tap, sequences := newServerTap(t, rastaPort), [2]uint32{flow.Inbound: 50, flow.Outbound: 10}
			for _, next := range test.telegrams {
				direction := flow.Inbound
				if next.messageType == command || next.messageType == routeCommand || next.messageType == missedCommand {
					direction = flow.Outbound
				}
				pdu := encodePDU(direction, dataPDU, sequences[direction], sequences[direction.Reverse()]-1, next.messageType)
				pdu[len(pdu)-1] = next.position
				if next.messageType != missedCommand {
					tap.addPacket((start+next.at)*millisecond+millisecond/2, direction, 0, 0, pdu)
				}
				sequences[direction]++
			}
			if actual := describeStatuses(tap.decodeAll()); actual != test.expected {
				t.Errorf("%s, from %d ms on: the statuses are %q, expected %q", name, start, actual, test.expected)
			}
		}
	}
}

func TestStatusAnswersACommandOfWhichTheTapHasOnlyTheSlowCopy(t *testing.T) {
	for _, channelDelay := range []time.Duration{3 * millisecond, 400 * millisecond, 1900 * millisecond} {
		tap := newServerTap(t, rastaPort)
		tap.addPacket(0, flow.Inbound, 0, 0, encodePDU(flow.Inbound, heartbeatPDU, 9, 49))
		tap.addPacket(101*millisecond, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, 50, 10, 2))
		tap.addPacket(100*millisecond+channelDelay, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, 10, 49, 1))
		if actual := describeStatuses(tap.decodeAll()); actual != "50:10" {
			t.Errorf("channel delay %v: the statuses are %q, expected %q", channelDelay, actual, "50:10")
		}
	}
}

func TestRetransmissionNeedsNeitherOfItsControlPDUs(t *testing.T) {
	for _, missed := range []uint16{0, retransmissionRequestPDU, retransmissionResponsePDU} {
		tap, at := newServerTap(t, rastaPort), time.Duration(0)
		addPDU := func(direction flow.Direction, kind uint16, sequence, confirmed uint32, types ...byte) {
			if at += 60 * millisecond; kind != missed {
				tap.addPacket(at, direction, 0, 0, encodePDU(direction, kind, sequence, confirmed, types...))
			}
		}
		addPDU(flow.Inbound, heartbeatPDU, 49, 9)
		addPDU(flow.Outbound, dataPDU, 10, 49, 1)
		addPDU(flow.Outbound, heartbeatPDU, 11, 49)
		addPDU(flow.Inbound, retransmissionRequestPDU, 50, 9)
		addPDU(flow.Outbound, retransmissionResponsePDU, 12, 50)
		addPDU(flow.Outbound, retransmittedDataPDU, 13, 50, 1)
		addPDU(flow.Inbound, dataPDU, 51, 13, 2)
		addPDU(flow.Outbound, dataPDU, 14, 51, 1)
		addPDU(flow.Inbound, dataPDU, 52, 14, 2)
		if result := tap.decodeAll(); describeStatuses(result) != "51:13 52:14" || len(result.Events) != 4 {
			t.Errorf("without a PDU of type %d, %d events have the statuses %q", missed, len(result.Events), describeStatuses(result))
		}
	}
}

func TestRetransmissionAfterALongOutageIsOneMessage(t *testing.T) {
	const command = 1
	tap := newServerTap(t, rastaPort)
	const period, outageEnd = 300 * millisecond, 15
	tap.addPacket(0, flow.Outbound, 0, 0, encodePDU(flow.Outbound, heartbeatPDU, 0, 99))
	tap.addPacket(period, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, 1, 99, command))
	for sequence := uint32(2); sequence <= outageEnd; sequence++ {
		tap.addPacket(time.Duration(sequence)*period, flow.Outbound, 0, 0, encodePDU(flow.Outbound, heartbeatPDU, sequence, 99))
	}
	end := outageEnd * period
	tap.addPacket(end+millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, retransmissionRequestPDU, 100, 0))
	tap.addPacket(end+2*millisecond, flow.Outbound, 0, 0, encodePDU(flow.Outbound, retransmissionResponsePDU, outageEnd+1, 100))
	tap.addPacket(end+3*millisecond, flow.Outbound, 0, 0, encodePDU(flow.Outbound, retransmittedDataPDU, outageEnd+2, 100, command))
	tap.addPacket(end+period, flow.Inbound, 0, 0, encodePDU(flow.Inbound, heartbeatPDU, 101, outageEnd+2))
	if events := tap.decodeAll().Events; len(events) != 1 || events[0].ID.Sequence != outageEnd+2 {
		t.Errorf("events are %+v, expected one with the number of the retransmission", events)
	}
}

// addRetransmissionRounds adds a command of direction and its retransmissions, each of which but the last is rejected. The tap
// misses the PDUs for which isMissed holds. The result is the sequence number of the last transmission.
func addRetransmissionRounds(tap *serverTap, direction flow.Direction, roundCount uint32, isMissed func(round uint32, kind uint16) bool) uint32 {
	const command = 1
	for round := range roundCount {
		at, response := time.Duration(round)*90*millisecond, 10+3*round
		addPDU := func(direction flow.Direction, kind uint16, sequence, confirmed uint32, types ...byte) {
			if at += millisecond; !isMissed(round, kind) {
				tap.addPacket(at, direction, 0, 0, encodePDU(direction, kind, sequence, confirmed, types...))
			}
		}
		if round == 0 {
			addPDU(direction, heartbeatPDU, response, 49)
			addPDU(direction, dataPDU, response+1, 49, command)
		} else {
			addPDU(direction.Reverse(), retransmissionRequestPDU, 49+round, response-3)
			addPDU(direction, retransmissionResponsePDU, response, 49+round)
			addPDU(direction, retransmittedDataPDU, response+1, 49+round, command)
		}
		addPDU(direction, heartbeatPDU, response+2, 49+round)
	}
	return 8 + 3*roundCount
}

func TestRetransmissionRoundsAreOneMessageWhateverTheTapMisses(t *testing.T) {
	t.Parallel()
	const roundCount = 12
	for missedRound := range uint32(roundCount - 1) {
		for _, missedKinds := range [][]uint16{{retransmissionRequestPDU}, {dataPDU, retransmittedDataPDU}, {retransmissionRequestPDU, retransmissionResponsePDU}} {
			tap := newServerTap(t, rastaPort)
			last := addRetransmissionRounds(tap, flow.Outbound, roundCount, func(round uint32, kind uint16) bool {
				return round == missedRound && slices.Contains(missedKinds, kind)
			})
			tap.addPacket(2*time.Second, flow.Inbound, 0, 0, encodePDU(flow.Inbound, heartbeatPDU, 49+roundCount, last+1))
			result := tap.decodeAll()
			if len(result.Events) != 1 || result.Events[0].ID.Sequence != uint64(last) || result.Events[0].IsDiscarded {
				t.Errorf("without %v of round %d, the events are %+v, expected one with the number %d", missedKinds, missedRound, result.Events, last)
			}
			if missedKinds[0] == dataPDU && len(result.Holes) > 0 {
				t.Errorf("the rejected transmission of round %d leaves the holes %+v", missedRound, result.Holes)
			}
		}
	}
}

func TestTelegramThatIsRejectedUntilItsConnectionEndsIsDiscarded(t *testing.T) {
	t.Parallel()
	for direction, disconnectionTime := range [...]time.Duration{flow.Inbound: 3 * time.Second, flow.Outbound: 600 * millisecond} {
		tap, direction := newServerTap(t, rastaPort), flow.Direction(direction)
		tap.decoder.Site.Hosts[1].Captured = new(false)
		last := addRetransmissionRounds(tap, direction, 6, func(uint32, uint16) bool { return false })
		tap.addPacket(2300*millisecond, direction.Reverse(), 0, 0, encodePDU(direction.Reverse(), retransmissionRequestPDU, 55, last-1))
		tap.addPacket(disconnectionTime, direction, 0, 0, encodePDU(direction, disconnectionPDU, last+2, 54))
		slices.SortFunc(tap.frames, func(a, b capture.Packet) int { return cmp.Compare(a.Time, b.Time) })
		if events := tap.decodeAll().Events; len(events) != 1 || !events[0].IsDiscarded {
			t.Errorf("direction %d: the events are %+v, expected a discarded one", direction, events)
		}
	}
}

func TestAcceptedRetransmissionThatTheTapMissedIsAHole(t *testing.T) {
	t.Parallel()
	tap := newServerTap(t, rastaPort)
	last := addRetransmissionRounds(tap, flow.Outbound, 3, func(round uint32, kind uint16) bool {
		return round == 2 && (kind == retransmissionResponsePDU || kind == retransmittedDataPDU)
	})
	tap.addPacket(time.Second, flow.Inbound, 0, 0, encodePDU(flow.Inbound, disconnectionPDU, 52, last+1))
	if result := tap.decodeAll(); len(result.Events) != 1 || result.Events[0].IsDiscarded || len(result.Holes) != 1 {
		t.Errorf("the events are %+v and the holes %+v, expected a delivered command and a hole", result.Events, result.Holes)
	}
}

func TestRejectedTelegramOfAnUncapturedSenderStandsForItsMissedRetransmission(t *testing.T) {
	t.Parallel()
	tap := newServerTap(t, rastaPort)
	tap.decoder.Site.Hosts[1].Captured = new(false)
	last := addRetransmissionRounds(tap, flow.Inbound, 3, func(round uint32, kind uint16) bool { return round == 2 && kind == retransmittedDataPDU })
	tap.addPacket(time.Second, flow.Outbound, 0, 0, encodePDU(flow.Outbound, disconnectionPDU, 52, last+1))
	if events := tap.decodeAll().Events; len(events) != 1 || events[0].IsDiscarded {
		t.Errorf("the events are %+v, expected a delivered command", events)
	}
}

func TestOnlyAnIdentifierPairsAStatusWithACommandOfAnEarlierConnection(t *testing.T) {
	t.Parallel()
	const positionCommand, positionStatus, routeCommand, routeStatus = 1, 3, 5, 6
	for types, expected := range map[[2]byte]string{{positionCommand, positionStatus}: "90001:none", {routeCommand, routeStatus}: "90001:10"} {
		tap := newServerTap(t, rastaPort)
		tap.addPacket(0, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, 10, 49, types[0]))
		tap.addPacket(3*time.Second, flow.Outbound, 0, 0, encodePDU(flow.Outbound, connectionRequestPDU, 1<<30, 0))
		tap.addPacket(3001*millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, connectionResponsePDU, 90000, 1<<30))
		tap.addPacket(4*time.Second, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, 90001, 1<<30, types[1]))
		if actual := describeStatuses(tap.decodeAll()); actual != expected {
			t.Errorf("types %v: the statuses are %q, expected %q", types, actual, expected)
		}
	}
}
