package access

import (
	"context"
	"maps"
	"slices"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
)

// A collector whose catalog lags, as after a disk error, still takes uploads, and stores them on peers that do not know the client's
// certificate. It therefore reads the revocations of those peers, and of the tiebreaker, which a centre behind a cut link still reaches.
// No revocation is ever removed, so a longer list is a later one.
// A recovery can discard some, so a collector also keeps those that it has seen, and proposes them again.

// getRevocations returns the latest known revocations, by serial number.
func (g *Guard) getRevocations() map[string]api.Revocation {
	revocations := g.cluster.GetState().Revocations
	if fetched := g.fetchedRevocations.Load(); fetched != nil && len(*fetched) > len(revocations) {
		return *fetched
	}
	return revocations
}

// serveRevocations returns nothing to a peer that has knownCount or more revocations.
func (g *Guard) serveRevocations(_ context.Context, knownCount int) (map[string]api.Revocation, error) {
	if revocations := g.getRevocations(); len(revocations) > knownCount {
		return revocations, nil
	}
	return nil, nil
}

// addRevocations adds to fetchedRevocations. Only Open and fetchRevocations call it.
func (g *Guard) addRevocations(added map[string]api.Revocation) {
	var known map[string]api.Revocation
	if fetched := g.fetchedRevocations.Load(); fetched != nil {
		known = *fetched
	}
	for serial := range added {
		if _, isKnown := known[serial]; !isKnown {
			merged := maps.Clone(added)
			maps.Copy(merged, known)
			g.fetchedRevocations.Store(&merged)
			return
		}
	}
}

// proposeDiscarded proposes the known revocations that the catalog lacks. After an error, the next call tries again.
func (g *Guard) proposeDiscarded(ctx context.Context) {
	for serial, revocation := range g.getRevocations() {
		if _, isListed := g.cluster.GetState().Revocations[serial]; isListed {
			continue
		} else if _, err := g.cluster.ProposeCommand(ctx, catalog.Command{Revoke: &revocation}); err != nil {
			return
		}
	}
}

// fetchRevocations asks the peers for their revocations whenever the local catalog is not known to be recent, until ctx ends.
func (g *Guard) fetchRevocations(ctx context.Context) {
	for wait.SleepUntilTick(ctx, revocationCheckInterval) {
		if g.addRevocations(g.cluster.GetState().Revocations); g.cluster.IsConfirmedWithin(maxCatalogAge) {
			g.proposeDiscarded(ctx)
			continue
		}
		peers := slices.DeleteFunc(slices.Clone(g.cluster.GetState().ListReplicas()), func(member api.Member) bool {
			return g.cluster.IsSelf(member) || g.cluster.IsDown(member)
		})
		knownCount := len(g.getRevocations())
		for result := range hedge.RunAll(ctx, peers, func(peer api.Member) (map[string]api.Revocation, error) {
			ctx, cancel := g.cluster.BindToPeer(ctx, peer, maxCatalogAge)
			defer cancel()
			return g.listPeerRevocations.Call(ctx, peer, knownCount)
		}) {
			if result.Err == nil {
				g.addRevocations(result.Value)
			}
		}
	}
}
