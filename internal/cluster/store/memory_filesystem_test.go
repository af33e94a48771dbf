package store

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"kilntrace/internal/base/fileutil"
)

// memoryFileSystem is a fileutil.FileSystem that distinguishes written from synced state.
type memoryFileSystem struct {
	mutex       sync.Mutex
	names       map[string]*memoryInode
	syncedNames map[string]*memoryInode
	// injectError, if set, is called under mutex before each mutation, and may fail it.
	injectError func(operation string) error
	// capacity, if not 0, is the total size of the files above which a write fails.
	capacity int64
}

type memoryInode struct {
	data, syncedData []byte
	unreadableSize   int64 // reads that start below this offset fail
}

type memoryFile struct {
	system *memoryFileSystem
	*memoryInode
}

func newMemoryFileSystem() *memoryFileSystem {
	return &memoryFileSystem{names: map[string]*memoryInode{}, syncedNames: map[string]*memoryInode{}}
}

// simulatePowerLoss returns the state after a power loss: the synced names and data, and a random
// subset of the unsynced 64-byte sectors.
func (m *memoryFileSystem) simulatePowerLoss(random *rand.Rand) *memoryFileSystem {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result := newMemoryFileSystem()
	for _, name := range slices.Sorted(maps.Keys(m.syncedNames)) {
		inode := m.syncedNames[name]
		data := slices.Clone(inode.syncedData)
		if unsynced := inode.data[min(len(data), len(inode.data)):]; len(unsynced) > 0 {
			for sector := range slices.Chunk(unsynced[:random.IntN(len(unsynced)+1)], 64) {
				if random.IntN(4) == 0 {
					sector = make([]byte, len(sector))
				}
				data = append(data, sector...)
			}
		}
		result.names[name] = &memoryInode{data: data, syncedData: slices.Clone(data)}
	}
	result.syncedNames = maps.Clone(result.names)
	return result
}

func (m *memoryFileSystem) mutate(operation string, apply func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.injectError != nil {
		if err := m.injectError(operation); err != nil {
			return err
		}
	}
	return apply()
}

func (m *memoryFileSystem) Create(name string) (fileutil.File, error) {
	inode := &memoryInode{}
	return memoryFile{m, inode}, m.mutate("create", func() error {
		m.names[name] = inode
		return nil
	})
}

func (m *memoryFileSystem) Open(name string) (fileutil.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	return memoryFile{m, m.names[name]}, nil
}

func (m *memoryFileSystem) Rename(oldName, newName string) error {
	return m.mutate("rename", func() error {
		m.names[newName] = m.names[oldName]
		delete(m.names, oldName)
		return nil
	})
}

func (m *memoryFileSystem) Remove(name string) error {
	return m.mutate("remove", func() error {
		delete(m.names, name)
		return nil
	})
}

func (m *memoryFileSystem) Truncate(name string, size int64) error {
	return m.mutate("truncate", func() error {
		inode := m.names[name]
		inode.data = inode.data[:size]
		inode.syncedData = inode.syncedData[:min(size, int64(len(inode.syncedData)))]
		return nil
	})
}

func (m *memoryFileSystem) List() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.names)), nil
}

func (m *memoryFileSystem) SyncDirectory() error {
	return m.mutate("sync directory", func() error {
		m.syncedNames = maps.Clone(m.names)
		return nil
	})
}

func (m *memoryFileSystem) GetCapacity() (free, total int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.capacity == 0 {
		return 1 << 40, 1 << 40, nil
	}
	return m.capacity - m.countBytes(), m.capacity, nil
}

func (m *memoryFileSystem) countBytes() (byteCount int64) {
	for _, inode := range m.names {
		byteCount += int64(len(inode.data))
	}
	return byteCount
}

func (f memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	if offset < f.unreadableSize {
		return 0, syscall.EIO
	}
	length := copy(buffer, f.data[min(int(offset), len(f.data)):])
	if length < len(buffer) {
		return length, io.EOF
	}
	return length, nil
}

func (f memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.system.mutate("write", func() error {
		if growth := offset + int64(len(data)-len(f.data)); f.system.capacity != 0 &&
			f.system.countBytes()+growth > f.system.capacity {
			return syscall.ENOSPC
		}
		f.data = append(f.data, make([]byte, max(0, int(offset)+len(data)-len(f.data)))...)
		copy(f.data[offset:], data)
		return nil
	})
}

// Seek supports only the query for the file's size.
func (f memoryFile) Seek(int64, int) (int64, error) {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	return int64(len(f.data)), nil
}

func (f memoryFile) Truncate(size int64) error {
	return f.system.mutate("truncate", func() error {
		f.data = f.data[:size]
		return nil
	})
}

func (f memoryFile) Sync() error {
	return f.system.mutate("sync", func() error {
		f.syncedData = slices.Clone(f.data)
		return nil
	})
}

func (f memoryFile) Close() error { return nil }
