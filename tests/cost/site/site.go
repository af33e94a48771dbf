package main

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// cacheSize is that of a collector by default.
const cacheSize = 3 << 29

type recordKey struct {
	Host    string
	Start   int64
	Variant uint64 // 0 for a segment
}

// site is a capture.Source and a query.RecordStore in memory.
type site struct {
	model       *model.Model
	first, last timeline.Tile
	hosts       []deployment.HostIndex // the captured ones
	windows     map[recordKey]storedWindow
	segments    []byte
	readCount   atomic.Int64

	mutex sync.RWMutex
	state state
}

// state is the content of the files -load and -save.
type state struct {
	Records    map[recordKey][]byte
	SolveTimes map[string]time.Duration // by host
}

func readGob(path string, value any) {
	file, err := os.Open(path)
	requireSuccess(err)
	defer file.Close()
	requireSuccess(gob.NewDecoder(bufio.NewReader(file)).Decode(value))
}

func writeGob(path string, value any) {
	file := createFile(path)
	requireSuccess(gob.NewEncoder(file).Encode(value))
	requireSuccess(file.Close())
}

func openSite() *site {
	s := &site{model: loadModel(), first: math.MaxInt64, state: state{map[recordKey][]byte{}, map[string]time.Duration{}}}
	for index, host := range s.model.Deployment.Hosts {
		if host.IsCaptured() {
			s.hosts = append(s.hosts, deployment.HostIndex(index))
		}
	}
	s.loadSegments()
	for key := range s.windows {
		s.first, s.last = min(s.first, timeline.TileAt(key.Start)), max(s.last, timeline.TileAt(key.Start))
	}
	if *loadPath != "" {
		readGob(*loadPath, &s.state)
	}
	return s
}

func (s *site) getName(host deployment.HostIndex) string { return s.model.Deployment.Hosts[host].Name }

func (s *site) visitHosts(visit func(deployment.HostIndex)) {
	requireSuccess(schedule.RunAll(context.Background(), len(s.hosts), *workerCount, func(_ context.Context, index int) error {
		visit(s.hosts[index])
		return nil
	}))
}

// ReadWindow implements capture.Source.
func (s *site) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	stored, found := s.windows[recordKey{Host: host, Start: span.Start}]
	if !found {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotCaptured}}}, nil
	}
	s.readCount.Add(1)
	part, err := segment.NewPart(s.segments[stored.Offset:][:stored.Size], span)
	return capture.Window{Frames: segment.Parts{part}, Missing: stored.Missing, Drops: stored.Drops}, err
}

// Put implements query.RecordStore.
func (s *site) Put(host string, span timeline.Range, variant uint64, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.Records[recordKey{host, span.Start, variant}] = data
}

// Get implements query.RecordStore.
func (s *site) Get(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	data, found := s.state.Records[recordKey{host, span.Start, variant}]
	return data, found
}

func (s *site) newEngine() (*query.Engine, *query.Resources) {
	resources := query.NewResources(cacheSize, query.DefaultMaxSteps)
	resources.Scheduler = schedule.New(*workerCount)
	engine, err := query.NewEngine(s.model, s, query.Options{Resources: resources, Records: s})
	requireSuccess(err)
	return engine, resources
}

// describeRecords returns the size and a digest of the records of variant.
func (s *site) describeRecords(variant uint64) string {
	var digest uint64
	var size int
	for key, data := range s.state.Records {
		if key.Variant == variant {
			digest, size = digest+xxhash.Sum64(data), size+len(data)
		}
	}
	return fmt.Sprintf("records: %d bytes, digest %016x", size, digest)
}
