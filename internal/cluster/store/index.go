package store

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sort"
)

const (
	indexEntrySize = descriptorSize + 12 // descriptor, payload size, offset, checksum
	// searchBlockEntries is the number of entries at which a binary search switches to a sequential read.
	searchBlockEntries = 64
	// maxBlockEntries is the number of entries in one read.
	maxBlockEntries = 1024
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
	entries := make([]Entry, 0, count)
	buffer := make([]byte, min(count, maxBlockEntries)*indexEntrySize)
	for offset, end := position*indexEntrySize, (position+count)*indexEntrySize; offset < end; offset += len(buffer) {
		data := buffer[:min(len(buffer), end-offset)]
		_, err := file.ReadAt(data, int64(offset))
		if errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%w: read %d bytes at offset %d: %v", ErrCorrupt, len(data), offset, err)
		} else if err != nil {
			return nil, classifyReadError(err)
		}
		for encoded := range slices.Chunk(data, indexEntrySize) {
			if crc32.Checksum(encoded[:indexEntrySize-4], checksumTable) != byteOrder.Uint32(encoded[indexEntrySize-4:]) {
				return nil, fmt.Errorf("%w: the entry at offset %d fails its checksum", ErrCorrupt, (position+len(entries))*indexEntrySize)
			}
			entries = append(entries, Entry{
				Descriptor: decodeDescriptor(encoded),
				Size:       byteOrder.Uint32(encoded[descriptorSize:]),
				offset:     byteOrder.Uint32(encoded[descriptorSize+4:]),
			})
		}
	}
	return entries, nil
}

// searchIndexFile returns the entries in keys of a partition's index file, which must hold entryCount entries.
func (s *Store) searchIndexFile(id PartitionID, entryCount int, keys keyRange) ([]Entry, error) {
	defer s.health.operations.endOperation(s.health.operations.beginOperation())
	key := fileKey{id, true}
	file, err := s.openFiles.acquireFile(s.files, key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %v", ErrCorrupt, err)
	} else if err != nil {
		return nil, classifyReadError(err)
	}
	defer file.release()
	entries, err := searchIndex(file, entryCount, keys)
	if errors.Is(err, ErrCorrupt) { // the file may have been replaced since it was opened
		s.openFiles.forgetFile(key)
	}
	return entries, err
}

func searchIndex(file *openFile, entryCount int, keys keyRange) ([]Entry, error) {
	if file.size != int64(entryCount)*indexEntrySize {
		return nil, fmt.Errorf("%w: the file has %d bytes, expected %d", ErrCorrupt, file.size, entryCount*indexEntrySize)
	}
	position, err := findBlock(file, entryCount, func(key indexKey) bool { return key.compare(keys.first) < 0 })
	if err != nil {
		return nil, err
	}
	if keys.first != keys.last {
		return readKeyRange(file, position, entryCount, keys)
	}
	var entries []Entry
	for ; position < entryCount; position += searchBlockEntries {
		block, err := file.loadBlock(position, min(searchBlockEntries, entryCount-position))
		if err != nil {
			return nil, err
		}
		first, end := findKeys(block.entries, keys)
		entries = append(entries, block.entries[first:end]...)
		if end < len(block.entries) {
			break
		}
	}
	return entries, nil
}

// readKeyRange returns the entries in keys, which start at or after position. It finds their end first, and so
// allocates once.
func readKeyRange(file *openFile, position, entryCount int, keys keyRange) ([]Entry, error) {
	lastBlock, err := findBlock(file, entryCount, func(key indexKey) bool { return key.compare(keys.last) <= 0 })
	if err != nil {
		return nil, err
	}
	entries, err := readIndexEntries(file, position, min(lastBlock+searchBlockEntries, entryCount)-position)
	if err != nil {
		return nil, err
	}
	first, end := findKeys(entries, keys)
	return entries[first:end], nil
}

// findKeys returns the indexes [first, end) of the sorted entries that are in keys.
func findKeys(entries []Entry, keys keyRange) (first, end int) {
	first = sort.Search(len(entries), func(i int) bool { return makeIndexKey(entries[i].Key).compare(keys.first) >= 0 })
	rest := entries[first:]
	return first, first + sort.Search(len(rest), func(i int) bool { return makeIndexKey(rest[i].Key).compare(keys.last) > 0 })
}

// findBlock returns the position of the last block of searchBlockEntries whose first key satisfies isBefore, or 0.
func findBlock(file *openFile, entryCount int, isBefore func(indexKey) bool) (position int, err error) {
	low, high := 0, (entryCount+searchBlockEntries-1)/searchBlockEntries
	for high-low > 1 {
		middle := (low + high) / 2
		probe, err := file.loadBlock(middle*searchBlockEntries, 1)
		if err != nil {
			return 0, err
		}
		if isBefore(probe.firstKey) {
			low = middle
		} else {
			high = middle
		}
	}
	return low * searchBlockEntries, nil
}

// indexBlock is the first or all entries of a block of an index file.
type indexBlock struct {
	firstKey indexKey
	entries  []Entry
}

// loadBlock returns at least count entries from position, which starts a block, and keeps them while the file is open. The
// lookups of one query are neighbours in the index, so most then need no system call.
func (f *openFile) loadBlock(position, count int) (*indexBlock, error) {
	cached := &f.blocks[position/searchBlockEntries]
	if block := cached.Load(); block != nil && len(block.entries) >= count {
		return block, nil
	}
	entries, err := readIndexEntries(f, position, count)
	if err != nil {
		return nil, err
	}
	block := &indexBlock{makeIndexKey(entries[0].Key), entries}
	cached.Store(block)
	return block, nil
}

// memoryIndex is the index of a partition that has no index file yet, or was sealed last.
type memoryIndex map[indexKey][]Entry

func (m memoryIndex) add(entries []Entry) {
	for _, entry := range entries {
		key := makeIndexKey(entry.Key)
		m[key] = append(m[key], entry)
	}
}

// searchEntries returns a copy of the entries in keys, in no particular order.
func (m memoryIndex) searchEntries(keys keyRange) []Entry {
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
