// Package collector assembles one node of the durable tier from its subpackages, and serves their routes.
//
//	membership  the catalog, the peers that are alive, and the ranking of collectors for a host
//	replica     this collector's copies of segments
//	ingest      uploads, epochs and replication
//	read        any host's packets, from the whole cluster
//	derived     records computed from segments
//	repair      restoring three copies
//	retention   expiry
//	archive     one copy of the segments in object storage
//	holds       the time on which the answers of a hold depend
//	models      published models
//	status      health, coverage and metrics
//	access      roles and revocations, with the log in audit
//	admin       holds, removal of epochs and decommissioning
//
// The data path has no leader: a segment is immutable and states the range that it covers, so a
// stale or empty collector can only lack coverage. Query services attach through Handle and the
// other exported methods of Node; this package does not import them.
package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/access"
	"kilntrace/internal/cluster/collector/archive"
	"kilntrace/internal/cluster/collector/derived"
	"kilntrace/internal/cluster/collector/holds"
	"kilntrace/internal/cluster/collector/ingest"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/models"
	"kilntrace/internal/cluster/collector/read"
	"kilntrace/internal/cluster/collector/repair"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/collector/retention"
	"kilntrace/internal/cluster/collector/status"
	"kilntrace/internal/cluster/store"
)

const (
	// groupCommitInterval makes fsync groups larger, which saves CPU time (journal/segment-store.md).
	groupCommitInterval = 25 * time.Millisecond
	// derivedShareDivisor gives the limit of the derived records, from that of the segments.
	derivedShareDivisor = 4
	segmentDirectory    = "segments"
	metricPrefix        = "kilntrace_"
)

// Node is a collector. Its methods are safe for concurrent use.
type Node struct {
	config      Config
	listener    net.Listener
	lockFile    *os.File
	mux         *http.ServeMux
	registry    *prometheus.Registry
	scheduler   *schedule.Scheduler
	lifetime    context.Context
	endLifetime context.CancelFunc

	cluster   *membership.Cluster
	replica   *replica.Replica
	ingest    *ingest.Service
	reader    *read.Reader
	relay     *read.Relay
	derived   *derived.Store
	repair    *repair.Service
	retention *retention.Service
	archive   *archive.Service
	holds     *holds.Service
	models    *models.Registry
	status    *status.Reporter
	access    *access.Guard
}

// Open binds the listener and recovers the data directory. The caller may then attach services,
// and must call Run.
func Open(config Config) (_ *Node, err error) {
	if config, err = normalizeConfig(config); err != nil {
		return nil, err
	}
	n := &Node{
		config: config, mux: http.NewServeMux(), registry: prometheus.NewRegistry(),
		scheduler: schedule.NewForServer(runtime.GOMAXPROCS(0)),
	}
	n.lifetime, n.endLifetime = context.WithCancel(context.Background())
	if n.listener, err = config.Network.Listen(config.Listen); err != nil {
		return nil, input.ClassifySystemError("--listen", err)
	}
	if parsed, err := netip.ParseAddrPort(n.getAddress()); err == nil && parsed.Addr().IsUnspecified() {
		n.releaseResources()
		return nil, input.Errorf("--listen %s is a wildcard address, so --advertise must name one that other machines can reach",
			config.Listen)
	}
	openServices := n.openServices
	if config.IsTiebreaker {
		openServices = n.openTiebreaker
	}
	if err := openServices(); err != nil {
		n.releaseResources()
		return nil, err
	}
	n.registerMembershipRoutes()
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return n, nil
}

func (n *Node) getAddress() string { return cmp.Or(n.config.Advertise, n.listener.Addr().String()) }

