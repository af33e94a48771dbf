package growth

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

// scenario builds its captures, and returns the function that decodes them and checks the result.
type scenario func(t *testing.T, scale int) (run func())

// Each scenario doubles both factors of a product that a search for each item would cost.
var scenarios = map[string]scenario{
	"stream-with-burst": newLossScenario(journeytest.BinaryTCP, func(index, count int) journeytest.Taps {
		return map[bool]journeytest.Taps{true: journeytest.SenderTap}[index >= count/2 && index < count/2+count/200]
	}),
	"stream-with-scattered-loss":      newLossScenario(journeytest.BinaryTCP, missAtEitherTap),
	"stream-with-shared-loss":         newLossScenario(journeytest.BinaryTCP, missAtBothTaps),
	"datagrams-with-scattered-loss":   newLossScenario(journeytest.BinaryUDP, missAtEitherTap),
	"datagrams-with-shared-loss":      newLossScenario(journeytest.BinaryUDP, missAtBothTaps),
	"upload-with-tap-loss":            newUploadScenario(missAtEitherTap, false),
	"upload-with-shared-loss":         newUploadScenario(missAtBothTaps, false),
	"upload-with-network-loss":        newUploadScenario(missAtEitherTap, true),
	"calls-with-shared-loss":          newCallScenario(journeytest.BinaryTCP),
	"datagram-calls-with-shared-loss": newCallScenario(journeytest.BinaryUDP),
	"killed-server":                   newKilledServer,
	"disconnected-caller":             newDisconnectedCaller,
}

const (
	gateway   = deployment.HostIndex(journeytest.Gateway)
	timetable = deployment.HostIndex(journeytest.Timetable)
	startTime = 50*time.Second + 10*time.Millisecond
)

func missAtEitherTap(index, _ int) journeytest.Taps {
	return map[int]journeytest.Taps{50: journeytest.SenderTap, 150: journeytest.ReceiverTap}[index%200]
}

func missAtBothTaps(index, _ int) journeytest.Taps {
	return map[int]journeytest.Taps{50: journeytest.NoTap}[index%200]
}

func readEvents(t *testing.T, session *query.Session, host deployment.HostIndex, at time.Duration) []wire.Event {
	observation, err := session.ReadObservation(t.Context(), host, timeline.TileAt(journeytest.StartTime+int64(at)))
	testutil.NoError(t, err)
	return observation.Events
}

// widenSequence makes the field train of each datagram its sequence number, which then has 32 bits.
func widenSequence(site *journeytest.Site) {
	const headerOffset, sequenceOffset, trainOffset = 42, 12, 16
	site.Model.Protocol.Protocols[0].Header.Sequence = protocol.HeaderField{Offset: sequenceOffset, Size: 4}
	site.Alter = func(_ journeytest.Host, _ time.Duration, frame []byte) {
		if len(frame) > headerOffset+trainOffset {
			copy(frame[headerOffset+sequenceOffset:], frame[headerOffset+trainOffset:])
		}
	}
}

// newLossScenario sends events within one tile, at a rate that grows with the scale. selectTaps gives the taps of each.
func newLossScenario(codec journeytest.Codec, selectTaps func(index, count int) journeytest.Taps) scenario {
	return func(t *testing.T, scale int) func() {
		site := journeytest.NewSite(t, codec, 2*time.Millisecond, 100*time.Second)
		if codec == journeytest.BinaryUDP {
			widenSequence(site)
		}
		connection, count := site.Connect(startTime-time.Second, journeytest.Timetable), 10000*scale
		connection.Send(startTime-500*time.Millisecond, journeytest.Client, journeytest.Message{Type: "Alarm"}, journeytest.BothTaps)
		for index := range count {
			at := startTime + 200*time.Millisecond*time.Duration(index)/time.Duration(count)
			connection.Send(at, journeytest.Client, journeytest.Message{Type: "Alarm", Train: index + 1}, selectTaps(index, count))
		}
		session := site.NewEngine().NewSession(query.SessionOptions{})
		return func() {
			for _, host := range []deployment.HostIndex{gateway, timetable} {
				if events := readEvents(t, session, host, startTime); len(events) != count {
					t.Errorf("host %d has %d events, expected %d", host, len(events), count)
				}
			}
		}
	}
}

