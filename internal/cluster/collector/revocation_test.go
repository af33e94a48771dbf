package collector_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/memnet"
)

// sendRequest returns the status of a request to collector 0 with the credentials name.
func (f *accessFixture) sendRequest(name, method, path string, header http.Header, body io.Reader) int {
	transport := &http.Transport{
		TLSClientConfig: f.loadIdentity(name).ClientConfig(), DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return f.User.Dial(ctx, &net.Dialer{Timeout: time.Minute}, address)
		},
	}
	request, err := http.NewRequestWithContext(f.t.Context(), method, "https://"+f.Addresses[0]+path, body)
	requireSuccess(f.t, err)
	if header != nil {
		request.Header = header
	}
	response, err := transport.RoundTrip(request)
	requireSuccess(f.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// revokeDuringBody returns a reader of body, before whose last byte the certificate name is revoked.
func (f *accessFixture) revokeDuringBody(name string, body []byte) io.Reader {
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		_, _ = writer.Write(body[:len(body)-1]) // a failure shows in the response
		time.Sleep(time.Second)
		f.revokeCertificate(name)
		time.Sleep(time.Second)
		_, _ = writer.Write(body[len(body)-1:])
	}()
	return reader
}

func makeUploadHeader(t *testing.T, epoch api.Epoch) http.Header {
	text, err := json.Marshal(api.Upload{Epoch: epoch})
	requireSuccess(t, err)
	return http.Header{api.UploadHeader: {string(text)}}
}

func TestChangeIsRefusedIfItsCertificateIsRevokedDuringItsBody(t *testing.T) {
	for _, path := range []string{api.HoldsPath, api.RevocationsPath} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startAccessFixture(t)
				body, err := json.Marshal(map[string]any{
					api.HoldsPath:       api.Hold{Start: time.Now(), End: time.Now().Add(time.Hour)},
					api.RevocationsPath: api.RevocationRequest{Serial: f.loadIdentity("reader").GetSerial()},
				}[path])
				requireSuccess(t, err)
				status := f.sendRequest("admin", http.MethodPost, path, nil, f.revokeDuringBody("admin", body))
				if state := f.Nodes[0].GetCluster().GetState(); status != http.StatusForbidden || len(state.Holds) > 0 || len(state.Revocations) > 1 {
					t.Errorf("the status is %d, with the holds %v and the revocations %v; expected 403 and no change", status, state.Holds, state.Revocations)
				}
			})
		})
	}
}

func TestUploadIsRefusedIfItsCertificateIsRevokedDuringItsBody(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startAccessFixture(t), makeLiveEpoch(1, 0)
		body := f.revokeDuringBody("agents/host", api.EncodeFrames(makeSegments(t, epoch, 0, 1)))
		status := f.sendRequest("agents/host", http.MethodPost, api.SegmentsPath, makeUploadHeader(t, epoch), body)
		if status != http.StatusForbidden || f.Nodes[0].HoldsSegments(epoch.Host, makeRange(0, 1)) {
			t.Errorf("the status is %d, expected 403 and no stored segment", status)
		}
	})
}

// blockingNetwork closes each connection to *target once isBlocked has ended.
type blockingNetwork struct {
	api.Network
	isBlocked context.Context
	target    *atomic.Pointer[string]
}

func (n blockingNetwork) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, dialer, address)
	if target := n.target.Load(); err == nil && target != nil && address == *target {
		context.AfterFunc(n.isBlocked, func() { connection.Close() })
	}
	return connection, err
}

func TestCollectorWhoseCatalogLagsRefusesARevokedAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		isBlocked, block := context.WithCancel(context.Background())
		defer block()
		var target atomic.Pointer[string]
		f := &accessFixture{t: t, loadIdentity: createCredentials(t, "host")}
		f.Cluster = collectortest.Start(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) {
			config.Identity, config.Network = f.loadIdentity("collector"), blockingNetwork{config.Network, isBlocked, &target}
			if index == 2 {
				target.Store(new(config.Listen))
			}
		}})
		agent := f.connectClient(2, "agents/host")
		f.expectStatus(agent, api.RosterPath, 0)
		block()
		f.revokeCertificate("agents/host")
		time.Sleep(5 * time.Second)
		if revocations := f.Nodes[2].GetCluster().GetState().Revocations; len(revocations) > 0 {
			t.Fatalf("the catalog has the revocations %v, expected it to lag", revocations)
		}
		f.expectStatus(agent, api.RosterPath, http.StatusForbidden)
	})
}

func TestCollectorCertificateIsRevocableOnceNoMemberUsesIt(t *testing.T) {
	for name, isRestarted := range map[string]bool{"its last user restarts": true, "its last user stays down": false} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) { checkCollectorRevocation(t, isRestarted) })
		})
	}
}

