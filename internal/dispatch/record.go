package dispatch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// A response is a sequence of records: kind (1 byte), task index (2), data length (4), data. Integers are
// little-endian.
const (
	recordHeaderSize = 7
	maxRecordSize    = 64 << 20
)

// The kinds of record.
const (
	heartbeatRecord byte = iota
	resultRecord
	errorRecord // the data is the message
)

type record struct {
	kind  byte
	index int
	data  []byte
}

func (r record) toResponse() taskResponse {
	if r.kind != resultRecord {
		return taskResponse{err: errors.New(string(r.data))}
	}
	return taskResponse{data: r.data}
}

func appendRecord(buffer []byte, r record) []byte {
	buffer = binary.LittleEndian.AppendUint16(append(buffer, r.kind), uint16(r.index))
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(r.data))), r.data...)
}

// readRecord returns io.EOF at the end of the stream.
func readRecord(stream io.Reader) (record, error) {
	var header [recordHeaderSize]byte
	if _, err := io.ReadFull(stream, header[:]); err != nil {
		return record{}, err
	}
	size := binary.LittleEndian.Uint32(header[3:])
	if size > maxRecordSize {
		return record{}, fmt.Errorf("record of %d bytes exceeds the limit of %d", size, maxRecordSize)
	}
	next := record{header[0], int(binary.LittleEndian.Uint16(header[1:])), make([]byte, size)}
	_, err := io.ReadFull(stream, next.data)
	return next, err
}
