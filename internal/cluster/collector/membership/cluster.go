// Package membership is one collector's view of its cluster: the catalog, which peers are alive, the common time, and
// which collectors should hold or process a host's data.
package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/health"
	"kilntrace/internal/cluster/rpc"
)

// The routes of Cluster.Endpoint and Cluster.ProbeEndpoint.
const (
	CallsPath  = "/peer/v1/calls"
	ProbesPath = "/peer/v1/probes"
)

const (
	// joinTimeout is how long a request waits for a collector that has just started to catch up.
	joinTimeout    = 2 * time.Second
	proposeTimeout = 8 * time.Second
)

// ErrNotJoined is the refusal of a collector whose catalog may predate its start.
var ErrNotJoined = api.Errorf(http.StatusServiceUnavailable,
	"this collector has not caught up with the catalog since it started; a majority of voters must be reachable")

// Cluster is safe for concurrent use.
type Cluster struct {
	*catalog.Catalog
	Logger *slog.Logger
	// Endpoint carries every small call between collectors, except the copies of uploads.
	Endpoint *rpc.Endpoint
	// ProbeEndpoint carries only the probes of links, so that nothing but a retransmission delays one.
	ProbeEndpoint *rpc.Endpoint
	// Health is how the calls to each peer have gone.
	Health *health.Table[api.Member]
	// DescribeStorage returns this collector's counts and the state of its disk, for heartbeats. Set it before Run.
	DescribeStorage func() api.CollectorStatus

	incarnation string // differs after every start, since the disk may have been replaced
	// These clients have separate connections, so that large bodies delay neither the catalog nor heartbeats.
	controlClient, heartbeatClient, bulkClient *api.Client
	peers                                      peerTable
	latestHeartbeat                            encodedHeartbeat
	endpoints                                  []*rpc.Endpoint
	probe                                      *rpc.Method[struct{}, struct{}]
	sharedSyncs                                *coalescer
	isLockedOut                                atomic.Pointer[func(serial string) bool] // see SetLockOut
}

// Open opens the catalog. It takes the credentials of config.Client, and sets the functions of config.
func Open(config catalog.Config) (_ *Cluster, err error) {
	client := config.Client
	c := &Cluster{Logger: config.Logger, Health: new(health.Table[api.Member]), incarnation: rand.Text()}
	client.SetServerCheck(c.checkCertificate)
	c.controlClient, c.heartbeatClient, c.bulkClient = client.NewPool(), client.NewStreamPool(), client.NewPool()
	config.Client = c.controlClient
	config.GetDowntime = func(id string) time.Duration { return c.GetPeer(id).getCatalogDowntime() }
	config.CannotConnect = func(id string) bool {
		peer := c.GetPeer(id)
		return !peer.IsDown() && slices.Contains(peer.Unreachable, c.Self().ID)
	}
	config.IsReachedIndirectly = func(id string) bool {
		return c.GetPeer(id).IsDown() && slices.ContainsFunc(c.GetState().Roster.Members, func(member api.Member) bool {
			peer := c.GetPeer(member.ID)
			return !peer.IsDown() && !slices.Contains(peer.Unreachable, id)
		})
	}
	config.GetTime = c.GetTime
	if c.Catalog, err = catalog.Open(config); err != nil {
		return nil, err
	}
	c.Endpoint, c.ProbeEndpoint = c.NewEndpoint(CallsPath), c.NewEndpoint(ProbesPath)
	c.probe = rpc.NewJSONMethod(c.ProbeEndpoint, "probe", func(_ context.Context, request struct{}) (struct{}, error) { return request, nil })
	c.sharedSyncs = newCoalescer(func(ctx context.Context) error {
		_, err := c.SyncState(ctx)
		return err
	})
	return c, nil
}

// SetLockOut sets the function that selects, by serial number, the certificates whose members count as down and get no request.
func (c *Cluster) SetLockOut(isLockedOut func(serial string) bool) { c.isLockedOut.Store(&isLockedOut) }

func (c *Cluster) checkCertificate(serial string) error {
	if isLockedOut := c.isLockedOut.Load(); isLockedOut != nil && (*isLockedOut)(serial) {
		return fmt.Errorf("its certificate %s is revoked; restart it with the current collector.pem", serial)
	}
	return nil
}

// NewEndpoint returns an rpc.Endpoint with connections of its own. The caller serves it at path, and closes it. Call it before Run.
func (c *Cluster) NewEndpoint(path string) *rpc.Endpoint {
	endpoint := rpc.NewEndpoint(c.heartbeatClient, path)
	endpoint.SelfID = c.Self().ID
	endpoint.IsSuspect, endpoint.Health = c.IsSuspect, c.Health
	c.endpoints = append(c.endpoints, endpoint)
	return endpoint
}

// Run takes part in the cluster until ctx ends or membership fails permanently, then closes every connection.
func (c *Cluster) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, c.Endpoint.Close)
	context.AfterFunc(ctx, c.ProbeEndpoint.Close)
	var loops sync.WaitGroup
	loops.Go(func() { c.monitorPeers(ctx) })
	loops.Go(func() { c.upgradeCatalog(ctx) })
	err := c.Catalog.Run(ctx)
	cancel()
	loops.Wait()
	for _, client := range []*api.Client{c.controlClient, c.heartbeatClient, c.bulkClient} {
		client.Close()
	}
	return err
}

// GetBulkClient returns a client of member for requests with large bodies.
func (c *Cluster) GetBulkClient(member api.Member) *api.Client { return c.bulkClient.ForMember(member) }

// IsSelf reports whether member is this collector.
func (c *Cluster) IsSelf(member api.Member) bool { return member.ID == c.Self().ID }

// SyncState returns a state that includes every change committed before the call.
func (c *Cluster) SyncState(ctx context.Context) (*catalog.State, error) {
	for start := time.Now(); !c.HasJoined(); {
		if time.Since(start) > joinTimeout || !wait.Sleep(ctx, 10*time.Millisecond) {
			return nil, cmp.Or[error](c.CheckUpgraded(c.GetState()), ErrNotJoined)
		}
	}
	state, err := c.Sync(ctx)
	if err != nil {
		return nil, cmp.Or(c.CheckUpgraded(c.GetState()), err)
	}
	if err := c.CheckUpgraded(state); err != nil {
		return nil, err
	}
	return state, nil
}

// SyncShared is SyncState for frequent callers, which share a check under load.
func (c *Cluster) SyncShared(ctx context.Context) error { return c.sharedSyncs.runCall(ctx) }

// ProposeCommand commits command, and returns a local state that includes it.
func (c *Cluster) ProposeCommand(ctx context.Context, command catalog.Command) (*catalog.State, error) {
	if err := c.CheckUpgraded(c.GetState()); err != nil {
		return nil, err
	}
	return c.proposeWithTimeout(ctx, command)
}

func (c *Cluster) proposeWithTimeout(ctx context.Context, command catalog.Command) (*catalog.State, error) {
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	return c.Propose(ctx, command)
}

// WaitForCatalog returns nil once the local catalog has reached an index that another collector has applied.
func (c *Cluster) WaitForCatalog(ctx context.Context, index uint64) error {
	_, err := c.WaitForIndex(ctx, index)
	return err
}
