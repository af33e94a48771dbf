package export

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/journeytest"
)

func TestDatagramsWithOneTimestampGetTheirOwnComments(t *testing.T) {
	site := journeytest.NewSite(t, journeytest.BinaryUDP, 2*time.Millisecond, 100*time.Second)
	connection := site.Connect(45*time.Second, journeytest.Gateway)
	for range 3 {
		connection.Send(50*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney"}, journeytest.BothTaps)
	}
	host := journeytest.Gateway.String()
	annotations := listAnnotations(site.Explain(50*time.Second, 51*time.Second, trace.Query{}))[host]
	if len(annotations) != 3 {
		t.Fatalf("%d annotations, expected 3", len(annotations))
	}
	const sequenceOffset = 15
	for _, current := range annotations {
		packets, err := selectPackets(t.Context(), site, site.Model.Protocol, host, []annotation{current})
		testutil.NoError(t, err)
		for _, exported := range packets {
			if sequence := uint64(exported.header.Payload[sequenceOffset]); (len(exported.comments) > 0) != (sequence == current.wire.Sequence) {
				t.Errorf("datagram %d has the comments %q for message %d", sequence, exported.comments, current.wire.Sequence)
			}
		}
	}
}
