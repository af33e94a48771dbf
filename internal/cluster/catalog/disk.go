package catalog

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
)

const (
	// diskRetryInterval is the time between attempts to write a failed log to a new file.
	diskRetryInterval = time.Second
	// A write and its fsync hang after stallTimeout, plus stallTimeoutPerByte for each byte.
	stallTimeout        = 2 * time.Second
	stallTimeoutPerByte = 200 * time.Nanosecond
)

// watchWrite makes getStall report a write of size bytes that takes too long, until the caller calls finish. The caller
// holds s.mutex.
func (s *logStore) watchWrite(size int) (finish func()) {
	s.writeDeadline.Store(new(time.Now().Add(stallTimeout + time.Duration(size)*stallTimeoutPerByte)))
	return func() { s.writeDeadline.Store(nil) }
}

// getStall returns an error while a write hangs. Raft's main loop then waits too, but its heartbeats would continue.
func (s *logStore) getStall() error {
	if deadline := s.writeDeadline.Load(); deadline != nil && time.Now().After(*deadline) {
		return fmt.Errorf("a write to %s has taken over %s", logName, stallTimeout)
	}
	return nil
}

// probeFile rewrites and syncs some of the zeros after the last record. It does not wait for another write.
func (s *logStore) probeFile() error {
	if !s.mutex.TryLock() {
		return api.Errorf(http.StatusServiceUnavailable, "a write to %s is in progress", logName)
	}
	finish := s.watchWrite(logHeaderSize)
	_, err := s.file.WriteAt(make([]byte, logHeaderSize), s.size)
	finish()
	s.mutex.Unlock()
	return cmp.Or(err, s.syncFile())
}

// compareDisks, on a leader whose write is about to count as hung, finds out whether a majority of other voters can write.
func (c *Catalog) compareDisks(ctx context.Context) {
	deadline := c.log.writeDeadline.Load()
	if deadline == nil || deadline == c.overtakenWrite.Load() || time.Until(*deadline) > stallTimeout/2 || !c.isRaftLeader() {
		return
	}
	voters, syncedCount := c.listVoters(), 0
	for result := range hedge.RunAll(ctx, removeMatches(voters, hasID(c.self.ID)),
		func(voter api.Member) (probeResult, error) { return c.probeReplica(ctx, voter, "?sync") }) {
		if result.Err == nil {
			syncedCount++
		}
		if syncedCount >= countMajority(voters) {
			c.overtakenWrite.Store(deadline)
			return
		}
	}
}

// checkStall is logStore.getStall, except on a leader that no majority could replace. An election takes several writes in a
// row, so voters whose disks are as slow would elect nobody.
func (c *Catalog) checkStall() error {
	if err := c.log.getStall(); err != nil && (!c.isRaftLeader() || c.overtakenWrite.Load() == c.log.writeDeadline.Load()) {
		return err
	}
	return nil
}

// GetDiskError returns the error that keeps this replica from storing changes, or nil.
func (c *Catalog) GetDiskError() error {
	if err := cmp.Or(c.log.getFailure(), c.log.getStall()); err != nil {
		return err
	}
	if err := c.log.writeError.Load(); err != nil {
		return fmt.Errorf("append to %s: %w", logName, *err)
	}
	return nil
}

// checkDurable returns an error while this replica must send no vote, entry or confirmation, since it could forget
// them.
func (c *Catalog) checkDurable() error {
	if err := c.log.getFailure(); err != nil {
		return api.Errorf(http.StatusServiceUnavailable, "the catalog of collector %s has a disk error: %v",
			c.self.Address, err)
	}
	return nil
}

// monitorDisk logs the start and the end of each disk error, and replaces a file whose fsync has failed.
func (c *Catalog) monitorDisk(ctx context.Context) {
	for hadError := false; wait.SleepUntilTick(ctx, diskRetryInterval); {
		err := c.GetDiskError()
		if err != nil && !hadError {
			c.config.Logger.Error("cannot write the catalog; this collector is not ready until it can", "directory",
				c.config.Directory, "error", err)
		} else if err == nil && hadError {
			c.config.Logger.Info("the catalog is being written again")
		}
		hadError = err != nil
		if c.log.getFailure() == nil {
			continue
		}
		if err := c.log.rewriteFile(); err != nil {
			c.config.Logger.Debug("cannot rewrite the catalog log", "error", err)
		}
	}
}
