package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/cluster/catalog"
)

var errMayReturn = errors.New("the error may be transient")

// restoration is one series of catalog.Restoration commands.
type restoration struct {
	*Service
	state    *catalog.State // at its start
	listing  backupListing
	ancestry catalog.Ancestry
	now      int64
	// scannedIDs are the clusters whose backups may not list all their objects.
	scannedIDs []string
}

// restoreBackups, on the leader, adds to the catalog what the archive has of it and of its predecessors. These are all other clusters at
// the attachment, and later those whose backups had ended by then, but were not listed or readable. After an error it can be repeated.
func (s *Service) restoreBackups(ctx context.Context) error {
	s.backupMutex.Lock()
	defer s.backupMutex.Unlock()
	state, err := s.cluster.SyncState(ctx)
	if err != nil {
		return err
	}
	r := &restoration{Service: s, state: state, ancestry: state.GetArchive().Ancestry, now: s.cluster.GetTime().UnixNano()}
	r.listing, err = s.listBackups(ctx, state)
	if errors.Is(err, errOtherLocation) && r.isMountedLate() {
		err = r.moveToMount(ctx, err)
	}
	if err != nil {
		return err
	}
	isFirst := !state.IsAttached() && len(r.listing.byCluster[state.ClusterID]) == 0
	if isFirst {
		r.ancestry.AttachedAt, r.ancestry.LocationHash = r.now, xxh3.HashString(s.Bucket.GetLocation())
	} else if state.IsRecovering() || !state.IsAttached() {
		err = r.restoreOwnBackup(ctx)
	} else {
		err = r.restoreSkippedBackup(ctx)
	}
	if err != nil {
		return err
	}
	predecessors, err := r.readPredecessors(ctx, isFirst)
	if err != nil {
		return err
	}
	if len(predecessors) > 0 && slices.Contains(r.listing.names, state.ClusterID) {
		r.ancestry.IsMarked = true
	}
	if err := r.restorePredecessors(ctx, predecessors); err != nil {
		return err
	}
	if err := r.restoreUnreadBackups(ctx); err != nil {
		return err
	}
	if !isFirst && state.GetArchive().RestoredIndex == 0 {
		if err := r.reviveExpired(ctx); err != nil {
			return err
		}
	}
	if err := r.scanObjects(ctx); err != nil {
		return err
	}
	isUnchanged := len(predecessors) == 0 && !state.NeedsRestoration() && slices.Equal(r.ancestry.Skipped, state.Archive.Skipped) &&
		maps.EqualFunc(r.ancestry.Unscanned, state.Archive.Unscanned, slices.Equal) && maps.EqualFunc(r.ancestry.Unread, state.Archive.Unread, slices.Equal)
	if isUnchanged && !r.ancestry.LacksAuditLog {
		return nil
	}
	// Backups, retention and users wait for the Result, so the audit log must not withhold it.
	if r.ancestry.LacksAuditLog = s.recordError(ctx, backupOperation, r.restoreAuditLog(ctx)); isUnchanged && r.ancestry.LacksAuditLog {
		return nil
	}
	if err = r.commitPart(ctx, catalog.Restoration{Result: &r.ancestry}); err == nil {
		s.cluster.Logger.Info("restored the backups in the archive", "clusters", slices.Sorted(maps.Keys(r.ancestry.Sources)),
			"after_recovery", state.IsRecovering())
	}
	return err
}

// isMountedLate reports whether the cluster has attached an archive without backups and has evicted nothing to it, whereas the present
// one has a cluster that had ended before. A mount point that is still empty looks like a new archive. Another URL may be mistyped,
// and name the archive of another site.
func (r *restoration) isMountedLate() bool {
	if r.ancestry.LocationHash != xxh3.HashString(r.Bucket.GetLocation()) || r.state.HasEvicted() {
		return false
	}
	return len(r.ancestry.Sources) == 0 && slices.ContainsFunc(slices.Collect(maps.Values(r.listing.byCluster)), func(backups []backupObject) bool {
		return backups[0].writtenAt < r.ancestry.AttachedAt
	})
}

