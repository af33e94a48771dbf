package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/packets/segment"
)

const (
	recordMagic      = "KTR1"
	descriptorSize   = KeySize + 16
	recordHeaderSize = 12 + descriptorSize // magic, checksum, payload length, descriptor
	// KeySize is the size of an encoded Key, in bytes.
	KeySize = 32
	// MaxRecordSize is the size limit of a record's payload, in bytes.
	MaxRecordSize = 64 << 20
)

// ErrCorrupt means that stored bytes are absent or fail their checksum.
var ErrCorrupt = errors.New("stored data is corrupt")

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// HostKey is the hash of a host's name.
type HostKey uint64

// HashHost returns the key of the host with the given name.
func HashHost(name string) HostKey { return HostKey(placement.HashHost(name)) }

// Key identifies a segment.
type Key struct {
	Host  HostKey
	Epoch uint64
	timeline.Range
}

// Flags are the properties of a segment that the index keeps.
type Flags uint32

// The flags.
const (
	HasPackets Flags = 1 << iota
	Uncovered
)

// Descriptor is what the store knows about a segment without reading it.
type Descriptor struct {
	Key
	Digest     uint64 // the first bytes of the segment's content hash
	ReceivedAt uint32 // when the cluster received the segment, in Unix seconds
	Flags      Flags
}

// Describe returns the descriptor of a segment that was received at the given Unix second.
func Describe(header segment.Header, receivedAt int64) Descriptor {
	descriptor := Descriptor{
		Key:        Key{HashHost(header.Host), header.Epoch, header.Range},
		Digest:     byteOrder.Uint64(header.Hash[:]),
		ReceivedAt: uint32(receivedAt),
	}
	if header.PacketCount > 0 {
		descriptor.Flags |= HasPackets
	}
	if header.Uncovered {
		descriptor.Flags |= Uncovered
	}
	return descriptor
}

// Record is a segment with its descriptor.
type Record struct {
	Descriptor
	Data []byte
}

// Entry locates a durable record.
type Entry struct {
	Descriptor
	Size      uint32 // of the payload
	offset    uint32
	Partition PartitionID
}

func (e Entry) getRecordSize() int64 { return recordHeaderSize + int64(e.Size) }

func (e Entry) getEndOffset() int64 { return int64(e.offset) + e.getRecordSize() }

// AppendKey appends the KeySize bytes that encode key.
func AppendKey(buffer []byte, key Key) []byte {
	for _, value := range [...]uint64{uint64(key.Host), key.Epoch, uint64(key.Start), uint64(key.End)} {
		buffer = byteOrder.AppendUint64(buffer, value)
	}
	return buffer
}

// DecodeKey decodes the first KeySize bytes of data.
func DecodeKey(data []byte) Key {
	return Key{
		Host:  HostKey(byteOrder.Uint64(data)),
		Epoch: byteOrder.Uint64(data[8:]),
		Range: timeline.Range{Start: int64(byteOrder.Uint64(data[16:])), End: int64(byteOrder.Uint64(data[24:]))},
	}
}

func appendDescriptor(buffer []byte, descriptor Descriptor) []byte {
	buffer = byteOrder.AppendUint64(AppendKey(buffer, descriptor.Key), descriptor.Digest)
	return byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, descriptor.ReceivedAt), uint32(descriptor.Flags))
}

func decodeDescriptor(data []byte) Descriptor {
	return Descriptor{
		Key:        DecodeKey(data),
		Digest:     byteOrder.Uint64(data[KeySize:]),
		ReceivedAt: byteOrder.Uint32(data[KeySize+8:]),
		Flags:      Flags(byteOrder.Uint32(data[KeySize+12:])),
	}
}

func appendRecord(buffer []byte, record Record) []byte {
	start := len(buffer)
	buffer = append(buffer, recordMagic+"\x00\x00\x00\x00"...)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(record.Data)))
	buffer = append(appendDescriptor(buffer, record.Descriptor), record.Data...)
	byteOrder.PutUint32(buffer[start+4:], crc32.Checksum(buffer[start+8:], checksumTable))
	return buffer
}

// bindOffset mixes the file offset into the checksum of the encoded record. A copy of a record
// inside a captured packet is then never mistaken for a record. A second call undoes the first.
func bindOffset(record []byte, offset uint32) {
	byteOrder.PutUint32(record[4:], byteOrder.Uint32(record[4:])^offset)
}

// readRecord reads and verifies the record at offset, whose payload has the given size.
func readRecord(file io.ReaderAt, offset, size uint32) (Record, error) {
	return readRecordInto(make([]byte, recordHeaderSize+int(size)), file, offset)
}

// readRecordInto is readRecord with a buffer of the record's encoded size.
func readRecordInto(data []byte, file io.ReaderAt, offset uint32) (Record, error) {
	if _, err := file.ReadAt(data, int64(offset)); errors.Is(err, io.EOF) {
		return Record{}, fmt.Errorf("%w: read %d bytes at offset %d: %v", ErrCorrupt, len(data), offset, err)
	} else if err != nil {
		return Record{}, classifyReadError(err)
	}
	if string(data[:4]) != recordMagic || byteOrder.Uint32(data[4:])^offset != crc32.Checksum(data[8:], checksumTable) {
		return Record{}, fmt.Errorf("%w: the record at offset %d has a wrong magic or checksum", ErrCorrupt, offset)
	}
	return Record{decodeDescriptor(data[12:]), data[recordHeaderSize:]}, nil
}

// scanRecords returns an entry for each valid record of a data file. After invalid bytes it
// continues at the next magic, so corruption loses only the records that it touches. If the
// device fails to return some bytes, it returns the other entries and errUnreadable.
func scanRecords(file io.ReaderAt, fileSize int64) (entries []Entry, readErr error) {
	chunk := make([]byte, 1024)
	for offset := int64(0); offset+recordHeaderSize <= fileSize; {
		length, err := file.ReadAt(chunk[:min(int64(len(chunk)), fileSize-offset)], offset)
		if isDeviceError(err) {
			readErr = classifyReadError(err)
			offset += int64(len(chunk))
			continue
		} else if err != nil {
			return nil, err
		}
		if index := bytes.Index(chunk[:length], []byte(recordMagic)); index != 0 {
			if index < 0 {
				index = length - len(recordMagic) + 1
			}
			offset += int64(index)
			continue
		}
		record := Record{}
		size := byteOrder.Uint32(chunk[8:])
		if err = ErrCorrupt; int64(size) <= min(MaxRecordSize, fileSize-offset-recordHeaderSize) {
			record, err = readRecord(file, uint32(offset), size)
		}
		switch {
		case errors.Is(err, errUnreadable):
			readErr = err
			offset++
		case errors.Is(err, ErrCorrupt):
			offset++
		case err != nil:
			return nil, err
		default:
			entries = append(entries, Entry{Descriptor: record.Descriptor, Size: size, offset: uint32(offset)})
			offset += recordHeaderSize + int64(size)
		}
	}
	return entries, readErr
}

// GroupRanges returns the merged ranges of keys, by epoch.
func GroupRanges(keys []Key) map[EpochKey][]timeline.Range {
	rangesByEpoch := map[EpochKey][]timeline.Range{}
	for _, key := range keys {
		epoch := EpochKey{Host: key.Host, Epoch: key.Epoch}
		rangesByEpoch[epoch] = append(rangesByEpoch[epoch], key.Range)
	}
	for epoch, ranges := range rangesByEpoch {
		rangesByEpoch[epoch] = timeline.MergeRanges(ranges)
	}
	return rangesByEpoch
}
