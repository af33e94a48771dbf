package collector

import (
	"context"
	"errors"
	"slices"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/store"
)

// retentionStepsPerMargin is the number of expiry checks between two seals of the active partition.
const retentionStepsPerMargin = 10

// getRetentionMargin returns the longest life of the active partition. It is also the time that
// partitions are kept beyond the retention period, which covers resends that were not written again.
func (n *Node) getRetentionMargin() time.Duration { return min(n.config.Retention/4, 10*time.Minute) }

func (n *Node) runRetention(ctx context.Context) {
	for step := 1; wait.Sleep(ctx, n.getRetentionMargin()/retentionStepsPerMargin); step++ {
		var err error
		if step%retentionStepsPerMargin == 0 {
			err = n.store.Seal()
		}
		if err := errors.Join(err, n.deleteExpired(ctx, n.listClocks()), n.store.Checkpoint()); err != nil && ctx.Err() == nil {
			n.logger.Warn("retention failed and will be retried", "error", err)
		}
	}
}

// deleteExpired deletes the partitions that have expired by the median of clocks. It deletes
// nothing by one clock alone, or without a current list of holds.
func (n *Node) deleteExpired(ctx context.Context, clocks []time.Time) error {
	if len(clocks) < 2 {
		return nil
	}
	lower, upper := findMedians(clocks)
	var failure error
	for _, id := range n.store.ListExpired(upper, lower.Add(-n.config.Retention-n.getRetentionMargin())) {
		state, err := n.syncState(ctx)
		if err != nil {
			return err
		}
		// On a full disk, a later partition without held segments may free the space that this one needs.
		if err := n.deletePartition(id, compileHolds(state.Holds)); err != nil {
			failure = err
		}
	}
	return failure
}

// deletePartition copies the held segments of a partition to the active one, and then deletes it.
func (n *Node) deletePartition(id store.PartitionID, holds holdSet) error {
	var held []store.Entry
	if len(holds) > 0 {
		entries, err := n.store.ListEntries(id)
		if err != nil {
			return err
		}
		held = slices.DeleteFunc(entries, func(entry store.Entry) bool { return !holds.covers(entry.Key) })
	}
	if err := n.readBatches(held, n.appendRecords); err != nil {
		return err
	}
	n.logger.Debug("deleting expired partition", "partition", id, "held_segments", len(held))
	n.metrics.expiredPartitions.Inc()
	defer n.repair.addPending(id) // the check finds it empty, and ends its under-replication
	return n.store.Delete(id)
}
