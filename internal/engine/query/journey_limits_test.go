package query_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

func TestExchangeThatItsCallerMissedOnAnIdleFlowKeepsItsTraceUnderSkew(t *testing.T) {
	explainExchange := func(idleTime, skew time.Duration, hasNextJourney bool) *trace.Answer {
		site := NewSite(t, HTTP, 2*millisecond, 150*second)
		site.Offsets[Timetable] = skew
		journeys := listJourneys(3, idleTime, 2*millisecond)
		windowLength := 2 * second // after start
		if hasNextJourney {
			journeys[2].Time, windowLength = journeys[1].Time+1500*millisecond, second
		}
		start := journeys[1].Time + GatewayDelay
		site.Misses = func(host Host, at time.Duration) bool {
			return host == Gateway && at >= start && at < start+2200*time.Microsecond
		}
		AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), journeys...)
		return site.Explain(start-second, start+windowLength, trace.Query{})
	}
	const whole = "complete; PlanJourney 1 (GetTrain 1 capture_loss@app-1 (Ok capture_loss@app-1), Ok)"
	checkAnswer(t, explainExchange(6*second, 900*millisecond, false), whole)
	checkAnswer(t, explainExchange(12*second, 5*millisecond, false), whole)
	checkAnswer(t, explainExchange(12*second, 900*millisecond, false), whole)
	checkAnswer(t, explainExchange(40*second, 150*millisecond, true), whole)
	checkStatus(t, explainExchange(40*second, 900*millisecond, true), "partial clock_skew")
	testutil.ExpectFailure(t, "5.5", func(t testing.TB) { checkAnswer(t, explainExchange(40*second, 900*millisecond, false), whole) })
}

func TestEqualDatagramsWithAWrappingSequenceAreJoinedUnderSkew(t *testing.T) {
	explainFirstDatagram := func(skew time.Duration) *trace.Answer {
		site := NewSite(t, BinaryUDP, 2*millisecond, 100*second)
		site.Offsets[Timetable] = skew
		inner := site.Connect(45*second, Timetable)
		for index := range time.Duration(1000) { // the sequence number wraps after 1,024 ms
			inner.Send(50*second+index*4*millisecond, Client, Message{Type: "Alarm"}, BothTaps)
		}
		return site.Explain(50*second, 50*second+millisecond, trace.Query{})
	}
	for _, skew := range []time.Duration{5 * millisecond, -50 * millisecond, 200 * millisecond} {
		checkAnswer(t, explainFirstDatagram(skew), "complete; Alarm 0")
	}
	for _, skew := range []time.Duration{600 * millisecond, 900 * millisecond, second} { // a skew of one period less gives the same captures
		checkStatus(t, explainFirstDatagram(skew), "partial clock_skew")
	}
}

// setUDPChecksum computes the checksum of frame, which holds a datagram of even length after an IPv4 header without options.
func setUDPChecksum(frame []byte) {
	const addressOffset, udpOffset, checksumOffset = 26, 34, 40
	sum := int(packet.UDP) + len(frame) - udpOffset
	for offset := addressOffset; offset < len(frame); offset += 2 {
		sum += int(binary.BigEndian.Uint16(frame[offset:]))
	}
	binary.BigEndian.PutUint16(frame[checksumOffset:], ^uint16(sum%0xffff))
}

func TestFieldThatIsCorruptInTheSendersTapGivesNoCompleteAnswerWithThatValue(t *testing.T) {
	const trainOffset, whole = 42 + 19, "complete; PlanJourney 15 (GetTrain 15 (Ok), Ok)"
	explainCorruption := func(corruptHost Host, hasChecksum bool) *trace.Answer {
		site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		journeys := listJourneys(30, 50*millisecond, 2*millisecond)
		site.Alter = func(host Host, at time.Duration, frame []byte) {
			if hasChecksum {
				setUDPChecksum(frame)
			}
			if sendTime := journeys[15].Time + GatewayDelay; host == corruptHost && at >= sendTime && at <= sendTime+Transit {
				frame[trainOffset] ^= 64
			}
		}
		AddJourneys(outer, inner, journeys...)
		return explainWithDeltas(t, site, journeys[15].Time, journeys[16].Time, trace.Query{})
	}
	checkAnswer(t, explainCorruption(Timetable, true), whole)
	checkStatus(t, explainCorruption(Gateway, true), "partial not_understood")
	answer := explainCorruption(Gateway, false)
	if answer.Status == trace.Complete {
		checkAnswer(t, answer, whole)
	}
}

func TestCallThatItsHangingLeafHandlersTapMissedMayBeDelivered(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	journeys := listJourneys(30, 50*millisecond, 2*millisecond)
	journeys[15].ServiceTime, journeys[15].Taps[1] = time.Hour, SenderTap
	AddJourneys(outer, inner, journeys...)
	answer := site.Explain(50*second, 52*second, selectTrain(15))
	if step := findStep(answer, "GetTrain"); step.DeliveryConfidence == 0 || step.DeliveryConfidence >= trace.Confident { // a network loss gives the same captures
		t.Errorf("the delivery is %q with confidence %v, expected an uncertain one", step.Delivery, step.DeliveryConfidence)
	}
}

