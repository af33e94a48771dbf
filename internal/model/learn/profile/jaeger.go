package profile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
)

// jaegerTrace is one trace of a response of Jaeger's query API.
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
		Type    string `json:"refType"`
		TraceID string `json:"traceID"`
		SpanID  string `json:"spanID"`
	} `json:"references"`
	StartTime int64       `json:"startTime"` // microseconds
	Duration  json.Number `json:"duration"`  // microseconds; a negative one may have wrapped around 64 bits
	Tags      []jaegerTag `json:"tags"`
	Logs      []struct {
		Fields []jaegerTag `json:"fields"`
	} `json:"logs"`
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

func (r *spanReader) parseJaegerTrace(document json.RawMessage) error {
	var trace jaegerTrace
	if err := decodeJSON(document, &trace); err != nil {
		return fmt.Errorf("invalid Jaeger JSON: %w", err)
	}
	for _, source := range trace.Spans {
		process := cmp.Or(source.Process, trace.Processes[source.ProcessID])
		if process == nil {
			return fmt.Errorf("invalid Jaeger JSON: span %q names process %q, which its trace lacks", source.SpanID, source.ProcessID)
		}
		r.spans = append(r.spans, source.convertToSpan(process))
	}
	return nil
}

func (s *jaegerSpan) convertToSpan(process *jaegerProcess) *span {
	result := &span{
		id: newSpanID(s.TraceID, s.SpanID), parentID: newSpanID(s.TraceID, s.ParentSpanID), name: s.OperationName,
		process: convertTags(process.Tags), attributes: convertTags(s.Tags),
	}
	result.process[serviceNameKey] = process.ServiceName
	result.kind = parseSpanKind(result.attributes["span.kind"])
	result.setMicrosecondTimes(s.StartTime, s.Duration)
	result.readStatusAttributes()
	for _, log := range s.Logs {
		result.addException(convertTags(log.Fields))
	}
	var predecessor spanID
	for _, reference := range s.References {
		switch target := newSpanID(reference.TraceID, reference.SpanID); {
		case target.trace != result.id.trace:
			result.links = append(result.links, target)
		case strings.EqualFold(reference.Type, "FOLLOWS_FROM"):
			result.links = append(result.links, target)
			predecessor = cmp.Or(predecessor, target)
		case result.parentID.span == "":
			result.parentID = target
		}
	}
	if result.parentID.span == "" {
		result.parentID = predecessor
	}
	return result
}

// setMicrosecondTimes sets start and end. An invalid duration gives an end before the start.
func (s *span) setMicrosecondTimes(start int64, duration json.Number) {
	s.start = convertMicroseconds(start)
	if microseconds, err := cmp.Or(duration, "0").Int64(); err == nil && microseconds >= 0 {
		s.end = s.start + convertMicroseconds(microseconds)
	}
}

// readStatusAttributes sets the status and scope from the tags to which Jaeger and Zipkin map them.
func (s *span) readStatusAttributes() {
	errorTag, hasErrorTag := s.attributes["error"]
	s.failed = hasErrorTag && errorTag != "false" || strings.EqualFold(s.attributes["otel.status_code"], "error")
	s.errorText = s.attributes["otel.status_description"] + " " + errorTag
	s.scope = s.findAttribute("otel.scope.name", "otel.library.name")
}

func convertTags(tags []jaegerTag) map[string]string {
	attributes := make(map[string]string, len(tags))
	for _, tag := range tags {
		attributes[tag.Key] = formatScalar(tag.Value)
	}
	return attributes
}
