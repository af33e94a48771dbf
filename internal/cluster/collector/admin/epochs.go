package admin

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
)

// ListEpochs answers a GET of api.EpochsPath.
func (s Service) ListEpochs(r *http.Request) ([]api.EpochInfo, error) {
	state, err := s.Cluster.SyncState(r.Context())
	if err != nil {
		return nil, err
	}
	hosts := state.ListHostNames()
	if host := r.URL.Query().Get("host"); host != "" {
		if _, found := state.Hosts[host]; !found {
			return nil, input.Errorf("no agent has registered as host %q", host)
		}
		hosts = []string{host}
	}
	return listEpochs(state, hosts...), nil
}

func listEpochs(state *catalog.State, hosts ...string) []api.EpochInfo {
	epochs := []api.EpochInfo{}
	for _, host := range hosts {
		for _, span := range state.Hosts[host].ListReadable(timeline.Range{End: api.OpenEnd}) {
			info := api.EpochInfo{Host: host, Epoch: api.FormatEpoch(span.Epoch), Start: time.Unix(0, span.Start).UTC()}
			if span.End != api.OpenEnd {
				info.End = time.Unix(0, span.End).UTC()
			}
			last := len(epochs) - 1
			if last >= 0 && epochs[last].Host == host && epochs[last].Epoch == info.Epoch &&
				epochs[last].End.Equal(info.Start) {
				epochs[last].End = info.End
			} else {
				epochs = append(epochs, info)
			}
		}
	}
	return epochs
}

// RemoveEpoch answers a DELETE of api.EpochsPath. The epoch's segments stay on the disks until their retention ends.
func (s Service) RemoveEpoch(r *http.Request) ([]api.EpochInfo, error) {
	parameters := r.URL.Query()
	id, err := strconv.ParseUint(parameters.Get("epoch"), 16, 64)
	if err != nil {
		return nil, input.Errorf("epoch %q is not a hexadecimal id; see `kilntrace epoch list`",
			parameters.Get("epoch"))
	}
	removal := catalog.Removal{Host: parameters.Get("host"), Epoch: id}
	listRanges := func(state *catalog.State) []api.EpochInfo {
		return slices.DeleteFunc(listEpochs(state, removal.Host), func(info api.EpochInfo) bool {
			return info.Epoch != api.FormatEpoch(id)
		})
	}
	removed, after, err := membership.CommitChange(s.Cluster, r,
		func(state *catalog.State) (*catalog.Command, []api.EpochInfo, error) {
			command := catalog.Command{RemoveEpoch: &removal}
			err := state.CheckRemoval(removal)
			if removed, found := membership.FindDeletion[[]api.EpochInfo](state, r, command); found && err != nil &&
				len(listRanges(state)) == 0 {
				return nil, removed, nil
			}
			if err == nil && !state.IsUpgraded() {
				err = api.Errorf(http.StatusConflict, "an epoch can be removed only once every collector runs this release")
			}
			return &command, listRanges(state), err
		})
	if err != nil {
		return nil, err
	}
	if !after.HasCurrentProtocol() && len(listRanges(after)) > 0 { // protocol 2 records no outcome
		return nil, cmp.Or(after.CheckRemoval(removal),
			api.Errorf(http.StatusConflict, "an agent is still uploading epoch %s", api.FormatEpoch(id)))
	}
	s.Cluster.Logger.Info("removed epoch", "host", removal.Host, "epoch", api.FormatEpoch(id))
	return removed, nil
}
