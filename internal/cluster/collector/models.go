package collector

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/model"
)

const maxCachedModels = 4

// modelCache holds the most recently used parsed models, the latest last.
type modelCache struct {
	mutex   sync.Mutex
	entries []cachedModel
	// currentVersions maps the published version of each model that was ever loaded to its model.Model.Version.
	// They differ if a release with another solver revision published it.
	currentVersions sync.Map
	publishMutex    sync.Mutex // bounds the memory of concurrent publications
}

type cachedModel struct {
	version string
	model   *model.Model
}

// FindModel returns the published model of the given version, by the local catalog. With an empty
// version it returns the most recently published model that applies at the given time. A model that
// another solver revision published is found both by its version then and by its version now.
func (n *Node) FindModel(version string, at int64) (*model.Model, error) {
	published, err := n.models.findPublished(n.catalog.GetState(), version, at)
	if err != nil {
		return nil, err
	}
	return n.models.loadModel(published)
}

func (c *modelCache) findPublished(state *catalog.State, version string, at int64) (catalog.Model, error) {
	for _, published := range slices.Backward(state.Models) {
		if published.Version == version || version == "" && !published.From.After(time.Unix(0, at)) {
			return published, nil
		}
	}
	if version == "" {
		return catalog.Model{}, input.Errorf("no published model applies at %s; run `kilntrace model publish`", time.Unix(0, at).UTC().Format(time.RFC3339))
	}
	for _, published := range slices.Backward(state.Models) {
		if c.hasCurrentVersion(published, version) {
			return published, nil
		}
	}
	return catalog.Model{}, input.Errorf("model version %q is not published; see `kilntrace model list`", version)
}

// hasCurrentVersion reports whether answers under a published model state version.
func (c *modelCache) hasCurrentVersion(published catalog.Model, version string) bool {
	if current, found := c.currentVersions.Load(published.Version); found {
		return current == version
	}
	loaded, err := c.loadModel(published)
	return err == nil && loaded.Version() == version
}

func (c *modelCache) loadModel(published catalog.Model) (*model.Model, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.entries, func(entry cachedModel) bool { return entry.version == published.Version }); index >= 0 {
		entry := c.entries[index]
		c.entries = append(slices.Delete(c.entries, index, index+1), entry)
		return entry.model, nil
	}
	data, err := zstd.DecodeTo(nil, published.Compressed)
	if err != nil {
		return nil, fmt.Errorf("model %s: %w", published.Version, err)
	}
	parsed, err := model.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("model %s: %w", published.Version, err)
	}
	c.currentVersions.Store(published.Version, parsed.Version())
	c.entries = append(slices.Delete(c.entries, 0, max(0, len(c.entries)+1-maxCachedModels)), cachedModel{published.Version, parsed})
	return parsed, nil
}

func (n *Node) servePublish(w http.ResponseWriter, r *http.Request) error {
	from, err := api.ParseTime(r.URL.Query(), "from")
	if err != nil {
		return err
	}
	n.models.publishMutex.Lock()
	defer n.models.publishMutex.Unlock()
	data, err := api.ReadBody(w, r, api.MaxModelSize)
	if err != nil {
		return err
	}
	parsed, err := model.Parse(data)
	if err != nil {
		return input.Errorf("invalid model: %w", err)
	}
	info := api.ModelInfo{Version: parsed.Version(), From: from, PublishedAt: time.Now().UTC(), Size: len(data)}
	if _, err := n.proposeCommand(r.Context(), catalog.Command{Publish: &catalog.Model{ModelInfo: info, Compressed: zstd.EncodeTo(nil, data)}}); err != nil {
		return err
	}
	n.logger.Info("published model", "version", info.Version, "bytes", info.Size)
	api.WriteJSON(w, info)
	return nil
}

func listModels(state *catalog.State) []api.ModelInfo {
	models := []api.ModelInfo{}
	for _, published := range state.Models {
		models = append(models, published.ModelInfo)
	}
	return models
}

func (n *Node) serveModelList(w http.ResponseWriter, r *http.Request) error {
	state, err := n.syncState(r.Context())
	if err == nil {
		api.WriteJSON(w, listModels(state))
	}
	return err
}

func (n *Node) serveModel(w http.ResponseWriter, r *http.Request) error {
	state, err := n.syncState(r.Context())
	if err != nil {
		return err
	}
	published, err := n.models.findPublished(state, r.PathValue("version"), 0)
	if err != nil {
		return err
	}
	data, err := zstd.DecodeTo(nil, published.Compressed)
	if err == nil {
		api.WriteBytes(w, data)
	}
	return err
}
