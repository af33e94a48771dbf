package collector_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
)

// failOpenFile points this process's descriptor of path at /dev/null, which discards writes and fails every fsync.
func failOpenFile(t *testing.T, path string) {
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	requireSuccess(t, err)
	defer null.Close()
	links, err := filepath.Glob("/proc/self/fd/*")
	requireSuccess(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); target == path {
			descriptor, _ := strconv.Atoi(filepath.Base(link))
			requireSuccess(t, syscall.Dup3(int(null.Fd()), descriptor, syscall.O_CLOEXEC))
			return
		}
	}
	t.Fatalf("%s is not open", path)
}

func TestCatalogDiskErrorIsReportedUntilTheDiskRecovers(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	const failed = 2
	f.uploadTiles(makeLiveEpoch(1, 0), 0, 2)
	logPath := filepath.Join(f.Directories[failed], "catalog.log")
	obstacle := logPath + fileutil.TemporarySuffix // no new log can be created while it exists
	requireSuccess(t, os.Mkdir(obstacle, 0o700))
	failOpenFile(t, logPath)
	f.addHold(0, 1, 2)

	collectortest.WaitUntil(t, "another collector's status names the error", func() bool {
		status, _ := f.Client(0).GetStatus(t.Context(), time.Time{}, time.Time{})
		for _, member := range status.Collectors {
			if member.Address == f.Addresses[failed] {
				return member.State == api.CollectorCatalogError && strings.Contains(member.CatalogError, "catalog.log")
			}
		}
		return false
	})
	err := f.Client(failed).CheckReady(t.Context())
	if api.GetStatusCode(err) != http.StatusServiceUnavailable || !strings.Contains(err.Error(), "disk error") {
		t.Errorf("/readyz returned %v, expected status 503 and the disk error", err)
	}
	metrics, err := f.Client(failed).Call(t.Context(), http.MethodGet, "/metrics", nil)
	if err != nil || !strings.Contains(string(metrics), "catalog_disk_error 1") {
		t.Errorf("/metrics does not report the error: %v", err)
	}

	requireSuccess(t, os.Remove(obstacle))
	f.WaitUntilReady()
}

func TestCollectorWithAStaleCatalogGetsNoTasks(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	stale := (f.findLeader() + 1) % 3
	logPath := filepath.Join(f.Directories[stale], "catalog.log")
	requireSuccess(t, os.Mkdir(logPath+fileutil.TemporarySuffix, 0o700)) // no new log can be created while it exists
	failOpenFile(t, logPath)
	for tile := range 3 {
		f.addHold(f.findLeader(), tile, tile+1)
	}
	collectortest.WaitUntil(t, "the others avoid it", func() bool {
		return !slices.Contains(f.Nodes[(stale+1)%3].LiveMembers(), f.Nodes[stale].Self())
	})
}

func TestVoterWithAFailedCatalogDiskIsReplaced(t *testing.T) {
	f := startFixture(t, 4, collectortest.Options{})
	leader := f.findLeader()
	cluster := f.Nodes[leader].GetCluster()
	failed := slices.IndexFunc(f.Nodes, func(node *collector.Node) bool {
		return node != f.Nodes[leader] && cluster.IsVoter(node.Self().ID)
	})
	logPath := filepath.Join(f.Directories[failed], "catalog.log")
	requireSuccess(t, os.Mkdir(logPath+fileutil.TemporarySuffix, 0o700)) // no new log can be created while it exists
	failOpenFile(t, logPath)
	f.addHold(leader, 0, 1)
	collectortest.WaitUntil(t, "it has lost its vote", func() bool { return !cluster.IsVoter(f.Nodes[failed].Self().ID) })
}
