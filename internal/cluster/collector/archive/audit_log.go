package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	auditDirectory = "audit"
	// auditNameFormat follows the cluster's id and a dot. It has the size, the checksum and the name of the file.
	auditNameFormat = "%d-%016x-%s"
)

// AuditLog is audit.Log. Its files only grow, so the longest copy of each has all its records.
type AuditLog interface {
	ListFileSizes() map[string]int64
	ReadFile(name string) ([]byte, error)
	RestoreFile(name string, data []byte) error
}

// auditObject is a prefix of a file of the audit log.
type auditObject struct {
	clusterID, fileName string
	size                int64
	checksum            uint64
}

func (o auditObject) getKey() string {
	return path.Join(auditDirectory, o.clusterID+"."+fmt.Sprintf(auditNameFormat, o.size, o.checksum, o.fileName))
}

// listAuditObjects returns the objects of all clusters by the name of their file, the longest first.
func (s *Service) listAuditObjects(ctx context.Context) (map[string][]auditObject, error) {
	names, err := s.listNames(ctx, auditDirectory)
	byFile := map[string][]auditObject{}
	for _, name := range names {
		id, description, _ := strings.Cut(name, ".")
		listed := auditObject{clusterID: id}
		_, err := fmt.Sscanf(description, auditNameFormat, &listed.size, &listed.checksum, &listed.fileName)
		if err == nil && path.Base(listed.getKey()) == name && listed.size > 0 && listed.size <= maxBackupSize {
			byFile[listed.fileName] = append(byFile[listed.fileName], listed)
		}
	}
	for _, objects := range byFile {
		slices.SortFunc(objects, func(a, b auditObject) int { return cmp.Compare(b.size, a.size) })
	}
	return byFile, err
}

// archiveAuditLog writes each file that has grown, and deletes this cluster's shorter copies of it. Each call also verifies one file, in turn.
// Another cluster's copy does not count, since an operator may delete that cluster.
func (s *Service) archiveAuditLog(ctx context.Context) (failure error) {
	if s.AuditLog == nil {
		return nil
	}
	byFile, err := s.listAuditObjects(ctx)
	if err != nil {
		return err
	}
	clusterID, sizes := s.cluster.GetState().ClusterID, s.AuditLog.ListFileSizes()
	s.auditRoundCount++
	for index, name := range slices.Sorted(maps.Keys(sizes)) {
		size, isDue := sizes[name], index == s.auditRoundCount%len(sizes)
		if size == 0 || slices.ContainsFunc(byFile[name], func(stored auditObject) bool {
			return stored.clusterID == clusterID && stored.size >= size && (!isDue || s.verifyAuditObject(ctx, stored))
		}) {
			continue
		}
		data, err := s.AuditLog.ReadFile(name)
		if err != nil || int64(len(data)) < size { // the log may have deleted it meanwhile
			failure = cmp.Or(failure, err)
			continue
		}
		key := auditObject{clusterID, name, int64(len(data)), xxh3.Hash(data)}.getKey()
		if err := s.putVerified(ctx, key, data); err != nil {
			if !slices.ContainsFunc(byFile[name], func(stored auditObject) bool { return stored.getKey() == key }) {
				err = errors.Join(err, s.deleteObject(ctx, key)) // a damaged object would count as the longest copy
			}
			return err
		}
		for _, shorter := range byFile[name] {
			if shorter.clusterID == clusterID && shorter.size < int64(len(data)) {
				failure = cmp.Or(failure, s.deleteObject(ctx, shorter.getKey()))
			}
		}
	}
	return failure
}

func (s *Service) readAuditObject(ctx context.Context, stored auditObject) ([]byte, error) {
	data, err := s.readObject(ctx, stored.getKey(), stored.size)
	if err != nil {
		return nil, err
	} else if err := checkChecksum(data, stored.checksum); err != nil {
		return nil, fmt.Errorf("read %s: %w", stored.getKey(), err)
	}
	return data, nil
}

// verifyAuditObject reports whether stored can be read.
func (s *Service) verifyAuditObject(ctx context.Context, stored auditObject) bool {
	_, err := s.readAuditObject(ctx, stored)
	return !s.recordError(ctx, verifyOperation, err)
}

// restoreAuditLog adds the archived records that this collector lacks to its log, from which the others copy them. It fails if
// a repetition may add more.
func (r *restoration) restoreAuditLog(ctx context.Context) (failure error) {
	if r.AuditLog == nil {
		return nil
	}
	byFile, err := r.listAuditObjects(ctx)
	if err != nil {
		return err
	}
	sizes := r.AuditLog.ListFileSizes()
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(byFile))) { // the size limit of the log then omits the oldest
		for _, stored := range byFile[name] {
			if _, isSource := r.ancestry.Sources[stored.clusterID]; stored.size <= sizes[name] || !isSource && stored.clusterID != r.state.ClusterID {
				continue
			}
			var data []byte
			err := r.readOrClassify(ctx, func() (err error) {
				data, err = r.readAuditObject(ctx, stored)
				return err
			})
			if err == nil {
				err, sizes[name] = r.AuditLog.RestoreFile(name, data), stored.size
			}
			if errors.Is(err, errMayReturn) {
				failure = cmp.Or(failure, err)
			} else if err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
		}
	}
	return failure
}
