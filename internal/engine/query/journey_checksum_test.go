package query_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	. "kilntrace/internal/sim/journeytest"
)

func TestChecksumIdentifiesTheCorruptCopyWithoutTheSendersTap(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, delay := range []time.Duration{25 * millisecond, 310 * millisecond, second, 3 * second} {
			for _, corruptTime := range []time.Duration{50 * second, 50*second + delay} {
				for _, isSenderCaptured := range []bool{false, true} {
					site := NewSite(t, codec, 2*millisecond, 100*second)
					site.Model.Deployment.Hosts[Gateway].Captured, site.Offsets[Gateway] = &isSenderCaptured, 1500*millisecond
					site.Alter = func(host Host, at time.Duration, frame []byte) {
						if SetChecksum(frame); at == corruptTime+Transit {
							corruptTrain(host, at, frame)
						}
					}
					inner, call := site.Connect(45*second, Timetable), Message{Type: "GetTrain", CallID: 1, Train: 110}
					inner.Transmit(50*second, Client, call, BothTaps)
					inner.Send(50*second+delay, Client, call, BothTaps)
					inner.Send(50*second+delay+2*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
					filters := selectTrain(110)
					filters.Host = Timetable.String()
					checkAnswer(t, explainWithDeltas(t, site, 50*second, 54*second, filters), "complete; GetTrain 110 (Ok)")
				}
			}
		}
	})
}

func TestLateCorruptCopyReplacesNoSegmentIfEveryChecksumIsInvalid(t *testing.T) {
	const checksumOffset = 50
	site := NewSite(t, HTTP, 2*millisecond, 100*second)
	site.Model.Deployment.Hosts[Gateway].Captured = new(false)
	site.Alter = func(host Host, at time.Duration, frame []byte) {
		if frame[checksumOffset] = 1; at == 51*second+Transit {
			corruptTrain(host, at, frame)
		}
	}
	inner, call := site.Connect(45*second, Timetable), Message{Type: "GetTrain", Train: 110}
	inner.Transmit(50*second, Client, call, BothTaps)
	inner.Send(51*second, Client, call, BothTaps)
	inner.Send(51002*millisecond, Server, Message{Type: "Ok"}, BothTaps)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, selectTrain(110)), "complete; GetTrain 110 (Ok)")
}

func TestIntactFailuresWithUnsetChecksumsAreNotCorrupt(t *testing.T) {
	const checksumOffset = 40
	site := NewSite(t, BinaryUDP, 2*millisecond, 100*second)
	random := rand.New(rand.NewPCG(1, 2))
	site.Alter = func(host Host, _ time.Duration, frame []byte) {
		if host == Gateway {
			binary.BigEndian.PutUint16(frame[checksumOffset:], uint16(random.Uint32()))
		}
	}
	inner := site.Connect(45*second, Timetable)
	for index := range 4000 {
		taps := [...]Taps{BothTaps, SenderTap}[index%2]
		inner.Send(50*second+time.Duration(index)*millisecond, Client, Message{Type: "Alarm", Train: random.IntN(1 << 15)}, taps)
	}
	if answer := site.Explain(50*second, 54*second, failures); len(answer.Missing) > 0 {
		t.Errorf("the missing ranges are %v, expected none", answer.Missing)
	}
}
