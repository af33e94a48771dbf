package faults

import (
	"context"
	"errors"
	"math"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/testbed"
)

// crashCollectors kills collectors, calls changeDisk on each unless it is nil, and restarts them after
// the duration. Half of the crashes are silent like that of a machine: nothing responds or resets.
func (i *injection) crashCollectors(changeDisk func(*collector) error, collectors ...*collector) (err error) {
	i.event.Crash = true
	isSilent := i.random.IntN(2) == 0
	for _, c := range collectors {
		c.process.Pause()
	}
	if isSilent {
		i.waitFor(i.duration)
	}
	for _, c := range collectors {
		c.killProcess()
		if changeDisk != nil {
			err = errors.Join(err, changeDisk(c))
		}
	}
	if !isSilent {
		i.waitFor(i.duration)
	}
	return errors.Join(err, startCollectors(i.ctx, collectors...))
}

func (i *injection) killCollector() error { return i.crashCollectors(nil, i.impairAny()) }

func (i *injection) killLeader() error { return i.crashCollectors(nil, i.impairLeader()) }

// killMajority leaves one collector, so the catalog has no majority whichever ones vote.
func (i *injection) killMajority() error {
	return i.crashCollectors(nil, i.impairCollectors(i.shuffleMembers()[1:]...)...)
}

func (i *injection) destroyCollector() error {
	c := i.impairAny()
	c.isMember.Store(false)
	c.process.Pause()
	if i.random.IntN(2) == 0 {
		c.killProcess()
	}
	i.event.Crash, i.event.Interval.End = true, math.MaxInt64
	if !i.schedule.Imports {
		i.user.WaitForCopies(i.ctx, listAddresses(i.listMembers()), i.event.Interval.Start)
		i.event.RepairedAt = history.Now()
	}
	c.killProcess()
	return nil
}

// destroyZone replaces every machine of one of two zones, once the others have continued without them.
func (i *injection) destroyZone() error {
	i.duration += 2 * partialFailureExtension
	return i.crashCollectors((*collector).eraseDisk, i.impairZone()...)
}

func (i *injection) pauseCollector() error { return i.pauseProcess(i.impairAny()) }

func (i *injection) pauseLeader() error { return i.pauseProcess(i.impairLeader()) }

func (i *injection) pauseProcess(c *collector) error {
	c.process.Pause()
	i.waitFor(i.duration)
	c.process.Resume()
	return i.waitForRecovery(c)
}

// waitForRecovery ends a fault that collectors have survived without a restart.
func (i *injection) waitForRecovery(collectors ...*collector) error {
	i.waitFor(detectionDelay)
	return waitAllReady(i.ctx, collectors)
}

// restartSequentially records one fault for each collector, since only one is impaired at a time.
func (i *injection) restartSequentially() error {
	for index, member := range i.shuffleMembers() {
		if index > 0 {
			i.finishEvent()
		}
		if err := i.restartCollectors(i.impairCollectors(member)); err != nil {
			return err
		}
	}
	return nil
}

func (i *injection) restartAll() error {
	return i.restartCollectors(i.impairCollectors(i.collectors...))
}

func (i *injection) restartCollectors(collectors []*collector) error {
	for _, c := range collectors {
		c.stopProcess()
	}
	return startCollectors(i.ctx, collectors...)
}

func (i *injection) addCollector() error {
	spare := i.collectors[len(i.collectors)-1]
	i.acquireMachine(&spare.mutex)
	return startCollectors(i.ctx, spare)
}

func (i *injection) decommissionCollector() error {
	c := i.impairAny()
	c.isMember.Store(false)
	i.event.Interval.End = math.MaxInt64
	err := testbed.WaitUntil(i.ctx, func(ctx context.Context) error {
		if c.process.CheckRunning() != nil { // an earlier attempt succeeded, and its response was lost
			return nil
		}
		client := i.user.GetClient(i.drawAddress())
		_, err := client.Decommission(ctx, api.DecommissionRequest{Collector: c.address.String()},
			func(api.CollectorStatus) {})
		return err
	})
	ctx, cancel := context.WithTimeout(i.ctx, testbed.WaitTimeout/2)
	defer cancel()
	c.endProcess(func(process *testbed.Process) error { return process.Wait(ctx) })
	return err
}
