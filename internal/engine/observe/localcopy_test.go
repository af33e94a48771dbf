package observe_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

func TestRequestOnBothSidesOfAContainersTranslationIsOneTrace(t *testing.T) {
	t.Parallel()
	// The second time puts the end of a tile between the two copies of the request.
	for _, at := range []time.Duration{50_100 * time.Millisecond, 50_250*time.Millisecond - journeytest.Transit - time.Microsecond} {
		site := journeytest.NewEditedSite(t, journeytest.HTTP, 2*time.Millisecond, 100*time.Second,
			strings.NewReplacer(`["198.51.100.2"]`, `["198.51.100.2", "203.0.113.2"]`))
		var copies []packet.Frame
		site.Alter = func(host journeytest.Host, at time.Duration, frame []byte) {
			if host == journeytest.Gateway && bytes.Contains(frame[sourceOffset:portsOffset], []byte{198, 51, 100, 1}) {
				data := bytes.Replace(frame, []byte{198, 51, 100, 2}, []byte{203, 0, 113, 2}, 1)
				copies = append(copies, packet.Frame{Time: journeytest.StartTime + int64(at+2*time.Microsecond), Data: data, LinkType: packet.LinkEthernet})
			}
		}
		outer, inner := site.Connect(45*time.Second, journeytest.Gateway), site.Connect(45*time.Second, journeytest.Timetable)
		journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: at, ServiceTime: 2 * time.Millisecond, Train: 1})
		site.AddFrames(journeytest.Gateway, copies...)
		if answer := site.Explain(50*time.Second, 51*time.Second, trace.Query{}); len(answer.Traces) != 1 || len(answer.Missing) > 0 {
			t.Errorf("the answer is %s, expected one trace", journeytest.DescribeAnswer(answer))
		}
	}
}

func TestMissesAtBothTapsOfEqualDatagramsAreNoBitError(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryUDP, 2*time.Millisecond, 100*time.Second)
	connection := site.Connect(0, journeytest.Timetable)
	for index := range 100 {
		taps := map[int]journeytest.Taps{50: journeytest.SenderTap, 51: journeytest.ReceiverTap}[index]
		connection.Send(50_100*time.Millisecond+time.Duration(index)*200*time.Microsecond, journeytest.Client, journeytest.Message{Type: "Alarm"}, taps)
	}
	if answer := site.Explain(50*time.Second, 51*time.Second, trace.Query{}); len(answer.Missing) > 0 {
		t.Errorf("the answer lacks %+v", answer.Missing)
	}
}
