package profile

import (
	"testing"

	"kilntrace/internal/base/testutil"
)

func TestFailureInALaterPartOfASpanCounts(t *testing.T) {
	for _, keys := range []string{``, `"kind":"SERVER",`, `"localEndpoint":{"serviceName":"route-manager"},`} {
		result, err := loadTexts(t, formatZipkinSpans(1, rootSpan), `[{"traceId":"1","id":"1",`+keys+`"tags":{"error":"locked"}}]`)
		testutil.NoError(t, err)
		if len(result.Messages) != 2 || !result.Messages[1].Failure || len(result.Warnings) > 0 {
			t.Errorf("a part with %q gives %q and the warnings %q, expected a failure reply", keys, formatLastTrace(result), result.Warnings)
		}
	}
}

func TestGRPCStatusDecidesTheReply(t *testing.T) {
	for attribute, expected := range map[string]bool{"rpc.grpc.status_code=5": true, "rpc.status_code=NOT_FOUND": true, "rpc.status_code=OK": false} {
		result, err := loadTexts(t, formatZipkinSpans(1, rootSpan+" "+attribute))
		testutil.NoError(t, err)
		if reply := result.Messages[1]; reply.Failure != expected {
			t.Errorf("%s gives the reply %s", attribute, reply.Type)
		}
	}
}
