// Package status reports the health of the collectors, the progress of the agents and the coverage of the hosts.
package status

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/models"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/rpc"
)

const (
	syncTimeout         = time.Second
	defaultStatusWindow = 5 * time.Minute
	// maxStatusWork bounds the window of a status multiplied by the number of hosts.
	maxStatusWork = 1000 * time.Hour
	// silenceTimeout is how long after its last upload an agent is reported as silent.
	silenceTimeout = 5 * time.Second
)

// hostProgress is the spans of a host, and the progress of each span's epoch.
type hostProgress struct {
	name     string
	spans    []catalog.Span
	progress []replica.Progress
}

// Reporter is safe for concurrent use.
type Reporter struct {
	// Retention is how long time that a restore has lost counts as a loss. Set it before AuditLosses.
	Retention time.Duration

	cluster  *membership.Cluster
	replica  *replica.Replica
	models   *models.Registry
	coverage *rpc.Method[timeline.Range, []storedRanges]

	watermarkAges ageTable
}

// NewReporter returns a Reporter whose own segments are in local.
func NewReporter(cluster *membership.Cluster, local *replica.Replica, registry *models.Registry) *Reporter {
	r := &Reporter{cluster: cluster, replica: local, models: registry}
	r.coverage = rpc.NewJSONMethod(cluster.Endpoint, "coverage", r.listStoredRanges)
	return r
}

func (r *Reporter) gatherHostProgress(ctx context.Context, state *catalog.State, names []string) []hostProgress {
	var hosts []hostProgress
	var request replica.ProgressRequest
	for _, name := range names {
		hosts = append(hosts, hostProgress{name: name, spans: state.Hosts[name].Spans})
		request.Epochs = append(request.Epochs, replica.ListEpochKeys(name, state.Hosts[name].Spans)...)
	}
	progress, _ := r.replica.GatherProgress(ctx, state, request)
	for i, host := range hosts {
		hosts[i].progress, progress = progress[:len(host.spans)], progress[len(host.spans):]
		for j, span := range host.spans { // no collector may know the watermark of archived time
			hosts[i].progress[j].End = max(hosts[i].progress[j].GetUploadedEnd(), state.Hosts[host.name].GetArchivedEnd(span.Range))
		}
	}
	return hosts
}

// GetExtents returns, for each host with segments, the range from its first unexpired instant to
// the end of its latest segment. The range may have holes.
func (r *Reporter) GetExtents(ctx context.Context) map[string]timeline.Range {
	extents := map[string]timeline.Range{}
	state := r.cluster.GetState()
	for _, host := range r.gatherHostProgress(ctx, state, state.ListHostNames()) {
		var delivered timeline.Range
		if end := host.summarizeHost(time.Now()).CoveredUntil; !end.IsZero() {
			delivered.End = min(end.UnixNano(), timeline.MaxTime) // an earlier release stored any time
		}
		if retained := state.Hosts[host.name].ListRetained(delivered); len(retained) > 0 {
			extents[host.name] = timeline.Range{Start: retained[0].Start, End: retained[len(retained)-1].End}
		}
		for _, lost := range state.Hosts[host.name].Unarchived { // time outside the extent counts as not captured
			extents[host.name] = lost.Hull(cmp.Or(extents[host.name], lost))
		}
	}
	return extents
}

// summarizeHost returns the host's status without its coverage.
func (h hostProgress) summarizeHost(now time.Time) api.HostStatus {
	status := api.HostStatus{Host: h.name, State: api.AgentNeverSeen}
	for i, span := range h.spans {
		progress := h.progress[i]
		if progress.End > span.Start {
			status.CoveredUntil = time.Unix(0, min(progress.End, span.End)).UTC()
		}
		if progress.PacketEnd > span.Start {
			status.LastPacket = time.Unix(0, min(progress.PacketEnd, span.End)).UTC()
		}
		last := h.spans[len(h.spans)-1]
		isAgent := last.End != api.OpenEnd || span.Epoch == last.Epoch // an import says nothing about a live agent
		if uploadedAt := now.Add(-progress.ReportAge); isAgent && progress.HasCurrentReport() && uploadedAt.After(status.LastUpload) {
			status.LastUpload = uploadedAt.UTC()
			status.DropCount = progress.Report.DropCount
			status.PendingSegments = progress.Report.PendingSegments
			status.PendingBytes = progress.Report.PendingBytes
			status.ClockLead = time.Duration(progress.Report.ClockLead)
		}
		switch { // the last span decides
		case progress.End >= span.End:
			status.State = api.AgentFinished
		case now.Sub(status.LastUpload) < silenceTimeout:
			status.State = api.AgentLive
		default:
			status.State = api.AgentSilent
		}
	}
	return status
}

