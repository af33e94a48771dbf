package load

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

// scrapeInterval is the time between two readings of a collector's metrics, and the timeout of each.
const scrapeInterval = 2 * time.Second

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
	storedMetric = "kilntrace_stored_bytes"
	// Each release has one of these two for the derived data on disk.
	derivedMetric  = "kilntrace_derived_bytes"
	runCacheMetric = "kilntrace_presolve_cache_bytes"
)

// ClusterUsage is what the collectors used during a run, according to their metrics.
type ClusterUsage struct {
	MessageRate float64      `json:"message_rate"` // of the site, with all agents
	Phases      []PhaseUsage `json:"phases"`
	PeakMemory  int64        `json:"peak_memory_bytes"` // resident, of the largest collector
	// The growth of all collectors' disks for each message, so with every copy.
	StoredBytes  float64 `json:"stored_bytes_per_message"`
	DerivedBytes float64 `json:"derived_bytes_per_message"`

	checkpoints []checkpoint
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
	fmt.Fprintf(&text, "site: %.0f messages/s\n", u.MessageRate)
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

// consumption is what collectors have used: seconds of CPU time and bytes of disk.
type consumption struct {
	cpuSeconds, storedBytes, derivedBytes float64
}

// addGrowth adds the change from one reading of a collector to the next. A restart resets its CPU time.
func (c *consumption) addGrowth(previous, current consumption) {
	if current.cpuSeconds < previous.cpuSeconds {
		previous.cpuSeconds = 0
	}
	c.cpuSeconds += current.cpuSeconds - previous.cpuSeconds
	c.storedBytes += current.storedBytes - previous.storedBytes
	c.derivedBytes += current.derivedBytes - previous.derivedBytes
}

// checkpoint is the consumption of all collectors from the start of the meter until time.
type checkpoint struct {
	time time.Time
	consumption
}

func (c checkpoint) computeCores(earlier checkpoint) float64 {
	return (c.cpuSeconds - earlier.cpuSeconds) / c.time.Sub(earlier.time).Seconds()
}

// usageMeter reads the collectors' metrics every scrapeInterval and at the end of each phase. What a collector
// uses between its last reading and its death is not counted.
type usageMeter struct {
	collectors  []*api.Client
	phaseStart  checkpoint
	stopPolling func()
	polling     sync.WaitGroup

	mutex       sync.Mutex     // held during a whole scrape
	readings    []*consumption // the latest of each collector
	checkpoints []checkpoint
	usage       ClusterUsage
}

func startUsageMeter(ctx context.Context, collectors []*api.Client, messageRate float64) *usageMeter {
	m := &usageMeter{collectors: collectors, readings: make([]*consumption, len(collectors)), usage: ClusterUsage{MessageRate: messageRate}}
	m.phaseStart = m.scrapeCollectors(ctx)
	ctx, m.stopPolling = context.WithCancel(ctx)
	m.polling.Go(func() {
		for wait.Sleep(ctx, scrapeInterval) {
			m.scrapeCollectors(ctx)
		}
	})
	return m
}

func (m *usageMeter) scrapeCollectors(ctx context.Context) checkpoint {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var total checkpoint
	if len(m.checkpoints) > 0 {
		total = m.checkpoints[len(m.checkpoints)-1]
	}
	total.time = time.Now()
	for index, values := range readMetrics(ctx, m.collectors) {
		if values == nil {
			continue
		}
		current := &consumption{values[cpuMetric], values[storedMetric], cmp.Or(values[derivedMetric], values[runCacheMetric])}
		total.addGrowth(*cmp.Or(m.readings[index], current), *current)
		m.readings[index] = current
		m.usage.PeakMemory = max(m.usage.PeakMemory, int64(values[memoryMetric]))
	}
	if ctx.Err() == nil {
		m.checkpoints = append(m.checkpoints, total)
	}
	return total
}

// readMetrics returns the metrics of each collector, or nil for one that does not respond.
func readMetrics(ctx context.Context, collectors []*api.Client) []map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, scrapeInterval)
	defer cancel()
	metrics := make([]map[string]float64, len(collectors))
	var requests sync.WaitGroup
	for index, collector := range collectors {
		requests.Go(func() {
			if text, err := collector.Call(ctx, http.MethodGet, "/metrics", nil); err == nil {
				metrics[index] = sumSeries(string(text))
			}
		})
	}
	requests.Wait()
	return metrics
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

func (m *usageMeter) endPhase(ctx context.Context, name string, queryCount int) {
	end := m.scrapeCollectors(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	phase := PhaseUsage{Name: name, Duration: end.time.Sub(m.phaseStart.time), QueryCount: queryCount, Cores: end.computeCores(m.phaseStart)}
	m.usage.Phases = append(m.usage.Phases, phase)
	m.phaseStart = end
}

// stop returns the usage. Without an Idle phase, it has no CPU time for a query.
func (m *usageMeter) stop() *ClusterUsage {
	m.stopPolling()
	m.polling.Wait()
	usage := &m.usage
	if len(usage.Phases) == 0 || len(m.checkpoints) == 0 {
		return usage
	}
	idle := usage.Phases[len(usage.Phases)-1]
	for index, phase := range usage.Phases {
		if idle.Name == Idle && phase.QueryCount > 0 {
			usage.Phases[index].QueryCPUTime = time.Duration((phase.Cores - idle.Cores) * float64(phase.Duration) / float64(phase.QueryCount))
		}
	}
	messageCount := usage.MessageRate * m.phaseStart.time.Sub(m.checkpoints[0].time).Seconds()
	usage.StoredBytes = m.phaseStart.storedBytes / messageCount
	usage.DerivedBytes = m.phaseStart.derivedBytes / messageCount
	usage.checkpoints = m.checkpoints
	return usage
}

// computeCores returns the cores in use between the first and the last reading from start to end, or 0 without two readings.
func (u *ClusterUsage) computeCores(start, end time.Time) float64 {
	inside := slices.DeleteFunc(slices.Clone(u.checkpoints), func(c checkpoint) bool { return c.time.Before(start) || c.time.After(end) })
	if len(inside) < 2 {
		return 0
	}
	return inside[len(inside)-1].computeCores(inside[0])
}
