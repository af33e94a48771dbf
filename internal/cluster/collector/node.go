// Package collector is one node of the durable tier. It takes segments from agents, replicates and
// repairs them, expires them, and reads any host's packets from the whole cluster.
//
// The data path has no leader: a segment is immutable and states the range that it covers, so a
// stale or empty collector can only lack coverage. Query services attach through Handle and the
// other exported methods of Node; this package does not import them.
package collector

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

const (
	// DefaultRetention is how long a segment is kept after its receipt, unless Config says otherwise.
	DefaultRetention = 72 * time.Hour

	// groupCommitInterval makes fsync groups larger, which saves CPU time (journal/segment-store.md).
	groupCommitInterval = 25 * time.Millisecond

	syncTimeout    = 2 * time.Second
	proposeTimeout = 8 * time.Second
)

// Config configures a Node.
type Config struct {
	Listen         string
	Advertise      string // default: the listener's address
	DataDirectory  string
	Zone           string
	Bootstrap      bool
	RecoverCatalog bool
	Join           []string
	Identity       *credentials.Identity // nil: cleartext, on loopback only
	Retention      time.Duration         // default DefaultRetention
	MaxStoredBytes int64                 // default: the size of the disk
	Logger         *slog.Logger          // default: discard
}

// Node is a collector. Its methods are safe for concurrent use.
type Node struct {
	config        Config
	logger        *slog.Logger
	incarnation   string // differs after every start, since the disk may have been replaced
	listener      net.Listener
	lockFile      *os.File
	mux           *http.ServeMux
	clients       peerClients
	endpoint      *rpc.Endpoint
	store         *store.Store
	catalog       *catalog.Catalog
	catalogSyncs  *coalescer
	metrics       *metrics
	peers         peerTable
	ingest        ingestState
	replication   replicationLink
	repair        repairQueue
	reads         readState
	poller        watermarkPoller
	confirmations confirmationState
	models        modelCache
	lifetime      context.Context
	endLifetime   context.CancelFunc
	observers     []func(segment.Header, bool)
}

// peerClients have separate connections, so that queries delay neither the catalog nor heartbeats.
type peerClients struct{ control, heartbeat, query *api.Client }

// Open binds the listener and recovers the data directory. The caller may then attach services,
// and must call Run.
func Open(config Config) (_ *Node, err error) {
	if config, err = normalizeConfig(config); err != nil {
		return nil, err
	}
	n := &Node{config: config, logger: config.Logger, incarnation: rand.Text(), mux: http.NewServeMux()}
	n.lifetime, n.endLifetime = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			n.releaseResources()
		}
	}()
	if n.listener, err = net.Listen("tcp", config.Listen); err != nil {
		return nil, input.Errorf("--listen: %w", err)
	}
	address := cmp.Or(config.Advertise, n.listener.Addr().String())
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsUnspecified() {
		return nil, input.Errorf("--listen %s is a wildcard address, so --advertise must name one that other machines can reach", config.Listen)
	}
	client, err := api.NewClient(address, config.Identity)
	if err != nil {
		return nil, err
	}
	n.clients = peerClients{client.NewPool(), client.NewStreamPool(), client.NewPool()}
	n.replication = n.newReplicationLink(client)
	n.endpoint = rpc.NewEndpoint(client, callsPath)
	if err := n.openStorage(address); err != nil {
		return nil, err
	}
	n.ingest.initialize()
	n.repair.initialize()
	n.initializeReads()
	n.catalogSyncs = newCoalescer(func(ctx context.Context) error {
		_, err := n.syncState(ctx)
		return err
	})
	n.metrics = newMetrics(n)
	n.registerRoutes()
	return n, nil
}

func normalizeConfig(config Config) (_ Config, err error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Retention = cmp.Or(config.Retention, DefaultRetention); config.Retention < time.Second {
		return config, input.Errorf("--retention %s is below the minimum of 1s", config.Retention)
	}
	if config.Identity != nil && config.Identity.Role != credentials.Collector {
		return config, input.Errorf("--credentials has the role %q, but a collector needs %q", config.Identity.Role, credentials.Collector)
	}
	addresses := append([]string{config.Listen, config.Advertise}, config.Join...)
	for i, address := range addresses {
		if i == 1 && address == "" {
			continue
		}
		if addresses[i], err = api.CheckAddress(address, config.Identity); err != nil {
			return config, err
		}
	}
	config.Listen, config.Advertise, config.Join = addresses[0], addresses[1], addresses[2:]
	return config, nil
}

