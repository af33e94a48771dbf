package flow

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/varint"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// AppendBinary encodes the captured connections, the runs and the coverage of p, for transfer between collectors.
// Integers are unsigned varints, and byte strings and lists start with their length.
func (p *Packets) AppendBinary(data []byte) ([]byte, error) {
	data = appendIntegers(slices.Grow(data, p.estimateEncodedSize()), int64(len(p.Missing)))
	for _, missing := range p.Missing {
		data = appendByteString(appendByteString(data, []byte(missing.Host)), []byte(missing.Reason))
		data = appendByteString(data, []byte(missing.Detail))
		data = appendIntegers(data, missing.Start, missing.End)
	}
	data = appendIntegers(data, int64(len(p.Connections)))
	for i := range p.Connections {
		connection := &p.Connections[i]
		data = appendIntegers(appendFlow(data, connection.Flow), int64(connection.Peer), int64(connection.Protocol),
			int64(connection.SequenceUnit), encodeBoolean(connection.IsMulticast), int64(len(connection.Rejections)))
		for _, rejection := range connection.Rejections {
			data = appendIntegers(data, rejection.Time, int64(rejection.Sequence), int64(rejection.Direction))
		}
		data = appendSegments(appendSegments(data, connection.Segments[Inbound]), connection.Segments[Outbound])
		data = connection.appendPayloads(data)
	}
	data = appendIntegers(data, int64(len(p.Runs)))
	previous := &Run{}
	for i := range p.Runs {
		run := &p.Runs[i]
		isNewFlow := run.Flow != previous.Flow
		if data = appendIntegers(data, int64(run.Direction)<<1|encodeBoolean(isNewFlow)); isNewFlow {
			data = appendFlow(data, run.Flow)
		}
		data = appendIntegers(data, run.FirstTime^previous.LastTime, run.LastTime-run.FirstTime, int64(run.Start-previous.End),
			int64(run.End-run.Start), int64(run.Digest))
		previous = run
	}
	return data, nil
}

func appendFlow(data []byte, tuple wire.Flow) []byte {
	for _, endpoint := range [...]wire.Endpoint{tuple.Source, tuple.Destination} {
		address := endpoint.Addr()
		octets := address.As16()
		data = appendIntegers(appendByteString(data, octets[len(octets)-address.BitLen()/8:]), int64(endpoint.Port()))
	}
	return appendIntegers(data, int64(tuple.Transport))
}

// estimateEncodedSize returns a little more than the usual length of the result of AppendBinary.
func (p *Packets) estimateEncodedSize() (size int) {
	const connectionSize, segmentSize, runSize = 48, 12, 32
	for i := range p.Connections {
		connection := &p.Connections[i]
		size += connectionSize + connection.payloadSize + segmentSize*(len(connection.Segments[Inbound])+len(connection.Segments[Outbound]))
	}
	return size + runSize*len(p.Runs)
}

// appendSegments encodes the fields of each segment as their differences from those of the one before.
func appendSegments(data []byte, segments []Segment) []byte {
	data = appendIntegers(data, int64(len(segments)))
	previous := &Segment{}
	for i := range segments {
		s := &segments[i]
		data = appendIntegers(data, s.Time-previous.Time, int64(s.Sequence-previous.GetEnd()), int64(s.Length),
			int64(s.Acknowledgement-previous.Acknowledgement), int64(s.Flags)<<1|encodeBoolean(s.HasZeroWindow),
			int64(bits.RotateLeft32(s.sizeAndNetwork, -8)))
		previous = s
	}
	return data
}

func appendIntegers(data []byte, values ...int64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, uint64(value))
	}
	return data
}

func encodeBoolean(value bool) int64 {
	if value {
		return 1
	}
	return 0
}

func appendByteString(data, value []byte) []byte {
	return append(appendIntegers(data, int64(len(value))), value...)
}

