package catalog

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
)

// One of three voters that stops in order hands its final floor to one other, so that its next process needs only that one.
// Without the handover it needs both others, so no process gets a floor unless the holder is probed, directly or for a
// confirmation. Each probe names the process, so a handover is given only to the first process that follows it.
// That holds only for those voters, so a later configuration or roster ends it.
//
// One of five voters needs three others, so it hands its floor to two, and its next process needs both.
//
// With more than three replicas, the others could give a floor under another configuration. One holder is therefore the leader,
// unless that is the stopping voter itself: any change is then in a holder's log, or needs a holder's vote in a later term, and
// either ends the handover.

const (
	handoverPath       = PathPrefix + "handover"
	handoverVoterCount = 3
	// pairedVoterCount is the number of voters among which a handover has two holders.
	pairedVoterCount = 5
	// leaderWaitTimeout outlasts two rounds of an election, and a transfer of the leadership.
	leaderWaitTimeout = 8 * time.Second
)

// handover is the floor of a process that has stopped Raft permanently.
type handover struct {
	NodeID      string    `json:"node_id"`
	Incarnation string    `json:"incarnation"`
	Floor       voteFloor `json:"floor"`
}

// handoverTable holds the latest process of each other replica. Its zero value is empty.
type handoverTable struct {
	mutex sync.Mutex
	byID  map[string]knownProcess
}

type knownProcess struct {
	incarnation      string
	inherited, final *voteFloor // of the process before it, and its own; nil if unknown
	inheritedFrom    string     // the incarnation before it
}

func (t *handoverTable) updateProcess(id string, update func(*knownProcess)) knownProcess {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID == nil {
		t.byID = map[string]knownProcess{}
	}
	process := t.byID[id]
	update(&process)
	t.byID[id] = process
	return process
}

// describeRestart returns the parameters of a probe on which this process's floor may rest.
func (c *Catalog) describeRestart() url.Values {
	return url.Values{"for": {c.self.ID}, "incarnation": {c.incarnation}, "address": {c.self.Address}}
}

// recordRestart takes the parameters of describeRestart, and returns what was handed over for that process, or nil.
func (c *Catalog) recordRestart(restart url.Values) *handover {
	if !restart.Has("for") {
		return nil
	}
	process := c.handovers.updateProcess(restart.Get("for"), func(process *knownProcess) {
		if incarnation := restart.Get("incarnation"); process.incarnation != incarnation {
			*process = knownProcess{incarnation: incarnation, inherited: process.final, inheritedFrom: process.incarnation}
		}
	})
	if process.inherited == nil {
		return nil
	}
	return &handover{restart.Get("for"), process.inheritedFrom, *process.inherited}
}

func (c *Catalog) serveHandover(w http.ResponseWriter, r *http.Request) error {
	var request handover
	if err := api.ReadJSON(w, r, 4<<10, &request); err != nil {
		return err
	}
	c.storeHandover(request)
	return nil
}

func (c *Catalog) storeHandover(request handover) {
	c.handovers.updateProcess(request.NodeID, func(process *knownProcess) {
		if process.incarnation == "" || process.incarnation == request.Incarnation { // otherwise a later one has started
			*process = knownProcess{incarnation: request.Incarnation, final: &request.Floor}
		}
	})
}

// needsLeaderAsHolder reports whether the voters can change without a change of the roster.
func (c *Catalog) needsLeaderAsHolder() bool {
	return max(len(c.listVoters()), len(c.GetState().ListReplicas())) > handoverVoterCount
}

// PrepareHandover precedes the end of Run. If the majority depends on this voter, it waits up to leaderWaitTimeout for the end of an
// election, which would prevent or end the handover. The caller must serve Handler meanwhile.
func (c *Catalog) PrepareHandover(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaderWaitTimeout)
	defer cancel()
	for c.isAwaitingLeader(ctx) && wait.Sleep(ctx, retryInterval) {
	}
}

