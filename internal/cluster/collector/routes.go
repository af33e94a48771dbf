package collector

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/admin"
	"kilntrace/internal/cluster/collector/ingest"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/read"
	"kilntrace/internal/cluster/collector/repair"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/credentials"
)

const readinessTimeout = 500 * time.Millisecond

func (n *Node) registerRoutes() {
	operations := admin.Service{Cluster: n.cluster, Models: n.models, Status: n.status}
	for role, routes := range map[credentials.Role]map[string]api.HandlerFunc{
		credentials.Any: {
			"GET " + api.HostPath: api.NewResultHandler(n.models.DescribeHost),
		},
		credentials.Agent: {
			"POST " + api.SegmentsPath: n.ingest.ServeUpload,
		},
		credentials.Reader: {
			"GET " + api.SegmentsPath:              read.LimitReads(n.reader.ServeLocalSegments),
			"GET " + api.WindowPath:                read.LimitReads(n.reader.ServeWindow),
			"GET " + api.StatusPath:                read.LimitReads(n.status.ServeStatus),
			"GET " + api.ModelsPath:                api.NewResultHandler(n.models.ListModels),
			"GET " + api.ModelsPath + "/{version}": n.models.ServeModel,
			"GET " + api.HoldsPath:                 api.NewResultHandler(operations.ListHolds),
			"GET " + api.EpochsPath:                api.NewResultHandler(operations.ListEpochs),
			"GET " + api.RevocationsPath:           api.NewResultHandler(n.access.ListRevocations),
		},
		credentials.Admin: {
			"POST " + api.ModelsPath:            n.models.ServePublish,
			"POST " + api.HoldsPath:             api.NewJSONHandler(256<<10, operations.AddHold),
			"DELETE " + api.HoldsPath + "/{id}": api.NewResultHandler(operations.ReleaseHold),
			"DELETE " + api.EpochsPath:          api.NewResultHandler(operations.RemoveEpoch),
			"POST " + api.EpochsPath:            api.NewResultHandler(operations.RestoreEpoch),
			"POST " + api.PreferencePath:        api.NewJSONHandler(4<<10, operations.PreferEpoch),
			"POST " + api.DecommissionPath:      api.NewJSONHandler(4<<10, operations.Decommission),
			"POST " + api.RevocationsPath:       api.NewJSONHandler(64<<10, n.access.RevokeCertificate),
			"GET " + api.AuditPath:              n.access.ServeAuditLog,
		},
		credentials.Collector: {
			"POST " + repair.FindPath:    n.repair.ServeFind,
			"POST " + replica.CopiesPath: n.replica.ServeCopies,
		},
	} {
		for pattern, handler := range routes {
			n.Handle(pattern, role, handler)
		}
	}
	n.Handle("POST "+ingest.ReplicationPath, credentials.Collector, n.ingest.Endpoint)
	n.Handle("POST "+membership.ProbesPath, credentials.Collector, n.cluster.ProbeEndpoint)
}

// registerMembershipRoutes registers the routes that a tiebreaker has too.
func (n *Node) registerMembershipRoutes() {
	n.Handle("GET "+api.ReadyPath, credentials.Any, api.NewResultHandler(n.checkReadiness))
	n.Handle("GET "+api.RosterPath, credentials.Any, api.NewResultHandler(n.getRoster))
	n.Handle("GET "+membership.HeartbeatPath, credentials.Collector, api.HandlerFunc(n.cluster.ServeHeartbeat))
	n.Handle("POST "+membership.CallsPath, credentials.Collector, n.cluster.Endpoint)
	n.Handle("GET "+catalog.PathPrefix, credentials.Collector, n.cluster.Handler())
	n.Handle("POST "+catalog.PathPrefix, credentials.Collector, n.cluster.Handler())
	n.cluster.RegisterMetrics(promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, n.registry)))
	n.Handle("GET /metrics", credentials.Reader, promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{}))
}

// Handle registers handler for an http.ServeMux pattern. With TLS, access.Guard authorizes and records its requests.
func (n *Node) Handle(pattern string, required credentials.Role, handler http.Handler) {
	n.mux.Handle(pattern, n.access.Protect(pattern, required, api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
		if id := r.Header.Get(api.NodeHeader); id != "" && id != n.Self().ID {
			return api.Errorf(http.StatusMisdirectedRequest, "%s is collector %s, not %q", n.Self().Address,
				n.Self().ID, id)
		}
		if required == credentials.Collector {
			if err := n.cluster.CheckProtocol(r); err != nil {
				return err
			}
		}
		handler.ServeHTTP(w, r)
		return nil
	})))
}

func (n *Node) checkReadiness(r *http.Request) (map[string]string, error) {
	if err := n.cluster.GetDiskError(); err != nil {
		return nil, api.Errorf(http.StatusServiceUnavailable, "the catalog has a disk error: %v", err)
	}
	if cause := n.cluster.DescribeStorage().DiskError; cause != "" {
		return nil, api.Errorf(http.StatusServiceUnavailable, "the segments have a disk error: %s", cause)
	}
	if err := n.cluster.CheckUpgraded(n.cluster.GetState()); err != nil {
		return nil, err
	}
	if !n.cluster.HasJoined() {
		return nil, membership.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(r.Context(), readinessTimeout)
	defer cancel()
	if err := n.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	return map[string]string{"status": "ready"}, n.cluster.CheckLink()
}

func (n *Node) getRoster(*http.Request) (api.Roster, error) {
	state := n.cluster.GetState()
	if state.Index == 0 {
		return api.Roster{}, membership.ErrNotJoined
	}
	return api.Roster{
		Version: state.Roster.Version, Members: state.ListStorageMembers(), ClusterID: state.ClusterID,
		CatalogIndex: state.Index, Retired: state.Retired,
	}, nil
}
