// Package adoption tests what a new site gets from a model that lacks a part of its application. Each test runs handlers in
// simulated time, once for the spans of a profile and once for the captures.
package adoption

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"kilntrace/internal/model/deployment"
)

const (
	startTime     = 1_800_000_000 * time.Second
	localTransit  = 10 * time.Microsecond
	remoteTransit = 50 * time.Microsecond
	// stackDelay is the time between an application and its tap.
	stackDelay = 20 * time.Microsecond

	statusOK          = 200
	statusConflict    = 409
	statusServerError = 500
	statusBadGateway  = 502
)

// handler executes an activation, and returns the status of its reply.
type handler func(*activation) int

// activation is a call with its handling. It is the ground truth.
type activation struct {
	*execution
	name                string // of the call
	route               int    // distinct for each request
	caller, component   *deployment.Component
	calls               []*activation
	sendTime, replyTime time.Duration
	now                 time.Duration
	status              int
}

// execution is one run of an application.
type execution struct {
	site     *deployment.Deployment
	handlers map[string]handler // by class
	random   *rand.Rand
	requests []*activation
}

// sendRequests sends SetRoute from the first component to its peers, at exponential intervals of the given mean.
func (e *execution) sendRequests(meanInterval, length time.Duration) {
	client := &e.site.Components[0]
	for at := time.Second; at < time.Second+length; at += time.Duration(e.random.ExpFloat64() * float64(meanInterval)) {
		root := &activation{execution: e, route: len(e.requests), component: client, now: startTime + at}
		root.sendCall(client.Peers[e.random.IntN(len(client.Peers))], "SetRoute")
		e.requests = append(e.requests, root.calls[0])
	}
}

// spendTime advances the activation by a log-normal delay with the given median.
func (a *activation) spendTime(median time.Duration) {
	a.now += time.Duration(float64(median) * math.Exp(0.25*a.random.NormFloat64()))
}

func (a *activation) isHidden() bool { return a.caller.Host == a.component.Host }

func (a *activation) getTransit() time.Duration {
	if a.isHidden() {
		return localTransit
	}
	return remoteTransit + 2*stackDelay
}

// sendCall executes a call to the named component, and returns its status.
func (a *activation) sendCall(receiver, name string) int {
	index, _ := a.site.FindComponent(receiver)
	call := &activation{execution: a.execution, name: name, route: a.route, caller: a.component, component: &a.site.Components[index]}
	a.spendTime(100 * time.Microsecond)
	call.sendTime, call.now = a.now, a.now+call.getTransit()
	call.status = a.handlers[call.component.Class](call)
	call.spendTime(100 * time.Microsecond)
	call.replyTime = call.now
	a.now, a.calls = call.now+call.getTransit(), append(a.calls, call)
	return call.status
}

// callPeer is sendCall to the first peer of class.
func (a *activation) callPeer(class, name string) int {
	for _, peer := range a.component.Peers {
		if index, _ := a.site.FindComponent(peer); a.site.Components[index].Class == class {
			return a.sendCall(peer, name)
		}
	}
	panic(a.component.Name + " has no peer of class " + class)
}

// findOrigin returns the activation in which the failure of a originates, or nil.
func (a *activation) findOrigin() *activation {
	if a.status == statusOK {
		return nil
	}
	if len(a.calls) > 0 {
		return cmp.Or(a.calls[len(a.calls)-1].findOrigin(), a)
	}
	return a
}

// visitActivations calls visit with a and its descendants.
func (a *activation) visitActivations(visit func(*activation)) {
	visit(a)
	for _, call := range a.calls {
		call.visitActivations(visit)
	}
}

// newLeaf returns a handler that takes about duration, and fails with status for one call in period.
func newLeaf(duration time.Duration, period, status int) handler {
	return func(a *activation) int {
		if a.spendTime(duration); period > 0 && a.random.IntN(period) == 0 {
			return status
		}
		return statusOK
	}
}

// forwardCall is the handler of a proxy.
func forwardCall(a *activation) int {
	return a.sendCall(a.component.Peers[a.random.IntN(len(a.component.Peers))], a.name)
}
