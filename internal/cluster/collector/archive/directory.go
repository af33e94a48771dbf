package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"kilntrace/internal/base/fileutil"
)

// directoryBucket is a Bucket in the directory of that name, which all collectors must share.
type directoryBucket string

// runUntilDone returns the result of run, or else the error of ctx, since a network file system can block without limit.
func runUntilDone[Result any](ctx context.Context, run func() (Result, error)) (Result, error) {
	var result, zero Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = run()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func (d directoryBucket) GetLocation() string { return "file://" + filepath.Clean(string(d)) }

func (d directoryBucket) getPath(key string) string { return filepath.Join(string(d), key) }

func (d directoryBucket) PutObject(ctx context.Context, key string, data []byte) error {
	_, err := runUntilDone(ctx, func() (any, error) {
		files, err := fileutil.CreateDirectory(filepath.Dir(d.getPath(key)))
		if err != nil {
			return nil, err
		}
		return nil, fileutil.WriteFile(files, filepath.Base(key), data)
	})
	return err
}

func (d directoryBucket) ReadObject(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	data, err := runUntilDone(ctx, func() ([]byte, error) {
		file, err := os.Open(d.getPath(key))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, size)
		_, err = file.ReadAt(data, offset)
		return data, err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, err
}

func (d directoryBucket) ListNames(ctx context.Context, directory string) ([]string, error) {
	names, err := runUntilDone(ctx, fileutil.Directory(d.getPath(directory)).List)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (d directoryBucket) DeleteObject(ctx context.Context, key string) error {
	_, err := runUntilDone(ctx, func() (any, error) {
		if err := os.Remove(d.getPath(key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		_ = os.Remove(filepath.Dir(d.getPath(key))) // fails unless the directory is empty
		return nil, nil
	})
	return err
}
