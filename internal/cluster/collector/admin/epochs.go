package admin

import (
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
		for _, span := range state.Hosts[host].ListRetained(timeline.Range{End: api.OpenEnd}) {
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

func parseEpoch(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		err = input.Errorf("epoch %q is not a hexadecimal id; see `kilntrace epoch list`", text)
	}
	return id, err
}

func parseRemoval(r *http.Request) (catalog.Removal, error) {
	id, err := parseEpoch(r.URL.Query().Get("epoch"))
	return catalog.Removal{Host: r.URL.Query().Get("host"), Epoch: id}, err
}

// listRanges returns the readable ranges of the epoch of removal.
func listRanges(state *catalog.State, removal catalog.Removal) []api.EpochInfo {
	return slices.DeleteFunc(listEpochs(state, removal.Host), func(info api.EpochInfo) bool {
		return info.Epoch != api.FormatEpoch(removal.Epoch)
	})
}

// RemoveEpoch answers a DELETE of api.EpochsPath. The epoch's segments stay on the disks until their retention ends.
func (s Service) RemoveEpoch(r *http.Request) ([]api.EpochInfo, error) {
	removal, err := parseRemoval(r)
	if err != nil {
		return nil, err
	}
	removed, _, err := membership.CommitChange(s.Cluster, r, nil,
		func(state *catalog.State) (*catalog.Command, []api.EpochInfo, error) {
			command := catalog.Command{RemoveEpoch: &removal}
			ranges, err := listRanges(state, removal), state.CheckRemoval(removal)
			if removed, found := membership.FindDeletion[[]api.EpochInfo](state, r, command); found && err != nil && len(ranges) == 0 {
				return nil, removed, nil
			}
			return &command, ranges, err
		})
	if err != nil {
		return nil, err
	}
	s.Cluster.Logger.Info("removed epoch", "host", removal.Host, "epoch", api.FormatEpoch(removal.Epoch))
	return removed, nil
}

// RestoreEpoch answers a POST of api.EpochsPath. It undoes only an assumed removal, so a delayed copy undoes no operator's.
func (s Service) RestoreEpoch(r *http.Request) ([]api.EpochInfo, error) {
	removal, err := parseRemoval(r)
	if err != nil {
		return nil, err
	}
	state, err := s.Cluster.SyncState(r.Context())
	for err == nil && state.PlanRestoration(removal) != nil {
		state, err = s.Cluster.ProposeCommand(r.Context(), catalog.Command{Claim: state.PlanRestoration(removal)})
	}
	if err != nil {
		return nil, err
	}
	if !state.Hosts[removal.Host].FindRemoved(removal.Epoch).IsAssumed {
		return nil, input.Errorf("epoch %s of host %q has no assumed removal; to undo `epoch remove`, import the capture again",
			api.FormatEpoch(removal.Epoch), removal.Host)
	}
	s.Cluster.Logger.Info("restored epoch", "host", removal.Host, "epoch", api.FormatEpoch(removal.Epoch))
	return listRanges(state, removal), nil
}
