package collector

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
	"kilntrace/internal/cluster/store"
)

// holdSet is the catalog's holds in the terms of the store.
type holdSet []compiledHold

type compiledHold struct {
	span  timeline.Range
	hosts map[store.HostKey]bool // empty: every host
}

func compileHolds(holds []api.Hold) (set holdSet) {
	for _, hold := range holds {
		hosts := map[store.HostKey]bool{}
		for _, host := range hold.Hosts {
			hosts[store.HashHost(host)] = true
		}
		set = append(set, compiledHold{timeline.Range{Start: hold.Start.UnixNano(), End: hold.End.UnixNano()}, hosts})
	}
	return set
}

func (s holdSet) covers(key store.Key) bool {
	return slices.ContainsFunc(s, func(hold compiledHold) bool {
		return hold.span.Overlaps(key.Range) && (len(hold.hosts) == 0 || hold.hosts[key.Host])
	})
}

func (n *Node) serveAddHold(w http.ResponseWriter, r *http.Request) error {
	return serveJSON(w, r, 256<<10, func(ctx context.Context, hold api.Hold) (api.Hold, error) {
		span, err := api.MakeRange(hold.Start, hold.End)
		if err != nil {
			return hold, err
		}
		state, err := n.syncState(ctx)
		if err != nil {
			return hold, err
		}
		knownHosts := n.listHosts(state)
		for _, host := range hold.Hosts { // a misspelt name would silently hold nothing
			if _, found := slices.BinarySearch(knownHosts, host); !found {
				return hold, input.Errorf("unknown host %q: it has no agent and is not in the latest model", host)
			}
		}
		slices.Sort(hold.Hosts)
		hash := sha256.Sum256(fmt.Appendf(nil, "%q %v %q", hold.Hosts, span, hold.Note))
		hold.ID, hold.Start, hold.End = hex.EncodeToString(hash[:6]), hold.Start.UTC(), hold.End.UTC()
		_, err = n.proposeCommand(ctx, catalog.Command{AddHold: &hold})
		return hold, err
	})
}

func (n *Node) serveHoldList(w http.ResponseWriter, r *http.Request) error {
	state, err := n.syncState(r.Context())
	if err == nil {
		api.WriteJSON(w, append([]api.Hold{}, state.Holds...))
	}
	return err
}

func (n *Node) serveReleaseHold(w http.ResponseWriter, r *http.Request) error {
	state, err := n.syncState(r.Context())
	if err != nil {
		return err
	}
	id := r.PathValue("id")
	index := slices.IndexFunc(state.Holds, func(hold api.Hold) bool { return hold.ID == id })
	if index < 0 {
		return input.Errorf("no hold has the id %q", id)
	}
	if _, err = n.proposeCommand(r.Context(), catalog.Command{ReleaseHold: id}); err == nil {
		api.WriteJSON(w, state.Holds[index])
	}
	return err
}
