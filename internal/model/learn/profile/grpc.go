package profile

import (
	"cmp"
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
var grpcStatusKeys = []string{"rpc.status_code", "rpc.response.status_code", "rpc.grpc.status_code", "grpc.status_code"}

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
	return cmp.Or(r.grpcCalls[NormalizeName(e.findAttribute("rpc.service")+method)], r.grpcCalls[NormalizeName(method)], r.grpcCalls[NormalizeName(name)])
}

// findGRPCReply returns the reply with the status of the spans, which are of a gRPC call.
func (r *typeResolver) findGRPCReply(e exchange, isFailed bool) *wire.Type {
	const unknownCode = 2
	code := slices.Index(grpcStatuses, parseGRPCStatus(e.findAttribute(grpcStatusKeys...)))
	if code < 0 && isFailed {
		code = unknownCode
	}
	return r.described[protocol.GRPCStatuses[max(code, 0)]]
}
