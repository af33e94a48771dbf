package main

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/loop"
	"kilntrace/internal/sim/workload"
)

// The entries of the directory -segments.
const (
	modelFile   = "site.model"
	indexFile   = "index.gob"
	segmentFile = "segments"
)

// storedWindow locates the segment of one tile in segmentFile.
type storedWindow struct {
	Missing      []timeline.Missing
	Drops        []capture.Drop
	Offset, Size int
}

func locateInput(name string) string { return filepath.Join(*workloadDirectory, name) }

func loadModel() *model.Model {
	path := filepath.Join(*segmentDirectory, modelFile)
	if _, err := os.Stat(path); err != nil {
		built, _, err := learn.BuildFromFiles(learn.Files{
			Protocol: locateInput(workload.ProtocolFile), Deployment: locateInput(workload.DeploymentFile),
			Structure: locateInput(workload.StructureFile), Profiles: []string{locateInput(workload.ProfileFile)},
		}, model.Parameters{})
		requireSuccess(err)
		data, err := built.Marshal()
		requireSuccess(err)
		requireSuccess(os.MkdirAll(*segmentDirectory, 0o755))
		requireSuccess(os.WriteFile(path, data, 0o644))
	}
	loaded, err := model.Load(path)
	requireSuccess(err)
	return loaded
}

// loadSegments maps the segments into memory, so that they are no part of the measured heap.
func (s *site) loadSegments() {
	indexPath, path := filepath.Join(*segmentDirectory, indexFile), filepath.Join(*segmentDirectory, segmentFile)
	if _, err := os.Stat(indexPath); err != nil {
		writer := &segmentWriter{file: createFile(path), windows: map[recordKey]storedWindow{}}
		if manifest, err := loop.LoadManifest(locateInput(workload.LoopDirectory)); err == nil {
			s.encodeLoop(manifest, writer)
		} else {
			s.encodeCaptures(writer)
		}
		requireSuccess(writer.file.Close())
		writeGob(indexPath, writer.windows)
	}
	readGob(indexPath, &s.windows)
	file, err := os.Open(path)
	requireSuccess(err)
	defer file.Close()
	information, err := file.Stat()
	requireSuccess(err)
	s.segments, err = unix.Mmap(int(file.Fd()), 0, int(information.Size()), unix.PROT_READ, unix.MAP_SHARED)
	requireSuccess(err)
}

// segmentWriter appends to segmentFile. It is safe for concurrent use.
type segmentWriter struct {
	mutex   sync.Mutex
	file    *os.File
	size    int
	windows map[recordKey]storedWindow
}

func (w *segmentWriter) addTile(host string, tile timeline.Tile, frames []packet.Frame, window storedWindow) {
	encoded, err := segment.Encode(segment.Header{Host: host, Range: tile.Range()}, frames)
	requireSuccess(err)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, err = w.file.Write(encoded)
	requireSuccess(err)
	window.Offset, window.Size = w.size, len(encoded)
	w.windows[recordKey{Host: host, Start: tile.Range().Start}] = window
	w.size += len(encoded)
}

func (s *site) encodeCaptures(writer *segmentWriter) {
	captures, err := s.model.Deployment.OpenCaptures(locateInput(workload.CaptureDirectory))
	requireSuccess(err)
	defer captures.Close()
	extents, err := captures.ReadExtents(context.Background(), captures.Hosts())
	requireSuccess(err)
	var span timeline.Range
	for _, extent := range extents {
		span = span.Hull(extent)
	}
	s.visitHosts(func(host deployment.HostIndex) {
		for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
			window, err := captures.ReadWindow(context.Background(), s.getName(host), tile.Range())
			requireSuccess(err)
			frames, err := window.ReadFrames()
			requireSuccess(err)
			writer.addTile(s.getName(host), tile, frames, storedWindow{Missing: window.Missing, Drops: window.Drops})
		}
	})
}

// encodeLoop encodes the first iteration, with a tile before it for the hosts whose clocks are late, and a second after it.
func (s *site) encodeLoop(manifest *loop.Manifest, writer *segmentWriter) {
	end := timeline.TileAt(manifest.Start + int64(manifest.Period+time.Second))
	s.visitHosts(func(host deployment.HostIndex) {
		reader, err := manifest.OpenReader(locateInput(workload.LoopDirectory), s.getName(host), time.Unix(0, manifest.Start))
		requireSuccess(err)
		defer reader.Close()
		for tile := timeline.TileAt(manifest.Start) - 1; tile < end; tile++ {
			var frames []packet.Frame
			for {
				data, rawTime, err := reader.AppendFrame(nil, tile.Range().End)
				requireSuccess(err)
				if len(data) == 0 {
					break
				}
				frames = append(frames, packet.Frame{Time: rawTime, Data: data, Length: uint32(len(data)), LinkType: packet.LinkEthernet})
			}
			writer.addTile(s.getName(host), tile, frames, storedWindow{})
		}
	})
}
