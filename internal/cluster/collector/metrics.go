package collector

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kilntrace/internal/cluster/api"
)

// metrics are the Prometheus metrics of the durable tier. docs/cluster.md lists them.
type metrics struct {
	registry *prometheus.Registry

	uploadedSegments, uploadErrors  *prometheus.CounterVec
	uploadDuration, appendDuration  prometheus.Histogram
	uploadedPackets, storedPackets  prometheus.Counter
	peerReads, expiredPartitions    prometheus.Counter
	repairedSegments, scrubbedBytes prometheus.Counter
}

const metricPrefix = "kilntrace_"

func newMetrics(n *Node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), stateMetrics{n})
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 14)})
	}
	exportCount := func(name, help string, count *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(count.Load()) })
	}
	exportCount("peer_calls_total", "Tasks, reads and other calls sent to other collectors for queries.", &n.endpoint.CallCount)
	exportCount("peer_writes_total", "Network writes that carried such calls or their responses.", &n.endpoint.WriteCount)
	exportCount("peer_hedges_total", "Calls that were duplicated because their collector was slow.", &n.endpoint.HedgeCount)
	exportCount("peer_suspicions_total", "Times that another collector went silent or refused a connection.", &n.endpoint.SuspicionCount)
	return &metrics{
		registry:          registry,
		uploadedSegments:  newCounter("uploaded_segments_total", "Segments taken from agents.", "outcome"),
		uploadErrors:      newCounter("upload_errors_total", "Refused uploads, by HTTP status.", "status"),
		uploadDuration:    newHistogram("upload_duration_seconds", "Time from the start of an upload to its acknowledgement."),
		appendDuration:    newHistogram("append_duration_seconds", "Time of a local write and its fsync."),
		uploadedPackets:   newCounter("uploaded_packets_total", "Packets in the segments acknowledged to agents.").WithLabelValues(),
		storedPackets:     newCounter("stored_packets_total", "Packets in the copies written to this collector's disk.").WithLabelValues(),
		peerReads:         newCounter("peer_reads_total", "Segment reads sent to other collectors.").WithLabelValues(),
		expiredPartitions: newCounter("expired_partitions_total", "Partitions deleted by retention.").WithLabelValues(),
		repairedSegments:  newCounter("repaired_segments_total", "Copies sent to other collectors by repair.").WithLabelValues(),
		scrubbedBytes:     newCounter("scrubbed_bytes_total", "Bytes verified by the scrubber.").WithLabelValues(),
	}
}

func (m *metrics) countOutcomes(segments []parsedSegment, outcomes []api.Outcome) {
	for i, outcome := range outcomes {
		m.uploadedSegments.WithLabelValues(string(outcome)).Inc()
		if outcome == api.Stored {
			m.uploadedPackets.Add(float64(segments[i].header.PacketCount))
		}
	}
}

// stateMetrics is an unchecked prometheus.Collector of the gauges that are read from the node at each scrape.
type stateMetrics struct{ node *Node }

func (stateMetrics) Describe(chan<- *prometheus.Desc) {}

func (m stateMetrics) Collect(output chan<- prometheus.Metric) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	state, status := m.node.catalog.GetState(), m.node.describeSelf().Status
	emit("stored_segments", "Segments on this collector's disk.", float64(status.SegmentCount), nil)
	emit("stored_bytes", "Size of this collector's data files.", float64(status.StoredBytes), nil)
	emit("free_bytes", "Bytes that this collector may still store.", float64(status.FreeBytes), nil)
	emit("corrupt_records", "Records found corrupt since the process started.", float64(status.CorruptRecords), nil)
	emit("repair_backlog_partitions", "Partitions whose copies are unchecked or too few.", float64(status.RepairBacklog), nil)
	emit("under_replicated_partitions", "Partitions with a missing copy that no collector can take.", float64(m.node.repair.countUnderReplicated()), nil)
	emit("collectors", "Members of the roster.", float64(len(state.Roster.Members)), nil)
	emit("live_collectors", "Members that this collector reaches, itself included.", float64(len(m.node.LiveMembers())), nil)
	emit("catalog_index", "Index of the last applied catalog entry.", float64(state.Index), nil)
	for name, host := range state.Hosts {
		var latest receivedReport
		for _, key := range listEpochKeys(name, host.Spans) {
			if report, _ := m.node.ingest.getReport(key); report.receivedAt.After(latest.receivedAt) {
				latest = report
			}
		}
		if labels := (prometheus.Labels{"host": name}); !latest.receivedAt.IsZero() {
			emit("agent_last_upload_timestamp_seconds", "When this collector last received a segment of the host.", float64(latest.receivedAt.UnixMilli())/1000, labels)
			emit("agent_dropped_packets", "Kernel drops since the agent started, as of that upload.", float64(latest.DropCount), labels)
			emit("agent_pending_bytes", "Unacknowledged bytes in the agent's spool, as of that upload.", float64(latest.PendingBytes), labels)
		}
	}
}
