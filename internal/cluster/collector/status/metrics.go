package status

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
)

// Describe implements prometheus.Collector for the series that are read at each scrape. It leaves them unchecked.
func (*Reporter) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (r *Reporter) Collect(output chan<- prometheus.Metric) {
	series := seriesWriter{output: output}
	state := r.cluster.GetState()
	status := r.replica.DescribeStorage()
	series.addGauge("stored_segments", "Segments on this collector's disk.", float64(status.SegmentCount))
	series.addGauge("stored_bytes", "Size of this collector's data files.", float64(status.StoredBytes))
	series.addGauge("free_bytes", "Bytes that this collector may still store.", float64(status.FreeBytes))
	series.addGauge("corrupt_records", "Records found corrupt or deleted since the process started.",
		float64(status.CorruptRecords))
	series.addFlag("disk_error", "1 while the disk of this collector's segments fails, hangs or is read-only.",
		status.DiskError != "")
	series.addGauge("collectors", "Members of the roster.", float64(len(state.Roster.Members)))
	series.addGauge("live_collectors", "This collector, and the members that it reaches and gives query work. One with a disk error or no majority gets none.",
		float64(len(r.cluster.LiveMembers())))
	series.addSample("peer_suspicions_total", "Times that another collector's heartbeats were late or failed.",
		prometheus.CounterValue, float64(r.cluster.CountSuspicions()))
	var lostDuration time.Duration
	for _, loss := range state.Losses {
		lostDuration += loss.Duration
	}
	series.addGauge("lost_seconds", "Uploaded time of all hosts that is on no collector and has not expired.", lostDuration.Seconds())
	ownedCount, modelHosts := 0, r.models.ListHosts(&catalog.State{})
	for _, name := range r.models.ListHosts(state) {
		r.collectHost(seriesWriter{output, prometheus.Labels{"host": escapeLabel(name)}}, state, name, modelHosts)
		if len(state.Hosts[name].Spans) > 0 && r.cluster.IsSelf(r.cluster.GetOwner(name)) {
			ownedCount++
		}
	}
	series.addGauge("owned_hosts", "Hosts whose segments this collector processes as they arrive.", float64(ownedCount))
}

func (r *Reporter) collectHost(series seriesWriter, state *catalog.State, name string, modelHosts []string) {
	host, isInModel := state.Hosts[name], slices.Contains(modelHosts, name)
	spans := host.Spans
	series.addFlag("agent_registered", "0 if the latest model lists the host and it has no unexpired epoch; otherwise 1.",
		!isInModel || len(host.ListRetained(timeline.Range{End: api.OpenEnd})) > 0)
	// Cannot fail without a fence.
	progress, _ := r.replica.GetProgress(context.Background(),
		replica.ProgressRequest{Epochs: replica.ListEpochKeys(name, spans)})
	local := hostProgress{name, spans, progress}
	series.addFlag("agent_expected", "1 if the host's last epoch is a live capture, unless the latest model lacks the host and its packets here have expired.",
		len(spans) > 0 && spans[len(spans)-1].End == api.OpenEnd && !local.isRetired(state, modelHosts))
	status := local.summarizeHost(time.Now())
	if status.LastUpload.IsZero() {
		return
	}
	lastPacket := status.LastPacket
	if lastPacket.IsZero() {
		lastPacket = time.Unix(0, spans[len(spans)-1].Start)
	}
	series.addGauge("agent_last_upload_timestamp_seconds", "When this collector last received a segment of the host.",
		float64(status.LastUpload.UnixMilli())/1000)
	idleDuration := max(0, status.CoveredUntil.Sub(lastPacket))
	if spans[len(spans)-1].End == api.OpenEnd { // otherwise the value would freeze once this collector stops storing
		idleDuration += r.watermarkAges.measureAge(name, status.CoveredUntil, time.Now())
	}
	series.addGauge("agent_idle_seconds", "Time since the host's latest packet here; the least value of all collectors counts.",
		idleDuration.Seconds())
	series.addGauge("agent_pending_bytes", "Unacknowledged bytes in the agent's spool, as of the last upload.",
		float64(status.PendingBytes))
	const dropHelp = "Packets that the kernel or a full spool dropped since the agent started, as of the last upload."
	series.addGauge("agent_dropped_packets", dropHelp, float64(status.DropCount))
	series.addSample("agent_dropped_packets_total", dropHelp, prometheus.CounterValue, float64(status.DropCount))
}

// ageTable holds the scrape at which the watermark of each host last changed. Its zero value is ready for concurrent use.
type ageTable struct{ byHost sync.Map }

type watermarkChange struct{ watermark, changedAt time.Time }

// measureAge returns for how long the calls for host have had the same watermark.
func (t *ageTable) measureAge(host string, watermark, now time.Time) time.Duration {
	if value, found := t.byHost.Load(host); found && value.(watermarkChange).watermark.Equal(watermark) {
		return now.Sub(value.(watermarkChange).changedAt)
	}
	t.byHost.Store(host, watermarkChange{watermark, now})
	return 0
}

// escapeLabel replaces the characters that a terminal could interpret by Go escapes. Distinct names stay distinct.
func escapeLabel(name string) string {
	quoted := strconv.QuoteToGraphic(name)
	return quoted[1 : len(quoted)-1]
}

// seriesWriter emits samples that share their labels.
type seriesWriter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w seriesWriter) addSample(name, help string, kind prometheus.ValueType, value float64) {
	w.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, w.labels), kind, value)
}

func (w seriesWriter) addGauge(name, help string, value float64) {
	w.addSample(name, help, prometheus.GaugeValue, value)
}

func (w seriesWriter) addFlag(name, help string, isSet bool) {
	if isSet {
		w.addGauge(name, help, 1)
	} else {
		w.addGauge(name, help, 0)
	}
}
