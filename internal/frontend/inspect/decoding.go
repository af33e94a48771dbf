package inspect

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

const (
	// decodingDelay is how far the capture is read beyond a tile before that is decoded.
	decodingDelay = int64(17 * time.Second)
	// retention is how long decoded tiles remain available as the history of later ones.
	retention = int64(70 * time.Second)
)

// The type names of the messages that have none in the description.
const (
	undescribedType = "(undescribed)"
	incompleteType  = "(incomplete)"
)

// DecodingReport says how much of a capture a protocol description decodes.
type DecodingReport struct {
	PacketCount        int            `json:"packets"` // on a described port
	DuplicateCount     int            `json:"duplicate_datagrams"`
	UndecodedByteCount int            `json:"undecoded_bytes"` // payload of those packets outside every message
	HoleCount          int            `json:"holes"`           // that can hold whole messages
	UnitCounts         map[string]int `json:"units"`           // see decode.Tap.UnitCounts
	SignalCounts       map[string]int `json:"signals"`
	TypeCounts         map[string]int `json:"types"`
	Messages           []Message      `json:"messages,omitempty"`
}

// Message is one decoded message.
type Message struct {
	Time trace.Time `json:"time"`
	trace.Wire
	Kind   string         `json:"kind"`
	Type   string         `json:"type"`
	CallID uint64         `json:"call_id,string"` // equal for a call and its reply
	Size   uint32         `json:"size"`
	Fields map[string]any `json:"fields,omitempty"`
}

// streamDecoder decodes frames that arrive in about time order, in bounded memory.
type streamDecoder struct {
	decoder      *decode.Decoder
	types        []wire.Type
	listMessages bool
	report       *DecodingReport
	pending      map[timeline.Tile]packet.Frames
	parsed       map[timeline.Tile]*flow.Packets
	err          error // the first of parsing
}

func newStreamDecoder(options Options) *streamDecoder {
	return &streamDecoder{
		decoder: decode.NewDecoder(options.Description, nil), types: options.Description.Types(), listMessages: options.ListMessages,
		report:  &DecodingReport{UnitCounts: map[string]int{}, SignalCounts: map[string]int{}, TypeCounts: map[string]int{}},
		pending: map[timeline.Tile]packet.Frames{}, parsed: map[timeline.Tile]*flow.Packets{},
	}
}

func (d *streamDecoder) addFrame(frame capture.Packet) {
	tile := timeline.TileAt(frame.Time)
	if d.pending[tile] == nil {
		d.decodeBefore(timeline.TileAt(frame.Time - decodingDelay))
		oldest := timeline.TileAt(frame.Time - retention)
		maps.DeleteFunc(d.parsed, func(tile timeline.Tile, _ *flow.Packets) bool { return tile < oldest })
	}
	frame.Data = bytes.Clone(frame.Data)
	d.pending[tile] = append(d.pending[tile], frame)
	delete(d.parsed, tile)
}

var noPackets flow.Packets

func (d *streamDecoder) readPackets(tile timeline.Tile) *flow.Packets {
	if d.parsed[tile] == nil && d.pending[tile] == nil {
		return &noPackets
	} else if d.parsed[tile] == nil {
		capture.SortPackets(d.pending[tile])
		packets, err := d.decoder.ParseWindow(deployment.UnknownHost, capture.Window{Frames: d.pending[tile]})
		d.parsed[tile] = packets
		d.err = cmp.Or(d.err, err)
	}
	return d.parsed[tile]
}

func (d *streamDecoder) decodeBefore(end timeline.Tile) {
	for _, tile := range slices.Sorted(maps.Keys(d.pending)) {
		if tile < end {
			d.addTap(d.decoder.DecodeTile(deployment.UnknownHost, tile, d.readPackets))
			delete(d.pending, tile)
		}
	}
}

func (d *streamDecoder) addTap(tap *decode.Tap) {
	d.report.PacketCount += tap.PacketCount - tap.UnrelatedPacketCount
	d.report.DuplicateCount += tap.DuplicateCount
	d.report.UndecodedByteCount += tap.UndecodedByteCount
	d.report.HoleCount += len(tap.Holes)
	for description, count := range tap.UnitCounts {
		d.report.UnitCounts[description] += count
	}
	for _, signal := range tap.Signals {
		d.report.SignalCounts[signal.Kind.String()]++
	}
	for i := range tap.Events {
		d.report.TypeCounts[d.getTypeName(&tap.Events[i])]++
		if d.listMessages {
			d.report.Messages = append(d.report.Messages, d.describeEvent(&tap.Events[i]))
		}
	}
}

func (d *streamDecoder) getTypeName(event *wire.Event) string {
	switch {
	case event.Origin == wire.Lost:
		return incompleteType
	case event.Type == wire.UnknownType:
		return undescribedType
	}
	return d.types[event.Type].Name
}

func (d *streamDecoder) describeEvent(event *wire.Event) Message {
	message := Message{
		Time: trace.Time(event.Time), Wire: *trace.NewWire(event.ID), Kind: event.Kind.String(), Type: d.getTypeName(event),
		CallID: event.CallID, Size: event.Size, Fields: map[string]any{},
	}
	for i, value := range event.Fields {
		if field := &d.types[event.Type].Fields[i]; value.Present {
			message.Fields[field.Name] = field.FormatValue(value)
		}
	}
	return message
}

func (d *streamDecoder) buildReport() *DecodingReport {
	d.decodeBefore(math.MaxInt64)
	return d.report
}
