package admin

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
)

func TestEachOfTwoRemainingDisksNeedsEverySegment(t *testing.T) {
	for freeBytes, expected := range map[int64]int64{0: 12, 4: 8, 12: 0} {
		disks := []api.CollectorStatus{{StoredBytes: 16, FreeBytes: 100}, {StoredBytes: 4, FreeBytes: freeBytes}}
		if shortfall := estimateShortfall(disks, 16); shortfall != expected {
			t.Errorf("with %d free bytes the shortfall is %d, expected %d", freeBytes, shortfall, expected)
		}
	}
}

func TestDecommissionBeforeTheFirstHeartbeats(t *testing.T) {
	state := &catalog.State{}
	for id, storedBytes := range map[string]int64{"a": 100, "b": 100, "c": 100, "new": 0} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			api.WriteJSON(w, membership.Heartbeat{
				Joined: true, Status: api.CollectorStatus{State: api.CollectorReady, StoredBytes: storedBytes, FreeBytes: 1 << 30},
			})
		}))
		defer server.Close()
		state.Roster.Members = append(state.Roster.Members, api.Member{ID: id, Address: server.Listener.Addr().String()})
	}
	address := state.Roster.Members[0].Address
	client, err := api.NewClient(address, nil)
	testutil.NoError(t, err)
	defer client.Close()
	// The cluster receives no heartbeat, since it runs only to close its files.
	cluster, err := membership.Open(catalog.Config{
		Directory: t.TempDir(), Address: address, Client: client, Logger: slog.New(slog.DiscardHandler), Bootstrap: true,
	})
	testutil.NoError(t, err)
	cluster.DescribeStorage = func() api.CollectorStatus { return api.CollectorStatus{} }
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	defer func() { testutil.NoError(t, cluster.Run(cancelled)) }()

	command, _, err := Service{Cluster: cluster}.planDecommission(t.Context(), state, api.DecommissionRequest{Collector: "a"})
	if err != nil || command.Drain != "a" {
		t.Errorf("command %+v and error %v, expected the drain of collector a", command, err)
	}
}
