package api

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

// The routes that report health.
const (
	StatusPath = "/api/v1/status"
	ReadyPath  = "/readyz"
)

// MaxStatusWindow is the longest window for which a status reports coverage.
const MaxStatusWindow = 24 * time.Hour

// Status is the state of a cluster as one collector sees it.
type Status struct {
	ClusterID      string            `json:"cluster_id"`
	Time           time.Time         `json:"time"`
	CatalogCurrent bool              `json:"catalog_current"` // false: no majority, so queries are refused
	Start          time.Time         `json:"start"`           // the window of HostStatus.Coverage
	End            time.Time         `json:"end"`
	Collectors     []CollectorStatus `json:"collectors"`
	Hosts          []HostStatus      `json:"hosts"`
	Models         []ModelInfo       `json:"models"`
	Holds          []Hold            `json:"holds"`
}

// CollectorState summarizes the health of a collector.
type CollectorState string

// The collector states.
const (
	CollectorReady    CollectorState = "ready"
	CollectorNotReady CollectorState = "not_ready" // its catalog is not known to be current
	// It cannot write its catalog; see CollectorStatus.CatalogError.
	CollectorCatalogError CollectorState = "catalog_error"
	CollectorSlow         CollectorState = "slow"        // writes are diverted to other collectors
	CollectorPacketLoss   CollectorState = "packet_loss" // the other collectors avoid it
	CollectorFull         CollectorState = "disk_full"
	CollectorDiskError    CollectorState = "disk_error" // see CollectorStatus.DiskError
	CollectorDraining     CollectorState = "draining"
	CollectorDown         CollectorState = "down"
)

// CollectorStatus is the state of one collector. Its counts are zero if it is down.
type CollectorStatus struct {
	Member
	State          CollectorState `json:"state"`
	Voter          bool           `json:"voter"`
	Leader         bool           `json:"leader"`
	SegmentCount   int64          `json:"segment_count"`
	StoredBytes    int64          `json:"stored_bytes"`
	FreeBytes      int64          `json:"free_bytes"`
	RepairBacklog  int            `json:"repair_backlog"`  // partitions whose copies are unchecked or too few
	CorruptRecords int64          `json:"corrupt_records"` // found since the process started
	CatalogError   string         `json:"catalog_error,omitempty"`
	// DiskError is why the disk of the segments cannot be relied on. Its copies then count as lost.
	DiskError string `json:"disk_error,omitempty"`
	// IsRepairing says that it is making progress through RepairBacklog, and so will send its share of the missing copies.
	IsRepairing bool `json:"repairing,omitempty"`
}

// GetSpareBytes returns what is free beyond the tenth of the disk that repair leaves to ingest. It may be negative.
func (c CollectorStatus) GetSpareBytes() int64 { return c.FreeBytes - (c.StoredBytes+c.FreeBytes)/10 }

// HasSpareSpace reports whether GetSpareBytes is positive.
func (c CollectorStatus) HasSpareSpace() bool { return c.GetSpareBytes() > 0 }

// AgentState summarizes the uploads of a host.
type AgentState string

// The agent states.
const (
	AgentLive      AgentState = "live"       // it uploaded within the last seconds
	AgentSilent    AgentState = "silent"     // more data is expected, and none is arriving
	AgentFinished  AgentState = "finished"   // its last epoch has ended and reached the cluster
	AgentNeverSeen AgentState = "never_seen" // the latest model lists the host, and no agent has registered
)

// HostStatus is the state of one captured host.
type HostStatus struct {
	Host            string        `json:"host"`
	State           AgentState    `json:"state"`
	LastUpload      time.Time     `json:"last_upload,omitzero"`   // on the collector's clock
	CoveredUntil    time.Time     `json:"covered_until,omitzero"` // the end of the latest segment
	LastPacket      time.Time     `json:"last_packet,omitzero"`   // the end of the latest segment with packets
	DropCount       uint64        `json:"drop_count"`
	PendingSegments int64         `json:"pending_segments"`
	PendingBytes    int64         `json:"pending_bytes"`
	ClockLead       time.Duration `json:"clock_lead_ns,omitempty"` // see AgentReport
	Loss            Loss          `json:"loss,omitzero"`           // in all retained time
	Coverage        []Coverage    `json:"coverage"`                // contiguous, from Status.Start to Status.End
}

// Loss summarizes the time of one host that was uploaded, and is neither on a collector nor in a spool.
type Loss struct {
	Start    trace.Time    `json:"start"` // of the first lost range
	End      trace.Time    `json:"end"`   // of the last
	Duration time.Duration `json:"duration_ns"`
}

// Range returns the hull of the lost ranges.
func (l Loss) Range() timeline.Range { return timeline.Range{Start: int64(l.Start), End: int64(l.End)} }

// Covered is the Coverage.State of a range whose packets are stored.
const Covered = "covered"

// Coverage is a range of one host with a uniform state.
type Coverage struct {
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	State  string    `json:"state"`            // Covered, or a timeline.Reason
	Copies int       `json:"copies,omitempty"` // on reachable collectors, counted up to three
}

// GetStatus returns the cluster's status with coverage of [start, end). If both are zero, the
// window is the latest five minutes of data.
func (c *Client) GetStatus(ctx context.Context, start, end time.Time) (status Status, err error) {
	parameters := url.Values{}
	setTime(parameters, "start", start)
	setTime(parameters, "end", end)
	err = c.CallJSON(ctx, http.MethodGet, StatusPath+"?"+parameters.Encode(), nil, &status)
	return status, err
}

// CheckReady returns nil if the collector may answer queries.
func (c *Client) CheckReady(ctx context.Context) error {
	_, err := c.Call(ctx, http.MethodGet, ReadyPath, nil)
	return err
}