// DecodeBinary decodes the output of AppendBinary. The payloads of p alias data.
func (p *Packets) DecodeBinary(data []byte) error {
	r := &packetsReader{varint.NewReader(data)}
	missing := readList(r, func() timeline.Missing {
		host, reason := string(r.readByteString()), timeline.Reason(r.readByteString())
		detail := string(r.readByteString())
		return timeline.Missing{
			Host:   host,
			Reason: reason,
			Detail: detail,
			Range:  timeline.Range{Start: r.readInteger(), End: r.readInteger()},
		}
	})
	connections := readList(r, r.readConnection)
	runs := r.readRuns()
	if !r.IsConsumed() {
		return fmt.Errorf("%d bytes are not an encoding of flow.Packets; decoding ended at offset %d, connection %d",
			len(data), r.Offset(), len(connections))
	}
	*p = Packets{Connections: connections, Runs: runs, Missing: missing, index: indexConnections(connections)}
	return nil
}

// packetsReader consumes the output of AppendBinary.
type packetsReader struct{ varint.Reader }

func (r *packetsReader) readInteger() int64     { return int64(r.ReadUnsigned()) }
func (r *packetsReader) readByteString() []byte { return r.ReadBytes(int(r.readInteger())) }

func readList[T any](r *packetsReader, readElement func() T) (list []T) {
	const minEncodedSize, maxReservedCount = 3, 64
	count := r.CheckCount(r.readInteger(), minEncodedSize)
	for list = slices.Grow(list, min(count, maxReservedCount)); count > 0 && !r.HasFailed(); count-- {
		list = append(list, readElement())
	}
	return list
}

func (r *packetsReader) readEndpoint() wire.Endpoint {
	address, _ := netip.AddrFromSlice(r.readByteString())
	return wire.NewEndpoint(netip.AddrPortFrom(address, uint16(r.readInteger())))
}

func (r *packetsReader) readFlow() wire.Flow {
	return wire.Flow{Source: r.readEndpoint(), Destination: r.readEndpoint(), Transport: wire.Transport(r.readInteger())}
}

func (r *packetsReader) readRuns() []Run {
	var run Run // each field is relative to the previous run
	return readList(r, func() Run {
		flags := r.readInteger()
		if run.Direction = Direction(flags >> 1 & 1); flags&1 != 0 {
			run.Flow = r.readFlow()
		}
		run.FirstTime = run.LastTime ^ r.readInteger()
		run.LastTime = run.FirstTime + r.readInteger()
		run.Start = run.End + uint32(r.readInteger())
		run.End, run.Digest = run.Start+uint32(r.readInteger()), uint32(r.readInteger())
		return run
	})
}

func (r *packetsReader) readConnection() Connection {
	connection := Connection{
		Flow: r.readFlow(),
		Peer: deployment.HostIndex(r.readInteger()), Protocol: int32(r.readInteger()), SequenceUnit: uint32(r.readInteger()),
		IsMulticast: r.readInteger() != 0,
	}
	connection.Rejections = readList(r, func() Rejection {
		return Rejection{r.readInteger(), uint32(r.readInteger()), Direction(r.readInteger() & 1)}
	})
	for direction := range DirectionCount {
		connection.Segments[direction] = r.readSegments(&connection.payloadSize)
	}
	connection.payloads = slices.Clip(r.ReadBytes(connection.payloadSize))
	connection.UpdateSummary()
	return connection
}

// readSegments is the inverse of appendSegments. Their payloads follow the payloadSize bytes, which it increases.
func (r *packetsReader) readSegments(payloadSize *int) []Segment {
	const minEncodedSize = 6
	segments := make([]Segment, r.CheckCount(r.readInteger(), minEncodedSize))
	previous := &Segment{}
	for i := range segments {
		s := &segments[i]
		s.Time = previous.Time + r.readInteger()
		s.Sequence = previous.GetEnd() + uint32(r.readInteger())
		s.Length = uint32(r.readInteger())
		s.Acknowledgement = previous.Acknowledgement + uint32(r.readInteger())
		flags := r.readInteger()
		s.Flags, s.HasZeroWindow = packet.Flags(flags>>1), flags&1 != 0
		s.payloadStart = uint32(*payloadSize)
		s.sizeAndNetwork = bits.RotateLeft32(uint32(r.readInteger()), 8)
		*payloadSize += int(s.getPayloadSize())
		previous = s
	}
	return segments
}
