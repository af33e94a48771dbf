package access

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/sim/testbed"
)

// hostileNote would forge a line of the log, and clear a terminal.
const hostileNote = "route 12\n2027-01-08T00:00:00.000Z  carol  export\x1b[2J\u202e"

func TestNamedCertificatesAuditLogAndRevocation(t *testing.T) {
	f := startFixture(t)
	f.checkAuditLog()
	f.checkRevocation()
	f.checkInvalidRevocations()
}

// summarizeRecords returns the outcomes, actions and formats of records, without consecutive repetitions.
func summarizeRecords(records []api.AuditRecord) string {
	var parts []string
	for _, record := range records {
		parts = append(parts, strings.TrimSpace(fmt.Sprint(record.Outcome, " ", record.Action, " ", record.Format)))
	}
	return strings.Join(slices.Compact(parts), ", ")
}

// findTraceID returns a trace of a query by alice.
func (f *fixture) findTraceID() string {
	var answer struct{ Traces []struct{ ID string } }
	testutil.NoError(f.t, json.Unmarshal([]byte(f.runAs("readers/alice", 1, 0, append(windowArgs, "explain", "--format", "json")...)), &answer))
	return answer.Traces[0].ID
}

// readAsReaders queries and exports as alice through the commands, and as carol through the web interface.
func (f *fixture) readAsReaders() (traceID string) {
	traceID = f.findTraceID()
	f.runAs("readers/alice", 2, 0, "export", "--trace", traceID, "--output", filepath.Join(f.Directory, "evidence.zip"))
	f.expectText(f.runAs("readers/alice", 0, 2, append(windowArgs, "hold")...), `requires the role "admin"`)

	address, err := testbed.PickAddress()
	testutil.NoError(f.t, err)
	proxy, err := f.StartProgram("serve", f.Kilntrace, "serve", "--listen", address, "--server", f.JoinAddresses(), "--credentials", f.locateCredentials("readers/carol"))
	testutil.NoError(f.t, err)
	testutil.NoError(f.t, proxy.WaitFor(f.t.Context(), func(context.Context) error {
		if status := fetchStatus(http.DefaultClient, "http://"+address+"/api/v1/traces/"+traceID); status != http.StatusOK {
			return fmt.Errorf("status %d", status)
		}
		return nil
	}))
	if status := fetchStatus(f.newBrowser("readers/carol"), "https://"+f.Collectors[1].Address+"/api/v1/traces/"+traceID+"?format=pcapng"); status != http.StatusOK {
		f.t.Fatalf("a download gives the status %d", status)
	}
	return traceID
}

func (f *fixture) checkAuditLog() {
	traceID := f.readAsReaders()
	holdArgs := append(windowArgs, "hold", "--note", hostileNote)
	holdID := strings.TrimSpace(f.runAs("admins/bob", 1, 0, holdArgs...))
	f.runAs("admin", 2, 0, holdArgs...) // a repetition keeps the author
	f.expectText(f.runAs("readers/alice", 0, 0, "hold", "list", "--format", "json"), `"author":"bob"`)
	f.expectText(f.runAs("readers/alice", 0, 0, "hold", "list"), "AUTHOR", " bob ")
	epoch := strings.Fields(f.runAs("admins/bob", 0, 0, "epoch", "list", "--host", f.hosts[0]))[5]
	f.runAs("admins/bob", 0, 2, "epoch", "remove", f.hosts[0], epoch) // it is held
	f.runAs("admins/bob", 2, 0, "hold", "release", holdID)
	f.runAs("admins/bob", 0, 0, "epoch", "remove", f.hosts[0], epoch)

	testutil.NoError(f.t, f.RestartCold(f.t.Context()))
	for name, expected := range map[string]string{
		"alice": "accepted query, accepted export bundle, accepted read_packets bundle, denied hold",
		"carol": "accepted query, accepted export pcapng",
		"bob": "accepted publish_model, succeeded publish_model, accepted hold, succeeded hold, accepted remove_epoch, failed remove_epoch, " +
			"accepted release_hold, succeeded release_hold, accepted remove_epoch, succeeded remove_epoch",
		"collector": "",
	} {
		for index := range f.Collectors {
			if actual := summarizeRecords(f.readAuditLog(index, 0, "--name", name)); actual != expected {
				f.t.Errorf("collector %d lists for %s: %s\nexpected: %s", index, name, actual, expected)
			}
		}
	}
	exports := f.readAuditLog(0, 0, "--action", "export", "--since", "1h")
	if first := exports[0]; !strings.Contains(first.Body, traceID) || first.Collector != f.Collectors[2].Address || first.Serial != f.loadIdentity("readers/alice").GetSerial() {
		f.t.Errorf("the first export is %+v, expected that of the trace %s by alice through the third collector", first, traceID)
	}
	if records := f.readAuditLog(0, 0, windowArgs...); len(records) > 0 {
		f.t.Errorf("a window in the past has the records %+v", records)
	}
	fetchStatus(f.newBrowser("admins/bob"), "https://"+f.Collectors[0].Address+api.SearchPath+"?host=%0A%1B[2J")
	text := f.runAs("admin", 1, 0, "audit", "--name", "bob")
	f.expectText(text, holdID, epoch, "route 12", `host=\n\x1b[2J`)
	if lineCount := strings.Count(text, "\n"); lineCount != 1+len(f.readAuditLog(1, 0, "--name", "bob")) || strings.ContainsAny(text, "\x1b\u202e") {
		f.t.Errorf("the text has a control character, or not one line for each record:\n%q", text)
	}
	f.expectText(f.runAs("readers/alice", 0, 2, "audit"), `requires the role "admin"`)
	f.expectText(f.runAs("admin", 0, 2, "audit", "--action", "exprot"), "expected one of")
}

