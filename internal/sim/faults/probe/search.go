package probe

import (
	"context"
	"encoding/json"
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
	request := search.Request{Window: formatWindow(window), Limit: search.MaxLimit}
	event := history.Search{Collector: collector, Parameters: request.Encode(), Final: isFinal}
	u.fetchResult(ctx, &event, api.SearchPath+"?"+event.Parameters)
	u.config.Recorder.Record(history.History{Searches: []history.Search{event}})
}

// sendTimeline asks collector for the visits in window to a component, which the start of window selects.
func (u *User) sendTimeline(ctx context.Context, collector string, window timeline.Range, isFinal bool) {
	request := search.Request{Window: formatWindow(window)}
	request.Component = u.components[window.Start%int64(len(u.components))].Name
	event := history.Search{Collector: collector, Parameters: request.Encode(), Final: isFinal}
	u.fetchResult(ctx, &event, api.TimelinePath+"?"+event.Parameters)
	u.config.Recorder.Record(history.History{Timelines: []history.Search{event}})
}

// exportTrace asks collector for a bundle of the first trace of answer, if it has one.
func (u *User) exportTrace(ctx context.Context, collector string, answer []byte, isFinal bool) {
	var decoded struct{ Traces []struct{ ID string } }
	if json.Unmarshal(answer, &decoded) != nil || len(decoded.Traces) == 0 {
		return
	}
	event := history.Search{Collector: collector, Parameters: decoded.Traces[0].ID, Final: isFinal}
	u.fetchResult(ctx, &event, "/api/v1/traces/"+event.Parameters+"?format=bundle")
	u.config.Recorder.Record(history.History{Exports: []history.Search{event}})
}

// fetchResult requests path from event.Collector, and sets the outcome in event.
func (u *User) fetchResult(ctx context.Context, event *history.Search, path string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := history.Now()
	result, err := u.GetClient(event.Collector).Call(ctx, http.MethodGet, path, nil)
	event.Interval, event.Result = history.Since(start), result
	if err != nil {
		event.Error = err.Error()
	}
}

func formatWindow(window timeline.Range) timespec.Window {
	formatTime := func(instant int64) string { return time.Unix(0, instant).UTC().Format(time.RFC3339Nano) }
	return timespec.Window{Start: formatTime(window.Start), End: formatTime(window.End)}
}
