package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/packets/capture"
	"kilntrace/internal/search"
	"kilntrace/internal/search/index"
)

// indexLifetime is how long the index of capture files is kept after it was written.
const indexLifetime = 7 * 24 * time.Hour

// indexedFiles is capture files with a search index.
type indexedFiles struct {
	node   *search.FileNode
	search *search.Service
	close  func()
}

// openIndexedFiles reads the files of every host if needsExtents is set, which a search and a relative window require.
func openIndexedFiles(ctx context.Context, flags *fileFlags, needsExtents bool) (*indexedFiles, error) {
	source, err := flags.openSource()
	if err != nil {
		return nil, err
	}
	// The fingerprint precedes every read, so the index of a file that grows meanwhile is never used again.
	directory, releaseDirectory, err := createIndexDirectory(source.captures)
	if err != nil {
		source.captures.Close()
		return nil, err
	}
	node := &search.FileNode{Source: source.captures, Engine: source.Engine}
	if needsExtents {
		node, err = search.NewFileNode(ctx, source.Engine, source.captures)
	}
	service := search.NewService(ctx, node, search.Options{Directory: directory})
	files := &indexedFiles{node, service, func() {
		service.Close()
		releaseDirectory()
		source.captures.Close()
	}}
	if err != nil {
		files.close()
		return nil, err
	}
	return files, nil
}

// createIndexDirectory returns the directory of these captures in the user's cache, or a temporary one if there is no cache.
func createIndexDirectory(captures *capture.Directory) (directory string, release func(), err error) {
	digest := xxhash.New()
	fmt.Fprintln(digest, describeBuild())
	cacheRoot, err := os.UserCacheDir()
	if err == nil && captures.WriteFingerprint(digest) == nil {
		root := filepath.Join(cacheRoot, "kilntrace", "search")
		directory = filepath.Join(root, fmt.Sprintf("%016x", digest.Sum64()))
		if os.MkdirAll(directory, 0o700) == nil {
			return directory, func() { _ = index.RemoveExpired(root, time.Now().Add(-indexLifetime)) }, nil // the next run tries again
		}
	}
	directory, err = os.MkdirTemp("", "kilntrace-index-")
	return directory, func() { os.RemoveAll(directory) }, err
}

// describeBuild distinguishes executables of one solver revision, whose findings may differ during development.
func describeBuild() string {
	path, _ := os.Executable() // Stat then fails too
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.Size(), info.ModTime().UnixNano())
}
