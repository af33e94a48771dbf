// Package dispatch sends optional work to the collectors that can do it most cheaply.
//
// A task moves to its next owner if one fails, goes silent or is much slower than the others, and is finally left to
// the caller. Tasks must be pure functions, since one may run several times.
package dispatch

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/health"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
)

// minHedgeDelay is about what another owner needs to compute a task's inputs, which it has not cached.
const minHedgeDelay = 150 * time.Millisecond

// Cluster is what a Dispatcher needs from its collector.
type Cluster interface {
	Self() api.Member
	Endpoint() *rpc.Endpoint
}

// Dispatcher sends tasks of similar duration to an rpc.Service that every collector has.
type Dispatcher struct {
	cluster Cluster
	service string
	policy  *hedge.Policy[api.Member]
}

// NewDispatcher returns a Dispatcher for the service with the given name.
func NewDispatcher(cluster Cluster, service string) *Dispatcher {
	policy := cluster.Endpoint().NewHedgePolicy(health.Kind(service), minHedgeDelay)
	policy.IsOrderFixed = true
	return &Dispatcher{cluster: cluster, service: service, policy: policy}
}

// ListTargets returns the first owners that are neither suspect nor excluded, up to this collector. It is empty if this collector
// should run the task.
func (d *Dispatcher) ListTargets(owners []api.Member) (targets []api.Member) {
	for _, owner := range owners {
		if owner.ID == d.cluster.Self().ID || len(targets) == placement.CopyCount {
			break
		}
		if !d.cluster.Endpoint().IsSuspect(owner) && !d.cluster.Endpoint().Health.IsExcluded(health.Kind(d.service), owner) {
			targets = append(targets, owner)
		}
	}
	return targets
}

// Router sends the tasks of one user request. It is safe for concurrent use.
type Router struct {
	*Dispatcher
	session *rpc.Session
}

// NewRouter returns a Router whose rpc.Session has the header from encodeHeader. Its tasks end when ctx does.
func (d *Dispatcher) NewRouter(ctx context.Context, encodeHeader func() []byte) *Router {
	return &Router{d, d.cluster.Endpoint().NewSession(ctx, d.service, encodeHeader)}
}

// RunTask returns the first result of request from targets, or nil if the caller should run the task itself. A target
// does not count as slow during expectedTime.
func (r *Router) RunTask(ctx context.Context, targets []api.Member, request []byte, expectedTime time.Duration) []byte {
	if len(targets) == 0 {
		return nil
	}
	defer schedule.Block(ctx)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	self := r.cluster.Self()
	callTarget := func(target api.Member) ([]byte, error) {
		if target.ID == self.ID {
			return nil, nil
		}
		return r.session.Call(ctx, target, request)
	}
	readyAt := time.Now().Add(expectedTime)
	hasFirstEnded := false
	for result := range hedge.RunAdaptive(ctx, r.policy, append(slices.Clip(targets), self), readyAt, callTarget) {
		hasFirstEnded = hasFirstEnded || result.Target == targets[0]
		if result.Err == nil {
			// An owner that others overtake may send heartbeats and yet finish no task, as with a disk whose reads hang.
			r.cluster.Endpoint().Health.RecordResult(health.Kind(r.service), targets[0], time.Since(readyAt), !hasFirstEnded)
			return result.Value
		}
	}
	return nil
}
