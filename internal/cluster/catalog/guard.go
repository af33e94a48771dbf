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

// merge returns the floor that bounds both f and other.
func (f voteFloor) merge(other voteFloor) voteFloor {
	if f.Position.isBefore(other.Position) {
		f.Position = other.Position
	}
	return voteFloor{max(f.Term, other.Term), f.Position}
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
	// HandedOver is the final floor of the previous process of the requester, if that stopped in order.
	HandedOver     *voteFloor `json:"handed_over,omitempty"`
	HandedOverBy   string     `json:"handed_over_by,omitempty"` // the incarnation of that process
	Stamp          int64      `json:"stamp,omitempty"`          // of the last entry; see getStamp
	CommittedStamp int64      `json:"committed_stamp,omitempty"`
	Incarnation    string     `json:"incarnation,omitempty"` // differs after every start
	// Promoted, for a restarted requester, is the member that may be a further voter in the next configuration.
	Promoted *api.Member `json:"promoted,omitempty"`
	IsLeader bool        `json:"leader,omitempty"` // in Term; false for a tiebreaker, which transfers the leadership
}

func (c *Catalog) describeLog() probeResult {
	state := c.GetState()
	result := probeResult{
		NodeID: c.self.ID, ClusterID: state.ClusterID, Committed: c.log.getPosition(state.Index), Floor: c.floor.Load(),
		Term: c.log.getTerm(), Position: c.log.getLastPosition(), Voters: c.listVoters(), Incarnation: c.incarnation,
	}
	result.IsLeader = c.isRaftLeader() && !c.self.IsTiebreaker
	result.Stamp, result.CommittedStamp = c.log.findStamp(result.Position), c.log.findStamp(result.Committed)
	return result
}

func (c *Catalog) serveProbe(w http.ResponseWriter, r *http.Request) error {
	parameters := r.URL.Query()
	if parameters.Has("sync") {
		if err := c.log.probeFile(); err != nil {
			return err
		}
	}
	handedOver := c.recordRestart(parameters)
	if address := parameters.Get("address"); address != "" {
		c.addresses.addContacts(api.Member{Address: address})
	}
	result := c.describeLog()
	if parameters.Has("for") {
		result.Promoted = c.findPromoted()
	}
	if handedOver != nil && !c.hasHandoverEnded(handedOver.Floor) {
		result.HandedOver, result.HandedOverBy = &handedOver.Floor, handedOver.Incarnation
	}
	if parameters.Has("confirm") && result.Floor != nil {
		ctx, cancel := context.WithTimeout(r.Context(), probeTimeout/4)
		defer cancel()
		parameters.Del("confirm")
		if state, term, err := c.confirmState(ctx, "?"+parameters.Encode()); err == nil {
			result.Confirmed = &voteFloor{term, c.log.getPosition(state.Index)}
		}
	}
	if err := c.checkDurable(); err != nil {
		return err
	}
	api.WriteJSON(w, result)
	return nil
}

// findPromoted returns the member of a Command.Promote, committed or not, that follows the latest configuration, or nil.
func (c *Catalog) findPromoted() *api.Member {
	_, configured := c.log.findConfiguration()
	state := c.log.replayEntries(c.GetState(), c.log.getLastPosition().Index)
	if state.Promotion == nil || state.Promotion.Index < configured.Index {
		return nil
	}
	return &state.Promotion.Member
}

