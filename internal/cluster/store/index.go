package store

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"kilntrace/internal/base/fileutil"
)

const (
	indexEntrySize = descriptorSize + 12 // descriptor, payload size, offset, checksum
	// searchBlockEntries is the number of entries at which a binary search switches to a sequential read.
	searchBlockEntries = 64
	maxBlockEntries    = 4096
)

// encodeIndex returns the content of the index file of entries.
func encodeIndex(entries []Entry) []byte {
	type keyedEntry struct {
		key   indexKey
		entry *Entry
	}
	sorted := make([]keyedEntry, len(entries))
	for i := range entries {
		sorted[i] = keyedEntry{makeIndexKey(entries[i].Key), &entries[i]}
	}
	slices.SortFunc(sorted, func(a, b keyedEntry) int {
		return cmp.Or(a.key.compare(b.key), cmp.Compare(a.entry.offset, b.entry.offset))
	})
	data := make([]byte, 0, len(entries)*indexEntrySize)
	for _, keyed := range sorted {
		start := len(data)
		data = appendDescriptor(data, keyed.entry.Descriptor)
		data = byteOrder.AppendUint32(byteOrder.AppendUint32(data, keyed.entry.Size), keyed.entry.offset)
		data = byteOrder.AppendUint32(data, crc32.Checksum(data[start:], checksumTable))
	}
	return data
}

// readIndexEntries reads and verifies count entries from position.
func readIndexEntries(file io.ReaderAt, position, count int) ([]Entry, error) {
	data := make([]byte, count*indexEntrySize)
	if _, err := file.ReadAt(data, int64(position)*indexEntrySize); errors.Is(err, syscall.EIO) {
		return nil, ErrCorrupt
	} else if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, count)
	for encoded := range slices.Chunk(data, indexEntrySize) {
		if crc32.Checksum(encoded[:indexEntrySize-4], checksumTable) != byteOrder.Uint32(encoded[indexEntrySize-4:]) {
			return nil, ErrCorrupt
		}
		entries = append(entries, Entry{
			Descriptor: decodeDescriptor(encoded),
			Size:       byteOrder.Uint32(encoded[descriptorSize:]),
			offset:     byteOrder.Uint32(encoded[descriptorSize+4:]),
		})
	}
	return entries, nil
}

// searchIndex returns the entries in keys of the index file name, which must hold entryCount entries.
func searchIndex(files fileutil.FileSystem, name string, entryCount int, keys keyRange) ([]Entry, error) {
	file, size, err := fileutil.OpenWithSize(files, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrCorrupt
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if size != int64(entryCount)*indexEntrySize {
		return nil, ErrCorrupt
	}
	position, end := 0, entryCount
	for end-position > searchBlockEntries {
		middle := (position + end) / 2
		probe, err := readIndexEntries(file, middle, 1)
		if err != nil {
			return nil, err
		}
		if makeIndexKey(probe[0].Key).compare(keys.first) < 0 {
			position = middle + 1
		} else {
			end = middle
		}
	}
	var entries []Entry
	for blockSize := searchBlockEntries; position < entryCount; blockSize = min(2*blockSize, maxBlockEntries) {
		block, err := readIndexEntries(file, position, min(blockSize, entryCount-position))
		if err != nil {
			return nil, err
		}
		for _, entry := range block {
			if key := makeIndexKey(entry.Key); key.compare(keys.last) > 0 {
				return entries, nil
			} else if key.compare(keys.first) >= 0 {
				entries = append(entries, entry)
			}
		}
		position += len(block)
	}
	return entries, nil
}

// memoryIndex is the index of a partition that has no index file yet.
type memoryIndex map[indexKey][]Entry

func (m memoryIndex) add(entries []Entry) {
	for _, entry := range entries {
		key := makeIndexKey(entry.Key)
		m[key] = append(m[key], entry)
	}
}

// search returns a copy of the entries in keys, in no particular order.
func (m memoryIndex) search(keys keyRange) []Entry {
	if keys.first == keys.last {
		return slices.Clone(m[keys.first])
	}
	var entries []Entry
	for key, group := range m {
		if key.compare(keys.first) >= 0 && key.compare(keys.last) <= 0 {
			entries = append(entries, group...)
		}
	}
	return entries
}
