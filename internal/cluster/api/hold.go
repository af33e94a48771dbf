package api

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

// Hold exempts the segments that overlap [Start, End) from retention.
type Hold struct {
	ID    string    `json:"id,omitempty"`    // derived from Hosts, Start, End and Note before any extension
	Hosts []string  `json:"hosts,omitempty"` // empty: every host
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Note  string    `json:"note,omitempty"`
	// Author is the name in the certificate that first created the hold. The collector sets it, and only with TLS.
	Author string `json:"author,omitempty"`
	// Margin is the time at each end of the range whose own answers need not stay complete.
	Margin time.Duration `json:"margin_ns,omitempty"`
	// Inputs is nil if only the range is held. In a request, an empty value asks for all that the answers of Window depend on.
	Inputs *HoldInputs `json:"inputs,omitempty"`
}

// HoldInputs is the time outside its range that a Hold keeps. It is immutable.
type HoldInputs struct {
	// Version identifies the models and the captures under which the reads of the hold's answers were recorded. Until then
	// it is empty, and Ranges includes all that they can reach.
	Version string      `json:"version,omitempty"`
	Ranges  []HeldRange `json:"ranges,omitempty"`
}

// HeldRange is time of one host, or of all the hosts of its Hold.
type HeldRange struct {
	Host  string     `json:"host,omitempty"`
	Start trace.Time `json:"start"`
	End   trace.Time `json:"end"`
}

// NewHeldRange returns the HeldRange of host in span.
func NewHeldRange(host string, span timeline.Range) HeldRange {
	return HeldRange{host, trace.Time(max(span.Start, 0)), trace.Time(min(span.End, timeline.MaxTime))}
}

// Range returns the interval of h.
func (h HeldRange) Range() timeline.Range {
	return timeline.Range{Start: int64(h.Start), End: int64(h.End)}
}

// Range returns the requested interval.
func (h Hold) Range() timeline.Range {
	return timeline.Range{Start: h.Start.UnixNano(), End: h.End.UnixNano()}
}

// Window returns the interval whose answers stay complete.
func (h Hold) Window() timeline.Range { return h.Range().Widen(-int64(h.Margin)) }

// IncludesHost reports whether the hold applies to host.
func (h Hold) IncludesHost(host string) bool {
	return len(h.Hosts) == 0 || slices.Contains(h.Hosts, host)
}

// ListRanges returns the requested interval and the inputs.
func (h Hold) ListRanges() []HeldRange {
	ranges := []HeldRange{NewHeldRange("", h.Range())}
	if h.Inputs != nil {
		ranges = append(ranges, h.Inputs.Ranges...)
	}
	return ranges
}

// ListHeld returns the time of host that the hold keeps.
func (h Hold) ListHeld(host string) (ranges []timeline.Range) {
	for _, held := range h.ListRanges() {
		if held.Host == host || held.Host == "" && h.IncludesHost(host) {
			ranges = append(ranges, held.Range())
		}
	}
	return ranges
}

// CreatedHold is a new hold, and the time in it of which the cluster has no packets to keep.
type CreatedHold struct {
	Hold
	Missing []trace.Missing `json:"missing"`
}

// AddHold creates a hold and returns it with its ID.
func (c *Client) AddHold(ctx context.Context, hold Hold) (created CreatedHold, err error) {
	err = c.requestChange(ctx, http.MethodPost, HoldsPath, hold, &created)
	return created, err
}

// ExtendedStartParameter is the query parameter that gives an existing hold an earlier start, under the same ID.
const ExtendedStartParameter = "extended_start"

// ListHolds returns the holds, oldest first.
func (c *Client) ListHolds(ctx context.Context) (holds []Hold, err error) {
	err = c.CallJSON(ctx, http.MethodGet, HoldsPath, nil, &holds)
	return holds, err
}

// ReleaseHold deletes the hold with the given id.
func (c *Client) ReleaseHold(ctx context.Context, id string) error {
	return c.requestChange(ctx, http.MethodDelete, HoldsPath+"/"+url.PathEscape(id), nil, new(Hold))
}
