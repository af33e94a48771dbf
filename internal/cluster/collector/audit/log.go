package audit

import (
	"context"
	"fmt"
	"hash/crc64"
	"slices"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/rpc"
)

const (
	replicationInterval = time.Second
	listTimeout         = 2 * time.Second
	fetchTimeout        = 10 * time.Second
)

var digestTable = crc64.MakeTable(crc64.ECMA)

// Log is one collector's copy of the audit log of its cluster. It is safe for concurrent use.
type Log struct {
	cluster *membership.Cluster
	files   *fileSet
	writer  writer

	copyMutex wait.RWMutex // serializes copies and deletions
	// listPeerFiles takes the caller's digest, and returns nothing if the callee has the same files.
	listPeerFiles *rpc.Method[uint64, []fileInfo]
	fetchLines    *rpc.Method[fetchRequest, []byte]
	writeRecord   *rpc.Method[api.AuditRecord, struct{}]
	requestCopy   *rpc.Method[copyRequest, struct{}]
}

type fetchRequest struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
}

// Open recovers the log in directory, whose size limit is at most maxSize bytes. The caller must call Run.
func Open(cluster *membership.Cluster, directory string, maxSize int64) (*Log, error) {
	files, err := openFileSet(directory, maxSize, cluster.Logger)
	if err != nil {
		return nil, fmt.Errorf("open the audit log: %w", err)
	}
	l := &Log{cluster: cluster, files: files, writer: writer{files: files}}
	l.listPeerFiles = rpc.NewJSONMethod(cluster.Endpoint, "audit-list", func(_ context.Context, digest uint64) ([]fileInfo, error) {
		if listed := files.listFiles(); computeDigest(listed) != digest {
			return listed, nil
		}
		return nil, nil
	})
	passBytes := func(data []byte) ([]byte, error) { return data, nil }
	l.fetchLines = rpc.NewMethod(cluster.Endpoint, "audit-fetch", rpc.NewJSONCodec[fetchRequest](), rpc.Codec[[]byte]{Encode: passBytes, Decode: passBytes},
		func(_ context.Context, request fetchRequest) ([]byte, error) {
			return files.readLines(request.Name, request.Offset)
		})
	l.writeRecord = rpc.NewJSONMethod(cluster.Endpoint, "audit-write", func(ctx context.Context, record api.AuditRecord) (struct{}, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, commitTimeout, errCommitTimeout)
		defer cancel()
		return struct{}{}, l.writer.writeRecord(ctx, record)
	})
	l.requestCopy = rpc.NewJSONMethod(cluster.Endpoint, "audit-copy", func(ctx context.Context, request copyRequest) (struct{}, error) {
		return struct{}{}, l.copyFiles(ctx, request.Source, request.Files)
	})
	return l, nil
}

// GetUnusedSize returns the bytes by which the log may still grow. Segments must leave them free.
func (l *Log) GetUnusedSize() int64 { return l.files.unusedSize.Load() }

func (l *Log) listPeers() []api.Member {
	return slices.DeleteFunc(slices.Clone(l.cluster.GetState().Roster.Members), l.cluster.IsSelf)
}

// Run copies the records of the other collectors until ctx ends, and then closes the log.
func (l *Log) Run(ctx context.Context) {
	for wait.SleepUntilTick(ctx, replicationInterval) {
		l.replicateFiles(ctx)
	}
	l.writer.close()
}

func computeDigest(files []fileInfo) (digest uint64) {
	for _, file := range files {
		digest = crc64.Update(digest, digestTable, fmt.Append(nil, file.Name, file.Size))
	}
	return digest
}

// replicateFiles copies what the other members have, and returns the addresses of those that failed.
func (l *Log) replicateFiles(ctx context.Context) (failedAddresses []string) {
	digest := computeDigest(l.files.listFiles())
	for result := range hedge.RunAll(ctx, l.listPeers(), func(peer api.Member) ([]fileInfo, error) {
		ctx, cancel := l.cluster.BindToPeer(ctx, peer, listTimeout)
		defer cancel()
		return l.listPeerFiles.Call(ctx, peer, digest)
	}) {
		if result.Err != nil || l.copyFiles(ctx, result.Target, result.Value) != nil {
			failedAddresses = append(failedAddresses, result.Target.Address)
		}
	}
	l.copyMutex.Lock()
	defer l.copyMutex.Unlock()
	l.deleteExpired()
	slices.Sort(failedAddresses)
	return failedAddresses
}

// copyFiles fetches the lines of files that this collector lacks and would not delete, the latest file first.
func (l *Log) copyFiles(ctx context.Context, peer api.Member, files []fileInfo) error {
	l.copyMutex.Lock()
	defer l.copyMutex.Unlock()
	for _, file := range slices.Backward(files) {
		offset := l.files.getSize(file.Name)
		if file.Size <= offset || l.files.isExpired(file.Name, file.End) || !namePattern.MatchString(file.Name) {
			continue
		}
		limited, cancel := l.cluster.BindToPeer(ctx, peer, fetchTimeout)
		data, err := l.fetchLines.Call(limited, peer, fetchRequest{file.Name, offset})
		cancel()
		if length, end := findLastRecord(data); err == nil && length > 0 {
			err = l.files.appendLines(file.Name, data[:length], end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) deleteExpired() {
	deleted, err := l.files.deleteExpired()
	for _, file := range deleted {
		l.cluster.Logger.Info("deleted the oldest file of the audit log, which has reached its size limit", "file", file.Name)
	}
	if err != nil {
		l.cluster.Logger.Warn("cannot delete the oldest file of the audit log", "error", err)
	}
}
