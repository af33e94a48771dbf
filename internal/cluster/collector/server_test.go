package collector_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/membership"
)

func (f *fixture) readMetrics(index int) string {
	f.t.Helper()
	body, err := f.Client(index).Call(f.t.Context(), http.MethodGet, "/metrics", nil)
	requireSuccess(f.t, err)
	return string(body)
}

func TestMetricsCoverAbsentHostsAndEscapeNames(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		f.publishModel(0, time.Time{})
		f.uploadTiles(api.Epoch{Host: "a\x1b[2J\u202e", ID: 1, Start: baseTime, End: api.OpenEnd}, 0, 1)
		f.WaitUntilReady()
		metrics := f.readMetrics(0)
		for _, expected := range []string{
			`kilntrace_agent_registered{host="h"} 0`, `kilntrace_agent_expected{host="a\\x1b[2J\\u202e"} 1`,
			"kilntrace_agent_dropped_packets_total{", "kilntrace_catalog_current 1", "kilntrace_catalog_disk_error 0",
		} {
			if !strings.Contains(metrics, expected) {
				t.Errorf("the metrics lack %s", expected)
			}
		}
		if strings.ContainsAny(metrics, "\x1b\u202e") {
			t.Error("the metrics hold a control character")
		}
		f.Stop(1)
		collectortest.WaitUntil(t, "the stale catalog is reported", func() bool {
			return strings.Contains(f.readMetrics(0), "kilntrace_catalog_current 0")
		})
		if state := f.Nodes[0].GetCluster().DescribeSelf().Status.State; state != api.CollectorNotReady {
			t.Errorf("state %s without a majority, expected %s", state, api.CollectorNotReady)
		}
	})
}

func TestCollectorOfAnEarlierProtocolIsRefusedAfterTheUpgrade(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 1, collectortest.Options{})
		request, err := f.Client(0).NewRequest(t.Context(), http.MethodGet, membership.HeartbeatPath, nil)
		requireSuccess(t, err)
		request.Header.Del(api.ProtocolHeader)
		if _, err := f.Client(0).Do(request); !api.IsPermanent(err) || !strings.Contains(err.Error(), "peer protocol 1") {
			t.Errorf("error %v, expected a refusal that names the protocol", err)
		}
	})
}
