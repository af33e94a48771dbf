package journeytest

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
)

// ProfiledCall is the client span of one call of timetable. If it has an ErrorText, it got no reply and gateway fails.
type ProfiledCall struct {
	Duration  time.Duration
	ErrorText string
}

// NewSpanSite returns an HTTP site whose profile holds the Zipkin spans of one journey for each of calls.
func NewSpanSite(t testing.TB, length time.Duration, calls []ProfiledCall) *Site {
	var spans []map[string]any
	for train, call := range calls {
		// Each span is the child of the previous one.
		addSpan := func(id int, kind, service, route string, start, duration time.Duration, tag, value string) {
			span := map[string]any{
				"traceId": fmt.Sprintf("%032x", train+1), "id": fmt.Sprintf("%016x", id), "kind": kind, "name": "GET",
				"localEndpoint": map[string]string{"serviceName": service}, "duration": duration.Microseconds(),
				"timestamp": (time.Duration(StartTime) + time.Duration(train)*time.Second + start).Microseconds(),
				"tags":      map[string]string{"http.method": "GET", "http.url": fmt.Sprintf("http://site/%s/%d", route, train), tag: value},
			}
			if id > 1 {
				span["parentId"] = fmt.Sprintf("%016x", id-1)
			}
			spans = append(spans, span)
		}
		if call.ErrorText != "" {
			addSpan(1, "SERVER", "gateway", "journeys", 0, call.Duration+2*GatewayDelay, "http.status_code", "500")
			addSpan(2, "CLIENT", "gateway", "trains", GatewayDelay, call.Duration, "error", call.ErrorText)
			continue
		}
		addSpan(1, "SERVER", "gateway", "journeys", 0, call.Duration+2*GatewayDelay, "http.status_code", "200")
		addSpan(2, "CLIENT", "gateway", "trains", GatewayDelay, call.Duration, "http.status_code", "200")
		addSpan(3, "SERVER", "timetable", "trains", GatewayDelay+Transit, call.Duration-2*Transit, "http.status_code", "200")
	}
	profile, err := json.Marshal(spans)
	testutil.NoError(t, err)
	return buildSite(t, HTTP, length, strings.NewReplacer(), profile)
}
