package spool

import (
	"os"

	"golang.org/x/sys/unix"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
)

// Directory is the fileutil.FileSystem of a spool, locked against other processes.
type Directory struct {
	fileutil.Directory
	lockFile *os.File
}

// LockDirectory creates the directory at path if necessary, and locks it until Close.
func LockDirectory(path string) (*Directory, error) {
	files, err := fileutil.CreateDirectory(path)
	d := &Directory{Directory: files}
	if err == nil {
		d.lockFile, err = files.Lock("agent")
	}
	if err != nil {
		return nil, input.ClassifySystemError("spool directory", err)
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		d.Close()
		return nil, input.ClassifySystemError("spool directory "+path+" is not writable", err)
	}
	return d, nil
}

// Create creates a file, and first the directory if that was deleted while the agent ran.
func (d *Directory) Create(name string) (fileutil.File, error) {
	if _, err := fileutil.CreateDirectory(string(d.Directory)); err != nil {
		return nil, err
	}
	return d.Directory.Create(name)
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lockFile.Close() }
