package catalog

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

// diskRetryInterval is the time between attempts to write a failed log to a new file.
const diskRetryInterval = time.Second

// GetDiskError returns the error that keeps this replica from storing changes, or nil.
func (c *Catalog) GetDiskError() error {
	if err := c.log.getFailure(); err != nil {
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
