package catalog

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
)

// lossyFile fails one fsync, and then drops the written data, as Linux may.
type lossyFile struct {
	fileutil.File
	syncCount atomic.Int32
}

func (f *lossyFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

func (f *lossyFile) Sync() error {
	if f.syncCount.Add(1) == 1 {
		return syscall.EIO
	}
	return nil
}

func injectSyncError(log *logStore) *lossyFile {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	file := &lossyFile{File: log.file}
	log.file = file
	return file
}

func TestFailedSyncIsNotRetriedOnTheSameFile(t *testing.T) {
	directory := t.TempDir()
	log := openTestLog(t, directory)
	file := injectSyncError(log)
	// Raft panics if it cannot store its term.
	testutil.NoError(t, errors.Join(log.SetUint64(currentTermKey, 7), log.StoreLog(&raft.Log{Index: 1, Term: 7})))
	if err := log.syncFile(); !errors.Is(err, syscall.EIO) || file.syncCount.Load() != 1 {
		t.Fatalf("error %v after %d fsyncs, expected the first one's", err, file.syncCount.Load())
	}
	testutil.NoError(t, errors.Join(log.rewriteFile(), log.syncFile()))
	reopened := openTestLog(t, directory)
	if reopened.getTerm() != 7 || reopened.getLastPosition() != (logPosition{7, 1}) {
		t.Errorf("the new file has term %d and ends at %+v", reopened.getTerm(), reopened.getLastPosition())
	}
}

func TestReplicaConfirmsNothingUntilItsDiskRecovers(t *testing.T) {
	client, err := api.NewClient("127.0.0.1:1", nil)
	testutil.NoError(t, err)
	var logged bytes.Buffer
	directory := t.TempDir()
	c, err := Open(Config{
		Directory: directory, Address: "127.0.0.1:1", Bootstrap: true, Client: client,
		GetDowntime: func(string) time.Duration { return 0 }, Logger: slog.New(slog.NewTextHandler(&logged, nil)),
	})
	testutil.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- c.Run(ctx) }()
	_, err = c.Propose(ctx, Command{AddHold: &api.Hold{ID: "first"}})
	testutil.NoError(t, err)

	obstacle := filepath.Join(directory, logName+fileutil.TemporarySuffix) // no new file can be created while it exists
	testutil.NoError(t, os.Mkdir(obstacle, 0o700))
	injectSyncError(c.log)
	second := Command{AddHold: &api.Hold{ID: "second"}}
	_, submitErr := c.submitCommand(ctx, second, false)
	_, syncErr := c.Sync(ctx)
	if submitErr == nil || syncErr == nil || c.PersistState() == nil || !errors.Is(c.GetDiskError(), syscall.EIO) {
		t.Errorf("after a failed fsync, a proposal returned %v, Sync %v and GetDiskError %v", submitErr, syncErr,
			c.GetDiskError())
	}

	testutil.NoError(t, os.Remove(obstacle))
	_, err = c.Propose(ctx, second)
	cancel()
	testutil.NoError(t, errors.Join(err, c.GetDiskError(), <-stopped))
	holds := newStateMachine(openTestLog(t, directory)).state.Load().Holds
	if len(holds) != 2 || !strings.Contains(logged.String(), "input/output error") {
		t.Errorf("holds %v after a restart, and log %q", holds, logged.String())
	}
}
