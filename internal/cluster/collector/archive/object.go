package archive

import (
	"encoding/binary"
	"fmt"
	"path"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/store"
)

// This file is the format of an object, which docs/archive.md describes.

const (
	// targetBlockSize is the size of the items from which a block ends with its slot. A read takes whole blocks.
	targetBlockSize = 256 << 10
	// maxBlockSize is the size of the items from which a block ends within a slot.
	maxBlockSize = 4 << 20
	// maxDecodedSize exceeds maxBlockSize by more than the largest item.
	maxDecodedSize   = 16 << 20
	indexEntrySize   = 32
	segmentDirectory = "segments"
	periodLayout     = "20060102T1504Z"
	// objectNameFormat has the host's key, the range, the number of blocks and the checksum of the index.
	objectNameFormat = "%016x-%d-%d-%d-%016x.v1"
)

// The first byte of an item.
const (
	segmentItem byte = iota
	recordItem       // a derived record, after its store.Key
	nonceItem        // random bytes, which give an object a key of its own
)

var getEncoder = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(writerCount), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(targetBlockSize)) // the options are valid
	return encoder
})

var getDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxDecodedSize)) // the options are valid
	return decoder
})

// object is what the key of an object says about it.
type object struct {
	key string
	timeline.Range
	host          store.HostKey
	blockCount    int64
	indexChecksum uint64
}

// getPeriodDirectory returns the directory of the objects that a cluster has written for the period at start.
func getPeriodDirectory(clusterID string, start int64) string {
	return path.Join(segmentDirectory, clusterID, time.Unix(0, start).UTC().Format(periodLayout))
}

func (o object) formatName() string {
	return fmt.Sprintf(objectNameFormat, o.host, o.Start, o.End, o.blockCount, o.indexChecksum)
}

func parseObjectName(directory, name string) (o object, isValid bool) {
	o.key = path.Join(directory, name)
	_, err := fmt.Sscanf(name, objectNameFormat, &o.host, &o.Start, &o.End, &o.blockCount, &o.indexChecksum)
	return o, err == nil && o.formatName() == name && o.blockCount > 0 && o.blockCount <= maxDecodedSize/indexEntrySize
}

// blockEntry is an element of an object's index.
type blockEntry struct {
	timeline.Range
	Offset, Size uint32 // Offset counts from the end of the index
	Checksum     uint64
}

func checkChecksum(data []byte, expected uint64) error {
	if actual := xxh3.Hash(data); actual != expected {
		return fmt.Errorf("%w: checksum %016x, expected %016x", ErrDamaged, actual, expected)
	}
	return nil
}

func decodeIndex(data []byte) ([]blockEntry, error) {
	entries := make([]blockEntry, len(data)/indexEntrySize)
	_, err := binary.Decode(data, binary.LittleEndian, entries)
	return entries, err
}

// decodeBlock returns the items of a block.
func decodeBlock(data []byte) ([][]byte, error) {
	frames, err := getDecoder().DecodeAll(data, nil)
	if err != nil {
		return nil, err
	}
	return api.DecodeFrames(frames, len(frames))
}

// item is a segment or a derived record, and the time for which an object holds it.
type item struct {
	timeline.Range
	data []byte
}

// objectBuilder encodes the items of one host and period, which it takes in order of their starts.
type objectBuilder struct {
	entries []blockEntry
	blocks  []byte
	// The fields of the unfinished block.
	items     [][]byte
	itemsSize int
	span      timeline.Range
	lastSlot  timeline.Slot
}

func (b *objectBuilder) addItem(next item) {
	slot := timeline.SlotAt(next.Start)
	if b.itemsSize >= maxBlockSize || b.itemsSize >= targetBlockSize && slot != b.lastSlot {
		b.finishBlock()
	}
	if len(b.items) == 0 {
		b.span = next.Range
	}
	b.items, b.itemsSize, b.span, b.lastSlot = append(b.items, next.data), b.itemsSize+len(next.data), b.span.Hull(next.Range), slot
}

func (b *objectBuilder) finishBlock() {
	if len(b.items) == 0 {
		return
	}
	offset := len(b.blocks)
	b.blocks = getEncoder().EncodeAll(api.EncodeFrames(b.items), b.blocks)
	b.entries = append(b.entries, blockEntry{b.span, uint32(offset), uint32(len(b.blocks) - offset), xxh3.Hash(b.blocks[offset:])})
	b.items, b.itemsSize = nil, 0
}

// buildObject returns the name and the content of the object, or no content if it has no item.
func (b *objectBuilder) buildObject(host store.HostKey) (name string, data []byte) {
	if b.finishBlock(); len(b.entries) == 0 {
		return "", nil
	}
	index, _ := binary.Append(nil, binary.LittleEndian, b.entries) // the entries have a fixed size
	built := object{Range: b.entries[0].Range, host: host, blockCount: int64(len(b.entries)), indexChecksum: xxh3.Hash(index)}
	for _, entry := range b.entries {
		built.Range = built.Hull(entry.Range)
	}
	return built.formatName(), append(index, b.blocks...)
}
