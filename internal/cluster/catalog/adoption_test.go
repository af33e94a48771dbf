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
	if counts := [2]int{len(voters[0].listVoters()), len(voters[1].listVoters())}; counts[0]+counts[1] != 3 {
		t.Errorf("the configurations have %v voters, expected one with 1 and one with 2", counts)
	}
}
