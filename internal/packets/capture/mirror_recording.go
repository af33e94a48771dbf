package capture

import (
	"context"
	"encoding/binary"
	"maps"
	"math"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/base/timeline"
)

// splitRecording returns a recording for each host of mirror, with the coverage and the drops of r. It reads r once, and copies the
// frames to spill, since each read of a host would otherwise parse those of all.
func (r *Recording) splitRecording(mirror *Mirror, spill *spillStore) ([]*Recording, error) {
	splitter, writers := NewSplitter(mirror), make([]chunkWriter, len(mirror.Hosts))
	for host := range writers {
		writers[host].spill, writers[host].ports.current = spill, &portSet{}
	}
	for busy := range r.SplitBusyRanges(timeline.Range{End: math.MaxInt64}) {
		frames, err := ReadFrames(context.Background(), r, mirror.Name, busy)
		if err == nil {
			err = splitter.SplitFrames(frames, func(host int, frames []Packet) error { return writers[host].addFrames(frames) })
		}
		if err != nil {
			return nil, err
		}
	}
	recordings := make([]*Recording, len(writers))
	for host := range writers {
		w := &writers[host]
		if err := w.finishChunk(); err != nil {
			return nil, err
		}
		w.ports.finishSet()
		recordings[host] = &Recording{
			path: r.path, chunks: w.chunks, bounds: computeBounds(w.chunks), coverage: r.coverage, busyTiles: r.busyTiles, drops: r.drops,
			details: maps.Clone(r.details), truncations: r.truncations, hasUncoveredPackets: r.hasUncoveredPackets,
		}
	}
	return recordings, nil
}

// chunkWriter stores frames as chunks of splitFormat.
type chunkWriter struct {
	spill   *spillStore
	ports   portCollector
	chunks  []chunk
	current chunk
	records []byte // of current
}

func (w *chunkWriter) addFrames(frames []Packet) error {
	for i := range frames {
		frame := &frames[i]
		w.records = binary.LittleEndian.AppendUint32(w.records, uint32(len(frame.Data)))
		w.records = binary.LittleEndian.AppendUint32(w.records, frame.Length)
		w.records = binary.LittleEndian.AppendUint64(w.records, uint64(frame.Time))
		w.records = append(binary.LittleEndian.AppendUint16(w.records, uint16(frame.LinkType)), frame.Data...)
		w.current.span = w.current.span.Hull(timeline.Range{Start: frame.Time, End: frame.Time + 1})
		w.current.packetCount++
		if w.ports.addFrame(frame); len(w.records) >= chunkSize {
			if err := w.finishChunk(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *chunkWriter) finishChunk() (err error) {
	if w.current.packetCount == 0 {
		return nil
	}
	finished := w.current
	finished.size, finished.format, finished.ports, finished.checksum = len(w.records), splitFormat{}, w.ports.current, xxh3.Hash(w.records)
	finished.storage, finished.offset, err = w.spill.storeChunk(w.records)
	w.chunks, w.current, w.records = append(w.chunks, finished), chunk{}, w.records[:0]
	if len(w.chunks)%chunksPerPortSet == 0 {
		w.ports.finishSet()
	}
	return err
}

// splitFormat is the fileFormat of chunkWriter: the captured length, the length on the wire, the time and the link type, and then the frame.
type splitFormat struct{}

const splitHeaderSize = 18

func (splitFormat) measureRecord(prefix []byte) (int, error) {
	return splitHeaderSize + int(binary.LittleEndian.Uint32(prefix)), nil
}

func (splitFormat) parseRecord(record []byte, result *Packet) (bool, error) {
	*result = Packet{
		Length: binary.LittleEndian.Uint32(record[4:]), Time: int64(binary.LittleEndian.Uint64(record[8:])),
		LinkType: LinkType(binary.LittleEndian.Uint16(record[16:])), Data: record[splitHeaderSize:len(record):len(record)],
	}
	return true, nil
}

func (f splitFormat) clone() fileFormat { return f }
