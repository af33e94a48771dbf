package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/hedge"
)

const (
	// readinessHedgeDelay is how long a collector of a list may take to report itself ready before the next is asked
	// too.
	readinessHedgeDelay = 200 * time.Millisecond
	readinessTimeout    = 2 * time.Second
	// While a request has no response, its collector is checked at intervals that double between these bounds.
	minWatchInterval = 100 * time.Millisecond
	maxWatchInterval = 800 * time.Millisecond
)

// failoverList is the collectors that a Client may use.
type failoverList struct {
	members      []Member               // without ids
	current      atomic.Pointer[Member] // the one in use; nil before the first request and after a failure
	checkLatency hedge.Latency
}

// NewFailoverClient is NewClient for a list of collectors. Requests go to the first that is ready, and move to another
// when it fails.
func NewFailoverClient(addresses []string, identity *credentials.Identity) (*Client, error) {
	members, err := parseMembers(addresses, identity)
	if err != nil {
		return nil, err
	}
	client, err := NewClient(members[0].Address, identity)
	if err == nil && len(members) > 1 {
		client.servers = &failoverList{members: members}
	}
	return client, err
}

// parseMembers returns a Member without an id for each distinct address. There must be one.
func parseMembers(addresses []string, identity *credentials.Identity) (members []Member, err error) {
	for _, address := range addresses {
		if address, err = CheckAddress(address, identity); err != nil {
			return nil, err
		}
		if member := (Member{Address: address}); !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	if len(members) == 0 {
		return nil, input.Errorf("no collector address was given")
	}
	return members, nil
}

// errNotReady accompanies a refused answer of a collector that is not ready. Another may answer the query.
var errNotReady = errors.New("collector is not ready")

// attempt is the request of one sendWithFailover to one collector.
type attempt struct {
	member    Member
	cancel    context.CancelFunc
	ctx       context.Context
	isSuspect atomic.Bool
}

// sendWithFailover calls send with one collector of c after another, until the result is not that collector's failure.
// It does not wait for a collector that stops being ready, but takes its result if that comes first. Every route is
// idempotent.
func sendWithFailover[Result any](c *Client, request *http.Request,
	send func(*Client, *http.Request) (Result, error)) (best Result, _ error) {
	if c.servers == nil {
		return send(c, request)
	}
	ctx := request.Context()
	attempts := c.listAttempts(ctx)
	sendAttempt := func(next *attempt) (result Result, err error) {
		copied := request.Clone(next.ctx)
		copied.URL.Host, copied.Host = next.member.Address, next.member.Address
		if copied.Body, err = request.GetBody(); err != nil {
			return result, err
		}
		defer c.watchReadiness(next)()
		return send(c.ForMember(next.member), copied)
	}
	var winner *attempt // its response body may still be unread
	defer func() {
		for _, next := range attempts {
			if next != winner {
				next.cancel()
			}
		}
	}()
	var failures []error
	isSuspect := func(next *attempt) bool { return next.isSuspect.Load() }
	for result := range hedge.RunWatched(ctx, attempts, isSuspect, sendAttempt) {
		if !isCollectorFailure(result.Err) {
			winner = result.Target
			c.servers.current.Store(&winner.member)
			return result.Value, result.Err
		}
		if errors.Is(result.Err, errNotReady) {
			best = result.Value
		}
		failures = append(failures, result.Err)
	}
	if ctx.Err() != nil {
		return *new(Result), context.Cause(ctx)
	}
	c.servers.current.Store(nil)
	return best, errors.Join(failures...)
}

// listAttempts returns an attempt for each collector, that of selectServer first.
func (c *Client) listAttempts(ctx context.Context) (attempts []*attempt) {
	members := c.servers.members
	first := slices.Index(members, c.selectServer(ctx))
	for _, member := range slices.Concat(members[first:], members[:first]) {
		next := &attempt{member: member}
		next.ctx, next.cancel = context.WithCancel(ctx)
		attempts = append(attempts, next)
	}
	return attempts
}

// watchReadiness marks watched as suspect once its collector fails a check, until the caller calls stop. A long query
// on a healthy collector is therefore never duplicated.
func (c *Client) watchReadiness(watched *attempt) (stop func()) {
	ctx, stop := context.WithCancel(watched.ctx)
	go func() {
		for interval := minWatchInterval; wait.Sleep(ctx, interval); interval = min(2*interval, maxWatchInterval) {
			// stop does not cancel a check, since that would close its connection.
			limited, cancel := context.WithTimeout(context.WithoutCancel(ctx),
				c.servers.checkLatency.GetDelay(readinessHedgeDelay))
			err := c.checkServer(limited, watched.member)
			cancel()
			if err != nil {
				watched.isSuspect.Store(true)
				return
			}
		}
	}()
	return stop
}

// checkServer is CheckReady of member, and measures its latency.
func (c *Client) checkServer(ctx context.Context, member Member) error {
	start := time.Now()
	err := c.ForMember(member).CheckReady(ctx)
	if err == nil {
		c.servers.checkLatency.Observe(time.Since(start))
	}
	return err
}

// isCollectorFailure reports whether another collector may not return err.
func isCollectorFailure(err error) bool {
	status := GetStatusCode(err)
	return err != nil && (status == 0 || status >= http.StatusInternalServerError)
}

// selectServer returns the collector in use, or else the first that is ready, or else one that responds.
func (c *Client) selectServer(ctx context.Context) Member {
	if current := c.servers.current.Load(); current != nil {
		return *current
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	selected := c.servers.members[0]
	for result := range hedge.Run(ctx, c.servers.members, 1, readinessHedgeDelay, func(member Member) (any, error) {
		return nil, c.checkServer(ctx, member)
	}) {
		if result.Err == nil || GetStatusCode(result.Err) != 0 {
			selected = result.Target
		}
		if result.Err == nil {
			break
		}
	}
	c.servers.current.Store(&selected)
	return selected
}
