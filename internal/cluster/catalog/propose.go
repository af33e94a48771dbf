package catalog

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

const (
	proposePath = PathPrefix + "propose"
	// MaxCommandSize is the size limit of an encoded command, in bytes.
	MaxCommandSize = 16 << 20
)

var errNoLeader = api.Errorf(http.StatusServiceUnavailable,
	"the catalog has no leader; a majority of its voters must be reachable")

type authorizerKey struct{}

// WithAuthorizer returns a context under which Propose calls authorize before each attempt, and returns its error.
func WithAuthorizer(ctx context.Context, authorize func() error) context.Context {
	return context.WithValue(ctx, authorizerKey{}, authorize)
}

// Propose commits command through the leader, retrying until ctx ends, and returns a local state
// that includes it.
func (c *Catalog) Propose(ctx context.Context, command Command) (*State, error) {
	if err := c.GetState().checkProtocol(command); err != nil {
		return nil, err
	}
	command.ClusterID = c.GetState().ClusterID
	for {
		if authorize, found := ctx.Value(authorizerKey{}).(func() error); found {
			if err := authorize(); err != nil {
				return nil, err
			}
		}
		index, err := c.submitCommand(ctx, command, true)
		if err == nil {
			return c.WaitForIndex(ctx, index)
		}
		if api.IsPermanent(err) {
			return nil, err
		}
		if !wait.Sleep(ctx, retryInterval) {
			return nil, api.Errorf(http.StatusServiceUnavailable, "change the catalog: %v", err)
		}
	}
}

// submitCommand makes one attempt to commit command, and returns its index.
func (c *Catalog) submitCommand(ctx context.Context, command Command, mayForward bool) (index uint64, err error) {
	data, err := json.Marshal(command)
	if err != nil {
		return 0, &input.Error{Err: err}
	}
	if len(data) > MaxCommandSize {
		return 0, input.Errorf("catalog entry of %d bytes exceeds the limit of %d", len(data), MaxCommandSize)
	}
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout+time.Duration(len(data))*rpcTimeoutPerByte)
	defer cancel()
	node := c.raft.Load()
	state := c.GetState()
	switch {
	case node == nil:
		return 0, errNoLeader
	case c.IsLeader() && command.Join != nil && slices.Contains(state.ListReplicas(), *command.Join):
		return state.Index, nil
	case c.IsLeader():
		if err := c.checkJoin(ctx, state, command); err != nil {
			return 0, err
		}
		future := node.Apply(data, rpcTimeout)
		if err := waitForFuture(ctx, future); err != nil {
			return 0, err
		}
		if command.Announce != nil {
			c.activateModel(ctx)
		}
		return future.Index(), c.checkDurable() // the only voter commits alone
	}
	address, id := node.LeaderWithID()
	if id == "" || !mayForward {
		return 0, errNoLeader
	}
	leader := c.getClient(api.Member{ID: string(id), Address: string(address)})
	err = leader.CallJSON(ctx, http.MethodPost, proposePath+"?forwarded", json.RawMessage(data), &index)
	return index, err
}

func waitForFuture(ctx context.Context, future interface{ Error() error }) error {
	result := make(chan error, 1)
	go func() { result <- future.Error() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Catalog) serveProposal(w http.ResponseWriter, r *http.Request) error {
	var command Command
	if err := api.ReadJSON(w, r, MaxCommandSize, &command); err != nil {
		return err
	}
	state := c.GetState()
	if command.ClusterID != "" && state.ClusterID != "" && command.ClusterID != state.ClusterID {
		return api.Errorf(http.StatusMisdirectedRequest, "%s belongs to cluster %s, not %s", c.self.Address,
			state.ClusterID, command.ClusterID)
	}
	if command.Join != nil && slices.Contains(state.Retired, command.Join.ID) {
		return api.Errorf(http.StatusGone, "collector %s was decommissioned", command.Join.ID)
	}
	index, err := c.submitCommand(r.Context(), command, !r.URL.Query().Has("forwarded"))
	if err == nil {
		api.WriteJSON(w, index)
	}
	return err
}
