package decode

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"kilntrace/internal/deployment"
	"kilntrace/internal/packet"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// MarshalBinary encodes the captured connections and the coverage of p, for transfer between collectors.
// Integers are unsigned varints, and byte strings and lists start with their length.
func (p *Packets) MarshalBinary() ([]byte, error) {
	data := appendIntegers(nil, int64(len(p.Missing)))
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
		data = appendSegments(appendSegments(data, connection.Segments[Inbound]), connection.Segments[Outbound])
	}
	return data, nil
}

func appendSegments(data []byte, segments []Segment) []byte {
	data = appendIntegers(data, int64(len(segments)))
	var previousTime int64
	for i := range segments {
		s := &segments[i]
		data = appendIntegers(data, s.Time-previousTime, int64(s.Sequence), int64(s.Length), int64(s.Acknowledgement), int64(s.Flags))
		data, previousTime = appendBytes(data, s.Payload), s.Time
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
	r := &byteReader{data: append([]byte(nil), data...)}
	missing := readList(r, func() timeline.Missing {
		host, reason := string(r.readBytes()), timeline.Reason(r.readBytes())
		return timeline.Missing{Host: host, Reason: reason, Range: timeline.Range{Start: r.readInteger(), End: r.readInteger()}}
	})
	connections := readList(r, r.readConnection)
	if r.failed || len(r.data) > 0 {
		return errors.New("malformed encoding of packets")
	}
	*p = *NewPackets(connections)
	p.Missing = missing
	return nil
}

// byteReader consumes data. After a failure it returns zero values.
type byteReader struct {
	data   []byte
	failed bool
}

func (r *byteReader) readInteger() int64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		*r = byteReader{failed: true}
		return 0
	}
	r.data = r.data[size:]
	return int64(value)
}

func (r *byteReader) readBytes() []byte {
	size := uint64(r.readInteger())
	if size > uint64(len(r.data)) {
		*r = byteReader{failed: true}
		return nil
	}
	value := r.data[:size:size]
	r.data = r.data[size:]
	return value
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
	for direction := range directionCount {
		var time int64
		connection.Segments[direction] = readList(r, func() Segment {
			time += r.readInteger()
			return Segment{
				Time: time, Sequence: uint32(r.readInteger()), Length: uint32(r.readInteger()),
				Acknowledgement: uint32(r.readInteger()), Flags: packet.Flags(r.readInteger()), Payload: r.readBytes(),
			}
		})
	}
	return connection
}
