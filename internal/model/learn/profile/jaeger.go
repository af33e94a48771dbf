package profile

import (
	"cmp"
	"encoding/json"
	"fmt"
)

// jaegerDocument is a response of Jaeger's query API, or a single trace.
type jaegerDocument struct {
	Data []jaegerTrace `json:"data"`
	jaegerTrace
}

type jaegerTrace struct {
	Spans     []jaegerSpan              `json:"spans"`
	Processes map[string]*jaegerProcess `json:"processes"`
}

type jaegerSpan struct {
	TraceID       string `json:"traceID"`
	SpanID        string `json:"spanID"`
	ParentSpanID  string `json:"parentSpanID"`
	OperationName string `json:"operationName"`
	References    []struct {
		TraceID string `json:"traceID"`
		SpanID  string `json:"spanID"`
	} `json:"references"`
	StartTime uint64         `json:"startTime"` // microseconds
	Duration  uint64         `json:"duration"`  // microseconds
	Tags      []jaegerTag    `json:"tags"`
	ProcessID string         `json:"processID"`
	Process   *jaegerProcess `json:"process"`
}

type jaegerProcess struct {
	ServiceName string      `json:"serviceName"`
	Tags        []jaegerTag `json:"tags"`
}

type jaegerTag struct {
	Key   string          `json:"key"`
	Value json.RawMessage `json:"value"`
}

func parseJaegerJSON(data []byte) (spans []*span, err error) {
	err = decodeDocuments(data, func(document jaegerDocument) error {
		for _, trace := range append(document.Data, document.jaegerTrace) {
			for _, source := range trace.Spans {
				process := cmp.Or(source.Process, trace.Processes[source.ProcessID])
				if process == nil {
					return fmt.Errorf("span %q names process %q, which its trace lacks", source.SpanID, source.ProcessID)
				}
				spans = append(spans, source.convertToSpan(process))
			}
		}
		return nil
	})
	return spans, err
}

func (s *jaegerSpan) convertToSpan(process *jaegerProcess) *span {
	result := &span{
		traceID: s.TraceID, id: s.SpanID, parentID: s.ParentSpanID, name: s.OperationName,
		start: convertMicroseconds(s.StartTime), end: convertMicroseconds(s.StartTime + s.Duration),
		process: convertTags(process.Tags), attributes: convertTags(s.Tags),
	}
	result.process[serviceNameKey] = process.ServiceName
	result.kind, result.failed = parseSpanKind(result.attributes["span.kind"]), result.attributes["error"] == "true"
	for _, reference := range s.References {
		if reference.TraceID == s.TraceID {
			result.parentID = cmp.Or(result.parentID, reference.SpanID)
		}
	}
	return result
}

// convertMicroseconds returns nanoseconds. It saturates above maxTime instead of overflowing.
func convertMicroseconds(microseconds uint64) int64 {
	return int64(min(microseconds, maxTime/1000+1)) * 1000
}

func convertTags(tags []jaegerTag) map[string]string {
	attributes := make(map[string]string, len(tags))
	for _, tag := range tags {
		attributes[tag.Key] = formatScalar(tag.Value)
	}
	return attributes
}
