package collector

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
)

// openTiebreaker is openServices for a node that has only the catalog and the heartbeats.
func (n *Node) openTiebreaker() error {
	if _, err := os.Stat(filepath.Join(n.config.DataDirectory, segmentDirectory)); err == nil {
		return input.Errorf("--tiebreaker: %s is the data directory of a collector; decommission that, and use an empty directory",
			n.config.DataDirectory)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return input.ClassifySystemError("--data-dir", err)
	}
	directory, err := fileutil.CreateDirectory(n.config.DataDirectory)
	if err == nil {
		n.lockFile, err = directory.Lock("collector")
	}
	if err != nil {
		return input.ClassifySystemError("--data-dir", err)
	}
	if err := n.openCluster(); err != nil {
		return err
	}
	n.cluster.DescribeStorage = func() api.CollectorStatus { return api.CollectorStatus{State: api.CollectorReady} }
	n.Handle("/", credentials.Any, api.HandlerFunc(func(http.ResponseWriter, *http.Request) error {
		return api.Errorf(http.StatusServiceUnavailable, "%s is a tiebreaker, which has no segments; use a collector", n.Self().Address)
	}))
	return nil
}
