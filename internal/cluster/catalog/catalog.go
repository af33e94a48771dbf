// Package catalog replicates the cluster's only shared mutable state under Raft: the roster, the
// epoch that owns each instant of each host, the models, the holds and the revoked certificates.
//
// Every collector holds a replica, and the leader keeps up to five of them as voters. Beyond Raft,
// the package allows for a voter that restarts with an old disk (guard.go), and lets any replica
// show that it is current without asking a leader (read_index.go).
package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

// PathPrefix is the prefix of the routes of Handler.
const PathPrefix = "/peer/v1/catalog/"

const (
	heartbeatTimeout = 800 * time.Millisecond
	electionTimeout  = time.Second
	retryInterval    = 50 * time.Millisecond
	idleInterval     = 200 * time.Millisecond // of background work that no caller waits for
	pollInterval     = 4 * time.Millisecond   // the first retry while a caller waits; it doubles up to retryInterval
	// Of the leader's commit notices; a waiting replica learns from its probes.
	commitInterval = 500 * time.Millisecond
	noElection     = 100 * 365 * 24 * time.Hour
)

// Config configures a replica.
type Config struct {
	Directory    string
	Address      string // at which other collectors reach this one
	Zone         string
	IsTiebreaker bool
	Bootstrap    bool     // create a cluster
	Recover      bool     // make this replica the only voter, after the permanent loss of a majority
	Join         []string // addresses of members
	Client       *api.Client
	// GetDowntime returns for how long the member with the given id has been unreachable, or 0.
	GetDowntime func(id string) time.Duration
	// CannotConnect, unless nil, reports whether the member with the given id is up, and has for some time been unable to
	// connect to this one.
	CannotConnect func(id string) bool
	// IsReachedIndirectly, unless nil, reports whether the member with the given id is down for this replica, and not for another.
	IsReachedIndirectly func(id string) bool
	// GetTime returns the cluster's time. If it is nil, that is the local clock.
	GetTime func() time.Time
	Logger  *slog.Logger
}

// Catalog is one collector's replica. It is safe for concurrent use.
type Catalog struct {
	config      Config
	self        api.Member
	isNew       bool // the identity was created by this process, so it has never voted
	incarnation string
	addresses   addressBook
	handovers   handoverTable
	log         *logStore
	machine     *stateMachine
	transport   *transport
	// finalLeaderID is the leader of the term in which Raft has stopped, or "" if that is unknown.
	finalLeaderID string

	lifetime    context.Context // ends when Run stops
	endLifetime context.CancelFunc

	raft        atomic.Pointer[raft.Raft] // nil until the vote guard has a floor
	floor       atomic.Pointer[voteFloor]
	joined      atomic.Bool
	hasDiverged atomic.Bool // see checkHistory
	isStale     atomic.Bool // the last periodic Sync failed
	// confirmedAt is the start of a recent successful confirmState.
	confirmedAt atomic.Pointer[time.Time]
	// overtakenWrite is the logStore.writeDeadline of the latest write during which a majority without this replica has synced.
	overtakenWrite atomic.Pointer[time.Time]
}

// Open loads the replica in config.Directory. A directory without one gets a new identity.
// The caller must serve Handler and call Run.
func Open(config Config) (*Catalog, error) {
	log, err := openLogStore(config.Directory)
	if err != nil {
		return nil, err
	}
	if config.GetTime == nil {
		config.GetTime = time.Now
	}
	c := &Catalog{config: config, log: log, isNew: log.nodeID == "", incarnation: generateID()}
	if c.isNew {
		err = log.writeRecord(logRecord{NodeID: generateID()})
	}
	c.self = api.Member{ID: log.nodeID, Address: config.Address, Zone: config.Zone, IsTiebreaker: config.IsTiebreaker}
	switch isEmpty := log.getLastPosition().Index == 0; {
	case err != nil:
	case config.Bootstrap && !isEmpty:
		err = input.Errorf("%s already belongs to a cluster; restart with --join instead of --bootstrap",
			config.Directory)
	case config.Recover && isEmpty:
		err = input.Errorf("%s holds no catalog to recover", config.Directory)
	case config.Bootstrap:
		err = c.becomeOnlyVoter()
	case config.Recover:
		c.machine = newStateMachine(log)
		if err = c.checkMajorityLost(); err == nil {
			err = c.becomeOnlyVoter()
		}
	}
	if err := cmp.Or(err, log.getFailure()); err != nil {
		log.file.Close()
		return nil, err
	}
	if log.erasedSize > 0 {
		config.Logger.Warn("erased an incomplete or corrupt end of the catalog log; the other collectors will restore it",
			"file", logName, "offset", log.size, "bytes", log.erasedSize)
	}
	c.machine = newStateMachine(log)
	c.transport = &transport{catalog: c, bulkClient: config.Client.NewPool(), requests: make(chan raft.RPC)}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	return c, nil
}

func generateID() string { return strings.ToLower(rand.Text()[:16]) }

// Handler serves the requests of other replicas, under PathPrefix.
func (c *Catalog) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+appendPath, serveRPC[raft.AppendEntriesRequest](c.transport))
	mux.Handle("POST "+snapshotPath, serveRPC[snapshotRequest](c.transport))
	mux.Handle("POST "+votePath, serveRPC[raft.RequestVoteRequest](c.transport))
	mux.Handle("POST "+preVotePath, serveRPC[raft.RequestPreVoteRequest](c.transport))
	mux.Handle("POST "+electPath, serveRPC[raft.TimeoutNowRequest](c.transport))
	mux.Handle("POST "+proposePath, api.HandlerFunc(c.serveProposal))
	mux.Handle("POST "+handoverPath, api.HandlerFunc(c.serveHandover))
	mux.Handle("GET "+probePath, api.HandlerFunc(c.serveProbe))
	return mux
}

