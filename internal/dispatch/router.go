// Package dispatch runs small tasks on the collectors that hold their data.
//
// The tasks for one collector that arise at about the same time travel in one HTTP request. The response
// streams each result as it finishes, so a slow task delays no other, and carries heartbeats, so a dead
// collector is told apart from a busy one. Tasks must be pure functions, since one may run several times.
package dispatch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/api"
	"kilntrace/internal/hedge"
	"kilntrace/internal/placement"
)

const (
	// hedgeDelay is how long a responsive collector may take for a task before another starts it too. It is
	// long because a busy collector usually means a busy cluster, which duplicate work slows further.
	hedgeDelay = 3 * time.Second
	// suspectDuration is how long a collector is ranked last after a request to it failed.
	suspectDuration = 2 * time.Second
)

// Cluster is what a Dispatcher needs from its collector.
type Cluster interface {
	Self() api.Member
	PeerClient(member api.Member) *api.Client
}

// Dispatcher sends tasks to the Handler that every collector serves at one path.
type Dispatcher struct {
	cluster Cluster
	path    string

	suspectUntil sync.Map // from member id to time.Time
	// BatchCount counts the requests sent, and FailureCount those that failed or went silent.
	BatchCount, FailureCount atomic.Uint64
}

// NewDispatcher returns a Dispatcher for the Handler at path.
func NewDispatcher(cluster Cluster, path string) *Dispatcher {
	return &Dispatcher{cluster: cluster, path: path}
}

// listTargets returns the first of owners, then this collector, which can read any range.
func (d *Dispatcher) listTargets(owners []api.Member) []api.Member {
	ranked := placement.Defer(owners, d.isSuspect)
	targets := ranked[:min(len(ranked), placement.CopyCount)]
	if self := d.cluster.Self(); !slices.ContainsFunc(targets, func(target api.Member) bool { return target.ID == self.ID }) {
		targets = append(targets, self)
	}
	return targets
}

func (d *Dispatcher) isSuspect(member api.Member) bool {
	until, found := d.suspectUntil.Load(member.ID)
	return found && time.Now().Before(until.(time.Time))
}

// Router batches the tasks of one user request. It is safe for concurrent use.
type Router struct {
	*Dispatcher
	ctx          context.Context
	encodeHeader func() []byte

	mutex sync.Mutex
	open  map[string]*batch // by member id: the batch that still accepts tasks
}

// NewRouter returns a Router whose batches start with the result of encodeHeader. Its requests end when ctx does.
func (d *Dispatcher) NewRouter(ctx context.Context, encodeHeader func() []byte) *Router {
	return &Router{Dispatcher: d, ctx: ctx, encodeHeader: encodeHeader, open: map[string]*batch{}}
}

// Task is work that any collector can do.
type Task[Result any] struct {
	// Owners ranks the collectors by how cheaply they can.
	Owners []api.Member
	// Request is what a Handler needs to run the task, and DecodeResult decodes its response.
	Request      []byte
	DecodeResult func([]byte) (Result, error)
	// RunLocally runs the task in this process, without encoding.
	RunLocally func() (Result, error)
}

// Run returns the first result of task from any collector. It fails only if this collector fails too.
func Run[Result any](ctx context.Context, router *Router, task Task[Result]) (result Result, err error) {
	self, targets := router.cluster.Self(), router.listTargets(task.Owners)
	if targets[0].ID == self.ID {
		return task.RunLocally()
	}
	for attempt := range hedge.Run(ctx, targets, 1, hedgeDelay, func(target api.Member) (result Result, err error) {
		if target.ID == self.ID {
			return task.RunLocally()
		}
		response := <-router.enqueue(target, task.Request)
		if response.err != nil {
			return result, response.err
		}
		return task.DecodeResult(response.data)
	}) {
		if attempt.Err == nil {
			return attempt.Value, nil
		} else if attempt.Target.ID == self.ID {
			err = attempt.Err
		}
	}
	return result, cmp.Or(context.Cause(ctx), err)
}
