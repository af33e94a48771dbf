package models

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/model"
)

// maxClockLead bounds how long a host whose clock is ahead can postpone a model for all hosts.
const maxClockLead = time.Minute

// ServePublish serves a POST of api.ModelsPath.
func (r *Registry) ServePublish(w http.ResponseWriter, request *http.Request) error {
	from, err := api.ParseTime(request.URL.Query(), "from")
	if err != nil {
		return err
	}
	defer r.publishCount.Add(-1)
	if r.publishCount.Add(1) > maxConcurrentPublications {
		return api.Errorf(http.StatusServiceUnavailable, "%d other publications are in progress", maxConcurrentPublications)
	}
	data, err := api.ReadBody(w, request, api.MaxModelSize)
	if err != nil {
		return err
	}
	r.publishMutex.Lock() // only now, since a client can stall in its body
	defer r.publishMutex.Unlock()
	info, err := r.publishModel(request, data, from)
	if err == nil {
		api.WriteJSON(w, info)
	}
	return err
}

// publishModel implements api.Client.PublishModel.
func (r *Registry) publishModel(request *http.Request, data []byte, from time.Time) (api.ModelInfo, error) {
	parsed, err := model.Parse(data)
	if err != nil {
		return api.ModelInfo{}, input.Errorf("invalid model: %w", err)
	}
	published := catalog.Model{
		ModelInfo: api.ModelInfo{Version: parsed.Version(), Size: len(data)}, Compressed: compressModel(data),
	}
	var clockLead time.Duration
	var leadErr error
	if from.IsZero() {
		clockLead, leadErr = r.measureClockLead(request.Context())
	}
	info, state, err := membership.CommitChange(r.cluster, request, published.Version,
		func(state *catalog.State) (*catalog.Command, api.ModelInfo, error) {
			published.PublishedAt = r.cluster.GetTime().UTC()
			command := planPublication(state, published, from, clockLead)
			planned := cmp.Or(command.Publish, command.Announce).ModelInfo
			if leadErr != nil && !planned.From.Before(published.PublishedAt) { // it is neither the first model nor a repetition
				return nil, planned, leadErr
			}
			return &command, planned, nil
		})
	if err == nil && state.PendingModel != nil {
		state, err = r.cluster.SyncState(request.Context())
	}
	if err != nil {
		return api.ModelInfo{}, err
	}
	for _, model := range slices.Backward(state.Models) { // the leader has decided the time of an announced model
		if model.Version == info.Version {
			info = model.ModelInfo
			break
		}
	}
	r.cluster.Logger.Info("published model", "version", info.Version, "bytes", info.Size, "from", info.From)
	return info, nil
}

// measureClockLead returns a bound on how far the stored segments of any host are ahead of the cluster's clock. The bound
// omits the hosts that are ahead by more than maxClockLead, and the error names the furthest of those.
func (r *Registry) measureClockLead(ctx context.Context) (lead time.Duration, err error) {
	now, furthest := r.cluster.GetTime().UnixNano(), maxClockLead
	for host, extent := range r.GetExtents(ctx) {
		if hostLead := time.Duration(extent.End - now); hostLead > furthest {
			furthest, err = hostLead, input.Errorf("host %q has packets until %s, %s ahead of the collectors' clock; give --from: "+
				"a later time keeps its answers, and `--from now` changes those that lie ahead", host,
				time.Unix(0, extent.End).UTC().Format(time.RFC3339), hostLead.Round(time.Second))
		} else if hostLead > 0 && hostLead <= maxClockLead {
			lead = max(lead, hostLead+time.Duration(2*timeline.TileLength)) // one segment is open, and one in flight
		}
	}
	return lead, err
}

// planPublication returns the command that makes published apply from the given time, or by default if that is zero.
func planPublication(state *catalog.State, published catalog.Model, from time.Time,
	clockLead time.Duration) catalog.Command {
	if !from.IsZero() || len(state.Models) == 0 {
		if from.After(api.AllTime) {
			published.From = from
		}
		return catalog.Command{Publish: &published}
	}
	if latest := state.Models[len(state.Models)-1]; latest.Version == published.Version &&
		latest.From.Before(published.PublishedAt.Add(clockLead)) {
		return catalog.Command{Publish: &latest} // changes nothing, but outdates the earlier requests
	}
	published.From = published.PublishedAt.Add(clockLead)
	return catalog.Command{Announce: &published}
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
	release, err := r.downloads.ReserveBytes(w, published.Size)
	if err != nil {
		return err
	}
	defer release()
	data, err := decompressModel(published)
	if err == nil {
		api.WriteBytes(w, data)
	}
	return err
}

// DescribeHost answers api.HostPath. An agent may ask only about its own host.
func (r *Registry) DescribeHost(request *http.Request) (description api.HostDescription, err error) {
	name := request.URL.Query().Get("host")
	holder, found := credentials.GetClient(request.TLS)
	if found && holder.Role == credentials.Agent && !credentials.PermitsHost(request.TLS, name) {
		return description, api.Errorf(http.StatusForbidden, "the credentials of agent %q may not ask about host %q",
			holder.Name, name)
	}
	at, err := api.ParseTime(request.URL.Query(), "at")
	if err != nil {
		return description, err
	}
	state, err := r.cluster.SyncState(request.Context())
	if err != nil {
		return description, err
	}
	description.ClusterID, description.CatalogIndex, description.Epochs = state.ClusterID, state.Index, []string{}
	description.RecoveredAt = state.GetRecoveryTime()
	for _, span := range state.Hosts[name].Spans {
		description.Epochs = append(description.Epochs, api.FormatEpoch(span.Epoch))
	}
	slices.Sort(description.Epochs)
	description.Epochs = slices.Compact(description.Epochs)
	loaded, err := r.LoadModel("", cmp.Or(at, time.Now()).UnixNano())
	if input.IsError(err) { // no model applies
		return description, nil
	} else if err != nil {
		return description, err
	}
	description.ModelVersion = loaded.Version()
	description.Ports.TCP, description.Ports.UDP = loaded.Protocol.ListPortRanges()
	for _, host := range loaded.Deployment.Hosts {
		if host.Name == name {
			description.IsKnown, description.Addresses = true, host.Addresses
		}
	}
	return description, nil
}
