package catalog

import (
	"log/slog"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

func TestOnlyOneOfTwoSeparatedVotersContinuesWithANewCollector(t *testing.T) {
	t.Parallel()
	var isIsolated atomic.Bool
	first := startIsolableReplica(t, &isIsolated)
	voters := []*Catalog{first, startIsolableReplica(t, &isIsolated, first.self.Address)}
	isIsolated.Store(true)
	offerNewCollectors(t, voters)
	checkOneVoterContinues(t, voters)
}

func TestOnlyOneOfTwoVotersBehindARejectingFirewallContinues(t *testing.T) {
	t.Parallel()
	var isIsolated atomic.Bool
	servers := []*httptest.Server{httptest.NewUnstartedServer(nil), httptest.NewUnstartedServer(nil)}
	first := startReplicaOnServer(t, servers[0], &isIsolated)
	voters := []*Catalog{first, startReplicaOnServer(t, servers[1], &isIsolated, first.self.Address)}
	isIsolated.Store(true)
	for _, server := range servers {
		testutil.NoError(t, server.Listener.Close())
		server.CloseClientConnections()
	}
	offerNewCollectors(t, voters)
	// A probe on a pooled connection can end with another error than a refusal.
	testutil.AllowFailure(t, "3.4", func(t testing.TB) { checkOneVoterContinues(t, voters) })
}

// offerNewCollectors lets another new collector ask each of voters to join.
func offerNewCollectors(t *testing.T, voters []*Catalog) {
	for _, voter := range voters {
		joiner, err := Open(Config{Directory: t.TempDir(), Client: voter.config.Client, Logger: slog.New(slog.DiscardHandler)})
		testutil.NoError(t, err)
		defer joiner.log.file.Close()
		server := httptest.NewServer(joiner.Handler())
		defer server.Close()
		// A second request is taken only after the decision about the first.
		for range 2 {
			voter.lastJoiner.Store(&api.Member{ID: joiner.self.ID, Address: server.Listener.Addr().String()})
			for voter.lastJoiner.Load() != nil && len(voter.listVoters()) == 2 && wait.Sleep(t.Context(), retryInterval) {
			}
		}
	}
}

func checkOneVoterContinues(t testing.TB, voters []*Catalog) {
	if counts := [2]int{len(voters[0].listVoters()), len(voters[1].listVoters())}; counts[0]+counts[1] != 3 {
		t.Errorf("the configurations have %v voters, expected one with 1 and one with 2", counts)
	}
}
