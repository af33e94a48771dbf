// Package admin answers an operator's requests about holds, epochs and members.
package admin

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/holds"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/models"
	"kilntrace/internal/cluster/collector/status"
	"kilntrace/internal/engine/trace"
)

// Service is safe for concurrent use.
type Service struct {
	Cluster *membership.Cluster
	Models  *models.Registry
	Status  *status.Reporter
}

// AddHold creates hold. Time in it without packets is held too, since an import or an agent may still deliver it.
func (s Service) AddHold(r *http.Request, hold api.Hold) (created api.CreatedHold, err error) {
	span, err := api.MakeRange(hold.Start, hold.End)
	if err != nil {
		return created, err
	}
	slices.Sort(hold.Hosts)
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %v %q", hold.Hosts, span, hold.Note))
	hold.ID = hex.EncodeToString(hash[:6])
	parameters := r.URL.Query()
	hold.Margin, err = time.ParseDuration(cmp.Or(parameters.Get("margin"), "0"))
	if err != nil || hold.Margin < 0 || int64(hold.Margin) > (span.End-span.Start-1)/2 {
		return created, input.Errorf("parameter margin is %q, expected a duration of less than half of the range", parameters.Get("margin"))
	}
	if hold.IsExact, err = strconv.ParseBool(cmp.Or(parameters.Get("exact"), "false")); err != nil {
		return created, input.Errorf("parameter exact is %q, expected true or false", parameters.Get("exact"))
	}
	hold.Start, hold.End = hold.Start.UTC(), hold.End.UTC()
	requested := hold
	_, state, err := membership.CommitChange(s.Cluster, r, func(state *catalog.State) (*catalog.Command, string, error) {
		hosts := s.Models.ListHosts(state)
		for _, host := range hold.Hosts { // a misspelt name would silently hold nothing
			if _, found := slices.BinarySearch(hosts, host); !found {
				return nil, "", input.Errorf("unknown host %q: it has no agent and is not in the latest model", host)
			}
		}
		hold = holds.AddReach(state, requested)
		return &catalog.Command{AddHold: &hold}, hold.ID, nil
	})
	if err != nil {
		return created, err
	}
	hosts := slices.DeleteFunc(s.Models.ListHosts(state), func(host string) bool { return !hold.IncludesHost(host) })
	missing := s.Status.ListMissing(r.Context(), state, hosts, span)
	if len(hold.Hosts) == 0 {
		missing = s.Status.RemoveRetired(r.Context(), state, missing)
	}
	if len(hosts) == 0 { // the cluster knows no host at all
		missing = []timeline.Missing{{Range: span, Reason: timeline.NotCaptured}}
	}
	return api.CreatedHold{Hold: hold, Missing: trace.ConvertMissing(missing)}, nil
}

// ListHolds answers a GET of api.HoldsPath.
func (s Service) ListHolds(r *http.Request) ([]api.Hold, error) {
	state, err := s.Cluster.SyncState(r.Context())
	if err != nil {
		return nil, err
	}
	return append([]api.Hold{}, state.Holds...), nil
}

// ReleaseHold deletes the hold in the path value id, and returns it. A repeated request gets only its id and range.
func (s Service) ReleaseHold(r *http.Request) (api.Hold, error) {
	id := r.PathValue("id")
	var released api.Hold
	hold, _, err := membership.CommitChange(s.Cluster, r, func(state *catalog.State) (*catalog.Command, api.Hold, error) {
		command := catalog.Command{ReleaseHold: id}
		if index := slices.IndexFunc(state.Holds, func(hold api.Hold) bool { return hold.ID == id }); index >= 0 {
			released = state.Holds[index]
			// The catalog keeps the result, so it omits the fields that may be large.
			return &command, api.Hold{ID: id, Start: released.Start, End: released.End}, nil
		}
		if hold, found := membership.FindDeletion[api.Hold](state, r, command); found {
			return nil, hold, nil
		}
		return nil, api.Hold{}, input.Errorf("no hold has the id %q", id)
	})
	if released.ID != "" {
		hold = released
	}
	return hold, err
}
