package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
)

// WriteFile writes subject to path atomically, and returns the file's SHA-256. Evidence may be irreplaceable,
// so an existing file with other content is an error unless replace is set.
func (f Format) WriteFile(ctx context.Context, path string, subject *Subject, replace bool) (digest string, err error) {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		return "", input.Errorf("%s is not a regular file", path)
	}
	hasContent := err == nil && info.Size() > 0
	var content bytes.Buffer
	if err := f.Write(ctx, &content, subject); err != nil {
		return "", err
	}
	if hasContent && !replace {
		if existing, err := readFile(path); err != nil || !bytes.Equal(existing, content.Bytes()) {
			return "", input.Errorf("%s exists and has other content; give --force to replace it", path)
		}
	}
	err = fileutil.WritePrivate(path, content.Bytes())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return "", input.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	return computeDigest(content.Bytes()), err
}

// VerifyFile is Verify for the bundle at path.
func VerifyFile(ctx context.Context, path, expectedDigest string) (*Verification, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, &input.Error{Err: err}
	}
	result, err := Verify(ctx, data, expectedDigest)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

func readFile(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || info.Size() > MaxBundleSize) {
		return nil, fmt.Errorf("%s is not a regular file of at most %d bytes", path, MaxBundleSize)
	}
	return os.ReadFile(path)
}
