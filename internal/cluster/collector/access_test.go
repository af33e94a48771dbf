package collector_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/engine/trace"
)

// These routes stand for any service that attaches to a node, and never confirm the catalog themselves.
const (
	dataPath     = "/api/v1/test-data"
	downloadPath = "/api/v1/test-download"
)

// queryDuration is how long the fixture takes for an answer, which is nearly the timeout of a query.
const queryDuration = 8900 * time.Millisecond

type accessFixture struct {
	*collectortest.Cluster
	t            *testing.T
	loadIdentity func(name string) *credentials.Identity
}

func startAccessFixture(t *testing.T) *accessFixture {
	f := &accessFixture{t: t, loadIdentity: createCredentials(t, "host")}
	f.Cluster = collectortest.Start(t, 3, collectortest.Options{
		Configure: func(_ int, config *collector.Config) { config.Identity = f.loadIdentity("collector") },
		Attach: func(_ context.Context, node *collector.Node) error {
			node.Handle("GET "+dataPath, credentials.Reader, api.NewResultHandler(func(*http.Request) (string, error) { return "data", nil }))
			node.Handle("GET "+downloadPath, credentials.Reader, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
					_, err = w.Write(make([]byte, 8<<10))
				}
			}))
			node.Handle("POST "+api.ExplainPath, credentials.Reader, api.NewExplainHandler(func(context.Context, trace.Query, string) (*trace.Answer, error) {
				time.Sleep(queryDuration)
				return &trace.Answer{Status: trace.Complete}, nil
			}))
			return nil
		},
	})
	return f
}

func (f *accessFixture) connectClient(index int, name string) *api.Client {
	client, err := api.NewClient(f.Addresses[index], f.loadIdentity(name))
	requireSuccess(f.t, err)
	client.SetNetwork(f.User)
	f.t.Cleanup(client.Close)
	return client
}

func (f *accessFixture) revokeCertificate(name string) {
	_, err := f.Client(0).RevokeCertificate(f.t.Context(), api.RevocationRequest{Serial: f.loadIdentity(name).GetSerial()})
	requireSuccess(f.t, err)
}

func (f *accessFixture) expectStatus(client *api.Client, path string, expected int) {
	f.t.Helper()
	if _, err := client.Call(f.t.Context(), http.MethodGet, path, nil); api.GetStatusCode(err) != expected || expected == 0 && err != nil {
		f.t.Errorf("GET %s gives the error %v, expected the status %d", path, err, expected)
	}
}

// expectAnswer checks the status of an answer, and that the guard has added no time to its query.
func (f *accessFixture) expectAnswer(client *api.Client, expected trace.Status) {
	f.t.Helper()
	start := time.Now()
	answer, err := client.Explain(f.t.Context(), trace.Query{}, "")
	if elapsed := time.Since(start); err != nil || answer.Status != expected || elapsed > queryDuration+100*time.Millisecond {
		f.t.Errorf("after %s the answer is %+v with the error %v, expected the status %s after %s", elapsed, answer, err, expected, queryDuration)
	}
}

// listRequests returns the targets of the reader's accepted requests, by the log of one collector.
func (f *accessFixture) listRequests(index int) (targets []string, summary api.AuditSummary) {
	summary, err := f.Client(index).ReadAuditLog(f.t.Context(), api.AuditFilter{Name: "reader"}, func(record api.AuditRecord) error {
		if record.Outcome == api.OutcomeAccepted {
			targets = append(targets, strings.TrimPrefix(record.Request, "GET "))
		}
		return nil
	})
	requireSuccess(f.t, err)
	return targets, summary
}

// The virtual network has no write deadlines, so this test runs on loopback.
func TestRevocationAbortsADownloadInProgress(t *testing.T) {
	t.Parallel()
	f := startAccessFixture(t)
	ends := make(chan error)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, client := range []*api.Client{f.connectClient(1, "reader"), f.connectClient(2, "reader").NewPool()} { // HTTP/1.1 and HTTP/2
		defer client.Close()
		response, err := client.Send(ctx, http.MethodGet, downloadPath, nil)
		requireSuccess(t, err)
		defer response.Body.Close()
		go func() {
			_, err := io.Copy(io.Discard, response.Body)
			ends <- err
		}()
	}
	f.revokeCertificate("reader")
	revokedAt := time.Now()
	for range 2 {
		if err := <-ends; err == nil || time.Since(revokedAt) > 5*time.Second {
			t.Errorf("the download ended %s after the revocation with the error %v, expected an error within 5 s", time.Since(revokedAt), err)
		}
	}
}

