package capture

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
)

// spillMemoryLimit is how much decompressed content a Directory or Recording keeps in memory.
const spillMemoryLimit = 128 << 20

// spillStore gives random access to decompressed content. It keeps the first memoryLimit bytes in
// memory and the rest in an unlinked temporary file. It is safe for concurrent use.
type spillStore struct {
	memoryLimit int64
	totalSize   atomic.Int64
	fileSize    atomic.Int64

	createOnce  sync.Once
	file        *os.File
	createError error
}

func (s *spillStore) storeChunk(data []byte) (storage io.ReaderAt, offset int64, err error) {
	size := int64(len(data))
	if s.totalSize.Add(size) <= s.memoryLimit {
		return bytes.NewReader(bytes.Clone(data)), 0, nil
	}
	s.createOnce.Do(func() {
		s.file, s.createError = os.CreateTemp("", "kilntrace-")
		if s.createError == nil {
			s.createError = os.Remove(s.file.Name())
		}
	})
	if err = s.createError; err == nil {
		offset = s.fileSize.Add(size) - size
		_, err = s.file.WriteAt(data, offset)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("store a decompressed capture (TMPDIR selects the directory): %w", err)
	}
	return s.file, offset, nil
}

func (s *spillStore) Close() error {
	s.createOnce.Do(func() { s.createError = os.ErrClosed })
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
