package segment

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"kilntrace/internal/base/varint"

	"github.com/klauspost/compress/zstd"
)

// The columns of a body, in stored order. docs/formats.md defines their content.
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
func (e *encoder) appendColumn(encoded []byte, index int, compresses bool) []byte {
	column := []byte(e.columns[index])
	stored := column
	if compresses && index != timeLowColumn && len(column) > minCompressionGain {
		e.compressed = e.compressor.EncodeAll(column, e.compressed[:0])
		if len(e.compressed)+minCompressionGain <= len(column) {
			stored = e.compressed
		}
	}
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(len(column))), uint64(len(stored)))
	return append(encoded, stored...)
}

// loadColumns is the inverse of appendColumn for all columns of packetCount packets. Their total size is limited to
// MaxSize. It appends the two payload columns to d.table.Payloads.
func (d *decoder) loadColumns(body *columnReader, packetCount int) (err error) {
	totalSize := 0
	for index := range columnCount {
		size := body.readSize()
		column := body.ReadBytes(body.readSize())
		totalSize += size
		if totalSize > MaxSize {
			return newMalformedError("columns exceed the limit of %d bytes", MaxSize)
		}
		if payloads := &d.table.Payloads; index >= shortPayloadColumn {
			d.payloadRanges[index-shortPayloadColumn] = byteRange{len(*payloads), len(*payloads) + size}
			*payloads, err = d.appendColumn(*payloads, column, size)
		} else if len(column) != size {
			d.buffers[index], err = d.appendColumn(d.buffers[index][:0], column, size)
			column = d.buffers[index]
		}
		if err != nil {
			return newMalformedError("column %d does not decompress to its declared %d bytes: %v", index, size, err)
		}
		if !d.loadHeaderColumn(index, column, packetCount) {
			return newMalformedError("column %d does not hold the varints of %d packets", index, packetCount)
		}
	}
	if !body.IsConsumed() {
		return newMalformedError("column sizes do not add up to the body's %d bytes", body.Size())
	}
	d.numbers[residualColumn] = append(d.numbers[residualColumn], make([]uint64, len(residualWindow{}))...)
	return nil
}

// loadHeaderColumn stores the decompressed column at index in d, unless it holds payloads.
func (d *decoder) loadHeaderColumn(index int, column []byte, packetCount int) (isValid bool) {
	switch index {
	case timeLowColumn:
		d.timeLows = column
	case literalColumn:
		d.literals = columnReader{varint.NewReader(column)}
	case residualColumn:
		d.numbers[index], isValid = readNumbers(d.numbers[index], column, packetCount*len(residualWindow{}))
		return isValid
	case timeHighColumn, referenceColumn, maskColumn, lengthColumn:
		d.numbers[index], isValid = readNumbers(d.numbers[index], column, 2*packetCount) // a reference may have an argument
		return isValid
	}
	return true
}

// readNumbers returns the unsigned varints of column, in the storage of buffer. It fails for more than maxCount.
func readNumbers(buffer []uint64, column []byte, maxCount int) (numbers []uint64, isValid bool) {
	const wordSize = 8
	capacity := min(len(column), maxCount) + wordSize
	numbers = slices.Grow(buffer[:0], capacity)[:capacity]
	count, offset := 0, 0
	for offset < len(column) && count+wordSize <= len(numbers) {
		if offset+wordSize <= len(column) {
			// Most varints have one byte. Those before the first longer one are copied at once.
			source, target := (*[wordSize]byte)(column[offset:]), (*[wordSize]uint64)(numbers[count:])
			target[0], target[1], target[2], target[3] = uint64(source[0]), uint64(source[1]), uint64(source[2]), uint64(source[3])
			target[4], target[5], target[6], target[7] = uint64(source[4]), uint64(source[5]), uint64(source[6]), uint64(source[7])
			shortCount := bits.TrailingZeros64(binary.LittleEndian.Uint64(source[:])&highBits) / 8
			count, offset = count+shortCount, offset+shortCount
			if shortCount == wordSize {
				continue
			}
		}
		number, size := binary.Uvarint(column[offset:])
		if size <= 0 {
			return numbers[:0], false
		}
		numbers[count] = number
		count, offset = count+1, offset+size
	}
	return numbers[:count], offset == len(column)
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
