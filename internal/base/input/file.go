package input

import (
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

type fileReader struct {
	io.Reader
	closeFile func() error
}

func (r fileReader) Close() error { return r.closeFile() }

// Open opens path, and decompresses it if its extension is .gz or .zst in any letter case.
func Open(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, &Error{Err: err}
	}
	var decompressor io.ReadCloser
	switch strings.ToLower(filepath.Ext(path)) {
	case ".gz":
		decompressor, err = gzip.NewReader(file)
	case ".zst":
		var decoder *zstd.Decoder
		if decoder, err = zstd.NewReader(file, zstd.WithDecoderConcurrency(1)); err == nil {
			decompressor = decoder.IOReadCloser()
		}
	default:
		return file, nil
	}
	if err != nil {
		file.Close()
		return nil, Errorf("%s: %w", path, err)
	}
	return fileReader{decompressor, func() error {
		decompressor.Close()
		return file.Close()
	}}, nil
}

// OpenText is Open for text files: it yields UTF-8 without a byte-order mark.
func OpenText(path string) (io.ReadCloser, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	return fileReader{transform.NewReader(file, unicode.BOMOverride(transform.Nop)), file.Close}, nil
}

// ReadText returns the content of the text file at path, which must not exceed maxSize bytes.
func ReadText(path string, maxSize int) ([]byte, error) {
	file, err := OpenText(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1))
	if err != nil {
		return nil, Errorf("%s: %w", path, err)
	}
	if len(text) > maxSize {
		return nil, Errorf("%s: file exceeds the limit of %d bytes", path, maxSize)
	}
	return text, nil
}
