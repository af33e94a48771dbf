package profile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unicode"

	"kilntrace/internal/base/input"
)

// MaxSpanFileSize is the size limit of one span file after decompression, in bytes.
const MaxSpanFileSize = 1 << 30

var errFileTooLarge = fmt.Errorf("span file exceeds the limit of %d bytes; split it into several", MaxSpanFileSize)

const (
	// detectionSize is the number of leading bytes that determine a file's format.
	detectionSize = 4096
	// maxDocumentDepth limits the arrays and envelopes around a span document.
	maxDocumentDepth = 4
)

func (l *loader) readFile(path string) error {
	file, err := openProfileFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, detectionSize)
	start, err := reader.Peek(detectionSize)
	if err != nil && err != io.EOF {
		return input.Errorf("%s: %w", path, err)
	}
	if !isBinary(start) && !isSpanJSON(start) {
		messages, err := l.readLines(path, reader)
		l.files = append(l.files, messages)
		return err
	}
	if err := l.readSpans(path, reader); err != nil {
		return input.Errorf("%s: %w", path, err)
	}
	return nil
}

// openProfileFile is input.OpenText, except for the Collector's compressed frames, which are no zstd stream
// even if the name ends in .zst.
func openProfileFile(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, &input.Error{Err: err}
	}
	var start [frameHeaderSize + len(zstdMagic)]byte
	if _, err := file.ReadAt(start[:], 0); err == nil && string(start[frameHeaderSize:]) == zstdMagic {
		return file, nil
	}
	defer file.Close() // only after OpenText, so that the writer of a pipe always has a reader
	return input.OpenText(path)
}

func isBinary(start []byte) bool {
	return bytes.ContainsFunc(start[:min(len(start), 512)], func(r rune) bool { return r < ' ' && !unicode.IsSpace(r) })
}

// spanKeys holds the top-level keys of JSON documents from tracing tools. No line of profile.jsonl has one
// before a key of its own.
var spanKeys = []string{
	"resourceSpans", "resource_spans", "resourceMetrics", "resource_metrics", "resourceLogs", "resource_logs", "resourceProfiles",
	"batches", "trace", "traces", "result", "error", "metrics", "data", "total", "limit", "offset", "errors", "traceID",
	"spans", "processes",
	"traceId", "localEndpoint", "SpanContext", "context",
}

// isSpanJSON reports whether start begins an array, or an object with one of spanKeys and none of profile.jsonl.
func isSpanJSON(start []byte) (isSpan bool) {
	decoder := json.NewDecoder(bytes.NewReader(start))
	if opening, _ := decoder.Token(); opening != json.Delim('{') {
		return opening == json.Delim('[')
	}
	for {
		token, _ := decoder.Token()
		key, isKey := token.(string)
		if key == "send_ns" || key == "from_class" {
			return false
		}
		isSpan = isSpan || slices.Contains(spanKeys, key)
		if !isKey || decoder.Decode(new(json.RawMessage)) != nil {
			return isSpan
		}
	}
}

// spanReader accumulates the spans of one file.
type spanReader struct {
	path     string
	warnings *warningSet
	spans    []*span
}

func (l *loader) readSpans(path string, reader io.Reader) error {
	if info, err := os.Stat(path); err == nil && info.Size() > MaxSpanFileSize {
		return errFileTooLarge
	}
	data, err := io.ReadAll(io.LimitReader(reader, MaxSpanFileSize+1))
	if err != nil {
		return err
	}
	if len(data) > MaxSpanFileSize {
		return errFileTooLarge
	}
	r := spanReader{path: path, warnings: &l.warnings}
	if isBinary(data) {
		err = r.parseBinary(data)
	} else {
		err = r.parseJSON(data)
	}
	for _, s := range r.spans {
		s.path = path
	}
	l.spans = append(l.spans, r.spans...)
	return err
}

// parseJSON reads a sequence of JSON documents. An error names its line.
func (r *spanReader) parseJSON(data []byte) error {
	for decoder := json.NewDecoder(bytes.NewReader(data)); ; {
		rest := bytes.TrimLeft(data[decoder.InputOffset():], " \t\r\n")
		var document json.RawMessage
		err := decoder.Decode(&document)
		if err == io.EOF {
			return nil
		}
		if err == nil {
			err = r.parseDocument(document, 0)
		}
		if err == nil {
			continue
		}
		offset := len(data) - len(rest)
		if syntax, found := errors.AsType[*json.SyntaxError](json.NewDecoder(bytes.NewReader(rest)).Decode(&document)); found {
			offset += int(syntax.Offset) - 1
		}
		return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:offset], []byte("\n")), err)
	}
}

// parseDocument reads a JSON value in any span format, which its keys determine.
func (r *spanReader) parseDocument(document json.RawMessage, depth int) error {
	if depth > maxDocumentDepth {
		return fmt.Errorf("spans lie deeper than the limit of %d arrays and envelopes", maxDocumentDepth)
	}
	var elements []json.RawMessage
	var keys map[string]json.RawMessage
	if json.Unmarshal(document, &elements) == nil { // also null
		for _, element := range elements {
			if err := r.parseDocument(element, depth+1); err != nil {
				return err
			}
		}
		return nil
	}
	if json.Unmarshal(document, &keys) != nil {
		return fmt.Errorf("value %.40q is not a span document", document)
	}
	findValue := func(names ...string) json.RawMessage {
		for _, name := range names {
			if value := keys[name]; value != nil && string(value) != "null" {
				return value
			}
		}
		return nil
	}
	if resources := findValue("resourceSpans", "resource_spans", "batches"); resources != nil {
		return r.parseOTLPJSON(resources)
	}
	if inner := findValue("data", "result", "trace"); inner != nil { // Jaeger's API, its version 3, and Tempo's version 2
		return r.parseDocument(inner, depth+1)
	}
	switch {
	case findValue("spans") != nil:
		return r.parseJaegerTrace(document)
	case findValue("binaryAnnotations") != nil:
		return errors.New("spans are in Zipkin's version 1 format; export them from /api/v2")
	case findValue("traceId") != nil:
		return r.parseZipkinSpan(document)
	case findValue("errors", "error") != nil:
		return fmt.Errorf("file is an error response of a tracing API: %.200q", findValue("errors", "error"))
	case findValue("traces") != nil:
		return errors.New("file is a search result of Tempo, which holds no whole traces; fetch each from /api/v2/traces/ID")
	case findValue("SpanContext", "context") != nil:
		return errors.New("spans are from an OpenTelemetry SDK's console exporter; use an OTLP exporter")
	case findValue("send_ns") != nil:
		return errors.New("a profile.jsonl record is in an array or among spans; expected one record a line")
	}
	for key := range keys {
		if slices.Contains(spanKeys, key) {
			return nil // metrics, logs or an empty response
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return fmt.Errorf("document %.80q is not OTLP, Jaeger, Tempo or Zipkin JSON", document)
}
