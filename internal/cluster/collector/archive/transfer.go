package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
)

// The requests of background work, each within backgroundTimeout.

var errWriteFailed = errors.New("cannot write")

// putVerified writes an object, and reads it back.
func (s *Service) putVerified(ctx context.Context, key string, data []byte) error {
	limited, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	if err := s.Bucket.PutObject(limited, key, data); err != nil {
		return fmt.Errorf("%w %s: %w", errWriteFailed, key, err)
	}
	stored, err := s.readObject(ctx, key, int64(len(data)))
	if err == nil && !bytes.Equal(stored, data) {
		err = fmt.Errorf("read %s back: %w", key, ErrDamaged)
	}
	return err
}

func (s *Service) readObject(ctx context.Context, key string, size int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	data, err := s.Bucket.ReadObject(ctx, key, 0, size)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return data, nil
}

func (s *Service) listNames(ctx context.Context, directory string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	names, err := s.Bucket.ListNames(ctx, directory)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", directory, err)
	}
	return names, nil
}

func (s *Service) deleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	if err := s.Bucket.DeleteObject(ctx, key); err != nil {
		return fmt.Errorf("delete %s: %w", key, err)
	}
	return nil
}