// hasExpiredEnd reports whether the host's last epoch has ended, no collector remembers an upload of it, and all its time above the
// watermark has expired. A new collector does not learn the watermark of deleted segments. The host must have a span.
func (h hostProgress) hasExpiredEnd(state *catalog.State) bool {
	span, progress := h.spans[len(h.spans)-1].Range, h.progress[len(h.spans)-1]
	span.Start = max(span.Start, progress.End)
	return span.End != api.OpenEnd && progress.Report == nil && len(state.Hosts[h.name].ListReadable(span)) == 0
}

// ServeStatus serves api.StatusPath.
func (r *Reporter) ServeStatus(w http.ResponseWriter, request *http.Request) (err error) {
	var window timeline.Range
	if parameters := request.URL.Query(); parameters.Get("start") != "" || parameters.Get("end") != "" {
		if window, err = api.ParseRange(parameters); err != nil {
			return err
		}
	}
	hostCount := max(1, len(r.cluster.GetState().Hosts))
	length := api.MeasureRange(window)
	limit := getWindowLimit(hostCount)
	if length > limit {
		return input.Errorf("a coverage window of %s exceeds the limit of %s for %d hosts", length,
			limit.Truncate(time.Second), hostCount)
	}
	api.WriteJSON(w, r.getStatus(request.Context(), window))
	return nil
}

func getWindowLimit(hostCount int) time.Duration {
	return min(api.MaxStatusWindow, maxStatusWork/time.Duration(max(1, hostCount)))
}

// getStatus also works without a catalog majority, when it is needed most. An empty window selects the default.
func (r *Reporter) getStatus(ctx context.Context, window timeline.Range) api.Status {
	syncCtx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	isCurrent := r.cluster.SyncShared(syncCtx) == nil
	state := r.cluster.GetState()
	now := time.Now().UTC()
	status := api.Status{
		ClusterID: state.ClusterID, Time: now, CatalogCurrent: isCurrent, Collectors: r.listCollectors(ctx, state),
		Hosts: []api.HostStatus{}, Models: models.ListPublished(state), Holds: append([]api.Hold{}, state.Holds...),
	}
	hosts := r.gatherHostProgress(ctx, state, r.models.ListHosts(state))
	for _, host := range hosts {
		summary := host.summarizeHost(now)
		summary.Loss = state.Losses[host.name]
		if summary.State == api.AgentSilent && host.hasExpiredEnd(state) {
			summary.State = api.AgentFinished
		}
		status.Hosts = append(status.Hosts, summary)
	}
	if window.IsEmpty() {
		window = chooseStatusWindow(hosts, now)
	}
	status.Start, status.End = time.Unix(0, window.Start).UTC(), time.Unix(0, window.End).UTC()
	inventory := r.collectInventory(ctx, state, window)
	for i, host := range hosts {
		status.Hosts[i].Coverage = inventory.describeCoverage(state, host, window)
	}
	return status
}

// chooseStatusWindow returns the latest minutes of data. It ignores a host whose clock is far ahead,
// unless there is no other.
func chooseStatusWindow(hosts []hostProgress, now time.Time) timeline.Range {
	first := int64(math.MaxInt64)
	latest := int64(0)
	latestPlausible := int64(0)
	for _, host := range hosts {
		if end := host.summarizeHost(now).CoveredUntil; !end.IsZero() && timeline.IsSupported(end) {
			first = min(first, host.spans[0].Start)
			latest = max(latest, end.UnixNano())
			if end.Sub(now) < time.Minute {
				latestPlausible = max(latestPlausible, end.UnixNano())
			}
		}
	}
	if latestPlausible > 0 {
		latest = latestPlausible
	} else if latest == 0 {
		first = 0
		latest = now.UnixNano()
	}
	return timeline.Range{Start: max(first, latest-int64(defaultStatusWindow)), End: latest}
}

func (r *Reporter) listCollectors(ctx context.Context, state *catalog.State) []api.CollectorStatus {
	members := state.ListReplicas()
	collectors := make([]api.CollectorStatus, len(members))
	for result := range hedge.RunAll(ctx, members,
		func(member api.Member) (membership.Heartbeat, error) { return r.cluster.FetchHeartbeat(ctx, member) }) {
		status := result.Value.Status
		if result.Err != nil {
			status = api.CollectorStatus{Member: result.Target, State: api.CollectorDown}
		}
		status.Voter = r.cluster.IsVoter(status.ID)
		collectors[slices.Index(members, result.Target)] = status
	}
	return collectors
}
