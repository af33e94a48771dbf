package faults

import (
	"errors"
	"time"

	"kilntrace/internal/sim/faults/disk"
	"kilntrace/internal/sim/faults/history"
)

func (i *injection) dropUnsyncedWrites(c *collector) error { return c.disk.LosePower(i.random) }

func (i *injection) cutPower() error { return i.crashCollectors(i.dropUnsyncedWrites, i.impairAny()) }

// cutPowerOfAll first slows the disks, so that the power fails while writes wait for their fsync.
func (i *injection) cutPowerOfAll() error {
	collectors := i.impairCollectors(i.collectors...)
	for _, c := range collectors {
		c.disk.SetSyncDelay(drawDuration(i.random, 0, 200*time.Millisecond))
	}
	i.waitFor(400 * time.Millisecond)
	return i.crashCollectors(func(c *collector) error {
		c.disk.SetSyncDelay(0)
		return i.dropUnsyncedWrites(c)
	}, collectors...)
}

// fillDisks fills one disk, or in one case of three all disks but one.
func (i *injection) fillDisks() error {
	members := i.shuffleMembers()[1:]
	if i.random.IntN(3) > 0 {
		members = members[:1]
	}
	members = i.impairCollectors(members...)
	for _, c := range members {
		c.disk.SetFull(true)
	}
	i.waitFor(i.duration)
	for _, c := range members {
		c.disk.SetFull(false)
	}
	return i.waitForRecovery(members...)
}

func (i *injection) slowDisk() error {
	c := i.impairAny()
	c.disk.SetSyncDelay(drawDuration(i.random, 100*time.Millisecond, detectionDelay))
	i.waitFor(i.duration)
	c.disk.SetSyncDelay(0)
	return i.waitForRecovery(c)
}

func (i *injection) failDisk() error { return i.impairDisk((*disk.Disk).SetFailed) }

func (i *injection) hangDisk() error { return i.impairDisk((*disk.Disk).SetHung) }

// impairDisk sets a state of one disk, which in half of the cases is the leader's.
func (i *injection) impairDisk(setState func(*disk.Disk, bool)) error {
	c := []func() *collector{i.impairAny, i.impairLeader}[i.random.IntN(2)]()
	setState(c.disk, true)
	i.waitFor(i.duration + partialFailureExtension)
	setState(c.disk, false)
	return i.waitForRecovery(c)
}

// flipBits damages every file of a running collector, which in half of the cases then restarts.
func (i *injection) flipBits() error {
	c := i.impairAny()
	if err := c.disk.FlipBits(i.random, 1+i.random.IntN(20)); err != nil {
		return err
	}
	if i.random.IntN(2) == 0 {
		return i.crashCollectors(nil, c)
	}
	i.user.WaitForCopies(i.ctx, listAddresses(i.listMembers()), i.user.Span.End)
	return nil
}

// damageDerivedFiles deletes or corrupts the derived files of every running collector, which impairs none of them. It
// then restarts them in turn, so that no cache hides the damage.
func (i *injection) damageDerivedFiles() error {
	for _, c := range i.listMembers() {
		if err := c.disk.DamageFiles(i.random, "derived"); err != nil {
			return err
		}
	}
	i.waitFor(i.duration)
	i.finishEvent()
	return i.restartSequentially()
}

func (c *collector) eraseDisk() error { return c.disk.Restore(nil) }

func (i *injection) eraseDisk() error {
	return i.crashCollectors((*collector).eraseDisk, i.impairAny())
}

// restoreOldDisk returns a collector to its disk from before any agent registered, or of a second earlier.
func (i *injection) restoreOldDisk() (err error) {
	c := i.impairAny()
	snapshot := c.firstSnapshot
	if i.random.IntN(2) == 0 {
		snapshot, err = c.disk.TakeSnapshot()
		i.waitFor(time.Second)
		i.event.Interval.Start = history.Now()
	}
	return errors.Join(err, i.crashCollectors(func(c *collector) error { return c.disk.Restore(snapshot) }, c))
}

// eraseIsolatedDisk destroys whatever a collector stored while agents, but no other collector, reached it.
func (i *injection) eraseIsolatedDisk() error {
	c := i.impairAny()
	err := i.cutLinks(listBothDirections([]*collector{c}, i.collectors), anyPort, func() {
		i.waitFor(max(i.duration, time.Second))
		c.killProcess()
	})
	return errors.Join(err, c.disk.Restore(nil), startCollectors(i.ctx, c), i.waitForRecovery(c))
}
