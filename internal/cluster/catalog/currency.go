package catalog

import (
	"context"
	"net/http"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

// Sync returns a state that includes every change committed before the call.
//
// A committed entry is in the logs of a majority of voters. If no log of some majority extends past
// the local state, that state is therefore current. This takes one round trip and no leader, so
// queries continue during an election.
func (c *Catalog) Sync(ctx context.Context) (*State, error) {
	state, _, err := c.confirmState(ctx)
	return state, err
}

// confirmState implements Sync, and also returns the highest term of the voters that responded.
func (c *Catalog) confirmState(ctx context.Context) (*State, uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan probeResult)
	polled, lastIndexes, term := map[string]bool{}, map[string]uint64{}, uint64(0)
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	for {
		state, voters, confirmedCount := c.GetState(), c.listVoters(), 0
		for _, voter := range voters {
			if !polled[voter.ID] {
				polled[voter.ID] = true
				go c.pollVoter(ctx, voter, results)
			}
			if lastIndex, found := lastIndexes[voter.ID]; found && lastIndex <= state.Index {
				confirmedCount++
			}
		}
		if confirmedCount >= countMajority(voters) {
			return state, term, nil
		}
		select {
		case result := <-results:
			c.learnCommit(result.Committed)
			if result.Position.isBefore(result.Floor.Position) {
				result.Position = result.Floor.Position
			}
			if earlier, found := lastIndexes[result.NodeID]; !found || result.Position.Index < earlier {
				lastIndexes[result.NodeID] = result.Position.Index
			}
			term = max(term, result.Term)
		case <-ticker.C:
		case <-ctx.Done():
			return nil, 0, api.Errorf(http.StatusServiceUnavailable,
				"the catalog is not known to be current: %d of %d voters confirmed it, and a majority is required", confirmedCount, len(voters))
		}
	}
}

// pollVoter sends the results of a voter whose guard has a floor, until ctx ends.
func (c *Catalog) pollVoter(ctx context.Context, voter api.Member, results chan<- probeResult) {
	for delay := pollInterval; ; delay = min(2*delay, retryInterval) {
		// Cancelling the requests to the slower voters would close their connections on every call.
		if result, err := c.probe(c.lifetime, voter, ""); err == nil && result.Floor != nil {
			select {
			case results <- result:
			case <-ctx.Done():
			}
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
	}
}

// learnCommit applies the local log up to a position that another replica knows to be committed,
// without waiting for Raft's next message. Logs that share a position are equal up to it.
func (c *Catalog) learnCommit(committed logPosition) {
	if committed.Index <= c.log.getLastPosition().Index && c.log.getPosition(committed.Index) == committed {
		c.machine.advance(committed.Index)
	}
}

// WaitForIndex returns the local state once it has reached index, which must be committed.
func (c *Catalog) WaitForIndex(ctx context.Context, index uint64) (state *State, err error) {
	if state = c.GetState(); state.Index < index {
		state, err = c.Sync(ctx)
	}
	if err == nil && state.Index < index {
		return nil, api.Errorf(http.StatusServiceUnavailable, "the catalog ends at index %d, before the required %d", state.Index, index)
	}
	return state, err
}
