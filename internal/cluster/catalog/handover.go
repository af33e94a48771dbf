package catalog

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
)

// One of three voters that stops in order hands its final floor to one other, so that its next process needs only that one.
// Without the handover it needs both others, so no process gets a floor unless the holder is probed, directly or for a
// confirmation. Each probe names the process, so a handover is given only to the first process that follows it.
// That holds only for those three voters. So there is no handover in a cluster with a spare, and a later configuration
// or roster ends it.

const (
	handoverPath       = PathPrefix + "handover"
	handoverVoterCount = 3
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

// recordRestart takes the parameters of describeRestart, and returns the floor that was handed over for that process, or nil.
func (c *Catalog) recordRestart(restart url.Values) *voteFloor {
	if !restart.Has("for") {
		return nil
	}
	return c.handovers.updateProcess(restart.Get("for"), func(process *knownProcess) {
		if incarnation := restart.Get("incarnation"); process.incarnation != incarnation {
			*process = knownProcess{incarnation: incarnation, inherited: process.final}
		}
	}).inherited
}

func (c *Catalog) serveHandover(w http.ResponseWriter, r *http.Request) error {
	var request handover
	if err := api.ReadJSON(w, r, 4<<10, &request); err != nil {
		return err
	}
	c.handovers.updateProcess(request.NodeID, func(process *knownProcess) {
		if process.incarnation == "" || process.incarnation == request.Incarnation { // otherwise a later one has started
			*process = knownProcess{incarnation: request.Incarnation, final: &request.Floor}
		}
	})
	return nil
}

// sendHandover requires that Raft has stopped. Without the handover, the next process needs both other voters.
func (c *Catalog) sendHandover() {
	floor, voters, state := c.floor.Load(), c.listVoters(), c.GetState()
	if floor == nil || c.checkDivergence() != nil || !isHandoverValid(voters, c.self.ID) ||
		len(state.ListReplicas()) > handoverVoterCount {
		return
	}
	request := handover{c.self.ID, c.incarnation, floor.merge(voteFloor{c.log.getTerm(), c.log.getLastPosition()})}
	ctx, cancel := context.WithTimeout(context.Background(), rpcTimeout)
	defer cancel()
	for result := range hedge.RunAll(ctx, removeMatches(voters, hasID(c.self.ID)),
		func(voter api.Member) (probeResult, error) { return c.probeReplica(ctx, voter, "") }) {
		if result.Err == nil {
			// A failed request may still arrive, and a second holder would not learn that the handover has been used.
			_ = c.getClient(result.Target).CallJSON(ctx, http.MethodPost, handoverPath, request, nil)
			return
		}
	}
}

func isHandoverValid(voters []api.Member, ids ...string) bool {
	return len(voters) == handoverVoterCount &&
		!slices.ContainsFunc(ids, func(id string) bool { return !slices.ContainsFunc(voters, hasID(id)) })
}

// hasMembershipChanged reports whether an entry after position, committed or not, changes the voters or the roster. After a
// change of the roster, the leader can take this replica's vote without reaching it.
func (c *Catalog) hasMembershipChanged(position logPosition) bool {
	_, configured := c.log.findConfiguration()
	return position.isBefore(configured) ||
		c.log.replayEntries(c.GetState(), c.log.getLastPosition().Index).Roster.Version > position.Index
}
