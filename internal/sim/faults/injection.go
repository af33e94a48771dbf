package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/sim/faults/history"
)

// detectionDelay is how long a partition, a pause or a disk fault still counts after it is undone. It
// allows for one probe that times out and for the next one.
const detectionDelay = 1500 * time.Millisecond

// partialFailureExtension lengthens a fault that leaves its collector responding, so that it outlasts the 2 s for
// which a query waits for the catalog.
const partialFailureExtension = 3 * time.Second

// injection is one fault in progress.
type injection struct {
	*testCluster
	ctx      context.Context
	random   *rand.Rand
	duration time.Duration
	event    history.Fault
	locks    []*sync.Mutex
}

func (s *testCluster) injectFault(ctx context.Context, next step, random *rand.Rand) error {
	if !wait.Sleep(ctx, next.start) {
		return nil
	}
	i := &injection{testCluster: s, ctx: ctx, random: random, duration: next.duration}
	i.event.Kind = next.kind.name
	i.event.Interval.Start = history.Now()
	defer i.finishEvent()
	if err := next.kind.inject(i); err != nil {
		return fmt.Errorf("fault %s: %w", next.kind.name, err)
	}
	return nil
}

// finishEvent records the fault so far and releases its machines.
func (i *injection) finishEvent() {
	i.event.Interval.End = max(i.event.Interval.End, history.Now())
	i.Recorder.Record(history.History{Faults: []history.Fault{i.event}})
	for _, lock := range i.locks {
		lock.Unlock()
	}
	i.event, i.locks = history.Fault{Kind: i.event.Kind}, nil
}

// acquireMachine waits until no other fault controls a machine. The fault starts then.
func (i *injection) acquireMachine(lock *sync.Mutex) {
	lock.Lock()
	i.locks = append(i.locks, lock)
	i.event.Interval.Start = history.Now()
}

// impairCollectors acquires those of candidates that are still members, and records them as impaired.
func (i *injection) impairCollectors(candidates ...*collector) (acquired []*collector) {
	for _, c := range i.collectors { // one order for all faults prevents a deadlock
		if slices.Contains(candidates, c) {
			i.acquireMachine(&c.mutex)
			if c.process != nil {
				acquired = append(acquired, c)
			} else {
				c.mutex.Unlock()
				i.locks = i.locks[:len(i.locks)-1]
			}
		}
	}
	i.event.Collectors = listAddresses(acquired)
	return acquired
}

func (i *injection) shuffleMembers() []*collector {
	members := i.listMembers()
	i.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	return members
}

// impairFirst impairs the first of candidates that is still a member. At most one collector ever leaves.
func (i *injection) impairFirst(candidates []*collector) *collector {
	if acquired := i.impairCollectors(candidates[0]); len(acquired) > 0 {
		return acquired[0]
	}
	return i.impairFirst(candidates[1:])
}

func (i *injection) impairAny() *collector { return i.impairFirst(i.shuffleMembers()) }

func (i *injection) impairZone() []*collector {
	zone := i.random.IntN(i.schedule.ZoneCount)
	return i.impairCollectors(slices.DeleteFunc(i.listMembers(), func(c *collector) bool { return c.index%i.schedule.ZoneCount != zone })...)
}

// impairLeader impairs the catalog's leader, or any collector if there is none.
func (i *injection) impairLeader() *collector { return i.impairFirst(i.listLeaderFirst()) }

func (i *injection) impairFollower() *collector { return i.impairFirst(i.listLeaderFirst()[1:]) }

// listLeaderFirst returns the members in random order, after the catalog's leader if there is one.
func (i *injection) listLeaderFirst() []*collector {
	ctx, cancel := context.WithTimeout(i.ctx, time.Second)
	defer cancel()
	members := i.shuffleMembers()
	status, _ := i.user.GetClient(members[0].address.String()).GetStatus(ctx, time.Time{}, time.Time{})
	if index := slices.IndexFunc(status.Collectors, func(c api.CollectorStatus) bool { return c.Leader && !c.IsTiebreaker }); index >= 0 {
		leader := i.collectors[slices.Index(i.Collectors, status.Collectors[index].Address)]
		members = slices.Insert(slices.DeleteFunc(members, func(c *collector) bool { return c == leader }), 0, leader)
	}
	return members
}

// impairHosts acquires hosts, which are in the order of the site, and records them as impaired.
func (i *injection) impairHosts(hosts ...*host) []*host {
	for _, h := range hosts {
		i.acquireMachine(&h.mutex)
		i.event.Hosts = append(i.event.Hosts, h.Name)
	}
	return hosts
}

func (i *injection) impairAnyHost() *host {
	return i.impairHosts(i.hosts[i.random.IntN(len(i.hosts))])[0]
}

func (i *injection) waitFor(duration time.Duration) { wait.Sleep(i.ctx, duration) }
