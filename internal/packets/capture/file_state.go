package capture

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/zeebo/xxh3"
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

// HashFileEdges returns a hash of both ends of the first size bytes of a file, which appending to it does not change.
func HashFileEdges(path string, size int64) uint64 {
	const edgeSize = 4 << 10
	length := min(size, edgeSize)
	edges := make([]byte, 2*length)
	// What cannot be read stays zero, which differs from any content that could.
	_, _ = fileStorage(path).ReadAt(edges[:length], 0)
	_, _ = fileStorage(path).ReadAt(edges[length:], size-length)
	return xxh3.Hash(edges)
}

// ReadFileStates returns the states of the visible regular files in and below a directory of captures, by path.
func ReadFileStates(directory string) map[string]FileState {
	states := map[string]FileState{}
	addFileStates(states, directory, maxDirectoryDepth)
	return states
}

func addFileStates(states map[string]FileState, directory string, remainingDepth int) {
	entries, _ := listVisibleEntries(directory) // the files of an unreadable directory count as absent
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.name); entry.isDirectory && remainingDepth > 0 {
			addFileStates(states, path, remainingDepth-1)
		} else if state, err := ReadFileState(path); err == nil {
			states[path] = state
		}
	}
}

// WriteFingerprint writes the name and the state of every file to digest, to identify the captures without reading their
// packets. It fails for a pipe.
func (d *Directory) WriteFingerprint(digest io.Writer) error {
	fmt.Fprintln(digest, d.absent.details)
	for _, host := range d.Hosts() {
		paths, _, err := listAllFiles(d.hostPaths[host])
		if err != nil {
			return err
		}
		for _, path := range paths {
			state, err := ReadFileState(path)
			if err != nil {
				return err
			}
			fmt.Fprintln(digest, host, filepath.Base(path), state)
		}
	}
	return nil
}
