package main

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sony/gobreaker/v2"
)

const (
	moveTimeout = 100 * time.Millisecond
	// The breaker opens for breakerOpenTime after breakerFailureCount calls without a reply in one breakerInterval.
	breakerFailureCount = 3
	breakerInterval     = 500 * time.Millisecond
	breakerOpenTime     = 120 * time.Millisecond
)

var errNoReply = errors.New("the call ended without a reply")

// pointDriver calls one field controller through a circuit breaker.
type pointDriver struct {
	name    string
	field   *client
	breaker *gobreaker.CircuitBreaker[result]

	// Ground truth: the ids of the latest calls without a reply, now and when the breaker last opened.
	mutex                         sync.Mutex
	recentFailures, openingCauses []string
}

func newPointDriver(p *process, side, address string) *pointDriver {
	d := &pointDriver{name: "driver-" + side}
	d.field = p.newClient(d.name, "field-"+side, address, moveTimeout)
	d.breaker = gobreaker.NewCircuitBreaker[result](gobreaker.Settings{
		Interval: breakerInterval, Timeout: breakerOpenTime,
		ReadyToTrip:   func(counts gobreaker.Counts) bool { return counts.TotalFailures >= breakerFailureCount },
		OnStateChange: func(_ string, _, state gobreaker.State) { d.recordState(state) },
	})
	return d
}

func (d *pointDriver) handleThrow(a *activation) result {
	reply, err := d.breaker.Execute(func() (result, error) {
		reply := a.callRemote(d.field, movePoint, fields{"point": a.fields["route"] % motorCount})
		if reply.replyType == "" {
			d.recordFailure(reply.messageID)
			return reply, errNoReply
		}
		return reply, nil
	})
	switch {
	case reply.isFailure():
		return reply.propagateAs("ThrowFailed")
	case err != nil:
		return result{replyType: "BreakerOpen", reason: reasonBreakerOpen, link: d.getOpeningLink()}
	default:
		return result{replyType: "Thrown"}
	}
}

func (d *pointDriver) recordFailure(messageID string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recentFailures = append(d.recentFailures, messageID)
	d.recentFailures = d.recentFailures[max(0, len(d.recentFailures)-breakerFailureCount):]
}

func (d *pointDriver) recordState(state gobreaker.State) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state == gobreaker.StateOpen {
		d.openingCauses = slices.Clone(d.recentFailures)
	}
}

func (d *pointDriver) getOpeningLink() *link {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &link{"breaker", d.openingCauses}
}