func (n *Node) openStorage(address string) error {
	directory := n.config.DataDirectory
	segments, err := fileutil.CreateDirectory(filepath.Join(directory, "segments"))
	if err == nil {
		_, err = fileutil.CreateDirectory(n.DerivedDirectory())
	}
	if err == nil {
		n.lockFile, err = fileutil.Directory(directory).Lock("collector")
	}
	if err != nil {
		return input.Errorf("--data-dir: %w", err)
	}
	if n.store, err = store.Open(segments, store.Options{MaxBytes: n.config.MaxStoredBytes, SyncInterval: groupCommitInterval, Logger: n.logger}); err != nil {
		return err
	}
	n.catalog, err = catalog.Open(catalog.Config{
		Directory: directory, Address: address, Zone: n.config.Zone,
		Bootstrap: n.config.Bootstrap, Recover: n.config.RecoverCatalog, Join: n.config.Join,
		Client: n.clients.control, GetDowntime: func(id string) time.Duration { return n.peers.getPeer(id).getDowntime() }, Logger: n.logger,
	})
	return err
}

func (n *Node) releaseResources() {
	if n.listener != nil {
		n.listener.Close()
	}
	if n.clients.control != nil {
		n.clients.control.Close()
		n.clients.heartbeat.Close()
		n.replication.Close()
		n.clients.query.Close()
		n.endpoint.Close()
	}
	n.lockFile.Close() // a nil *os.File only returns an error
}

// Run serves until ctx ends or the collector is decommissioned, then closes the node.
func (n *Node) Run(ctx context.Context) error {
	defer n.releaseResources()
	n.logger.Info("collector started", "id", n.Self().ID, "address", n.Self().Address,
		"tls", n.config.Identity != nil, "segments", n.store.GetUsage().SegmentCount)
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, n.endLifetime)
	context.AfterFunc(ctx, n.endpoint.Close)
	context.AfterFunc(ctx, n.replication.Close)
	group.Go(func() error { return n.serve(ctx) })
	group.Go(func() error { return n.catalog.Run(ctx) })
	for _, task := range []func(context.Context){n.monitorPeers, n.pollWatermarks, n.runRepair, n.runScrubber, n.runRetention} {
		group.Go(func() error { task(ctx); return nil })
	}
	err := group.Wait()
	if errors.Is(err, catalog.ErrRetired) {
		err = input.Errorf("%w; to add it again, empty %s", err, n.config.DataDirectory)
		if n.catalog.HasJoined() {
			n.logger.Info("collector is decommissioned; other collectors hold its segments")
			err = nil
		}
	}
	return errors.Join(err, n.store.Close())
}

// Lifetime returns a context that ends when the collector begins to shut down.
func (n *Node) Lifetime() context.Context { return n.lifetime }

// Self returns this collector.
func (n *Node) Self() api.Member { return n.catalog.Self() }

// PeerClient returns a client of member with this collector's credentials.
func (n *Node) PeerClient(member api.Member) *api.Client { return n.clients.query.ForMember(member) }

// Endpoint returns the transport of the small, frequent calls that queries make between collectors.
func (n *Node) Endpoint() *rpc.Endpoint { return n.endpoint }

// OnStored registers a function that is called, and must not block, whenever a new segment is
// durable on this collector. isFirst says that this collector took it from the agent. Call it before Run.
func (n *Node) OnStored(observe func(header segment.Header, isFirst bool)) {
	n.observers = append(n.observers, observe)
}

// Metrics returns the registry that /metrics serves.
func (n *Node) Metrics() prometheus.Registerer { return n.metrics.registry }

// Logger returns the node's logger.
func (n *Node) Logger() *slog.Logger { return n.logger }

// DerivedDirectory returns a directory for data that can be recomputed.
func (n *Node) DerivedDirectory() string { return filepath.Join(n.config.DataDirectory, "derived") }

// Retention returns how long a segment is kept after its receipt.
func (n *Node) Retention() time.Duration { return n.config.Retention }

// SyncCatalog returns nil once the local catalog includes every change committed before the call.
// A query calls it first, and is refused if it fails.
func (n *Node) SyncCatalog(ctx context.Context) error { return n.catalogSyncs.runCall(ctx) }

var errNotJoined = api.Errorf(http.StatusServiceUnavailable,
	"this collector has not caught up with the catalog since it started; a majority of voters must be reachable")

func (n *Node) syncState(ctx context.Context) (*catalog.State, error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	for !n.catalog.HasJoined() {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return nil, errNotJoined
		}
	}
	return n.catalog.Sync(ctx)
}

func (n *Node) proposeCommand(ctx context.Context, command catalog.Command) (*catalog.State, error) {
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	return n.catalog.Propose(ctx, command)
}

// CatalogIndex returns the log index of the local catalog.
func (n *Node) CatalogIndex() uint64 { return n.catalog.GetState().Index }

// WaitForCatalog returns nil once the local catalog has reached another collector's CatalogIndex.
func (n *Node) WaitForCatalog(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	_, err := n.catalog.WaitForIndex(ctx, index)
	return err
}

// CoverageVersion returns a number that changes whenever a range of host changes owner. That is the
// only way in which a timeline.NotCaptured range can gain data.
func (n *Node) CoverageVersion(host string) uint64 { return n.catalog.GetState().Hosts[host].Version }

// CoverageGeneration returns a number that changes whenever a timeline.NotCaptured range of any
// host may have gained an owner.
func (n *Node) CoverageGeneration() uint64 { return n.catalog.GetState().ClaimIndex }
