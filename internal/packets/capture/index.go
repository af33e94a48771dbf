package capture

import (
	"cmp"
	"io"
	"os"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
)

// chunkSize is the granularity of random access. The index takes about 0.3% of a file's size in memory.
const chunkSize = 32 << 10

// chunk is a run of whole records of one file, at least one of them a packet.
type chunk struct {
	span        timeline.Range // the hull of the packets' times
	storage     io.ReaderAt
	offset      int64 // in storage
	size        int
	packetCount int
	format      fileFormat // the state before the first record
}

// fileStorage reads the file at a path without keeping a descriptor, since a site has thousands of files.
type fileStorage string

func (path fileStorage) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := os.Open(string(path))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

// fileIndex is the result of one pass over a file.
type fileIndex struct {
	chunks    []chunk
	covered   timeline.Range
	busyTiles []timeline.Range // of the tiles that hold a packet
	drops     []Drop
}

type fileIndexer struct {
	fileIndex
	reader  *Reader
	spill   *spillStore // nil if the file itself allows random access
	current chunk
	records []byte // of current, if they are to be spilled
}

// indexFile validates and indexes the file at path. The content of a compressed file or a pipe goes to spill.
func indexFile(path string, spill *spillStore) (*fileIndex, error) {
	reader, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	indexer := fileIndexer{reader: reader}
	if !isRegularFile(reader.source) {
		indexer.spill = spill
	}
	if err := indexer.readRecords(); err != nil {
		return nil, err
	}
	if reader.metadata.hasUntimedPacket {
		return nil, input.Errorf("%s: Simple Packet Blocks have no timestamps; capture again with tcpdump or dumpcap", path)
	}
	index := indexer.fileIndex // a copy does not keep the reader's buffers alive
	index.applyMetadata(&reader.metadata)
	return &index, nil
}

func isRegularFile(source io.Reader) bool {
	file, isFile := source.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

func (x *fileIndexer) readRecords() error {
	x.startChunk()
	var tileRange timeline.Range
	for {
		isPacket, err := x.reader.readRecord()
		if err == io.EOF {
			return x.finishChunk()
		} else if err != nil {
			return err
		}
		if time := x.reader.packet.Time; isPacket {
			x.current.span = x.current.span.Hull(timeline.Range{Start: time, End: time + 1})
			x.current.packetCount++
			if !tileRange.Contains(time) {
				tileRange = timeline.TileAt(time).Range()
				x.busyTiles = append(x.busyTiles, tileRange)
			}
		}
		if x.spill != nil {
			x.records = append(x.records, x.reader.record...)
		}
		if x.current.size += len(x.reader.record); x.current.size >= chunkSize {
			if err := x.finishChunk(); err != nil {
				return err
			}
			x.startChunk()
		}
	}
}

func (x *fileIndexer) startChunk() {
	x.current = chunk{storage: fileStorage(x.reader.name), offset: x.reader.offset, format: x.reader.format.clone()}
	x.records = x.records[:0]
}

func (x *fileIndexer) finishChunk() (err error) {
	if x.current.packetCount == 0 {
		return nil
	}
	if x.spill != nil {
		x.current.storage, x.current.offset, err = x.spill.storeChunk(x.records)
	}
	x.chunks = append(x.chunks, x.current)
	x.covered = x.covered.Hull(x.current.span)
	return err
}

func (x *fileIndex) applyMetadata(metadata *fileMetadata) {
	// Some versions of dumpcap write the statistics' times in microseconds whatever the interface's
	// resolution, which dates them in January 1970. Such a range must not count as covered.
	isPlausible := metadata.declared.Start > x.covered.Start/2
	if isPlausible {
		x.covered = x.covered.Hull(metadata.declared)
	}
	for _, drop := range metadata.drops {
		drop.End = cmp.Or(drop.End, x.covered.End)
		if drop.Range = drop.Intersect(x.covered); drop.IsEmpty() {
			drop.Range = x.covered
		}
		x.drops = append(x.drops, drop)
	}
}
