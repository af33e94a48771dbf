package status

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
)

// isRetired reports whether modelHosts, those of the latest model, lack the host, and all that it has uploaded has expired.
// Its epoch stays open, since its agent may return.
func (h hostProgress) isRetired(state *catalog.State, modelHosts []string) bool {
	return len(modelHosts) > 0 && !slices.Contains(modelHosts, h.name) && len(state.Hosts[h.name].Expired) > 0 &&
		len(h.listUploaded(state, timeline.Range{End: api.OpenEnd})) == 0
}

// RemoveRetired removes from missing the time that retired hosts have not captured or flushed.
func (r *Reporter) RemoveRetired(ctx context.Context, state *catalog.State, missing []timeline.Missing) []timeline.Missing {
	modelHosts := r.models.ListHosts(&catalog.State{})
	candidates := slices.DeleteFunc(state.ListHostNames(), func(name string) bool { return slices.Contains(modelHosts, name) })
	if len(candidates) == 0 || len(missing) == 0 {
		return missing
	}
	for _, host := range r.gatherHostProgress(ctx, state, candidates) {
		if host.isRetired(state, modelHosts) {
			missing = slices.DeleteFunc(missing, func(part timeline.Missing) bool {
				return part.Host == host.name && (part.Reason == timeline.NotFlushed || part.Reason == timeline.NotCaptured)
			})
		}
	}
	return missing
}
