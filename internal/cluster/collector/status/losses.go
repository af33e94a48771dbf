package status

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/engine/trace"
)

// Repair counts the copies of the segments that a collector holds, so nobody counts those of a segment without any. The leader
// therefore compares all indexes with the watermarks after each event that can destroy a copy. Its record is advisory: reads still
// search for lost time, which a returning disk or a repeated import can restore.

const (
	// auditDelay follows each such event, so that the watermarks of running agents have passed all that it has destroyed.
	auditDelay = 2 * silenceTimeout
	// auditPauseFactor is the ratio of the pause after a scan of the indexes to its duration.
	auditPauseFactor = 10
)

// AuditLosses keeps catalog.State.Losses current while this collector is the leader, until ctx ends.
func (r *Reporter) AuditLosses(ctx context.Context) {
	var previousDisks, auditedDisks string
	var backlogged []string // the hosts whose backlog can have hidden a loss from each audit of auditedDisks
	for wait.Sleep(ctx, auditDelay) {
		state := r.cluster.GetState()
		disks, isComplete := r.cluster.DescribeDisks(state)
		disks += fmt.Sprint(" ", state.GetArchive().RestoredIndex) // a restore can add lost time
		isStable := isComplete && disks == previousDisks
		if previousDisks = disks; !isStable || !r.cluster.IsLeader() {
			continue
		}
		if disks != auditedDisks {
			backlogged = state.ListHostNames()
		}
		remaining := r.selectBacklogged(ctx, state, backlogged)
		if (len(remaining) < len(backlogged) || disks != auditedDisks || len(state.Losses) > 0) && r.updateLosses(ctx) {
			auditedDisks, backlogged = disks, remaining
		}
	}
}

// selectBacklogged returns those of the named hosts whose agent reports unacknowledged segments.
func (r *Reporter) selectBacklogged(ctx context.Context, state *catalog.State, names []string) (backlogged []string) {
	if len(names) == 0 {
		return nil
	}
	for _, host := range r.gatherHostProgress(ctx, state, names) {
		if slices.ContainsFunc(host.progress, func(progress replica.Progress) bool {
			return progress.IsImporting() || progress.Report != nil && progress.Report.PendingStart > 0
		}) {
			backlogged = append(backlogged, host.name)
		}
	}
	return backlogged
}

// updateLosses reports whether the catalog has the result of a complete audit. A new loss takes two scans, since one can miss a
// segment that is being moved.
func (r *Reporter) updateLosses(ctx context.Context) bool {
	losses, isComplete := r.findLosses(ctx)
	if isComplete && len(losses) > 0 && !maps.Equal(losses, r.cluster.GetState().Losses) {
		first := losses
		losses, isComplete = r.findLosses(ctx)
		maps.DeleteFunc(losses, func(host string, _ api.Loss) bool { return first[host] == api.Loss{} })
	}
	recorded := r.cluster.GetState().Losses
	if !isComplete || maps.Equal(losses, recorded) {
		return isComplete
	}
	for host, loss := range losses {
		if loss.Duration > recorded[host].Duration {
			r.cluster.Logger.Error("captured time is lost: no collector holds it", "host", host, "duration", loss.Duration,
				"start", loss.Start, "end", loss.End)
		}
	}
	_, err := r.cluster.ProposeCommand(ctx, catalog.Command{SetLosses: &catalog.LossList{ByHost: losses}})
	return err == nil
}

// findLosses returns, by host, the uploaded time that is on no disk, in no spool and not archived. It is incomplete unless every member responds.
func (r *Reporter) findLosses(ctx context.Context) (losses map[string]api.Loss, isComplete bool) {
	state, err := r.cluster.SyncState(ctx)
	if err != nil {
		return nil, false
	}
	losses = map[string]api.Loss{}
	addLoss := func(name string, lost timeline.Range) {
		loss, found := losses[name]
		if !found || trace.Time(lost.Start) < loss.Start {
			loss.Start = trace.Time(lost.Start)
		}
		loss.End, loss.Duration = max(loss.End, trace.Time(lost.End)), loss.Duration+api.MeasureRange(lost)
		losses[name] = loss
	}
	cutoff := r.cluster.GetTime().Add(-r.Retention).UnixNano()
	for name, host := range state.Hosts {
		for _, lost := range host.Unarchived {
			if max(lost.End, state.GetArchive().AttachedAt) > cutoff { // as if it expired
				addLoss(name, lost)
			}
		}
	}
	hosts := r.gatherHostProgress(ctx, state, state.ListHostNames())
	for window := range splitUploaded(state, hosts, timeline.Range{End: timeline.MaxTime}, getWindowLimit(len(state.Hosts))/scansPerWindow) {
		start := time.Now()
		stored := r.collectInventory(ctx, state, window)
		latest, err := r.cluster.SyncState(ctx) // it has the expiry of each segment that was deleted meanwhile
		if err != nil || stored.silentCount > 0 {
			return nil, false
		}
		for _, host := range hosts {
			for _, lost := range stored.listLost(host, latest.Hosts[host.name], window) {
				addLoss(host.name, lost)
			}
		}
		wait.Sleep(ctx, auditPauseFactor*time.Since(start))
	}
	return losses, true
}

// listLost returns the time in window that an epoch of host has uploaded and still owns in latest, and that v and the archive lack.
func (v inventory) listLost(host hostProgress, latest catalog.Host, window timeline.Range) (lost []timeline.Range) {
	for i, key := range replica.ListEpochKeys(host.name, host.spans) {
		progress := host.progress[i]
		for _, span := range latest.ListReadable(host.spans[i].Intersect(window)) {
			if span.Epoch != key.Epoch {
				continue
			}
			absent := []timeline.Range{span.Range}
			for _, excluded := range [][]timeline.Range{v.ranges[rangeClass{key, false}], v.ranges[rangeClass{key, true}],
				progress.ListPending(span.Range), latest.Archived} {
				absent = timeline.SubtractRanges(absent, excluded)
			}
			if host.spans[i].End == api.OpenEnd {
				absent = timeline.SubtractRanges(absent, []timeline.Range{progress.GetUnreportedRange()})
			}
			lost = append(lost, absent...)
		}
	}
	return lost
}
