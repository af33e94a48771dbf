// Package access uses named certificates, revocations and the audit log through the commands, on collector processes with mutual TLS.
package access

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/sim/testbed"
)

var collectorPath = flag.String("collector", "", "`FILE` of the build with which the collectors start (default: this source tree)")

var windowArgs = []string{"--start", "2027-01-08T00:00:01Z", "--end", "2027-01-08T00:00:01.2Z"}

type fixture struct {
	*testbed.Cluster
	t                testing.TB
	captureDirectory string
	hosts            []string
}

// startFixture returns three collectors with the captures of a small site, the readers alice and carol, and the admin bob.
func startFixture(t testing.TB) *fixture {
	ctx, directory := t.Context(), t.TempDir()
	kilntrace, err := testbed.BuildProgram(ctx, "kilntrace", directory)
	testutil.NoError(t, err)
	kilnsim, err := testbed.BuildProgram(ctx, "kilnsim", directory)
	testutil.NoError(t, err)
	workload, modelPath := filepath.Join(directory, "workload"), filepath.Join(directory, "model")
	_, err = kilnsim.Run(ctx, "simulate", "--seed", "1", "--hosts", "6", "--duration", "4s", "--profile-messages", "5000", "--output", workload)
	testutil.NoError(t, err)
	testutil.NoError(t, kilntrace.BuildModel(ctx, workload, modelPath))
	config := testbed.Config{Kilntrace: kilntrace, Directory: directory, Environment: []string{"GOMAXPROCS=2"}}
	f := &fixture{Cluster: &testbed.Cluster{Config: config}, t: t, captureDirectory: filepath.Join(workload, "captures")}
	f.runInit("--deployment", filepath.Join(workload, "deployment.yaml"), "--reader", "alice", "--reader", "carol", "--admin", "bob")
	config.CollectorArgs, config.Identity = []string{"--credentials", f.locateCredentials("collector")}, f.loadIdentity("collector")
	config.Kilntrace = cmp.Or(testbed.Program(*collectorPath), kilntrace)
	f.Cluster, err = testbed.StartCluster(ctx, config)
	testutil.NoError(t, err)
	f.Kilntrace = kilntrace
	t.Cleanup(f.Close)
	f.runAs("admins/bob", 0, 0, "model", "publish", modelPath)
	paths, _ := filepath.Glob(filepath.Join(f.captureDirectory, "*.pcap")) // fails only on a malformed pattern
	for _, path := range paths {
		host := strings.TrimSuffix(filepath.Base(path), ".pcap")
		f.hosts = append(f.hosts, host)
		f.importCapture(host, 0)
	}
	return f
}

func (f *fixture) locateCredentials(name string) string {
	return filepath.Join(f.Directory, "credentials", name+".pem")
}

func (f *fixture) loadIdentity(name string) *credentials.Identity {
	identity, err := credentials.Load(f.locateCredentials(name))
	testutil.NoError(f.t, err)
	return identity
}

// runCommand returns the standard output, or the standard error if expectedStatus is 2.
func (f *fixture) runCommand(expectedStatus int, args ...string) string {
	f.t.Helper()
	var output, errorOutput bytes.Buffer
	command := f.Kilntrace.NewCommand(args...)
	command.Stdout, command.Stderr = &output, &errorOutput
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		testutil.NoError(f.t, err)
	}
	if status := command.ProcessState.ExitCode(); status != expectedStatus {
		f.t.Fatalf("%q exits with status %d, expected %d:\n%s", args, status, expectedStatus, &errorOutput)
	} else if status == 2 {
		return errorOutput.String()
	}
	return output.String()
}

func (f *fixture) runInit(args ...string) {
	f.runCommand(0, slices.Concat([]string{"init", "--output", filepath.Join(f.Directory, "credentials")}, args)...)
}

// runAs is runCommand with the credentials name, against one collector.
func (f *fixture) runAs(name string, collectorIndex, expectedStatus int, args ...string) string {
	f.t.Helper()
	return f.runCommand(expectedStatus, slices.Concat(args, []string{"--server", f.Collectors[collectorIndex].Address, "--credentials", f.locateCredentials(name)})...)
}

func (f *fixture) importCapture(host string, expectedStatus int) string {
	f.t.Helper()
	return f.runCommand(expectedStatus, "agent", "--host", host, "--collectors", f.JoinAddresses(),
		"--read", filepath.Join(f.captureDirectory, host+".pcap"), "--credentials", f.locateCredentials("agents/"+host))
}

// newBrowser returns a client that keeps one HTTP/2 connection to each collector.
func (f *fixture) newBrowser(name string) *http.Client {
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: f.loadIdentity(name).ClientConfig(), ForceAttemptHTTP2: true}}
	f.t.Cleanup(browser.CloseIdleConnections)
	return browser
}

// fetchStatus returns the HTTP status of a GET of url, or 0 without a response.
func fetchStatus(client *http.Client, url string) int {
	response, err := client.Get(url)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // only so that the connection stays open
	return response.StatusCode
}

func (f *fixture) readAuditLog(collectorIndex, expectedStatus int, args ...string) (records []api.AuditRecord) {
	f.t.Helper()
	for line := range strings.Lines(f.runAs("admin", collectorIndex, expectedStatus, append(args, "audit", "--format", "json")...)) {
		var record api.AuditRecord
		testutil.NoError(f.t, json.Unmarshal([]byte(line), &record))
		records = append(records, record)
	}
	return records
}

func (f *fixture) expectText(output string, expectedParts ...string) {
	f.t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(output, expected) {
			f.t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}
