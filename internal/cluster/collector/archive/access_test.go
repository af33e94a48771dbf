package archive_test

import (
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/credentials"
)

// accessFixture is a fixture with credentials.
type accessFixture struct {
	*fixture
	directory string // of the credentials
}

func startAccessFixture(t *testing.T) accessFixture {
	f := accessFixture{&fixture{t: t, bucket: newMemoryBucket()}, t.TempDir()}
	_, err := credentials.Initialize(f.directory, credentials.Request{AgentHosts: []string{"host"}})
	testutil.NoError(t, err)
	return f.startSuccessor()
}

// startSuccessor starts a cluster with the bucket and the credentials of f.
func (f accessFixture) startSuccessor() accessFixture {
	return accessFixture{startFixture(f.t, f.bucket, func(config *collector.Config) { config.Identity = f.loadIdentity("collector") }), f.directory}
}

func (f accessFixture) loadIdentity(name string) *credentials.Identity {
	identity, err := credentials.Load(filepath.Join(f.directory, name+".pem"))
	testutil.NoError(f.t, err)
	return identity
}

func (f accessFixture) connectClient(index int, name string) *api.Client {
	client, err := api.NewClient(f.Addresses[index], f.loadIdentity(name))
	testutil.NoError(f.t, err)
	client.SetNetwork(f.User)
	f.t.Cleanup(client.Close)
	return client
}

func TestRestoreBringsBackRevocationsAndTheAuditLog(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		checkReader := func(f accessFixture, expected int) {
			t.Helper()
			for index := range f.Nodes {
				if _, err := f.connectClient(index, "reader").ListHolds(t.Context()); api.GetStatusCode(err) != expected {
					t.Errorf("collector %d returns %v for the revoked reader, expected status %d", index, err, expected)
				}
			}
		}
		first := startAccessFixture(t)
		_, err := first.connectClient(1, "admin").RevokeCertificate(t.Context(), api.RevocationRequest{Serial: first.loadIdentity("reader").GetSerial()})
		testutil.NoError(t, err)
		time.Sleep(3 * time.Second)
		first.bucket.damageObjects("audit/", damages["corrupt index"]) // the leader writes them again
		time.Sleep(3 * time.Second)
		first.Stop(0, 1, 2)

		first.bucket.failRequests(errOutage)
		second := first.startSuccessor()
		time.Sleep(time.Minute)
		checkReader(second, http.StatusServiceUnavailable)
		if _, err := second.connectClient(0, "agents/host").GetRoster(t.Context()); api.GetStatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("an agent, which may be revoked, gets %v, expected status 503", err)
		}
		first.bucket.setFaults(bucketFaults{failingDirectory: "audit"}) // which must withhold no other part of the restore
		time.Sleep(3 * time.Second)
		checkReader(second, http.StatusForbidden)
		_, err = second.connectClient(0, "admin").ListHolds(t.Context())
		testutil.NoError(t, err)
		first.bucket.failKeys(func(key string) bool { return strings.HasPrefix(key, "audit/") })
		time.Sleep(3 * time.Second)
		summary, err := second.connectClient(2, "admin").ReadAuditLog(t.Context(), api.AuditFilter{}, func(api.AuditRecord) error { return nil })
		if err != nil || !summary.LacksArchived {
			t.Errorf("summary %+v (%v), expected LacksArchived", summary, err)
		}
		first.bucket.setFaults(bucketFaults{})
		time.Sleep(3 * time.Second)
		if count := second.countRevocationRecords(); count != 2 {
			t.Errorf("%d records of the revocation, expected its request and its outcome", count)
		}
	})
}

func TestClusterThatWasRestoredWithARevokedCertificateReplacesItOneCollectorAtATime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first := accessFixture{&fixture{t: t, bucket: newMemoryBucket()}, t.TempDir()}
		issueCertificate := func() *credentials.Identity {
			testutil.NoError(t, os.RemoveAll(filepath.Join(first.directory, "collector.pem")))
			_, err := credentials.Initialize(first.directory, credentials.Request{})
			testutil.NoError(t, err)
			return first.loadIdentity("collector")
		}
		unused, earlier, current := issueCertificate(), issueCertificate(), issueCertificate()
		first = first.startSuccessor()
		for _, identity := range []*credentials.Identity{unused, earlier} {
			_, err := first.connectClient(0, "admin").RevokeCertificate(t.Context(), api.RevocationRequest{Serial: identity.GetSerial()})
			testutil.NoError(t, err)
		}
		time.Sleep(3 * time.Second)
		first.Stop(0, 1, 2)

		second := startFixture(t, first.bucket, func(config *collector.Config) { config.Identity = earlier })
		time.Sleep(3 * time.Second)
		second.configure = func(config *collector.Config) { config.Identity = current }
		for index := range second.Nodes {
			second.Stop(index)
			second.Restart(index)
			second.WaitUntilReady()
		}
		time.Sleep(5 * time.Second)
		client, err := api.NewClient(second.Addresses[0], earlier)
		testutil.NoError(t, err)
		client.SetNetwork(second.User)
		t.Cleanup(client.Close)
		if _, err := client.ListHolds(t.Context()); api.GetStatusCode(err) != http.StatusForbidden {
			t.Errorf("the replaced certificate gets %v, expected status 403", err)
		}
		revocations, err := accessFixture{second, first.directory}.connectClient(0, "admin").ListRevocations(t.Context())
		if err != nil || !slices.ContainsFunc(revocations, func(next api.Revocation) bool { return next.Serial == unused.GetSerial() && next.WasUnused }) {
			t.Errorf("revocations %+v (%v), expected WasUnused for %s", revocations, err, unused.GetSerial())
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

func TestAuditLogOutlastsTheObjectsOfTheClusterThatWroteIt(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first := startAccessFixture(t)
		_, err := first.connectClient(1, "admin").RevokeCertificate(t.Context(), api.RevocationRequest{Serial: first.loadIdentity("reader").GetSerial()})
		testutil.NoError(t, err)
		time.Sleep(3 * time.Second)
		first.Stop(0, 1, 2)
		firstID, _, _ := strings.Cut(path.Base(first.bucket.findLatestBackup()), ".")
		second := first.startSuccessor()
		time.Sleep(3 * time.Second)
		second.Stop(0, 1, 2)
		first.bucket.damageObjects("catalogs/"+firstID, damages["absent"])
		third := first.startSuccessor()
		time.Sleep(3 * time.Second)
		if count := third.countRevocationRecords(); count != 2 {
			t.Errorf("%d records of the revocation, expected its request and its outcome", count)
		}
	})
}

func (f accessFixture) countRevocationRecords() (recordCount int) {
	_, err := f.connectClient(2, "admin").ReadAuditLog(f.t.Context(), api.AuditFilter{Action: api.ActionRevoke}, func(api.AuditRecord) error {
		recordCount++
		return nil
	})
	testutil.NoError(f.t, err)
	return recordCount
}
