package varint

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
)

func TestReaderInvertsPackageBinary(t *testing.T) {
	for _, expected := range []int64{0, 1, -1, 63, 64, 127, 128, math.MinInt32, math.MaxInt64, math.MinInt64} {
		r := NewReader(append(binary.AppendVarint(binary.AppendUvarint(nil, uint64(expected)), expected), "end"...))
		unsigned := r.ReadUnsigned()
		signed := r.ReadSigned()
		text := string(r.ReadBytes(r.CheckCount(3, 1)))
		if unsigned != uint64(expected) || signed != expected || text != "end" || !r.IsConsumed() {
			t.Errorf("%d is read as %d, %d and %q, which leaves %+v", expected, unsigned, signed, text, r)
		}
	}
}

func TestReaderReturnsZeroAfterAFailure(t *testing.T) {
	for name, test := range map[string]struct {
		data []byte
		read func(*Reader) int
	}{
		"truncated varint": {[]byte{0x81}, func(r *Reader) int { return int(r.ReadSigned()) }},
		"overlong varint": {
			append(bytes.Repeat([]byte{0x81}, binary.MaxVarintLen64), 1, 1),
			func(r *Reader) int { return int(r.ReadUnsigned()) },
		},
		"excessive size":  {[]byte{1, 1}, func(r *Reader) int { return len(r.ReadBytes(3)) }},
		"negative size":   {[]byte{1, 1}, func(r *Reader) int { return len(r.ReadBytes(-1)) }},
		"excessive count": {[]byte{1, 1, 1}, func(r *Reader) int { return r.CheckCount(2, 2) }},
		"negative count":  {[]byte{1, 1}, func(r *Reader) int { return r.CheckCount(-1, 1) }},
	} {
		r := NewReader(test.data)
		if result, next := test.read(&r), r.ReadUnsigned(); result != 0 || next != 0 || !r.HasFailed() || r.IsConsumed() {
			t.Errorf("%s: read %d and %d, which leaves %+v; expected zeros and a failure", name, result, next, r)
		}
	}
}

func TestOffsetStaysAtTheFirstFailure(t *testing.T) {
	r := NewReader([]byte{1, 2, 3, 4})
	r.ReadUnsigned()
	r.ReadBytes(4)
	r.ReadUnsigned()
	if r.Offset() != 1 || r.Len() != 0 {
		t.Errorf("the offset is %d with %d unread bytes, expected 1 and 0", r.Offset(), r.Len())
	}
}