// newUploadScenario sends one HTTP request of full segments within one tile. With isRetransmitted, the network loses those that only
// the sender's tap holds, and the sender repeats each 40 segments later.
func newUploadScenario(selectTaps func(index, count int) journeytest.Taps, isRetransmitted bool) scenario {
	return func(t *testing.T, scale int) func() {
		const segmentSize, repeatDistance = 1448, 40
		site := journeytest.NewSite(t, journeytest.HTTP, 2*time.Millisecond, 100*time.Second)
		connection, count, body := site.Connect(startTime-time.Second, journeytest.Timetable), 10000*scale, make([]byte, segmentSize)
		head := fmt.Appendf(nil, "GET /trains/1 HTTP/1.1\r\nContent-Length: %d\r\n\r\n", count*segmentSize)
		connection.SendBytes(startTime-time.Millisecond, journeytest.Client, head, journeytest.BothTaps)
		var lost journeytest.Connection // as it was before a lost segment
		for index := range count {
			at := startTime + 200*time.Millisecond*time.Duration(index)/time.Duration(count)
			if selectTaps(index, count) == journeytest.SenderTap {
				lost = *connection
			} else if isRetransmitted && selectTaps(index-repeatDistance, count) == journeytest.SenderTap {
				lost.SendBytes(at-time.Microsecond, journeytest.Client, body, journeytest.BothTaps)
			}
			connection.SendBytes(at, journeytest.Client, body, selectTaps(index, count))
		}
		session := site.NewEngine().NewSession(query.SessionOptions{})
		return func() {
			for _, host := range []deployment.HostIndex{gateway, timetable} {
				if events := readEvents(t, session, host, startTime); len(events) != 1 {
					t.Errorf("host %d has %d events, expected the request", host, len(events))
				}
			}
		}
	}
}

// newCallScenario sends calls and their replies within one tile. Both taps miss some of either.
func newCallScenario(codec journeytest.Codec) scenario {
	return func(t *testing.T, scale int) func() {
		site := journeytest.NewSite(t, codec, 2*time.Millisecond, 100*time.Second)
		if codec == journeytest.BinaryUDP {
			widenSequence(site)
		}
		connection, count := site.Connect(startTime-time.Second, journeytest.Timetable), 5000*scale
		for index := range count {
			at, interval := startTime+200*time.Millisecond*time.Duration(index)/time.Duration(count), 100*time.Microsecond
			connection.SendUnacknowledged(at, journeytest.Client, journeytest.Message{Type: "GetTrain", CallID: index + 1, Train: index + 1}, missAtBothTaps(index, count))
			connection.SendUnacknowledged(at+interval, journeytest.Server, journeytest.Message{Type: "Ok", CallID: index + 1, Train: index + 1}, missAtBothTaps(index+100, count))
		}
		session := site.NewEngine().NewSession(query.SessionOptions{})
		return func() {
			if events := readEvents(t, session, timetable, startTime); len(events) != 2*count {
				t.Errorf("the callee has %d events, expected %d", len(events), 2*count)
			}
		}
	}
}

// newKilledServer closes connections with one unanswered call each. A healthy connection could carry their replies.
func newKilledServer(t *testing.T, scale int) func() {
	const hangDuration = 5 * time.Second
	site := journeytest.NewSite(t, journeytest.BinaryTCP, 2*time.Millisecond, 100*time.Second)
	healthy, hungCount, healthyCount := site.ConnectPorts(startTime-time.Second, journeytest.Timetable, 8082, 8081), 200*scale, 4000*scale
	for index := range healthyCount {
		at := startTime + hangDuration*time.Duration(index)/time.Duration(healthyCount)
		healthy.Send(at, journeytest.Server, journeytest.Message{Type: "Alarm"}, journeytest.BothTaps)
	}
	killTime := startTime + hangDuration + 100*time.Millisecond
	for index := range hungCount {
		at := startTime + hangDuration*time.Duration(index)/time.Duration(hungCount)
		hung := site.Connect(at, journeytest.Timetable)
		hung.Send(at+time.Millisecond, journeytest.Client, journeytest.Message{Type: "GetTrain", CallID: 1e6 + index}, journeytest.BothTaps)
		hung.SendControl(killTime+time.Duration(index)*time.Microsecond, journeytest.Server, packet.RST|packet.ACK)
	}
	session := site.NewEngine().NewSession(query.SessionOptions{})
	return func() {
		aborts := slices.DeleteFunc(slices.Clone(readEvents(t, session, gateway, killTime)), func(event wire.Event) bool {
			return event.ConnectionError != wire.ConnectionAborted
		})
		if len(aborts) != hungCount {
			t.Errorf("%d calls are aborted, expected %d", len(aborts), hungCount)
		}
	}
}

// newDisconnectedCaller loses all datagrams of the gateway, for a time that grows with the scale.
func newDisconnectedCaller(t *testing.T, scale int) func() {
	const interval = 2 * time.Millisecond
	site := journeytest.NewSite(t, journeytest.BinaryUDP, 2*time.Millisecond, 100*time.Second)
	connection, duration := site.Connect(0, journeytest.Timetable), time.Duration(scale)*8*time.Second
	for index := range int(duration / interval) {
		connection.Send(startTime+time.Duration(index)*interval, journeytest.Client, journeytest.Message{Type: "GetTrain", CallID: index + 1}, journeytest.SenderTap)
	}
	session, observer := site.NewEngine().NewSession(query.SessionOptions{}), observe.NewObserver(site.Model)
	return func() {
		for at := startTime; at < startTime+duration; at += time.Duration(timeline.TileLength) {
			for _, call := range readEvents(t, session, gateway, at) {
				_, _, err := observer.FindDisconnection(session.NewStore(t.Context()), gateway, &call)
				testutil.NoError(t, err)
			}
		}
	}
}
