package observe

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"kilntrace/internal/engine/codec"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// An event block holds the events of an observation without its packets, as a stream of adaptive exponential Golomb codes. Each value
// is predicted from the earlier events of its flow or of its type.

// bitCoder encodes or decodes.
type bitCoder struct {
	data       []byte // has 16 bytes of padding
	position   uint   // in bits
	isDecoding bool
}

func (c *bitCoder) codeBits(value uint64, count uint) uint64 {
	if count > 56 {
		return c.codeBits(value&(1<<32-1), 32) | c.codeBits(value>>32, count-32)<<32
	}
	if !c.isDecoding && int(c.position/8)+16 > len(c.data) {
		c.data = append(c.data, make([]byte, 4096)...)
	}
	word := binary.LittleEndian.Uint64(c.data[c.position/8:])
	if c.isDecoding {
		value = word >> (c.position % 8) & (1<<count - 1)
	} else {
		binary.LittleEndian.PutUint64(c.data[c.position/8:], word|value<<(c.position%8))
	}
	c.position += count
	return value
}

// order is eight times the mean bit length of the recent values of one context.
type order uint16

func (c *bitCoder) codeNumber(context *order, value uint64) uint64 {
	low := uint(*context) / 8
	var extra uint
	if c.isDecoding {
		word := binary.LittleEndian.Uint64(c.data[c.position/8:]) >> (c.position % 8)
		if extra = uint(bits.TrailingZeros64(word)); 2*extra+low < 56 {
			count := low + max(extra, 1) - 1
			value = word>>(extra+1)&(1<<count-1) | uint64(min(extra, 1))<<count
			c.position += extra + 1 + count
			*context += order(bits.Len64(value))*2 - *context/4
			return value
		}
		for extra = 0; c.codeBits(0, 1) == 0; extra++ {
		}
	} else {
		extra = uint(bits.Len64(value >> low))
		for range extra {
			c.codeBits(0, 1)
		}
		c.codeBits(1, 1)
	}
	count := low + max(extra, 1) - 1
	value = c.codeBits(value&(1<<count-1), count) | uint64(min(extra, 1))<<count
	*context += order(bits.Len64(value))*2 - *context/4
	return value
}

func (c *bitCoder) codeSigned(context *order, value int64) int64 {
	coded := c.codeNumber(context, uint64(value<<1)^uint64(value>>63))
	return int64(coded>>1) ^ -int64(coded&1)
}

// blockStream is what many events share.
type blockStream struct {
	flow       int
	flags      int
	kind       wire.TypeIndex
	from, to   deployment.ComponentIndex
	fieldCount int
}

type streamState struct {
	template   wire.Event
	flow       *flowState
	contexts   *typeContexts
	fieldCount int
	callID     uint64
}

type flowState struct {
	flow     wire.Flow
	peer     deployment.HostIndex
	sequence uint64
}

type typeContexts struct {
	size, callID, distance order
	fields                 [4]order
	lastSize               uint32
	lastCallID             uint64
}

type blockCoder struct {
	bitCoder
	time, table, rare order
	flows             []*flowState
	streams           []streamState
	types             map[wire.TypeIndex]*typeContexts
	flowIndexes       map[wire.Flow]int
	streamIndexes     map[blockStream]int
	addresses         []wire.Endpoint
}

func (c *blockCoder) codeInteger(value int64) int64 {
	context := order(24)
	return c.codeSigned(&context, value)
}

func (c *blockCoder) codeEndpoint(endpoint *wire.Endpoint) {
	word := (*uint64)(unsafe.Pointer(endpoint)) // a prototype: IPv4 only
	index := len(c.addresses)
	for known := range c.addresses {
		if !c.isDecoding && uint32(*(*uint64)(unsafe.Pointer(&c.addresses[known]))) == uint32(*word) {
			index = known
		}
	}
	index = int(c.codeBits(uint64(index), uint(bits.Len(uint(len(c.addresses))))))
	address := *word & (1<<32 - 1)
	if index < len(c.addresses) {
		address = *(*uint64)(unsafe.Pointer(&c.addresses[index])) & (1<<32 - 1)
	} else if index > 0 {
		first := int64(*(*uint64)(unsafe.Pointer(&c.addresses[0])) & (1<<32 - 1))
		context := order(80)
		address = uint64(first + c.codeSigned(&context, int64(address)-first))
	} else {
		address = c.codeBits(address, 32)
	}
	port := c.codeBits(*word>>32&0xffff, 16)
	if c.isDecoding {
		*word = address | port<<32 | 32<<48
	}
	if index == len(c.addresses) {
		c.addresses = append(c.addresses, *endpoint)
	}
}

