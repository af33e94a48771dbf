package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kilntrace/internal/cluster/catalog"
)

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
	state, err := s.cluster.SyncState(ctx)
	if err != nil {
		return err
	}
	r := &restoration{Service: s, state: state, ancestry: state.GetArchive().Ancestry, now: s.cluster.GetTime().UnixNano()}
	if r.listing, err = s.listBackups(ctx, state); err != nil {
		return err
	}
	isFirst := !state.IsAttached() && len(r.listing.byCluster[state.ClusterID]) == 0
	if isFirst {
		r.ancestry.AttachedAt = r.now
	} else if state.IsRecovering() || !state.IsAttached() {
		if err := r.restoreOwnBackup(ctx); err != nil {
			return err
		}
	}
	predecessors, err := r.readPredecessors(ctx, isFirst)
	if err != nil || len(predecessors) == 0 && !state.NeedsRestoration() {
		return err
	}
	if err := r.commitBackup(ctx, catalog.MergeBackups(predecessors, r.now), false); err != nil {
		return err
	}
	if !isFirst && state.GetArchive().RestoredIndex == 0 {
		if err := r.reviveExpired(ctx); err != nil {
			return err
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(r.scannedIDs))) {
		if err := r.restoreUnlisted(ctx, id); err != nil {
			return err
		}
	}
	if err := r.restoreAuditLog(ctx); err != nil {
		return err
	}
	if err = r.commitPart(ctx, catalog.Restoration{Result: &r.ancestry}); err == nil {
		s.cluster.Logger.Info("restored the backups in the archive", "clusters", slices.Sorted(maps.Keys(r.ancestry.Sources)),
			"after_recovery", state.IsRecovering())
	}
	return err
}

// restoreOwnBackup adds what a recovery has discarded. Without a readable backup, the objects still show the archived time.
func (r *restoration) restoreOwnBackup(ctx context.Context) error {
	own, err := r.readLatest(ctx, r.state.ClusterID)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	r.noteUnlisted(own)
	if len(own.Ancestry.Sources) >= len(r.ancestry.Sources) && own.ListsAllObjects {
		r.ancestry = own.Ancestry
	}
	merged := catalog.MergeBackups([]catalog.StoredBackup{own}, r.now)
	merged.Models = own.Models // with their own IsInherited
	return r.commitBackup(ctx, merged, true)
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

// reviveExpired repairs a catalog that was attached under protocol 5, in which an expiry could cancel another cluster's archived time.
func (r *restoration) reviveExpired(ctx context.Context) error {
	state := r.cluster.GetState()
	backups := []catalog.StoredBackup{{Backup: state.MakeBackup(), ClusterID: state.ClusterID, WrittenAt: r.now}}
	for id := range r.listing.byCluster {
		if id == state.ClusterID {
			continue
		} else if backup, err := r.readLatest(ctx, id); err == nil {
			backups = append(backups, backup)
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	r.scannedIDs = append(r.scannedIDs, state.ClusterID)
	return r.commitBackup(ctx, state.SelectRevivable(catalog.MergeBackups(backups, r.now)), false)
}

// noteUnlisted schedules a scan unless backup is its cluster's latest, and lists all objects.
func (r *restoration) noteUnlisted(backup catalog.StoredBackup) {
	if !backup.ListsAllObjects || backup.WrittenAt != r.listing.byCluster[backup.ClusterID][0].writtenAt {
		r.scannedIDs = append(r.scannedIDs, backup.ClusterID)
	}
}

// readLatest returns the latest readable backup of a cluster. If there is none, the result is empty, and the error is ErrDamaged.
func (r *restoration) readLatest(ctx context.Context, clusterID string) (catalog.StoredBackup, error) {
	stored := catalog.StoredBackup{ClusterID: clusterID}
	for _, name := range r.listing.names {
		if otherID, found := strings.CutPrefix(name, formatOutlivedName(clusterID, "")); found {
			stored.Outlived = append(stored.Outlived, otherID)
		}
	}
	var firstErr error
	for _, candidate := range r.listing.byCluster[clusterID] {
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
	return errors.Join(ErrDamaged, err)
}

func (r *restoration) commitBackup(ctx context.Context, backup catalog.Backup, isOwn bool) error {
	for _, part := range catalog.SplitBackup(backup) {
		if err := r.commitPart(ctx, catalog.Restoration{Backup: part, IsOwn: isOwn}); err != nil {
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
