package faults

import (
	"errors"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
)

// overloadDuration at ten times the capacity is more work than fits in the promised 10 s.
const overloadDuration = 1500 * time.Millisecond

func (i *injection) drawAddress() string { return i.shuffleMembers()[0].address.String() }

func (i *injection) queryWindow(address string, window timeline.Range) {
	i.user.SendQuery(i.ctx, history.Query{
		Collector: address, Query: trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End)},
	})
}

func (i *injection) overloadCollector() error {
	i.waitFor(3 * time.Second) // until the window has been captured
	i.event.Overload = true
	i.event.Interval.Start = history.Now()
	i.user.Overload(i.ctx, i.drawAddress(), i.user.GetInnerWindow(time.Second), overloadDuration)
	return nil
}

func (i *injection) queryWholeDay() error {
	const halfDay = int64(12 * time.Hour)
	i.queryWindow(i.drawAddress(), timeline.Range{Start: i.user.Span.Start - halfDay, End: i.user.Span.Start + halfDay})
	return nil
}

// publishModel publishes the second model while a large query runs.
func (i *injection) publishModel() error {
	published := make(chan error)
	addresses := listAddresses(i.shuffleMembers())
	go func() { published <- i.user.PublishModel(i.ctx, fixture.SecondModelFile, addresses) }()
	i.queryWindow(addresses[0], i.user.GetInnerWindow(time.Second))
	err := <-published
	for _, address := range addresses { // no collector may use the first model from now on
		i.queryWindow(address, i.user.GetInnerWindow(time.Millisecond))
	}
	return err
}

// publishLaterModel publishes the second model for the second half of the captures, and queries both halves.
func (i *injection) publishLaterModel() error {
	addresses, from := listAddresses(i.shuffleMembers()), i.user.Span.Start+(i.user.Span.End-i.user.Span.Start)/2
	err := i.user.PublishModelFrom(i.ctx, fixture.SecondModelFile, addresses, from)
	for _, address := range addresses {
		for _, start := range []int64{from - 1, from} {
			i.queryWindow(address, timeline.Range{Start: start, End: start + int64(10*time.Millisecond)})
		}
	}
	return err
}

// delayCommand releases a hold through a follower whose packets to the leader are dropped, so that TCP delivers the
// proposal later. Meanwhile the hold is released through the others and created again. A copy of the release also
// reaches every collector at the end. The hold must stay.
func (i *injection) delayCommand() error {
	addresses := listAddresses(i.shuffleMembers())
	span := timeline.Range{Start: i.user.Span.Start - int64(2*time.Hour), End: i.user.Span.Start - int64(time.Hour)}
	id, err := i.user.CreateHold(i.ctx, addresses, span)
	if err != nil {
		return err
	}
	sendRelease, err := i.user.PrepareRelease(i.ctx, addresses, id)
	if err != nil {
		return err
	}
	members := i.listLeaderFirst()
	impaired := i.impairCollectors(members[:2]...)
	cutErr := i.cutLinks([]link{{members[1], members[0]}}, collectorPort, func() {
		sendRelease(members[1].address.String())
		others := listAddresses(append(members[2:], members[0]))
		if err = i.user.ReleaseHold(i.ctx, others, id); err == nil {
			id, err = i.user.CreateHold(i.ctx, others, span)
		}
	})
	if err := errors.Join(err, cutErr, i.waitForRecovery(impaired...)); err != nil {
		return err
	}
	i.Recorder.Record(history.History{Holds: []string{id}})
	for _, address := range addresses {
		sendRelease(address)
	}
	return nil
}

func (i *injection) sendBadInput() error { return i.user.SendBadRequests(i.ctx, i.drawAddress()) }
