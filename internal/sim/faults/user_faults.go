package faults

import (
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

func (i *injection) sendBadInput() error { return i.user.SendBadRequests(i.ctx, i.drawAddress()) }
