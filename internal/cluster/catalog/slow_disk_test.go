package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

// slowFile delays each fsync beyond stallTimeout and the leader's lease, until ctx ends.
type slowFile struct {
	fileutil.File
	ctx context.Context
}

func (f slowFile) Sync() error {
	wait.Sleep(f.ctx, stallTimeout+2*heartbeatTimeout)
	return f.File.Sync()
}

// A pause of the test process rightly ends the leader's lease, so only a failure after one is repeated.
func TestLeaderStaysWhileEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	const maxAttempts = 5
	for attempt := 1; ; attempt++ {
		hasPaused := testutil.WatchPauses(t.Context(), heartbeatTimeout/2)
		if err := commitOnSlowDisks(t); err == nil {
			return
		} else if !hasPaused() || attempt == maxAttempts {
			t.Fatal(err)
		}
	}
}

// commitOnSlowDisks returns an error unless a new cluster commits a hold within the term of its first leader.
func commitOnSlowDisks(t *testing.T) error {
	leader := startReplica(t)
	replicas := []*Catalog{leader, startReplica(t, leader.self.Address), startReplica(t, leader.self.Address)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, replica := range replicas {
		replica.log.mutex.Lock()
		replica.log.file = slowFile{replica.log.file, ctx}
		replica.log.mutex.Unlock()
	}
	term := leader.log.getTerm()
	data, err := json.Marshal(Command{AddHold: &api.Hold{ID: "hold"}})
	testutil.NoError(t, err)
	if err := waitForFuture(ctx, leader.raft.Load().Apply(data, 0)); err != nil {
		return err
	}
	if state, err := replicas[1].Sync(ctx); err != nil || len(state.Holds) != 1 || leader.log.getTerm() != term {
		return fmt.Errorf("error %v and term %d, expected the hold in term %d", err, leader.log.getTerm(), term)
	}
	return nil
}
