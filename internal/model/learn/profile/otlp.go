package profile

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	// resourceSpansTag is the first byte of a protobuf TracesData or ExportTraceServiceRequest.
	resourceSpansTag = 0x0a
	// frameHeaderSize is that of the big-endian size that the Collector's file exporter writes before a message.
	frameHeaderSize = 4
	zstdMagic       = "\x28\xb5\x2f\xfd"
)

// parseBinary reads one protobuf message, or the frames of the OpenTelemetry Collector's file exporter. A
// frame holds protobuf or JSON, and may be compressed.
func (r *spanReader) parseBinary(data []byte) error {
	if data[0] == resourceSpansTag {
		return r.parseOTLPProtobuf(data)
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxSpanFileSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	var firstErr error
	for offset, totalSize := 0, 0; offset < len(data); {
		rest := data[offset:]
		if len(rest) < frameHeaderSize || uint64(binary.BigEndian.Uint32(rest)) > uint64(len(rest)-frameHeaderSize) {
			if len(r.spans) == 0 {
				return fmt.Errorf("byte %d: binary data is truncated or is not OTLP protobuf", offset)
			}
			r.warnings.addName("span files whose last frame is cut off and ignored", fmt.Sprintf("%s: byte %d", r.path, offset))
			break
		}
		frame := rest[frameHeaderSize:][:binary.BigEndian.Uint32(rest)]
		frameOffset := offset
		offset += frameHeaderSize + len(frame)
		if bytes.HasPrefix(frame, []byte(zstdMagic)) {
			if frame, err = decompressor.DecodeAll(frame, nil); err != nil {
				return fmt.Errorf("byte %d: invalid zstd frame of the Collector's file exporter: %w", frameOffset, err)
			}
		}
		totalSize += len(frame)
		if totalSize > MaxSpanFileSize {
			return errFileTooLarge
		}
		if err := r.parseFrame(frame); err != nil { // protobuf does not say which signal it holds
			r.warnings.addName("frames that are ignored because they hold metrics, logs or damaged spans",
				fmt.Sprintf("%s: byte %d", r.path, frameOffset))
			if firstErr == nil {
				firstErr = fmt.Errorf("byte %d: %w", frameOffset, err)
			}
		}
	}
	if len(r.spans) == 0 {
		return firstErr
	}
	return nil
}

func (r *spanReader) parseFrame(frame []byte) error {
	if bytes.HasPrefix(frame, []byte("{")) {
		return r.parseJSON(frame)
	}
	return r.parseOTLPProtobuf(frame)
}

func (r *spanReader) parseOTLPProtobuf(data []byte) error {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(data)
	if err != nil {
		return fmt.Errorf("invalid OTLP protobuf: %w", err)
	}
	r.addOTLPSpans(traces)
	return nil
}

var (
	legacyScopeKey = regexp.MustCompile(`"instrumentation(LibrarySpans|_library_spans)"\s*:`)
	// base64ID matches an id in protobuf's standard JSON mapping, which Tempo uses; OTLP's own has hexadecimal ids.
	base64ID = regexp.MustCompile(`(?:Id|_id)"\s*:\s*"([A-Za-z0-9+/]{11}=|[A-Za-z0-9+/]{22}==)"`)
)

// parseOTLPJSON reads a JSON array of ResourceSpans.
func (r *spanReader) parseOTLPJSON(resources json.RawMessage) error {
	if resources[0] != '[' {
		return errors.New("invalid OTLP JSON: resourceSpans is not an array")
	}
	document := slices.Concat([]byte(`{"resourceSpans":`), resources, []byte("}"))
	document = legacyScopeKey.ReplaceAll(document, []byte(`"scopeSpans":`))
	if bytes.Contains(document, []byte(`="`)) {
		document = base64ID.ReplaceAllFunc(document, convertIDToHexadecimal)
	}
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(document)
	if err != nil {
		return fmt.Errorf("invalid OTLP JSON: %.200q", err)
	}
	r.addOTLPSpans(traces)
	return nil
}

// convertIDToHexadecimal rewrites a match of base64ID.
func convertIDToHexadecimal(match []byte) []byte {
	start := bytes.LastIndexByte(match[:len(match)-1], '"') + 1
	id, _ := base64.StdEncoding.AppendDecode(nil, match[start:len(match)-1]) // base64ID admits only valid input
	return fmt.Appendf(nil, `%s%x"`, match[:start], id)
}

func (r *spanReader) addOTLPSpans(traces ptrace.Traces) {
	for _, resource := range traces.ResourceSpans().All() {
		process := convertAttributes(resource.Resource().Attributes())
		for _, scope := range resource.ScopeSpans().All() {
			for _, source := range scope.Spans().All() {
				converted := convertOTLPSpan(source)
				converted.process = process
				converted.scope = scope.Scope().Name()
				r.spans = append(r.spans, converted)
			}
		}
	}
}

func convertOTLPSpan(source ptrace.Span) *span {
	traceID := source.TraceID().String()
	result := &span{
		id: newSpanID(traceID, source.SpanID().String()), parentID: newSpanID(traceID, source.ParentSpanID().String()),
		name: source.Name(), kind: parseSpanKind(source.Kind().String()),
		start: int64(source.StartTimestamp()), end: int64(source.EndTimestamp()),
		failed: source.Status().Code() == ptrace.StatusCodeError, errorText: source.Status().Message(),
		attributes: convertAttributes(source.Attributes()), isSampled: samplingThreshold.MatchString(source.TraceState().AsRaw()),
	}
	for _, link := range source.Links().All() {
		result.links = append(result.links, newSpanID(link.TraceID().String(), link.SpanID().String()))
	}
	for _, event := range source.Events().All() {
		if event.Name() == "exception" {
			result.addException(convertAttributes(event.Attributes()))
		}
	}
	return result
}

func convertAttributes(source pcommon.Map) map[string]string {
	attributes := make(map[string]string, source.Len())
	for key, value := range source.All() {
		attributes[key] = value.AsString()
	}
	return attributes
}
