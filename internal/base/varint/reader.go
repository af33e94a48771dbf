// Package varint reads encodings that consist of the varints of encoding/binary and byte strings.
package varint

// Reader consumes a byte slice. After truncated or malformed input every read returns zero or nil, so callers
// check for failure once, at the end.
type Reader struct {
	data      []byte // after a failure, only the bytes that have been read
	size      int
	offset    int
	hasFailed bool
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data, size: len(data)} }

// ReadUnsigned is the inverse of binary.AppendUvarint. Unlike a call of binary.Uvarint, the loop is small enough to be inlined.
func (r *Reader) ReadUnsigned() (value uint64) {
	for shift := uint(0); r.offset < len(r.data) && shift < 64; shift += 7 {
		next := r.data[r.offset]
		r.offset++
		value |= uint64(next&0x7f) << shift
		if next < 0x80 {
			return value
		}
	}
	r.MarkFailed()
	return 0
}

// ReadSigned is the inverse of binary.AppendVarint.
func (r *Reader) ReadSigned() int64 {
	value := r.ReadUnsigned()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadBytes returns the next size bytes, which alias the input.
func (r *Reader) ReadBytes(size int) []byte {
	if uint(size) > uint(r.Len()) {
		r.MarkFailed()
		return nil
	}
	r.offset += size
	return r.data[r.offset-size : r.offset]
}

// CheckCount returns count if that many elements of minElementSize bytes can follow. Otherwise it fails and returns 0.
func (r *Reader) CheckCount(count int64, minElementSize int) int {
	if uint64(count) > uint64(r.Len()/minElementSize) {
		r.MarkFailed()
		return 0
	}
	return int(count)
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Size returns the length of the whole input.
func (r *Reader) Size() int { return r.size }

// Offset returns the number of bytes that have been read. It does not change after a failure.
func (r *Reader) Offset() int { return r.offset }

// MarkFailed records that the input is malformed, and discards the rest of it.
func (r *Reader) MarkFailed() {
	r.data = r.data[:r.offset]
	r.hasFailed = true
}

// HasFailed reports whether a read failed or MarkFailed was called.
func (r *Reader) HasFailed() bool { return r.hasFailed }

// IsConsumed reports whether the whole input was read without a failure.
func (r *Reader) IsConsumed() bool { return !r.hasFailed && r.Len() == 0 }
