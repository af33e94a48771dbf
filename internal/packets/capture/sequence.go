package capture

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

// recordedFrames is the packet.FrameSequence of one range of a recording.
type recordedFrames struct {
	recording *Recording
	span      timeline.Range
}

func (f recordedFrames) ReadFrames() ([]Packet, error) { return f.readSorted(&chunkReader{}) }

var chunkReaders = sync.Pool{New: func() any { return &chunkReader{} }}

func (f recordedFrames) ParseInto(table *packet.Table) error {
	reader := chunkReaders.Get().(*chunkReader)
	defer chunkReaders.Put(reader)
	frames, err := f.readSorted(reader)
	if err != nil {
		return err
	}
	return packet.Frames(frames).ParseInto(table)
}

func (f recordedFrames) Clip(span timeline.Range) packet.FrameSequence {
	return recordedFrames{f.recording, f.span.Intersect(span)}
}

func (f recordedFrames) readSorted(reader *chunkReader) ([]Packet, error) {
	first, end := findOverlapping(f.recording.bounds, f.span)
	chunks := slices.DeleteFunc(slices.Clone(f.recording.chunks[first:end]), func(c chunk) bool { return !c.span.Overlaps(f.span) })
	frames, err := reader.readChunks(chunks, f.span)
	if err != nil {
		return nil, f.recording.describeRereadError(err)
	}
	if f.recording.hasUncoveredPackets {
		frames = slices.DeleteFunc(frames, func(frame Packet) bool { return !f.recording.isCovered(frame.Time) })
	}
	SortPackets(frames)
	return frames, nil
}

// chunkReader holds the memory of the packets that it read last.
type chunkReader struct {
	records []byte
	packets []Packet
}

// readChunks returns the packets of chunks that lie in span, in file order. They are valid until
// the next call.
func (r *chunkReader) readChunks(chunks []chunk, span timeline.Range) ([]Packet, error) {
	totalSize, packetCount := 0, 0
	for _, c := range chunks {
		totalSize, packetCount = totalSize+c.size, packetCount+c.packetCount
	}
	r.records, r.packets = slices.Grow(r.records, totalSize), slices.Grow(r.packets, packetCount)
	buffer, packets := r.records[:totalSize], r.packets
	for len(chunks) > 0 {
		run, remaining := chunks[0], chunks
		for chunks = chunks[1:]; len(chunks) > 0 && run.isFollowedBy(&chunks[0]); chunks = chunks[1:] {
			run.size += chunks[0].size
		}
		_, err := run.storage.ReadAt(buffer[:run.size], run.offset)
		if err == nil {
			err = verifyChunks(remaining[:len(remaining)-len(chunks)], buffer)
		}
		if err == nil {
			packets, err = appendPackets(packets, run.format.clone(), buffer[:run.size], span)
		}
		if err != nil {
			return nil, fmt.Errorf("%d bytes at offset %d: %w", run.size, run.offset, err)
		}
		buffer = buffer[run.size:]
	}
	return packets, nil
}

func verifyChunks(chunks []chunk, records []byte) error {
	for _, c := range chunks {
		if xxh3.Hash(records[:c.size]) != c.checksum {
			return errors.New("the content differs")
		}
		records = records[c.size:]
	}
	return nil
}

// isFollowedBy reports whether one read of an uncompressed file can fetch both chunks.
func (c *chunk) isFollowedBy(next *chunk) bool {
	_, isFile := c.storage.(fileStorage)
	return isFile && c.storage == next.storage && c.offset+int64(c.size) == next.offset
}

func appendPackets(packets []Packet, format fileFormat, records []byte, span timeline.Range) ([]Packet, error) {
	var frame Packet
	for len(records) >= recordPrefixSize {
		size, err := format.measureRecord(records)
		if err != nil || size > len(records) {
			return nil, fmt.Errorf("a record of %d bytes does not fit the remaining %d of its chunk", size, len(records))
		}
		isPacket, err := format.parseRecord(records[:size], &frame)
		if err != nil {
			return nil, err
		}
		if isPacket && span.Contains(frame.Time) {
			packets = append(packets, frame)
		}
		records = records[size:]
	}
	return packets, nil
}
