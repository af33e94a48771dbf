package capture

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
)

// chunkSize is the granularity of random access. The index takes about 0.3% of a file's size in memory.
const chunkSize = 32 << 10

// maxCoveredSilence is the longest time without a packet that a file covers, even within the range of its statistics.
// A longer one is a clock that was set during the capture, or a corrupt timestamp.
const maxCoveredSilence = int64(24 * time.Hour)

// chunk is a run of whole records of one file, at least one of them a packet.
type chunk struct {
	span        timeline.Range // the hull of the packets' times
	storage     io.ReaderAt
	offset      int64 // in storage
	size        int
	packetCount int
	checksum    uint64     // of the records, since a file can be replaced while it is in use
	format      fileFormat // the state before the first record
	ports       *portSet   // shared with adjacent chunks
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

// fileIndex is the result of one pass over a file, or over one section of a pcapng file.
type fileIndex struct {
	chunks     []chunk
	recorded   timeline.Range // from the first packet to the last; covered if there is none
	covered    timeline.Range
	isDeclared bool // statistics blocks state a range
	path       string
	busyTiles  []timeline.Range // of the tiles that hold a packet
	drops      []Drop
	// longestSilence is the greatest time by which a packet follows all earlier ones, up to maxCoveredSilence.
	longestSilence int64
	silenceCounts  [64]int          // of those times, by their bit length
	size           int              // of chunks
	silences       []timeline.Range // those above maxCoveredSilence
	name           string           // without the directory
	truncation     string           // describes where the content ends early, or is empty
}

type fileIndexer struct {
	fileIndex
	sections []*fileIndex // the finished ones
	reader   *Reader
	spill    *spillStore // nil if the file itself allows random access
	current  chunk
	records  []byte // of current
	ports    portCollector

	latestTime, lastTime int64 // the greatest and the last time of the packets so far
}

// indexFile validates and indexes the file at path. The content of a compressed file or a pipe goes to spill.
func indexFile(path string, spill *spillStore) ([]*fileIndex, error) {
	reader, err := OpenFile(path)
	if errors.Is(err, ErrTruncated) {
		return []*fileIndex{{truncation: describeTruncation(path, 0)}}, nil
	} else if err != nil {
		return nil, err
	}
	defer reader.Close()
	indexer := fileIndexer{reader: reader, ports: portCollector{current: &portSet{}}}
	indexer.name, indexer.path = filepath.Base(path), path
	if !isRegularFile(reader.source) {
		indexer.spill = spill
	}
	if err := indexer.readRecords(); err != nil {
		return nil, err
	}
	indexer.ports.finishSet()
	if reader.metadata.hasUntimedPacket {
		return nil, input.Errorf("%s: Simple Packet Blocks have no timestamps; capture again with tcpdump or dumpcap", path)
	}
	indexer.finishSection()
	return indexer.sections, nil
}

func (x *fileIndexer) finishSection() {
	section, metadata := x.fileIndex, &x.reader.metadata // a copy does not keep the reader's buffers alive
	section.applyMetadata(metadata)
	x.sections = append(x.sections, &section)
	x.fileIndex, x.latestTime = fileIndex{name: x.name, path: x.path}, 0
	metadata.declared, metadata.drops = timeline.Range{}, nil
}

// startSection ends a section at the header that was just read. Files that were joined with cat cover what they would apart.
func (x *fileIndexer) startSection() error {
	if err := x.finishChunk(); err != nil {
		return err
	}
	x.finishSection()
	x.startChunk()
	x.current.offset -= int64(len(x.reader.record))
	return nil
}

func (x *fileIndexer) isAtLaterSection() bool {
	_, isPcapng := x.reader.format.(*pcapngFormat)
	return isPcapng && x.reader.offset > int64(len(x.reader.record)) && binary.LittleEndian.Uint32(x.reader.record) == sectionHeaderBlock
}

func describeTruncation(path string, offset int64) string {
	return fmt.Sprintf("%s is cut or zero-filled at offset %d; copy it again if the original is whole", filepath.Base(path), offset)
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
		} else if errors.Is(err, ErrTruncated) {
			x.truncation = describeTruncation(x.reader.name, x.reader.offset)
			return x.finishDamagedFile(errors.Is(err, errZeroFilled))
		} else if err != nil {
			return err
		}
		if time := x.reader.packet.Time; isPacket {
			x.latestTime = x.recordSilence(time)
			x.lastTime = time
			x.current.span = x.current.span.Hull(timeline.Range{Start: time, End: time + 1})
			x.current.packetCount++
			x.ports.addFrame(&x.reader.packet)
			if !tileRange.Contains(time) {
				tileRange = timeline.TileAt(time).Range()
				x.busyTiles = append(x.busyTiles, tileRange)
			}
		} else if x.isAtLaterSection() {
			if err := x.startSection(); err != nil {
				return err
			}
			tileRange = timeline.Range{}
		}
		x.records = append(x.records, x.reader.record...)
		x.current.size += len(x.reader.record)
		if x.current.size >= chunkSize {
			if err := x.finishChunk(); err != nil {
				return err
			}
			x.startChunk()
		}
	}
}

