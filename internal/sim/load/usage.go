package load

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

const memoryInterval = 2 * time.Second

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
	storedMetric = "kilntrace_stored_bytes"
	// Each release has one of these two for the derived data on disk.
	derivedMetric  = "kilntrace_derived_bytes"
	runCacheMetric = "kilntrace_presolve_cache_bytes"
)

// ClusterUsage is what the collectors used during RunHistory, according to their metrics.
type ClusterUsage struct {
	MessageRate float64      `json:"message_rate"` // of the replay, with all agents
	Phases      []PhaseUsage `json:"phases"`
	PeakMemory  int64        `json:"peak_memory_bytes"` // resident, of the largest collector
	// The growth of all collectors' disks for each message, so with every copy.
	StoredBytes  float64 `json:"stored_bytes_per_message"`
	DerivedBytes float64 `json:"derived_bytes_per_message"`
}

// PhaseUsage is the CPU time of all collectors in one phase.
type PhaseUsage struct {
	Name       string        `json:"name"`
	Duration   time.Duration `json:"duration_ns"`
	QueryCount int           `json:"query_count"`
	Cores      float64       `json:"cores"`
	// QueryCPUTime is the CPU time beyond that of the Idle phase, divided by QueryCount.
	QueryCPUTime time.Duration `json:"query_cpu_ns"`
}

func (u *ClusterUsage) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "replay: %.0f messages/s\n", u.MessageRate)
	for _, phase := range u.Phases {
		fmt.Fprintf(&text, "%s phase, %.0f s: collectors used %.2f cores", phase.Name, phase.Duration.Seconds(), phase.Cores)
		if phase.QueryCPUTime != 0 {
			fmt.Fprintf(&text, "; %.1f ms of CPU a query", 1e3*phase.QueryCPUTime.Seconds())
		}
		text.WriteByte('\n')
	}
	fmt.Fprintf(&text, "largest collector: %d MiB\nbytes a message, all copies: %.1f stored, %.2f derived\n", u.PeakMemory>>20, u.StoredBytes, u.DerivedBytes)
	return text.String()
}

// scrape holds the sum of each metric over the collectors.
type scrape struct {
	time time.Time
	sums map[string]float64
}

// usageMeter scrapes the collectors at the end of each phase, and every memoryInterval.
type usageMeter struct {
	collectors  []*api.Client
	first, last scrape
	stopPolling func()
	polling     sync.WaitGroup

	mutex sync.Mutex
	usage ClusterUsage
}

func startUsageMeter(ctx context.Context, collectors []*api.Client, messageRate float64) *usageMeter {
	m := &usageMeter{collectors: collectors, usage: ClusterUsage{MessageRate: messageRate}}
	m.first = m.readMetrics(ctx)
	m.last = m.first
	ctx, m.stopPolling = context.WithCancel(ctx)
	m.polling.Go(func() {
		for wait.Sleep(ctx, memoryInterval) {
			m.readMetrics(ctx)
		}
	})
	return m
}

// readMetrics returns nil sums if a collector does not respond.
func (m *usageMeter) readMetrics(ctx context.Context) scrape {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	sums := map[string]float64{}
	for _, collector := range m.collectors {
		text, err := collector.Call(ctx, http.MethodGet, "/metrics", nil)
		if err != nil {
			return scrape{}
		}
		values := sumSeries(string(text))
		for name, value := range values {
			sums[name] += value
		}
		m.mutex.Lock()
		m.usage.PeakMemory = max(m.usage.PeakMemory, int64(values[memoryMetric]))
		m.mutex.Unlock()
	}
	return scrape{time.Now(), sums}
}

// sumSeries returns the sum of each metric over its labels, from the Prometheus text format.
func sumSeries(text string) map[string]float64 {
	sums := map[string]float64{}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) < 2 || words[0] == "#" {
			continue
		}
		name, _, _ := strings.Cut(words[0], "{")
		if value, err := strconv.ParseFloat(words[len(words)-1], 64); err == nil {
			sums[name] += value
		}
	}
	return sums
}

// computeRate returns the growth of metric per second since earlier.
func (r scrape) computeRate(earlier scrape, metric string) float64 {
	return (r.sums[metric] - earlier.sums[metric]) / r.time.Sub(earlier.time).Seconds()
}

// endPhase leaves out a phase at whose start or end a collector was down. One that restarted in between
// makes the cores too low.
func (m *usageMeter) endPhase(ctx context.Context, name string, queryCount int) {
	start := m.last
	m.last = m.readMetrics(ctx)
	if start.sums != nil && m.last.sums != nil {
		phase := PhaseUsage{Name: name, Duration: m.last.time.Sub(start.time), QueryCount: queryCount, Cores: m.last.computeRate(start, cpuMetric)}
		m.usage.Phases = append(m.usage.Phases, phase)
	}
}

// stop returns the usage. Without an Idle phase, it has no CPU time for a query.
func (m *usageMeter) stop() *ClusterUsage {
	m.stopPolling()
	m.polling.Wait()
	usage := &m.usage
	if m.first.sums == nil || m.last.sums == nil || len(usage.Phases) == 0 {
		return usage
	}
	idle := usage.Phases[len(usage.Phases)-1]
	for index, phase := range usage.Phases {
		if idle.Name == Idle && phase.QueryCount > 0 {
			usage.Phases[index].QueryCPUTime = time.Duration((phase.Cores - idle.Cores) * float64(phase.Duration) / float64(phase.QueryCount))
		}
	}
	usage.StoredBytes = m.last.computeRate(m.first, storedMetric) / usage.MessageRate
	usage.DerivedBytes = cmp.Or(m.last.computeRate(m.first, derivedMetric), m.last.computeRate(m.first, runCacheMetric)) / usage.MessageRate
	return usage
}
