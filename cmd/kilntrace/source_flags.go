package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/frontend/gctune"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// sourceFlags choose between a cluster and capture files.
type sourceFlags struct {
	server       serverFlags
	modelVersion string
	files        fileFlags
}

func (f *sourceFlags) registerFlags(command *cobra.Command) {
	f.server.registerFlags(command)
	command.Flags().StringVar(&f.modelVersion, "model-version", "",
		"published model `VERSION` (default: the one that applies at the start of the window)")
	f.files.registerFlags(command)
}

// usesCluster reports whether the flags name a cluster rather than capture files.
func (f *sourceFlags) usesCluster() (bool, error) {
	usesCluster, usesFiles := f.server.address != "" || f.modelVersion != "", f.files != fileFlags{}
	if usesCluster == usesFiles {
		return false, input.Errorf("give either --server (optionally with --model-version), or --model with --captures")
	}
	return usesCluster, nil
}

// fileFlags name a model and capture files.
type fileFlags struct {
	modelPath, capturesPath string
	pipedModel              *model.Model // which cannot be read again
}

func (f *fileFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.modelPath, "model", "", "model `FILE` from 'kilntrace model build'")
	command.Flags().StringVar(&f.capturesPath, "captures", "",
		"`DIR` with one capture file, or one subdirectory of rotated files, per host or tap")
}

// fileSource is an engine over capture files. The caller closes captures.
type fileSource struct {
	*query.Engine
	captures *capture.Directory
}

func (f *fileFlags) loadModel() (*model.Model, error) {
	if f.pipedModel != nil {
		return f.pipedModel, nil
	}
	loaded, err := model.Load(f.modelPath)
	if _, stateError := capture.ReadFileState(f.modelPath); stateError != nil {
		f.pipedModel = loaded
	}
	return loaded, err
}

func (f *fileFlags) openSource() (*fileSource, error) {
	if f.modelPath == "" || f.capturesPath == "" {
		return nil, input.Errorf("--model and --captures are both required")
	}
	loaded, err := f.loadModel()
	if err != nil {
		return nil, err
	}
	return openFileSource(loaded, f.capturesPath)
}

func openFileSource(loaded *model.Model, capturesPath string) (*fileSource, error) {
	hosts, _ := os.ReadDir(capturesPath) // OpenCaptures reports an error
	hostCount := len(hosts)
	for _, tap := range loaded.Deployment.Taps {
		hostCount += len(tap.Hosts) - 1
	}
	cacheSize := query.ChooseCacheSize(hostCount)
	gctune.Tune(gctune.Budget{Minimum: 256 << 20, Maximum: cacheSize * 3 / 2})
	captures, err := loaded.OpenCaptures(capturesPath)
	if err != nil {
		return nil, err
	}
	engine, err := query.NewEngine(loaded, captures, query.Options{Resources: query.NewResources(cacheSize, query.DefaultMaxSteps)})
	if err != nil {
		captures.Close()
		return nil, err
	}
	return &fileSource{engine, captures}, nil
}

// findEnd returns the end of the latest capture, from which relative times count back.
func (s *fileSource) findEnd() (time.Time, error) {
	extent, err := s.findExtent()
	return time.Unix(0, extent.End), err
}

// findExtent returns the range from the start of the earliest capture to the end of the latest.
func (s *fileSource) findExtent() (extent timeline.Range, err error) {
	extents, err := s.captures.ReadExtents(context.Background(), s.captures.Hosts())
	for _, hostExtent := range extents {
		extent = extent.Hull(hostExtent)
	}
	return extent, err
}
