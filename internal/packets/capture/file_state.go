package capture

import (
	"fmt"
	"io"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FileState identifies the content of a file without reading it.
type FileState struct {
	Device, Inode uint64
	Size          int64
	ModifiedAt    unix.Timespec
	ChangedAt     unix.Timespec
}

// ReadFileState fails for anything but a regular file.
func ReadFileState(path string) (FileState, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return FileState{}, fmt.Errorf("%s: %w", path, err)
	} else if status.Mode&unix.S_IFMT != unix.S_IFREG {
		return FileState{}, fmt.Errorf("%s is not a regular file", path)
	}
	return FileState{uint64(status.Dev), status.Ino, status.Size, status.Mtim, status.Ctim}, nil
}

// HasGrownFrom reports whether s is the file of earlier with more bytes.
func (s FileState) HasGrownFrom(earlier FileState) bool {
	return s.Device == earlier.Device && s.Inode == earlier.Inode && s.Size > earlier.Size
}

// VisitFiles calls visit with the present state of every file of the hosts, in a fixed order.
func (d *Directory) VisitFiles(visit func(host, path string, state FileState)) error {
	for _, host := range d.Hosts() {
		paths, err := listAllFiles(d.hostPaths[host])
		if err != nil {
			return err
		}
		for _, path := range paths {
			state, err := ReadFileState(path)
			if err != nil {
				return err
			}
			visit(host, path, state)
		}
	}
	return nil
}

// WriteFingerprint writes the name and the state of every file to digest, to identify the captures without reading their
// packets. It fails for a pipe.
func (d *Directory) WriteFingerprint(digest io.Writer) error {
	fmt.Fprintln(digest, d.absent.details)
	return d.VisitFiles(func(host, path string, state FileState) { fmt.Fprintln(digest, host, filepath.Base(path), state) })
}