// waitForRefusal polls url, and fails unless it gives the status 403 by deadline.
func (f *fixture) waitForRefusal(client *http.Client, url string, deadline time.Time) {
	for status := 0; status != http.StatusForbidden; time.Sleep(10 * time.Millisecond) {
		isLate := time.Now().After(deadline)
		if status = fetchStatus(client, url); isLate && status != http.StatusForbidden {
			f.t.Fatalf("%s gives the status %d after the deadline, expected 403", url, status)
		}
	}
}

// restartRefusing restarts a collector, which must not accept any request of client on its way to readiness.
func (f *fixture) restartRefusing(collector *testbed.Collector, client *http.Client) {
	testutil.NoError(f.t, collector.Restart())
	testutil.NoError(f.t, collector.WaitFor(f.t.Context(), func(context.Context) error {
		status := fetchStatus(client, "https://"+collector.Address+api.StatusPath)
		if status == http.StatusOK {
			f.t.Errorf("collector %s accepts a revoked certificate after its restart", collector.Address)
		} else if status != http.StatusForbidden {
			return fmt.Errorf("status %d", status)
		}
		return nil
	}))
	testutil.NoError(f.t, collector.WaitReady(f.t.Context()))
}

func (f *fixture) checkRevocation() {
	browser := f.newBrowser("readers/alice")
	for _, collector := range f.Collectors {
		if status := fetchStatus(browser, "https://"+collector.Address+"/"); status != http.StatusOK {
			f.t.Fatalf("collector %s gives the status %d before the revocation", collector.Address, status)
		}
	}
	f.Collectors[2].Kill()
	f.expectText(f.runAs("admins/bob", 0, 0, "revoke", f.locateCredentials("readers/alice"), "--note", "lost laptop"), "alice", "bob")
	revokedAt := time.Now()
	for _, collector := range f.Collectors[:2] {
		f.waitForRefusal(browser, "https://"+collector.Address+"/", revokedAt.Add(5*time.Second))
	}
	f.t.Logf("the open connections are refused after %s", time.Since(revokedAt))
	if actual := summarizeRecords(f.readAuditLog(1, 3, "--action", "revoke")); actual != "accepted revoke, succeeded revoke" {
		f.t.Errorf("without one collector the log has the revocations %q", actual)
	}
	for _, collector := range slices.Backward(f.Collectors) {
		f.restartRefusing(collector, browser)
	}
	for index := range f.Collectors {
		f.expectText(f.runAs("readers/alice", index, 2, append(windowArgs, "explain")...), `reader "alice"`, "was revoked")
		f.runAs("readers/carol", index, 0, "status")
	}

	testutil.NoError(f.t, os.Remove(f.locateCredentials("readers/alice")))
	f.runInit("--reader", "alice")
	f.runAs("readers/alice", 1, 0, "hold", "list")
	f.runAs("admins/bob", 1, 0, "revoke", "--serial", f.readAuditLog(1, 0, "--name", "carol")[0].Serial)
	f.expectText(f.runAs("readers/carol", 2, 2, "hold", "list"), "was revoked")
	f.runAs("admins/bob", 1, 0, "revoke", f.locateCredentials("agents/"+f.hosts[0]))
	for _, collector := range f.Collectors {
		f.waitForRefusal(f.newBrowser("agents/"+f.hosts[0]), "https://"+collector.Address+api.RosterPath, time.Now().Add(5*time.Second))
	}
	f.expectText(f.importCapture(f.hosts[0], 2), "was revoked")
	f.runAs("admins/bob", 1, 0, "revoke", f.locateCredentials("admins/bob"))
	f.expectText(f.runAs("admins/bob", 2, 2, append(windowArgs, "hold")...), "was revoked")
	f.expectText(f.runAs("reader", 0, 0, "revoke", "list"), "lost laptop", f.hosts[0], f.loadIdentity("readers/carol").GetSerial())
}

func (f *fixture) checkInvalidRevocations() {
	otherCluster := filepath.Join(f.Directory, "other")
	f.runCommand(0, "init", "--output", otherCluster)
	for _, test := range []struct {
		args     []string
		expected string
	}{
		{nil, "give either"},
		{[]string{f.locateCredentials("collector")}, "cannot be revoked"},
		{[]string{"--serial", f.loadIdentity("collector").GetSerial()}, "cannot be revoked"},
		{[]string{f.locateCredentials("ca")}, "that of an authority"},
		{[]string{filepath.Join(otherCluster, "reader.pem")}, "not valid in this cluster"},
		{[]string{filepath.Join(otherCluster, "reader.p12")}, "holds no certificate"},
		{[]string{"--serial", "1f"}, "expected 40 hexadecimal digits"},
		{[]string{f.locateCredentials("reader"), "--note", strings.Repeat("x", 257)}, "at most 256"},
	} {
		f.expectText(f.runAs("admin", 0, 2, append([]string{"revoke"}, test.args...)...), test.expected)
	}
	f.expectText(f.runAs("reader", 0, 2, "revoke", f.locateCredentials("admin")), `requires the role "admin"`)
}
