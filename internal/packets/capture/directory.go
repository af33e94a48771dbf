package capture

import (
	"context"
	"maps"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
)

var captureFileName = regexp.MustCompile(`(?i)^(.+)\.(pcap|pcapng|cap)(\.gz|\.zst)?$`)

// Directory is a Source over a directory with one capture file, or one subdirectory of rotated files,
// per host. It reads a host's files when they are first needed.
type Directory struct {
	recordings map[string]func() (*Recording, error)
	spill      spillStore
}

// OpenDirectory lists the hosts in the directory at path.
func OpenDirectory(path string) (*Directory, error) {
	hostPaths, err := findHostPaths(path)
	if err != nil {
		return nil, err
	}
	d := &Directory{recordings: map[string]func() (*Recording, error){}, spill: spillStore{memoryLimit: spillMemoryLimit}}
	semaphore := make(chan struct{}, runtime.GOMAXPROCS(0)) // bounds the memory of read buffers and decompressors
	for host, hostPath := range hostPaths {
		d.recordings[host] = sync.OnceValues(func() (*Recording, error) {
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			return openRecording(hostPath, &d.spill)
		})
	}
	return d, nil
}

func findHostPaths(path string) (map[string]string, error) {
	entries, err := listVisibleEntries(path)
	if err != nil {
		return nil, err
	}
	hostPaths := map[string]string{}
	for _, entry := range entries {
		host, hostPath := entry.Name(), filepath.Join(path, entry.Name())
		if match := captureFileName.FindStringSubmatch(host); match != nil {
			host = match[1]
		} else if !entry.IsDir() {
			continue
		}
		if other, found := hostPaths[host]; found {
			return nil, input.Errorf("%s and %s are both captures of host %q; remove one, or move all its files into a subdirectory of that name", other, hostPath, host)
		}
		hostPaths[host] = hostPath
	}
	if len(hostPaths) == 0 {
		return nil, input.Errorf("%s: no captures; expected HOST.pcap, HOST.pcapng (also .gz or .zst) or a subdirectory HOST/", path)
	}
	return hostPaths, nil
}

// Hosts returns the sorted names of the hosts that have a capture.
func (d *Directory) Hosts() []string { return slices.Sorted(maps.Keys(d.recordings)) }

// Recording returns the capture of host, which covers no time if the directory has none.
func (d *Directory) Recording(host string) (*Recording, error) {
	if open, found := d.recordings[host]; found {
		return open()
	}
	return &Recording{}, nil
}

// ReadWindow implements Source. A malformed file gives an input error.
func (d *Directory) ReadWindow(ctx context.Context, host string, span timeline.Range) (Window, error) {
	recording, err := d.Recording(host)
	if err != nil {
		return Window{}, err
	}
	return recording.ReadWindow(ctx, host, span)
}

// Close releases the temporary file that holds decompressed captures.
func (d *Directory) Close() error { return d.spill.Close() }
