// Package dispatch runs small tasks on the collectors that can run them most cheaply.
//
// A task moves to its next owner if one fails, goes silent or is much slower than the others, and finally
// runs in this process. Tasks must be pure functions, since one may run several times.
package dispatch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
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

// Dispatcher sends tasks to an rpc.Service that every collector has.
type Dispatcher struct {
	cluster Cluster
	service string
	hedger  *rpc.Hedger
}

// NewDispatcher returns a Dispatcher for the service with the given name.
func NewDispatcher(cluster Cluster, service string) *Dispatcher {
	return &Dispatcher{cluster, service, cluster.Endpoint().NewHedger(minHedgeDelay)}
}

func (d *Dispatcher) isSelf(member api.Member) bool { return member.ID == d.cluster.Self().ID }

// listTargets returns the first owners that are not suspect, then this collector, which can read any range.
func (d *Dispatcher) listTargets(owners []api.Member) []api.Member {
	targets := make([]api.Member, 0, placement.CopyCount+1)
	for _, owner := range owners {
		if len(targets) < placement.CopyCount && !d.cluster.Endpoint().IsSuspect(owner) {
			targets = append(targets, owner)
		}
	}
	if !slices.ContainsFunc(targets, d.isSelf) {
		targets = append(targets, d.cluster.Self())
	}
	return targets
}

// Router sends the tasks of one user request. It is safe for concurrent use.
type Router struct {
	*Dispatcher
	// ReadyAt is the time until which tasks may be waiting for their input, so that their owners do not
	// count as slow. Set it before the first Run.
	ReadyAt time.Time
	session *rpc.Session
}

// NewRouter returns a Router whose rpc.Session has the header from encodeHeader. Its tasks end when ctx does.
func (d *Dispatcher) NewRouter(ctx context.Context, encodeHeader func() []byte) *Router {
	return &Router{Dispatcher: d, session: d.cluster.Endpoint().NewSession(ctx, d.service, encodeHeader)}
}

// Task is work that any collector can do.
type Task[Result any] struct {
	// Owners ranks the collectors by how cheaply they can. Run does not modify it.
	Owners []api.Member
	// Request is what the service needs to run the task, and DecodeResult decodes its response.
	Request      []byte
	DecodeResult func([]byte) (Result, error)
	// RunLocally runs the task in this process, without encoding.
	RunLocally func() (Result, error)
}

// Run returns the first result of task from any collector. It fails only if this collector fails too.
func Run[Result any](ctx context.Context, router *Router, task Task[Result]) (Result, error) {
	targets := router.listTargets(task.Owners)
	if router.isSelf(targets[0]) {
		return task.RunLocally()
	}
	var localResult, none Result
	var localErr error
	for response := range router.hedger.Run(ctx, targets, router.ReadyAt, func(index int, responses chan<- rpc.Response) {
		if !router.isSelf(targets[index]) {
			router.session.StartCall(ctx, targets[index], task.Request, index, responses)
			return
		}
		go func() {
			response := rpc.Response{Index: index}
			localResult, response.Err = task.RunLocally()
			responses <- response
		}()
	}) {
		switch isLocal := router.isSelf(targets[response.Index]); {
		case isLocal && response.Err == nil:
			return localResult, nil
		case isLocal:
			localErr = response.Err
		case response.Err == nil:
			if result, err := task.DecodeResult(response.Data); err == nil {
				return result, nil
			}
		}
	}
	return none, cmp.Or(context.Cause(ctx), localErr)
}
