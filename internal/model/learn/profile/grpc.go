package profile

import (
	"slices"
	"strconv"
)

// The statuses that a gRPC client reports by itself, and that of a success.
const (
	grpcOK               = "ok"
	grpcCancelled        = "cancelled"
	grpcDeadlineExceeded = "deadlineexceeded"
	grpcUnavailable      = "unavailable"
)

// grpcStatuses holds the normalized name of each status code.
var grpcStatuses = []string{
	grpcOK, grpcCancelled, "unknown", "invalidargument", grpcDeadlineExceeded, "notfound", "alreadyexists", "permissiondenied",
	"resourceexhausted", "failedprecondition", "aborted", "outofrange", "unimplemented", "internal", grpcUnavailable, "dataloss",
	"unauthenticated",
}

// grpcStatusKeys are the attributes of the status in each version of the OpenTelemetry conventions.
var grpcStatusKeys = []string{"rpc.status_code", "rpc.response.status_code", "rpc.grpc.status_code", "grpc.status_code"}

// parseGRPCStatus returns the element of grpcStatuses with the number or name text, or "".
func parseGRPCStatus(text string) string {
	if code, err := strconv.ParseUint(text, 10, 8); err == nil && int(code) < len(grpcStatuses) {
		return grpcStatuses[code]
	}
	if name := NormalizeName(text); slices.Contains(grpcStatuses, name) {
		return name
	}
	return ""
}

func (s *span) findGRPCStatus() string { return parseGRPCStatus(s.findAttribute(grpcStatusKeys...)) }
