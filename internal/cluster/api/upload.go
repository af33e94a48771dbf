package api

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"time"

	"kilntrace/internal/base/timeline"
)

// The routes that agents use.
const (
	RosterPath   = "/api/v1/roster"
	SegmentsPath = "/api/v1/segments"
)

const (
	// UploadHeader holds the Upload of a request as JSON. The body is the segments, as frames.
	UploadHeader = "Kilntrace-Upload"
	// MaxUploadSize is the size limit of the body of an upload, in bytes.
	MaxUploadSize = 8 << 20
	// MaxUploadSegments is the limit on the number of segments in an upload.
	MaxUploadSegments = 1024
	// OpenEnd is the Epoch.End of a live capture.
	OpenEnd = math.MaxInt64
	// MaxImportLead is how far in the future an import's range may end, and still wait for a running agent to pass it.
	MaxImportLead = 10 * time.Second
)

// Epoch is one spool or one imported capture, and the time that it claims for its host.
// Its first upload registers it in the catalog.
type Epoch struct {
	Host  string `json:"host"`
	ID    uint64 `json:"id"`
	Start int64  `json:"start"`
	End   int64  `json:"end"`
}

// Range returns the claimed interval.
func (e Epoch) Range() timeline.Range { return timeline.Range{Start: e.Start, End: e.End} }

// IsFutureImport reports whether e is an import that ends over MaxImportLead after now.
func (e Epoch) IsFutureImport(now time.Time) bool {
	return e.End != OpenEnd && e.End > now.Add(MaxImportLead).UnixNano()
}

// AgentReport is the state of an agent at the time of an upload.
type AgentReport struct {
	// PendingSegments, PendingBytes and PendingStart describe the unacknowledged segments outside
	// this upload. PendingStart is the start of the oldest, or 0 if there are none. It also includes the other
	// requests of one Uploader.Upload.
	PendingSegments int64  `json:"pending_segments,omitempty"`
	PendingBytes    int64  `json:"pending_bytes,omitempty"`
	PendingStart    int64  `json:"pending_start,omitempty"`
	DropCount       uint64 `json:"drop_count,omitempty"` // packets that the kernel dropped since the agent started
	// ClockLead is how far the times in its segments are ahead of the host's clock, in nanoseconds.
	ClockLead int64 `json:"clock_lead,omitempty"`
	Backlog   bool  `json:"backlog,omitempty"` // the upload is not live data, so it has lower priority

	// The fields below reach only the first collector.

	// StartIndex is the HostDescription.CatalogIndex at the start of an import. Only an import that started after the
	// removal of its epoch registers it again. 0 counts as a start at the time of the upload.
	StartIndex uint64 `json:"start_index,omitempty"`
	// Process is set by a live agent in the uploads of the epoch that it has created or continued.
	Process Process `json:"process,omitzero"`
	// Delivered is some of the time after PendingStart that a live agent will not send again.
	Delivered []timeline.Range `json:"delivered,omitempty"`
	// NeedsSpace says that a live agent's spool is almost full, so this backlog cannot wait until another epoch stops uploading.
	NeedsSpace bool `json:"needs_space,omitempty"`
}

// MaxDeliveredRanges is the limit of the length of AgentReport.Delivered.
const MaxDeliveredRanges = 8

// Process is one run of a live agent. Two of them continue one epoch if its spool was copied or restored.
type Process struct {
	ID    uint64 `json:"id"`
	Start int64  `json:"start"` // the end of the spool's segments when the process started, or 0 if it had none
}

// Upload is the metadata of a batch of segments.
type Upload struct {
	Epoch  Epoch       `json:"epoch"`
	Report AgentReport `json:"report"`
	// ClusterID, unless empty, makes a collector of another cluster refuse the upload.
	ClusterID string `json:"cluster_id,omitempty"`
}

// Outcome is the result of uploading one segment.
type Outcome string

// The outcomes. Every outcome but Pending is final.
const (
	Pending  Outcome = ""          // not acknowledged; resend it
	Stored   Outcome = "stored"    // durable on two collectors
	NotOwned Outcome = "not_owned" // other epochs own its whole range
	Conflict Outcome = "conflict"  // a segment of the same epoch and range is stored with other content
	// PartlyOwned is Stored for a captured range of which another epoch owns a part. Readers ignore that part.
	PartlyOwned Outcome = "partly_owned"
	// Superseded says that another process has continued the epoch from a copy of the spool.
	Superseded Outcome = "superseded"
)

// IsDurable reports whether two collectors have synced the segment.
func (o Outcome) IsDurable() bool { return o == Stored || o == PartlyOwned }

// UploadResult is the response to an upload.
type UploadResult struct {
	Outcomes      []Outcome `json:"outcomes"`
	RosterVersion uint64    `json:"roster_version"`
	ClusterTime   int64     `json:"cluster_time,omitempty"` // the median of the collectors' clocks, in Unix nanoseconds
	// BacklogDelay is how long the agent should wait before it sends more backlog.
	BacklogDelay time.Duration `json:"backlog_delay,omitempty"`
}

// Roster lists the collectors of a cluster.
type Roster struct {
	Version uint64   `json:"version"` // the catalog index of the last change
	Members []Member `json:"members"`
	// The fields below are set only in a response. The index may be stale.
	ClusterID    string   `json:"cluster_id,omitempty"`
	CatalogIndex uint64   `json:"catalog_index,omitempty"`
	Retired      []string `json:"retired,omitempty"` // the ids of the collectors that have handed over their segments
}

// GetRoster returns the roster as the collector knows it.
func (c *Client) GetRoster(ctx context.Context) (roster Roster, err error) {
	err = c.CallJSON(ctx, http.MethodGet, RosterPath, nil, &roster)
	return roster, err
}

// getCurrentRoster is GetRoster, but fails for a collector of the third release or earlier. The error is transient, so that an
// agent spools until the upgrade.
func (c *Client) getCurrentRoster(ctx context.Context) (Roster, error) {
	roster, err := c.GetRoster(ctx)
	if err == nil && roster.CatalogIndex == 0 {
		return Roster{}, Errorf(http.StatusServiceUnavailable, "collector %s runs the third release or an earlier one; upgrade it", c.address)
	}
	return roster, err
}

// PostSegments sends one batch to path. body is the output of EncodeFrames.
func (c *Client) PostSegments(ctx context.Context, path string, upload Upload,
	body []byte) (result UploadResult, err error) {
	metadata, err := json.Marshal(upload)
	if err != nil {
		return result, err
	}
	request, err := c.NewRequest(ctx, http.MethodPost, path, body)
	if err != nil {
		return result, err
	}
	request.Header.Set(UploadHeader, string(metadata))
	response, err := c.fetchBody(request)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(response, &result); err != nil {
		return result, fmt.Errorf("collector %s: decode response: %w", c.address, err)
	}
	return result, nil
}
