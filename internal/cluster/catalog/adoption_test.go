package catalog

import (
	"log/slog"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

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

func TestSurvivorContinuesBesideADrainingCollectorWithALongerLog(t *testing.T) {
	if !openSurvivorOfDrain(t, 0).isOnlyPeerReplaced(t.Context()) {
		t.Fatal("the survivor does not continue beside a draining collector with an equal log")
	}
	survivor := openSurvivorOfDrain(t, 1)
	testutil.ExpectFailure(t, "3.4", func(t testing.TB) {
		if !survivor.isOnlyPeerReplaced(t.Context()) {
			t.Error("the survivor does not continue beside a draining collector with one more uncommitted entry")
		}
	})
}

// openSurvivorOfDrain returns one of two voters. An empty replica responds at the other's address, and a draining non-voter
// reports the survivor's log followed by extraEntryCount uncommitted entries.
func openSurvivorOfDrain(t *testing.T, extraEntryCount uint64) *Catalog {
	startPeer := func(result probeResult) string {
		server := httptest.NewServer(serveProbeResult(result))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	lost := api.Member{ID: "lost", Address: startPeer(probeResult{NodeID: "replacement"})}
	client, err := api.NewClient(lost.Address, nil)
	testutil.NoError(t, err)
	t.Cleanup(client.Close)
	c, err := Open(Config{
		Directory: t.TempDir(), Address: "survivor:7400", Client: client, Logger: slog.New(slog.DiscardHandler),
		GetDowntime: func(string) time.Duration { return time.Minute },
	})
	testutil.NoError(t, err)
	t.Cleanup(func() { c.log.file.Close() })
	draining := api.Member{ID: "draining", Address: startPeer(probeResult{
		NodeID: "draining", Term: 1, Position: logPosition{1, 1 + extraEntryCount}, Committed: logPosition{1, 1},
		Voters: []api.Member{c.self, lost},
	})}
	configuration := raft.Configuration{Servers: []raft.Server{
		{ID: raft.ServerID(c.self.ID), Address: raft.ServerAddress(c.self.Address)},
		{ID: raft.ServerID(lost.ID), Address: raft.ServerAddress(lost.Address)},
		{ID: raft.ServerID(draining.ID), Address: raft.ServerAddress(draining.Address), Suffrage: raft.Nonvoter},
	}}
	testutil.NoError(t, c.log.StoreLog(&raft.Log{
		Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(configuration),
	}))
	c.machine.state.Store(applyCommands(c.GetState(), Command{Join: &c.self}, Command{Join: &lost}, Command{Join: &draining},
		Command{Drain: draining.ID}))
	return c
}