func TestIsolatedCollectorSendsNoDataToARevokedCertificate(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		reader := f.connectClient(2, "reader")
		f.expectStatus(reader, dataPath, 0)
		f.Partition(f.Machines[:2], f.Machines[2:])
		f.revokeCertificate("reader")
		time.Sleep(3100 * time.Millisecond)
		for range 2 {
			f.expectStatus(reader, dataPath, http.StatusServiceUnavailable)
			f.expectStatus(reader, api.SegmentsPath+"?host=host&start=2027-01-08T00:00:00Z&end=2027-01-08T00:00:01Z", http.StatusServiceUnavailable)
			f.expectStatus(f.connectClient(2, "admin"), api.StatusPath, 0)
			f.Stop(2)
			f.Restart(2)
		}
		f.Heal()
		f.WaitUntilReady()
		f.expectStatus(reader, dataPath, http.StatusForbidden)
		f.expectStatus(f.connectClient(2, "admin"), dataPath, 0)
	})
}

func TestSlowQueryOfAnIsolatedCollectorEndsInTime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		reader := f.connectClient(2, "reader")
		f.Partition(f.Machines[:2], f.Machines[2:])
		f.expectAnswer(reader, trace.Complete) // it starts with a recent catalog
		f.expectAnswer(reader, trace.Refused)
	})
}

func TestRevokedAdminChangesNothingThroughALaggingCollector(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		f.Stop(2)
		f.revokeCertificate("admin")
		f.Restart(2)
		now := time.Now()
		err := f.connectClient(2, "admin").CallJSON(t.Context(), http.MethodPost, api.HoldsPath, api.Hold{Start: now, End: now.Add(time.Hour)}, nil)
		holds, listErr := f.Client(0).ListHolds(t.Context())
		if api.GetStatusCode(err) != http.StatusForbidden || listErr != nil || len(holds) > 0 {
			t.Errorf("the request gives %v, and the holds are %v (%v); expected the status 403 and no hold", err, holds, listErr)
		}
	})
}

// A live agent spools after a certificate error, whereas any other permanent error ends its capture.
func TestUploadOfARevokedAgentIsACertificateError(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		uploader, err := api.NewUploader(f.Addresses, f.loadIdentity("agents/host"))
		requireSuccess(t, err)
		uploader.SetNetwork(f.User)
		defer uploader.Close()
		epoch := makeLiveEpoch(1, 0)
		segments := makeSegments(t, epoch, 0, 2)
		_, err = uploader.Upload(t.Context(), epoch, segments[:1], api.AgentReport{})
		requireSuccess(t, err)
		f.revokeCertificate("agents/host")
		time.Sleep(5 * time.Second)
		if _, err = uploader.Upload(t.Context(), epoch, segments[1:], api.AgentReport{}); !api.IsCertificateError(err) {
			t.Errorf("the upload gives the error %v, expected a certificate error", err)
		}
	})
}

func TestAuditLogSurvivesTheReplacementOfEveryDisk(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		var expected []string
		for index := range f.Nodes {
			expected = append(expected, dataPath+"?at="+f.Addresses[index])
			f.expectStatus(f.connectClient(index, "reader"), expected[index], 0)
			time.Sleep(2 * time.Second)
			f.Stop(index)
			targets, summary := f.listRequests((index + 1) % 3)
			if !slices.Equal(targets, expected) || !slices.Equal(summary.Unreachable, f.Addresses[index:index+1]) {
				t.Errorf("without collector %d the log has %v and %+v, expected %v and that collector as unreachable", index, targets, summary, expected)
			}
			requireSuccess(t, os.RemoveAll(f.Directories[index]))
			f.Restart(index)
			f.WaitUntilReady()
		}
		if targets, summary := f.listRequests(2); !slices.Equal(targets, expected) || len(summary.Unreachable) > 0 {
			t.Errorf("the log has %v and %+v, expected %v", targets, summary, expected)
		}
	})
}

func TestNoDataIsSentWithoutADurableRecord(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		reader := f.connectClient(0, "reader")
		breakLog := func(index int) { requireSuccess(t, os.RemoveAll(filepath.Join(f.Directories[index], "audit"))) }
		breakLog(0)
		f.expectStatus(reader, dataPath, 0)
		if targets, _ := f.listRequests(1); !slices.Equal(targets, []string{dataPath}) {
			t.Errorf("the log has %v, expected the request that another collector has written", targets)
		}
		breakLog(1)
		breakLog(2)
		f.expectStatus(reader, dataPath, http.StatusServiceUnavailable)
		f.expectAnswer(reader, trace.Refused)
		now := time.Now()
		_, err := f.Client(0).AddHold(t.Context(), api.Hold{Start: now, End: now.Add(time.Hour)})
		if holds, _ := f.Client(0).ListHolds(t.Context()); api.GetStatusCode(err) != http.StatusServiceUnavailable || len(holds) > 0 {
			t.Errorf("a hold gives %v, and the holds are %v; expected the status 503 and no hold", err, holds)
		}
		f.expectStatus(reader, api.StatusPath, 0)
	})
}
