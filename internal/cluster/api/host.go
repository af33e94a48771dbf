package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"kilntrace/internal/base/timeline"

	"kilntrace/internal/packets/packet"
)

// The routes that describe a host and its epochs.
const (
	HostPath   = "/api/v1/host"
	EpochsPath = "/api/v1/epochs"
)

// HostDescription is what a published model says about a host.
type HostDescription struct {
	ModelVersion string       `json:"model_version"` // empty if no model applies
	IsKnown      bool         `json:"known"`         // the model lists the host
	Addresses    []netip.Addr `json:"addresses"`
	ClusterID    string       `json:"cluster_id"`
	// RecoveredAt changes with each --recover-catalog.
	RecoveredAt int64 `json:"recovered_at,omitempty"`
	// CatalogIndex includes every change that was committed before the request.
	CatalogIndex uint64 `json:"catalog_index"`
	// Epochs are the ids of the epochs that own some time of the host, as in EpochInfo.
	Epochs []string `json:"epochs"`
	// Ports are those of the model's protocols.
	Ports packet.PortRanges `json:"ports"`
}

// DescribeHost returns what the model that applies at the given time says about host.
func (c *Client) DescribeHost(ctx context.Context, host string, at int64) (description HostDescription, err error) {
	parameters := url.Values{"host": {host}}
	setTime(parameters, "at", time.Unix(0, at))
	err = c.CallJSON(ctx, http.MethodGet, HostPath+"?"+parameters.Encode(), nil, &description)
	return description, err
}

// FormatEpoch returns the text of the id of an epoch.
func FormatEpoch(id uint64) string { return fmt.Sprintf("%016x", id) }

// EpochInfo is one uninterrupted range that an epoch owns.
type EpochInfo struct {
	Host  string    `json:"host"`
	Epoch string    `json:"epoch"` // 16 hexadecimal digits
	Start time.Time `json:"start"`
	End   time.Time `json:"end,omitzero"` // zero for a live capture
}

// ListEpochs returns the unexpired ranges of host in time order, or of every host if host is empty.
func (c *Client) ListEpochs(ctx context.Context, host string) (epochs []EpochInfo, err error) {
	err = c.CallJSON(ctx, http.MethodGet, EpochsPath+"?"+url.Values{"host": {host}}.Encode(), nil, &epochs)
	return epochs, err
}

// RemoveEpoch releases the time of an epoch for another capture, and returns the ranges that were readable.
func (c *Client) RemoveEpoch(ctx context.Context, host, epoch string) (removed []EpochInfo, err error) {
	err = c.requestChange(ctx, http.MethodDelete, EpochsPath+"?"+url.Values{"host": {host}, "epoch": {epoch}}.Encode(), nil,
		&removed)
	return removed, err
}

// RestoreEpoch undoes the removal that an upgrade has assumed for an epoch, and returns its readable ranges.
func (c *Client) RestoreEpoch(ctx context.Context, host, epoch string) (restored []EpochInfo, err error) {
	err = c.CallJSON(ctx, http.MethodPost, EpochsPath+"?"+url.Values{"host": {host}, "epoch": {epoch}}.Encode(), nil, &restored)
	return restored, err
}

// PendingRange is the time that an epoch owns above its watermark. Its reason is timeline.Unavailable while two
// collectors do not respond. Otherwise it is timeline.NotFlushed, and its detail, if any, is another possible cause.
type PendingRange struct {
	timeline.Missing
	// Silence is the time since the epoch's last upload, or UnknownSilence.
	Silence time.Duration
}

const (
	// maxAgentSilence is how long after its last upload an agent counts as running.
	maxAgentSilence = 2 * time.Second
	// maxUploadInterval is that limit while the agent may be uploading to collectors that do not respond.
	maxUploadInterval = 2 * time.Duration(timeline.TileLength)
)

// IsSilent reports whether the epoch's uploads have stopped arriving, so that no query should wait for p.
func (p PendingRange) IsSilent() bool {
	return p.Silence > maxAgentSilence || p.Reason == timeline.Unavailable && p.Silence > maxUploadInterval
}

// UnknownSilence is the Silence of an epoch of which no running collector has received an upload.
const UnknownSilence = time.Duration(math.MaxInt64)
