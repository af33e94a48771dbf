package catalog

import (
	"context"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

const (
	// majorityTimeout is how long Sync continues while no majority of voters responds.
	majorityTimeout = 2 * time.Second
	// syncTimeout is its limit otherwise. It outlasts two rounds of an election.
	syncTimeout = 6 * time.Second
)

// Sync returns a state that includes every change committed before the call.
//
// A committed entry is in the logs of a majority of voters. If each log of some majority ends within
// the local state, that state is therefore current. This takes one round trip and no leader, so
// queries continue during an election. Only if the leader was lost during a change do they wait for the next one.
// The state has no PendingModel.
func (c *Catalog) Sync(ctx context.Context) (*State, error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	for delay := pollInterval; ; delay = min(2*delay, retryInterval) {
		state, _, err := c.confirmState(ctx, "")
		if err != nil || state.PendingModel == nil {
			return state, err
		}
		if !wait.Sleep(ctx, delay) {
			return nil, api.Errorf(http.StatusServiceUnavailable,
				"the publication of model %s has not finished, which requires a catalog leader", state.PendingModel.Version)
		}
	}
}

// IsConfirmedWithin reports whether the local state is known to include every change committed more than maxAge ago.
// A member confirms its state every 2 s.
func (c *Catalog) IsConfirmedWithin(maxAge time.Duration) bool {
	confirmedAt := c.confirmedAt.Load()
	return confirmedAt != nil && time.Since(*confirmedAt) <= maxAge
}

// confirmState returns a current state, and the highest term of the voters that responded. ctx must have a deadline.
// Each probe has the given query.
func (c *Catalog) confirmState(ctx context.Context, query string) (*State, uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan probeResult)
	round := confirmationRound{startedAt: time.Now(), voters: map[string]*voterProgress{}}
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	for {
		if err := c.checkDivergence(); err != nil {
			return nil, 0, err
		}
		state := c.GetState()
		voters := c.listVoters()
		for _, voter := range voters {
			if round.voters[voter.ID] == nil {
				round.voters[voter.ID] = &voterProgress{respondedAt: round.startedAt}
				go c.pollVoter(ctx, voter, query, results)
			}
		}
		confirmedCount, respondingCount := round.countVoters(voters, func(end logEnd) bool {
			return end.Index <= state.Index && !c.log.contradicts(end.logPosition, end.stamp)
		})
		if confirmedCount >= countMajority(voters) {
			c.confirmedAt.Store(new(round.startedAt))
			return state, round.term, nil
		}
		if ctx.Err() != nil || respondingCount < countMajority(voters) && round.hasWaitedForMajority() {
			return nil, 0, api.Errorf(http.StatusServiceUnavailable,
				"the catalog is not known to be current: %d of %d voters confirmed it, and a majority is required; "+
					"start the other voters, or use --recover-catalog if their disks are lost",
				confirmedCount, len(voters))
		}
		select {
		case result := <-results:
			c.learnCommit(result.Committed, result.CommittedStamp)
			round.addResult(result)
		case <-ticker.C:
			round.tickCount++
		case <-ctx.Done():
		}
	}
}

// confirmationRound is what the voters have reported since the start of one confirmState.
type confirmationRound struct {
	startedAt time.Time
	voters    map[string]*voterProgress // by id
	term      uint64                    // the highest
	tickCount int                       // of retryInterval; a pause of this process adds only one
}

// hasWaitedForMajority reports whether majorityTimeout has passed, and this process has run for at least a part of it.
func (r *confirmationRound) hasWaitedForMajority() bool {
	return time.Since(r.startedAt) >= majorityTimeout && time.Duration(r.tickCount)*retryInterval >= majorityTimeout/2
}

type voterProgress struct {
	ends        []logEnd // each that its log has had
	respondedAt time.Time
}

type logEnd struct {
	logPosition
	stamp int64
}

func (r *confirmationRound) addResult(result probeResult) {
	end := logEnd{result.Position, result.Stamp}
	if result.Position.isBefore(result.Floor.Position) {
		end = logEnd{result.Floor.Position, 0}
	}
	if voter := r.voters[result.NodeID]; voter != nil {
		if !slices.Contains(voter.ends, end) {
			voter.ends = append(voter.ends, end)
		}
		voter.respondedAt = time.Now()
	}
	r.term = max(r.term, result.Term)
}

// countVoters returns how many of voters had a log whose end isApplied, and how many responded within majorityTimeout.
func (r *confirmationRound) countVoters(voters []api.Member,
	isApplied func(logEnd) bool) (confirmedCount, respondingCount int) {
	for _, voter := range voters {
		progress := r.voters[voter.ID]
		if slices.ContainsFunc(progress.ends, isApplied) {
			confirmedCount++
		}
		if time.Since(progress.respondedAt) < majorityTimeout {
			respondingCount++
		}
	}
	return confirmedCount, respondingCount
}

// pollVoter sends the results of a voter whose guard has a floor, until ctx ends.
func (c *Catalog) pollVoter(ctx context.Context, voter api.Member, query string, results chan<- probeResult) {
	for delay := pollInterval; ; delay = min(2*delay, retryInterval) {
		// Cancelling the requests to the slower voters would close their connections on every call.
		if result, err := c.probeReplica(c.lifetime, voter, query); err == nil && result.Floor != nil {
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
func (c *Catalog) learnCommit(committed logPosition, stamp int64) {
	if committed.Index <= c.log.getLastPosition().Index && c.log.getPosition(committed.Index) == committed &&
		!c.log.contradicts(committed, stamp) {
		c.machine.applyCommitted(committed.Index)
	}
}

// WaitForIndex returns the local state once it has reached index, which must be committed.
func (c *Catalog) WaitForIndex(ctx context.Context, index uint64) (state *State, err error) {
	state = c.GetState()
	if state.Index < index {
		state, err = c.Sync(ctx)
	}
	if err == nil && state.Index < index {
		return nil, api.Errorf(http.StatusServiceUnavailable, "the catalog ends at index %d, before the required %d",
			state.Index, index)
	}
	return state, err
}
