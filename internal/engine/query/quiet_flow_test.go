package query_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	. "kilntrace/internal/sim/journeytest"
)

// quietFlow describes journeys on one connection for each hop. The one of quietTrain has the losses.
type quietFlow struct {
	codec        Codec
	period       time.Duration
	offset       time.Duration // of the journeys within their tiles
	timeout      time.Duration // of GetTrain in the model, or 0
	hasCalleeTap bool
	wrapsAt      int // the train at which 16-bit numbers of timetable wrap, or 0 for 8-bit numbers
	taps         [4]Taps
}

var (
	quietSeed      = flag.Uint64("quiet-seed", 1, "seed of the generated quiet flows")
	quietFlowCount = flag.Int("quiet-flows", 135, "number of generated quiet flows with random losses")
)

const quietTrain = 3

var quietPeriods = []time.Duration{100 * millisecond, 300 * millisecond, second, 2500 * millisecond, 5 * second, 19 * second, 25 * second, 39 * second, 60 * second}

func (f quietFlow) getTime(train int) time.Duration {
	return 50*second + f.offset + time.Duration(train)*f.period
}

// buildSite adds all journeys. addQuietJourney, unless nil, replaces that of quietTrain.
func (f quietFlow) buildSite(t *testing.T, addQuietJourney func(outer, inner *Connection)) *Site {
	journeyCount := 7 + int(second/f.period)
	site := NewSite(t, f.codec, 2*millisecond, f.getTime(journeyCount)+45*second)
	setCallTimeouts(site, f.timeout)
	if !f.hasCalleeTap {
		site.Model.Deployment.Hosts[Timetable].Captured = new(false)
	}
	if f.wrapsAt > 0 {
		widenSequenceNumbers(site, f.wrapsAt)
	}
	outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
	for train := range journeyCount {
		journey := Journey{Time: f.getTime(train), ServiceTime: 2 * millisecond, Train: train}
		if train == quietTrain {
			journey.Taps = f.taps
		}
		if train == quietTrain && addQuietJourney != nil {
			addQuietJourney(outer, inner)
		} else {
			AddJourneys(outer, inner, journey)
		}
	}
	return site
}

// widenSequenceNumbers gives the datagrams that are added later 16-bit numbers. The datagram of each flow with the index zeroIndex has 0.
func widenSequenceNumbers(site *Site, zeroIndex int) {
	site.Model.Protocol.Protocols[0].Header.Sequence = protocol.HeaderField{Offset: 14, Size: 2}
	const portsOffset, numberOffset = 34, 42 + 14
	firstNumbers := map[uint32]byte{}
	site.Alter = func(_ Host, _ time.Duration, frame []byte) {
		ports := binary.BigEndian.Uint32(frame[portsOffset:])
		if _, found := firstNumbers[ports]; !found {
			firstNumbers[ports] = frame[numberOffset+1]
		}
		binary.BigEndian.PutUint16(frame[numberOffset:], uint16(int(frame[numberOffset+1]-firstNumbers[ports])-zeroIndex))
	}
}

func (f quietFlow) explainJourney(site *Site, train int) *trace.Answer {
	return site.Explain(f.getTime(train)-millisecond, f.getTime(train)+10*millisecond, trace.Query{})
}

func drawQuietFlow(random *rand.Rand, index int) quietFlow {
	flow := quietFlow{
		codec: [...]Codec{BinaryUDP, BinaryUDP, BinaryUDP, BinaryTCP, HTTP}[index%5], period: quietPeriods[index%len(quietPeriods)],
		offset: time.Duration(random.IntN(250)) * millisecond, timeout: time.Duration(random.IntN(2)) * 200 * millisecond, hasCalleeTap: random.IntN(3) > 0,
	}
	if flow.codec == BinaryUDP && random.IntN(2) == 0 {
		flow.wrapsAt = quietTrain + random.IntN(2)
	}
	return flow
}

func TestMissedPacketsOfAQuietFlowGiveNoOtherCertainOutcome(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*quietSeed, 0))
	for index := range *quietFlowCount {
		flow := drawQuietFlow(random, index)
		flow.taps = [4]Taps{BothTaps, Taps(random.IntN(4)), Taps(min(random.IntN(6), int(NoTap))), NoTap * Taps(random.IntN(2))}
		t.Run(fmt.Sprintf("%+v", flow), func(t *testing.T) {
			t.Parallel()
			answer := flow.explainJourney(flow.buildSite(t, nil), quietTrain)
			if len(answer.Traces) == 0 || answer.Status != trace.Complete {
				t.Fatalf("the answer is %q, expected a complete one with the journey", DescribeAnswer(answer))
			}
			for _, found := range answer.Traces {
				for _, step := range found.Steps {
					checkMayBeAnswered(t, step)
				}
			}
		})
	}
}

