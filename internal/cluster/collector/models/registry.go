// Package models publishes models through the catalog, and keeps the parsed ones that queries use.
package models

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/model"
)

const (
	maxCachedModels           = 4
	maxConcurrentPublications = 8
)

// Registry is a collector's only cache of models. It is safe for concurrent use.
type Registry struct {
	// GetExtents is status.Reporter.GetExtents. Set it before the first publication.
	GetExtents func(context.Context) map[string]timeline.Range

	cluster *membership.Cluster
	// loaders holds, by published version, a function that parses the model once. No lock is held meanwhile.
	loaders *lru.Cache[string, func() (*Loaded, error)]
	// statedVersions maps the published version of each model that was ever looked up by another version to its
	// model.Model.ListVersions.
	statedVersions sync.Map
	downloads      api.SendBudget
	publishMutex   wait.RWMutex // lets one publication at a time be parsed
	publishCount   atomic.Int32 // of the publications in progress, each of which holds its body
}

// Loaded is a parsed model with the values that were built from it. They leave the cache together.
type Loaded struct {
	*model.Model
	attachments sync.Map // from key to the result of sync.OnceValues
}

// Attach returns the result of build for loaded, which it calls once for each key. Each key has one type of Value.
func Attach[Value any](loaded *Loaded, key any, build func(*model.Model) (Value, error)) (Value, error) {
	getValue, found := loaded.attachments.Load(key)
	if !found {
		getValue, _ = loaded.attachments.LoadOrStore(key, sync.OnceValues(func() (Value, error) {
			return build(loaded.Model)
		}))
	}
	return getValue.(func() (Value, error))()
}

// NewRegistry returns the Registry of the models in the catalog of cluster.
func NewRegistry(cluster *membership.Cluster) *Registry {
	loaders, _ := lru.New[string, func() (*Loaded, error)](maxCachedModels) // fails only for a count below 1
	return &Registry{cluster: cluster, loaders: loaders}
}

// LoadModel returns the published model of the given version, by the local catalog. With an empty
// version it returns the most recently published model that applies at the given time. A model is
// found by the version that any release states for it.
func (r *Registry) LoadModel(version string, at int64) (*Loaded, error) {
	published, err := r.findPublished(r.cluster.GetState(), version, at)
	if err != nil {
		return nil, err
	}
	return r.loadPublished(published)
}

// FindVersion returns the published version that applies at a time, or "" if none does. It loads no model. An answer
// states another version if the model was published under an earlier solver revision.
func (r *Registry) FindVersion(at int64) string {
	published, _ := r.findPublished(r.cluster.GetState(), "", at) // the zero value after an error
	return published.Version
}

func (r *Registry) findPublished(state *catalog.State, version string, at int64) (catalog.Model, error) {
	for _, published := range slices.Backward(state.Models) {
		if published.Version == version || version == "" && !published.From.After(time.Unix(0, at)) {
			return published, nil
		}
	}
	if version == "" {
		return catalog.Model{}, input.Errorf("no published model applies at %s; run `kilntrace model publish`",
			time.Unix(0, at).UTC().Format(time.RFC3339))
	}
	for _, published := range slices.Backward(state.Models) {
		if r.hasVersion(published, version) {
			return published, nil
		}
	}
	return catalog.Model{}, input.Errorf("model version %q is not published; see `kilntrace model list`", version)
}

// hasVersion reports whether the answers of some release under a published model state version.
func (r *Registry) hasVersion(published catalog.Model, version string) bool {
	versions, found := r.statedVersions.Load(published.Version)
	if !found {
		loaded, err := r.loadPublished(published)
		if err != nil {
			return false
		}
		versions, _ = r.statedVersions.LoadOrStore(published.Version, loaded.ListVersions())
	}
	return slices.Contains(versions.([]string), version)
}

func (r *Registry) loadPublished(published catalog.Model) (*Loaded, error) {
	for {
		if load, found := r.loaders.Get(published.Version); found {
			return load()
		}
		r.loaders.ContainsOrAdd(published.Version, sync.OnceValues(func() (*Loaded, error) {
			return r.parseModel(published)
		}))
	}
}

func (r *Registry) parseModel(published catalog.Model) (*Loaded, error) {
	data, err := decompressModel(published)
	if err != nil {
		return nil, fmt.Errorf("model %s: %w", published.Version, err)
	}
	parsed, err := model.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("model %s: %w", published.Version, err)
	}
	return &Loaded{Model: parsed}, nil
}

// ListHosts returns the sorted names of the hosts that have an epoch or are captured in the latest model.
func (r *Registry) ListHosts(state *catalog.State) []string {
	names := slices.DeleteFunc(state.ListHostNames(), func(name string) bool {
		return len(state.Hosts[name].Spans) == 0 && len(state.Hosts[name].Expired) == 0
	})
	if latest, err := r.LoadModel("", math.MaxInt64); err == nil {
		for _, host := range latest.Deployment.Hosts {
			if host.IsCaptured() {
				names = append(names, host.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ListPublished returns the models of state, oldest first. It is never nil.
func ListPublished(state *catalog.State) []api.ModelInfo {
	models := []api.ModelInfo{}
	for _, published := range state.Models {
		models = append(models, published.ModelInfo)
	}
	return models
}