func TestHoleWithMessagesOfSeveralSizesHoldsNoReplyThatComesLater(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	journeys := listJourneys(701, 10*millisecond, 2*millisecond)
	start, end := journeys[100].Time, journeys[700].Time
	AddJourneys(outer, inner, journeys[:100]...)
	outer.Send(start, Client, Message{Type: "PlanJourney", CallID: 100, Train: 100}, BothTaps)
	inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 100, Train: 100}, BothTaps)
	inner.Send(start+millisecond, Client, Message{Type: "GetTrain", CallID: 101, Train: 101}, BothTaps)
	inner.Send(start+2*millisecond, Server, Message{Type: "Ok", CallID: 101}, NoTap)
	inner.Send(start+3*millisecond, Server, Message{Type: "Alarm"}, NoTap)
	AddJourneys(outer, inner, journeys[102:700]...)
	inner.Send(end, Server, Message{Type: "Ok", CallID: 100}, BothTaps)
	outer.Send(end+GatewayDelay, Server, Message{Type: "Ok", CallID: 100}, BothTaps)
	answer := site.Explain(50*second, 59*second, selectTrain(100))
	checkAnswer(t, answer, "complete; PlanJourney 100 (GetTrain 100 (Ok), Ok)")
}

func TestInterruptionOfOverAMinuteIsNamedThroughout(t *testing.T) {
	checkInterruption := func(t testing.TB, length, queryStart time.Duration) {
		site := NewSite(t, HTTP, 2*millisecond, 160*second)
		AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(1000, 100*millisecond, 2*millisecond)...)
		site.Filter = func(_ Host, frame packet.Frame) bool {
			return !NewRange(55*second, 55*second+length).Contains(frame.Time)
		}
		checkStatus(t, site.Explain(queryStart, queryStart+second, failures), "partial not_understood")
	}
	checkInterruption(t, 25*second, 60*second)
	checkInterruption(t, 70*second, 60*second)
	testutil.ExpectFailure(t, "5.7", func(t testing.TB) { checkInterruption(t, 70*second, 115*second) })
}

func TestEventToAnUnlistedUnicastAddressIsNotUnderstood(t *testing.T) {
	const lastAddressByteOffset = 33
	for name, test := range map[string]struct {
		lastByte       byte
		broadcastHosts []Host // whose taps hold the frame with the Ethernet broadcast address
		taps           Taps
		expected       string
	}{
		"unicast":                     {254, nil, SenderTap, "partial not_understood"},
		"unicast to .255":             {255, nil, SenderTap, "partial not_understood"},
		"broadcast":                   {255, []Host{Gateway, Timetable}, BothTaps, "complete"},
		"lost broadcast":              {255, []Host{Gateway}, SenderTap, "complete"},
		"broadcast to another subnet": {255, []Host{Timetable}, BothTaps, "complete"},
	} {
		t.Run(name, func(t *testing.T) {
			site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
			AddJourneys(outer, inner, listJourneys(30, 50*millisecond, 2*millisecond)...)
			site.Alter = func(host Host, _ time.Duration, frame []byte) {
				if frame[lastAddressByteOffset] = test.lastByte; slices.Contains(test.broadcastHosts, host) {
					copy(frame, "\xff\xff\xff\xff\xff\xff")
				}
			}
			site.Connect(45*second, Timetable).Send(50600*millisecond, Client, Message{Type: "Alarm"}, test.taps)
			checkStatus(t, site.Explain(50*second, 51*second, failures), test.expected)
		})
	}
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	AddJourneys(outer, inner, listJourneys(30, 50*millisecond, 2*millisecond)...)
	site.Alter = func(_ Host, _ time.Duration, frame []byte) { frame[lastAddressByteOffset] = 255 }
	site.Connect(45*second, Timetable).Send(50600*millisecond, Client, Message{Type: "Alarm"}, SenderTap)
	answer := explainFailuresFromSource(t, site, rawIPSource{site})
	checkStatus(t, answer, "partial not_understood")
}

func TestTunnelledEventToAnUnlistedUnicastAddressIsNotUnderstood(t *testing.T) {
	const lastAddressByteOffset = 33
	explainUnicast := func(lastByte byte) *trace.Answer {
		site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		AddJourneys(outer, inner, listJourneys(30, 50*millisecond, 2*millisecond)...)
		site.Alter = func(_ Host, _ time.Duration, frame []byte) { frame[lastAddressByteOffset] = lastByte }
		site.Connect(45*second, Timetable).Send(50600*millisecond, Client, Message{Type: "Alarm"}, SenderTap)
		return explainFailuresFromSource(t, site, tunnelSource{site})
	}
	checkStatus(t, explainUnicast(254), "partial not_understood")
	answer := explainUnicast(255)
	checkStatus(t, answer, "partial not_understood")
}

