package audit

import (
	"context"
	"fmt"
	"slices"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
)

// copyRequest makes the callee copy what it lacks of Files from Source.
type copyRequest struct {
	Source api.Member `json:"source"`
	Files  []fileInfo `json:"files"`
}

// HandOver returns nil once two collectors that stay have every local record. From its first call on, other collectors write the
// records of this one.
func (l *Log) HandOver(ctx context.Context) error {
	l.writer.close()
	request := copyRequest{l.cluster.Self(), l.files.listFiles()}
	peers := slices.DeleteFunc(l.cluster.GetState().ListStorageMembers(), l.cluster.IsSelf)
	remainingCount := min(len(peers), placement.AcknowledgeCount)
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var failure error
	for result := range hedge.RunAll(ctx, peers, func(peer api.Member) (struct{}, error) {
		ctx, cancel := l.cluster.BindToPeer(ctx, peer, fetchTimeout)
		defer cancel()
		if status := l.cluster.GetPeer(peer.ID); status.Protocol != 0 && status.Protocol < 6 && !status.IsDown() {
			return struct{}{}, nil // it copies only periodically
		}
		return l.requestCopy.Call(ctx, peer, request)
	}) {
		if result.Err != nil {
			failure = result.Err
		} else if remainingCount--; remainingCount == 0 {
			break
		}
	}
	if remainingCount > 0 {
		return fmt.Errorf("%d more collectors must copy the audit log; last error: %v", remainingCount, failure)
	}
	return nil
}

// ListFileSizes returns the durable size of each file, by name.
func (l *Log) ListFileSizes() map[string]int64 {
	sizes := map[string]int64{}
	for _, file := range l.files.listFiles() {
		sizes[file.Name] = file.Size
	}
	return sizes
}

// ReadFile returns the durable prefix of the file name.
func (l *Log) ReadFile(name string) ([]byte, error) { return l.files.readLines(name, 0) }

// RestoreFile appends what the file name lacks of data, which is an earlier result of ReadFile. It ignores an invalid name, and a
// file that this collector would delete again.
func (l *Log) RestoreFile(name string, data []byte) error {
	l.copyMutex.Lock()
	defer l.copyMutex.Unlock()
	length, end := findLastRecord(data)
	offset := l.files.getSize(name)
	if int64(length) <= offset || l.files.isExpired(name, end) || !namePattern.MatchString(name) {
		return nil
	}
	defer l.deleteExpired()
	return l.files.appendLines(name, data[offset:length], end)
}
