package collector

import (
	"context"
	"time"

	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
)

// StoreCopies stores segments on n alone, as received at the given time.
func (n *Node) StoreCopies(segments [][]byte, receivedAt time.Time) (err error) {
	parsed := make([]replica.Segment, len(segments))
	for i, data := range segments {
		if parsed[i], err = replica.ParseSegment(data, receivedAt.Unix()); err != nil {
			return err
		}
	}
	_, err = n.replica.StoreSegments(parsed, false)
	return err
}

// DeleteExpired runs a step of retention as if every clock showed now.
func (n *Node) DeleteExpired(ctx context.Context, now time.Time) error {
	return n.retention.DeleteExpired(ctx, []time.Time{now, now})
}

// ExpireDeleted is retention.Service.ExpireDeleted as if every clock showed now.
func (n *Node) ExpireDeleted(ctx context.Context, now time.Time) error {
	return n.retention.ExpireDeleted(ctx, []time.Time{now, now})
}

// RenewReceived is retention.Service.RenewReceived as if every clock showed now.
func (n *Node) RenewReceived(ctx context.Context, now time.Time) error {
	return n.retention.RenewReceived(ctx, []time.Time{now, now})
}

// PlanExpiryOfDeleted returns the command that ExpireDeleted would propose for cutoff.
func (n *Node) PlanExpiryOfDeleted(ctx context.Context, cutoff time.Time) catalog.Command {
	return catalog.Command{Expire: &catalog.Expiry{Cutoff: cutoff.Unix(), Ranges: n.status.ListDeleted(ctx, n.cluster.GetState(), cutoff)}}
}

// RecordHoldInputs is holds.Service.RunRound.
func (n *Node) RecordHoldInputs(ctx context.Context) { n.holds.RunRound(ctx) }
