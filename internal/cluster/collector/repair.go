package collector

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
)

const (
	repairInterval = 200 * time.Millisecond
	// repairGracePeriod is how long a collector may be down before its copies are replaced.
	repairGracePeriod = 3 * time.Second
	// maxCheckedKeys is the number of segments whose copies are counted at a time.
	maxCheckedKeys = 8192
	// maxCheckRate is the number of old segments checked per second, which leaves the processor to queries.
	maxCheckRate = 100_000
)

// runRepair keeps three copies of each local segment. It checks every new segment once, and every
// partition whenever a collector may have lost data.
func (n *Node) runRepair(ctx context.Context) {
	var lastLosses string
	for isBusy := false; isBusy && ctx.Err() == nil || wait.SleepUntilTick(ctx, repairInterval); {
		state := n.catalog.GetState()
		if isBusy = false; slices.ContainsFunc(state.Roster.Members, n.isInGracePeriod) {
			continue // its copies cannot be counted, and are probably intact
		}
		if losses := n.describeLosses(state); losses != lastLosses {
			lastLosses = losses
			n.repair.addPending(n.store.ListPartitions()...)
		}
		if n.peers.hasRecovered.Swap(false) {
			n.repair.retryUnderReplicated()
		}
		if n.repairNext(ctx, state) {
			isBusy = true
		} else if state.IsDraining(n.Self().ID) {
			n.retireIfDrained(ctx)
		}
	}
}

// describeLosses returns a text that changes whenever some collector may have lost segments.
func (n *Node) describeLosses(state *catalog.State) string {
	var text strings.Builder
	for _, member := range state.ListStorageMembers() {
		if peer := n.peers.getPeer(member.ID); peer.getDowntime() < repairGracePeriod {
			fmt.Fprintln(&text, member.ID, peer.Incarnation, peer.Status.CorruptRecords)
		}
	}
	return text.String()
}

func (n *Node) isInGracePeriod(member api.Member) bool {
	peer := n.peers.getPeer(member.ID)
	return peer.isDown() && peer.getDowntime() < repairGracePeriod
}

// repairNext checks the new segments that are due and one pending partition. It reports whether it
// checked a partition without an error.
func (n *Node) repairNext(ctx context.Context, state *catalog.State) bool {
	for id, descriptors := range n.repair.takeRecent() {
		n.requeueOnError(ctx, id, n.repairSegments(ctx, state, id, descriptors))
	}
	id, found := n.repair.peekPending()
	if !found {
		return false
	}
	defer n.repair.popPending()
	start := time.Now()
	entries, err := n.store.ListEntries(id)
	if err == nil {
		descriptors := make([]store.Descriptor, len(entries))
		for i, entry := range entries {
			descriptors[i] = entry.Descriptor
		}
		err = n.repairSegments(ctx, state, id, descriptors)
	}
	n.requeueOnError(ctx, id, err)
	wait.Sleep(ctx, time.Duration(len(entries))*time.Second/maxCheckRate-time.Since(start))
	return err == nil
}

func (n *Node) requeueOnError(ctx context.Context, id store.PartitionID, err error) {
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("repair failed and will be retried", "partition", id, "error", err)
		n.repair.addPending(id)
	}
}

// repairSegments restores the copies of segments in the partition id. It skips those past their
// retention, which would otherwise be copied back to each collector that deletes them.
func (n *Node) repairSegments(ctx context.Context, state *catalog.State, id store.PartitionID, descriptors []store.Descriptor) error {
	now, _ := findMedians(n.listClocks())
	cutoff, holds := now.Add(-n.config.Retention).Unix(), compileHolds(state.Holds)
	var keys []store.Key
	for _, descriptor := range descriptors {
		if int64(descriptor.ReceivedAt) > cutoff+1 || holds.covers(descriptor.Key) {
			keys = append(keys, descriptor.Key)
		}
	}
	for batch := range slices.Chunk(keys, maxCheckedKeys) {
		isComplete, err := n.restoreCopies(ctx, state, batch)
		if err != nil {
			return err
		}
		if !isComplete {
			n.repair.markUnderReplicated(id)
		}
	}
	return nil
}

// retireIfDrained leaves the cluster once other collectors hold every local segment and the vote.
func (n *Node) retireIfDrained(ctx context.Context) {
	id := n.Self().ID
	if _, isMember := n.catalog.GetState().FindMember(id); !isMember || n.repair.countBacklog() > 0 || n.repair.hasRecent() || n.catalog.IsVoter(id) {
		return
	}
	if _, err := n.proposeCommand(ctx, catalog.Command{Retire: id}); err != nil && ctx.Err() == nil {
		n.logger.Warn("cannot leave the cluster yet", "error", err)
	}
}
