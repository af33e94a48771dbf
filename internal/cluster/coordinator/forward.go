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
// peer accepts only if it is much faster and has spare capacity, so a cluster that is slow everywhere duplicates little.

// forwardService changes with its encoding, so that collectors of two releases never misread each other.
const forwardService = "explain-v1"

const (
	// forwardDelay is how long a small query runs on one collector before a second starts it.
	forwardDelay = 80 * time.Millisecond
	// forwardTimeout bounds the wait for a peer, which may have stopped, after this collector has refused the query.
	forwardTimeout = 2 * time.Second
	// declinePause is how long a collector forwards nothing after a peer has declined a query.
	declinePause = 30 * time.Millisecond
	// minSpeedup is the factor by which a peer's recent queries must be faster than the offered one.
	minSpeedup = 2
)

var (
	errDeclined    = api.Errorf(http.StatusTooManyRequests, "the collector would not answer the query sooner")
	errNoPeer      = errors.New("no peer is prompt, or the query has ended")
	errUnavailable = errors.New("the answer lacks a range that the sender may be able to read")
	errNotSmall    = errors.New("the forwarded query is not small")
)

// route is one way to an answer.
type route int

const (
	localRoute      route = iota
	firstOfferRoute       // to a peer, before this collector starts
	laterOfferRoute       // to peers, while this collector works or after it has refused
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
	e.ticket.mayReduce = !e.request.CauseOnly
	if !e.isWorthForwarding() {
		return e.answerLocally(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now()
	localEnd := make(chan struct{})
	routes := []route{localRoute, laterOfferRoute}
	if e.admission.smallLatency.getMedian() > forwardDelay {
		routes = []route{firstOfferRoute, localRoute, laterOfferRoute}
	}
	var localErr error
	for result := range hedge.Run(ctx, routes, 1, forwardDelay, func(next route) (api.Response, error) {
		switch next {
		case firstOfferRoute:
			return e.offerQuery(ctx, 0)
		case laterOfferRoute:
			return e.repeatOffers(ctx, start, localEnd)
		}
		defer close(localEnd)
		return e.answerLocally(ctx)
	}) {
		_, isRefusal := errors.AsType[*query.Refusal](result.Err)
		switch {
		case result.Target == localRoute && !isRefusal:
			return result.Value, result.Err
		case result.Target == localRoute:
			localErr = result.Err
		case result.Err == nil:
			e.metrics.forwarded.Inc()
			return result.Value, nil
		}
	}
	return api.Response{}, cmp.Or(localErr, context.Cause(ctx))
}

// repeatOffers offers the query at doubling intervals while peers decline it, since a local stall becomes more
// probable. It makes a last offer once localEnd is closed.
func (e *execution) repeatOffers(ctx context.Context, start time.Time, localEnd <-chan struct{}) (api.Response, error) {
	for delay := time.Duration(0); ; delay = max(2*delay, forwardDelay/2) {
		select {
		case <-localEnd:
			return e.offerQuery(ctx, queryTimeout)
		case <-ctx.Done():
			return api.Response{}, context.Cause(ctx)
		case <-time.After(delay):
		}
		response, err := e.offerQuery(ctx, time.Since(start))
		if !isDeclined(err) {
			return response, err
		}
	}
}

func isDeclined(err error) bool { return api.GetStatusCode(err) == http.StatusTooManyRequests }

// offerQuery returns the answer of a random peer, which stops working on it when ctx ends. The query takes at least
// latency on this collector.
func (e *execution) offerQuery(ctx context.Context, latency time.Duration) (api.Response, error) {
	peers := e.listResponsivePeers()
	if len(peers) == 0 || ctx.Err() != nil {
		return api.Response{}, errNoPeer
	}
	target := peers[rand.IntN(len(peers))]
	latency = max(latency, e.admission.smallLatency.getMedian())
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
	if isDeclined(err) {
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
	if minSpeedup*c.admission.smallLatency.getMedian() > min(request.Latency, forwardTimeout) ||
		!c.admission.hasSpareCapacity() {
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
		return nil, errUnavailable
	}
	return api.EncodeForRelay(response.Answer)
}

func isUnavailable(missing trace.Missing) bool { return missing.Reason == string(timeline.Unavailable) }

// listResponsivePeers returns the other collectors that may answer queries and are not suspect.
func (c *Coordinator) listResponsivePeers() []api.Member {
	return slices.DeleteFunc(c.node.LiveMembers(), func(member api.Member) bool {
		return member.ID == c.node.Self().ID || c.node.Endpoint().IsSuspect(member)
	})
}
