package store

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sort"
	"syscall"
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
	_, err := file.ReadAt(data, int64(position)*indexEntrySize)
	if errors.Is(err, syscall.EIO) || errors.Is(err, io.EOF) {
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

// searchIndexFile returns the entries in keys of a partition's index file, which must hold entryCount entries.
func (s *Store) searchIndexFile(id PartitionID, entryCount int, keys keyRange) ([]Entry, error) {
	key := fileKey{id, true}
	file, err := s.openFiles.acquireFile(s.files, key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrCorrupt
	} else if err != nil {
		return nil, err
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
		return nil, ErrCorrupt
	}
	position, err := findBlock(file, entryCount, keys.first)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for blockSize := searchBlockEntries; position < entryCount; {
		var block []Entry
		if count := min(blockSize, entryCount-position); keys.first == keys.last {
			block, err = file.readCachedEntries(position, count)
		} else {
			block, err = readIndexEntries(file, position, count)
			blockSize = min(2*blockSize, maxBlockEntries)
		}
		if err != nil {
			return nil, err
		}
		first := sort.Search(len(block), func(i int) bool {
			return makeIndexKey(block[i].Key).compare(keys.first) >= 0
		})
		end := sort.Search(len(block), func(i int) bool { return makeIndexKey(block[i].Key).compare(keys.last) > 0 })
		entries = append(entries, block[first:end]...)
		if end < len(block) {
			break
		}
		position += len(block)
	}
	return entries, nil
}

// findBlock returns the position of the last block of searchBlockEntries that starts before key, or 0.
func findBlock(file *openFile, entryCount int, key indexKey) (position int, err error) {
	low, high := 0, (entryCount+searchBlockEntries-1)/searchBlockEntries
	for high-low > 1 {
		middle := (low + high) / 2
		probe, err := file.readCachedEntries(middle*searchBlockEntries, 1)
		if err != nil {
			return 0, err
		}
		if makeIndexKey(probe[0].Key).compare(key) < 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low * searchBlockEntries, nil
}

// readCachedEntries is readIndexEntries, with the results kept while the file is open. The lookups of one query are
// neighbours in the index, so most then need no system call. Callers must not modify the result.
func (f *openFile) readCachedEntries(position, count int) ([]Entry, error) {
	f.mutex.RLock()
	cached := f.entries[position]
	f.mutex.RUnlock()
	if len(cached) >= count {
		return cached[:count], nil
	}
	entries, err := readIndexEntries(f, position, count)
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.entries == nil {
		f.entries = map[int][]Entry{}
	}
	f.entries[position] = entries
	return entries, nil
}

// memoryIndex is the index of a partition that has no index file yet, or was sealed last.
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
