package collector

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
)

// peer is what this collector knows about a member, itself included. The zero value is a member
// that has not been probed yet, and counts as up.
type peer struct {
	heartbeat
	receivedAt time.Time
	downSince  time.Time // zero while the member responds
	timedOut   bool      // the last probe got no response, as opposed to a refusal
}

func (p peer) isDown() bool { return !p.downSince.IsZero() }

func (p peer) getDowntime() time.Duration {
	if !p.isDown() {
		return 0
	}
	return max(1, time.Since(p.downSince))
}

// isShedding reports whether new segments should go to other collectors first.
func (p peer) isShedding() bool {
	return p.Status.State == api.CollectorSlow || p.Status.State == api.CollectorFull
}

func (p peer) refusesWrites() bool { return p.isDown() || p.Status.State == api.CollectorFull }

type peerTable struct {
	byID sync.Map // of peer; each key has one writer
	// hasRecovered is set when a member accepts writes again, however short its outage, and cleared by repair.
	hasRecovered atomic.Bool
}

func (t *peerTable) getPeer(id string) peer {
	value, _ := t.byID.Load(id)
	state, _ := value.(peer)
	return state
}

func (t *peerTable) isDown(member api.Member) bool { return t.getPeer(member.ID).isDown() }

// LiveMembers returns this collector and the others that are up and may answer queries.
func (n *Node) LiveMembers() []api.Member {
	roster := n.catalog.GetState().Roster.Members
	members := append(make([]api.Member, 0, len(roster)), n.Self())
	for _, member := range roster {
		if state := n.peers.getPeer(member.ID); !n.isSelf(member) && state.Joined && !state.isDown() {
			members = append(members, member)
		}
	}
	return members
}

// RankOwners returns LiveMembers, those most likely to hold the segments of host at the given time first.
func (n *Node) RankOwners(host string, at int64) []api.Member {
	return placement.Rank(n.LiveMembers(), host, timeline.SlotAt(at))
}

// bindToPeer returns a context for a request to member. It ends after timeout, or earlier if member
// is found to be down, so that a paused collector delays a caller only until it is detected.
func (n *Node) bindToPeer(parent context.Context, member api.Member, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, timeout)
	timer := time.AfterFunc(heartbeatTimeout/2, func() {
		for !n.peers.isDown(member) && wait.Sleep(ctx, heartbeatInterval/8) {
		}
		cancel()
	})
	return ctx, func() { timer.Stop(); cancel() }
}

// callMembers posts request to the given members, calling handleLocally instead for this collector, and
// returns the successful responses.
func callMembers[Request, Response any](ctx context.Context, n *Node, members []api.Member, path string, request Request,
	handleLocally func(context.Context, Request) (Response, error)) (responses []Response) {
	for result := range hedge.RunAll(ctx, members, func(member api.Member) (response Response, err error) {
		ctx, cancel := n.bindToPeer(ctx, member, 5*time.Second)
		defer cancel()
		if n.isSelf(member) {
			return handleLocally(ctx, request)
		}
		err = n.PeerClient(member).CallJSON(ctx, http.MethodPost, path, request, &response)
		return response, err
	}) {
		if result.Err == nil {
			responses = append(responses, result.Value)
		}
	}
	return responses
}

// listClocks returns the current time on the clock of each collector that is up.
func (n *Node) listClocks() []time.Time {
	clocks := []time.Time{time.Now().Round(0)}
	for _, member := range n.catalog.GetState().Roster.Members {
		if state := n.peers.getPeer(member.ID); !n.isSelf(member) && !state.isDown() && !state.receivedAt.IsZero() {
			clocks = append(clocks, state.Time.Add(time.Since(state.receivedAt)))
		}
	}
	return clocks
}

// findMedians returns the lower and upper median of clocks. Of two or more clocks, one wrong clock
// can move neither lower into the future nor upper into the past.
func findMedians(clocks []time.Time) (lower, upper time.Time) {
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
}
