package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// Every collector gives the same answer, so one that is slow or overloaded offers its small queries to a peer. The
// peer accepts only if it is much faster and has spare capacity, so a cluster that is slow everywhere duplicates nothing.

// forwardService changes with its encoding, so that collectors of two releases never misread each other.
const forwardService = "explain-v1"

const (
	// forwardDelay is how long a small query runs on one collector before a second starts it.
	forwardDelay = 80 * time.Millisecond
	// forwardTimeout bounds the wait for a peer, which may have stopped, after this collector has refused the query.
	forwardTimeout = 2 * time.Second
	// declinePause is how long a collector forwards nothing after a peer has declined a query.
	declinePause = 100 * time.Millisecond
	// minSpeedup is the factor by which a peer's recent queries must be faster than the offered one.
	minSpeedup = 2
)

var (
	errDeclined = api.Errorf(http.StatusTooManyRequests, "the collector would not answer the query sooner")
	errNotSmall = errors.New("the forwarded query is not small")
)

// forwardRequest is a request of forwardService, in JSON. The response is a result of api.EncodeForRelay.
type forwardRequest struct {
	Query        trace.Query
	ModelVersion string
	Latency      time.Duration // the least that the query takes on the sender
}

// isWorthForwarding reports whether request is probably small, and neither waits for agents nor for the owners' passes.
func (e *execution) isWorthForwarding() bool {
	request := e.request
	isSelective := request.Failures || request.Type != "" || len(request.Fields) > 0
	isSmall := request.Trace != "" || isSelective && api.MeasureRange(request.Range()) <= time.Duration(timeline.SlotLength)
	return isSmall && time.Since(time.Unix(0, e.start)).Abs() > 2*maxFlushWait
}

// answerAnywhere returns the first result of this collector or a peer. The peer starts first while this collector's
// queries are slow, and otherwise after forwardDelay or a refusal.
func (e *execution) answerAnywhere(ctx context.Context) (api.Response, error) {
	self := e.node.Self()
	peers := slices.DeleteFunc(e.node.LiveMembers(), func(member api.Member) bool {
		return member.ID == self.ID || e.node.Endpoint().IsSuspect(member)
	})
	if len(peers) == 0 || !e.isWorthForwarding() {
		return e.answerLocally(ctx)
	}
	targets := []api.Member{self, peers[rand.IntN(len(peers))]}
	latency := max(e.admission.smallLatency.getMedian(), forwardDelay)
	if latency > forwardDelay {
		slices.Reverse(targets)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var localErr error
	for result := range hedge.Run(ctx, targets, 1, forwardDelay, func(target api.Member) (api.Response, error) {
		if target == self {
			return e.answerLocally(ctx)
		}
		return e.forwardQuery(ctx, target, latency)
	}) {
		_, isRefusal := errors.AsType[*query.Refusal](result.Err)
		switch {
		case result.Target == self && !isRefusal:
			return result.Value, result.Err
		case result.Target == self:
			localErr = result.Err
		case result.Err == nil:
			e.metrics.forwarded.Inc()
			return result.Value, nil
		}
	}
	return api.Response{}, cmp.Or(localErr, context.Cause(ctx))
}

// forwardQuery returns the answer of target, which stops working on it when ctx ends.
func (e *execution) forwardQuery(ctx context.Context, target api.Member, latency time.Duration) (api.Response, error) {
	if declinedAt := e.declinedAt.Load(); declinedAt != nil && time.Since(*declinedAt) < declinePause {
		return api.Response{}, errDeclined
	}
	request, err := json.Marshal(forwardRequest{e.request, e.modelVersion, latency})
	if err != nil {
		return api.Response{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	data, err := e.node.Endpoint().NewSession(ctx, forwardService, nil).Call(ctx, target, request)
	if api.GetStatusCode(err) == http.StatusTooManyRequests {
		e.declinedAt.Store(new(time.Now()))
	}
	return api.ParseRelayed(data), err
}

// serveForwarded returns an error for every query that the sender may answer better.
func (c *Coordinator) serveForwarded(ctx context.Context, data []byte) ([]byte, error) {
	var request forwardRequest
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	if minSpeedup*c.admission.smallLatency.getMedian() > request.Latency ||
		!c.admission.gates[smallClass].hasSpareCapacity() {
		return nil, errDeclined
	}
	e, err := c.newExecution(request.Query, request.ModelVersion)
	if err != nil {
		return nil, err
	}
	e.isForwarded = true
	ctx, cancel := c.limitQuery(ctx)
	defer cancel()
	response, err := e.answerLocally(ctx)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(response.Answer.Missing, isUnavailable) {
		return nil, errDeclined
	}
	return api.EncodeForRelay(response.Answer)
}

func isUnavailable(missing trace.Missing) bool { return missing.Reason == string(timeline.Unavailable) }
