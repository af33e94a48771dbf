package collector

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/derived"
	"kilntrace/internal/cluster/collector/models"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// This file is what a Node offers to the services that attach to it.

// Lifetime returns a context that ends when the collector begins to shut down.
func (n *Node) Lifetime() context.Context { return n.lifetime }

// Logger returns the node's logger.
func (n *Node) Logger() *slog.Logger { return n.config.Logger }

// Metrics returns the registry that /metrics serves.
func (n *Node) Metrics() prometheus.Registerer { return n.registry }

// Scheduler returns the scheduler that orders the computation of all services. Uploads and heartbeats do not wait for
// it.
func (n *Node) Scheduler() *schedule.Scheduler { return n.scheduler }

// Self returns this collector.
func (n *Node) Self() api.Member { return n.cluster.Self() }

// LiveMembers returns this collector and the others that are up and may answer queries.
func (n *Node) LiveMembers() []api.Member { return n.cluster.LiveMembers() }

// BindToLiveMember returns a context that ends after timeout, or once member is not among LiveMembers.
func (n *Node) BindToLiveMember(ctx context.Context, member api.Member, timeout time.Duration) (context.Context, context.CancelFunc) {
	return n.cluster.BindToLiveMember(ctx, member, timeout)
}

// CheckIsolation fails if this collector's catalog is not current, or it cannot connect to most voters.
func (n *Node) CheckIsolation() error {
	if n.cluster.DescribeSelf().IsIsolated {
		return api.Errorf(http.StatusServiceUnavailable, "collector %s has no current catalog, or cannot connect to most voters", n.Self().Address)
	}
	return nil
}

// GetOwner returns the live collector that processes the segments of host as they arrive. Owners have a similar load.
func (n *Node) GetOwner(host string) api.Member { return n.cluster.GetOwner(host) }

// GetOwnerSince is GetOwner with the time on the clock of host from which the catalog assigns it, or 0 for a default owner.
func (n *Node) GetOwnerSince(host string) (owner api.Member, since int64) {
	for {
		assignment := n.cluster.GetState().Owners[host]
		if owner = n.GetOwner(host); owner.ID == assignment.CollectorID {
			return owner, assignment.Since
		} else if n.cluster.GetState().Owners[host] == assignment {
			return owner, 0
		}
	}
}

// SetPassTimer sets the source of the times by which owners are balanced. Call it before Run.
func (n *Node) SetPassTimer(measure func() api.PassTimes) { n.ingest.MeasurePassTimes = measure }

// RankOwners returns LiveMembers, those most likely to hold the data of host at the given time first.
func (n *Node) RankOwners(host string, at int64) []api.Member { return n.cluster.RankOwners(host, at) }

// Endpoint returns the transport of the calls that services make between collectors.
func (n *Node) Endpoint() *rpc.Endpoint { return n.cluster.Endpoint }

// SyncCatalog returns nil once the local catalog includes every change committed before the call.
// A query calls it first, and is refused if it fails.
func (n *Node) SyncCatalog(ctx context.Context) error {
	if err := n.cluster.SyncShared(ctx); err != nil || n.config.IsTiebreaker {
		return err
	}
	return n.archive.CheckAttachment()
}

// CatalogIndex returns the log index of the local catalog.
func (n *Node) CatalogIndex() uint64 { return n.cluster.GetState().Index }

// WaitForCatalog returns nil once the local catalog has reached another collector's CatalogIndex.
func (n *Node) WaitForCatalog(ctx context.Context, index uint64) error {
	return n.cluster.WaitForCatalog(ctx, index)
}

// LoadModel is models.Registry.LoadModel.
func (n *Node) LoadModel(version string, at int64) (*models.Loaded, error) {
	return n.models.LoadModel(version, at)
}

// FindModelVersion is models.Registry.FindVersion.
func (n *Node) FindModelVersion(at int64) string { return n.models.FindVersion(at) }

// ListModels returns the published models by the local catalog, oldest first.
func (n *Node) ListModels() []api.ModelInfo { return models.ListPublished(n.cluster.GetState()) }