// recordSilence measures the silence that ends at time, and returns the new latestTime.
func (x *fileIndexer) recordSilence(time int64) int64 {
	if silence := time - x.latestTime; silence > 0 && silence <= maxCoveredSilence && len(x.busyTiles) > 0 {
		x.longestSilence = max(x.longestSilence, silence)
		x.silenceCounts[bits.Len64(uint64(silence))]++
	}
	return max(x.latestTime, time)
}

// finishDamagedFile keeps the whole records. The zeros of a crash start at a page boundary, usually within the last
// packet, so the coverage then ends before that packet.
func (x *fileIndexer) finishDamagedFile(isZeroFilled bool) error {
	err := x.finishChunk()
	if isZeroFilled {
		x.covered.End = min(x.covered.End, x.lastTime)
	}
	return err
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
	x.current.ports, x.current.checksum = x.ports.current, xxh3.Hash(x.records)
	x.chunks, x.size = append(x.chunks, x.current), x.size+x.current.size
	if len(x.chunks)%chunksPerPortSet == 0 {
		x.ports.finishSet()
	}
	x.covered = x.covered.Hull(x.current.span)
	return err
}

func (x *fileIndex) applyMetadata(metadata *fileMetadata) {
	// Some versions of dumpcap write the statistics' times in microseconds whatever the interface's
	// resolution, which dates them in January 1970. Such a range must not count as covered.
	x.recorded, x.isDeclared = x.covered, metadata.declared.Start > x.covered.Start/2
	if x.isDeclared {
		x.covered = x.covered.Hull(metadata.declared)
	}
	if !x.covered.IsEmpty() {
		edges := []timeline.Range{timeline.TileAt(x.covered.Start).Range(), timeline.TileAt(x.covered.End - 1).Range()}
		x.silences = findLongSilences(append(edges, x.busyTiles...))
	}
	if x.recorded.IsEmpty() {
		x.recorded = x.covered
	}
	for _, drop := range metadata.drops {
		drop.End = cmp.Or(drop.End, x.covered.End)
		drop.Range = drop.Intersect(x.covered)
		if drop.IsEmpty() {
			drop.Range = x.covered
		}
		x.drops = append(x.drops, drop)
	}
}

// findLongSilences returns the intervals between busyTiles that exceed maxCoveredSilence.
func findLongSilences(busyTiles []timeline.Range) (silences []timeline.Range) {
	merged := timeline.MergeRanges(busyTiles)
	for index := 1; index < len(merged); index++ {
		silence := (timeline.Range{Start: merged[index-1].End, End: merged[index].Start})
		if silence.End-silence.Start > maxCoveredSilence {
			silences = append(silences, silence)
		}
	}
	return silences
}
