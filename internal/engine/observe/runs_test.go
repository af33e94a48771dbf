package observe_test

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// removeSegments returns packets with only its stored runs.
func removeSegments(packets *flow.Packets) *flow.Packets {
	result := *packets
	result.Connections = slices.Clone(packets.Connections)
	for i := range result.Connections {
		result.Connections[i].Segments = [2][]flow.Segment{}
	}
	return &result
}

func TestStoredRunsGiveTheAgreementOfTheSegments(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 12, HostRate: 500, Seed: 1, ProfileMessages: 5000})
	observer, decoder := observe.NewObserver(w.Model), decode.NewDecoder(w.Model.Protocol, w.Model.Deployment)
	store, coverage := observe.NewMemoryStore(t.Context(), observer, w.Captures), getCoverage(t, w)
	hosts := newSite(t, w).listCapturedHosts()
	parseTile := func(host deployment.HostIndex, tile timeline.Tile) *flow.Packets {
		return requireValue(decoder.ParseWindow(host, requireValue(store.ReadWindow(host, tile))(t)))(t)
	}
	counts, countWithoutSegments := map[link.Agreement]int{}, 0
	for _, host := range hosts {
		for tile := timeline.TileAt(coverage.Start) + 1; tile < timeline.TileAt(coverage.End)-1; tile++ {
			var parsed, withoutRuns, withoutSegments, atPeer [3]*flow.Packets
			for i := range parsed {
				parsed[i] = parseTile(host, tile+timeline.Tile(i-1))
				withoutRuns[i], withoutSegments[i] = flow.NewPackets(parsed[i].Connections), removeSegments(parsed[i])
			}
			for index := range parsed[1].Connections {
				if stored, expected := withoutSegments[1].AppendRuns(nil, index, tile), withoutRuns[1].AppendRuns(nil, index, tile); !slices.Equal(stored, expected) {
					t.Fatalf("host %d, tile %d: the stored runs are %v, expected %v", host, tile, stored, expected)
				}
			}
			for _, peer := range hosts {
				for i := range atPeer {
					request := observe.ExchangeRequest{Host: peer, Peer: host, Tile: tile + timeline.Tile(i-1), SelectsRuns: true}
					atPeer[i] = requireValue(observer.ReadExchange(store, request))(t)
				}
				agreement := link.CompareRuns(tile, &parsed, &atPeer)
				if expected := link.CompareRuns(tile, &withoutRuns, &atPeer); agreement != expected {
					t.Fatalf("host %d, peer %d, tile %d: the agreement is %d, expected %d", host, peer, tile, agreement, expected)
				}
				if counts[agreement]++; link.CompareRuns(tile, &withoutSegments, &atPeer) == link.Agreed {
					countWithoutSegments++
				}
			}
		}
	}
	t.Logf("agreements: %v; %d without segments", counts, countWithoutSegments)
	if counts[link.Undecided] == 0 || 3*countWithoutSegments < counts[link.Agreed] {
		t.Errorf("the agreements are %v, and %d need no segment; expected undecided ones, and a third of the agreed ones", counts, countWithoutSegments)
	}
}
