package input

import (
	"bytes"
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
		decompressor, err = gzip.NewReader(trimZeroTail(file))
	case ".zst":
		var decoder *zstd.Decoder
		if decoder, err = zstd.NewReader(trimZeroTail(file), zstd.WithDecoderConcurrency(1)); err == nil {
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

// trimZeroTail returns the content of file without the zeros that a crash leaves of unwritten pages. A decompressor would turn
// them into data, whereas it reports an early end.
func trimZeroTail(file *os.File) io.Reader {
	const minTailSize = 64 // exceeds the zeros in which an intact file can end
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return file
	}
	end, page := info.Size(), make([]byte, 64<<10)
	for keptSize := 0; keptSize == 0 && end > 0; {
		part := page[:min(end, int64(len(page)))]
		if _, err := file.ReadAt(part, end-int64(len(part))); err != nil {
			return file // the decompressor gets the same error
		}
		keptSize = len(bytes.TrimRight(part, "\x00"))
		end -= int64(len(part) - keptSize)
	}
	if info.Size()-end < minTailSize {
		return file
	}
	return io.LimitReader(file, end)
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
