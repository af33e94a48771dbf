package query_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// shiftSequences adds an offset for each direction to the TCP numbers of frame, if its connection has clientPort.
func shiftSequences(frame []byte, clientPort uint16) {
	header, shifts := frame[14+20:], [2]uint32{123_456_789, 777_777_777}
	if binary.BigEndian.Uint16(header[2:]) == clientPort {
		shifts[0], shifts[1] = shifts[1], shifts[0]
	} else if binary.BigEndian.Uint16(header) != clientPort {
		return
	}
	for index, shift := range shifts {
		binary.BigEndian.PutUint32(header[4+4*index:], binary.BigEndian.Uint32(header[4+4*index:])+shift)
	}
}

// With hasPlainConnection, a second connection of the two hosts bypasses the firewall, and shows that their clocks agree.
func TestRandomizedSequenceNumbersAreNamed(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, skew := range []time.Duration{0, 1500 * millisecond, -1500 * millisecond} {
			for _, hasPlainConnection := range []bool{false, true} {
				t.Run(fmt.Sprint(skew, hasPlainConnection), func(t *testing.T) {
					const clientPort = 50123
					site := NewSite(t, codec, 2*millisecond, 100*second)
					site.Offsets[Timetable] = skew
					site.Alter = func(host Host, _ time.Duration, frame []byte) {
						if host == Timetable {
							shiftSequences(frame, clientPort)
						}
					}
					AddJourneys(site.Connect(45*second, Gateway), site.ConnectPorts(45*second, Timetable, clientPort, 8082),
						listJourneys(100, 100*millisecond, 2*millisecond)...)
					if hasPlainConnection {
						outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
						for _, journey := range listJourneys(100, 100*millisecond, 2*millisecond) {
							journey.Time, journey.Train = journey.Time+50*millisecond, journey.Train+1000
							AddJourneys(outer, inner, journey)
						}
					}
					answer := site.Explain(50*second, 60*second, selectTrain(50))
					if answer.Status != trace.Partial {
						t.Errorf("the answer is %q, expected a partial one", DescribeAnswer(answer))
					}
					for _, missing := range answer.Missing {
						if missing.Reason != string(timeline.NotUnderstood) || !strings.Contains(missing.Detail, "sequence numbers") {
							t.Fatalf("the answer lacks %+v, expected only changed sequence numbers", missing)
						}
					}
				})
			}
		}
	})
}
