package collector

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
)

const (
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
	progress []epochProgress
}

// listHosts returns the sorted names of the hosts that have an epoch or are captured in the latest model.
func (n *Node) listHosts(state *catalog.State) []string {
	names := slices.Collect(maps.Keys(state.Hosts))
	if latest, err := n.FindModel("", math.MaxInt64); err == nil {
		for _, host := range latest.Deployment.Hosts {
			if host.IsCaptured() {
				names = append(names, host.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (n *Node) gatherHostProgress(ctx context.Context, state *catalog.State) []hostProgress {
	var hosts []hostProgress
	var request progressRequest
	for _, name := range n.listHosts(state) {
		hosts = append(hosts, hostProgress{name: name, spans: state.Hosts[name].Spans})
		request.Epochs = append(request.Epochs, listEpochKeys(name, state.Hosts[name].Spans)...)
	}
	progress, _ := n.gatherProgress(ctx, state.Roster.Members, request)
	for i, host := range hosts {
		hosts[i].progress, progress = progress[:len(host.spans)], progress[len(host.spans):]
	}
	return hosts
}

// GetExtents returns, for each host with segments, the range from the start of its first epoch to
// the end of its latest segment. The range may have holes, and its oldest part may have expired.
func (n *Node) GetExtents(ctx context.Context) map[string]timeline.Range {
	extents := map[string]timeline.Range{}
	for _, host := range n.gatherHostProgress(ctx, n.catalog.GetState()) {
		if end := host.summarize(time.Now()).CoveredUntil; !end.IsZero() {
			extents[host.name] = timeline.Range{Start: host.spans[0].Start, End: end.UnixNano()}
		}
	}
	return extents
}

// summarize returns the host's status without its coverage.
func (h hostProgress) summarize(now time.Time) api.HostStatus {
	status := api.HostStatus{Host: h.name, State: api.AgentNeverSeen}
	for i, span := range h.spans {
		progress := h.progress[i]
		if progress.End > span.Start {
			status.CoveredUntil = time.Unix(0, min(progress.End, span.End)).UTC()
		}
		if progress.PacketEnd > span.Start {
			status.LastPacket = time.Unix(0, min(progress.PacketEnd, span.End)).UTC()
		}
		if uploadedAt := now.Add(-progress.ReportAge); progress.Report != nil && uploadedAt.After(status.LastUpload) {
			status.LastUpload, status.DropCount = uploadedAt.UTC(), progress.Report.DropCount
			status.PendingSegments, status.PendingBytes = progress.Report.PendingSegments, progress.Report.PendingBytes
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

func (n *Node) serveStatus(w http.ResponseWriter, r *http.Request) (err error) {
	var window timeline.Range
	if parameters := r.URL.Query(); parameters.Get("start") != "" || parameters.Get("end") != "" {
		if window, err = api.ParseRange(parameters); err != nil {
			return err
		}
	}
	hostCount := max(1, len(n.catalog.GetState().Hosts))
	length, limit := measureRange(window), min(api.MaxStatusWindow, maxStatusWork/time.Duration(hostCount))
	if length > limit {
		return input.Errorf("a coverage window of %s exceeds the limit of %s for %d hosts", length, limit.Truncate(time.Second), hostCount)
	}
	api.WriteJSON(w, n.getStatus(r.Context(), window))
	return nil
}

// getStatus also works without a catalog majority, when it is needed most. An empty window selects the default.
func (n *Node) getStatus(ctx context.Context, window timeline.Range) api.Status {
	syncCtx, cancel := context.WithTimeout(ctx, 2*readinessTimeout)
	defer cancel()
	isCurrent := n.SyncCatalog(syncCtx) == nil
	state, now := n.catalog.GetState(), time.Now().UTC()
	status := api.Status{
		ClusterID: state.ClusterID, Time: now, CatalogCurrent: isCurrent, Collectors: n.listCollectors(ctx, state),
		Hosts: []api.HostStatus{}, Models: listModels(state), Holds: append([]api.Hold{}, state.Holds...),
	}
	hosts := n.gatherHostProgress(ctx, state)
	for _, host := range hosts {
		status.Hosts = append(status.Hosts, host.summarize(now))
	}
	if window.IsEmpty() {
		window = chooseStatusWindow(hosts, now)
	}
	status.Start, status.End = time.Unix(0, window.Start).UTC(), time.Unix(0, window.End).UTC()
	inventory := n.collectInventory(ctx, state, window)
	for i, host := range hosts {
		status.Hosts[i].Coverage = inventory.describeCoverage(host, window)
	}
	return status
}

// chooseStatusWindow returns the latest minutes of data. It ignores a host whose clock is far ahead,
// unless there is no other.
func chooseStatusWindow(hosts []hostProgress, now time.Time) timeline.Range {
	first, latest, latestPlausible := int64(math.MaxInt64), int64(0), int64(0)
	for _, host := range hosts {
		if end := host.summarize(now).CoveredUntil; !end.IsZero() {
			first, latest = min(first, host.spans[0].Start), max(latest, end.UnixNano())
			if end.Sub(now) < time.Minute {
				latestPlausible = max(latestPlausible, end.UnixNano())
			}
		}
	}
	if latestPlausible > 0 {
		latest = latestPlausible
	} else if latest == 0 {
		first, latest = 0, now.UnixNano()
	}
	return timeline.Range{Start: max(first, latest-int64(defaultStatusWindow)), End: latest}
}

func (n *Node) listCollectors(ctx context.Context, state *catalog.State) []api.CollectorStatus {
	members := state.Roster.Members
	collectors := make([]api.CollectorStatus, len(members))
	for result := range hedge.RunAll(ctx, members, func(member api.Member) (heartbeat, error) { return n.fetchHeartbeat(ctx, member) }) {
		status := result.Value.Status
		if result.Err != nil {
			status = api.CollectorStatus{Member: result.Target, State: api.CollectorDown}
		}
		status.Voter = n.catalog.IsVoter(status.ID)
		collectors[slices.Index(members, result.Target)] = status
	}
	return collectors
}