func (c *blockCoder) codeFlow(flow wire.Flow, peer deployment.HostIndex, sequence uint64) *flowState {
	index, found := c.flowIndexes[flow]
	if !found {
		index = len(c.flows)
	}
	if index = int(c.codeBits(uint64(index), uint(bits.Len(uint(len(c.flows)))))); index < len(c.flows) {
		return c.flows[index]
	}
	state := &flowState{flow: flow, peer: peer}
	reverse, hasReverse := c.flowIndexes[flow.Reverse()]
	if c.codeBits(uint64(convertBool(hasReverse)), 1) != 0 {
		other := c.flows[c.codeBits(uint64(reverse), uint(bits.Len(uint(len(c.flows)))))]
		state.flow, state.peer = other.flow.Reverse(), other.peer
	} else {
		c.codeEndpoint(&state.flow.Source)
		c.codeEndpoint(&state.flow.Destination)
		context := order(80)
		state.flow.Transport, state.peer = wire.Transport(c.codeInteger(int64(flow.Transport-wire.TCP)))+wire.TCP, deployment.HostIndex(c.codeSigned(&context, int64(peer)))
	}
	state.sequence = c.codeBits(sequence&(1<<32-1), 32)
	if !c.isDecoding {
		c.flowIndexes[flow] = index
	}
	c.flows = append(c.flows, state)
	return state
}

func (c *blockCoder) codeStream(event *wire.Event) *streamState {
	index := 0
	if !c.isDecoding {
		flow, found := c.flowIndexes[event.ID.Flow]
		if !found {
			flow = len(c.flows)
		}
		key := blockStream{flow, getEventFlags(event), event.Type, event.From, event.To, len(event.Fields)}
		if index, found = c.streamIndexes[key]; !found {
			index = len(c.streams)
			c.streamIndexes[key] = index
		}
	}
	if index = int(c.codeBits(uint64(index), uint(bits.Len(uint(len(c.streams)))))); index < len(c.streams) {
		return &c.streams[index]
	}
	state := streamState{flow: c.codeFlow(event.ID.Flow, event.Peer, event.ID.Sequence)}
	template := &state.template
	template.ID.Flow, template.Peer = state.flow.flow, state.flow.peer
	small, large := order(48), order(96)
	setEventFlags(template, int(c.codeNumber(&small, uint64(getEventFlags(event)))))
	template.Type = wire.TypeIndex(c.codeSigned(&small, int64(event.Type)))
	template.From = deployment.ComponentIndex(c.codeSigned(&large, int64(event.From)))
	template.To = deployment.ComponentIndex(c.codeSigned(&large, int64(event.To)))
	state.fieldCount = int(c.codeInteger(int64(len(event.Fields))))
	if state.contexts = c.types[template.Type]; state.contexts == nil {
		state.contexts = &typeContexts{fields: [4]order{64, 64, 64, 64}}
		c.types[template.Type] = state.contexts
	}
	c.streams = append(c.streams, state)
	return &c.streams[index]
}

