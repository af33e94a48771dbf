package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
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
			info := api.EpochInfo{Host: host, Epoch: formatEpoch(span.Epoch), Start: time.Unix(0, span.Start).UTC()}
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

func formatEpoch(id uint64) string { return fmt.Sprintf("%016x", id) }

// RemoveEpoch answers a DELETE of api.EpochsPath. The epoch's segments stay on the disks until their retention ends.
func (s Service) RemoveEpoch(r *http.Request) ([]api.EpochInfo, error) {
	parameters := r.URL.Query()
	id, err := strconv.ParseUint(parameters.Get("epoch"), 16, 64)
	if err != nil {
		return nil, input.Errorf("epoch %q is not a hexadecimal id; see `kilntrace epoch list`",
			parameters.Get("epoch"))
	}
	removal := catalog.Removal{Host: parameters.Get("host"), Epoch: id}
	before, err := s.Cluster.SyncState(r.Context())
	if err == nil {
		err = before.CheckRemoval(removal)
	}
	if err != nil {
		return nil, err
	}
	if !before.IsUpgraded() {
		return nil, api.Errorf(http.StatusConflict,
			"an epoch can be removed only once every collector runs this release")
	}
	after, err := s.Cluster.ProposeCommand(r.Context(), catalog.Command{RemoveEpoch: &removal})
	if err != nil {
		return nil, err
	}
	isOther := func(info api.EpochInfo) bool { return info.Epoch != formatEpoch(id) }
	if len(slices.DeleteFunc(listEpochs(after, removal.Host), isOther)) > 0 {
		return nil, cmp.Or(after.CheckRemoval(removal),
			api.Errorf(http.StatusConflict, "an agent is still uploading epoch %s", formatEpoch(id)))
	}
	s.Cluster.Logger.Info("removed epoch", "host", removal.Host, "epoch", formatEpoch(id))
	return slices.DeleteFunc(listEpochs(before, removal.Host), isOther), nil
}
