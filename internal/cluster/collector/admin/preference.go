package admin

import (
	"net/http"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
)

// PreferEpoch answers a POST of api.PreferencePath.
func (s Service) PreferEpoch(r *http.Request, request api.PreferenceRequest) ([]api.EpochInfo, error) {
	id, err := parseEpoch(request.Epoch)
	if err != nil {
		return nil, err
	}
	preference := catalog.Preference{Host: request.Host, Epoch: id, Revises: request.Force}
	_, state, err := membership.CommitChange(s.Cluster, r, request, func(state *catalog.State) (_ *catalog.Command, _ struct{}, err error) {
		if !slices.ContainsFunc(state.Hosts[request.Host].Disputes, preference.Resolves) {
			err = input.Errorf("epoch %016x of host %q shares no undecided time with a clone; --force revises an earlier choice", id, request.Host)
		}
		return &catalog.Command{Prefer: &preference}, struct{}{}, err
	})
	if err != nil {
		return nil, err
	}
	s.Cluster.Logger.Info("preferred epoch", "host", request.Host, "epoch", api.FormatEpoch(id))
	return listEpochs(state, request.Host), nil
}