// FindModel is LoadModel for a caller that attaches nothing to the model.
func (n *Node) FindModel(version string, at int64) (*model.Model, error) {
	loaded, err := n.LoadModel(version, at)
	if err != nil {
		return nil, err
	}
	return loaded.Model, nil
}

// ReadWindow implements capture.Source for the whole cluster, by the local catalog (see SyncCatalog). For time that the
// host's clock passed twice it returns the frames of the first pass, and also lists the range as missing.
func (n *Node) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	return n.reader.ReadWindow(ctx, host, span)
}

// HoldsSegments reports whether this collector's disk has any segment of host that overlaps span.
func (n *Node) HoldsSegments(host string, span timeline.Range) bool {
	entries, _ := n.replica.Lookup(store.HashHost(host), span) // an unreadable index has none
	return len(entries) > 0
}

// ListUncovered returns the time in span that no epoch of host owns or that has expired, by the local catalog, and
// the result of read.Reader.ListDowntime.
func (n *Node) ListUncovered(ctx context.Context, host string, span timeline.Range) ([]timeline.Missing, error) {
	state := n.cluster.GetState()
	uncovered := append(state.ListUnreadable(host, span), n.reader.ListDowntime(ctx, state, host, span)...)
	return timeline.NormalizeMissing(catalog.MarkHoles(uncovered, state.Hosts[host].Spans)), nil
}

// ListExpired returns the time in span whose captures of host have expired. It reads only the local catalog.
func (n *Node) ListExpired(_ context.Context, host string, span timeline.Range) (expired []timeline.Range) {
	for _, missing := range timeline.NormalizeMissing(n.cluster.GetState().ListUnreadable(host, span)) {
		if missing.Reason == timeline.Expired {
			expired = append(expired, missing.Range)
		}
	}
	return expired
}

// ListEvicted returns the time in span whose captures of host are read from the archive. It reads only the local catalog.
func (n *Node) ListEvicted(host string, span timeline.Range) []timeline.Range {
	return n.cluster.GetState().Hosts[host].ClipArchive(span).Evicted
}

// ListPending is read.Reader.ListPending.
func (n *Node) ListPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error) {
	return n.reader.ListPending(ctx, maxAge)
}

// ListRecentPending is read.Relay.ListPending.
func (n *Node) ListRecentPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error) {
	return n.relay.ListPending(ctx, maxAge)
}

// GetExtents is status.Reporter.GetExtents.
func (n *Node) GetExtents(ctx context.Context) map[string]timeline.Range {
	return n.status.GetExtents(ctx)
}

// GetCoverageVersion is catalog.State.GetCoverageVersion of the local catalog. A result that was computed from the
// given hosts in span is valid while the version equals the one that was read before their packets.
func (n *Node) GetCoverageVersion(span timeline.Range, hosts ...string) uint64 {
	return n.cluster.GetState().GetCoverageVersion(span, hosts...)
}

// CoverageGeneration returns a number that changes whenever a result of GetCoverageVersion may.
func (n *Node) CoverageGeneration() uint64 { return n.cluster.GetState().CoverageIndex }

// OnStored registers a function that is called, and must not block, whenever a new segment is
// durable on this collector. isFirst says that this collector took it from the agent. Call it before Run.
func (n *Node) OnStored(observe func(header segment.Header, isFirst bool)) {
	n.replica.OnStored(func(stored replica.Stored) {
		for i := range stored.Segments {
			observe(stored.Segments[i].Header, stored.IsFirst)
		}
	})
}

// Derived returns the replicated store of small records that are computed from segments.
func (n *Node) Derived() *derived.Store { return n.derived }

// DerivedDirectory returns a directory for local files that can be recomputed.
func (n *Node) DerivedDirectory() string { return filepath.Join(n.config.DataDirectory, "derived") }

// Retention returns how long a segment is kept after its receipt.
func (n *Node) Retention() time.Duration { return n.config.Retention }
