package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/hostlog"
	"kilntrace/internal/sim/simulate"
)

const pollInterval = 500 * time.Millisecond

// failurePool holds the failures that clients have received, and that no query has selected yet.
type failurePool struct {
	firstTime int64
	// newest passes a failure that has just happened to a waiting probe, instead of the pool.
	newest chan *simulate.Step

	mutex            sync.Mutex
	recent, eligible []*simulate.Step
}

func newFailurePool(firstTime int64) *failurePool {
	return &failurePool{firstTime: firstTime, newest: make(chan *simulate.Step)}
}

// startPolling polls every host that clients send requests to.
func (p *failurePool) startPolling(ctx context.Context, group *sync.WaitGroup, logs *hostlog.Client, system *app.System) {
	hosts := map[int]bool{}
	for _, source := range system.Sources {
		for _, peer := range system.Components[source.Component].Peers {
			hosts[system.Components[peer].Host] = true
			if failover := system.GetFailover(peer); failover != nil {
				hosts[failover.StandbyHost] = true
			}
		}
	}
	for host := range hosts {
		group.Go(func() {
			for knownCount, delay := 0, rand.N(pollInterval); wait.Sleep(ctx, delay); delay = pollInterval {
				failures, _ := logs.ListRefusals(ctx, host, knownCount) // the next poll covers a failed one
				knownCount += len(failures)
				p.addFailures(failures)
			}
		})
	}
}

func (p *failurePool) addFailures(failures []*simulate.Step) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, failure := range slices.Backward(failures) {
		if !failure.IsObserved() || failure.SendTime < p.firstTime {
			continue
		}
		select {
		case p.newest <- failure:
		default:
			p.recent = append(p.recent, failure)
		}
	}
}

// takeFailure removes and returns a random failure sent before endTime, or returns nil.
func (p *failurePool) takeFailure(endTime int64, random *rand.Rand) *simulate.Step {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.recent) > 0 && p.recent[0].SendTime < endTime {
		p.eligible = append(p.eligible, p.recent[0])
		p.recent = p.recent[1:]
	}
	if len(p.eligible) == 0 {
		return nil
	}
	index := random.IntN(len(p.eligible))
	taken := p.eligible[index]
	p.eligible[index], p.eligible = p.eligible[0], p.eligible[1:]
	return taken
}
