package capture

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

// Directory is a Source over a directory with the capture files of each host. It reads a host's files
// when they are first needed.
type Directory struct {
	recordings map[string]func() (*Recording, error)
	hostPaths  map[string][]string
	absent     Recording // of a host without files
	spill      spillStore

	describedPorts packet.PortRanges
}

// OpenDirectory lists the captures in the directory at path, and assigns them to hostNames. Without
// hostNames, each file name or subdirectory names its own host.
func OpenDirectory(path string, hostNames ...string) (*Directory, error) {
	return OpenMirroredDirectory(path, hostNames, nil)
}

// OpenMirroredDirectory is OpenDirectory for a site in which the capture of one of mirrors can stand for those of its hosts.
func OpenMirroredDirectory(path string, hostNames []string, mirrors []Mirror) (*Directory, error) {
	names := slices.Clone(hostNames)
	for _, mirror := range mirrors {
		names = append(names, mirror.Name)
	}
	hostPaths, unusedNames, err := findHostPaths(path, names)
	if err != nil {
		return nil, err
	}
	d := &Directory{
		hostPaths:  hostPaths,
		recordings: map[string]func() (*Recording, error){},
		spill:      spillStore{memoryLimit: spillMemoryLimit},
	}
	if len(unusedNames) > 0 {
		detail := fmt.Sprintf("no capture is named after this host, and these match no host: %s", joinNames(unusedNames))
		d.absent.details = map[int64]string{0: detail}
	}
	semaphore := make(chan struct{}, runtime.GOMAXPROCS(0)) // bounds the memory of read buffers and decompressors
	for host, paths := range hostPaths {
		d.recordings[host] = sync.OnceValues(func() (*Recording, error) {
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			recording, err := openRecording(paths, &d.spill)
			if err == nil {
				recording.UncoverDescribedPorts(d.describedPorts)
			}
			return recording, err
		})
	}
	for i := range mirrors {
		if err := d.replaceMirror(&mirrors[i]); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// replaceMirror replaces the capture of mirror, if d has one, by those of its hosts.
func (d *Directory) replaceMirror(mirror *Mirror) error {
	open, paths := d.recordings[mirror.Name], d.hostPaths[mirror.Name]
	if open == nil {
		return nil
	}
	delete(d.recordings, mirror.Name)
	split := sync.OnceValues(func() ([]*Recording, error) {
		whole, err := open()
		if err != nil {
			return nil, err
		}
		return whole.splitRecording(mirror, &d.spill)
	})
	for index, host := range mirror.Hosts {
		if own := d.hostPaths[host.Name]; len(own) > 0 {
			return input.Errorf("%s and %s, the capture of its tap, are both captures of host %q; remove one", own[0], paths[0], host.Name)
		}
		d.hostPaths[host.Name] = paths
		d.recordings[host.Name] = func() (*Recording, error) {
			recordings, err := split()
			if err != nil {
				return nil, err
			}
			return recordings[index], nil
		}
	}
	return nil
}

// Hosts returns the sorted names of the hosts that have a capture.
func (d *Directory) Hosts() []string { return slices.Sorted(maps.Keys(d.recordings)) }

// Recording returns the capture of host, which covers no time if the directory has none.
func (d *Directory) Recording(host string) (*Recording, error) {
	if open, found := d.recordings[host]; found {
		return open()
	}
	return &d.absent, nil
}

// ReadWindow implements Source. A malformed file gives an input error.
func (d *Directory) ReadWindow(ctx context.Context, host string, span timeline.Range) (Window, error) {
	recording, err := d.Recording(host)
	if err != nil {
		return Window{}, err
	}
	return recording.ReadWindow(ctx, host, span)
}

// ReadExtents indexes the files of hosts in parallel. It returns, for each that has a capture, the range from its
// first covered instant to its last.
func (d *Directory) ReadExtents(ctx context.Context, hosts []string) (map[string]timeline.Range, error) {
	recordings := make([]*Recording, len(hosts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, host := range hosts {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				recordings[index], err = d.Recording(host)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	extents := map[string]timeline.Range{}
	for index, recording := range recordings {
		if extent := recording.getExtent(); !extent.IsEmpty() {
			extents[hosts[index]] = extent
		}
	}
	return extents, nil
}

// ListUncovered returns the Window.Missing of span, and reads no packet.
func (d *Directory) ListUncovered(_ context.Context, host string, span timeline.Range) ([]timeline.Missing, error) {
	recording, err := d.Recording(host)
	if err != nil {
		return nil, err
	}
	return recording.listUncovered(host, span), nil
}

// Close releases the temporary file that holds decompressed captures.
func (d *Directory) Close() error { return d.spill.Close() }