func (n *Node) openCluster() error {
	client, err := api.NewClient(n.getAddress(), n.config.Identity)
	if err != nil {
		return err
	}
	client.SetNetwork(n.config.Network)
	n.cluster, err = membership.Open(catalog.Config{
		Directory: n.config.DataDirectory, Address: n.getAddress(), Zone: n.config.Zone, IsTiebreaker: n.config.IsTiebreaker,
		Client: client, Logger: n.config.Logger, Bootstrap: n.config.Bootstrap, Recover: n.config.RecoverCatalog, Join: n.config.Join,
	})
	if err == nil {
		n.access, err = access.Open(n.cluster, n.config.Identity, filepath.Join(n.config.DataDirectory, "audit"), n.registry)
	}
	return err
}

func (n *Node) openServices() error {
	segments, err := n.openSegments()
	if err != nil {
		return err
	}
	if err := n.openCluster(); err != nil {
		return err
	}
	registerer := prometheus.WrapRegistererWithPrefix(metricPrefix, n.registry)
	metrics := promauto.With(registerer)
	n.derived, err = derived.Open(n.cluster, filepath.Join(n.DerivedDirectory(), "records"),
		n.config.MaxStoredBytes/derivedShareDivisor, n.getAuditReserve, metrics)
	if err != nil {
		return err
	}
	n.replica = replica.New(n.cluster, segments, retention.GetMargin(n.config.Retention), metrics)
	n.replica.RestoreReports(fileutil.Directory(n.config.DataDirectory))
	n.replica.RestoreCommits(fileutil.Directory(n.config.DataDirectory))
	n.ingest = ingest.New(n.cluster, n.replica, metrics)
	n.reader = read.New(n.cluster, n.replica, metrics)
	n.ingest.FindDowntime = n.reader.FindDowntime
	n.ingest.ReadWindow = n.reader.ReadWindow
	n.relay = read.NewRelay(n.reader)
	n.repair = repair.New(n.cluster, n.replica, n.derived, n.config.Retention, n.scheduler, metrics)
	if log := n.access.GetAuditLog(); log != nil {
		n.repair.HandOverAuditLog = log.HandOver
	}
	n.reader.SelectServable = n.repair.SelectServable
	n.models = models.NewRegistry(n.cluster)
	n.status = status.NewReporter(n.cluster, n.replica, n.models)
	n.status.Retention = n.config.Retention
	n.models.GetExtents = n.status.GetExtents
	n.archive = archive.New(n.cluster, archive.Config{
		Bucket: n.config.Archive, Retention: n.config.ArchiveRetention, Interval: retention.GetMargin(n.config.Retention),
		Source: n.reader, GatherRecords: n.derived.GatherRecords, IsCertificateInUse: n.access.IsCertificateInUse,
	}, metrics)
	if log := n.access.GetAuditLog(); log != nil {
		n.archive.AuditLog = log
	}
	n.access.CheckRestored, n.ingest.CheckRestored = n.archive.CheckRevocations, n.archive.CheckRestored
	n.ingest.IsRestorationPending = n.archive.IsRestorationPending
	n.reader.ReadArchive, n.derived.FetchArchived = n.archive.ReadWindow, n.archive.FetchRecord
	n.retention = retention.New(n.cluster, retention.Config{
		Period: n.config.Retention, Segments: segments, Derived: n.derived.Records, OnDeleted: n.repair.CheckPartitions,
		SurveyCopies: n.repair.SurveyCopies, ShrinkPartitions: n.repair.ShrinkPartitions, FreeZoneSpace: n.repair.FreeZoneSpace,
		ListDeleted: n.status.ListDeleted,
		HasArchive:  n.archive.IsRequired, SelectVerified: n.archive.SelectVerified,
	}, metrics)
	n.holds = &holds.Service{Cluster: n.cluster, Node: n, Records: n.derived, Interval: retention.GetStepInterval(n.config.Retention)}
	n.cluster.DescribeStorage = n.describeStorage
	n.cluster.Endpoint.RegisterMetrics(metrics)
	registerer.MustRegister(n.status)
	n.registerRoutes()
	return nil
}

