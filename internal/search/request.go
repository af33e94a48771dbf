package search

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/search/index"
)

// The limits of a search.
const (
	DefaultLimit = 50
	MaxLimit     = 10_000
	MaxWindow    = 31 * 24 * time.Hour
)

const maxBucketCount = 150

// Request is a search as the user typed it.
type Request struct {
	timespec.Window // by default, the last hour of the captures
	index.Filter
	ModelVersion string // by default, the model that applies at each time
	Cursor       string // Result.NextCursor of the previous page
	// Wait, if not 0, is how long the search waits for absent blocks of the index, whose building then continues.
	Wait  time.Duration
	Limit int // 0 is DefaultLimit
	// SlowerThan, if not 0, selects the calls whose replies took longer, instead of the other kinds.
	SlowerThan time.Duration

	listsSymptoms bool
}

func (r *Request) mapParameters() map[string]*string {
	return map[string]*string{
		"start": &r.Start, "end": &r.End, "around": &r.Around, "radius": &r.Radius, "since": &r.Since, "timezone": &r.Timezone,
		"kind": &r.Kinds, "host": &r.Host, "component": &r.Component, "responsible": &r.Responsible, "type": &r.Type,
		"cause": &r.Cause, "cause_component": &r.CauseComponent, "cause_outcome": &r.CauseOutcome,
		"model_version": &r.ModelVersion, "cursor": &r.Cursor,
	}
}

func (r *Request) mapDurations() map[string]*time.Duration {
	return map[string]*time.Duration{"wait": &r.Wait, "slower_than": &r.SlowerThan}
}

// ParseRequest reads a request from URL parameters. An unknown or repeated parameter is an error.
func ParseRequest(parameters url.Values) (request Request, err error) {
	targets, durations := request.mapParameters(), request.mapDurations()
	for name, values := range parameters {
		switch {
		case name == "field":
			request.Fields = values
		case len(values) != 1:
			return request, input.Errorf("parameter %q is given %d times", name, len(values))
		case name == "limit":
			if request.Limit, err = strconv.Atoi(values[0]); err != nil {
				return request, input.Errorf("parameter limit: %q is not an integer", values[0])
			}
		case durations[name] != nil:
			if *durations[name], err = time.ParseDuration(values[0]); err != nil || *durations[name] <= 0 {
				return request, input.Errorf("parameter %s: %q is not a positive duration such as 500ms", name, values[0])
			}
		case targets[name] == nil:
			return request, input.Errorf("unknown parameter %q", name)
		default:
			*targets[name] = values[0]
		}
	}
	return request, nil
}

// Encode returns the query string that ParseRequest reads.
func (r Request) Encode() string {
	parameters := url.Values{"field": r.Fields, "limit": {strconv.Itoa(r.Limit)}}
	for name, value := range r.mapParameters() {
		if *value != "" {
			parameters.Set(name, *value)
		}
	}
	for name, value := range r.mapDurations() {
		if *value != 0 {
			parameters.Set(name, value.String())
		}
	}
	return parameters.Encode()
}

// buildScan asks for one finding more than the limit, which shows whether another page follows.
func (r *Request) buildScan(defaultSpan timeline.Range, reference time.Time) (scan *index.Scan, err error) {
	if r.Limit < 0 || r.Limit > MaxLimit {
		return nil, input.Errorf("limit %d is outside 1 to %d", r.Limit, MaxLimit)
	}
	scan = &index.Scan{Filter: r.Filter, Limit: cmp.Or(r.Limit, DefaultLimit) + 1, Span: defaultSpan, ListsSymptoms: r.listsSymptoms}
	if slow := index.Slow.String(); r.SlowerThan < 0 || r.SlowerThan == 0 && strings.Contains(strings.ToLower(r.Kinds), slow) {
		return nil, input.Errorf("kind %s needs a positive duration in --slower-than", slow)
	} else if r.SlowerThan > 0 && r.Kinds != "" && !strings.EqualFold(r.Kinds, slow) {
		return nil, input.Errorf("--slower-than lists only the kind %s, not %q", slow, r.Kinds)
	} else if r.SlowerThan > 0 {
		scan.Kinds, scan.SlowerThan = slow, int64(r.SlowerThan)
	}
	// The newest captures of live agents are not indexed yet.
	if end := reference.UnixNano(); isRecent(scan.Span.End, maxLiveAge) && scan.Span.Start < end {
		scan.Span.End = min(scan.Span.End, end)
	}
	if r.IsSet() {
		if scan.Span, _, err = r.Resolve(reference); err != nil {
			return nil, err
		}
	}
	scan.Span.Start = max(scan.Span.Start, 0)
	length := time.Duration(scan.Span.End - scan.Span.Start)
	if length > MaxWindow {
		return nil, input.Errorf("a window of %s exceeds the search limit of %s", length, MaxWindow)
	}
	scan.BucketLength = chooseBucketLength(length)
	if r.Cursor != "" {
		if _, err := fmt.Sscanf(r.Cursor, cursorFormat, &scan.After.Time, &scan.After.Key, &scan.After.Kind); err != nil ||
			!timeline.IsSupported(time.Unix(0, scan.After.Time)) {
			return nil, input.Errorf("cursor %q is not one that a search returned", r.Cursor)
		}
	}
	return scan, nil
}

const cursorFormat = "%x-%x-%d"

func formatCursor(position index.Position) string {
	return fmt.Sprintf(cursorFormat, position.Time, position.Key, position.Kind)
}

// chooseBucketLength returns a round length. From ten seconds up it is a multiple of index.BlockLength.
func chooseBucketLength(window time.Duration) int64 {
	for _, milliseconds := range []time.Duration{
		1, 2, 5, 10, 20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 10e3, 30e3, 60e3, 120e3, 300e3, 600e3, 1800e3,
	} {
		if length := milliseconds * time.Millisecond; window <= maxBucketCount*length {
			return int64(length)
		}
	}
	return int64((window/maxBucketCount + time.Hour).Truncate(time.Hour))
}