// moveToMount makes the present location the cluster's archive. The log orders that with every eviction, so it returns refusal if one
// has come first.
func (r *restoration) moveToMount(ctx context.Context, refusal error) error {
	state, err := r.proposeUpdate(ctx, catalog.ArchiveUpdate{Move: true})
	if err != nil {
		return err
	} else if r.ancestry.IsMarked = state.GetArchive().IsMarked; !r.ancestry.IsMarked {
		return refusal
	}
	return r.putVerified(ctx, getMarkerKey(state), []byte(state.ClusterID))
}

// restoreOwnBackup adds what a recovery has discarded. Without a readable backup, the objects still show the archived time.
func (r *restoration) restoreOwnBackup(ctx context.Context) error {
	own, err := r.readLatest(ctx, r.state.ClusterID)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	r.noteUnlisted(own)
	skipped := slices.Concat(r.ancestry.Skipped, own.Ancestry.Skipped)
	for _, backup := range r.listing.byCluster[own.ClusterID] {
		if backup.writtenAt > own.WrittenAt {
			skipped = append(skipped, backup.writtenAt)
		}
	}
	return r.commitOwnBackup(ctx, own, slices.Compact(slices.Sorted(slices.Values(skipped))))
}

// restoreSkippedBackup takes over the result of readSkipped for catalog.Ancestry.Skipped.
func (r *restoration) restoreSkippedBackup(ctx context.Context) error {
	own, remaining, err := r.readSkipped(ctx, r.state.ClusterID, r.ancestry.Skipped)
	if r.ancestry.Skipped = remaining; err != nil || own.WrittenAt == 0 {
		return err
	}
	return r.commitOwnBackup(ctx, own, remaining)
}

// restoreUnreadBackups takes over the holds, models and revocations of the results of readSkipped for catalog.Ancestry.Unread. The
// recovery that has skipped such a backup has found its time by a scan.
func (r *restoration) restoreUnreadBackups(ctx context.Context) error {
	unread := map[string][]int64{}
	for id, skipped := range r.ancestry.Unread {
		backup, remaining, err := r.readSkipped(ctx, id, skipped)
		if err != nil {
			return err
		} else if len(remaining) > 0 {
			unread[id] = remaining
		}
		merged := catalog.MergeBackups([]catalog.StoredBackup{backup}, r.now)
		r.ancestry.AddHolds(merged.Holds)
		part := catalog.Backup{Holds: merged.Holds, Models: merged.Models, Revocations: merged.Revocations}
		if err := r.commitBackup(ctx, catalog.Restoration{Backup: part}); err != nil {
			return err
		}
	}
	r.ancestry.Unread = unread
	return nil
}

// readSkipped returns the latest readable of a cluster's backups with the times in skipped, or an empty one. remaining is the later
// ones that still exist.
func (r *restoration) readSkipped(ctx context.Context, clusterID string, skipped []int64) (_ catalog.StoredBackup, remaining []int64, _ error) {
	candidates := slices.DeleteFunc(slices.Clone(r.listing.byCluster[clusterID]), func(backup backupObject) bool {
		return !slices.Contains(skipped, backup.writtenAt)
	})
	stored, err := r.readFirst(ctx, clusterID, candidates)
	if errors.Is(err, ErrDamaged) {
		err = nil // readOrClassify has recorded it
	}
	return stored, slices.DeleteFunc(slices.Clone(skipped), func(writtenAt int64) bool {
		return writtenAt <= stored.WrittenAt || !slices.ContainsFunc(candidates, func(backup backupObject) bool { return backup.writtenAt == writtenAt })
	}), err
}

