package loop

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
)

var testManifest = &Manifest{Period: time.Second, Strides: []uint32{0x0180}}

// newRecord returns a TCP frame with six bytes of payload.
func newRecord(fields ...Field) []byte {
	frame := make([]byte, TCPPayloadOffset+6)
	binary.BigEndian.PutUint16(frame[ipLengthOffset:], uint16(len(frame)-ethernetHeaderSize))
	return AppendRecord(nil, 5, frame, fields)
}

func openRecords(t *testing.T, records []byte) *Reader {
	directory := t.TempDir()
	testutil.NoError(t, os.WriteFile(LocateFile(directory, "host"), records, 0o644))
	reader, err := testManifest.OpenReader(directory, "host", time.Unix(100, 0))
	testutil.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	return reader
}

func TestPartsOfASplitFieldCarry(t *testing.T) {
	const start, end = TCPPayloadOffset, TCPPayloadOffset + 6
	for littleEndian, expected := range map[bool][]byte{false: {0x00, 0x70, 0, 0, 0x11, 0x23}, true: {0x23, 0x11, 0, 0, 0x70, 0x00}} {
		field := Field{Value: 0x1122fef0, Size: 4, LittleEndian: littleEndian}
		reader := openRecords(t, newRecord(field.Clip(start-2, start, end), field.Clip(end-2, start, end)))
		testutil.NoError(t, reader.SeekIteration(1))
		frame, rawTime, err := reader.AppendFrame(nil, math.MaxInt64)
		if err != nil || rawTime != 101e9+5 || !bytes.Equal(frame[start:], expected) {
			t.Errorf("little-endian %t: frame %x at %d, error %v; expected the payload %x", littleEndian, frame, rawTime, err, expected)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(newRecord(Field{Offset: TCPSequenceOffset, Size: 4}))
	f.Add(newRecord(Field{Counter: 1}))
	f.Add(newRecord()[:20])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, records []byte) {
		reader := openRecords(t, records)
		for range 10 {
			if _, _, err := reader.AppendFrame(nil, math.MaxInt64); err != nil && !input.IsError(err) {
				t.Fatalf("expected an input error, got %v", err)
			}
		}
	})
}
