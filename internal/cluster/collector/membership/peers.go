package membership

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/rpc"
)

// Peer is what this collector knows about a member, itself included. The zero value is a member
// that has not been probed yet, and counts as up.
type Peer struct {
	Heartbeat
	// HasTimedOut says that the last probe got no response, as opposed to a refusal.
	HasTimedOut bool

	serial            string        // of its certificate; empty without TLS, and for this collector
	transitTime       time.Duration // of the latest heartbeat; it includes the offset of the clocks
	lossSigns         chan struct{} // wakes probeLink
	receivedAt        time.Time
	downSince         time.Time // zero while the member responds
	catalogErrorSince time.Time // zero while its catalog can be written
}

// IsDown reports whether the member's heartbeats have stopped.
func (p Peer) IsDown() bool { return !p.downSince.IsZero() }

func (p Peer) isSuspect() bool {
	return p.IsDown() || !p.receivedAt.IsZero() && time.Since(p.receivedAt) > suspectSilence
}

// GetDowntime returns for how long the member has been down, or 0.
func (p Peer) GetDowntime() time.Duration {
	if !p.IsDown() {
		return 0
	}
	return max(1, time.Since(p.downSince))
}

// maxCatalogErrorTime is long enough to cost a member its vote, and too short to remove it from the roster.
const maxCatalogErrorTime = time.Minute

// getCatalogDowntime is GetDowntime for a member that also counts as down while it cannot write its catalog.
func (p Peer) getCatalogDowntime() time.Duration {
	if p.catalogErrorSince.IsZero() {
		return p.GetDowntime()
	}
	return max(1, p.GetDowntime(), min(time.Since(p.catalogErrorSince), maxCatalogErrorTime))
}

// isShedding reports whether new segments should go to other collectors first.
func (p Peer) isShedding() bool {
	return p.Status.State == api.CollectorSlow || p.Status.State == api.CollectorFull || p.HasDiskError()
}

// HasDiskError reports whether the disk of the member's segments fails, hangs or is read-only.
func (p Peer) HasDiskError() bool { return p.Status.DiskError != "" }

// RefusesWrites reports whether the member is down or full, or has a disk error.
func (p Peer) RefusesWrites() bool {
	return p.IsDown() || p.Status.State == api.CollectorFull || p.HasDiskError()
}

type peerTable struct {
	byID                                           sync.Map // of Peer; each key has one writer
	recoveryCount, suspicionCount, recountRequests atomic.Uint64
	capacity                                       atomic.Int64 // see Heartbeat.Capacity
	zoneRepair                                     atomic.Pointer[ZoneRepair]
	weights                                        atomic.Value // of placement.Weights
	lossVerdict                                    atomic.Pointer[lossVerdict]
	resumedAt                                      atomic.Pointer[time.Time] // the end of this process's last pause of over longPause
}

// GetPeer returns the state of the member with the given id.
func (c *Cluster) GetPeer(id string) Peer {
	value, _ := c.peers.byID.Load(id)
	state, _ := value.(Peer)
	return state
}

// FindCertificateUser returns another member that is up, and whose heartbeats come with the certificate of the given serial number.
// One that is down does not count, since a collector that has started later cannot know its certificate.
func (c *Cluster) FindCertificateUser(serial string) (api.Member, bool) {
	for _, member := range c.GetState().ListReplicas() {
		if peer := c.GetPeer(member.ID); peer.serial == serial && !peer.IsDown() {
			return member, true
		}
	}
	return api.Member{}, false
}

// IsDown is Peer.IsDown.
func (c *Cluster) IsDown(member api.Member) bool { return c.GetPeer(member.ID).IsDown() }

// IsSuspect reports whether member is down, or its link is so slow that other collectors should be asked first.
func (c *Cluster) IsSuspect(member api.Member) bool {
	peer := c.GetPeer(member.ID)
	return !c.IsSelf(member) && (peer.isSuspect() || c.isLossy(member.ID) || c.cannotReceive(peer))
}

func (c *Cluster) countVoters() (upCount, voterCount int) {
	voters := c.ListVoters()
	return len(slices.DeleteFunc(voters, c.IsDown)), len(voters)
}

// MayHaveLeft reports whether a peer knows of a departure from the roster that the local catalog lacks. A takeover would not
// wait for the copies of a collector that has left.
func (c *Cluster) MayHaveLeft() bool {
	state := c.GetState()
	return slices.ContainsFunc(state.Roster.Members, func(member api.Member) bool {
		peer := c.GetPeer(member.ID)
		return !peer.IsDown() && peer.DepartureIndex > state.Index
	})
}

const (
	// longPause is the pause of this process after which the senders have abandoned the writes in its sockets.
	longPause = 10 * time.Second
	// resumeDelay is the time in which it reads those writes.
	resumeDelay = time.Second
)

