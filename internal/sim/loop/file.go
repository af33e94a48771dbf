package loop

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"kilntrace/internal/base/input"
)

// A packet file is a sequence of records, in little-endian byte order:
//
//	record: time (8 bytes), frame size (2), field count (2), frame, fields
//	field:  Counter (4), Value (4), Offset (2), Size (1), Shift (7 bits) and LittleEndian (the highest bit)
const (
	recordHeaderSize = 12
	fieldSize        = 12
	littleEndianBit  = 0x80
	readBufferSize   = 256 << 10
)

var byteOrder = binary.LittleEndian

// AppendRecord appends the record of one captured frame to buffer.
func AppendRecord(buffer []byte, rawTime int64, frame []byte, fields []Field) []byte {
	buffer = byteOrder.AppendUint64(buffer, uint64(rawTime))
	buffer = byteOrder.AppendUint16(buffer, uint16(len(frame)))
	buffer = byteOrder.AppendUint16(buffer, uint16(len(fields)))
	buffer = append(buffer, frame...)
	for _, field := range fields {
		if field.LittleEndian {
			field.Shift |= littleEndianBit
		}
		buffer = byteOrder.AppendUint32(buffer, field.Counter)
		buffer = byteOrder.AppendUint32(buffer, field.Value)
		buffer = byteOrder.AppendUint16(buffer, field.Offset)
		buffer = append(buffer, field.Size, field.Shift)
	}
	return buffer
}

func parseField(data []byte) Field {
	return Field{
		Counter: byteOrder.Uint32(data), Value: byteOrder.Uint32(data[4:]), Offset: byteOrder.Uint16(data[8:]),
		Size: data[10], Shift: data[11] &^ littleEndianBit, LittleEndian: data[11]&littleEndianBit != 0,
	}
}

// Reader returns the frames of one host, iteration after iteration.
type Reader struct {
	manifest  *Manifest
	start     time.Time
	file      *os.File
	buffer    *bufio.Reader
	offset    int // in file
	iteration int
	timeShift int64
}

// OpenReader returns a reader whose iteration 0 begins at start.
func (m *Manifest) OpenReader(directory, host string, start time.Time) (*Reader, error) {
	file, err := os.Open(LocateFile(directory, host))
	if err != nil {
		return nil, &input.Error{Err: err}
	}
	buffer := bufio.NewReaderSize(file, readBufferSize)
	return &Reader{manifest: m, start: start, file: file, buffer: buffer, timeShift: int64(m.ComputeTimeShift(start, 0))}, nil
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }

// AppendFrame appends the next frame to buffer and returns its raw time, if that is before end. Otherwise
// it returns buffer unchanged.
func (r *Reader) AppendFrame(buffer []byte, end int64) (extended []byte, rawTime int64, err error) {
	record, err := r.peekRecord()
	if err != nil {
		return buffer, 0, input.Errorf("%s: offset %d: %w", r.file.Name(), r.offset, err)
	}
	rawTime = int64(byteOrder.Uint64(record)) + r.timeShift
	if rawTime >= end {
		return buffer, 0, nil
	}
	frameEnd := recordHeaderSize + int(byteOrder.Uint16(record[8:]))
	extended = append(buffer, record[recordHeaderSize:frameEnd]...)
	if err := r.advanceFields(extended[len(buffer):], record[frameEnd:]); err != nil {
		return buffer, 0, input.Errorf("%s: offset %d: %w", r.file.Name(), r.offset, err)
	}
	r.offset += len(record)
	_, err = r.buffer.Discard(len(record))
	return extended, rawTime, err
}

func (r *Reader) peekRecord() ([]byte, error) {
	header, err := r.buffer.Peek(recordHeaderSize)
	if errors.Is(err, io.EOF) && len(header) == 0 && r.offset > 0 {
		if err := r.SeekIteration(r.iteration + 1); err != nil {
			return nil, err
		}
		return r.peekRecord()
	} else if err != nil {
		return nil, err
	}
	return r.buffer.Peek(recordHeaderSize + int(byteOrder.Uint16(header[8:])) + fieldSize*int(byteOrder.Uint16(header[10:])))
}

// SeekIteration moves to the first frame of iteration.
func (r *Reader) SeekIteration(iteration int) error {
	r.iteration = iteration
	r.offset = 0
	r.timeShift = int64(r.manifest.ComputeTimeShift(r.start, r.iteration))
	r.buffer.Reset(r.file)
	_, err := r.file.Seek(0, io.SeekStart)
	return err
}

func (r *Reader) advanceFields(frame, encodedFields []byte) error {
	if len(frame) < TCPPayloadOffset || ethernetHeaderSize+int(binary.BigEndian.Uint16(frame[ipLengthOffset:])) > len(frame) ||
		binary.BigEndian.Uint16(frame[ipLengthOffset:]) < UDPPayloadOffset-ethernetHeaderSize {
		return fmt.Errorf("a frame of %d bytes is truncated or has an invalid IP length", len(frame))
	}
	for ; len(encodedFields) > 0; encodedFields = encodedFields[fieldSize:] {
		field := parseField(encodedFields)
		if int(field.Counter) >= len(r.manifest.Strides) || int(field.Offset)+int(field.Size) > len(frame) ||
			field.Offset < transportOffset {
			return fmt.Errorf("field %+v is invalid for %d counters and a frame of %d bytes", field, len(r.manifest.Strides), len(frame))
		}
		field.writeValue(frame, field.Value+uint32(r.iteration)*r.manifest.Strides[field.Counter])
	}
	updateChecksum(frame)
	return nil
}