// tunnelSource serves the frames of a site within VXLAN.
type tunnelSource struct{ *Site }

func (s tunnelSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	const ethernetSize, ipSize, udpAndVXLANSize = 14, 20, 16
	window, windowErr := s.Site.ReadWindow(ctx, host, span)
	frames, err := window.ReadFrames()
	var tunnelled packet.Frames
	for _, frame := range frames {
		size := uint16(udpAndVXLANSize + len(frame.Data))
		frame.Data = slices.Concat(frame.Data[:ethernetSize],
			binary.BigEndian.AppendUint16([]byte{0x45, 0}, ipSize+size), []byte{0, 0, 0, 0, 64, 17, 0, 0, 203, 0, 113, 1, 203, 0, 113, 2},
			binary.BigEndian.AppendUint16([]byte{0xc0, 0, 0x12, 0xb5}, size), []byte{0, 0}, []byte{8, 0, 0, 0, 0, 0, 1, 0}, frame.Data)
		frame.Length = uint32(len(frame.Data))
		tunnelled = append(tunnelled, frame)
	}
	window.Frames = tunnelled
	return window, cmp.Or(windowErr, err)
}

// rawIPSource serves the frames of a site without their Ethernet headers.
type rawIPSource struct{ *Site }

func (s rawIPSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	const headerSize = 14
	window, windowErr := s.Site.ReadWindow(ctx, host, span)
	frames, err := window.ReadFrames()
	var raw packet.Frames
	for _, frame := range frames {
		raw = append(raw, packet.Frame{Time: frame.Time, Data: frame.Data[headerSize:], Length: frame.Length - headerSize, LinkType: packet.LinkRaw})
	}
	window.Frames = raw
	return window, cmp.Or(windowErr, err)
}

// explainFailuresFromSource returns the failures of second 50 in source, which derives its frames from site.
func explainFailuresFromSource(t *testing.T, site *Site, source capture.Source) *trace.Answer {
	site.NewEngine() // sorts the frames
	engine, err := query.NewEngine(site.Model, source, query.Options{})
	testutil.NoError(t, err)
	window := NewRange(50*second, 51*second)
	answer, err := engine.Explain(t.Context(), trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End), Failures: true})
	testutil.NoError(t, err)
	return answer
}

// floodedSource serves the frames of Timetable for the host app-3 too.
type floodedSource struct{ *Site }

func (s floodedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if host == "app-3" {
		host = Timetable.String()
	}
	return s.Site.ReadWindow(ctx, host, span)
}

// standbyFloodSource serves, for the host app-3, the frames that Timetable has in flooded.
type standbyFloodSource struct {
	*Site
	flooded floodedSource
}

func (s standbyFloodSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if host == "app-3" {
		return s.flooded.ReadWindow(ctx, host, span)
	}
	return s.Site.ReadWindow(ctx, host, span)
}

func TestMulticastToASilentComponentIsPartialIfOtherMessagesShowItsFailover(t *testing.T) {
	const destinationOffset, senderOffset, multicastTime = 30, 47, 50600 * millisecond
	for name, test := range map[string]struct {
		side     Side
		senderID byte
		expected string
	}{
		"a unicast event to it":                 {Client, 2, "partial not_understood"},
		"an event of the clock's hot standby":   {Server, 4, "complete"},
		"an event of the standby's own monitor": {Server, 5, "complete"},
	} {
		t.Run(name, func(t *testing.T) {
			newSite := func() *Site {
				site := NewEditedSite(t, BinaryUDP, 2*millisecond, 100*second, strings.NewReplacer("components:", `  - {name: app-3, addresses: ["198.51.100.4"]}
components:
  - {id: 4, name: clock, class: Desk, host: app-3}
  - {id: 5, name: monitor, class: Desk, host: app-2}`, "host: app-2", "host: app-3, standby_hosts: [app-2]"))
				site.Alter = func(_ Host, at time.Duration, frame []byte) {
					if at >= multicastTime {
						copy(frame[destinationOffset:], []byte{233, 252, 0, 1})
					} else {
						frame[senderOffset] = test.senderID
					}
				}
				site.Connect(45*second, Timetable).Send(multicastTime, Client, Message{Type: "Alarm"}, BothTaps)
				site.NewEngine() // sorts the frames
				return site
			}
			site := newSite()
			site.Connect(45*second, Timetable).Send(49500*millisecond, test.side, Message{Type: "Alarm"}, BothTaps)
			checkStatus(t, explainFailuresFromSource(t, site, standbyFloodSource{site, floodedSource{newSite()}}), test.expected)
		})
	}
}
