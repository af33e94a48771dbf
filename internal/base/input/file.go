package input

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxYAMLSize is the size limit of a YAML file, in bytes.
const MaxYAMLSize = 16 << 20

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

// ReadYAML decodes the file at path into target. An unknown key is an error that names its line.
// It returns the file's text, for Locate.
func ReadYAML(path string, target any) ([]byte, error) {
	text, err := ReadText(path, MaxYAMLSize)
	if err != nil {
		return nil, err
	}
	text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
	if err := yaml.UnmarshalWithOptions(text, target, yaml.Strict()); err != nil {
		return nil, Errorf("%s: %w", path, err)
	}
	return text, nil
}

// Locate returns the line of the node at yamlPath, such as "$.hosts[2].name". For an absent node it
// returns the line of the nearest ancestor, or 1.
func Locate(text []byte, yamlPath string) int {
	path, err := yaml.PathString(yamlPath)
	if err != nil {
		return 1
	}
	node, err := path.ReadNode(bytes.NewReader(text))
	if err != nil || node == nil {
		if end := strings.LastIndexByte(yamlPath, '.'); end > 1 {
			return Locate(text, yamlPath[:end])
		}
		return 1
	}
	return node.GetToken().Position.Line
}
