package agent

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "kilntrace_agent_"

type metrics struct {
	capturedPackets, droppedPackets, uncoveredSeconds, clockSteps prometheus.Counter
	uploadedBytes, uploadErrors                                   prometheus.Counter
	segments                                                      *prometheus.CounterVec
	sealedTime, pendingSegments, pendingBytes, clockLead          prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		capturedPackets:  newCounter("packets_total", "Packets read from the interface or the files."),
		droppedPackets:   newCounter("dropped_packets_total", "Packets lost to a full ring or a full spool."),
		uncoveredSeconds: newCounter("uncovered_seconds_total", "Time recorded as not captured."),
		clockSteps:       newCounter("clock_steps_total", "Steps of the host's clock."),
		uploadedBytes:    newCounter("uploaded_bytes_total", "Bytes of acknowledged segments."),
		uploadErrors:     newCounter("upload_errors_total", "Uploads that no collector acknowledged."),
		segments: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "segments_total", Help: "Segments with a final upload outcome.",
		}, []string{"outcome"}),
		clockLead:       newGauge("clock_lead_seconds", "How far packet times are ahead of the host's clock."),
		sealedTime:      newGauge("sealed_timestamp_seconds", "End of the latest spooled segment."),
		pendingSegments: newGauge("pending_segments", "Unacknowledged segments in the spool."),
		pendingBytes:    newGauge("pending_bytes", "Bytes of unacknowledged segments in the spool."),
	}
}
