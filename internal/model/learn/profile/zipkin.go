package profile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
)

// zipkinSpan is a span in version 2 of Zipkin's JSON format.
type zipkinSpan struct {
	TraceID        string                     `json:"traceId"`
	ID             string                     `json:"id"`
	ParentID       string                     `json:"parentId"`
	Name           string                     `json:"name"`
	Kind           string                     `json:"kind"`
	Timestamp      int64                      `json:"timestamp"` // microseconds
	Duration       json.Number                `json:"duration"`  // microseconds
	LocalEndpoint  zipkinEndpoint             `json:"localEndpoint"`
	RemoteEndpoint zipkinEndpoint             `json:"remoteEndpoint"`
	Tags           map[string]json.RawMessage `json:"tags"`
}

type zipkinEndpoint struct {
	ServiceName string          `json:"serviceName"`
	IPv4        string          `json:"ipv4"`
	IPv6        string          `json:"ipv6"`
	Port        json.RawMessage `json:"port"`
}

func (r *spanReader) parseZipkinSpan(document json.RawMessage) error {
	var source zipkinSpan
	if err := decodeJSON(document, &source); err != nil {
		return fmt.Errorf("invalid Zipkin JSON: %w", err)
	}
	if source.ID == "" {
		return fmt.Errorf("invalid Zipkin JSON: a span of trace %q has no id; OTLP spans need their resourceSpans envelope", source.TraceID)
	}
	result := &span{
		id: newSpanID(source.TraceID, source.ID), parentID: newSpanID(source.TraceID, source.ParentID),
		name: source.Name, kind: parseSpanKind(source.Kind),
		attributes: map[string]string{"peer.service": source.RemoteEndpoint.ServiceName},
	}
	for key, value := range source.Tags {
		result.attributes[key] = formatScalar(value)
	}
	result.process = maps.Clone(result.attributes) // Zipkin keeps resource attributes among the tags
	if address := cmp.Or(source.RemoteEndpoint.IPv4, source.RemoteEndpoint.IPv6); address != "" {
		result.attributes[socketAddressKey] = address
	}
	if len(source.RemoteEndpoint.Port) > 0 {
		result.attributes[socketPortKey] = formatScalar(source.RemoteEndpoint.Port)
	}
	result.process[serviceNameKey] = source.LocalEndpoint.ServiceName
	result.process["ip"] = cmp.Or(source.LocalEndpoint.IPv4, source.LocalEndpoint.IPv6)
	result.setMicrosecondTimes(source.Timestamp, source.Duration)
	result.readStatusAttributes()
	r.spans = append(r.spans, result)
	return nil
}
