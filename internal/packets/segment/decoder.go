package segment

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/varint"
	"kilntrace/internal/packets/packet"
)

// decoder holds the decoded body of one segment. Later segments reuse its buffers.
type decoder struct {
	decompressor *zstd.Decoder
	buffers      [columnCount][]byte
	numbers      [columnCount][]uint64 // of the columns that hold only varints
	timeLows     []byte
	literals     columnReader

	// table receives the payloads and a row for each packet. It is ownTable or that of a caller.
	table         *packet.Table
	ownTable      packet.Table
	payloadRanges [2]byteRange // of the short and the long column, in table.Payloads
	rows          []packet.Row // in the spare capacity of table.Rows

	packets     []storedPacket // parallel to rows
	wholeFrames []packet.Frame
	trailers    [][]byte
	templates   []template
	headers     []byte // of the templates
	flows       []flowState

	declaredSize                   int // of all frames
	maxPayloadSize, maxTrailerSize int // upper bounds
	frameBuffer                    []byte
}

type byteRange struct{ start, end int }

// storedPacket is what the columns hold about one frame, besides its packet.Row.
type storedPacket struct {
	template      int32 // index into decoder.templates, or noTemplate
	flowIndex     int32 // that of the template
	mask          uint32
	residualIndex int32 // of its first residual
	literalIndex  int32 // into decoder.wholeFrames without a template, and into decoder.trailers with trailerBit
}

const noTemplate = -1

// residualWindow starts with the residuals of one packet. Its length is a power of two above their number, so
// that an index needs no bounds check.
type residualWindow [16]uint64

// bitCounts holds the number of bits of each mask. Without GOAMD64=v2, bits.OnesCount32 may call a function, which makes
// the compiler spill the registers of a loop.
var bitCounts = func() (counts [2 * trailerBit]uint8) {
	for mask := range counts {
		counts[mask] = uint8(bits.OnesCount(uint(mask)))
	}
	return counts
}()

func countBits(mask uint32) int { return int(bitCounts[mask%uint32(len(bitCounts))]) }

// getResidual returns the residual of bit, or 0 if mask lacks it. earlierBits are those that are stored first.
func (w *residualWindow) getResidual(mask, bit, earlierBits uint32) uint32 {
	zigzag := w[countBits(mask&earlierBits)%len(w)]
	return uint32(zigzag>>1^-(zigzag&1)) & -(mask & bit / bit)
}

func (d *decoder) getResiduals(p *storedPacket) *residualWindow {
	return (*residualWindow)(d.numbers[residualColumn][p.residualIndex:])
}

var decoders = sync.Pool{New: func() any { return &decoder{decompressor: newDecompressor()} }}

// decodeBody validates the body of part, other than by checkFrameSizes, and then calls use unless it has no packets.
// The payloads are appended to table, or to a temporary one if that is nil. The decoder is valid during the call.
func (part *Part) decodeBody(table *packet.Table, use func(*decoder) error) error {
	if part.PacketCount == 0 && len(part.body) == 0 {
		return nil
	}
	d := decoders.Get().(*decoder)
	defer d.returnToPool()
	d.table = table
	if table == nil {
		d.table = &d.ownTable
	}
	reader := columnReader{varint.NewReader(part.body)}
	packetCount := int(part.PacketCount)
	d.declaredSize = reader.readSize()
	start := part.Range.Start + int64(reader.ReadUnsigned())
	timeUnit := int64(reader.ReadUnsigned())
	if d.declaredSize+packetCount*packetOverhead > MaxDecodedSize {
		return newMalformedError("decoded size exceeds the limit of %d bytes", MaxDecodedSize)
	}
	if err := d.loadColumns(&reader, packetCount); err != nil {
		return err
	}
	rowCount := len(d.table.Rows)
	d.table.Rows = slices.Grow(d.table.Rows, packetCount)
	d.rows = d.table.Rows[rowCount : rowCount+packetCount]
	if err := d.decodeTimes(part.Range, start, timeUnit); err != nil {
		return err
	}
	if err := d.decodeStructure(); err != nil {
		return err
	}
	if err := d.checkPayloadSizes(); err != nil || packetCount == 0 {
		return err
	}
	return use(d)
}

func (d *decoder) returnToPool() {
	d.ownTable.Reset()
	d.table = nil
	d.rows = nil
	d.timeLows = nil
	d.literals = columnReader{}
	clear(d.wholeFrames)
	clear(d.trailers)
	d.wholeFrames, d.trailers = d.wholeFrames[:0], d.trailers[:0]
	d.maxTrailerSize = 0
	d.templates = d.templates[:0]
	d.headers = d.headers[:0]
	d.flows = d.flows[:0]
	decoders.Put(d)
}
