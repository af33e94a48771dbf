package probe

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/testbed"
)

// RemoveFirstEpoch removes the earliest epoch of host and returns its id.
func (u *User) RemoveFirstEpoch(ctx context.Context, collectors []string, host string) (uint64, error) {
	var id string
	err := u.retryRequest(ctx, collectors, func(ctx context.Context, client *api.Client) error {
		epochs, err := client.ListEpochs(ctx, host)
		if id == "" && len(epochs) > 0 {
			id = epochs[0].Epoch
		}
		if slices.ContainsFunc(epochs, func(epoch api.EpochInfo) bool { return epoch.Epoch == id }) {
			_, err = client.RemoveEpoch(ctx, host, id)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(id, 16, 64)
}

// WaitForExpiry waits until collector serves only segments that overlap held, or else for testbed.WaitTimeout.
func (u *User) WaitForExpiry(ctx context.Context, collector string, held timeline.Range) {
	_ = testbed.WaitUntil(ctx, func(ctx context.Context) error { // after a timeout, the checker reports what is served
		for _, host := range u.config.Fixture.Hosts {
			audit, err := u.readAudit(ctx, collector, host)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(audit.Pieces, func(piece history.Piece) bool { return !piece.Overlaps(held) }) {
				return fmt.Errorf("host %s has segments outside the hold", host)
			}
		}
		return nil
	})
}

// AuditDeletion sends the queries of SendFinalQueries, waits for repair, and records deletion with what each of
// collectors stores and serves.
func (u *User) AuditDeletion(ctx context.Context, random *rand.Rand, collectors []string, queryCount int64, deletion history.Deletion) error {
	u.sendConcurrently(ctx, u.drawFinalQueries(random, collectors, queryCount))
	if !deletion.Held.IsEmpty() {
		u.waitForCopiesIn(ctx, collectors, deletion.Held)
	}
	for _, collector := range collectors {
		for _, host := range u.config.Fixture.Hosts {
			audit, err := u.readAudit(ctx, collector, host)
			if err != nil {
				return fmt.Errorf("audit host %s on collector %s after the deletion: %w", host, collector, err)
			}
			deletion.Audits = append(deletion.Audits, audit)
		}
	}
	u.config.Recorder.Record(history.History{Deletions: []history.Deletion{deletion}})
	return nil
}