// openSegments locks the data directory, and opens the store in it.
func (n *Node) openSegments() (*store.Store, error) {
	files, err := fileutil.CreateDirectory(filepath.Join(n.config.DataDirectory, segmentDirectory))
	if err == nil {
		n.lockFile, err = fileutil.Directory(n.config.DataDirectory).Lock("collector")
	}
	if err != nil {
		return nil, input.ClassifySystemError("--data-dir", err)
	}
	return store.Open(files, store.Options{
		MaxBytes: n.config.MaxStoredBytes, SyncInterval: groupCommitInterval, Logger: n.config.Logger,
		CreateDirectory: func() error { return n.recreateDirectory(files) }, GetExternalReserve: n.getAuditReserve,
	})
}

// getAuditReserve returns the bytes by which the audit log may still grow.
func (n *Node) getAuditReserve() int64 {
	if n.access == nil || n.access.GetAuditLog() == nil {
		return 0
	}
	return n.access.GetAuditLog().GetUnusedSize()
}

// recreateDirectory creates a deleted subdirectory of the data directory, unless that was itself deleted or unmounted.
func (n *Node) recreateDirectory(directory fileutil.Directory) error {
	locked, lockedErr := n.lockFile.Stat()
	current, err := os.Stat(n.config.DataDirectory)
	if err = errors.Join(err, lockedErr); err != nil {
		return err
	} else if !os.SameFile(locked, current) {
		return fmt.Errorf("%s is no longer the directory that the collector has opened", n.config.DataDirectory)
	}
	_, err = fileutil.CreateDirectory(string(directory))
	return err
}

func (n *Node) describeStorage() api.CollectorStatus {
	description := n.replica.DescribeStorage()
	description.RepairBacklog, description.IsRepairing = n.repair.CountBacklog(), n.repair.IsRepairing()
	return description
}

func (n *Node) saveReports(ctx context.Context) {
	n.replica.SaveReports(ctx, fileutil.Directory(n.config.DataDirectory))
}

func (n *Node) saveCommits(ctx context.Context) {
	n.replica.KeepCommitsSaved(ctx, fileutil.Directory(n.config.DataDirectory))
}

func (n *Node) releaseResources() {
	n.listener.Close()
	n.lockFile.Close() // a nil *os.File only returns an error
}

func (n *Node) startTasks(ctx context.Context, group *errgroup.Group) {
	for _, task := range []func(context.Context){n.ingest.Run, n.derived.Run, n.repair.Run, n.repair.RunScrubber, n.archive.Run,
		n.repair.RunDiskChecks, n.retention.Run, n.holds.Run, n.status.AuditLosses, n.saveReports, n.saveCommits} {
		group.Go(func() error {
			task(ctx)
			return nil
		})
	}
}

// Run serves until ctx ends or the collector is decommissioned, then closes the node.
func (n *Node) Run(ctx context.Context) error {
	defer n.releaseResources()
	n.Logger().Info("collector started", "id", n.Self().ID, "address", n.Self().Address,
		"tls", n.config.Identity != nil, "segments", n.cluster.DescribeStorage().SegmentCount)
	stopRequest := ctx
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, n.endLifetime)
	defer context.AfterFunc(stopRequest, func() {
		n.cluster.PrepareHandover(ctx)
		cancel()
	})()
	group.Go(func() error { return n.serveRequests(ctx) })
	group.Go(func() error { return n.cluster.Run(ctx) })
	group.Go(func() error { return n.access.Run(ctx) })
	if !n.config.IsTiebreaker {
		n.startTasks(ctx, group)
	}
	err := group.Wait()
	if errors.Is(err, catalog.ErrRetired) {
		err = input.Errorf("%w; to add it again, empty %s", err, n.config.DataDirectory)
		if n.cluster.HasJoined() {
			n.Logger().Info("collector is decommissioned; other collectors hold its segments")
			err = nil
		}
	}
	if n.config.IsTiebreaker {
		return err
	}
	if closeErr := n.derived.Records.Close(); closeErr != nil {
		n.Logger().Warn("cannot close the derived records; the next start scans them", "error", closeErr)
	}
	defer n.replica.SaveCommits(fileutil.Directory(n.config.DataDirectory), true)
	return errors.Join(err, n.replica.Close())
}