// CheckPause fails until resumeDelay after a longPause. A write from before it would count as a new receipt, and renew expired time.
func (c *Cluster) CheckPause() error {
	receivedAt, resumedAt := c.GetPeer(c.Self().ID).receivedAt, c.peers.resumedAt.Load()
	if !receivedAt.IsZero() && time.Since(receivedAt) > longPause || resumedAt != nil && time.Since(*resumedAt) < resumeDelay {
		return api.Errorf(http.StatusServiceUnavailable, "collector %s is resuming from a pause of over %s", c.Self().Address, longPause)
	}
	return nil
}

// CountSuspicions returns how many suspicions of other collectors have ended in a heartbeat or a failure.
func (c *Cluster) CountSuspicions() uint64 { return c.peers.suspicionCount.Load() }

// CountRecoveries returns how often a member has accepted writes again, however short its outage.
func (c *Cluster) CountRecoveries() uint64 { return c.peers.recoveryCount.Load() }

// DescribeDisks returns a text that changes whenever a copy may have been destroyed, and whether every member is up and has protocol 4.
func (c *Cluster) DescribeDisks(state *catalog.State) (description string, isComplete bool) {
	var text strings.Builder
	for _, member := range state.Roster.Members {
		peer := c.GetPeer(member.ID)
		if peer.IsDown() {
			return "", false
		}
		fmt.Fprintln(&text, member.ID, peer.Incarnation, peer.Status.CorruptRecords)
	}
	return text.String(), state.Protocol >= 4
}

// RequestRecount makes every collector count the copies of its segments again.
func (c *Cluster) RequestRecount() { c.peers.recountRequests.Add(1) }

// LiveMembers returns this collector and the others that are up and may answer queries.
func (c *Cluster) LiveMembers() []api.Member {
	roster := c.GetState().Roster.Members
	members := append(make([]api.Member, 0, len(roster)), c.Self())
	for _, member := range roster {
		if !c.IsSelf(member) && c.isLive(member) {
			members = append(members, member)
		}
	}
	return members
}

func (c *Cluster) isLive(member api.Member) bool {
	peer := c.GetPeer(member.ID)
	isImpaired := peer.IsIsolated && !c.GetPeer(c.Self().ID).IsIsolated // without a majority, the owners stay as they are
	isImpaired = isImpaired || peer.HasDiskError() && !c.GetPeer(c.Self().ID).HasDiskError()
	return c.IsSelf(member) || peer.Joined && !peer.IsDown() && !isImpaired && !c.isLossy(member.ID)
}

// BindToPeer returns a context for a request to member. It ends after timeout, or earlier if member
// is found to be down, so that a paused collector delays a caller only until it is detected.
func (c *Cluster) BindToPeer(parent context.Context, member api.Member,
	timeout time.Duration) (context.Context, context.CancelFunc) {
	return bindToCondition(parent, timeout, heartbeatTimeout/2, func() bool { return c.IsDown(member) })
}

// BindToDisk is BindToPeer for a request that needs the disk of member. It also ends once that has an error.
func (c *Cluster) BindToDisk(parent context.Context, member api.Member,
	timeout time.Duration) (context.Context, context.CancelFunc) {
	return bindToCondition(parent, timeout, heartbeatTimeout/2, func() bool {
		return c.IsDown(member) || c.GetPeer(member.ID).HasDiskError()
	})
}

// BindToResponsivePeer is BindToPeer for a request that can be repeated later. It ends as soon as member is suspect.
func (c *Cluster) BindToResponsivePeer(parent context.Context, member api.Member,
	timeout time.Duration) (context.Context, context.CancelFunc) {
	return bindToCondition(parent, timeout, conditionInterval, func() bool { return c.IsSuspect(member) })
}

// BindToLiveMember is BindToPeer for a task. It ends as soon as member is not among LiveMembers.
func (c *Cluster) BindToLiveMember(parent context.Context, member api.Member, timeout time.Duration) (context.Context, context.CancelFunc) {
	return bindToCondition(parent, timeout, conditionInterval, func() bool { return !c.isLive(member) })
}

const conditionInterval = heartbeatInterval / 8

// bindToCondition returns a context that ends after timeout, or once hasFailed is true after minDuration.
func bindToCondition(parent context.Context, timeout, minDuration time.Duration,
	hasFailed func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, timeout)
	timer := time.AfterFunc(minDuration, func() {
		for !hasFailed() && wait.Sleep(ctx, conditionInterval) {
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

const gatherTimeout = 5 * time.Second

// GatherResponses calls method on every member of the roster, and returns the successful responses.
func GatherResponses[Request, Response any](ctx context.Context, c *Cluster, state *catalog.State,
	method *rpc.Method[Request, Response], request Request) (responses []Response) {
	for result := range hedge.RunAll(ctx, state.Roster.Members, func(member api.Member) (Response, error) {
		ctx, cancel := c.BindToPeer(ctx, member, gatherTimeout)
		defer cancel()
		return method.Call(ctx, member, request)
	}) {
		if result.Err == nil {
			responses = append(responses, result.Value)
		}
	}
	return responses
}
