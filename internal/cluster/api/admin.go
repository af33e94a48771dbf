package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"kilntrace/internal/base/wait"
)

// The routes that read and change the catalog.
const (
	ModelsPath       = "/api/v1/models"
	HoldsPath        = "/api/v1/holds"
	DecommissionPath = "/api/v1/decommission"
)

// MaxModelSize is the size limit of a published model, in bytes.
const MaxModelSize = 64 << 20

// ModelInfo describes a published model. A query uses the most recently published model whose From
// is not after the query's start.
type ModelInfo struct {
	Version     string    `json:"version"`
	From        time.Time `json:"from,omitzero"` // zero: applies to all time
	PublishedAt time.Time `json:"published_at"`
	Size        int       `json:"size"`
}

// AllTime is the from of a model that replaces the earlier ones for all data.
var AllTime = time.Unix(0, 0).UTC()

// PublishModel stores a model file in the catalog, applying from the given time. With a zero from, the first model
// applies to all time, and a later one from now.
func (c *Client) PublishModel(ctx context.Context, data []byte, from time.Time) (info ModelInfo, err error) {
	if from.IsZero() { // a collector of the second release would apply a later model to all time
		if _, err := c.getCurrentRoster(ctx); err != nil {
			return info, err
		}
	}
	parameters := url.Values{}
	setTime(parameters, "from", from)
	err = c.sendChange(ctx, http.MethodPost, ModelsPath+"?"+parameters.Encode(), data, &info)
	return info, err
}

// ListModels returns the published models, oldest first.
func (c *Client) ListModels(ctx context.Context) (models []ModelInfo, err error) {
	err = c.CallJSON(ctx, http.MethodGet, ModelsPath, nil, &models)
	return models, err
}

// FetchModel returns the model file of version.
func (c *Client) FetchModel(ctx context.Context, version string) ([]byte, error) {
	return c.Call(ctx, http.MethodGet, ModelsPath+"/"+url.PathEscape(version), nil)
}

// DecommissionRequest asks for a collector to leave the cluster.
type DecommissionRequest struct {
	Collector string `json:"collector"`       // its id or address
	Force     bool   `json:"force,omitempty"` // remove a collector that is down, or begin a drain that cannot finish yet
}

// Decommission removes a collector and returns it once it has left the roster. Meanwhile it calls
// reportProgress whenever the collector's state or repair backlog changes, and when another stops taking copies.
func (c *Client) Decommission(ctx context.Context, request DecommissionRequest,
	reportProgress func(CollectorStatus)) (member Member, err error) {
	roster, err := c.getCurrentRoster(ctx)
	if err == nil {
		err = c.requestChange(ctx, http.MethodPost, DecommissionPath, request, &member)
	}
	var last CollectorStatus
	states := map[string]CollectorState{}
	for observer, attempt := c, 0; err == nil && wait.Sleep(ctx, 250*time.Millisecond); attempt++ {
		now := time.Now()
		status, statusErr := observer.GetStatus(ctx, now, now.Add(1))
		if statusErr != nil || !status.CatalogCurrent { // the observer may be the collector that has left
			observer = c.ForMember(roster.Members[attempt%len(roster.Members)])
			continue
		}
		index := slices.IndexFunc(status.Collectors, func(collector CollectorStatus) bool {
			return collector.ID == member.ID
		})
		if index < 0 {
			later, err := observer.GetRoster(ctx)
			switch {
			case err != nil:
				continue
			case request.Force && last.State != CollectorDraining || slices.Contains(later.Retired, member.ID):
				return member, nil
			}
			return member, fmt.Errorf("collector %s has left the roster before its segments were copied; start it again on its disk",
				member.Address)
		}
		for _, other := range status.Collectors {
			refusesWrites := other.State == CollectorDown || other.State == CollectorFull || other.State == CollectorDiskError
			if other.ID != member.ID && refusesWrites && other.State != states[other.ID] {
				reportProgress(other)
			}
			states[other.ID] = other.State
		}
		current := status.Collectors[index]
		if current.State != last.State || current.RepairBacklog != last.RepairBacklog {
			last = current
			reportProgress(current)
		}
	}
	return member, cmp.Or(err, ctx.Err())
}

// setTime sets a query parameter to value in RFC 3339, unless value is zero.
func setTime(parameters url.Values, name string, value time.Time) {
	if !value.IsZero() {
		parameters.Set(name, value.UTC().Format(time.RFC3339Nano))
	}
}