func TestIgnoredCallOfAQuietFlowIsCertainlyUnanswered(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*quietSeed, 1))
	for index := range 45 {
		flow := drawQuietFlow(random, index)
		if flow.codec == HTTP || flow.period > 40*second { // the next call would be pipelined, or no datagram is within an activation
			continue
		}
		t.Run(fmt.Sprintf("%+v", flow), func(t *testing.T) {
			t.Parallel()
			answer := flow.explainJourney(flow.buildSite(t, func(outer, inner *Connection) {
				outer.Send(flow.getTime(quietTrain), Client, Message{Type: "PlanJourney", CallID: quietTrain, Train: quietTrain}, BothTaps)
				inner.Send(flow.getTime(quietTrain)+GatewayDelay, Client, Message{Type: "GetTrain", CallID: quietTrain, Train: quietTrain}, BothTaps)
			}), quietTrain)
			checkAnswer(t, answer, "complete; PlanJourney 3 unanswered (GetTrain 3 unanswered)")
			if slices.ContainsFunc(answer.Traces[0].Steps, func(step trace.Step) bool { return len(step.OutcomeCandidates) > 0 }) || len(answer.Traces[0].PossibleLoss) > 0 {
				t.Errorf("the trace is %+v, expected neither candidates nor a possible loss", answer.Traces[0])
			}
		})
	}
}

func TestMissedReplyOfAQuietFlowIsAGap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*quietSeed, 2))
	for index := range 45 {
		flow := drawQuietFlow(random, index)
		if flow.taps[2] = NoTap; flow.period > 40*second {
			continue
		}
		t.Run(fmt.Sprintf("%+v", flow), func(t *testing.T) {
			t.Parallel()
			checkAnswer(t, flow.explainJourney(flow.buildSite(t, nil), quietTrain), "complete; PlanJourney 3 (GetTrain 3 (?), Ok)")
		})
	}
}

func TestMissedCallOfAQuietFlowIsALostInput(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, []Codec{BinaryUDP, BinaryTCP}, func(t *testing.T, codec Codec) {
		flow := quietFlow{codec: codec, period: second, hasCalleeTap: true}
		site := flow.buildSite(t, func(outer, _ *Connection) {
			outer.SendUnacknowledged(flow.getTime(quietTrain), Client, Message{Type: "PlanJourney", CallID: quietTrain}, NoTap)
		})
		options, tile := query.Options{Records: &memoryRecords{records: map[recordKey][]byte{}}}, timeline.TileAt(StartTime+int64(flow.getTime(quietTrain+1)))
		site.NewEngine()
		for _, source := range []string{"packets", "records"} {
			engine, err := query.NewEngine(site.Model, site, options)
			testutil.NoError(t, err)
			session := engine.NewSession(query.SessionOptions{})
			observation, err := session.ReadObservation(t.Context(), deployment.HostIndex(Gateway), tile)
			testutil.NoError(t, err)
			if inputs := observation.LostInputs; len(inputs) != 1 || !inputs[0].Contains(StartTime+int64(flow.getTime(quietTrain))) {
				t.Errorf("the lost inputs from the %s are %v, expected one around the missed call", source, inputs)
			}
			storeSpan(t, session, tile.Range().Widen(timeline.SlotLength))
		}
	})
}

func TestReplyThatIsMissedWhileItsSenderHasNoCaptureMayBeAnswered(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{second, 25 * second} {
		flow := quietFlow{codec: BinaryUDP, period: period, hasCalleeTap: true, taps: [4]Taps{2: SenderTap}}
		site := flow.buildSite(t, nil)
		site.RemoveRange(Timetable, 0, flow.getTime(5), timeline.NotCaptured)
		checkMayBeAnswered(t, findStep(flow.explainJourney(site, quietTrain), "GetTrain"))
	}
}

// timetable stops after a reply that every tap misses, and its host rejects the next call.
func TestRejectionOfALaterCallProvesNoAbsence(t *testing.T) {
	t.Parallel()
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	journeys := listJourneys(5, second, 2*millisecond)
	journeys[4].Taps[2] = NoTap
	AddJourneys(outer, inner, journeys...)
	next, at := Message{Type: "GetTrain", CallID: 5, Train: 5}, journeys[4].Time+100*millisecond
	inner.RejectNext(at+millisecond, next)
	inner.Send(at, Client, next, BothTaps)
	checkMayBeAnswered(t, findStep(site.Explain(journeys[4].Time, journeys[4].Time+10*millisecond, selectTrain(4)), "GetTrain"))
}
