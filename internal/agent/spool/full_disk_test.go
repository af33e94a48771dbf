package spool

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/segment"
)

// fullFileSystem creates files, but has no space for their content.
type fullFileSystem struct{ fileutil.FileSystem }

func (f fullFileSystem) Create(name string) (fileutil.File, error) {
	file, err := f.FileSystem.Create(name)
	return fullFile{file}, err
}

type fullFile struct{ fileutil.File }

func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func TestFailedAppendLeavesNoEmptyFile(t *testing.T) {
	directory := t.TempDir()
	s, err := Open(fileutil.Directory(directory), Options{Host: "a", MaxSize: 1 << 20})
	testutil.NoError(t, err)
	defer s.Close()
	s.files = fullFileSystem{s.files}
	for tile := timeline.Tile(1); tile <= 3; tile++ {
		encoded, err := segment.Encode(segment.Header{Host: "a", Epoch: uint64(tile), Range: tile.Range()}, nil)
		testutil.NoError(t, err)
		if err := s.Append(tile.Range().Start, [][]byte{encoded}); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Append returned %v, expected ENOSPC", err)
		}
	}
	if paths, err := filepath.Glob(filepath.Join(directory, "*.spool")); err != nil || len(paths) > 0 {
		t.Errorf("files %v and error %v, expected neither", paths, err)
	}
}