// codeEvents encodes events, or decodes them into arena.
func (c *blockCoder) codeEvents(events []wire.Event, start int64, arena *wire.Arena) {
	var indexes map[wire.Ref]int
	if !c.isDecoding {
		indexes, c.flowIndexes, c.streamIndexes = make(map[wire.Ref]int, len(events)), map[wire.Flow]int{}, map[blockStream]int{}
	}
	c.types, c.time, c.streams = map[wire.TypeIndex]*typeContexts{}, 8*17, make([]streamState, 0, 128)
	time := start
	for index := range events {
		event := &events[index]
		stream := c.codeStream(event)
		flow, contexts := stream.flow, stream.contexts
		var distance int
		var isIrregular bool
		if c.isDecoding {
			*event = stream.template
			event.Fields = arena.AllocateValues(stream.fieldCount)
		} else {
			if indexes[event.Ref()] = index; event.Call != nil {
				if call, found := indexes[*event.Call]; found {
					distance = index - call
				}
			}
			isIrregular = event.ID.Sequence != flow.sequence || event.ID.Ordinal != 0 || event.EffectiveTime != event.Time || event.Uncertainty != 0 ||
				event.PeerTime != 0 || event.BodyDelay != 0 || event.MaxQueueDelay != 0 || event.Peer != flow.peer ||
				distance > 0 && events[index-distance].CallID != event.CallID
			for _, value := range event.Fields {
				isIrregular = isIrregular || !value.Present
			}
		}
		isIrregular = c.codeBits(uint64(convertBool(isIrregular)), 1) != 0
		time += int64(c.codeNumber(&c.time, uint64(event.Time-time)))
		contexts.lastSize += uint32(c.codeSigned(&contexts.size, int64(event.Size)-int64(contexts.lastSize)))
		if event.Kind == wire.KindReply || event.Origin == wire.Lost {
			distance = int(c.codeNumber(&contexts.distance, uint64(distance)))
		}
		callID := event.CallID
		if distance > 0 && !isIrregular {
			callID = events[index-distance].CallID
		} else {
			if stream.callID == 0 {
				stream.callID = contexts.lastCallID
			}
			stream.callID += uint64(c.codeSigned(&contexts.callID, int64(callID-stream.callID)))
			callID, contexts.lastCallID = stream.callID, stream.callID
		}
		for field := range event.Fields {
			number := c.codeNumber(&contexts.fields[field%4], event.Fields[field].Number)
			isPresent := !isIrregular || c.codeBits(uint64(convertBool(event.Fields[field].Present)), 1) != 0
			if c.isDecoding {
				event.Fields[field].Number, event.Fields[field].Present = number, isPresent
			}
		}
		if c.isDecoding {
			event.Time, event.EffectiveTime, event.Size, event.CallID, event.ID.Sequence = time, time, contexts.lastSize, callID, flow.sequence
			if distance > 0 {
				event.Call = events[index-distance].ShareRef()
			}
		}
		if distance == 0 && (event.Kind == wire.KindReply || event.Origin == wire.Lost) && c.codeBits(uint64(convertBool(event.Call != nil)), 1) != 0 {
			var call wire.Ref
			if !c.isDecoding {
				call = *event.Call
			}
			callFlow, age := c.codeFlow(call.ID.Flow, event.Peer, call.ID.Sequence), order(8*25)
			call.ID.Flow, call.ID.Sequence = callFlow.flow, callFlow.sequence+uint64(c.codeSigned(&c.rare, int64(call.ID.Sequence-callFlow.sequence)))
			call.ID.Ordinal, call.Time = uint32(c.codeNumber(new(order), uint64(call.ID.Ordinal))), time-c.codeSigned(&age, time-call.Time)
			if c.isDecoding {
				event.Call = arena.CopyRef(&call)
			}
		}
		if isIrregular {
			values := [...]int64{int64(event.ID.Sequence - flow.sequence), int64(event.ID.Ordinal), event.EffectiveTime - time, event.Uncertainty,
				event.PeerTime - time*int64(convertBool(event.Origin == wire.Recovered)), event.BodyDelay, event.MaxQueueDelay, int64(event.Peer - flow.peer)}
			for position := range values {
				values[position] = c.codeSigned(new(order), values[position])
			}
			if c.isDecoding {
				event.ID.Sequence, event.ID.Ordinal, event.EffectiveTime, event.Uncertainty = flow.sequence+uint64(values[0]), uint32(values[1]), time+values[2], values[3]
				event.PeerTime, event.BodyDelay, event.MaxQueueDelay = values[4]+time*int64(convertBool(event.Origin == wire.Recovered)), values[5], values[6]
				event.Peer = flow.peer + deployment.HostIndex(values[7])
			}
		}
		if flow.sequence = event.ID.Sequence + 1; event.ID.Flow.Transport == wire.TCP {
			flow.sequence = event.ID.Sequence + uint64(event.Size)
		}
	}
}

// eventBlock is an observation without what its outline has. A prototype: it has no text values and no resets.
type eventBlock struct {
	size           wire.ArenaSize
	changes        patch
	sendsMulticast bool
	bits           []byte
}

func (d *deltaCoder) codeEventBlock(c *codec.Coder, value *eventBlock) {
	codec.CodeInteger(c, &value.size.EventCount)
	codec.CodeInteger(c, &value.size.ValueCount)
	codec.CodeInteger(c, &value.size.ReferenceCount)
	codec.CodeSlice(c, &value.changes.possibleLoss, d.codeRange)
	c.CodeBool(&value.changes.hasMoves)
	c.CodeBool(&value.sendsMulticast)
	codec.CodeBytes(c, &value.bits)
}

// encodeEventBlock returns nil if observation has no block.
func (d *deltaCoder) encodeEventBlock(observation *wire.Observation) []byte {
	block := eventBlock{changes: patch{possibleLoss: observation.PossibleLoss, hasMoves: observation.HasMoves}, sendsMulticast: observation.SendsMulticast}
	for index := range observation.Events {
		event := &observation.Events[index]
		if block.size.AddEvent(event); event.Call != nil && event.Call.Time >= d.start && event.Call.Time < event.Time {
			block.size.ReferenceCount--
		}
	}
	if block.size.ReferenceCount += 8; block.size.HasText || len(observation.Resets) > 0 {
		return nil
	}
	coder := blockCoder{}
	coder.codeEvents(observation.Events, d.start, nil)
	block.bits = append(coder.data[:(coder.position+7)/8], make([]byte, 8)...)
	return codec.Encode(&block, d.codeEventBlock)
}

func (b *eventBlock) decodeEvents(start int64) wire.Arena {
	arena := wire.NewArena(b.size)
	arena.Events = arena.Events[:b.size.EventCount]
	coder := blockCoder{bitCoder: bitCoder{data: b.bits, isDecoding: true}}
	coder.codeEvents(arena.Events, start, &arena)
	return arena
}
