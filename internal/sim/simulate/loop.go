package simulate

import (
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/loop"
)

// loopMargin separates the last packet of an iteration from the next iteration. It exceeds any clock's drift.
const loopMargin = 20 * time.Millisecond

// loopCounters numbers the counters of a run: the sequence of each flow, and the call id of each pair.
type loopCounters struct {
	strides        []uint32
	callCounters   map[[2]int]uint32 // by caller and callee
	lastPacketTime int64
}

func (c *loopCounters) addCounter() uint32 {
	c.strides = append(c.strides, 0)
	return uint32(len(c.strides) - 1)
}

func (c *loopCounters) countCall(call *app.Message) {
	pair := [2]int{call.From, call.To}
	if _, found := c.callCounters[pair]; !found {
		c.callCounters[pair] = c.addCounter()
	}
	c.strides[c.callCounters[pair]]++
}

// listFields returns the counters in the frame of p.
func (c *loopCounters) listFields(p *packet) (fields []loop.Field) {
	payloadOffset := loop.UDPPayloadOffset
	if p.flow.Transport == app.TCP {
		payloadOffset = loop.TCPPayloadOffset
		fields = append(fields,
			loop.Field{Counter: p.flow.counter, Value: p.sequence, Offset: loop.TCPSequenceOffset, Size: 4},
			loop.Field{Counter: p.flow.reverseCounter, Value: p.acknowledgment, Offset: loop.TCPAcknowledgmentOffset, Size: 4})
	}
	for _, held := range p.contents {
		step, protocol := held.step, held.step.Type.Protocol
		addField := func(counter, value uint32, offset, size int) {
			field := loop.Field{Counter: counter, Value: value, Size: uint8(size), LittleEndian: protocol.LittleEndian}
			field = field.Clip(payloadOffset+held.offset+offset, payloadOffset, payloadOffset+len(p.payload))
			if field.Size > 0 {
				fields = append(fields, field)
			}
		}
		addField(p.flow.counter, step.Sequence, protocol.GetSequenceOffset(), protocol.SequenceSize)
		switch step.Type.Kind {
		case app.KindCall:
			addField(c.callCounters[[2]int{step.From, step.To}], uint32(step.CallID), app.CallIDOffset, protocol.CallIDSize)
		case app.KindReply:
			addField(c.callCounters[[2]int{step.To, step.From}], uint32(step.CallID), app.CallIDOffset, protocol.CallIDSize)
		}
	}
	return fields
}

// saveManifest sets the stride of each flow, and completes the loop directory.
func (s *simulator) saveManifest() error {
	for _, flow := range s.network.flows {
		flow.Stride = flow.nextSequence - flow.firstSequence
		s.loop.strides[flow.counter] = flow.Stride
	}
	length := time.Duration(max(s.loop.lastPacketTime, s.Span.End) - s.Span.Start)
	manifest := loop.Manifest{
		Start:        s.Span.Start,
		Period:       (length + loopMargin).Round(time.Millisecond),
		MessageCount: s.counters.allMessages,
		Strides:      s.loop.strides,
	}
	for _, host := range s.system.Hosts[:s.system.CountCapturedHosts()] {
		manifest.Hosts = append(manifest.Hosts, host.Name)
	}
	return manifest.Save(s.CaptureDirectory)
}
