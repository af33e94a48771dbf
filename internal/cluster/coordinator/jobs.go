package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/engine/query"
)

// jobService changes with the encoding of jobs, so that collectors of two releases never misread each other.
var jobService = fmt.Sprintf("jobs-%x", xxhash.Sum64String(tileService+query.JobFormat()))

// expectedJobTime is how long a job may take before its worker can count as slow. Jobs vary in size, and where every
// collector is busy, one that took back the hosts of the others would miss its deadline.
const expectedJobTime = 2 * time.Second

// workers implements query.Workers.
type workers struct {
	*peers
	jobs *dispatch.Router
	// listMembers returns the other collectors that were responsive at its first call. The first is worker 1.
	listMembers func() []api.Member
}

func (c *Coordinator) newWorkers(ctx context.Context, pending []query.PendingRange, exchanges *peers) *workers {
	listMembers := sync.OnceValue(c.listResponsivePeers)
	return &workers{exchanges, c.jobs.NewRouter(ctx, newHeaderEncoder(exchanges.engine, pending)), listMembers}
}

func (w *workers) AssignHosts(tile timeline.Tile) []int {
	hosts := w.engine.Model().Deployment.Hosts
	members := w.listMembers()
	assignment := make([]int, len(hosts))
	for index := range hosts {
		if targets := w.jobs.ListTargets(w.node.RankOwners(hosts[index].Name, tile.Range().Start)); len(targets) > 0 {
			assignment[index] = 1 + slices.IndexFunc(members, func(member api.Member) bool { return member.ID == targets[0].ID })
		}
	}
	return assignment
}

func (w *workers) RunJob(ctx context.Context, worker int, request []byte) []byte {
	return w.jobs.RunTask(ctx, w.listMembers()[worker-1:worker], request, expectedJobTime)
}

// serveJobs is the rpc.Service of jobService. Its Session ends with the caller's.
func (c *Coordinator) serveJobs(ctx context.Context, encodedHeader []byte) (rpc.Handler, error) {
	session, err := c.openSession(encodedHeader)
	if err != nil {
		return nil, err
	}
	return session.ServeJobs(schedule.WithDueTime(ctx, time.Now())), nil
}