func (c *Catalog) probeReplica(ctx context.Context, member api.Member, query string) (result probeResult, err error) {
	if member.ID == c.self.ID {
		return c.describeLog(), c.checkDurable()
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err = c.getClient(member).CallJSON(ctx, http.MethodGet, probePath+query, nil, &result)
	return result, err
}

// runVoteGuard starts Raft once there is a floor, and enables elections once the log has reached it. floor is nil unless one
// is known. It returns early if the log has diverged.
func (c *Catalog) runVoteGuard(ctx context.Context, floor *voteFloor) error {
	warnAt := time.Now().Add(3 * time.Second)
	var voters []api.Member
	for ; !c.hasDiverged.Load(); floor = nil {
		if floor == nil {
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
			break
		}
	}
	return nil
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
	results := c.probeContacts(ctx, c.listContacts(knownVoters...), true)
	recorded := map[api.Member]bool{}
	for _, result := range results {
		for _, voter := range slices.Concat(own.Voters, result.Voters) {
			recorded[voter] = voter.ID == c.self.ID
		}
	}
	for voter, isSelf := range recorded {
		if isSelf {
			if _, err := c.checkSoleProcess(ctx, voter, c.self.Address, c.incarnation); err != nil {
				return nil, nil, err
			}
		}
	}
	for _, result := range results {
		if result.Confirmed != nil && (own.ClusterID == "" || result.ClusterID == own.ClusterID) {
			if result.Committed.Index <= own.Committed.Index && c.log.contradicts(result.Committed, result.CommittedStamp) {
				c.hasDiverged.Store(true) // this replica may be the only voter of its history, which no leader would correct
				return nil, nil, nil
			}
			return result.Confirmed, result.Voters, nil
		}
	}
	for address, result := range results {
		if own.ClusterID != "" && result.ClusterID != "" && result.ClusterID != own.ClusterID {
			if slices.Contains(c.config.Join, address) && !slices.ContainsFunc(c.GetState().ListReplicas(),
				func(member api.Member) bool { return member.Address == address }) {
				return nil, nil, input.Errorf("%s belongs to cluster %s, but %s to cluster %s", c.config.Directory,
					own.ClusterID, address, result.ClusterID)
			}
			results[address] = probeResult{}
		}
	}
	floor, voters := compareLogs(own, results, removeMatches(c.config.Join, func(address string) bool {
		return address == c.self.Address
	}))
	return floor, voters, nil
}

// compareLogs returns a floor if results, by address, intersect every majority that own may have
// belonged to. It also returns the voters of the latest log. joinAddresses are those of the other collectors in --join.
func compareLogs(own probeResult, results map[string]probeResult, joinAddresses []string) (*voteFloor, []api.Member) {
	floor, voters := &voteFloor{own.Term, own.Position}, own.Voters
	for _, result := range results {
		floor.Term = max(floor.Term, result.Term)
		// An entry that only a non-voter holds was never committed, and no leader could restore it.
		if floor.Position.isBefore(result.Position) &&
			slices.ContainsFunc(slices.Concat(own.Voters, result.Voters), hasID(result.NodeID)) {
			floor.Position, voters = result.Position, result.Voters
		}
	}
	for _, result := range results {
		if promoted := result.Promoted; promoted != nil && result.Position == floor.Position && !slices.ContainsFunc(voters, hasID(promoted.ID)) {
			voters = append(slices.Clip(voters), *promoted)
		}
	}
	comparedCount, silentCount, isHandedOver := 0, 0, false
	holderCounts := map[string]int{} // by the incarnation that has stopped
	for _, voter := range voters {
		address, found := findAddress(voter, results)
		switch _, isReplaced := results[voter.Address]; {
		case voter.ID == own.NodeID:
		case found:
			comparedCount++
			if result := results[address]; result.HandedOver != nil && isHandoverValid(result.Voters, own.NodeID, voter.ID) {
				holderCounts[result.HandedOverBy]++
				*floor = floor.merge(*result.HandedOver)
				isHandedOver = isHandedOver || holderCounts[result.HandedOverBy] >= countHolders(result.Voters)
			}
		case !isReplaced: // otherwise its disk is gone, and waiting cannot help
			silentCount++
		}
	}
	// The latest log may end with a configuration that was never committed, or precede one that was. Both differ from voters by one
	// voter, and only a majority of voters intersects every majority of all those configurations. For two voters, see announcingVoterCount.
	sufficient := silentCount == 0 || comparedCount >= countMajority(voters) || isHandedOver
	if len(voters) <= 1 { // the disk may predate every other member, which only --join then names
		sufficient = len(voters) == 1 && silentCount == 0 && !slices.ContainsFunc(joinAddresses, func(address string) bool {
			_, responded := results[address]
			return !responded
		})
	}
	if !sufficient {
		return nil, voters
	}
	return floor, voters
}

func countMajority(voters []api.Member) int { return len(voters)/2 + 1 }
