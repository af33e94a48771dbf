// Package admin answers an operator's requests about holds, epochs and members.
package admin

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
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
func (s Service) AddHold(ctx context.Context, hold api.Hold) (created api.CreatedHold, err error) {
	span, err := api.MakeRange(hold.Start, hold.End)
	if err != nil {
		return created, err
	}
	state, err := s.Cluster.SyncState(ctx)
	if err != nil {
		return created, err
	}
	hosts := s.Models.ListHosts(state)
	for _, host := range hold.Hosts { // a misspelt name would silently hold nothing
		if _, found := slices.BinarySearch(hosts, host); !found {
			return created, input.Errorf("unknown host %q: it has no agent and is not in the latest model", host)
		}
	}
	slices.Sort(hold.Hosts)
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %v %q", hold.Hosts, span, hold.Note))
	hold.ID = hex.EncodeToString(hash[:6])
	hold.Start, hold.End = hold.Start.UTC(), hold.End.UTC()
	if state, err = s.Cluster.ProposeCommand(ctx, catalog.Command{AddHold: &hold}); err != nil {
		return created, err
	}
	hosts = slices.DeleteFunc(hosts, func(host string) bool { return !hold.IncludesHost(host) })
	missing := s.Status.ListMissing(ctx, state, hosts, span)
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

// ReleaseHold deletes the hold in the path value id, and returns it.
func (s Service) ReleaseHold(r *http.Request) (api.Hold, error) {
	holds, err := s.ListHolds(r)
	if err != nil {
		return api.Hold{}, err
	}
	id := r.PathValue("id")
	index := slices.IndexFunc(holds, func(hold api.Hold) bool { return hold.ID == id })
	if index < 0 {
		return api.Hold{}, input.Errorf("no hold has the id %q", id)
	}
	_, err = s.Cluster.ProposeCommand(r.Context(), catalog.Command{ReleaseHold: id})
	return holds[index], err
}
