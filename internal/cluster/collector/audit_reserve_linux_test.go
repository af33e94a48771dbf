package collector_test

import (
	"context"
	"net/http"
	"syscall"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/credentials"
)

func TestAuditLogCannotFillADiskThatSegmentsHaveFilled(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := &accessFixture{t: t, loadIdentity: createCredentials(t, "host")}
		directory := t.TempDir()
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=4m"); err != nil {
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
		for tile, err := 0, error(nil); err == nil; tile += 100 {
			err = f.Nodes[0].StoreCopies(makeSegments(t, makeLiveEpoch(1, 0), tile, tile+100), time.Now())
		}
		reader := f.connectClient(0, "reader")
		for count := 0; count < 3000 && !t.Failed(); count++ {
			f.expectStatus(reader, dataPath, 0)
			time.Sleep(10 * time.Millisecond)
		}
	})
}
