// Package read is the read path. It assembles any host's packets from the local disk and the other collectors, and
// gives the reason for each range that it lacks.
package read

import (
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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

// Reader is safe for concurrent use.
type Reader struct {
	// SelectServable is repair.Service.SelectServable. Set it before the first read.
	SelectServable func(context.Context, []store.Entry) ([]store.Entry, error)
	// ReadArchive is archive.Service.ReadWindow. Set it before the first read.
	ReadArchive func(ctx context.Context, state *catalog.State, host string, ranges []timeline.Range) api.EncodedWindow

	cluster *membership.Cluster
	replica *replica.Replica

	segments      *rpc.Method[segmentRequest, segmentResponse]
	confirmations *rpc.Method[confirmRequest, replica.Confirmation]
	watermarks    *rpc.Method[[]store.EpochKey, watermarkResponse]
	hedgePolicy   *hedge.Policy[api.Member]
	limiter       limiter // of the reads for other collectors
	poller        watermarkPoller
	peerReads     prometheus.Counter
	downtime      downtimeLister
	holes         holeCache
}

// New returns a Reader whose own segments are in local.
func New(cluster *membership.Cluster, local *replica.Replica, metrics promauto.Factory) *Reader {
	r := &Reader{
		cluster: cluster, replica: local, hedgePolicy: cluster.Endpoint.NewHedgePolicy("read", hedgeDelay),
		limiter: newLimiter(),
		peerReads: metrics.NewCounter(prometheus.CounterOpts{
			Name: "peer_reads_total", Help: "Segment reads sent to other collectors.",
		}),
	}
	r.segments = rpc.NewMethod(cluster.Endpoint, "read", rpc.NewJSONCodec[segmentRequest](), segmentCodec,
		r.readForPeer)
	r.confirmations = rpc.NewJSONMethod(cluster.Endpoint, "confirm", r.confirmLocally)
	r.watermarks = rpc.NewMethod(cluster.Endpoint, "watermarks", epochCodec, watermarkCodec, r.getLocalWatermarks)
	r.downtime.uncovered = rpc.NewJSONMethod(cluster.Endpoint, "uncovered-segments", r.listLocalUncovered)
	r.downtime.overlapping = rpc.NewJSONMethod(cluster.Endpoint, "uncovered-ranges", r.listLocalOverlapping)
	r.downtime.captured = rpc.NewJSONMethod(cluster.Endpoint, "captured-ranges", r.listLocalCaptured)
	return r
}

// ReadWindow implements capture.Source for the whole cluster, by the local catalog.
func (r *Reader) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	window, err := r.ReadEncodedWindow(ctx, host, span)
	if err != nil {
		return capture.Window{}, err
	}
	return window.Decode()
}

// ReadEncodedWindow returns only confirmed ranges, whose content no takeover can change.
func (r *Reader) ReadEncodedWindow(ctx context.Context, host string, span timeline.Range) (api.EncodedWindow, error) {
	if !r.cluster.HasJoined() {
		return api.EncodedWindow{}, membership.ErrNotJoined
	}
	if err := checkLength(span); err != nil {
		return api.EncodedWindow{}, err
	}
	for {
		state := r.cluster.GetState()
		var window api.EncodedWindow
		version, mayHaveHoles := r.getHoleVersion(state)
		if mayHaveHoles = mayHaveHoles || state.Losses[host].Range().Overlaps(span); mayHaveHoles {
			r.holes.accessWindows(version, func(windows map[hostRange]api.EncodedWindow) { window = windows[hostRange{host, span}] })
		}
		if len(window.Missing) > 0 {
			return api.EncodedWindow{Missing: slices.Clone(window.Missing)}, nil
		}
		builder := newWindowBuilder(state, host, span)
		if err := r.collectSegments(ctx, state, builder); err != nil {
			return api.EncodedWindow{}, err
		}
		if laterVersion := r.confirmWindow(ctx, state, builder); laterVersion != 0 {
			_ = r.cluster.WaitForCatalog(ctx, laterVersion) // after an error, the unconfirmed ranges stay missing
		}
		if ranges := builder.takeArchived(state.Hosts[host].ClipArchive(span)); len(ranges) > 0 {
			if err := builder.addArchived(r.ReadArchive(ctx, state, host, ranges)); err != nil {
				return api.EncodedWindow{}, err
			}
		}
		// Otherwise the confirmations may be of a later owner, or retention may have deleted segments meanwhile.
		latest := r.cluster.GetState()
		if latest == state || isCoverageEqual(state, latest, host, span) || ctx.Err() != nil {
			if mayHaveHoles && builder.isHole(r.cluster.IsDown, state.Roster.Members) {
				r.holes.accessWindows(version, func(windows map[hostRange]api.EncodedWindow) { windows[hostRange{host, span}] = builder.buildWindow() })
			}
			return builder.buildWindow(), ctx.Err()
		}
	}
}

// ReadEpochWindow returns what the collectors hold of one epoch in span, whether or not it owns that time. It confirms nothing.
func (r *Reader) ReadEpochWindow(ctx context.Context, host string, epoch uint64, span timeline.Range) (api.EncodedWindow, error) {
	state := r.cluster.GetState()
	builder := newEpochBuilder(state, host, []catalog.Span{{Range: span, Epoch: epoch, Settled: true}})
	if err := r.collectSegments(ctx, state, builder); err != nil {
		return api.EncodedWindow{}, err
	}
	return builder.buildWindow(), ctx.Err()
}

func isCoverageEqual(a, b *catalog.State, host string, span timeline.Range) bool {
	return a.Hosts[host].Version == b.Hosts[host].Version &&
		slices.Equal(a.Hosts[host].ClipArchive(span).Evicted, b.Hosts[host].ClipArchive(span).Evicted) &&
		a.GetCoverageVersion(span, host) == b.GetCoverageVersion(span, host)
}

// ServeWindow serves api.WindowPath.
func (r *Reader) ServeWindow(w http.ResponseWriter, request *http.Request) error {
	span, err := api.ParseRange(request.URL.Query())
	if err == nil {
		err = r.cluster.SyncShared(request.Context())
	}
	if err != nil {
		return err
	}
	window, err := r.ReadEncodedWindow(request.Context(), request.URL.Query().Get("host"), span)
	if err != nil {
		return err
	}
	return api.WriteSegments(w, window, window.Segments)
}