// isAwaitingLeader reports whether exactly a majority of voters is running, and this one is not yet a current follower or leader.
func (c *Catalog) isAwaitingLeader(ctx context.Context) bool {
	node, voters := c.raft.Load(), c.listVoters()
	if node == nil || !isHandoverValid(voters, c.self.ID) || !c.needsLeaderAsHolder() || !c.GetState().HasProtocol6() {
		return false
	}
	runningCount := 0
	for result := range hedge.RunAll(ctx, voters, func(voter api.Member) (probeResult, error) { return c.probeReplica(ctx, voter, "") }) {
		if result.Err != nil || result.Value.Floor == nil {
			continue
		}
		_, leaderID := node.LeaderWithID()
		term := c.log.getTerm()
		isSettled := result.Value.IsLeader && result.Target.ID == string(leaderID) && result.Value.Term == term && result.Value.Committed.Term == term &&
			c.log.getLastPosition().Term == term
		if runningCount++; isSettled || runningCount > countMajority(voters) {
			return false
		}
	}
	return runningCount == countMajority(voters)
}

// stopRaft stops node permanently, and sends the handover.
func (c *Catalog) stopRaft(node *raft.Raft) error {
	term := c.log.getTerm()
	_, leaderID := node.LeaderWithID()
	err := node.Shutdown().Error()
	if c.log.getTerm() == term {
		c.finalLeaderID = string(leaderID)
	}
	c.sendHandover()
	return err
}

// sendHandover requires that Raft has stopped. Without the handover, the next process needs a majority of voters besides itself.
func (c *Catalog) sendHandover() {
	floor, voters, state := c.floor.Load(), c.listVoters(), c.GetState()
	if floor == nil || c.checkDivergence() != nil || !isHandoverValid(voters, c.self.ID) {
		return
	}
	request := handover{c.self.ID, c.incarnation, floor.merge(voteFloor{c.log.getTerm(), c.log.getLastPosition()})}
	var holders []api.Member
	if c.needsLeaderAsHolder() {
		leaderIndex := slices.IndexFunc(voters, hasID(c.finalLeaderID))
		if !state.HasProtocol6() || leaderIndex < 0 || request.Floor.Position.Term != request.Floor.Term {
			return
		} else if c.finalLeaderID != c.self.ID {
			holders = append(holders, voters[leaderIndex])
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), rpcTimeout)
	defer cancel()
	if len(holders) < countHolders(voters) {
		candidates := removeMatches(voters, func(voter api.Member) bool { return voter.ID == c.self.ID || slices.Contains(holders, voter) })
		for result := range hedge.RunAll(ctx, candidates, func(voter api.Member) (probeResult, error) { return c.probeReplica(ctx, voter, "") }) {
			if result.Err == nil {
				holders = append(holders, result.Target)
			}
			if len(holders) == countHolders(voters) {
				break
			}
		}
	}
	if len(holders) < countHolders(voters) {
		return
	}
	for _, holder := range holders {
		// A failed request may still arrive, and a further holder would not learn that the handover has been used.
		_ = c.getClient(holder).CallJSON(ctx, http.MethodPost, handoverPath, request, nil)
	}
}

// countHolders returns the least number of other voters of which every majority without the stopped voter includes one.
func countHolders(voters []api.Member) int { return len(voters) - countMajority(voters) }

func isHandoverValid(voters []api.Member, ids ...string) bool {
	return (len(voters) == handoverVoterCount || len(voters) == pairedVoterCount) &&
		!slices.ContainsFunc(ids, func(id string) bool { return !slices.ContainsFunc(voters, hasID(id)) })
}

// hasHandoverEnded reports whether this holder must withhold floor.
func (c *Catalog) hasHandoverEnded(floor voteFloor) bool {
	return c.hasMembershipChanged(floor.Position) || c.needsLeaderAsHolder() && c.log.getTerm() > floor.Term
}

// hasMembershipChanged reports whether an entry after position, committed or not, changes the voters or the roster. After a
// change of the roster, the leader can take this replica's vote without reaching it.
func (c *Catalog) hasMembershipChanged(position logPosition) bool {
	_, configured := c.log.findConfiguration()
	return position.isBefore(configured) ||
		c.log.replayEntries(c.GetState(), c.log.getLastPosition().Index).Roster.Version > position.Index
}
