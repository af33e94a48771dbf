package decode_test

import (
	"cmp"
	"flag"
	"slices"
	"testing"
	"time"
	"unsafe"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var workloadFlag = flag.String("workload", "", "workload `directory` for BenchmarkStages (default: simulate one)")

// sampleHostCount is the largest number of hosts whose tiles a benchmark reads.
const sampleHostCount = 40

// sampleTile holds the input of every stage for one tile of one host.
type sampleTile struct {
	host    deployment.HostIndex
	name    string
	tile    timeline.Tile
	stored  api.EncodedWindow
	read    flow.PacketReader
	packets *flow.Packets
}

func readSampleTiles(b testing.TB, w *workloadtest.Workload, decoder *decode.Decoder) (samples []sampleTile) {
	hosts := w.Model.Deployment.Hosts
	empty := &flow.Packets{Missing: []timeline.Missing{{Range: timeline.Range{End: api.OpenEnd}, Reason: timeline.NotCaptured}}}
	for index := 0; index < len(hosts); index += (len(hosts) + sampleHostCount - 1) / sampleHostCount {
		recording, err := w.Captures.Recording(hosts[index].Name)
		testutil.NoError(b, err)
		parsed := map[timeline.Tile]*flow.Packets{}
		sample := sampleTile{host: deployment.HostIndex(index), name: hosts[index].Name}
		sample.read = func(tile timeline.Tile) *flow.Packets { return cmp.Or(parsed[tile], empty) }
		for span := range recording.SplitBusyRanges(timeline.Range{End: api.OpenEnd}) {
			window, err := recording.ReadWindow(b.Context(), sample.name, span)
			testutil.NoError(b, err)
			frames := capturetest.ReadFrames(b, window.Frames)
			encoded, err := segment.Encode(segment.Header{Host: sample.name, Range: span}, frames)
			testutil.NoError(b, err)
			sample.tile = timeline.TileAt(span.Start)
			sample.stored = api.EncodedWindow{Pieces: []api.Piece{{Range: span}}, Segments: [][]byte{encoded}}
			sample.packets, err = decoder.ParseWindow(sample.host, window)
			testutil.NoError(b, err)
			parsed[sample.tile] = sample.packets
			samples = append(samples, sample)
		}
	}
	return samples
}

// BenchmarkStages times each step from a capture file or a stored segment to events.
func BenchmarkStages(b *testing.B) {
	w := workloadtest.OpenOrSimulate(b, *workloadFlag, scenario.Options{HostCount: sampleHostCount, Seed: 1})
	decoder := decode.NewDecoder(w.Model.Protocol, w.Model.Deployment)
	samples := readSampleTiles(b, w, decoder)
	// runStage returns the size of its result in bytes.
	measureStage := func(name string, runStage func(*sampleTile) (int, error)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var packetCount, resultSize int
			fastest := slices.Repeat([]time.Duration{time.Hour}, len(samples))
			for b.Loop() {
				packetCount, resultSize = 0, 0
				for index := range samples {
					start := time.Now()
					size, err := runStage(&samples[index])
					fastest[index] = min(fastest[index], time.Since(start))
					if err != nil {
						b.Fatal(err)
					}
					packetCount, resultSize = packetCount+samples[index].packets.PacketCount, resultSize+size
				}
			}
			capturetest.ReportPacketRate(b, packetCount)
			b.ReportMetric(float64(resultSize)/float64(packetCount), "result-B/packet")
			// The sum of each tile's fastest time varies little on a busy machine, but leaves out garbage collection.
			var total time.Duration
			for _, duration := range fastest {
				total += duration
			}
			b.ReportMetric(float64(total)/float64(packetCount), "fastest-ns/packet")
		})
	}
	parseWindow := func(host deployment.HostIndex, window capture.Window, readErr error) (int, error) {
		packets, err := decoder.ParseWindow(host, window)
		return packets.Size(), cmp.Or(readErr, err)
	}
	measureStage("parse-file", func(s *sampleTile) (int, error) {
		window, err := w.Captures.ReadWindow(b.Context(), s.name, s.tile.Range())
		return parseWindow(s.host, window, err)
	})
	measureStage("parse-segment", func(s *sampleTile) (int, error) {
		window, err := s.stored.Decode()
		return parseWindow(s.host, window, err)
	})
	measureStage("verify-segment", func(s *sampleTile) (int, error) { return 0, segment.Verify(s.stored.Segments[0]) })
	measureStage("decode", func(s *sampleTile) (int, error) { return decoder.DecodeTile(s.host, s.tile, s.read).Size(), nil })
	measureStage("decode-alone", func(s *sampleTile) (int, error) {
		return wire.MeasureEvents(decoder.DecodeAlone(s.host, s.tile, s.packets)), nil
	})
	// The next two stages decode packets that are still in the processor's cache.
	parseSegment := func(s *sampleTile) (*flow.Packets, error) {
		window, err := s.stored.Decode()
		packets, parseErr := decoder.ParseWindow(s.host, window)
		return packets, cmp.Or(err, parseErr)
	}
	var previous *flow.Packets
	measureStage("segment-to-events", func(s *sampleTile) (int, error) {
		packets, err := parseSegment(s)
		tap := decoder.DecodeTile(s.host, s.tile, func(tile timeline.Tile) *flow.Packets {
			switch other := s.read(tile); {
			case tile == s.tile:
				return packets
			case tile == s.tile-1 && other.PacketCount > 0:
				return previous
			default:
				return other
			}
		})
		previous = packets
		return len(tap.Events) * int(unsafe.Sizeof(wire.Event{})), err
	})
	measureStage("segment-to-events-alone", func(s *sampleTile) (int, error) {
		var events []wire.Event
		window, err := s.stored.Decode()
		visitErr := decoder.VisitWindow(s.host, window, func(packets *flow.Packets) {
			events = decoder.DecodeAlone(s.host, s.tile, packets)
		})
		return len(events) * int(unsafe.Sizeof(wire.Event{})), cmp.Or(err, visitErr)
	})
	b.Run("lookback", func(b *testing.B) { reportLookback(b, decoder, samples) })
	measureStage("find-holes", func(s *sampleTile) (int, error) {
		return (&decode.Tap{Holes: decode.FindHoles(s.tile, s.read)}).Size(), nil
	})
	measureStage("exchange", transferExchanges)
}

