package archive_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/credentials"
)

func TestRestoreBringsBackRevocationsAndTheAuditLog(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		directory := t.TempDir()
		_, err := credentials.Initialize(directory, credentials.Request{AgentHosts: []string{"host"}})
		testutil.NoError(t, err)
		loadIdentity := func(name string) *credentials.Identity {
			identity, err := credentials.Load(filepath.Join(directory, name+".pem"))
			testutil.NoError(t, err)
			return identity
		}
		connectClient := func(f *fixture, index int, name string) *api.Client {
			client, err := api.NewClient(f.Addresses[index], loadIdentity(name))
			testutil.NoError(t, err)
			client.SetNetwork(f.User)
			t.Cleanup(client.Close)
			return client
		}
		checkReader := func(f *fixture, expected int) {
			t.Helper()
			for index := range f.Nodes {
				if _, err := connectClient(f, index, "reader").ListHolds(t.Context()); api.GetStatusCode(err) != expected {
					t.Errorf("collector %d returns %v for the revoked reader, expected status %d", index, err, expected)
				}
			}
		}
		configure := func(config *collector.Config) { config.Identity = loadIdentity("collector") }
		first := startFixture(t, newMemoryBucket(), configure)
		_, err = connectClient(first, 1, "admin").RevokeCertificate(t.Context(), api.RevocationRequest{Serial: loadIdentity("reader").GetSerial()})
		testutil.NoError(t, err)
		time.Sleep(3 * time.Second)
		first.bucket.damageObjects("audit/", damages["corrupt index"]) // the leader writes them again
		time.Sleep(3 * time.Second)
		first.Stop(0, 1, 2)

		first.bucket.failRequests(errOutage)
		second := startFixture(t, first.bucket, configure)
		time.Sleep(time.Minute)
		checkReader(second, http.StatusServiceUnavailable)
		if _, err := connectClient(second, 0, "agents/host").GetRoster(t.Context()); api.GetStatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("an agent, which may be revoked, gets %v, expected status 503", err)
		}
		first.bucket.setFaults(bucketFaults{failingDirectory: "audit"}) // which must withhold no other part of the restore
		time.Sleep(3 * time.Second)
		checkReader(second, http.StatusForbidden)
		_, err = connectClient(second, 0, "admin").ListHolds(t.Context())
		testutil.NoError(t, err)
		first.bucket.failKeys(func(key string) bool { return strings.HasPrefix(key, "audit/") })
		time.Sleep(3 * time.Second)
		summary, err := connectClient(second, 2, "admin").ReadAuditLog(t.Context(), api.AuditFilter{}, func(api.AuditRecord) error { return nil })
		if err != nil || !summary.LacksArchived {
			t.Errorf("summary %+v (%v), expected LacksArchived", summary, err)
		}
		first.bucket.setFaults(bucketFaults{})
		time.Sleep(3 * time.Second)
		recordCount := 0
		_, err = connectClient(second, 2, "admin").ReadAuditLog(t.Context(), api.AuditFilter{Action: api.ActionRevoke}, func(api.AuditRecord) error {
			recordCount++
			return nil
		})
		if err != nil || recordCount != 2 {
			t.Errorf("%d records of the revocation (%v), expected its request and its outcome", recordCount, err)
		}
	})
}

func TestUnreachableNewArchiveLocksOutNoUserOfARunningCluster(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		directory := t.TempDir()
		_, err := credentials.Initialize(directory, credentials.Request{})
		testutil.NoError(t, err)
		identity, err := credentials.Load(filepath.Join(directory, "collector.pem"))
		testutil.NoError(t, err)
		admin, err := credentials.Load(filepath.Join(directory, "admin.pem"))
		testutil.NoError(t, err)
		f := startFixture(t, newMemoryBucket(), func(config *collector.Config) { config.Identity, config.Archive = identity, nil })
		client, err := api.NewClient(f.Addresses[0], admin)
		testutil.NoError(t, err)
		client.SetNetwork(f.User)
		t.Cleanup(client.Close)
		_, err = client.AddHold(t.Context(), api.Hold{Start: time.Unix(0, baseTime), End: time.Unix(1, baseTime)})
		testutil.NoError(t, err)

		f.bucket.failRequests(errOutage)
		f.configure = func(config *collector.Config) { config.Identity = identity }
		f.restartAll()
		time.Sleep(time.Minute)
		if holds, err := client.ListHolds(t.Context()); err != nil || len(holds) != 1 {
			t.Errorf("holds %v (%v), expected 1", holds, err)
		}
	})
}
