package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"kilntrace/internal/cluster/catalog"
)

const (
	backupDirectory = "catalogs"
	// backupNameFormat follows the cluster's id and a dot. It has the time of the state in Unix nanoseconds, the size and the checksum.
	backupNameFormat = "%d-%d-%016x.v1"
	outlivedInfix    = ".outlived-"
	keptBackupCount  = 3
	maxBackupSize    = 1 << 30
)

var errNoBackup = errors.New("the leader has written no backup of the catalog since the last round")

var errOtherLocation = errors.New("--archive has no backup of this cluster")

// backupObject is what the key of a backup says about it.
type backupObject struct {
	clusterID       string
	writtenAt, size int64
	checksum        uint64
}

func (b backupObject) getKey() string {
	return path.Join(backupDirectory, b.clusterID+"."+fmt.Sprintf(backupNameFormat, b.writtenAt, b.size, b.checksum))
}

// backupListing is the content of backupDirectory.
type backupListing struct {
	byCluster map[string][]backupObject // the latest first
	names     []string
}

// formatOutlivedName returns the name of the object by which a cluster states that it was running when another had written a backup.
func formatOutlivedName(clusterID, otherID string, writtenAt int64) string {
	return fmt.Sprintf("%s%s%s.%d", clusterID, outlivedInfix, otherID, writtenAt)
}

// listOutlived returns, by the id of the other cluster, the writtenAt of each formatOutlivedName of clusterID.
func (l backupListing) listOutlived(clusterID string) map[string][]int64 {
	outlived := map[string][]int64{}
	for _, name := range l.names {
		rest, found := strings.CutPrefix(name, clusterID+outlivedInfix)
		otherID, text, _ := strings.Cut(rest, ".")
		if writtenAt, err := strconv.ParseInt(text, 10, 64); found && err == nil {
			outlived[otherID] = append(outlived[otherID], writtenAt)
		}
	}
	return outlived
}

// recordOutlived states that this cluster has seen the latest backup of each cluster that it has not taken over.
func (s *Service) recordOutlived(ctx context.Context, state *catalog.State, listing backupListing) {
	outlived := listing.listOutlived(state.ClusterID)
	for id, backups := range listing.byCluster {
		if _, isSource := state.GetArchive().Sources[id]; isSource || id == state.ClusterID {
			continue
		}
		getKey := func(writtenAt int64) string {
			return path.Join(backupDirectory, formatOutlivedName(state.ClusterID, id, writtenAt))
		}
		latest := backups[0].writtenAt
		if !slices.Contains(outlived[id], latest) && s.recordError(ctx, backupOperation, s.putVerified(ctx, getKey(latest), []byte(id))) {
			continue
		}
		for _, writtenAt := range outlived[id] {
			if writtenAt < latest {
				s.recordError(ctx, expireOperation, s.deleteObject(ctx, getKey(writtenAt)))
			}
		}
	}
}

// listBackups fails if the bucket is not the one that has the first backup of this cluster, as with a mistyped URL or a directory that
// is not mounted. The error is then errOtherLocation.
func (s *Service) listBackups(ctx context.Context, state *catalog.State) (backupListing, error) {
	names, err := s.listNames(ctx, backupDirectory)
	listing := backupListing{map[string][]backupObject{}, names}
	for _, name := range names {
		id, description, _ := strings.Cut(name, ".")
		backup := backupObject{clusterID: id}
		_, err := fmt.Sscanf(description, backupNameFormat, &backup.writtenAt, &backup.size, &backup.checksum)
		if err == nil && path.Base(backup.getKey()) == name && backup.size > 0 && backup.size <= maxBackupSize {
			listing.byCluster[id] = append(listing.byCluster[id], backup)
		}
	}
	for _, backups := range listing.byCluster {
		slices.SortFunc(backups, func(a, b backupObject) int { return cmp.Compare(b.writtenAt, a.writtenAt) })
	}
	hasMarker := slices.Contains(names, state.ClusterID)
	if err == nil {
		s.hasMarker.Store(hasMarker)
	}
	isKnown := hasMarker || len(listing.byCluster[state.ClusterID]) > 0 && !state.GetArchive().IsMarked
	if err == nil && !isKnown && state.GetArchive().BackupIndex > 0 {
		err = fmt.Errorf("%w; check its URL and its mount; to continue with this archive, and restore the other backups in it, create the empty object %s",
			errOtherLocation, getMarkerKey(state))
	}
	return listing, err
}

// getMarkerKey returns the key of the object that identifies the archive of a cluster in place of its backups.
func getMarkerKey(state *catalog.State) string { return path.Join(backupDirectory, state.ClusterID) }

