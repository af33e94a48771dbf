// Package fileutil provides a flat directory with durable writes, which tests can replace.
package fileutil

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FileSystem is one flat directory. Tests replace it to simulate power loss and I/O errors.
type FileSystem interface {
	// Create creates or truncates a file. The name is durable after the next SyncDirectory.
	Create(name string) (File, error)
	Open(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	Truncate(name string, size int64) error
	List() ([]string, error)
	SyncDirectory() error
	// GetCapacity returns the free and total bytes of the underlying device.
	GetCapacity() (free, total int64, err error)
}

// File is the part of os.File that a FileSystem provides.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Seeker
	io.Closer
	Truncate(size int64) error
	Sync() error
}

// Directory is the FileSystem at a path of the operating system.
type Directory string

// CreateDirectory durably creates the directory at path, and its missing parents.
func CreateDirectory(path string) (Directory, error) {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return Directory(path), err
	}
	parent, err := CreateDirectory(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	return Directory(path), parent.SyncDirectory()
}

// Lock excludes other processes that call it, until the returned file is closed.
func (d Directory) Lock(programName string) (*os.File, error) {
	file, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s is in use by another %s: %w", d, programName, err)
	}
	return file, nil
}

func (d Directory) joinPath(name string) string { return filepath.Join(string(d), name) }

// Create implements FileSystem.
func (d Directory) Create(name string) (File, error) {
	return os.OpenFile(d.joinPath(name), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
}

// Open implements FileSystem.
func (d Directory) Open(name string) (File, error) { return os.Open(d.joinPath(name)) }

// Rename implements FileSystem.
func (d Directory) Rename(oldName, newName string) error {
	return os.Rename(d.joinPath(oldName), d.joinPath(newName))
}

// Remove implements FileSystem.
func (d Directory) Remove(name string) error { return os.Remove(d.joinPath(name)) }

// Truncate implements FileSystem.
func (d Directory) Truncate(name string, size int64) error {
	return os.Truncate(d.joinPath(name), size)
}

// List implements FileSystem.
func (d Directory) List() ([]string, error) {
	directory, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(-1)
}

// SyncDirectory implements FileSystem.
func (d Directory) SyncDirectory() error {
	directory, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// GetCapacity implements FileSystem.
func (d Directory) GetCapacity() (free, total int64, err error) {
	var status unix.Statfs_t
	err = unix.Statfs(string(d), &status)
	return int64(status.Bavail) * int64(status.Bsize), int64(status.Blocks) * int64(status.Bsize), err
}

// TemporarySuffix ends the name of a file that WriteFile has not yet renamed.
const TemporarySuffix = ".tmp"

// WriteFile atomically and durably replaces the file name with data.
func WriteFile(files FileSystem, name string, data []byte) error {
	file, err := files.Create(name + TemporarySuffix)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = files.Rename(name+TemporarySuffix, name)
	}
	if err != nil {
		_ = files.Remove(name + TemporarySuffix) // callers classify only the first error
		return err
	}
	return files.SyncDirectory()
}

// ReadFile returns the content of the file name.
func ReadFile(files FileSystem, name string) ([]byte, error) {
	file, size, err := OpenWithSize(files, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), data)
	return data, err
}

// OpenWithSize opens the file name and returns its size in bytes.
func OpenWithSize(files FileSystem, name string) (File, int64, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, 0, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		file.Close()
		return nil, 0, err
	}
	return file, size, nil
}
