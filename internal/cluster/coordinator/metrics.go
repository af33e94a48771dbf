package coordinator

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/check"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

type metrics struct {
	durations                    *prometheus.HistogramVec
	steps, defects               *prometheus.CounterVec
	phases                       *prometheus.CounterVec
	restarts, forwarded, reduced prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, resources *query.Resources) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("kilntrace_query_", registerer))
	addCounter := func(name, help string, read func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			return float64(read())
		})
	}
	addCounter("cache_hits_total", "Derived tiles served from the cache.", func() uint64 {
		return resources.CacheStatistics().HitCount
	})
	addCounter("cache_misses_total", "Derived tiles computed.", func() uint64 {
		return resources.CacheStatistics().MissCount
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cache_bytes", Help: "Size of the cached derived tiles."},
		func() float64 { return float64(resources.CacheStatistics().Size) })
	registerPresolveMetrics(registerer, resources)
	registerSchedulerMetrics(registerer, resources.Scheduler)
	m := &metrics{
		defects: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "defects_total", Help: "Queries that a defect of this program has ended, by kind: violation or panic.",
		}, []string{"kind"}),
		phases: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "phase_seconds_total",
			Help: "Time that queries have spent in each phase: catalog, admission, selection, traces or agents.",
		}, []string{"phase"}),
		restarts: factory.NewCounter(prometheus.CounterOpts{Name: "restarts_total",
			Help: "Attempts at a query that a change of the coverage has discarded."}),
		forwarded: factory.NewCounter(prometheus.CounterOpts{Name: "forwarded_total",
			Help: "Queries that another collector has answered, since this one was slow or overloaded."}),
		reduced: factory.NewCounter(prometheus.CounterOpts{Name: "reduced_total",
			Help: "Queries that got only their causes, since this collector was overloaded."}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "duration_seconds", Help: "Time to answer a query, by status: complete, partial, refused or error.",
		}, []string{"status"}),
		steps: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "steps_total", Help: "Nodes of answered traces, by kind: observed, inferred, unmodeled or gap.",
		}, []string{"kind"}),
	}
	m.defects.WithLabelValues(violationDefect)
	m.defects.WithLabelValues(panicDefect)
	for _, kind := range []string{trace.Observed, trace.Inferred, infer.UnmodeledRule, "gap"} {
		m.steps.WithLabelValues(kind) // an increase needs a sample before the first answer
	}
	return m
}

const (
	violationDefect = "violation"
	panicDefect     = "panic"
)

func registerPresolveMetrics(registerer prometheus.Registerer, resources *query.Resources) {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("kilntrace_presolve_", registerer))
	addCounter := func(name, help string, counter *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			return float64(counter.Load())
		})
	}
	addCounter("hits_total", "Solutions that queries have taken from decisions.", &resources.DecodedTileCount)
	addCounter("misses_total", "Tiles that were solved for queries.", &resources.SolvedTileCount)
	addCounter("checked_messages_total", "Captured calls and events of the solved tiles.",
		&resources.CheckedMessageCount)
	addCounter("unexplained_messages_total",
		"Checked messages that no rule of the model explains; kilntrace model check names them.", &resources.UnexplainedMessageCount)
}

func registerSchedulerMetrics(registerer prometheus.Registerer, scheduler *schedule.Scheduler) {
	for priority := range schedule.PriorityCount {
		factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"priority": priority.String()},
			registerer))
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "kilntrace_scheduler_busy_seconds_total",
			Help: "Time for which tasks have held a core."},
			func() float64 { return scheduler.GetStatistics(priority).BusyTime.Seconds() })
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kilntrace_scheduler_waiting_tasks",
			Help: "Tasks that wait for a core."},
			func() float64 { return float64(scheduler.GetStatistics(priority).WaitingCount) })
	}
}

// phaseTimer attributes the time of one query to its phases.
type phaseTimer struct {
	totals *prometheus.CounterVec
	start  time.Time
}

func (m *metrics) startPhaseTimer() *phaseTimer { return &phaseTimer{m.phases, time.Now()} }

// finishPhase attributes the time since the previous call to phase.
func (t *phaseTimer) finishPhase(phase string) {
	now := time.Now()
	t.totals.WithLabelValues(phase).Add(now.Sub(t.start).Seconds())
	t.start = now
}

// classifyDefect returns violationDefect or panicDefect if err is one, and otherwise "".
func classifyDefect(err error) string {
	if _, isViolation := errors.AsType[*check.Violation](err); isViolation {
		return violationDefect
	} else if _, isPanic := errors.AsType[*panics.Error](err); isPanic {
		return panicDefect
	}
	return ""
}

// recordQuery counts a query that this collector has taken from a client.
func (m *metrics) recordQuery(response api.Response, err error, duration time.Duration) {
	if err == nil {
		m.durations.WithLabelValues(string(response.GetStatus())).Observe(duration.Seconds())
		return
	}
	if kind := classifyDefect(err); kind != "" {
		m.defects.WithLabelValues(kind).Inc()
	}
	m.durations.WithLabelValues("error").Observe(duration.Seconds())
}

// recordSteps counts the nodes of an answer that this collector has computed.
func (m *metrics) recordSteps(answer *trace.Answer) {
	counts := map[string]int{}
	for _, answered := range answer.Traces {
		counts["gap"] += len(answered.Gaps)
		for index := range answered.Steps {
			if step := &answered.Steps[index]; step.Rule == infer.UnmodeledRule {
				counts[infer.UnmodeledRule]++
			} else {
				counts[step.Label]++
			}
		}
	}
	for kind, count := range counts {
		m.steps.WithLabelValues(kind).Add(float64(count))
	}
}
