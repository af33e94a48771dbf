package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"kilntrace/internal/cluster/catalog"
)

const (
	backupDirectory = "catalogs"
	// backupNameFormat follows the cluster's id and a dot. It has the time of the state in Unix nanoseconds, the size and the checksum.
	backupNameFormat = "%d-%d-%016x.v1"
	keptBackupCount  = 3
	maxBackupSize    = 1 << 30
)

var errNoBackup = errors.New("the leader has written no backup of the catalog yet")

// backupObject is what the key of a backup says about it.
type backupObject struct {
	clusterID       string
	writtenAt, size int64
	checksum        uint64
}

func (b backupObject) getKey() string {
	return path.Join(backupDirectory, b.clusterID+"."+fmt.Sprintf(backupNameFormat, b.writtenAt, b.size, b.checksum))
}

// listBackups returns the backups of all clusters, the latest first, and whether any name starts with clusterID.
func (s *Service) listBackups(ctx context.Context, clusterID string) (backups []backupObject, isKnown bool, _ error) {
	names, err := s.listNames(ctx, backupDirectory)
	for _, name := range names {
		id, description, _ := strings.Cut(name, ".")
		isKnown = isKnown || id == clusterID
		backup := backupObject{clusterID: id}
		_, err := fmt.Sscanf(description, backupNameFormat, &backup.writtenAt, &backup.size, &backup.checksum)
		if err == nil && path.Base(backup.getKey()) == name && backup.size > 0 && backup.size <= maxBackupSize {
			backups = append(backups, backup)
		}
	}
	slices.SortFunc(backups, func(a, b backupObject) int { return cmp.Compare(b.writtenAt, a.writtenAt) })
	return backups, isKnown, err
}

// listOwnBackups returns the backups of this cluster, the latest first. It fails if the bucket is not the one that has its first backup,
// as with a mistyped URL or a directory that is not mounted.
func (s *Service) listOwnBackups(ctx context.Context, state *catalog.State) ([]backupObject, error) {
	backups, isKnown, err := s.listBackups(ctx, state.ClusterID)
	if err == nil && !isKnown && state.Archive.BackupIndex > 0 {
		return nil, fmt.Errorf("--archive has no backup of this cluster; if the URL is right and the backups are lost, create the empty object %s",
			path.Join(backupDirectory, state.ClusterID))
	}
	return slices.DeleteFunc(backups, func(backup backupObject) bool { return backup.clusterID != state.ClusterID }), err
}

// checkLocation returns the error of listOwnBackups.
func (s *Service) checkLocation(ctx context.Context, state *catalog.State) error {
	_, err := s.listOwnBackups(ctx, state)
	return err
}

// checkReadable fails unless some backup of this cluster can be read.
func (s *Service) checkReadable(ctx context.Context, state *catalog.State) error {
	backups, err := s.listOwnBackups(ctx, state)
	for _, backup := range backups {
		if _, err = s.readObject(ctx, backup.getKey(), 1); err == nil {
			break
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
	writtenAt := s.cluster.GetTime().UnixNano()
	state, err := s.cluster.SyncState(ctx)
	if err != nil {
		return err
	}
	backups, err := s.listOwnBackups(ctx, state)
	if err != nil {
		return err
	}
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
		if err := s.putVerified(ctx, current.getKey(), data); err != nil {
			return err
		}
		for _, oldest := range backups[min(len(backups), keptBackupCount-1):] {
			s.recordError(ctx, expireOperation, s.deleteObject(ctx, oldest.getKey()))
		}
	}
	if lacksBackup(state.Archive) {
		_, err = s.proposeUpdate(ctx, catalog.ArchiveUpdate{BackupIndex: state.Index})
	}
	return err
}

// lacksBackup reports whether the catalog knows no backup, or none since the last addition.
func lacksBackup(archive *catalog.Archive) bool {
	for _, period := range archive.Periods {
		if period.Index > archive.BackupIndex {
			return true
		}
	}
	return archive.BackupIndex == 0
}

// attachArchive, on the leader, restores the latest intact backup of each other cluster. Where they differ, the latest counts.
func (s *Service) attachArchive(ctx context.Context) error {
	if !s.cluster.IsLeader() || !s.cluster.GetState().CanArchive() {
		return nil
	}
	backups, _, err := s.listBackups(ctx, "")
	if err != nil {
		return err
	}
	merged := catalog.Backup{Hosts: map[string]catalog.Host{}, Periods: map[int64]catalog.Period{}}
	isRestored, damageByCluster := map[string]bool{}, map[string]error{}
	for _, stored := range backups {
		if isRestored[stored.clusterID] {
			continue
		}
		err := s.mergeBackup(ctx, &merged, stored)
		if s.recordError(ctx, backupOperation, err) && !errors.Is(err, ErrDamaged) {
			return err
		}
		isRestored[stored.clusterID], damageByCluster[stored.clusterID] = err == nil, err
	}
	for clusterID, err := range damageByCluster {
		if err != nil {
			return fmt.Errorf("cluster %s has no intact backup; to continue without its time, delete its objects in %s/: %w", clusterID, backupDirectory, err)
		}
	}
	_, err = s.proposeUpdate(ctx, catalog.ArchiveUpdate{Attach: &merged})
	return err
}

// mergeBackup adds stored to merged. It commits each model alone, since one can take a whole command.
func (s *Service) mergeBackup(ctx context.Context, merged *catalog.Backup, stored backupObject) error {
	data, err := s.readBackup(ctx, stored)
	if err != nil {
		return err
	}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBackupSize)) // the options are valid
	defer decoder.Close()
	var backup catalog.Backup
	if data, err = decoder.DecodeAll(data, nil); err == nil {
		err = json.Unmarshal(data, &backup)
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", stored.getKey(), err)
	}
	for _, model := range slices.Backward(backup.Models) {
		if _, err := s.proposeUpdate(ctx, catalog.ArchiveUpdate{Inherit: &model}); err != nil {
			return err
		}
	}
	merged.Merge(backup)
	return nil
}
