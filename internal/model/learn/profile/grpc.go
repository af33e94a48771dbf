package profile

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// The statuses that a gRPC client reports by itself, and that of a success.
const (
	grpcOK               = "ok"
	grpcCancelled        = "cancelled"
	grpcDeadlineExceeded = "deadlineexceeded"
	grpcUnavailable      = "unavailable"
)

// grpcStatuses holds the normalized name of each status code.
var grpcStatuses = func() (names []string) {
	for _, name := range protocol.GRPCStatuses {
		names = append(names, NormalizeName(name))
	}
	return names
}()

// grpcStatusKeys are the attributes of the status in each version of the OpenTelemetry conventions.
var grpcStatusKeys = []string{"rpc.status_code", "rpc.response.status_code", "rpc.grpc.status_code", "grpc.status_code", "grpc.code", "grpc.status"}

// parseGRPCStatus returns the element of grpcStatuses with the number or name text, or "".
func parseGRPCStatus(text string) string {
	if code, isValid := protocol.ParseGRPCStatus(text); isValid {
		return grpcStatuses[code]
	}
	if name := strings.Replace(NormalizeName(text), "canceled", grpcCancelled, 1); slices.Contains(grpcStatuses, name) {
		return name
	}
	return ""
}

func (s *span) findGRPCStatus() string { return parseGRPCStatus(s.findAttribute(grpcStatusKeys...)) }

// hasStatusOfServer reports whether s, a client span, has a gRPC status that only a reply gives it.
func (s *span) hasStatusOfServer() bool {
	status := s.findGRPCStatus()
	return !slices.Contains([]string{"", grpcOK, grpcCancelled, grpcDeadlineExceeded, grpcUnavailable, "unknown", "internal"}, status)
}

// listGRPCCalls returns the name of the call of each described method by its normalized path, and the set of those names.
func listGRPCCalls(description *protocol.Description) (byPath map[string]string, isCall map[string]bool) {
	byPath, isCall = map[string]string{}, map[string]bool{}
	for _, described := range description.Protocols {
		for _, method := range described.Methods {
			name := described.Messages[method.Call].Name
			byPath[NormalizeName(method.Path)], isCall[name] = name, true
		}
	}
	return byPath, isCall
}

// matchGRPCMethod returns the call of the method that the spans name, or "".
func (r *typeResolver) matchGRPCMethod(e exchange) string {
	method, name := e.findAttribute("rpc.method"), e.listSpans()[0].name
	if prefix, rest, _ := strings.Cut(name, "."); slices.Contains([]string{"sent", "attempt", "recv"}, strings.ToLower(prefix)) {
		name = rest // as gRPC's own tracing names spans
	}
	return cmp.Or(r.grpcCalls[NormalizeName(e.findAttribute("rpc.service")+method)], r.grpcCalls[NormalizeName(method)], r.grpcCalls[NormalizeName(name)])
}

// findGRPCReply returns the reply with the status of the spans, which are of a gRPC call.
func (r *typeResolver) findGRPCReply(e exchange, isFailed bool) *wire.Type {
	code := slices.Index(grpcStatuses, parseGRPCStatus(e.findAttribute(grpcStatusKeys...)))
	if code < 0 && isFailed {
		return r.described[protocol.GRPCError]
	}
	return r.described[protocol.GRPCStatuses[max(code, 0)]]
}

// statusText captures the status with which gRPC libraries start the description of an error.
var statusText = regexp.MustCompile(`^\s*(?:rpc error: code = (\w+)|(?:\d+ |StatusCode\.)?([A-Z_]+)\b|(\w+)(?:[:,]|\s*$))`)

// normalizeGRPCSpan gives a span of a described method the kind and the status attribute of the OpenTelemetry conventions.
func (r *typeResolver) normalizeGRPCSpan(s *span) {
	isAttempt := s.kind == internalSpan && strings.HasPrefix(strings.ToLower(s.name), "attempt.")
	if !isAttempt && !s.failed || r.matchGRPCMethod(exchange{sender: s}) == "" {
		return
	}
	if isAttempt {
		s.kind = clientSpan
	}
	if match := statusText.FindStringSubmatch(s.errorText); match != nil && s.findGRPCStatus() == "" {
		if status := parseGRPCStatus(cmp.Or(match[1:]...)); status != "" && status != grpcOK {
			s.attributes[grpcStatusKeys[0]] = status
		}
	}
}

// copyGRPCOutcome gives the method and the outcome of s, a sender span, to the last HTTP client span within it that carries its call.
// That span has the status 200 for any gRPC status.
func (s *span) copyGRPCOutcome() {
	status := s.findGRPCStatus()
	if status == "" && s.findAttribute("rpc.system", "rpc.system.name") != "grpc" {
		return
	}
	method := NormalizeName(cmp.Or(s.attributes["rpc.method"], s.name))
	var last *span
	for _, child := range s.listMessageSpans() {
		path := NormalizeName(exchange{sender: child}.findTarget().Path)
		if child.kind == clientSpan && child.isInSameProcess(s) && child.findAttribute(httpMethodKeys...) != "" &&
			(path == "" || strings.HasSuffix(path, method)) && (last == nil || child.end > last.end) {
			last = child
		}
	}
	if last == nil || last.findGRPCStatus() != "" {
		return
	}
	last.attributes[grpcStatusKeys[0]] = status
	for _, key := range []string{"rpc.service", "rpc.method", "rpc.system", "rpc.system.name"} {
		last.attributes[key] = cmp.Or(last.attributes[key], s.attributes[key])
	}
	last.failed, last.errorText = last.failed || s.failed, s.errorText+" "+last.errorText
	if status == grpcDeadlineExceeded || status == grpcCancelled { // a response header was no reply
		last.end = max(last.end, s.end)
		for _, key := range httpStatusKeys {
			delete(last.attributes, key)
		}
	}
}