// commitOwnBackup commits own, and sets catalog.Ancestry.Skipped to skipped.
func (r *restoration) commitOwnBackup(ctx context.Context, own catalog.StoredBackup, skipped []int64) error {
	if len(own.Ancestry.Sources) >= len(r.ancestry.Sources) && own.ListsAllObjects {
		unscanned := r.ancestry.Unscanned
		if r.ancestry = own.Ancestry; len(unscanned) > 0 {
			r.ancestry.Unscanned = map[string][]int64{}
			maps.Copy(r.ancestry.Unscanned, own.Ancestry.Unscanned)
			maps.Copy(r.ancestry.Unscanned, unscanned)
		}
	}
	r.ancestry.Skipped = skipped
	r.ancestry.AddPositions(r.state.GetArchive().Positions)
	r.ancestry.AddPositions(own.Positions)
	merged := catalog.MergeBackups([]catalog.StoredBackup{own}, r.now)
	merged.Models = own.Models // with their own IsInherited
	r.cluster.GetState().AddRevised(&merged, own)
	return r.commitBackup(ctx, catalog.Restoration{Backup: merged, IsOwn: true})
}

// restorePredecessors commits the union of backups. One that is current among all predecessors replaces what an earlier series has
// taken from an earlier state.
func (r *restoration) restorePredecessors(ctx context.Context, backups []catalog.StoredBackup) error {
	merged, all, state := catalog.MergeBackups(backups, r.now), slices.Clone(backups), r.cluster.GetState()
	r.ancestry.AddHolds(merged.Holds)
	for id, writtenAt := range r.ancestry.Sources {
		if len(backups) == 0 || slices.ContainsFunc(backups, func(backup catalog.StoredBackup) bool { return backup.ClusterID == id }) {
			continue
		}
		backup, err := r.readLatest(ctx, id)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		backup.WrittenAt = max(backup.WrittenAt, writtenAt)
		all = append(all, backup)
	}
	for _, backup := range backups {
		r.ancestry.AddUnread(backup, all)
		if backup.IsCurrent(all) && state.Archive != nil {
			state.AddRevised(&merged, backup)
		}
	}
	return r.commitBackup(ctx, catalog.Restoration{Backup: merged})
}

