package probe

import (
	"context"
	"net/http"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/faults/history"
)

// sendSearch asks collector for every finding in window, and records the result.
func (u *User) sendSearch(ctx context.Context, collector string, window timeline.Range, isFinal bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	formatTime := func(instant int64) string { return time.Unix(0, instant).UTC().Format(time.RFC3339Nano) }
	request := search.Request{
		Window: timespec.Window{Start: formatTime(window.Start), End: formatTime(window.End)}, Limit: search.MaxLimit,
	}
	event := history.Search{Collector: collector, Parameters: request.Encode(), Final: isFinal}
	start := history.Now()
	result, err := u.GetClient(collector).Call(ctx, http.MethodGet, api.SearchPath+"?"+event.Parameters, nil)
	event.Interval = history.Since(start)
	event.Result = result
	if err != nil {
		event.Error = err.Error()
	}
	u.config.Recorder.Record(history.History{Searches: []history.Search{event}})
}
