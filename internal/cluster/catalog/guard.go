package catalog

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
)

// Raft assumes that a voter never forgets a vote or an entry. A restored disk breaks that, and a
// collector cannot distinguish a restored disk from its latest one. So after every restart, the vote guard
// keeps Raft stopped until other replicas have given an upper bound on what this one may have
// forgotten. The replica then behaves as if its disk had reached that bound.

const (
	probePath    = PathPrefix + "probe"
	probeTimeout = time.Second
)

// voteFloor bounds what a replica did before it restarted.
type voteFloor struct {
	Term     uint64      `json:"term"`     // it voted in no later term
	Position logPosition `json:"position"` // it helped to commit no later entry
}

// permitsVote reports whether a replica that had reached the floor could have granted request.
func (f *voteFloor) permitsVote(request any) bool {
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		return r.Term > f.Term && !logPosition{r.LastLogTerm, r.LastLogIndex}.isBefore(f.Position)
	case *raft.RequestPreVoteRequest:
		return !logPosition{r.LastLogTerm, r.LastLogIndex}.isBefore(f.Position)
	}
	return true
}

// probeResult describes a replica's log.
type probeResult struct {
	NodeID    string       `json:"node_id"`
	ClusterID string       `json:"cluster_id"`
	Term      uint64       `json:"term"`
	Position  logPosition  `json:"position"` // of the last entry
	Committed logPosition  `json:"committed"`
	Voters    []api.Member `json:"voters"`
	Floor     *voteFloor   `json:"floor,omitempty"` // nil while the replica's own guard is waiting
	// Confirmed is set on request if a majority of voters has just confirmed the replica's state.
	Confirmed *voteFloor `json:"confirmed,omitempty"`
}

func (c *Catalog) describeLog() probeResult {
	state := c.GetState()
	return probeResult{
		NodeID: c.self.ID, ClusterID: state.ClusterID, Committed: c.log.getPosition(state.Index), Floor: c.floor.Load(),
		Term: c.log.getTerm(), Position: c.log.getLastPosition(), Voters: c.listVoters(),
	}
}

func (c *Catalog) serveProbe(w http.ResponseWriter, r *http.Request) error {
	result := c.describeLog()
	if r.URL.Query().Has("confirm") && result.Floor != nil {
		ctx, cancel := context.WithTimeout(r.Context(), probeTimeout/4)
		defer cancel()
		if state, term, err := c.confirmState(ctx); err == nil {
			result.Confirmed = &voteFloor{term, c.log.getPosition(state.Index)}
		}
	}
	if err := c.checkDurable(); err != nil {
		return err
	}
	api.WriteJSON(w, result)
	return nil
}

func (c *Catalog) probeReplica(ctx context.Context, member api.Member, query string) (result probeResult, err error) {
	if member.ID == c.self.ID {
		return c.describeLog(), c.checkDurable()
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err = c.config.Client.ForMember(member).CallJSON(ctx, http.MethodGet, probePath+query, nil, &result)
	return result, err
}

// runVoteGuard starts Raft once there is a floor, and enables elections once the log has reached it.
func (c *Catalog) runVoteGuard(ctx context.Context) error {
	floor := &voteFloor{}
	warnAt := time.Now().Add(3 * time.Second)
	var voters []api.Member
	for needsFloor := !c.isNew && !c.config.Bootstrap && !c.config.Recover; ; {
		if needsFloor {
			var err error
			if floor, voters, err = c.findFloor(ctx, voters); err != nil {
				return err
			}
		}
		if floor != nil {
			if err := c.adoptFloor(floor); err != nil {
				return err
			}
		}
		if floor := c.floor.Load(); floor != nil && !c.log.getLastPosition().isBefore(floor.Position) {
			return c.enableElections()
		}
		if time.Now().After(warnAt) {
			warnAt = time.Now().Add(time.Minute)
			c.config.Logger.Warn("withholding the catalog vote until more voters are reachable, since this disk may be old",
				"voters", voters)
		}
		if !wait.Sleep(ctx, retryInterval) {
			return nil
		}
	}
}

func (c *Catalog) adoptFloor(floor *voteFloor) error {
	if first := c.floor.Load(); first != nil { // the log records the votes since the first floor
		c.floor.Store(&voteFloor{first.Term, floor.Position})
		return nil
	}
	if floor.Term > c.log.getTerm() { // a deposed leader must not count this replica as its follower
		if err := c.log.SetUint64(currentTermKey, floor.Term); err != nil {
			return err
		}
	}
	c.floor.Store(floor)
	return c.startRaft()
}

// findFloor probes the other replicas once. It returns a floor if their results suffice, and the
// voters of the latest log that it saw, which the next call probes too.
func (c *Catalog) findFloor(ctx context.Context, knownVoters []api.Member) (*voteFloor, []api.Member, error) {
	own := c.describeLog()
	contacts := c.listContacts(knownVoters...)
	results := map[string]probeResult{}
	for response := range hedge.RunAll(ctx, contacts,
		func(contact api.Member) (probeResult, error) { return c.probeReplica(ctx, contact, "?confirm") }) {
		result, address := response.Value, response.Target.Address
		if response.Err != nil {
			continue
		}
		if own.ClusterID != "" && result.ClusterID != "" && result.ClusterID != own.ClusterID {
			if !slices.ContainsFunc(c.GetState().Roster.Members,
				func(member api.Member) bool { return member.Address == address }) {
				return nil, nil, input.Errorf("%s belongs to cluster %s, but %s to cluster %s", c.config.Directory,
					own.ClusterID, address, result.ClusterID)
			}
			result = probeResult{}
		}
		if result.Confirmed != nil {
			return result.Confirmed, result.Voters, nil
		}
		results[address] = result
	}
	floor, voters := compareLogs(own, results, len(contacts))
	return floor, voters, nil
}

// compareLogs returns a floor if results, by address, intersect every majority that own may have
// belonged to. It also returns the voters of the latest log.
func compareLogs(own probeResult, results map[string]probeResult, contactCount int) (*voteFloor, []api.Member) {
	floor, voters := &voteFloor{own.Term, own.Position}, own.Voters
	for _, result := range results {
		floor.Term = max(floor.Term, result.Term)
		// An entry that only a non-voter holds was never committed, and no leader could restore it.
		if floor.Position.isBefore(result.Position) &&
			slices.ContainsFunc(slices.Concat(own.Voters, result.Voters), hasID(result.NodeID)) {
			floor.Position, voters = result.Position, result.Voters
		}
	}
	comparedCount, silentCount := 0, 0
	for _, voter := range voters {
		switch result, responded := results[voter.Address]; {
		case voter.ID == own.NodeID:
		case !responded:
			silentCount++
		case result.NodeID == voter.ID: // otherwise its disk is gone, and waiting cannot help
			comparedCount++
		}
	}
	sufficient := silentCount == 0 || comparedCount > len(voters)-countMajority(voters)
	if len(voters) <= 1 { // the disk may predate every other member
		sufficient = len(voters) == 1 && silentCount == 0 && len(results) == contactCount
	}
	if !sufficient {
		return nil, voters
	}
	return floor, voters
}

func countMajority(voters []api.Member) int { return len(voters)/2 + 1 }
