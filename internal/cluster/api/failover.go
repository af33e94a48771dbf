package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/hedge"
)

const (
	// readinessHedgeDelay is how long a collector of a list may take to report itself ready before the next is asked
	// too.
	readinessHedgeDelay = 200 * time.Millisecond
	readinessTimeout    = 2 * time.Second
)

// failoverList is the collectors that a Client may use.
type failoverList struct {
	members []Member               // without ids
	current atomic.Pointer[Member] // the one in use; nil before the first request and after a failure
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

// sendWithFailover calls send with one collector of c after another, until the result is not that collector's failure.
// Every route is idempotent.
func sendWithFailover[Result any](c *Client, request *http.Request,
	send func(*Client, *http.Request) (Result, error)) (result Result, err error) {
	if c.servers == nil {
		return send(c, request)
	}
	ctx := request.Context()
	var failures []error
	for candidates := slices.Clone(c.servers.members); len(candidates) > 0; {
		member := c.selectServer(ctx, candidates)
		attempt := request.Clone(ctx)
		attempt.URL.Host, attempt.Host = member.Address, member.Address
		if attempt.Body, err = request.GetBody(); err != nil {
			return result, err
		}
		next, err := send(c.ForMember(member), attempt)
		if !isCollectorFailure(err) || ctx.Err() != nil {
			return next, err
		}
		if errors.Is(err, errNotReady) {
			result = next
		}
		c.servers.current.Store(nil)
		failures = append(failures, err)
		candidates = slices.DeleteFunc(candidates, func(other Member) bool { return other == member })
	}
	return result, errors.Join(failures...)
}

// isCollectorFailure reports whether another collector may not return err.
func isCollectorFailure(err error) bool {
	status := GetStatusCode(err)
	return err != nil && (status == 0 || status >= http.StatusInternalServerError)
}

// selectServer returns the collector in use, or else the first of candidates that is ready, or else one that responds.
func (c *Client) selectServer(ctx context.Context, candidates []Member) Member {
	if current := c.servers.current.Load(); current != nil && slices.Contains(candidates, *current) {
		return *current
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	selected := candidates[0]
	for result := range hedge.Run(ctx, candidates, 1, readinessHedgeDelay, func(member Member) (any, error) {
		return nil, c.ForMember(member).CheckReady(ctx)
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
