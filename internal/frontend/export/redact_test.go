package export

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// translatedSource adds 10,000 to the service ports of each tap's peers, as the published ports of containers do.
type translatedSource struct {
	capture.Source
	site *deployment.Deployment
}

func (s translatedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	const portsOffset = 34
	window, err := s.Source.ReadWindow(ctx, host, span)
	if err != nil {
		return window, err
	}
	frames, err := window.ReadFrames()
	frames = slices.Clone(frames)
	for index := range frames {
		var parsed packet.Packet
		if !new(packet.Parser).Parse(&frames[index], &parsed) {
			continue
		}
		frames[index].Data = slices.Clone(frames[index].Data)
		for side, endpoint := range []netip.AddrPort{parsed.Source, parsed.Destination} {
			if owner, found := s.site.FindHostByAddress(endpoint.Addr()); found && s.site.Hosts[owner].Name != host && endpoint.Port()/1000 == 7 {
				binary.BigEndian.PutUint16(frames[index].Data[portsOffset+2*side:], endpoint.Port()+10_000)
			}
		}
	}
	window.Frames = packet.Frames(frames)
	return window, err
}

func TestBundleOfTranslatedPortsHasTheAnswerOfExplain(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 10, HostRate: 800, Seed: 41, QueryCount: 1, ProfileMessages: 10_000})
	source := translatedSource{w.Captures, w.Model.Deployment}
	queries := []trace.Query{{Start: tracetest.Start + 3e9, End: tracetest.Start + 3.05e9, Component: "lamp-driver-01"}}
	expected, err := explainQueries(t.Context(), w.Model, source, queries)
	testutil.NoError(t, err)
	result, err := Verify(t.Context(), exportBytes(t, "bundle", &Subject{Model: w.Model, Source: source, Queries: queries, Answers: slices.Clone(expected)}), "")
	testutil.NoError(t, err)
	if expected[0].Status != trace.Partial || !bytes.Equal(result.Answers[0].AppendJSON(nil), expected[0].AppendJSON(nil)) {
		t.Errorf("the bundle lacks %v, and explain %v", result.Answers[0].Missing, expected[0].Missing)
	}
}

func TestRedactionOmitsAnotherConnectionFromADescribedClientPort(t *testing.T) {
	const portsOffset, otherPort = 34, 5432
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 200, Seed: 41, QueryCount: 1, ProfileMessages: 10_000})
	hosts := w.Captures.Hosts()
	window, err := w.Captures.ReadWindow(t.Context(), hosts[0], timeline.Range{Start: int64(tracetest.Start + 2e9), End: int64(tracetest.Start + 3e9)})
	testutil.NoError(t, err)
	frames, err := window.ReadFrames()
	testutil.NoError(t, err)
	described := frames[slices.IndexFunc(frames, func(frame capture.Packet) bool {
		var parsed packet.Packet
		return new(packet.Parser).Parse(&frame, &parsed) && parsed.Protocol == packet.TCP && parsed.Destination.Port()/1000 == 7
	})]
	other := described
	other.Data = slices.Clone(other.Data)
	binary.BigEndian.PutUint16(other.Data[portsOffset+2:], otherPort)
	captures := snapshot{hosts[0]: {frames: []capture.Packet{described, other}}, hosts[1]: {frames: []capture.Packet{described, other}}}
	kept := removeUndescribedFrames(captures, w.Model.Protocol, map[string]bool{hosts[1]: true})[hosts[0]].frames
	if len(kept) != 1 || !bytes.Equal(kept[0].Data, described.Data) {
		t.Errorf("the understood host keeps %d frames, expected only the described one", len(kept))
	}
}
