package catalog

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/memnet"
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

func TestLeaderStaysWhileEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	runVirtual(t, func(t *testing.T, network *memnet.Network) {
		startMachine := func(join ...string) *Catalog {
			machine := network.AddMachine()
			return startReplicaOn(t, machine, machine.Address, join...)
		}
		leader := startMachine()
		replicas := []*Catalog{leader, startMachine(leader.self.Address), startMachine(leader.self.Address)}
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
		testutil.NoError(t, waitForFuture(ctx, leader.raft.Load().Apply(data, 0)))
		if state, err := replicas[1].Sync(ctx); err != nil || len(state.Holds) != 1 || leader.log.getTerm() != term {
			t.Errorf("error %v and term %d, expected the hold in term %d", err, leader.log.getTerm(), term)
		}
	})
}
