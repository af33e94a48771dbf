package collector

import (
	"context"
	"net/http"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
)

// GetCluster returns the membership of n.
func (n *Node) GetCluster() *membership.Cluster { return n.cluster }

// GetReplica returns the segments of n.
func (n *Node) GetReplica() *replica.Replica { return n.replica }

// OccupyBacklogBudget charges as many bytes to the uploads in progress as backlog may use.
func (n *Node) OccupyBacklogBudget() error {
	_, err := n.ingest.Budget.Reserve(replica.MaxBudgetBytes/2, replica.MaxBudgetBytes)
	return err
}

// StoreOnlyCopy stores a segment on n alone, like an upload whose other writes failed.
func (n *Node) StoreOnlyCopy(data []byte) error {
	parsed, err := replica.ParseSegment(data, n.cluster.GetReceiptTime())
	if err == nil {
		_, err = n.replica.StoreSegments([]replica.Segment{parsed}, true)
	}
	return err
}

// CountUnderReplicated returns the number of partitions whose missing copies no collector could take.
func (n *Node) CountUnderReplicated() int { return n.repair.CountUnderReplicated() }

// ServeFind is repair.Service.ServeFind.
func (n *Node) ServeFind(w http.ResponseWriter, r *http.Request) error {
	return n.repair.ServeFind(w, r)
}

// CountServable returns the number of local segments in span that n gives to a read.
func (n *Node) CountServable(ctx context.Context, span timeline.Range) (int, error) {
	var entries []store.Entry
	err := n.replica.Scan(span, func(found []store.Entry) error {
		entries = append(entries, found...)
		return nil
	})
	if err == nil {
		entries, err = n.repair.SelectServable(ctx, entries)
	}
	return len(entries), err
}
