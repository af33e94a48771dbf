package faults

import (
	"errors"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/faults/history"
)

// expireData holds the middle of the captures, and restarts the collectors with a retention that all data has outlived.
// One of them loses power while they delete.
func (i *injection) expireData() error {
	addresses := listAddresses(i.listMembers())
	deletion := history.Deletion{Start: history.Now(), Reason: timeline.Expired, Held: i.user.Span.Widen(-int64(time.Second))}
	if _, err := i.user.CreateHold(i.ctx, addresses, deletion.Held); err != nil {
		return err
	}
	i.collectorArgs = []string{"--retention", "2s"}
	if err := i.restartSequentially(); err != nil {
		return err
	}
	i.finishEvent()
	if err := i.cutPower(); err != nil {
		return err
	}
	i.user.WaitForExpiry(i.ctx, addresses[0], deletion.Held)
	return i.auditDeletion(deletion, addresses)
}

// removeEpoch removes an epoch while one collector is cut off, and reads that one first.
func (i *injection) removeEpoch() (err error) {
	deletion := history.Deletion{Start: history.Now(), Reason: timeline.NotCaptured, Host: i.hosts[i.random.IntN(len(i.hosts))].Name}
	c := i.impairAny()
	others := listAddresses(slices.DeleteFunc(i.listMembers(), func(other *collector) bool { return other == c }))
	cutErr := i.cutLinks(listBothDirections([]*collector{c}, i.collectors), anyPort, func() {
		deletion.Epoch, err = i.user.RemoveFirstEpoch(i.ctx, others, deletion.Host)
	})
	if err := errors.Join(err, cutErr, i.waitForRecovery(c)); err != nil {
		return err
	}
	return i.auditDeletion(deletion, slices.Insert(others, 0, c.address.String()))
}

// auditDeletion reads every collector back, and repeats the final queries, whose results the collectors have cached.
func (i *injection) auditDeletion(deletion history.Deletion, addresses []string) error {
	return i.user.AuditDeletion(i.ctx, newRandom(i.schedule.Seed, queryStream), addresses, finalQueryCount, deletion)
}