// issueCollectorCertificates returns two certificates of collectors from one authority.
func issueCollectorCertificates(t *testing.T) (earlier, later *credentials.Identity) {
	directory := t.TempDir()
	issueCertificate := func() *credentials.Identity {
		requireSuccess(t, os.RemoveAll(filepath.Join(directory, "collector.pem")))
		_, err := credentials.Initialize(directory, credentials.Request{})
		requireSuccess(t, err)
		identity, err := credentials.Load(filepath.Join(directory, "collector.pem"))
		requireSuccess(t, err)
		return identity
	}
	return issueCertificate(), issueCertificate()
}

func TestMemberWithARevokedCertificateReceivesNoCatalogAfterAPartition(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		earlier, later := issueCollectorCertificates(t)
		identities := []*credentials.Identity{later, later, earlier}
		f := &accessFixture{t: t, loadIdentity: func(string) *credentials.Identity { return earlier }}
		f.Cluster = collectortest.Start(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) { config.Identity = identities[index] }})
		f.Partition(f.Machines[:2], f.Machines[2:3])
		time.Sleep(15 * time.Second)
		f.revokeCertificate("earlier")
		time.Sleep(5 * time.Second)
		f.Heal()
		time.Sleep(30 * time.Second)
		if revocations := f.Nodes[2].GetCluster().GetState().Revocations; len(revocations) > 0 {
			t.Errorf("the member with the revoked certificate has received the later change %v", revocations)
		}
		f.Stop(2)
		identities[2] = later
		f.Restart(2)
		f.WaitUntilReady()
	})
}

func checkCollectorRevocation(t *testing.T, isRestarted bool) {
	earlier, later := issueCollectorCertificates(t)
	identities := []*credentials.Identity{later, later, earlier}
	f := &accessFixture{t: t, loadIdentity: func(string) *credentials.Identity { return earlier }}
	f.Cluster = collectortest.Start(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) { config.Identity = identities[index] }})
	if _, err := f.Client(0).RevokeCertificate(t.Context(), api.RevocationRequest{Serial: earlier.GetSerial()}); api.GetStatusCode(err) != http.StatusBadRequest {
		t.Errorf("the revocation of a certificate in use has the error %v, expected the status 400", err)
	}
	f.Stop(2)
	if identities[2] = later; isRestarted {
		f.Restart(2)
	} else {
		f.Stop(0) // it then knows no certificate of collector 2, unlike collector 1
		f.Restart(0)
	}
	f.WaitUntilReady()
	stream, err := f.connectClient(0, "earlier").OpenStream(t.Context(), membership.CallsPath)
	requireSuccess(t, err)
	var isClosed atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, stream) // it ends with the stream
		isClosed.Store(true)
	}()
	defer stream.Close()
	f.revokeCertificate("earlier")
	time.Sleep(5 * time.Second)
	if !isClosed.Load() {
		t.Error("the stream of the revoked certificate is open after 5 s")
	}
	if !isRestarted {
		identities[2] = earlier
		f.Restart(2)
		time.Sleep(5 * time.Second)
		if !f.Nodes[0].GetCluster().IsDown(f.Nodes[2].Self()) {
			t.Error("the member that has returned with the revoked certificate is up, and so gets segments")
		}
		defer func() {
			f.Stop(2)
			identities[2] = later
			f.Restart(2)
			f.WaitUntilReady()
		}()
	}
	for index := range f.Nodes {
		if identities[index] == earlier {
			continue
		}
		f.expectStatus(f.connectClient(index, "earlier"), api.HoldsPath, http.StatusForbidden)
		f.expectStatus(f.connectClient(index, "earlier"), "/peer/v1/catalog/probe", http.StatusForbidden)
	}
}

func TestCentreBehindACutLinkLearnsARevocationFromTheTiebreaker(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := &accessFixture{t: t, loadIdentity: createCredentials(t, "host")}
		f.Cluster = collectortest.Start(t, 5, configureCentres(2, func(_ int, config *collector.Config) { config.Identity = f.loadIdentity("collector") }))
		time.Sleep(5 * time.Second)
		f.Partition(f.Machines[:2], f.Machines[2:4])
		time.Sleep(15 * time.Second)
		request := api.RevocationRequest{Serial: f.loadIdentity("agents/host").GetSerial()}
		collectortest.WaitUntil(t, "the centre with the leader has revoked the agent", func() bool {
			return slices.ContainsFunc([]int{0, 2}, func(index int) bool {
				_, err := f.Client(index).RevokeCertificate(t.Context(), request)
				return err == nil
			})
		})
		time.Sleep(5 * time.Second)
		for index := range 4 {
			f.expectStatus(f.connectClient(index, "agents/host"), api.RosterPath, http.StatusForbidden)
		}
		f.Heal()
	})
}

