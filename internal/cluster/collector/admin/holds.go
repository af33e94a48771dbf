// Package admin answers an operator's requests about holds, epochs and members.
package admin

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/holds"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/models"
	"kilntrace/internal/cluster/collector/status"
	"kilntrace/internal/cluster/credentials"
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
	if hold.Margin < 0 || int64(hold.Margin) > (span.End-span.Start-1)/2 || hold.Margin > 0 && hold.Inputs == nil {
		return created, input.Errorf("margin_ns is %d, expected less than half of the range, and 0 without inputs", hold.Margin)
	}
	if span, err = applyExtendedStart(r, span); err != nil {
		return created, err
	}
	hold.Start, hold.End = hold.Start.UTC(), hold.End.UTC()
	requested, isPrepared := hold, false
	id, state, err := membership.CommitChange(s.Cluster, r, requested, func(state *catalog.State) (*catalog.Command, string, error) {
		hosts := s.Models.ListHosts(state)
		for _, host := range hold.Hosts { // a misspelt name would silently hold nothing
			if _, found := slices.BinarySearch(hosts, host); !found {
				return nil, "", input.Errorf("unknown host %q: it has no agent and is not in the latest model", host)
			}
		}
		exists := slices.ContainsFunc(state.Holds, func(existing api.Hold) bool { return existing.ID == hold.ID })
		if !exists && r.URL.Query().Has(api.ExtendedStartParameter) {
			return nil, "", input.Errorf("hold %s cannot be extended, since it does not exist", hold.ID)
		}
		if requested.Inputs != nil && state.Protocol < 4 {
			return nil, "", input.Errorf("a hold can have inputs only once every collector is upgraded")
		}
		hold, isPrepared = requested, true
		hold.Author = getAuthor(r, state)
		hold.Start = time.Unix(0, span.Start).UTC()
		hold = holds.MergeRequest(state.Holds, hold)
		return &catalog.Command{AddHold: &hold}, hold.ID, nil
	})
	if err != nil {
		return created, err
	} else if id != hold.ID { // an earlier release has stored the key without a digest
		return created, membership.NewReusedKeyError("hold " + id)
	}
	if index := slices.IndexFunc(state.Holds, func(stored api.Hold) bool { return stored.ID == id }); index >= 0 && !isPrepared {
		hold = state.Holds[index]
	}
	hosts := slices.DeleteFunc(s.Models.ListHosts(state), func(host string) bool { return !hold.IncludesHost(host) })
	missing := s.Status.ListMissing(r.Context(), state, hosts, hold.Range())
	if len(hold.Hosts) == 0 {
		missing = s.Status.RemoveRetired(r.Context(), state, missing)
	}
	if len(hosts) == 0 { // the cluster knows no host at all
		missing = []timeline.Missing{{Range: hold.Range(), Reason: timeline.NotCaptured}}
	}
	return api.CreatedHold{Hold: hold, Missing: trace.ConvertMissing(missing)}, nil
}

// getAuthor returns the name of the client of r, or "" without TLS or while a member would not store it.
func getAuthor(r *http.Request, state *catalog.State) string {
	if holder, found := credentials.GetClient(r.TLS); found && state.HasAccessControl() {
		return holder.Name
	}
	return ""
}

// applyExtendedStart returns the hull of span and the api.ExtendedStartParameter of r, if it has one.
func applyExtendedStart(r *http.Request, span timeline.Range) (timeline.Range, error) {
	text := r.URL.Query().Get(api.ExtendedStartParameter)
	if text == "" {
		return span, nil
	}
	start, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return span, input.Errorf("parameter %s: %w", api.ExtendedStartParameter, err)
	}
	extended, err := api.MakeRange(start, time.Unix(0, span.End))
	return span.Hull(extended), err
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
	hold, _, err := membership.CommitChange(s.Cluster, r, nil, func(state *catalog.State) (*catalog.Command, api.Hold, error) {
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
