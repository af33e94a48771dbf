package profile

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// resourceSpansTag is the first byte of a protobuf TracesData or ExportTraceServiceRequest.
const resourceSpansTag = 0x0a

// parseOTLPProtobuf reads one message, or messages that each follow their 4-byte big-endian size, as the
// OpenTelemetry Collector's file exporter writes them.
func parseOTLPProtobuf(data []byte) (spans []*span, err error) {
	for rest := data; len(rest) > 0; {
		offset, size := len(data)-len(rest), len(rest)
		if data[0] != resourceSpansTag {
			if len(rest) < 4 || uint64(binary.BigEndian.Uint32(rest)) > uint64(len(rest)-4) {
				return nil, fmt.Errorf("byte %d: binary data is truncated or is not OTLP protobuf", offset)
			}
			size, rest = int(binary.BigEndian.Uint32(rest)), rest[4:]
		}
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(rest[:size])
		if err != nil {
			return nil, fmt.Errorf("byte %d: invalid OTLP protobuf: %w", offset, err)
		}
		spans, rest = appendOTLPSpans(spans, traces), rest[size:]
	}
	return spans, nil
}

func parseOTLPJSON(data []byte) (spans []*span, err error) {
	err = decodeDocuments(data, func(document json.RawMessage) error {
		traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(document)
		if err != nil {
			return fmt.Errorf("invalid OTLP JSON: %.200q", err)
		}
		spans = appendOTLPSpans(spans, traces)
		return nil
	})
	return spans, err
}

func appendOTLPSpans(spans []*span, traces ptrace.Traces) []*span {
	for _, resource := range traces.ResourceSpans().All() {
		process := convertAttributes(resource.Resource().Attributes())
		for _, scope := range resource.ScopeSpans().All() {
			for _, source := range scope.Spans().All() {
				spans = append(spans, &span{
					traceID: source.TraceID().String(), id: source.SpanID().String(), parentID: source.ParentSpanID().String(),
					name: source.Name(), kind: parseSpanKind(source.Kind().String()),
					start: int64(source.StartTimestamp()), end: int64(source.EndTimestamp()),
					failed:  source.Status().Code() == ptrace.StatusCodeError,
					process: process, attributes: convertAttributes(source.Attributes()),
				})
			}
		}
	}
	return spans
}

func convertAttributes(source pcommon.Map) map[string]string {
	attributes := make(map[string]string, source.Len())
	for key, value := range source.All() {
		attributes[key] = value.AsString()
	}
	return attributes
}
