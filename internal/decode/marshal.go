package decode

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"kilntrace/internal/deployment"
	"kilntrace/internal/packet"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// MarshalBinary encodes the captured connections and the coverage of p, for transfer between collectors.
// Integers are unsigned varints, and byte strings and lists start with their length.
func (p *Packets) MarshalBinary() ([]byte, error) {
	data := appendIntegers(make([]byte, 0, p.Size()), int64(len(p.Missing)))
	for _, missing := range p.Missing {
		data = appendBytes(appendBytes(data, []byte(missing.Host)), []byte(missing.Reason))
		data = appendIntegers(data, missing.Start, missing.End)
	}
	data = appendIntegers(data, int64(len(p.Connections)))
	for i := range p.Connections {
		connection := &p.Connections[i]
		for _, endpoint := range []wire.Endpoint{connection.Flow.Source, connection.Flow.Destination} {
			data = appendIntegers(appendBytes(data, endpoint.Addr().AsSlice()), int64(endpoint.Port()))
		}
		data = appendIntegers(data, int64(connection.Flow.Transport), int64(connection.Peer), int64(connection.Protocol),
			int64(connection.SequenceUnit), int64(len(connection.Rejections)))
		for _, rejection := range connection.Rejections {
			data = appendIntegers(data, rejection.Time, int64(rejection.Direction))
		}
		data = appendBytes(data, connection.payloads)
		data = appendSegments(appendSegments(data, connection.Segments[Inbound]), connection.Segments[Outbound])
	}
	return data, nil
}

// appendSegments encodes the fields of each segment as their differences from those of the one before.
func appendSegments(data []byte, segments []Segment) []byte {
	data = appendIntegers(data, int64(len(segments)))
	previous := &Segment{}
	for i := range segments {
		s := &segments[i]
		data = appendIntegers(data, s.Time-previous.Time, int64(s.Sequence-previous.GetEnd()), int64(s.Length),
			int64(s.Acknowledgement-previous.Acknowledgement), int64(s.Flags),
			int64(s.payloadStart-previous.payloadEnd), int64(s.payloadEnd-s.payloadStart))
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

func appendBytes(data, value []byte) []byte {
	return append(appendIntegers(data, int64(len(value))), value...)
}

// UnmarshalBinary decodes the output of MarshalBinary.
func (p *Packets) UnmarshalBinary(data []byte) error {
	r := &byteReader{data: data}
	missing := readList(r, func() timeline.Missing {
		host, reason := string(r.readBytes()), timeline.Reason(r.readBytes())
		return timeline.Missing{Host: host, Reason: reason, Range: timeline.Range{Start: r.readInteger(), End: r.readInteger()}}
	})
	connections := readList(r, r.readConnection)
	if r.failed || r.offset < len(data) {
		return errors.New("malformed encoding of packets")
	}
	*p = *NewPackets(connections)
	p.Missing = missing
	return nil
}

// byteReader consumes data. After a failure its results are arbitrary.
type byteReader struct {
	data   []byte
	offset int
	failed bool
}

func (r *byteReader) readInteger() int64 {
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.failed = true
		return 0
	}
	r.offset += size
	return int64(value)
}

// readCount returns the length of a list whose elements take at least elementSize bytes each.
func (r *byteReader) readCount(elementSize int) int {
	count := uint64(r.readInteger())
	if count > uint64((len(r.data)-r.offset)/elementSize) {
		r.failed = true
		return 0
	}
	return int(count)
}

func (r *byteReader) readBytes() []byte {
	size := r.readCount(1)
	r.offset += size
	return r.data[r.offset-size : r.offset]
}

func readList[T any](r *byteReader, readElement func() T) (list []T) {
	for count := r.readInteger(); count > 0 && !r.failed; count-- {
		list = append(list, readElement())
	}
	return list
}

func (r *byteReader) readEndpoint() wire.Endpoint {
	address, _ := netip.AddrFromSlice(r.readBytes())
	return wire.NewEndpoint(netip.AddrPortFrom(address, uint16(r.readInteger())))
}

func (r *byteReader) readConnection() Connection {
	connection := Connection{
		Flow: wire.Flow{Source: r.readEndpoint(), Destination: r.readEndpoint(), Transport: wire.Transport(r.readInteger())},
		Peer: deployment.HostIndex(r.readInteger()), Protocol: int32(r.readInteger()), SequenceUnit: uint32(r.readInteger()),
	}
	connection.Rejections = readList(r, func() Rejection { return Rejection{r.readInteger(), Direction(r.readInteger() & 1)} })
	connection.payloads = slices.Clone(r.readBytes())
	for direction := range directionCount {
		connection.Segments[direction] = r.readSegments(len(connection.payloads))
	}
	return connection
}

// readSegments is the inverse of appendSegments, for a connection with payloadSize bytes.
func (r *byteReader) readSegments(payloadSize int) []Segment {
	const minEncodedSize = 7
	segments, previous := make([]Segment, r.readCount(minEncodedSize)), &Segment{}
	for i := range segments {
		s := &segments[i]
		s.Time, s.Sequence, s.Length = previous.Time+r.readInteger(), previous.GetEnd()+uint32(r.readInteger()), uint32(r.readInteger())
		s.Acknowledgement, s.Flags = previous.Acknowledgement+uint32(r.readInteger()), packet.Flags(r.readInteger())
		s.payloadStart = previous.payloadEnd + uint32(r.readInteger())
		s.payloadEnd = s.payloadStart + uint32(r.readInteger())
		r.failed = r.failed || s.payloadStart > s.payloadEnd || int(s.payloadEnd) > payloadSize
		previous = s
	}
	return segments
}
