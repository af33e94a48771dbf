package segment

import (
	"encoding/binary"
	"fmt"
	"slices"

	"kilntrace/internal/base/varint"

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

func (w *columnWriter) writeUnsigned(value uint64) { *w = binary.AppendUvarint(*w, value) }
func (w *columnWriter) writeInt32(value int32)     { *w = binary.AppendVarint(*w, int64(value)) }
func (w *columnWriter) writeBytes(data []byte)     { *w = append(*w, data...) }

// columnReader consumes a column.
type columnReader struct{ varint.Reader }

// readSize reads a number and clamps it, so that sums of sizes cannot overflow.
func (r *columnReader) readSize() int { return int(min(r.ReadUnsigned(), MaxSize+1)) }

func (r *columnReader) readInt32() int32 { return int32(r.ReadSigned()) }

func (r *columnReader) readUint16() uint16 {
	if data := r.ReadBytes(2); len(data) == 2 {
		return binary.LittleEndian.Uint16(data)
	}
	return 0
}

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
		e.compressed = e.compressor.EncodeAll(column, e.compressed[:0])
		if len(e.compressed)+minCompressionGain <= len(column) {
			stored = e.compressed
		}
	}
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(len(column))), uint64(len(stored)))
	return append(encoded, stored...)
}

// loadColumns is the inverse of appendColumn for all columns. Their total size is limited to MaxSize.
// It appends the two payload columns to *d.payloads, and decodes the residuals into d.residuals.
func (d *decoder) loadColumns(body *columnReader) (err error) {
	totalSize := 0
	for index := range d.columns {
		size := body.readSize()
		column := body.ReadBytes(body.readSize())
		totalSize += size
		if totalSize > MaxSize {
			return newMalformedError("columns exceed the limit of %d bytes", MaxSize)
		}
		if index >= shortPayloadColumn {
			d.payloadRanges[index-shortPayloadColumn] = byteRange{len(*d.payloads), len(*d.payloads) + size}
			*d.payloads, err = d.appendColumn(*d.payloads, column, size)
			column = nil
		} else if len(column) != size {
			d.buffers[index], err = d.appendColumn(d.buffers[index][:0], column, size)
			column = d.buffers[index]
		}
		if err != nil {
			return newMalformedError("column %d does not decompress to its declared %d bytes: %v", index, size, err)
		}
		d.columns[index] = columnReader{varint.NewReader(column)}
	}
	if !body.IsConsumed() {
		return newMalformedError("column sizes do not add up to the body's %d bytes", body.Size())
	}
	residuals, column := d.residuals[:0], &d.columns[residualColumn]
	for column.Len() > 0 {
		residuals = append(residuals, uint32(column.readInt32()))
	}
	d.residuals, d.residualIndex = append(residuals, make([]uint32, len(residualWindow{}))...), 0
	return nil
}

// appendColumn appends the size bytes of a stored column to buffer.
func (d *decoder) appendColumn(buffer, stored []byte, size int) ([]byte, error) {
	if len(stored) == size {
		return append(buffer, stored...), nil
	}
	const slack = 64 // lets the decompressor copy whole vectors
	buffer = slices.Grow(buffer, size+slack)
	column, err := d.decompressor.DecodeAll(stored, buffer[len(buffer):len(buffer):len(buffer)+size+slack])
	if err == nil && len(column) != size {
		err = fmt.Errorf("it has %d", len(column))
	}
	if err != nil {
		return buffer, err
	}
	return append(buffer, column...), nil // already in place
}
