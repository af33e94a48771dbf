// Package ingest is the write path. It takes batches of segments from agents, registers their epochs in the catalog,
// and acknowledges them once two collectors have synced them. It also assigns hosts to owners by their measured
// traffic and processor time.
package ingest

import (
	"context"
	"runtime"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/capture"
)

// ReplicationPath is the route of Service.Endpoint.
const ReplicationPath = "/peer/v1/replicate"

// Service is safe for concurrent use.
type Service struct {
	// Endpoint has connections of its own, so that queries never delay a copy.
	Endpoint *rpc.Endpoint
	// Budget bounds the uploads in progress.
	Budget replica.Budget
	// CheckRestored is archive.Service.CheckRestored. Set it before the first upload.
	CheckRestored func(isUpload bool) error
	// IsRestorationPending is archive.Service.IsRestorationPending. Set it before the first upload.
	IsRestorationPending func(*catalog.State) bool
	// FindDowntime is read.Reader.FindDowntime. Set it before the first upload.
	FindDowntime func(ctx context.Context, name string, host catalog.Host, spans []catalog.Span) ([]timeline.Range, error)
	// ReadWindow is read.Reader.ReadWindow. Set it before the first upload.
	ReadWindow func(ctx context.Context, host string, span timeline.Range) (capture.Window, error)
	// MeasurePassTimes is presolve.Presolver.MeasurePassTimes, or nil. Set it before Run.
	MeasurePassTimes func() api.PassTimes

	cluster          *membership.Cluster
	replica          *replica.Replica
	replication      *rpc.Method[*copyRequest, []api.Outcome]
	batchReplication *rpc.Method[*batchRequest, []replica.Result]
	commit           *rpc.Method[replica.Commit, struct{}]
	targets          sync.Map      // from api.Member to *copyTarget
	latency          hedge.Latency // of the remote writes that acknowledgements waited for
	decodeSlots      *semaphore.Weighted
	headers          *lru.Cache[string, api.Upload] // by their text
	claims           singleflight.Group
	pacer            backlogPacer
	traffic          trafficCounter
	copies           watermarkCopies
	copiedEnds       *rpc.Method[copiedEndsRequest, copiedEndsResponse]
	overlaps         *rpc.Method[[]store.Descriptor, []bool]
	trafficMethod    *rpc.Method[struct{}, trafficReport]
	passTimesMethod  *rpc.Method[struct{}, api.PassTimes]

	uploadedSegments, uploadErrors *prometheus.CounterVec
	uploadedPackets                prometheus.Counter
	uploadDuration                 prometheus.Histogram
}

// New returns a Service that stores this collector's copies in local.
func New(cluster *membership.Cluster, local *replica.Replica, metrics promauto.Factory) *Service {
	s := &Service{
		Endpoint: cluster.NewEndpoint(ReplicationPath), cluster: cluster, replica: local,
		decodeSlots: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
		uploadedSegments: metrics.NewCounterVec(prometheus.CounterOpts{Name: "uploaded_segments_total",
			Help: "Segments taken from agents."}, []string{"outcome"}),
		uploadErrors: metrics.NewCounterVec(prometheus.CounterOpts{Name: "upload_errors_total",
			Help: "Refused uploads, by HTTP status."}, []string{"status"}),
		uploadedPackets: metrics.NewCounter(prometheus.CounterOpts{
			Name: "uploaded_packets_total", Help: "Packets in the segments acknowledged to agents.",
		}),
		uploadDuration: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "upload_duration_seconds", Help: "Time from the start of an upload to its acknowledgement.",
			Buckets: replica.DurationBuckets,
		}),
	}
	s.headers, _ = lru.New[string, api.Upload](maxCachedHeaders) // fails only for a size below 1
	s.replication = rpc.NewMethod(s.Endpoint, "replicate", uploadCodec, outcomeCodec, s.storeCopy)
	s.batchReplication = rpc.NewMethod(s.Endpoint, "replicate-batch", batchCodec, resultCodec, s.storeBatch)
	s.commit = rpc.NewJSONMethod(s.Endpoint, "commit", s.applyCommit)
	s.trafficMethod = rpc.NewJSONMethod(cluster.Endpoint, "traffic", s.traffic.takeReport)
	s.passTimesMethod = rpc.NewJSONMethod(cluster.Endpoint, "pass-times", s.reportPassTimes)
	s.copiedEnds = rpc.NewJSONMethod(cluster.Endpoint, "witness", s.listCopiedEnds)
	s.overlaps = rpc.NewJSONMethod(cluster.Endpoint, "overlaps", s.listOverlaps)
	local.BoundPeerWatermarks = s.boundPeerWatermarks
	return s
}

// Run balances the owners, copies watermarks and checks the ended epochs and the disputes until ctx ends, and then closes the replication connections.
func (s *Service) Run(ctx context.Context) {
	defer s.Endpoint.Close()
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.copyWatermarks(ctx) })
	loops.Go(func() { s.restoreEndedEpochs(ctx) })
	loops.Go(func() { s.repeatTakeovers(ctx) })
	loops.Go(func() { s.closeDisputes(ctx) })
	s.balanceOwners(ctx)
}
