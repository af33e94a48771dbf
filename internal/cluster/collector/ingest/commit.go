package ingest

import (
	"context"
	"slices"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
)

// needsCommit reports whether the upload may get no third copy. With three, each holder finds another after any one failure, so a
// healthy cluster sends no replica.Commit.
func (c *copySet) needsCommit() bool {
	return len(c.failures) > 0 || len(c.targets) < placement.CopyCount ||
		slices.ContainsFunc(c.targets[:placement.CopyCount], func(target api.Member) bool {
			return c.cluster.IsSuspect(target) || c.cluster.GetPeer(target.ID).RefusesWrites()
		})
}

// commitCopies tells the holders once that the segments have two copies. A holder that misses this searches for the other copy
// before it serves its own, so a failure does not prevent the acknowledgement.
func (c *copySet) commitCopies(ctx context.Context) {
	if c.isCommitted {
		return
	}
	c.isCommitted = true
	commit := replica.Commit{Key: c.upload.Segments[0].GetEpochKey()}
	for i, outcome := range c.outcomes {
		if outcome == api.Stored {
			commit.Ranges = append(commit.Ranges, c.upload.Segments[i].Range)
		}
	}
	for result := range hedge.RunAll(ctx, slices.Clone(c.holders), func(holder api.Member) (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, c.latency.GetDelay(minHedgeDelay))
		defer cancel()
		return c.commit.Call(ctx, holder, commit)
	}) {
		if result.Err != nil {
			c.cluster.Logger.Debug("cannot commit an upload on a holder", "holder", result.Target.Address, "error", result.Err)
		}
	}
}

func (s *Service) applyCommit(_ context.Context, commit replica.Commit) (struct{}, error) {
	s.replica.ApplyCommit(commit)
	for _, committed := range commit.Ranges {
		s.replica.Confirmations.RaiseConfirmedEnd(commit.Key, committed.End)
	}
	return struct{}{}, nil
}