// checkLocation returns the error of listBackups.
func (s *Service) checkLocation(ctx context.Context, state *catalog.State) error {
	_, err := s.listBackups(ctx, state)
	return err
}

// checkReadable fails unless some backup can be read, which distinguishes an outage from the fault of one object.
func (s *Service) checkReadable(ctx context.Context, state *catalog.State) error {
	listing, err := s.listBackups(ctx, state)
	if err != nil {
		return err
	}
	for _, backups := range listing.byCluster {
		for _, backup := range backups {
			if _, err = s.readObject(ctx, backup.getKey(), 1); err == nil {
				return nil
			}
		}
	}
	return err
}

func (s *Service) readBackup(ctx context.Context, backup backupObject) ([]byte, error) {
	data, err := s.readObject(ctx, backup.getKey(), backup.size)
	if err != nil {
		return nil, err
	}
	if err := checkChecksum(data, backup.checksum); err != nil {
		return nil, fmt.Errorf("read %s: %w", backup.getKey(), err)
	}
	return data, nil
}

// updateBackup makes the latest backup an intact one of the current catalog, and deletes the oldest.
func (s *Service) updateBackup(ctx context.Context) error {
	s.backupMutex.Lock()
	defer s.backupMutex.Unlock()
	writtenAt := s.cluster.GetTime().UnixNano()
	listing, err := s.listBackups(ctx, s.cluster.GetState())
	if err != nil {
		return err
	}
	// The new backup is named later than the listed ones, so its state is read after them: this collector may no longer be the leader.
	state, err := s.cluster.SyncState(ctx)
	if err != nil {
		return err
	} else if state.NeedsRestoration() { // a new leader can learn of the recovery only now
		return errNotRestored
	}
	backups := listing.byCluster[state.ClusterID]
	s.recordOutlived(ctx, state, listing)
	encoded, err := json.Marshal(state.MakeBackup())
	if err != nil {
		return err
	}
	data := getEncoder().EncodeAll(encoded, nil)
	current := backupObject{state.ClusterID, writtenAt, int64(len(data)), xxh3.Hash(data)}
	isStored := len(backups) > 0 && backups[0].checksum == current.checksum
	if isStored {
		_, err := s.readBackup(ctx, backups[0])
		isStored = !s.recordError(ctx, backupOperation, err)
	}
	if !isStored {
		if len(backups) > 0 { // an earlier leader's clock may have been ahead
			current.writtenAt = max(writtenAt, backups[0].writtenAt+1)
		}
		putErr := s.putVerified(ctx, current.getKey(), data)
		if err := cmp.Or(s.deleteIfMisplaced(ctx, current, backups), putErr); err != nil {
			return err
		}
		for _, oldest := range backups[min(len(backups), keptBackupCount-1):] {
			if !slices.Contains(state.Archive.Skipped, oldest.writtenAt) {
				s.recordError(ctx, expireOperation, s.deleteObject(ctx, oldest.getKey()))
			}
		}
	}
	s.backedUpIndex.Store(state.Index)
	if lacksBackup(*state.Archive, math.MaxInt64) {
		_, err = s.proposeUpdate(ctx, catalog.ArchiveUpdate{BackupIndex: state.Index})
	}
	return err
}

// deleteIfMisplaced deletes written, and fails, if its location has none of the earlier backups that were listed before its write. A
// directory that was unmounted meanwhile would otherwise pass for the archive.
func (s *Service) deleteIfMisplaced(ctx context.Context, written backupObject, earlier []backupObject) error {
	if len(earlier) == 0 {
		return nil
	}
	names, err := s.listNames(ctx, backupDirectory)
	if err != nil || slices.ContainsFunc(earlier, func(backup backupObject) bool { return slices.Contains(names, path.Base(backup.getKey())) }) {
		return err
	}
	return errors.Join(errOtherLocation, s.deleteObject(ctx, written.getKey()))
}

// lacksBackup reports whether the catalog knows no backup, or none since an addition before cutoff, in Unix seconds.
func lacksBackup(archive catalog.Archive, cutoff int64) bool {
	for _, period := range archive.Periods {
		if period.Index > archive.BackupIndex && period.ArchivedAt < cutoff {
			return true
		}
	}
	return archive.BackupIndex == 0
}

// decodeBackup returns the content of stored.
func (s *Service) decodeBackup(ctx context.Context, stored backupObject) (backup catalog.Backup, _ error) {
	data, err := s.readBackup(ctx, stored)
	if err != nil {
		return backup, err
	}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBackupSize)) // the options are valid
	defer decoder.Close()
	if data, err = decoder.DecodeAll(data, nil); err == nil {
		err = json.Unmarshal(data, &backup)
	}
	if err != nil {
		return backup, fmt.Errorf("decode %s: %w", stored.getKey(), err)
	}
	return backup, nil
}
