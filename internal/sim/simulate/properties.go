package simulate

import (
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
)

// gapSampleInterval: one gap in this many is kept for the quantiles.
const gapSampleInterval = 61

// Properties are measured over the captured time. Timers do not count as messages.
type Properties struct {
	HostCount, ClassCount, MessageCount int
	// Rates are messages per second and host, as Load counts them.
	MeanHostRate, MaxHostRate float64
	HiddenShare, EventShare   float64 // of the messages
	UDPShare                  float64 // of the messages between hosts
	MaxHiddenDepth            int     // nested hidden calls and events
	// The mean number of open requests: of the 95th percentile of components, and of the least busy
	// component of the host where that is highest.
	BusyConcurrency, HostConcurrency float64
	MedianGap, TailGap               time.Duration // with queueing; the tail is the 99th percentile
	QueuedShare                      float64       // of the gaps
	// Failing traces hold a failure message. Sizes are medians, and the cause is that of the last failure.
	FailingTraceCount, FailingTraceSteps, FailingTraceHosts int
	FailingTraceDuration                                    time.Duration
	HiddenCauseShare                                        float64
	PacketCount                                             int // offered to taps
	TapLoss                                                 float64
}

func (p Properties) String() string {
	return fmt.Sprintf(`hosts            %d captured, with %d classes
messages         %d; %.0f/s a host, %.0f/s on the busiest (%.1fx)
hidden           %.1f%%, in chains up to %d deep
traffic          %.1f%% events; %.1f%% of the messages between hosts on UDP
open requests    %.1f on a busy component; at least %.1f on every component of one host
causal gaps      median %v, p99 %v; %.1f%% queued
failing traces   %d; median %d steps over %d hosts in %v; %.1f%% of the root causes hidden
packets          %d; taps lost %.2f%%
`,
		p.HostCount, p.ClassCount, p.MessageCount, p.MeanHostRate, p.MaxHostRate, p.MaxHostRate/p.MeanHostRate,
		100*p.HiddenShare, p.MaxHiddenDepth, 100*p.EventShare, 100*p.UDPShare, p.BusyConcurrency, p.HostConcurrency,
		p.MedianGap.Round(time.Microsecond), p.TailGap.Round(time.Microsecond), 100*p.QueuedShare,
		p.FailingTraceCount, p.FailingTraceSteps, p.FailingTraceHosts, p.FailingTraceDuration.Round(time.Millisecond),
		100*p.HiddenCauseShare, p.PacketCount, 100*p.TapLoss)
}

type counters struct {
	load                          Load
	messages, hidden, events, udp int
	allMessages                   int // also those outside the span
	maxHiddenDepth                uint8
	gaps, queuedGaps              int
	gapSamples                    []time.Duration
	packets, droppedPackets       int
}

func newCounters(system *app.System) counters { return counters{load: NewLoad(system)} }

func (c *counters) countGap(queueing, processing int64) {
	c.gaps++
	if c.gaps%gapSampleInterval == 0 {
		c.gapSamples = append(c.gapSamples, time.Duration(queueing+processing))
	}
	if queueing > 0 {
		c.queuedGaps++
	}
}

func (s *simulator) getSpanSeconds() float64 { return float64(s.Span.End-s.Span.Start) / 1e9 }

func (s *simulator) countStep(step *Step, local bool) {
	c, kind := &s.counters, step.Type.Kind
	if kind == app.KindTimer {
		return
	}
	c.allMessages++
	if !s.Span.Contains(s.now) {
		return
	}
	c.messages++
	c.load.AddStep(step, 1/s.getSpanSeconds())
	if kind == app.KindEvent {
		c.events++
	}
	if local {
		c.hidden++
	} else if step.Type.Transport == app.UDP {
		c.udp++
	}
	if local && kind != app.KindReply {
		step.hiddenDepth = step.FindParent().hiddenDepth + 1
		c.maxHiddenDepth = max(c.maxHiddenDepth, step.hiddenDepth)
	}
}

func computeShare(count, total int) float64 { return float64(count) / float64(max(total, 1)) }

func (s *simulator) measureProperties() Properties {
	c, classes := &s.counters, map[string]bool{}
	for index, component := range s.system.Components {
		if s.system.GetComponentHost(index).Captured {
			classes[component.Class] = true
		}
	}
	p := Properties{
		HostCount: len(c.load.Messages), ClassCount: len(classes), MessageCount: c.messages,
		MeanHostRate: computeShare(c.messages, len(c.load.Messages)) / s.getSpanSeconds(), MaxHostRate: slices.Max(c.load.Messages),
		HiddenShare: computeShare(c.hidden, c.messages), EventShare: computeShare(c.events, c.messages),
		UDPShare: computeShare(c.udp, c.messages-c.hidden), MaxHiddenDepth: int(c.maxHiddenDepth),
		BusyConcurrency: c.load.FindBusyConcurrency(),
		MedianGap:       FindQuantile(c.gapSamples, 0.5), TailGap: FindQuantile(c.gapSamples, 0.99),
		QueuedShare: computeShare(c.queuedGaps, c.gaps),
		PacketCount: c.packets, TapLoss: computeShare(c.droppedPackets, c.packets),
	}
	_, p.HostConcurrency = c.load.FindMostConcurrentHost()
	s.measureFailures(&p)
	return p
}

func (s *simulator) measureFailures(p *Properties) {
	var stepCounts, hostCounts []int
	var durations []time.Duration
	hiddenCauses := 0
	for _, trace := range s.keptTraces {
		failure := trace.FindLastFailure()
		if failure == nil || !s.Span.Contains(failure.SendTime) {
			continue
		}
		hosts := map[int]bool{}
		for _, step := range trace.Steps {
			hosts[s.system.Components[step.To].Host] = true
		}
		stepCounts = append(stepCounts, len(trace.Steps))
		hostCounts = append(hostCounts, len(hosts))
		durations = append(durations, time.Duration(trace.FindEndTime()-trace.Steps[0].SendTime))
		if failure.FindCause().Flow == nil {
			hiddenCauses++
		}
	}
	p.FailingTraceCount = len(stepCounts)
	p.HiddenCauseShare = computeShare(hiddenCauses, len(stepCounts))
	p.FailingTraceSteps = FindQuantile(stepCounts, 0.5)
	p.FailingTraceHosts = FindQuantile(hostCounts, 0.5)
	p.FailingTraceDuration = FindQuantile(durations, 0.5)
}