// transferExchanges encodes and decodes the packets of each peer of s, and returns their encoded size.
func transferExchanges(s *sampleTile) (size int, err error) {
	isTransferred := map[deployment.HostIndex]bool{}
	for index := 0; index < len(s.packets.Connections) && err == nil; index++ {
		if peer := s.packets.Connections[index].Peer; !isTransferred[peer] {
			encoded, _ := s.packets.SelectPeer(peer).AppendBinary(nil)
			isTransferred[peer] = true
			size += len(encoded)
			err = new(flow.Packets).DecodeBinary(encoded)
		}
	}
	return size, err
}

// reportLookback reports how many packets DecodeTile reads from beyond the recent tiles, which a pass in time
// order must parse again, and how many packets lie in Tap.ContextFlows.
func reportLookback(b *testing.B, decoder *decode.Decoder, samples []sampleTile) {
	const recentTileCount = 5
	var packetCount, oldPacketCount, oldTileCount, contextCount int
	for b.Loop() {
		packetCount = 0
		oldPacketCount = 0
		oldTileCount = 0
		contextCount = 0
		for _, s := range samples {
			isRead := map[timeline.Tile]bool{}
			tap := decoder.DecodeTile(s.host, s.tile, func(tile timeline.Tile) *flow.Packets {
				if tile < s.tile-recentTileCount && !isRead[tile] {
					isRead[tile] = true
					oldPacketCount += s.read(tile).PacketCount
				}
				return s.read(tile)
			})
			packetCount += s.packets.PacketCount
			oldTileCount += len(isRead)
			for _, tuple := range tap.ContextFlows {
				segments := s.packets.FindConnection(tuple).Segments
				contextCount += len(segments[flow.Inbound]) + len(segments[flow.Outbound])
			}
		}
	}
	b.ReportMetric(float64(oldPacketCount)/float64(packetCount), "old-packets/packet")
	b.ReportMetric(float64(contextCount)/float64(packetCount), "context-packets/packet")
	b.ReportMetric(float64(oldTileCount)/float64(len(samples)), "old-tiles/tile")
}