// readPredecessors returns the backups to take over, and records them in r.ancestry.
func (r *restoration) readPredecessors(ctx context.Context, isFirst bool) (predecessors []catalog.StoredBackup, _ error) {
	sources := map[string]int64{}
	maps.Copy(sources, r.ancestry.Sources)
	for id, backups := range r.listing.byCluster {
		if latest := backups[0].writtenAt; id == r.state.ClusterID || !isFirst && (latest >= r.ancestry.AttachedAt || latest <= sources[id]) {
			continue
		}
		backup, err := r.readLatest(ctx, id)
		if errors.Is(err, ErrDamaged) && isFirst {
			return nil, fmt.Errorf("cluster %s has no intact backup; to continue without its time, delete its objects in %s/: %w", id, backupDirectory, err)
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if backup.WrittenAt > sources[id] {
			predecessors, sources[id] = append(predecessors, backup), backup.WrittenAt
			r.noteUnlisted(backup)
		}
	}
	r.ancestry.Sources = sources
	return predecessors, nil
}

// reviveExpired repairs a catalog that was attached under protocol 5, in which an expiry could cancel another cluster's archived time,
// and whose inherited models are in the order of their backups.
func (r *restoration) reviveExpired(ctx context.Context) error {
	state := r.cluster.GetState()
	backups, err := r.readAllLatest(ctx)
	if err != nil {
		return err
	}
	backups = slices.DeleteFunc(backups, func(backup catalog.StoredBackup) bool { return backup.ClusterID == state.ClusterID })
	if inherited := state.ListInheritedModels(backups); len(inherited) > 0 {
		if err := r.commitPart(ctx, catalog.Restoration{InheritedModels: inherited}); err != nil {
			return err
		}
	}
	backups = append(backups, catalog.StoredBackup{Backup: state.MakeBackup(), ClusterID: state.ClusterID, WrittenAt: r.now})
	r.scannedIDs = append(r.scannedIDs, state.ClusterID)
	return r.commitBackup(ctx, catalog.Restoration{Backup: state.SelectRevivable(catalog.MergeBackups(backups, r.now))})
}

// noteUnlisted schedules a scan unless backup is its cluster's latest, and lists all objects.
func (r *restoration) noteUnlisted(backup catalog.StoredBackup) {
	if !backup.ListsAllObjects || len(backup.Ancestry.Unscanned[backup.ClusterID]) > 0 || backup.WrittenAt != r.listing.byCluster[backup.ClusterID][0].writtenAt {
		r.scannedIDs = append(r.scannedIDs, backup.ClusterID)
	}
}

// readAllLatest returns the latest readable backup of each cluster that has one.
func (r *restoration) readAllLatest(ctx context.Context) (backups []catalog.StoredBackup, _ error) {
	for id := range r.listing.byCluster {
		if backup, err := r.readLatest(ctx, id); err == nil {
			backups = append(backups, backup)
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return backups, nil
}

// readLatest returns the latest readable backup of a cluster. If there is none, the result is empty, and the error is ErrDamaged.
func (r *restoration) readLatest(ctx context.Context, clusterID string) (catalog.StoredBackup, error) {
	return r.readFirst(ctx, clusterID, r.listing.byCluster[clusterID])
}

// readFirst is readLatest for some of the cluster's backups, the latest first.
func (r *restoration) readFirst(ctx context.Context, clusterID string, candidates []backupObject) (catalog.StoredBackup, error) {
	stored := catalog.StoredBackup{ClusterID: clusterID, Outlived: map[string]int64{}}
	for otherID, times := range r.listing.listOutlived(clusterID) {
		stored.Outlived[otherID] = slices.Max(times)
	}
	var firstErr error
	for _, candidate := range candidates {
		var backup catalog.Backup
		err := r.readOrClassify(ctx, func() (err error) {
			backup, err = r.decodeBackup(ctx, candidate)
			return err
		})
		if err == nil {
			stored.Backup, stored.WrittenAt = backup, candidate.writtenAt
			return stored, nil
		} else if firstErr = cmp.Or(firstErr, err); !errors.Is(err, ErrDamaged) {
			return stored, err
		}
	}
	return stored, cmp.Or(firstErr, ErrDamaged)
}

// readOrClassify calls read. An object that fails twice, while the archive returns others, counts as ErrDamaged: a store with checksums
// fails the request for a corrupt one. It records such an error, after which the restoration continues.
func (r *restoration) readOrClassify(ctx context.Context, read func() error) error {
	err := read()
	if err != nil {
		if err := r.checkReadable(ctx, r.state); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		err = read()
	}
	if err == nil || ctx.Err() != nil {
		return cmp.Or(ctx.Err(), err)
	}
	r.recordError(ctx, backupOperation, err)
	if errors.Is(err, ErrDamaged) {
		return err
	}
	return errors.Join(ErrDamaged, errMayReturn, err)
}

// commitBackup commits whole in parts that fit one command each.
func (r *restoration) commitBackup(ctx context.Context, whole catalog.Restoration) error {
	for _, part := range catalog.SplitBackup(whole.Backup) {
		for serial, revocation := range part.Revocations {
			// The members would otherwise lock each other out while they replace the certificate.
			revocation.WasUnused = revocation.WasUnused && !r.IsCertificateInUse(serial)
			part.Revocations[serial] = revocation
		}
		if err := r.commitPart(ctx, catalog.Restoration{Backup: part, IsOwn: whole.IsOwn, MayBeStored: whole.MayBeStored}); err != nil {
			return err
		}
	}
	return nil
}

func (r *restoration) commitPart(ctx context.Context, part catalog.Restoration) error {
	part.PreviousIndex = r.state.GetArchive().RestoredIndex
	_, err := r.proposeUpdate(ctx, catalog.ArchiveUpdate{Restore: &part})
	return err
}
