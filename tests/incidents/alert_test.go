package incidents

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/coordinator"
	"kilntrace/internal/frontend/httpapi"
	"kilntrace/internal/sim/replay"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload/workloadtest"
)

type alert struct{ Labels, Annotations map[string]string }

// startServer runs program with config on a free loopback address, which it returns.
func startServer(t *testing.T, program, storageFlag, config string, flags ...string) (address string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.NoError(t, err)
	address = listener.Addr().String()
	testutil.NoError(t, listener.Close())
	directory := t.TempDir()
	path := filepath.Join(directory, "config.yaml")
	testutil.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	command := exec.CommandContext(t.Context(), program, append(flags, "--config.file="+path, "--web.listen-address="+address, storageFlag+"="+directory)...)
	testutil.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the end of the test kills it
	return address
}

// startAlerting returns the alerts that Alertmanager sends for the shipped rules on the collectors at addresses, and the address of Prometheus.
func startAlerting(t *testing.T, addresses []string) (<-chan alert, string) {
	alerts := make(chan alert, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var notification struct{ Alerts []alert }
		if err := json.NewDecoder(r.Body).Decode(&notification); err != nil {
			t.Error(err)
		}
		for _, received := range notification.Alerts {
			alerts <- received
		}
	}))
	t.Cleanup(receiver.Close)
	manager := startServer(t, "prometheus-alertmanager", "--storage.path", fmt.Sprintf(`
route: {receiver: test, group_by: ["..."], group_wait: 0s}
receivers: [{name: test, webhook_configs: [{url: %q, send_resolved: false}]}]`, receiver.URL), "--cluster.listen-address=")
	rules, err := filepath.Abs("../../deploy/prometheus/alerts.yaml")
	testutil.NoError(t, err)
	return alerts, startServer(t, "prometheus", "--storage.tsdb.path", fmt.Sprintf(`
global: {scrape_interval: 5s, evaluation_interval: 5s}
rule_files: [%q]
alerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}
scrape_configs: [{job_name: kilntrace, static_configs: [{targets: ["%s"]}]}]`, rules, manager, strings.Join(addresses, `", "`)))
}

// checkDashboard fails t unless each query of the shipped dashboard has a result in the Prometheus at address.
func checkDashboard(t *testing.T, address string) {
	data, err := os.ReadFile("../../deploy/grafana/kilntrace.json")
	testutil.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testutil.NoError(t, json.Unmarshal(data, &dashboard))
	for _, panel := range dashboard.Panels {
		response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {panel.Targets[0].Expr}})
		testutil.NoError(t, err)
		var answer struct{ Data struct{ Result []any } }
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&answer), response.Body.Close()); err != nil || len(answer.Data.Result) == 0 {
			t.Errorf("%s has no result; error: %v", panel.Targets[0].Expr, err)
		}
	}
}

func TestLiveIncidentReachesAlertmanager(t *testing.T) {
	const maxDelay = 30 * time.Second
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario: "host-death", HostCount: 6, HostRate: 300, Duration: 40 * time.Second, Seed: 1, QueryCount: 1, ProfileMessages: 30_000,
	})
	faults := loadFaults(t, w)
	cluster := collectortest.Start(t, 3, collectortest.Options{Attach: func(ctx context.Context, node *collector.Node) error {
		queries, err := coordinator.Attach(node, coordinator.Options{CacheSize: 64 << 20})
		if err == nil {
			httpapi.Attach(ctx, node, queries)
		}
		return err
	}})
	modelData, err := w.Model.Marshal()
	testutil.NoError(t, err)
	_, err = cluster.Client(0).PublishModel(t.Context(), modelData, time.Time{})
	testutil.NoError(t, err)
	alerts, prometheus := startAlerting(t, cluster.Addresses)

	origin := time.Unix(0, faults[0].Start).Truncate(time.Minute)
	config := replay.Config{Start: time.Now().Add(2 * time.Second), ShardCount: 1, Collectors: cluster.Addresses, Logger: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(t.Context())
	replayed := make(chan error, 1)
	go func() {
		_, err := replay.PlayCaptures(ctx, config, w.Captures, origin.UnixNano())
		replayed <- err
	}()
	defer func() {
		cancel()
		if err := <-replayed; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	}()

	onset := config.Start.Add(time.Unix(0, faults[0].Start).Sub(origin))
	for timeout := time.After(time.Until(onset.Add(maxDelay))); ; {
		select {
		case <-timeout:
			t.Fatalf("no alert names %v within %s", faults[0].Hosts, maxDelay)
		case received := <-alerts:
			host := received.Labels["hosts"]
			if received.Labels["alertname"] != "KilntraceIncident" {
				continue
			}
			if !slices.ContainsFunc(faults, func(fault truth.Fault) bool { return slices.Contains(fault.Hosts, host) }) {
				t.Fatalf("alert %v names no faulty host", received)
			}
			if host == faults[0].Hosts[0] {
				t.Logf("%s after the fault: %v", time.Since(onset), received.Annotations)
				checkDashboard(t, prometheus)
				return
			}
		}
	}
}
