package segment

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// The columns of a body, in stored order. docs/segment-format.md defines their content.
const (
	timeLowColumn = iota
	timeHighColumn
	referenceColumn
	maskColumn
	lengthColumn
	residualColumn
	literalColumn
	shortPayloadColumn
	longPayloadColumn
	columnCount
)

const (
	compressionWindowSize = 256 << 10
	// minCompressionGain is the saving, in bytes, below which decompressing a column is not worth its time.
	minCompressionGain = 32
)

// columnWriter is a column under construction.
type columnWriter []byte

func (w *columnWriter) writeNumber(value uint64) { *w = binary.AppendUvarint(*w, value) }
func (w *columnWriter) writeSigned(value int32)  { *w = binary.AppendVarint(*w, int64(value)) }
func (w *columnWriter) writeBytes(data []byte)   { *w = append(*w, data...) }

// columnReader consumes a column. Reading past its end sets hasFailed and yields zeros or nil.
type columnReader struct {
	data      []byte
	offset    int
	hasFailed bool
}

func (r *columnReader) readNumber() uint64 {
	var value uint64
	for shift := uint(0); r.offset < len(r.data); shift += 7 {
		next := r.data[r.offset]
		r.offset++
		if value |= uint64(next&0x7f) << (shift & 63); next < 0x80 {
			return value
		}
	}
	r.hasFailed = true
	return 0
}

// readSize reads a number and clamps it, so that sums of sizes cannot overflow.
func (r *columnReader) readSize() int { return int(min(r.readNumber(), MaxSize+1)) }

func (r *columnReader) readSigned() int32 {
	value := uint32(r.readNumber())
	return int32(value>>1) ^ -int32(value&1)
}

func (r *columnReader) readBytes(size int) []byte {
	if size > len(r.data)-r.offset {
		r.hasFailed = true
		return nil
	}
	r.offset += size
	return r.data[r.offset-size : r.offset]
}

func (r *columnReader) readUint16() uint16 {
	if data := r.readBytes(2); len(data) == 2 {
		return binary.LittleEndian.Uint16(data)
	}
	return 0
}

func (r *columnReader) isConsumed() bool { return !r.hasFailed && r.offset == len(r.data) }

// newCompressor and newDecompressor can fail only for invalid options.
func newCompressor() *zstd.Encoder {
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(compressionWindowSize), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false))
	return compressor
}

func newDecompressor() *zstd.Decoder {
	decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxSize), zstd.WithDecodeAllCapLimit(true))
	return decompressor
}

// appendColumn appends the size of column, its stored size, and its stored bytes. The two sizes are equal
// if the column is not compressed.
func (e *encoder) appendColumn(encoded []byte, index int) []byte {
	column := []byte(e.columns[index])
	stored := column
	if index != timeLowColumn && len(column) > minCompressionGain {
		if e.compressed = e.compressor.EncodeAll(column, e.compressed[:0]); len(e.compressed)+minCompressionGain <= len(column) {
			stored = e.compressed
		}
	}
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(len(column))), uint64(len(stored)))
	return append(encoded, stored...)
}

// loadColumns is the inverse of appendColumn for all columns. Their total size is limited to MaxSize.
func (d *decoder) loadColumns(body *columnReader) (err error) {
	totalSize := 0
	for index := range d.columns {
		size := body.readSize()
		column := body.readBytes(body.readSize())
		if totalSize += size; totalSize > MaxSize {
			return newMalformedError("columns exceed the limit of %d bytes", MaxSize)
		}
		if len(column) != size {
			const slack = 64 // lets the decompressor copy whole vectors
			d.buffers[index] = slices.Grow(d.buffers[index][:0], size+slack)
			if column, err = d.decompressor.DecodeAll(column, d.buffers[index][:0:size+slack]); err != nil || len(column) != size {
				return newMalformedError("column %d does not decompress to its declared %d bytes", index, size)
			}
		} else if index == shortPayloadColumn { // addPrefix modifies it
			d.buffers[index] = append(d.buffers[index][:0], column...)
			column = d.buffers[index]
		}
		d.columns[index] = columnReader{data: column}
	}
	if !body.isConsumed() {
		return newMalformedError("column sizes do not add up to the body's %d bytes", len(body.data))
	}
	return nil
}
