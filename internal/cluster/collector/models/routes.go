package models

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/model"
)

// ServePublish serves a POST of api.ModelsPath.
func (r *Registry) ServePublish(w http.ResponseWriter, request *http.Request) error {
	from, err := api.ParseTime(request.URL.Query(), "from")
	if err != nil {
		return err
	}
	r.publishMutex.Lock()
	defer r.publishMutex.Unlock()
	data, err := api.ReadBody(w, request, api.MaxModelSize)
	if err != nil {
		return err
	}
	info, err := r.publishModel(request.Context(), data, from)
	if err == nil {
		api.WriteJSON(w, info)
	}
	return err
}

// publishModel implements api.Client.PublishModel.
func (r *Registry) publishModel(ctx context.Context, data []byte, from time.Time) (api.ModelInfo, error) {
	parsed, err := model.Parse(data)
	if err != nil {
		return api.ModelInfo{}, input.Errorf("invalid model: %w", err)
	}
	state, err := r.cluster.SyncState(ctx)
	if err != nil {
		return api.ModelInfo{}, err
	}
	info := api.ModelInfo{
		Version: parsed.Version(), From: from, PublishedAt: r.cluster.GetTime().UTC(), Size: len(data),
	}
	if from.IsZero() && len(state.Models) > 0 {
		latest := state.Models[len(state.Models)-1]
		if latest.Version == info.Version && latest.From.Before(info.PublishedAt) {
			return latest.ModelInfo, nil // a repeated request
		}
		info.From = info.PublishedAt
	} else if !from.After(api.AllTime) {
		info.From = time.Time{}
	}
	command := catalog.Command{Publish: &catalog.Model{ModelInfo: info, Compressed: zstd.EncodeTo(nil, data)}}
	if _, err := r.cluster.ProposeCommand(ctx, command); err != nil {
		return api.ModelInfo{}, err
	}
	r.cluster.Logger.Info("published model", "version", info.Version, "bytes", info.Size, "from", info.From)
	return info, nil
}

// ListModels answers a GET of api.ModelsPath.
func (r *Registry) ListModels(request *http.Request) ([]api.ModelInfo, error) {
	state, err := r.cluster.SyncState(request.Context())
	if err != nil {
		return nil, err
	}
	return ListPublished(state), nil
}

// ServeModel responds with the file of the model in the path value version.
func (r *Registry) ServeModel(w http.ResponseWriter, request *http.Request) error {
	state, err := r.cluster.SyncState(request.Context())
	if err != nil {
		return err
	}
	published, err := r.findPublished(state, request.PathValue("version"), 0)
	if err != nil {
		return err
	}
	data, err := zstd.DecodeTo(nil, published.Compressed)
	if err == nil {
		api.WriteBytes(w, data)
	}
	return err
}

// DescribeHost answers api.HostPath. An agent may ask only about its own host.
func (r *Registry) DescribeHost(request *http.Request) (description api.HostDescription, err error) {
	name := request.URL.Query().Get("host")
	holder, found := credentials.GetClient(request.TLS)
	if found && holder.Role == credentials.Agent && holder.Name != name {
		return description, api.Errorf(http.StatusForbidden, "the credentials of agent %q may not ask about host %q",
			holder.Name, name)
	}
	at, err := api.ParseTime(request.URL.Query(), "at")
	if err == nil {
		_, err = r.cluster.SyncState(request.Context())
	}
	if err != nil {
		return description, err
	}
	loaded, err := r.LoadModel("", cmp.Or(at, time.Now()).UnixNano())
	if input.IsError(err) { // no model applies
		return description, nil
	} else if err != nil {
		return description, err
	}
	description.ModelVersion = loaded.Version()
	for _, host := range loaded.Deployment.Hosts {
		if host.Name == name {
			description.IsKnown, description.Addresses = true, host.Addresses
		}
	}
	return description, nil
}
