package observe_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

const httpModel = `{
	"protocol": {"protocols": [{"name": "web", "codec": "http1", "transport": "tcp", "ports": ["80"],
		"messages": [{"name": "Get", "kind": "call", "path": "/"}, {"name": "Ok", "kind": "reply", "status": ["200"]}]}]},
	"deployment": {
		"hosts": [{"name": "server", "addresses": ["198.51.100.1"]}, {"name": "client", "addresses": ["198.51.100.2"], "captured": false}],
		"components": [{"id": 1, "name": "web", "class": "Web", "host": "server", "ports": [80]},
			{"id": 2, "name": "user", "class": "User", "host": "client"}]},
	"parameters": {"max_activation": 10000000000}}`

// A response whose body is cut seconds after its header is a failure of the header's tile.
func TestSelectionAwaitsTheEndOfAnHTTPBody(t *testing.T) {
	const request, head = "GET / HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\nabc"
	s := &editableWorkload{T: t, model: &model.Model{}, frames: map[string][]packet.Frame{}}
	testutil.NoError(t, json.Unmarshal([]byte(httpModel), s.model))
	tile := timeline.TileAt(capturetest.StartTime) + 4
	addSegment := func(sender deployment.HostIndex, delay time.Duration, header layers.TCP, payload string) {
		ports := [2]layers.TCPPort{80, 40000}
		header.SrcPort = ports[sender]
		header.DstPort = ports[1-sender]
		header.ACK = true
		network := &layers.IPv4{
			Version:  4,
			Protocol: layers.IPProtocolTCP,
			SrcIP:    s.getAddress(sender).AsSlice(),
			DstIP:    s.getAddress(1 - sender).AsSlice(),
		}
		frame := capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network, &header,
			gopacket.Payload(payload))
		frame.Time = tile.Range().Start + int64(delay)
		s.addFrames(0, frame)
	}
	addSegment(1, time.Millisecond, layers.TCP{}, request)
	addSegment(0, 2*time.Millisecond, layers.TCP{Ack: uint32(len(request))}, head)
	addSegment(0, 4*time.Second, layers.TCP{Seq: uint32(len(head)), Ack: uint32(len(request)), FIN: true}, "")
	observer := observe.NewObserver(s.model)
	final := requireValue(observer.ReadObservation(observe.NewMemoryStore(t.Context(), observer, s), 0, tile))(t)
	if !slices.ContainsFunc(final.Events, func(event wire.Event) bool { return event.Failure }) {
		t.Fatalf("the events %+v have no failure", final.Events)
	}
	source := s.maskTiles(func(_ string, other timeline.Tile) bool { return other >= tile+12 })
	early := requireValue(observer.ReadObservation(observe.NewMemoryStore(t.Context(), observer, source), 0, tile))(t)
	if len(early.Awaited) == 0 {
		t.Errorf("before the end of the body, the tile awaits nothing and lacks %+v", early.Missing)
	}
}
