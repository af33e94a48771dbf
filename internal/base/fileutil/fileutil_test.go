package fileutil

import (
	"errors"
	"syscall"
	"testing"
)

// fullDirectory creates files, but has no space for their content.
type fullDirectory struct{ Directory }

func (d fullDirectory) Create(name string) (File, error) {
	file, err := d.Directory.Create(name)
	return fullFile{file}, err
}

type fullFile struct{ File }

func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func TestFailedWriteLeavesNoTemporaryFile(t *testing.T) {
	directory := fullDirectory{Directory(t.TempDir())}
	if err := WriteFile(directory, "name", []byte("data")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("WriteFile returned %v, expected ENOSPC", err)
	}
	if names, err := directory.List(); err != nil || len(names) > 0 {
		t.Errorf("files %v and error %v, expected neither", names, err)
	}
}
