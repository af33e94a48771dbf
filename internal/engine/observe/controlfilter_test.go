package observe_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

const ipLengthOffset = etherTypeOffset + 4

// addTCPOptions inserts four no-operation options into a TCP frame of the simulator.
func addTCPOptions(frame *packet.Frame) bool {
	if frame.Data[protocolOffset] == byte(packet.TCP) {
		frame.Data = slices.Insert(frame.Data, portsOffset+packet.TCPHeaderSize, 1, 1, 1, 1)
		frame.Length += 4
		binary.BigEndian.PutUint16(frame.Data[ipLengthOffset:], binary.BigEndian.Uint16(frame.Data[ipLengthOffset:])+4)
		frame.Data[portsOffset+12] += 1 << 4
	}
	return true
}

func hasPayload(frame *packet.Frame) bool {
	var parsed packet.Packet
	return new(packet.Parser).Parse(frame, &parsed) && len(parsed.Payload) > 0
}

func simulateQuietSite(t *testing.T) *workloadtest.Workload {
	return workloadtest.Simulate(t, scenario.Options{
		HostCount:       6,
		HostRate:        100,
		Duration:        8 * time.Second,
		Seed:            2,
		ProfileMessages: 5000,
	})
}

func TestFilterForPayloadIsNamed(t *testing.T) {
	s := newSite(t, simulateQuietSite(t))
	s.changeFrames(addTCPOptions, s.listCapturedHosts()...)
	s.changeFrames(hasPayload, s.listCapturedHosts()...)
	span := timeline.Range{Start: s.coverage.Start + int64(4*time.Second), End: s.coverage.End - int64(time.Second)}
	for index, observation := range s.observeHosts(span)[0] {
		if !hasCause(observation.TapMissing, "keeps SYN") {
			t.Errorf("tile %d lacks %+v, expected the filter as a cause", index, observation.TapMissing)
		}
	}
	checkDeltas(t, s.model, s, span)
}

func TestGeneratedCaptureWithoutControlPacketsIsUnderstood(t *testing.T) {
	s := newSite(t, simulateQuietSite(t))
	s.changeFrames(hasPayload, s.listCapturedHosts()...)
	s.checkUnderstood()
}

func TestTapLossIsNoFilterForPayload(t *testing.T) {
	w := simulateQuietSite(t)
	for name, apply := range harmlessChanges {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, w)
			s.changeFrames(addTCPOptions, s.listCapturedHosts()...)
			apply(s)
			s.checkUnderstood()
		})
	}
}
