package archive

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
)

// ErrDamaged means that an object is absent, truncated or corrupt. Any other error says nothing about the object.
var ErrDamaged = errors.New("the object is absent, truncated or corrupt")

// Bucket stores immutable objects under keys whose parts are separated by slashes. It is safe for concurrent use.
type Bucket interface {
	// GetLocation returns the URL, without credentials.
	GetLocation() string
	// PutObject creates the whole object durably, or no object.
	PutObject(ctx context.Context, key string, data []byte) error
	// ReadObject returns size bytes from offset on, or an error. The size is positive.
	ReadObject(ctx context.Context, key string, offset, size int64) ([]byte, error)
	// ListNames returns the names of the objects and the directories that are directly in directory.
	ListNames(ctx context.Context, directory string) ([]string, error)
	// DeleteObject also succeeds for an absent object.
	DeleteObject(ctx context.Context, key string) error
}

// OpenBucket returns the Bucket at s3://BUCKET/PREFIX or file:///DIRECTORY. It does not access it.
func OpenBucket(location string) (Bucket, error) {
	parsed, err := url.Parse(location)
	switch {
	case err != nil || parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "": // it may hold a secret
		return nil, errors.New("expected s3://BUCKET/PREFIX or file:///DIRECTORY, without credentials or parameters")
	case parsed.Scheme == "s3" && parsed.Host != "":
		return openS3Bucket(parsed.Host, strings.Trim(parsed.Path, "/"))
	case parsed.Scheme == "file" && parsed.Host == "" && filepath.IsAbs(parsed.Path):
		return directoryBucket(parsed.Path), nil
	}
	return nil, fmt.Errorf("%q is neither s3://BUCKET/PREFIX nor file:///DIRECTORY", location)
}
