package spool

import (
	"os"

	"golang.org/x/sys/unix"

	"kilntrace/internal/input"
	"kilntrace/internal/store"
)

// Directory is the store.FileSystem of a spool, locked against other processes.
type Directory struct {
	store.Directory
	lockFile *os.File
}

// LockDirectory creates the directory at path if necessary, and locks it until Close.
func LockDirectory(path string) (*Directory, error) {
	files, err := store.CreateDirectory(path)
	d := &Directory{Directory: files}
	if err == nil {
		d.lockFile, err = files.Lock("agent")
	}
	if err != nil {
		return nil, input.Errorf("spool directory: %w", err)
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		d.Close()
		return nil, input.Errorf("spool directory %s is not writable: %w", path, err)
	}
	return d, nil
}

// Create creates a file, and first the directory if that was deleted while the agent ran.
func (d *Directory) Create(name string) (store.File, error) {
	if _, err := store.CreateDirectory(string(d.Directory)); err != nil {
		return nil, err
	}
	return d.Directory.Create(name)
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lockFile.Close() }