func TestEveryDenialIsRecordedOnce(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		for index := range 2 {
			epoch := makeLiveEpoch(1, 0)
			epoch.Host = fmt.Sprint("other-", index)
			f.sendRequest("agents/host", http.MethodPost, api.SegmentsPath, makeUploadHeader(t, epoch), nil)
			f.sendRequest("agents/host", http.MethodGet, api.HostPath+"?host="+epoch.Host, nil, nil)
			f.sendRequest("agents/host", http.MethodGet, api.HoldsPath, nil, nil)
			f.sendRequest("admin", http.MethodPost, api.HoldsPath, http.Header{"Sec-Fetch-Site": {"cross-site"}}, nil)
		}
		time.Sleep(time.Second)
		var denied []string
		_, err := f.Client(1).ReadAuditLog(t.Context(), api.AuditFilter{}, func(record api.AuditRecord) error {
			if record.Outcome == api.OutcomeDenied {
				denied = append(denied, record.Name+" "+record.Request)
			}
			return nil
		})
		slices.Sort(denied)
		expected := []string{"admin POST " + api.HoldsPath, "host GET " + api.HoldsPath, "host GET " + api.HostPath + "?host=other-0", "host POST " + api.SegmentsPath}
		if err != nil || !slices.Equal(denied, expected) {
			t.Errorf("the denials are %q with the error %v, expected %q", denied, err, expected)
		}
	})
}

func TestDecommissionKeepsEveryAuditRecord(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		f.Add()
		f.WaitUntilReady()
		reader, answered := f.connectClient(3, "reader"), make(chan []string)
		go func() {
			var targets []string
			for ; ; time.Sleep(10 * time.Millisecond) {
				target := fmt.Sprint(dataPath, "?number=", len(targets))
				if _, err := reader.Call(t.Context(), http.MethodGet, target, nil); err != nil {
					answered <- targets
					return
				}
				targets = append(targets, target)
			}
		}()
		_, err := f.Client(0).Decommission(t.Context(), api.DecommissionRequest{Collector: f.Addresses[3]}, func(api.CollectorStatus) {})
		requireSuccess(t, err)
		expected := <-answered
		recorded, _ := f.listRequests(0)
		if absent := slices.DeleteFunc(slices.Clone(expected), func(target string) bool { return slices.Contains(recorded, target) }); len(absent) > 0 || len(expected) == 0 {
			t.Errorf("%d of %d answered requests are not in the log", len(absent), len(expected))
		}
	})
}

func TestAuditLogNeverCallsACommittedChangeFailed(t *testing.T) {
	for expected, cutsMajority := range map[api.AuditOutcome]bool{api.OutcomeSucceeded: false, "unknown": true} {
		t.Run(string(expected), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startAccessFixture(t)
				f.Impair(f.Machines[:1], f.Machines[1:], memnet.Condition{Delay: 20 * time.Millisecond})
				time.Sleep(3 * time.Second)
				ctx, cancel := context.WithCancel(t.Context())
				go func() { // the first collector leads, and the others have the entry before it learns so
					defer cancel()
					for before := getLogSize(t, f.Directories[1]); getLogSize(t, f.Directories[1]) == before; {
						time.Sleep(time.Millisecond)
					}
					if cutsMajority {
						f.Partition(f.Machines[:1], f.Machines[1:])
					}
				}()
				_, _ = f.connectClient(0, "admin").AddHold(ctx, api.Hold{Start: time.Now(), End: time.Now().Add(time.Hour), Note: "marker"})
				time.Sleep(15 * time.Second)
				f.Heal()
				f.WaitUntilReady()
				var outcomes []api.AuditOutcome
				_, err := f.Client(1).ReadAuditLog(t.Context(), api.AuditFilter{Action: api.ActionHold}, func(record api.AuditRecord) error {
					outcomes = append(outcomes, record.Outcome)
					return nil
				})
				holds := f.Nodes[1].GetCluster().GetState().Holds
				if err != nil || len(holds) != 1 || !slices.Equal(outcomes, []api.AuditOutcome{api.OutcomeAccepted, expected}) {
					t.Errorf("the holds are %v, and the outcomes %v with the error %v; expected one hold and %s", holds, outcomes, err, expected)
				}
			})
		})
	}
}

// getLogSize returns the bytes of the catalog log in directory, without the zeros that follow its last record.
func getLogSize(t *testing.T, directory string) int {
	data, err := os.ReadFile(filepath.Join(directory, "catalog.log"))
	requireSuccess(t, err)
	return len(bytes.TrimRight(data, "\x00"))
}

func TestRevocationThatARecoveryHasDiscardedReturnsWithACollectorThatHasIt(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, isRecovering := &accessFixture{t: t, loadIdentity: createCredentials(t, "host")}, false
		f.Cluster = collectortest.Start(t, 3, collectortest.Options{Configure: func(_ int, config *collector.Config) {
			if config.Identity = f.loadIdentity("collector"); isRecovering {
				config.RecoverCatalog, config.Join = true, nil
			}
		}})
		f.Stop(2)
		f.revokeCertificate("agents/host")
		time.Sleep(time.Second)
		f.Stop(0, 1)
		isRecovering = true
		f.Restart(2)
		isRecovering = false
		f.Restart(0, 1)
		f.WaitUntilReady()
		time.Sleep(5 * time.Second)
		f.Stop(0, 1, 2)
		f.Restart(0, 1, 2)
		f.WaitUntilReady()
		for index := range f.Nodes {
			f.expectStatus(f.connectClient(index, "agents/host"), api.RosterPath, http.StatusForbidden)
		}
	})
}
