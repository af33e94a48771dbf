package collector_test

import (
	"context"
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/credentials"
)

// The audit log of peer protocol 5 had no reserve, and could take a disk's last byte. Shrinking the disk to its content gives that state.
func TestDiskWithoutAFreeByteDeletesItsDerivedRecords(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const recordCount, recordSize = 128, 8 << 10
		f := &accessFixture{t: t, loadIdentity: createCredentials(t, "host")}
		directory := t.TempDir()
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=64m"); err != nil {
			t.Skipf("cannot mount a small disk: %v", err)
		}
		t.Cleanup(func() { requireSuccess(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
		f.Cluster = collectortest.Start(t, 1, collectortest.Options{
			Configure: func(_ int, config *collector.Config) {
				config.Identity, config.DataDirectory = f.loadIdentity("collector"), directory
			},
			Attach: func(_ context.Context, node *collector.Node) error {
				node.Handle("GET "+dataPath, credentials.Reader, api.NewResultHandler(func(*http.Request) (string, error) { return "data", nil }))
				return nil
			},
		})
		records := f.Nodes[0].Derived()
		for tile := range recordCount {
			records.Put("host", makeRange(tile, tile+1), 1, make([]byte, recordSize))
		}
		time.Sleep(10 * time.Second)
		if size := records.Records.GetUsage().StoredBytes; size < recordCount*recordSize {
			t.Fatalf("the derived records have %d bytes, expected at least %d", size, recordCount*recordSize)
		}
		var disk syscall.Statfs_t
		requireSuccess(t, syscall.Statfs(directory, &disk))
		requireSuccess(t, syscall.Mount("tmpfs", directory, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("nr_blocks=", disk.Blocks-disk.Bfree)))
		time.Sleep(10 * time.Minute)
		requireSuccess(t, syscall.Statfs(directory, &disk))
		if freeSize := int64(disk.Bfree) * disk.Bsize; freeSize < recordCount*recordSize/2 {
			t.Errorf("after 10 minutes the disk has %d free bytes beside %d of derived records, expected at least half of those", freeSize, records.Records.GetUsage().StoredBytes)
		}
	})
}
