package main

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/httpapi"
	"kilntrace/internal/packets/capture"
)

// growthReloadInterval is the least time between two reloads for files that only grow, as under a running tcpdump. Until then,
// their new time is not_captured.
const growthReloadInterval = time.Minute

// fileServer serves a model and capture files, and opens them again after they have changed.
type fileServer struct {
	ctx   context.Context
	flags *fileFlags

	mutex      sync.RWMutex // a request holds it for reading
	files      *indexedFiles
	mux        *http.ServeMux
	states     map[string]capture.FileState // by path, from before files was opened
	edgeHashes map[string]uint64            // by path, for the sizes in states
	growthTime time.Time                    // of the latest reload for growth
}

func (s *fileServer) readStates() map[string]capture.FileState {
	states := capture.ReadFileStates(s.flags.capturesPath)
	states[s.flags.modelPath], _ = capture.ReadFileState(s.flags.modelPath) // zero for a pipe
	return states
}

// hasGrown requires the mutex.
func (s *fileServer) hasGrown(path string, state capture.FileState) bool {
	size := s.states[path].Size
	return path != s.flags.modelPath && state.Size > size && capture.HashFileEdges(path, size) == s.edgeHashes[path]
}

// classifyChange requires the mutex.
func (s *fileServer) classifyChange(states map[string]capture.FileState) (needsReload, isGrowth bool) {
	if s.files == nil || len(states) != len(s.states) {
		return true, false
	}
	for path, earlier := range s.states {
		if states[path] != earlier && !s.hasGrown(path, states[path]) {
			return true, false
		}
	}
	return !maps.Equal(states, s.states) && time.Since(s.growthTime) >= growthReloadInterval, true
}

// reloadIfChanged opens the files unless they are open and unchanged.
func (s *fileServer) reloadIfChanged() error {
	s.mutex.RLock()
	needsReload, _ := s.classifyChange(s.readStates())
	s.mutex.RUnlock()
	if !needsReload {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	states := s.readStates()
	needsReload, isGrowth := s.classifyChange(states)
	if !needsReload {
		return nil
	}
	edgeHashes := map[string]uint64{}
	for path, state := range states {
		if state.Size > 0 {
			edgeHashes[path] = capture.HashFileEdges(path, state.Size)
		}
	}
	files, err := openIndexedFiles(s.ctx, s.flags, true)
	if err != nil {
		return err
	}
	if s.files != nil {
		s.files.close()
	}
	s.files, s.states, s.edgeHashes, s.mux = files, states, edgeHashes, http.NewServeMux()
	if isGrowth {
		s.growthTime = time.Now()
	}
	httpapi.RegisterRoutes(s.mux.Handle, files.node, files.search, files.node.Explain)
	s.mux.Handle("POST "+api.ExplainPath, api.NewExplainHandler(files.node.Explain))
	go files.search.RunIndexer(0)
	return nil
}

func (s *fileServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, "/api/") {
		if err := s.reloadIfChanged(); err != nil {
			api.WriteError(w, fmt.Errorf("the files have changed: %w", err))
			return
		}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := api.ServeWellFormed(w, r, s.mux); err != nil {
		api.WriteError(w, err)
	}
}

func (s *fileServer) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files.close()
}