// Run takes part in the cluster until ctx ends or membership fails permanently, then closes the replica.
func (c *Catalog) Run(ctx context.Context) error {
	defer c.transport.bulkClient.Close()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, c.endLifetime)
	group.Go(func() error { return c.maintainMembership(ctx) })
	group.Go(func() error {
		for wait.SleepUntilTick(ctx, idleInterval) {
			c.activateModel(ctx)
			c.reconcileServers(ctx)
			c.transferLeadership(ctx)
			c.retireTiebreaker(ctx)
		}
		return nil
	})
	group.Go(func() error {
		c.monitorDisk(ctx)
		return nil
	})
	group.Go(func() error {
		for wait.SleepUntilTick(ctx, idleInterval) {
			c.compareDisks(ctx)
		}
		return nil
	})
	group.Go(func() error { return c.runRaft(ctx) })
	err := group.Wait()
	if node := c.raft.Load(); node != nil {
		err = errors.Join(err, c.stopRaft(node))
	}
	_ = c.log.markCommitted(c.GetState().Index) // without the mark, the next start learns the index from the others
	return errors.Join(err, c.log.file.Close())
}

func (c *Catalog) runRaft(ctx context.Context) error {
	var floor *voteFloor
	if c.isNew || c.config.Bootstrap || c.config.Recover {
		floor = &voteFloor{}
	}
	err := c.runVoteGuard(ctx, floor)
	for err == nil && wait.SleepUntilTick(ctx, idleInterval) {
		if c.hasDiverged.Load() {
			if floor, err = c.replaceLog(ctx); floor != nil {
				err = c.runVoteGuard(ctx, floor)
			}
			continue
		}
		state := c.GetState()
		_ = c.log.markCommitted(state.Index) // after an error, the next iteration tries again
		c.log.requireProtocol(state.Protocol)
		c.compactLog()
	}
	return err
}

// startRaft starts Raft as a follower that calls no election until enableElections.
func (c *Catalog) startRaft() error {
	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(c.self.ID)
	config.HeartbeatTimeout = noElection
	config.ElectionTimeout = noElection
	config.LeaderLeaseTimeout = heartbeatTimeout
	config.CommitTimeout, config.MaxAppendEntries = commitInterval, maxAppendEntries
	config.SnapshotThreshold, config.TrailingLogs = math.MaxUint64, trailingEntryCount // compactLog decides by size
	config.ShutdownOnRemove = false
	config.Logger = hclog.NewNullLogger()
	node, err := raft.NewRaft(config, c.machine, c.log, c.log, c.log, c.transport)
	c.raft.Store(node)
	return err
}

func (c *Catalog) enableElections() error {
	node := c.raft.Load()
	config := node.ReloadableConfig()
	config.HeartbeatTimeout, config.ElectionTimeout = heartbeatTimeout, electionTimeout
	return node.ReloadConfig(config)
}

// Self returns this collector.
func (c *Catalog) Self() api.Member { return c.self }

// IsNew reports whether this process has created the collector's identity, so that its disk cannot be an old one.
func (c *Catalog) IsNew() bool { return c.isNew }

// GetState returns the local state, which is committed but may be stale.
func (c *Catalog) GetState() *State {
	if node := c.raft.Load(); node != nil {
		return c.machine.applyCommitted(node.AppliedIndex()) // Raft does not pass its own entries to the state machine
	}
	return c.machine.state.Load()
}

// PersistState returns nil once a restart from this disk begins with the local state or a later one.
func (c *Catalog) PersistState() error {
	err := c.log.markCommitted(c.GetState().Index)
	return errors.Join(err, c.log.syncFile())
}

// IsLeader reports whether this replica believes that it is the Raft leader, and its disk does not hang.
func (c *Catalog) IsLeader() bool { return c.isRaftLeader() && c.log.getStall() == nil }

func (c *Catalog) isRaftLeader() bool {
	node := c.raft.Load()
	return node != nil && node.State() == raft.Leader
}

// IsVoter reports whether the member with the given id is a voter in the local configuration.
func (c *Catalog) IsVoter(id string) bool { return slices.ContainsFunc(c.listVoters(), hasID(id)) }

// ListVoters returns the ids and the addresses of the voters in the local configuration.
func (c *Catalog) ListVoters() []api.Member { return c.listVoters() }

func (c *Catalog) listServers() []raft.Server {
	if node := c.raft.Load(); node != nil {
		return node.GetConfiguration().Configuration().Servers
	}
	return c.log.findServers()
}

func (c *Catalog) listVoters() (voters []api.Member) {
	for _, server := range c.listServers() {
		if server.Suffrage == raft.Voter {
			voters = append(voters, api.Member{ID: string(server.ID), Address: string(server.Address)})
		}
	}
	return voters
}

// getClient returns a client of member at its current address.
func (c *Catalog) getClient(member api.Member) *api.Client {
	return c.config.Client.ForMember(c.addresses.resolveMember(member))
}

// listContacts returns every known address of another collector, without ids.
func (c *Catalog) listContacts(extra ...api.Member) (contacts []api.Member) {
	addresses := slices.Clone(c.config.Join)
	for _, member := range slices.Concat(c.listVoters(), c.GetState().ListReplicas(), c.addresses.listContacts(), extra) {
		addresses = append(addresses, member.Address)
	}
	for _, address := range addresses {
		if contact := (api.Member{Address: address}); address != c.self.Address && !slices.Contains(contacts, contact) {
			contacts = append(contacts, contact)
		}
	}
	return contacts
}
